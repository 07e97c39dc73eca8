"""Without a window, exports count in the order of the dates that their callers declare.

An export replaces no rows of a later one, and an addition must be later than every export that has
replaced rows. A load's date stands for the whole dataset, and a batch's only for its own keys.
"""

from collections.abc import Iterator
from datetime import date, timedelta
from operator import attrgetter

from farspan.errors import BadInput, Conflict
from farspan.rows.api import NO_LINES, AsOf, Load, Receipt
from farspan.rows.batch import Op
from farspan.rows.state import Dates, Ledger
from farspan.rows.table.corrections import takes_back
from farspan.rows.table.retention import Period

FOR_LOAD, FOR_BATCH = "pass --any-day", "leave out as_of"
RELOAD = (
    "then load the later ones again under new ids, but an addition only for the users whose rows "
    "this has replaced or dropped"
)
_latest = attrgetter("latest")


def is_dated(as_of: date | None, today: date) -> bool:
    """A date after tomorrow was probably mistyped, and must not stop every load until then."""
    return as_of is not None and as_of <= today + timedelta(1)


def check_has_date(ledger: Ledger, night: Load) -> None:
    """Raise BadInput if nothing gives its lines a place among the loads. A correction has one."""
    has_place = night.day or night.as_of or takes_back(ledger.committed.get(night.id))
    if not has_place and night.content != NO_LINES:
        raise BadInput(
            f"the night {night.id} is not named by a date such as 2027-01-31, so a late export "
            "could replace newer rows or count twice; give its date with --as-of, or to load "
            "nights in whatever order they come, pass --any-day"
        )


def check_not_late(
    ledger: Ledger, op: Op, own: AsOf | None, remedy: str, drops_before_us: int = 0
) -> None:
    """Raise Conflict if the export is too old whatever its keys. A full one drops earlier rows."""
    if op != "replace" or not own:
        return
    if own.precedes(newest := _newest(ledger)):
        raise Conflict(
            f"this export of {own} would replace newer rows of dataset "
            f"{ledger.dataset.name}, which has that of {newest}; to load it, {remedy}, and {RELOAD}"
        )
    if any(first_us < drops_before_us for first_us, _ in newer_batches(ledger, op, own.day)):
        raise undoes_batches(ledger, own.day, remedy)


def check_addition(ledger: Ledger, load: Load) -> None:
    """Raise Conflict if it is an addition whose lines an export may already have."""
    if load.op != "add" or load.content == NO_LINES or not (own := load.exported):
        return
    if not (replaced := _newest_replacing_but(ledger, load.id)).precedes(own):
        with_times = ", or give both their times in --as-of" * (own.day == replaced.day)
        raise _may_count_twice(ledger, own, replaced, FOR_LOAD + with_times)


def _newest_replacing_but(ledger: Ledger, load_id: str) -> AsOf:
    """Without the load of that id, which is taken back. 0.11.0 kept no dates from before it."""
    if before := _dates_before(ledger, load_id):
        return before.replaced
    newest, own = newest_replacing(ledger), ledger.committed.get(load_id)
    if not (own and own.op == "replace" and own.exported == newest):
        return newest
    others = (e for e in ledger.committed.values() if e.op == "replace" and e.rows and e is not own)
    dates = (e.exported for e in others if e.exported and not newest.precedes(e.exported))
    return max(dates, key=_latest, default=AsOf(date.min))


def check_added_batch(ledger: Ledger, as_of: date) -> None:
    """A batch has no time of day, and a program goes on adding after its day's export."""
    if AsOf(as_of).precedes(replaced := newest_replacing(ledger)):
        raise _may_count_twice(ledger, AsOf(as_of), replaced, FOR_BATCH)


def _may_count_twice(ledger: Ledger, own: AsOf, export: AsOf, remedy: str) -> Conflict:
    return Conflict(
        f"this addition of {own} may count twice, since dataset {ledger.dataset.name} has the "
        f"export of {export}; if that lacks its lines, {remedy}"
    )


