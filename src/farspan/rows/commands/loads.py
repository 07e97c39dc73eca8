"""A load begins, stages its batches, and commits them all under one stamp."""

from datetime import date, timedelta

from msgspec.structs import replace

from farspan.errors import BadInput, Conflict, NotReady
from farspan.rows.api import BUCKETS, Load, LoadRequest, Receipt
from farspan.rows.commands.base import Change, add_file, check_fresh, keep_newest
from farspan.rows.commands.batches import Saved, When, enter, note_rows, seal
from farspan.rows.legacy.upgrade import as_correction_of_half_done, note_rerun
from farspan.rows.state import Ledger, OpenLoad, Retirement, Staged, State
from farspan.rows.table import losses
from farspan.sitelog.table import Entry

KEPT_LOADS = 100_000
MAX_OPEN_LOADS = 1000  # a dataset; one more drops the one that has been idle for longest


class BeginLoad(Change):
    """Open a load, or find the one that the request repeats."""

    dataset: str
    generation: int | None
    request: LoadRequest
    ticket: str
    today: tuple[date, date]  # the earliest and the latest that it can be by the site's clocks
    trial: bool = False  # only find out what would happen

    def apply(self, state: State, entry: Entry) -> Load:
        ledger = state.ledger(self.dataset)
        ledger.check_generation(self.generation)
        _check_request(ledger, self.request)
        request = as_correction_of_half_done(ledger, self.request)
        before, running = ledger.committed.get(request.id or ""), _running(ledger, request)
        newest_index = max(before.index if before else 0, running.load.index if running else 0)
        overtaken = request.seen_index is not None and request.seen_index < newest_index
        if before and _has_lines_of(before, request) and (before.full or not request.full):
            return before if self.trial else self._rerun(state, entry, before, overtaken)
        if before:
            _check_may_correct(ledger, before, request)
        if running and _resumes(running.load, request):
            load = replace(running.load, seal=request.seal or running.load.seal, index=entry.index)
            new = replace(running, load=load, any_day=request.any_day, touched_us=entry.time_us)
            new.holds_seal = True
        elif overtaken:
            raise NotReady(
                f"another run of load {request.id} began while this one read its files, and may "
                "have newer ones; run this again"
            )
        else:
            new = self._new(ledger, entry, request, before, running)
        state.check_takes(request.replay)
        ledger.check_in_window(request.day, self.today[0])
        _check_may_commit(ledger, new)
        if not self.trial:
            self._open(state, ledger, new)
        return replace(new.load, missing=new.missing())

    def _rerun(self, state: State, entry: Entry, load: Load, overtaken: bool) -> Load:
        """The committed lines are the id's latest word, unless a later run has said otherwise."""
        ledger, request = state.ledger(self.dataset), self.request
        if not overtaken:
            load = ledger.committed[load.id] = replace(load, index=entry.index)
            if request.correct:
                state.abort(ledger, load.id)
        if request.seal and request.seal not in ledger.seals:
            seal(ledger, request.seal, ledger.stamp(entry.time_us))
        return load

    def _new(
        self,
        ledger: Ledger,
        entry: Entry,
        request: LoadRequest,
        before: Load | None,
        running: OpenLoad | None,
    ) -> OpenLoad:
        """It stands for the label of the load whose place it takes, unless it names one."""
        replaced = running.load if running else before
        bounds = [0, *request.bounds[1:-1], BUCKETS]
        load = Load(
            id=request.id or f"load-{self.ticket}",
            ticket=self.ticket,
            op=request.op,
            content=request.content,
            index=entry.index,
            columns=min(request.columns, ledger.dataset.columns),
            day=request.day,
            as_of=request.as_of,
            full=request.full,
            seal=request.seal or (replaced.seal if replaced else None),
            corrects=before is not None,
            bounds=bounds,
            batches=len(bounds) - 1,
        )
        # A later `as_of` was probably mistyped, and must not stop every load until that day.
        dated = bool(load.as_of and load.as_of <= self.today[1] + timedelta(1))
        times, named = (ledger.clock_us + 1, entry.time_us), request.id is not None
        return OpenLoad(load, *times, named, request.any_day, dated, request.index_base)

    def _open(self, state: State, ledger: Ledger, new: OpenLoad) -> None:
        loads = ledger.open_loads
        if new.load.ticket == self.ticket and not new.staged:
            state.abort(ledger, new.load.id)
        loads[new.load.id] = new
        note_rerun(ledger, self.request.id, new.load.id)
        if len(loads) > MAX_OPEN_LOADS:
            state.abandon(ledger, min(loads, key=lambda name: loads[name].touched_us))


