"""The additions that a loader must know of, to find one that it has run before."""

import re
from collections import defaultdict

from farspan.rows import progress
from farspan.rows.api import Additions, Receipt
from farspan.rows.state import Ledger

_FROM_DIGEST = re.compile(r"[0-9a-f]{32}\.0")


def additions_of(ledger: Ledger) -> Additions:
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
    )
