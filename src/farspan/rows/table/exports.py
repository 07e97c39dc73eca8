"""Without a window, an older export replaces no newer rows, whether it is a load or a batch.

A load's date stands for the whole dataset. A batch's date stands only for its own keys.
"""

from collections.abc import Iterator
from datetime import date, timedelta
from itertools import takewhile

from farspan.errors import Conflict
from farspan.rows.api import Load, Receipt
from farspan.rows.batch import Op
from farspan.rows.state import Ledger
from farspan.rows.table.retention import Period

FOR_LOAD, FOR_BATCH = "pass --any-day", "leave out as_of"
RELOAD = (
    "then load the later ones again under new ids, but an addition only for the users whose rows "
    "this has replaced or dropped"
)


def is_dated(as_of: date | None, today: date) -> bool:
    """A date after tomorrow was probably mistyped, and must not stop every load until then."""
    return as_of is not None and as_of <= today + timedelta(1)


def check_not_late(
    ledger: Ledger, op: Op, as_of: date | None, remedy: str, drops_before_us: int = 0
) -> None:
    """Raise Conflict if the export is too old whatever its keys. A full one drops earlier rows."""
    newest = ledger.newest_export
    if op == "replace" and as_of and newest and as_of < newest:
        raise Conflict(
            f"this export of {as_of} would replace newer rows of dataset "
            f"{ledger.dataset.name}, which has that of {newest}; to load it, {remedy}, and {RELOAD}"
        )
    if any(first_us < drops_before_us for first_us, _ in newer_batches(ledger, op, as_of)):
        raise undoes_batches(ledger, as_of, remedy)


def check_not_added(ledger: Ledger, load: Load) -> None:
    """An export with the date and the lines of another is that export, whatever its id."""
    for other in _equal_additions(ledger, load) if load.as_of else ():
        if other.as_of == load.as_of:
            raise _already_added(ledger, f"this export of {load.as_of} was", other)


def check_files_not_added(ledger: Ledger, load: Load) -> None:
    """A day may have equal lines twice, but not from the very same files."""
    for other in _equal_additions(ledger, load) if load.origin else ():
        stored = (part for part in ledger.segments.values() if part.day == load.day)
        stamps = other.time_us, other.time_us  # a day that expired too early is loaded again
        if other.origin == load.origin and any(part.has_stamps(*stamps) for part in stored):
            raise _already_added(ledger, f"the lines of {load.day} in these files were", other)


def _equal_additions(ledger: Ledger, load: Load) -> Iterator[Load]:
    """After a readmission or a `replace`, a new id is the way to bring lines back."""
    if load.op != "add" or not ledger.writers_of(load.day).added_us:
        return
    since_us = max((bar.time_us for bar in ledger.bars if bar.from_day), default=0)
    for other in takewhile(lambda e: e.time_us > since_us, reversed(ledger.committed.values())):
        if other.day == load.day and other.rows:
            if other.op == "replace":
                return
            if other.checksum and other.has_lines_of(load):
                yield other


def _already_added(ledger: Ledger, subject: str, other: Load) -> Conflict:
    return Conflict(
        f"{subject} already added to dataset {ledger.dataset.name} as load {other.name}; if its "
        "lines really happened twice, pass --any-day"
    )


def undoes_batches(ledger: Ledger, as_of: date | None, remedy: str) -> Conflict:
    return Conflict(
        f"this export of {as_of} would replace newer rows of dataset {ledger.dataset.name}, "
        f"which batches with a later as_of have saved; to load it, {remedy}, and then send those "
        "batches again under new ids"
    )


def note(ledger: Ledger, as_of: date) -> None:
    """Of a load. It stops all exports that the batches up to its date would."""
    ledger.newest_export = max(as_of, ledger.newest_export or as_of)
    ledger.dated = {day: own for day, own in ledger.dated.items() if day > as_of.toordinal()}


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