class StageBatch(Change):
    dataset: str
    load_id: str
    ticket: str
    number: int
    saved: Saved
    bars_seen: int  # that were searched for its keys

    def apply(self, state: State, entry: Entry) -> bool:
        """False if an erasure or a readmission has come between."""
        ledger, saved = state.ledger(self.dataset), self.saved
        load = find(ledger, self.load_id, self.ticket)
        if isinstance(load, Load) or self.number in load.staged:
            return True
        if self.bars_seen != len(ledger.bars):
            return False
        check_fresh(state, saved.file)
        counts = saved.rows, saved.entries, saved.erased_rows, saved.waiting_width
        load.staged[self.number] = Staged(add_file(state, saved.file), *counts, entry.index)
        load.touched_us = entry.time_us
        return True


class CommitLoad(Change):
    dataset: str
    load_id: str
    ticket: str
    when: When
    members: list[str]
    short: tuple[int, ...] = ()  # the batches that have lost a copy since they were staged

    def apply(self, state: State, entry: Entry) -> Load:
        """The load stays open if it lacks batches."""
        ledger = state.ledger(self.dataset)
        if isinstance(running := find(ledger, self.load_id, self.ticket), Load):
            return running
        _check_may_commit(ledger, running)
        numbers = {part.file: number for number, part in running.staged.items()}
        lost = (numbers[file] for file in losses.unreadable(state, numbers, self.members))
        state.unstage(running, running.staged.keys() & {*lost, *self.short})
        if missing := running.missing():
            running.touched_us = entry.time_us
            return replace(running.load, missing=missing)
        parts = running.staged.values()
        load = replace(
            running.load,
            time_us=self.when.stamp(ledger, entry),
            rows=sum(part.rows for part in parts),
            entries=sum(part.entries for part in parts),
            erased_rows=sum(part.erased_rows for part in parts),
        )
        del ledger.open_loads[load.id]
        self._enter(state, ledger, entry, running, load)
        self._note(ledger, running, load)
        return load

    def _enter(
        self, state: State, ledger: Ledger, entry: Entry, running: OpenLoad, load: Load
    ) -> None:
        """A correction takes the place of its whole day, or else of the newest load's stamp."""
        since_us = running.since_us if load.full else None
        if _takes_back(ledger.committed.pop(load.id, None)):
            if load.day:
                since_us = load.time_us
            elif not load.full:
                assert ledger.newest, "`_check_alone` has passed"
                ledger.retired.append(replace(ledger.newest, from_us=load.time_us))
                ledger.newest = None
        ledger.committed[load.id] = load
        batches = [self._entered(state, entry, running, load, n) for n in range(load.batches)]
        file, last = batches.pop()
        last = replace(last, full_since_us=since_us)
        enter(ledger, [*batches, (file, last)])
        note_rows(state, ledger, entry, last, load.rows, self.members)

    def _entered(
        self, state: State, entry: Entry, running: OpenLoad, load: Load, number: int
    ) -> tuple[str, Receipt]:
        part = running.staged[number]
        return part.file, Receipt(
            self.dataset,
            batch_id_of(load, number),
            load.op,
            entry.index,
            load.time_us,
            part.rows,
            part.entries,
            state.files[part.file].digest,
            day=load.day,
            erased_rows=part.erased_rows,
            load=load.id,
            buckets=running.buckets_of(number),
        )

    def _note(self, ledger: Ledger, running: OpenLoad, load: Load) -> None:
        keep_newest(ledger.committed, KEPT_LOADS)
        widths = (part.waiting_width for part in running.staged.values())
        ledger.waiting_width = max(ledger.waiting_width, max(widths))
        if running.named and load.rows and not (load.day or load.full):
            ledger.newest = Retirement(load.id, load.time_us, load.time_us)
        if load.as_of and running.dated and load.rows:
            ledger.newest_export = max(load.as_of, ledger.newest_export or load.as_of)
        if running.index_base is not None:
            ledger.index_bases = sorted({*ledger.index_bases, running.index_base})
        for other in ledger.open_loads.values():
            other.holds_seal &= not _makes_up_for(running, other)
        if load.seal:
            seal(ledger, load.seal, load.time_us)


class DropIdleLoads(Change):
    idle_us: int

    def apply(self, state: State, entry: Entry) -> None:
        for ledger in state.ledgers.values():
            for name, load in list(ledger.open_loads.items()):
                if load.touched_us + self.idle_us <= entry.time_us:
                    state.abandon(ledger, name)


class SetReplaying(Change):
    replaying: bool

    def apply(self, state: State, entry: Entry) -> None:
        if self.replaying:
            for_restore(state)
        state.replaying = self.replaying


def for_restore(state: State) -> None:
    """Stop the loaders that outlive a restore, and take only loads that repeat lost ones."""
    for ledger in state.ledgers.values():
        for name in list(ledger.open_loads):
            state.abandon(ledger, name)
    state.replaying = True


