"""Loads, which are known by their content, and the items that their entries wait for."""

from datetime import date, timedelta
from itertools import accumulate

from msgspec.structs import replace

from farspan.errors import BadInput, Conflict, TooLarge, Unavailable
from farspan.rows import retention
from farspan.rows.api import Load, LoadRequest
from farspan.rows.commands.base import Change, add_file, check_fresh
from farspan.rows.expiry import day_of, start_us
from farspan.rows.state import FOREVER_US, KEPT_RECEIPTS, File, Ledger, Piece, State
from farspan.sitelog.table import Entry
from farspan.specs import MAX_COLUMNS

KEPT_PARTS = 16


class Begin(Change):
    """Find the load that a run belongs to, or record a new one."""

    dataset: str
    request: LoadRequest
    generation: int | None = None

    def apply(self, state: State, entry: Entry) -> Load:
        ledger, request = state.ledger(self.dataset), self.request
        ledger.check_generation(self.generation)
        ledger.dataset.check_day(request.day, request.op)
        if request.as_of and ledger.dataset.window_days:
            raise BadInput(f"dataset {self.dataset} has a window, so pass --day and not --as-of")
        exported_us = start_us(request.as_of) if request.as_of else FOREVER_US
        loads = ledger.loads.values()
        alike = [load for load in loads if load.content == request.content]
        new = Load(
            id=request.name or f"{request.content}.{entry.index}",
            name=request.name,
            op=request.op,
            day=request.day,
            content=request.content,
            bounds=request.bounds,
            columns=min(request.columns, ledger.dataset.columns),
            parts=request.parts[:KEPT_PARTS],
            index=entry.index,
            first_us=min([ledger.clock_us, exported_us, *(load.first_us for load in alike)]),
            as_of=request.as_of,
        )
        load = self._named(ledger, new) if request.name else self._unnamed(ledger, new, alike)
        if request.as_of and request.op == "replace" and not request.any_day:
            self._check_order(ledger, load, request.as_of)
        if not load.unchecked:
            ledger.loads[load.id] = load
            _forget_oldest(ledger.loads)
        return load

    def _unnamed(self, ledger: Ledger, new: Load, alike: list[Load]) -> Load:
        """An addition counts once. But to replace or erase rows again, once other batches may have
        changed them, is a new load: skipping it would leave the wrong rows.
        """
        runs = [load for load in alike if (load.name, load.op, load.day) == (None, new.op, new.day)]
        newest = next(reversed(ledger.receipts.values()), None)
        for last in runs[-1:]:
            if not newest or newest.index < last.index or newest.load_id == last.id:
                return last
            if new.op == "add":
                return last
        former_id = self.request.former_id
        if former_id and any(each.load_id == former_id for each in ledger.receipts.values()):
            return replace(new, id=former_id)
        parts = {*self.request.parts, *self.request.heads}
        sharing = {
            e.id
            for e in ledger.loads.values()
            if e.day == new.day and not parts.isdisjoint(e.parts)
        }
        for each in ledger.receipts.values() if sharing else ():
            if each.load_id in sharing:
                raise Conflict(
                    f"load {each.load_id} of dataset {self.dataset} has added some of these files, "
                    "or an earlier version of one; name only what is new, or to add all of "
                    "it again, give the load an --id"
                )
        return new

    def _named(self, ledger: Ledger, new: Load) -> Load:
        last = next((each for each in reversed(ledger.loads.values()) if each.name == new.id), None)
        saved = [each for each in ledger.receipts.values() if each.load_name == new.id]
        if last and (last.op, last.day, last.content) == (new.op, new.day, new.content):
            return last
        if not last and not saved:
            return new
        taken = f"load id {new.id} of dataset {self.dataset} is taken by"
        before = last or saved[-1]
        if before.day != new.day:
            raise Conflict(f"{taken} a load of {before.day}")
        if not self.request.correct:
            if last or len(new.bounds) == 1:
                raise Conflict(f"{taken} other content; to put this in its place, pass --correct")
            return replace(new, unchecked=True)
        if (before.op, new.op) != ("replace", "replace"):
            raise Conflict(f"{taken} other content, and only a `replace` can correct a `replace`")
        self._check_alone(ledger, new, saved[0].time_us if saved else FOREVER_US)
        first_us = min(new.first_us, last.first_us if last else saved[0].time_us)
        return replace(new, id=f"{new.id}:{new.index}", first_us=first_us, corrects=True)

    def _check_order(self, ledger: Ledger, load: Load, as_of: date) -> None:
        """A late export must not put old rows over newer ones. One that was dated past the next
        day was probably mistyped, and must not stop every night until then.
        """
        receipts = ledger.receipts.values()
        if sum(each.load_id == load.id for each in receipts) >= len(load.bounds) - 1:
            return
        for each in receipts:
            later = ledger.loads.get(each.load_id)
            if not (later and later.as_of and each.rows and each.op != "erase"):
                continue
            if as_of < later.as_of <= day_of(each.time_us) + timedelta(1):
                raise Conflict(
                    f"this export of {as_of} would replace newer rows of dataset {self.dataset}, "
                    f"which has that of {later.as_of}; to load it, pass --any-day, and then load "
                    "the later ones again without an --id"
                )

    def _check_alone(self, ledger: Ledger, new: Load, began_us: int) -> None:
        """A correction takes a whole day, or else undoes all since the load began."""
        alike = {load.id for load in ledger.loads.values() if load.content == new.content}
        since_us = retention.since_us(ledger.receipts.values(), new.day, FOREVER_US)
        since_us = since_us if new.day else max(since_us, began_us)
        others = (
            each.batch_id
            for each in ledger.receipts.values()
            if each.rows and each.op != "erase" and each.day == new.day and each.time_us >= since_us
            if each.load_name != new.id and each.load_id not in alike
        )
        if other := next(others, None):
            way = (
                f"load all files of {new.day} with --full instead"
                if new.day
                else "load the files under a new --id, and then the later ones again"
            )
            raise Conflict(
                f"correcting load {new.id} of dataset {self.dataset} would undo batch {other} "
                f"too; {way}"
            )


class Await(Change):
    """Number more items that entries wait for."""

    dataset: str
    generation: int
    first: int
    stop: int
    file: File

    def apply(self, state: State, entry: Entry) -> None:
        ledger = state.ledger(self.dataset)
        if (ledger.dataset.generation, ledger.awaited_count) != (self.generation, self.first):
            raise Unavailable(f"another load of dataset {self.dataset} came first; try again")
        if self.stop > MAX_COLUMNS:
            raise TooLarge(f"entries would wait for more than {MAX_COLUMNS} unknown items")
        check_fresh(state, self.file)
        ledger.awaited.append(Piece(add_file(state, self.file), self.first, self.stop, ""))


def _forget_oldest(loads: dict[str, Load]) -> None:
    """A load has a bound for each batch, and one more. So it outlasts its receipts."""
    bounds = accumulate(len(load.bounds) for load in reversed(loads.values()))
    for name, count in list(zip(reversed(loads), bounds, strict=True))[1:]:
        if count > 2 * KEPT_RECEIPTS:
            del loads[name]