def newest_replacing(ledger: Ledger) -> AsOf:
    """The latest export that has replaced rows. Up to 0.10.0, only the loads recorded it."""
    if ledger.replaced is None:
        loads = (each for each in ledger.committed.values() if each.op == "replace" and each.rows)
        days = (each.as_of for each in loads if each.as_of and each.as_of <= _newest(ledger).day)
        ledger.replaced = AsOf(max(days, default=date.min))
    return ledger.replaced


def _newest(ledger: Ledger) -> AsOf:
    return AsOf(ledger.newest_export or date.min, ledger.newest_export_time)


def undoes_batches(ledger: Ledger, as_of: date | None, remedy: str) -> Conflict:
    return Conflict(
        f"this export of {as_of} would replace newer rows of dataset {ledger.dataset.name}, "
        f"which batches with a later as_of have saved; to load it, {remedy}, and then send those "
        "batches again under new ids"
    )


def note(ledger: Ledger, own: AsOf, replaces: bool = False) -> None:
    """Of a load. It stops all exports that the batches up to its date would."""
    if replaces:
        ledger.replaced = max(newest_replacing(ledger), own, key=_latest)
    if own.earliest >= _newest(ledger).earliest:
        ledger.newest_export, ledger.newest_export_time = own.day, own.at
    ledger.dated = {day: each for day, each in ledger.dated.items() if day > own.day.toordinal()}


def remember(ledger: Ledger, load_id: str) -> None:
    """Before a load's date is noted, so that its correction can take that back."""
    if not _dates_before(ledger, load_id):
        newest = ledger.newest_export, ledger.newest_export_time
        ledger.dates_before = Dates(load_id, *newest, newest_replacing(ledger), dict(ledger.dated))


def take_back(ledger: Ledger, correction: Load) -> None:
    """The date of the load that it corrects. That stands for its rows if they have none."""
    before = _dates_before(ledger, correction.id)
    if before and (correction.exported or not (correction.rows or correction.full)):
        ledger.newest_export = before.newest_export
        ledger.newest_export_time = before.newest_export_time
        ledger.replaced, ledger.dated = before.replaced, dict(before.dated)


def _dates_before(ledger: Ledger, load_id: str) -> Dates | None:
    """Only the last load that changed rows can be corrected."""
    before = ledger.dates_before
    return before if before and before.load == load_id else None


def note_batch(ledger: Ledger, as_of: date, time_us: int) -> None:
    first_us, _ = ledger.dated.get(as_of.toordinal(), (time_us, 0))
    ledger.dated[as_of.toordinal()] = first_us, time_us


def newer_batches(ledger: Ledger, op: Op, as_of: date | None) -> list[Period]:
    """The stamps among which are those of all batches that this export must not replace."""
    if op != "replace" or not as_of:
        return []
    return [period for day, period in ledger.dated.items() if day > as_of.toordinal()]


def last_newer_us(ledger: Ledger, op: Op, as_of: date | None) -> int:
    return max((last_us for _, last_us in newer_batches(ledger, op, as_of)), default=0)


def newer_records(ledger: Ledger, op: Op, as_of: date | None) -> list[Period]:
    """As `newer_batches`, for stored rows. A folded sum has the stamp of its last addition."""
    summed_us = min(ledger.horizon_us, ledger.writers_of(None).added_us)
    return [(first, max(last, summed_us)) for first, last in newer_batches(ledger, op, as_of)]


def older_stamps(ledger: Ledger, as_of: date, since_us: int) -> Iterator[int]:
    """Those from `since_us` on whose records are known to have nothing newer than `as_of`."""
    lists: list[Iterator[Load | Receipt]] = [
        reversed(ledger.committed.values()),
        (each for each in reversed(ledger.receipts.values()) if not each.load),
    ]
    for writes in lists:
        for each in writes:
            if each.time_us < since_us:
                break
            may_be_sum = each.op == "add" and each.time_us <= ledger.horizon_us
            if (each.as_of or as_of) <= as_of and not may_be_sum:
                yield each.time_us
