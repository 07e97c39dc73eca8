"""The entries by which earlier releases told which load a run was."""

from datetime import date
from itertools import accumulate, islice

import numpy as np
from msgspec import Struct
from msgspec.structs import replace

from farspan.errors import BadInput, Conflict, NotFound
from farspan.rows.commands.base import Change
from farspan.rows.legacy import former_loads, guards, progress, seals, takeover
from farspan.rows.legacy.samples import KEPT_LINES, LEAST_LINES, Sample, lines_in
from farspan.rows.legacy.state import (
    KEPT_PARTS,
    Intent,
    Load,
    LoadRequest,
    Progress,
    load_id_of,
    load_name_of,
)
from farspan.rows.state import FOREVER_US, KEPT_RECEIPTS, Ledger, State
from farspan.sitelog.table import Entry

KEPT_LOADS = 100_000
KEPT_FILES_BYTES = 2**23  # a dataset's; a file takes 16
KEPT_BOUNDS = 2 * KEPT_RECEIPTS  # of loads that have nothing left to send


class Repeats(Struct, frozen=True):
    """The ids of the loads with a run's lines, oldest first."""

    wanted: tuple[str, ...] = ()  # the site lacks some of their rows, so the run is theirs
    doubted: tuple[str, ...] = ()  # it may be theirs, or a new load


