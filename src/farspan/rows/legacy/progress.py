"""What each load has saved and who has written to each day. Both outlast the receipts."""

from collections.abc import Iterable
from datetime import date, timedelta
from itertools import takewhile

from msgspec.structs import replace

from farspan.rows.api import Receipt
from farspan.rows.legacy.state import (
    FULL,
    UNDO,
    Load,
    Progress,
    Write,
    Written,
    load_id_of,
    origin_id,
    supplement_id,
)
from farspan.rows.state import Ledger

KEPT_WRITERS = 64  # of a day; the older ones count as one stranger


def load_of(ledger: Ledger, batch_id: str) -> Load | None:
    """The recorded load that a batch is a part, the marker or the undoing of."""
    load_id, _, part = batch_id.rpartition(":")
    load = ledger.loads.get(load_id)
    if load and (part == FULL or part.startswith(UNDO) or number_in(load, batch_id) is not None):
        return load
    return None


def number_in(load: Load, batch_id: str) -> int | None:
    """Its place among the load's batches. Once the bounds are dropped, any number will do."""
    part = batch_id.removeprefix(f"{load.id}:")
    if not part.isdecimal() or part != str(number := int(part)):
        return None
    return number if number < len(load.bounds) - 1 or not load.bounds else None


def was_saved(load: Load, batch_id: str) -> bool:
    if (number := number_in(load, batch_id)) is not None:
        return load.progress.has(number)
    return batch_id == f"{load.id}:{FULL}" and load.progress.dropped


def named(ledger: Ledger, name: str | None) -> list[Load]:
    """A load and its corrections, oldest first."""
    return [load for load in ledger.loads.values() if load.name == name]


def written(ledger: Ledger, day: date | None) -> Written:
    return ledger.written.get(day.toordinal() if day else 0) or Written()


def stranger(ledger: Ledger, load: Load, since_us: int, alike: bool = False) -> Write | None:
    """A batch of the load's day, from that time on, that is not of its name.

    With `alike`, nor is it of a load that set the same rows.
    """

    def is_own(write: Write) -> bool:
        load_id = write.batch_id.rpartition(":")[0]
        other = ledger.loads.get(load_id) if alike else None
        same = other is not None and (other.op, other.content) == (load.op, load.content)
        if write.time_us > load.checked_us and not load_of(ledger, write.batch_id):
            return False
        return same or load_id.partition(":")[0] == load.id.partition(":")[0]

    day = written(ledger, load.day)
    late = (write for write in [*day.writes, day.earlier] if write and write.time_us >= since_us)
    return next((write for write in late if write is day.earlier or not is_own(write)), None)


def was_overlapped(ledger: Ledger, load: Load) -> bool:
    """Whether another's batch has come since its first one."""
    if not (first_us := load.progress.first_us):
        return False
    since = takewhile(lambda each: each.time_us > first_us, reversed(ledger.receipts.values()))
    return any(load_id_of(each) != load.id for each in since) or bool(
        stranger(ledger, load, first_us)
    )


def has_put_back(ledger: Ledger, load: Load) -> bool:
    """Whether its undoing has saved older rows again."""
    writes = written(ledger, load.day).writes
    return any(write.batch_id.startswith(f"{load.id}:{UNDO}") for write in writes)


def note(ledger: Ledger, receipt: Receipt) -> None:
    """Take in a new receipt."""
    load = load_of(ledger, receipt.batch_id)
    if receipt.op != "erase":
        day = written(ledger, receipt.day)
        ledger.written[receipt.day.toordinal() if receipt.day else 0] = day
        _note_write(day, receipt)
        if load and load.full and not load.progress.first_us:
            day.full_from_us = receipt.time_us
        _note_correctable(ledger, load, receipt)
    if load:
        _note_batch(load, receipt)
        note_export(ledger, load)
    if (origin := origin_id(receipt.batch_id)) != receipt.batch_id:
        _note_supplement(ledger, origin, receipt)


def _note_supplement(ledger: Ledger, origin: str, receipt: Receipt) -> None:
    if receipt.batch_id == supplement_id(origin, ledger.mends):  # else more may be due by now
        ledger.lifted.pop(origin, None)
    if load := load_of(ledger, origin):
        load.progress.rows += receipt.rows
        load.progress.entries += receipt.entries
        load.progress.erased_rows -= receipt.rows


def note_export(ledger: Ledger, load: Load) -> None:
    if load.as_of and load.dated and load.progress.rows and load.op != "erase":
        ledger.newest_export = max(load.as_of, ledger.newest_export or load.as_of)


def with_receipts(load: Load, receipts: Iterable[Receipt]) -> Load:
    """A load that has saved just its own among these batches."""
    load = replace(load, progress=Progress(unsent=len(load.bounds) - 1))
    for receipt in receipts:
        if load_id_of(receipt) == load.id:
            _note_batch(load, receipt)
    return load


def is_plausible(as_of: date | None, today: date) -> bool:
    """An export that is dated past the next day was probably mistyped. It must not stop every
    night until then.
    """
    return as_of is not None and as_of <= today + timedelta(1)


def stop_for_correction(load: Load) -> None:
    load.progress.stopped = "a correction has taken its place"


def _note_correctable(ledger: Ledger, load: Load | None, receipt: Receipt) -> None:
    """Without days, a correction needs the rows as they were, until another load rules it out."""
    if not receipt.rows:
        ledger.correctable = None if receipt.full_since_us else ledger.correctable
    elif not (load and load.name and load.op == "replace") or load.day or load.full:
        ledger.correctable = None
    elif not ledger.correctable or ledger.correctable[0] != load.name:
        intact = receipt.time_us > ledger.horizon_us
        ledger.correctable = (load.name, receipt.time_us - 1) if intact else None


def _note_write(day: Written, receipt: Receipt) -> None:
    if receipt.full_since_us:
        day.full_since_us = max(day.full_since_us, receipt.full_since_us)
        day.full_from_us = max(day.full_from_us, receipt.full_since_us)
    if receipt.op == "add":
        day.added_us = receipt.time_us
    if receipt.rows:
        load_id = load_id_of(receipt)
        others = [write for write in day.writes if write.batch_id.rpartition(":")[0] != load_id]
        day.writes = [*others, Write(receipt.batch_id, receipt.time_us)]
        if len(day.writes) > KEPT_WRITERS:
            day.earlier = day.writes.pop(0)


def _note_batch(load: Load, receipt: Receipt) -> None:
    progress = load.progress
    progress.dropped |= receipt.full_since_us is not None
    if (number := number_in(load, receipt.batch_id)) is None or progress.has(number):
        return
    progress.mark(number)
    progress.rows += receipt.rows
    progress.entries += receipt.entries
    progress.erased_rows += receipt.erased_rows
    progress.first_us = progress.first_us or receipt.time_us
    progress.last_us, progress.last_index = receipt.time_us, receipt.index
