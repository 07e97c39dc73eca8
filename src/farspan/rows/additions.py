"""The additions that a loader must know of, to find one that it has run before."""

import heapq
import re
from collections import defaultdict
from datetime import date

from farspan.rows import progress
from farspan.rows.api import MAX_SOUGHT, Additions, Load, Receipt, Sampled
from farspan.rows.samples import LEAST_LINES
from farspan.rows.state import Ledger

_FROM_DIGEST = re.compile(r"[0-9a-f]{32}\.0")


def additions_of(ledger: Ledger, day: date | None) -> Additions:
    loads = [load for load in ledger.loads.values() if load.op == "add"]
    added = [each for each in ledger.receipts.values() if each.op == "add"]
    if not ledger.tracked:  # it has had no entry of this release
        own: defaultdict[str, list[Receipt]] = defaultdict(list)
        for each in added:
            own[each.load_id].append(each)
        loads = [progress.with_receipts(load, own[load.id]) for load in loads]
    unrecorded = {each.load_id for each in added} - ledger.loads.keys()
    return Additions(
        [load for load in loads if load.progress.unsent and not load.progress.stopped],
        sorted(filter(_FROM_DIGEST.fullmatch, unrecorded)),
        [(load.name, load.day, load.content) for load in loads if load.parts and not load.sample],
        any(load.sample for load in loads),
        _smallest([load for load in loads if load.day == day and load.sample]),
    )


def _smallest(loads: list[Load]) -> list[Sampled]:
    """A far larger load's own sample is too sparse to have their lines."""
    saved = (load for load in loads if load.progress.first_us)
    latest = {place: load.index for load in saved for place in load.places}
    sampled = [
        Sampled(load.index, load.sample, [at for at in load.places if latest.get(at) == load.index])
        for load in reversed(loads)
    ]
    telling = (each for each in sampled if each.places or len(each.sample) >= LEAST_LINES)
    return heapq.nsmallest(MAX_SOUGHT, telling, lambda each: (len(each.sample), -each.sample[-1]))