class Begin(Change):
    """Find the load that a run belongs to, or record a new one."""

    dataset: str
    request: LoadRequest
    generation: int | None = None
    intent: Intent = Intent()
    today: date | None = None  # by the site's clocks; None in the entries of earlier releases
    redoes: bool = False  # earlier releases reused an overlapped load, or one that put rows back
    resumes: bool = False  # earlier releases took the rest of an unrecorded load for new lines
    dates: bool = False  # earlier releases let the rest of an undated load ignore its `as_of`
    spares: bool = False  # earlier releases corrected any batch whose id began with the load's
    all_days: bool = False  # earlier releases compared an addition only with those of its day
    repeats: Repeats | None = None  # None in the entries of earlier releases

    def apply(self, state: State, entry: Entry) -> Load | None:
        ledger, request = state.ledger(self.dataset), self.request
        ledger.check_generation(self.generation)
        ledger.dataset.check_day(request.day, request.op)
        if request.as_of and ledger.dataset.window_days and request.op != "erase":
            raise BadInput(f"dataset {self.dataset} has a window, so pass --day and not --as-of")
        new = self._new(ledger, entry)
        if not (self.today or ledger.tracked):
            refused = request.as_of and ledger.dataset.window_days
            return None if refused else former_loads.begin(ledger, request, new)
        takeover.take_over(ledger)
        alike = [load for load in ledger.loads.values() if load.content == request.content]
        new = self._as_old_as(new, alike)
        load = self._named(ledger, new) if request.name else self._unnamed(ledger, new, alike)
        load = self._as_asked(load)
        if self.spares and load.corrects and not load.finished:
            guards.check_only_own_batches(ledger, load)
            load = replace(load, checked_us=min(load.checked_us, ledger.clock_us))
        if load.progress.unsent:
            guards.check(ledger, load, sending=True)
        elif not load.finished:
            guards.check_end(ledger, load)
        if self.resumes and load.progress.unsent and 0 < load.progress.first_us <= load.first_us:
            ledger.resumed[load.id] = load.progress.first_us
        if not (load.unchecked or self.intent.trial):
            self._record(ledger, replace(load, run_index=entry.index))
        return replace(load, bounds=load.bounds or request.bounds)

    def _new(self, ledger: Ledger, entry: Entry) -> Load:
        request = self.request
        return Load(
            id=request.name or f"{request.content}.{entry.index}",
            name=request.name,
            op=request.op,
            day=request.day,
            content=request.content,
            bounds=request.bounds,
            columns=min(request.columns, ledger.dataset.columns),
            parts=request.parts[:KEPT_PARTS],
            sample=request.sample[:KEPT_LINES],
            files=np.array(request.files, "<u8").tobytes(),
            places=request.places,
            index=entry.index,
            first_us=ledger.first_seen.get(request.content, ledger.clock_us),
            as_of=request.as_of,
            written_us=None if request.as_of or request.day else self.intent.written_us,
            progress=Progress(unsent=len(request.bounds) - 1, erased_rows=request.erased_rows),
        )

    def _as_old_as(self, load: Load, others: list[Load]) -> Load:
        """So that it brings back no user whom an erasure keeps out of those, unless it is
        of a later day than they are.
        """
        if load.as_of:
            others = [each for each in others if each.as_of and each.as_of >= load.as_of]
        loads = [load, *others]
        days = [each.exported or each.as_of for each in loads]
        first_us = min(each.first_us for each in loads)
        if self.redoes and not load.as_of:
            times_us = (each.written_us for each in loads if each.content == load.content)
            load = replace(load, written_us=min(filter(None, times_us), default=None))
        return replace(load, first_us=first_us, exported=min(filter(None, days), default=None))

    def _as_asked(self, load: Load) -> Load:
        """With what this run says of it. The same lines count as the latest export of them."""
        request, intent = self.request, self.intent
        if request.as_of and self.today:
            dated = progress.is_plausible(request.as_of, self.today)
            if not load.dated or (dated and load.as_of and load.as_of < request.as_of):
                load = replace(load, as_of=request.as_of, dated=dated)
        if self.dates and load.progress.unsent and not load.exported:
            load = replace(load, exported=request.as_of)
        full = load.full if intent.full is None or load.progress.dropped else intent.full
        return replace(load, any_day=request.any_day, full=full, seal=intent.seal or load.seal)

    def _record(self, ledger: Ledger, load: Load) -> None:
        if load.id not in ledger.loads:
            for corrected in progress.named(ledger, load.name) if load.corrects else ():
                progress.stop_for_correction(corrected)
                seals.hand_on(corrected, load)
            for rival in [] if load.name else self._sharing(ledger, load):
                if not (rival.name or rival.progress.first_us):
                    rival.progress.stopped = f"load {load.id} adds some of the same files"
                    rival.progress.yielded_to = load.id
        elif self.redoes and (former := ledger.loads[load.id].seal) != load.seal:
            seals.add_label(load, former)
        ledger.loads[load.id] = load
        if (base := self.request.index_base) is not None:
            ledger.index_bases = sorted({*ledger.index_bases, base})
        if load.full and load.progress.first_us:  # it may have begun as a plain one
            day = progress.written(ledger, load.day)
            day.full_from_us = max(day.full_from_us, load.progress.first_us)
        progress.note_export(ledger, load)
        _forget_oldest(ledger.loads)

    def _unnamed(self, ledger: Ledger, new: Load, alike: list[Load]) -> Load:
        """An addition counts once. But to replace or erase rows again, once other batches may have
        changed them, is a new load: skipping it would leave the wrong rows.
        """
        newest = next(reversed(ledger.receipts.values()), None)
        last = _last_run(new, alike)
        if last and not last.progress.yielded_to:
            latest = not newest or newest.index < last.index or load_id_of(newest) == last.id
            is_later = (new.as_of or date.min) > (last.as_of or date.min)
            anew = (is_later and last.progress.erased_rows) or self._would_keep_others(ledger, last)
            mixed = self.redoes and progress.was_overlapped(ledger, last)
            anew = anew or (self.redoes and new.op == "erase" and last.finished and not new.as_of)
            if new.op == "add":
                return last
            if latest and not anew and not mixed:
                wanted = self.repeats.wanted if self.repeats else ()
                earlier = self._repeated(ledger, new) if wanted and last.id not in wanted else None
                return earlier or last
            if (mixed or not latest) and (repeated := self._repeated(ledger, new)):
                return repeated
        former_id = self.request.former_id
        if former_id and any(load_id_of(each) == former_id for each in ledger.receipts.values()):
            return progress.with_receipts(replace(new, id=former_id), ledger.receipts.values())
        for each in self._sharing(ledger, new):
            if each.progress.first_us:
                raise Conflict("another load has added some of these files")
        if self.all_days and new.day and self._grown_from(ledger, new):
            raise Conflict("an earlier version of these files was added to another day")
        return new

    def _grown_from(self, ledger: Ledger, new: Load) -> Load | None:
        """Days may be alike. So it must be longer, and both start as that one did and have nearly
        all of its lines, or be the next from the same path and have all.
        """
        parts, sample = {*self.request.parts, *self.request.heads}, Sample(self.request.sample)
        places = set(new.places)
        for other in reversed(ledger.loads.values()):
            if not (other.progress.first_us and other.sample):
                continue
            starts_so, is_next = not parts.isdisjoint(other.parts), places & {*other.places}
            places -= is_next
            if lines_in(other.content) >= lines_in(new.content):
                continue
            if starts_so and sample.holds(other.sample):
                return other
            if is_next and sample.holds(other.sample, 1 if starts_so else LEAST_LINES, share=1):
                return other
        return None

    def _repeated(self, ledger: Ledger, new: Load) -> Load | None:
        """The load that the site has asked for, unless the run says more than that one did."""
        repeats = self.repeats or Repeats()
        for name in [*repeats.wanted, *repeats.doubted]:
            load = ledger.loads.get(name)
            if not load or (load.as_of and new.as_of and load.as_of < new.as_of):
                continue
            if self._would_keep_others(ledger, load):
                continue
            if name in repeats.wanted:
                return load
            raise Conflict("it may be a repair, or a new load")
        return None

    def _sharing(self, ledger: Ledger, new: Load) -> list[Load]:
        """The additions that have some of its files, or whose lines it has."""
        if not (parts := {*self.request.parts, *self.request.heads}):
            return []
        loads, sample = ledger.loads.values(), Sample(self.request.sample)
        files, held = {*parts, *self.request.files}, set(self.request.holds)

        def shares(other: Load) -> bool:
            if other.index in held or sample.holds(other.sample):
                return True
            own = np.frombuffer(other.files, "<u8").tolist() if self.request.files else ()
            return not (parts.isdisjoint(other.parts) and files.isdisjoint(own))

        sharing = {each.id: each for each in loads if each.day == new.day and shares(each)}
        for each in loads:  # a later one's sample may have none of them
            if each.id in sharing and (heir := ledger.loads.get(each.progress.yielded_to or "")):
                sharing[heir.id] = heir
        return list(sharing.values())

    def _would_keep_others(self, ledger: Ledger, load: Load) -> bool:
        """Whether it is to become a full load, though others' rows have come since it began."""
        if not self.intent.full or load.full or load.progress.dropped:
            return False
        return progress.stranger(ledger, load, load.progress.first_us or FOREVER_US) is not None

    def _named(self, ledger: Ledger, new: Load) -> Load:
        earlier = progress.named(ledger, new.id)
        own = None if earlier or self.repeats is None else ledger.loads.get(new.id)
        if own and own.content == new.content:  # it had no name, and this is its id
            earlier = [own]
        last = earlier[-1] if earlier else None
        taken = f"load id {new.id} of dataset {self.dataset} is taken by"
        same = last and (last.op, last.day, last.content) == (new.op, new.day, new.content)
        if last and same:
            if self._would_keep_others(ledger, last):
                raise Conflict("it was not a full load, and others have followed it")
            becomes_full = self.intent.full and not last.progress.dropped
            if not (self.redoes and becomes_full and progress.has_put_back(ledger, last)):
                return last
        saved = [each for each in ledger.receipts.values() if load_name_of(each) == new.id]
        if not last and not saved:
            return new
        before = last or saved[-1]
        if before.day != new.day:
            raise Conflict(f"{taken} a load of {before.day}")
        if not (self.request.correct or same):
            if last or len(new.bounds) == 1:
                raise Conflict(f"{taken} other content; to put this in its place, pass --correct")
            return progress.with_receipts(replace(new, unchecked=True), saved)
        if last and self.intent.run_index is not None and last.run_index > self.intent.run_index:
            raise Conflict(f"{taken} a run that began after this one had started to read")
        if (before.op, new.op) != ("replace", "replace"):
            raise Conflict(f"{taken} other content, and only a `replace` can correct a `replace`")
        if self.intent.full is False and not new.day:
            guards.check_partial_correction(ledger, new)
        stamps = [each.progress.first_us for each in earlier] + [r.time_us for r in saved[:1]]
        began_us = min(filter(None, stamps), default=FOREVER_US)
        later = sorted((us, label) for label, us in ledger.seals.items() if us > began_us)
        sealed = new.id if new.id in ledger.seals else later[0][1] if later else None
        # A day's load without lines has left nothing to take back.
        was_empty = new.day and last and last.finished and not int(last.content, 16)
        return replace(
            self._as_old_as(new, [last or replace(new, first_us=began_us)]),
            id=f"{new.id}:{new.index}",
            corrects=not was_empty,
            alone_from_us=0 if new.day else began_us,
            seal=(last and last.seal) or sealed,
        )


