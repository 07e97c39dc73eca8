"""Lets in the rows that a batch left out only because an erasure's day was too late.

The site does not have them. So once the day is mended, the batch must be sent again, and they are
saved as its supplement, which counts as if it had come with the batch.
"""

from itertools import groupby

import numpy as np

from farspan.errors import Conflict
from farspan.rows import erasures, progress
from farspan.rows.api import Receipt, origin_id
from farspan.rows.barring import Barring, Hashes, Lines
from farspan.rows.batch import Batch
from farspan.rows.retention import Period
from farspan.rows.state import Erased, Ledger


def batches_to_repeat(ledger: Ledger) -> list[str]:
    """Oldest first."""
    receipts = filter(None, map(ledger.receipts.get, ledger.lifted))
    due = [receipt for receipt in receipts if is_due(ledger, receipt)]
    return [receipt.batch_id for receipt in sorted(due, key=lambda each: each.index)]


def is_due(ledger: Ledger, receipt: Receipt) -> bool:
    """Not once the window, a correction or a full load has ended its rows."""
    if receipt.batch_id not in ledger.lifted or ledger.has_expired(receipt.day):
        return False
    if origin_id(receipt.batch_id) != receipt.batch_id:  # no client can send it
        return False
    load = progress.load_of(ledger, receipt.batch_id)
    if load and (load.progress.stopped or progress.number_in(load, receipt.batch_id) is None):
        return False
    return progress.written(ledger, receipt.day).full_from_us <= receipt.time_us


def as_saved(ledger: Ledger, receipt: Receipt, batch: Batch) -> Batch:
    """Less the users who were left out, whose lines a loader may now send otherwise."""
    barring = erasures.later_than(ledger, receipt.batch_id, receipt.day)
    return erasures.without(batch, barring + _lifted(ledger, receipt))[0]


def _lifted(ledger: Ledger, receipt: Receipt) -> list[Erased]:
    stamps = ledger.lifted.get(receipt.batch_id, ())
    return [each for each in ledger.erased if each.time_us in stamps]


async def supplement(
    barring: Barring, ledger: Ledger, receipt: Receipt, batch: Batch, hashes: Hashes
) -> Batch:
    """Given the batch as it was sent, and the hashes of its keys."""
    lifted = _lifted(ledger, receipt)
    since = [each for each in ledger.erased if each.time_us > receipt.time_us]
    barring_still = since + erasures.later_than(ledger, receipt.batch_id, receipt.day)
    chosen = erasures.are_in(hashes, lifted) & ~erasures.are_in(hashes, barring_still)
    replaced, added = [
        await barring.have(receipt.dataset, hashes, [Lines(receipt.day, periods)])
        for periods in _later(ledger, receipt)
    ]
    folded = receipt.time_us < ledger.horizon_us  # a sum may then hide a replacement
    doubtful = added & ~replaced & (folded or receipt.op != "add")
    if count := int((chosen & doubtful).sum()):
        raise Conflict(
            f"batch {receipt.batch_id} left out users whom a mended erasure now lets in, but "
            f"{count} of them have later lines; load those users' rows as they should be under a "
            "new --id, and run this again"
        )
    return batch.take(np.flatnonzero(chosen & ~replaced))


def _later(ledger: Ledger, receipt: Receipt) -> tuple[list[Period], list[Period]]:
    """When batches came that take its place, as its own supplements do, and that add to it."""

    def kind(other: Receipt) -> str:
        origin = ledger.receipts.get(origin_id(other.batch_id), other)
        if origin.time_us < receipt.time_us:
            return "earlier" if other.time_us > ledger.horizon_us else "add"
        return "replace" if origin == receipt else other.op

    periods: dict[str, list[Period]] = {"replace": [], "add": []}
    later = (each for each in ledger.receipts.values() if each.time_us > receipt.time_us)
    for op, run in groupby(later, kind):
        stamps = [each.time_us for each in run]
        periods.get(op, []).append((stamps[0], stamps[-1]))
    return periods["replace"], periods["add"]
