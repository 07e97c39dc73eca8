"""Whether earlier releases let an unfinished load go on. Every entry of the load asked again."""

from farspan.errors import Conflict
from farspan.rows.legacy import progress
from farspan.rows.legacy.state import Load, load_name_of
from farspan.rows.state import Ledger


def check(ledger: Ledger, load: Load, sending: bool) -> None:
    """With `sending`, the load's next step is one of its batches, and not its end."""
    if load.progress.stopped or _is_not_alone(ledger, load):
        raise Conflict("it was stopped, or would undo another load")
    if sending and _is_out_of_order(ledger, load):
        raise Conflict("it would replace newer rows")
    if (sending or (load.corrects and not load.day)) and _is_overtaken(ledger, load):
        raise Conflict("a full load began after it")


def check_end(ledger: Ledger, load: Load) -> None:
    if load.progress.stopped or not load.progress.maybe_undone:
        check(ledger, load, sending=False)


def check_partial_correction(ledger: Ledger, correction: Load) -> None:
    if any(load.progress.dropped for load in progress.named(ledger, correction.name)):
        raise Conflict("the rows that a full load has dropped cannot be put back")


def check_only_own_batches(ledger: Ledger, correction: Load) -> None:
    """Batches from before the first recorded load of the name were taken for its own."""
    first = next(iter(progress.named(ledger, correction.name)), None)
    since_us = progress.written(ledger, correction.day).full_since_us
    for each in ledger.receipts.values():
        alike = (load_name_of(each), each.day) == (correction.name, correction.day)
        counts = not first or (each.index > first.index and each.time_us >= since_us and each.rows)
        if alike and counts and each.op != "erase" and not progress.load_of(ledger, each.batch_id):
            raise Conflict("it would undo a program's batch whose id is like the load's")


def _is_out_of_order(ledger: Ledger, load: Load) -> bool:
    late = load.as_of and ledger.newest_export and load.as_of < ledger.newest_export
    return bool(late and load.op == "replace" and not load.any_day)


def _is_not_alone(ledger: Ledger, load: Load) -> bool:
    """A correction took a whole day, or else undid all since the load began."""
    since_us = max(load.alone_from_us, progress.written(ledger, load.day).full_since_us)
    return load.corrects and progress.stranger(ledger, load, since_us, alike=True) is not None


def _is_overtaken(ledger: Ledger, load: Load) -> bool:
    began_us = progress.written(ledger, load.day).full_from_us
    return load.op != "erase" and 0 < load.progress.first_us < began_us
