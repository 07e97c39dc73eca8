"""Whether an unfinished load may go on. It is asked at the start, and again by every entry."""

from farspan.errors import Conflict
from farspan.rows.legacy import progress
from farspan.rows.legacy.state import (
    Load,
    load_name_of,
)
from farspan.rows.state import Ledger


def check(ledger: Ledger, load: Load, sending: bool) -> None:
    """Raise Conflict, with the way on, unless the load's next step harms no other load.

    With `sending`, that step is one of its batches, and not its end.
    """
    cause = _stopped(load) or _not_alone(ledger, load)
    if sending:
        cause = cause or out_of_order(ledger, load)
    if sending or (load.corrects and not load.day):
        cause = cause or _overtaken(ledger, load)
    if cause:
        raise Conflict(f"{cause}{_left_behind(ledger, load)}")


def check_end(ledger: Ledger, load: Load) -> None:
    """Before the steps that follow its batches. Any batch that they take is checked again."""
    if load.progress.stopped or not load.progress.maybe_undone:
        check(ledger, load, sending=False)


def check_partial_correction(ledger: Ledger, correction: Load) -> None:
    """The rows that a full load has dropped cannot be put back."""
    if any(load.progress.dropped for load in progress.named(ledger, correction.name)):
        raise Conflict(
            f"load {correction.name} of dataset {ledger.dataset.name} was a full one, and has "
            "dropped all earlier rows; correct it with --full and every row that should be there"
        )


def check_only_own_batches(ledger: Ledger, correction: Load) -> None:
    """A program may have given its batches ids like a load's. They are not the load's to take back.

    Those from before the first recorded load of the name were taken for its own by a correction.
    """
    first = next(iter(progress.named(ledger, correction.name)), None)
    since_us = progress.written(ledger, correction.day).full_since_us
    for each in ledger.receipts.values():
        alike = (load_name_of(each), each.day) == (correction.name, correction.day)
        counts = not first or (each.index > first.index and each.time_us >= since_us and each.rows)
        if alike and counts and each.op != "erase" and not progress.load_of(ledger, each.batch_id):
            raise Conflict(
                f"batch {each.batch_id} of dataset {ledger.dataset.name} is of no load that the "
                f"site has a record of, and correcting load {correction.name} would undo it; give "
                "the load another --id, and a program's batches ids that do not start with a load's"
            )


def out_of_order(ledger: Ledger, load: Load) -> str | None:
    """A late export must not put old rows over newer ones."""
    newest = ledger.newest_export
    if load.op != "replace" or load.any_day or not (load.as_of and newest and load.as_of < newest):
        return None
    return (
        f"this export of {load.as_of} would replace newer rows of dataset {ledger.dataset.name}, "
        f"which has that of {newest}; to load it, pass --any-day, and then load the later ones "
        "again without an --id"
    )


def _stopped(load: Load) -> str | None:
    if not (cause := load.progress.stopped):
        return None
    return f"load {load.id} cannot go on, since {cause}; to load it anew, give it a new --id"


def _not_alone(ledger: Ledger, load: Load) -> str | None:
    """A correction takes a whole day, or else undoes all since the load began."""
    if not load.corrects:
        return None
    since_us = max(load.alone_from_us, progress.written(ledger, load.day).full_since_us)
    if not (other := progress.stranger(ledger, load, since_us, alike=True)):
        return None
    way = (
        f"load all files of {load.day} with --full and a new --id instead"
        if load.day
        else "load the files under a new --id, and then the later ones again"
    )
    what = f"batch {other.batch_id}" if other.batch_id else "batches whose receipts are forgotten"
    return (
        f"correcting load {load.name} of dataset {ledger.dataset.name} would undo {what} too; {way}"
    )


def _overtaken(ledger: Ledger, load: Load) -> str | None:
    """Only the load's later batches would count, and they would spoil the full load."""
    began_us = progress.written(ledger, load.day).full_from_us
    if load.op == "erase" or not 0 < load.progress.first_us < began_us:
        return None
    return (
        f"a full load of dataset {ledger.dataset.name} began after load {load.id}, and drops what "
        "that has saved; if it is still wanted, give it a new --id once the full load has ended"
    )


def _left_behind(ledger: Ledger, load: Load) -> str:
    if not load.progress.first_us or load.progress.stopped:
        return ""
    saved = f". It has saved {load.progress.rows:,} rows so far"
    if load.seal not in ledger.unsealed:
        return saved
    return f"{saved}, and jobs wait until {load.seal} is sealed again"