def batch_id_of(load: Load, number: int) -> str:
    """No program's id has a tilde."""
    return f"{load.id}:{number}~{load.ticket}"


def find(ledger: Ledger, load_id: str, ticket: str) -> OpenLoad | Load:
    """The load that began with this ticket. It is a `Load` once it has committed."""
    if (running := ledger.open_loads.get(load_id)) and running.load.ticket == ticket:
        return running
    if (load := ledger.committed.get(load_id)) and load.ticket == ticket:
        return load
    raise Conflict(
        f"load {load_id} of dataset {ledger.dataset.name} is no longer open: another run of its id "
        "or another full load has taken its place, it was idle for a day, or the site was "
        "restored; if its lines are still the newest, run it again"
    )


def _check_request(ledger: Ledger, request: LoadRequest) -> None:
    dataset, bounds = ledger.dataset, request.bounds
    dataset.check_day(request.day, request.op)
    if request.as_of and dataset.window_days:
        raise BadInput(f"dataset {dataset.name} has a window, so pass --day and not --as-of")
    if request.op == "add" and not request.id:
        raise BadInput("an addition needs an --id, so that running it again adds nothing twice")
    if request.correct and not request.id:
        raise BadInput("a correction needs the id of the load that it corrects")
    if request.full and request.op != "replace":
        raise BadInput(f"a full load replaces the rows, so its op cannot be {request.op}")
    if bounds[-1] != BUCKETS or bounds != sorted(set(bounds)):
        raise BadInput(f"the load's bounds must ascend, and end with {BUCKETS}")


def _has_lines_of(load: Load, request: LoadRequest) -> bool:
    return (load.op, load.day, load.content) == (request.op, request.day, request.content)


def _resumes(load: Load, request: LoadRequest) -> bool:
    return _has_lines_of(load, request) and (load.as_of, load.full) == (request.as_of, request.full)


def _running(ledger: Ledger, request: LoadRequest) -> OpenLoad | None:
    """The open load of the request's id, or without one, of its lines."""
    if request.id:
        return ledger.open_loads.get(request.id)
    unnamed = (each for each in ledger.open_loads.values() if not each.named)
    return next((each for each in unnamed if _resumes(each.load, request)), None)


def _makes_up_for(done: OpenLoad, other: OpenLoad) -> bool:
    """Whether a load that commits has set every row that an open one would."""
    load, its = done.load, other.load
    same = (load.op, its.op, its.content) == ("replace", "replace", load.content)
    return load.day == its.day and (same or (load.full and other.since_us <= done.since_us))


def _takes_back(before: Load | None) -> bool:
    """Whether there is anything that a correction of this load must undo."""
    return bool(before and (before.rows or before.full))


def _check_may_correct(ledger: Ledger, before: Load, request: LoadRequest) -> None:
    load = f"load {before.id} of dataset {ledger.dataset.name}"
    if before.day != request.day:
        raise Conflict(f"{load} is of {before.day}; give the load of {request.day} another --id")
    if not request.correct:
        had = "other lines" if before.content else "lines that an earlier release did not record"
        had = "these lines, but not --full" if _has_lines_of(before, request) else had
        raise Conflict(f"{load} had {had}; to put this one in its place, pass --correct")
    if before.full and not (request.full or request.day):
        raise Conflict(
            f"{load} was a full one, and has dropped all earlier rows; correct it with --full and "
            "every row that should be there"
        )


def _check_may_commit(ledger: Ledger, running: OpenLoad) -> None:
    """It is asked at the beginning too, so that nobody sends a load in vain."""
    load, newest = running.load, ledger.newest_export
    if _takes_back(ledger.committed.get(load.id)):
        _check_alone(ledger, load)
    late = load.as_of and newest and load.as_of < newest
    if late and load.op == "replace" and not running.any_day:
        raise Conflict(
            f"this export of {load.as_of} would replace newer rows of dataset "
            f"{ledger.dataset.name}, which has that of {newest}; to load it, pass --any-day, and "
            "then load the later ones again under new ids"
        )


def _check_alone(ledger: Ledger, correction: Load) -> None:
    """A correction must undo no other load."""
    writers, day = ledger.writers_of(correction.day), correction.day
    cause = f"load {correction.id} of dataset {ledger.dataset.name} cannot be corrected, since"
    if day and not writers.is_only(correction.id):
        raise Conflict(
            f"{cause} other loads or batches have rows in {day} too; load all files of {day} with "
            "--full and a new --id instead"
        )
    can_retire = ledger.newest and ledger.newest.load == correction.id
    if not (day or can_retire or (correction.full and writers.last == correction.id)):
        why = "later loads or batches have followed it"
        why = "the rows that it changed are not kept" if writers.last == correction.id else why
        raise Conflict(
            f"{cause} {why}; load the rows as they should now be under a new --id, with --op "
            "replace, and if some rows must go, with --full"
        )