class EndUndo(Change):
    """A correction has taken back all the rows that it lacks."""

    dataset: str
    load_id: str
    generation: int

    def apply(self, state: State, entry: Entry) -> None:
        ledger = state.ledger(self.dataset)
        ledger.check_generation(self.generation)
        if not (load := ledger.loads.get(self.load_id)):
            raise NotFound(f"dataset {self.dataset} has no load {self.load_id}")
        if not load.progress.undone:
            guards.check_end(ledger, load)
            load.progress.undone = True
            if load.seal in ledger.unsealed or load.progress.holds:
                seals.update(ledger, load, entry)


def _last_run(new: Load, alike: list[Load]) -> Load | None:
    runs = [load for load in alike if (load.name, load.op, load.day) == (None, new.op, new.day)]
    return runs[-1] if runs else None


def _forget_oldest(loads: dict[str, Load]) -> None:
    """Bounds and files take the most room."""
    sizes = accumulate(len(load.files) for load in reversed(loads.values()))
    for load, size in list(zip(reversed(loads.values()), sizes, strict=True)):
        if size > KEPT_FILES_BYTES and load.files:
            loads[load.id] = replace(load, files=b"")
    counts = accumulate(len(load.bounds) for load in reversed(loads.values()))
    for load, count in list(zip(reversed(loads.values()), counts, strict=True))[1:]:
        if count > KEPT_BOUNDS and load.bounds and not load.progress.unsent:
            loads[load.id] = replace(load, bounds=[])
    for name in list(islice(loads, max(0, len(loads) - KEPT_LOADS))):
        del loads[name]
