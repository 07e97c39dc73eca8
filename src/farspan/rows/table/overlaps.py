"""Which loads and batches were saved while a full load was open, and so outlast it.

A replay sends them one after another, which does not show that. So each such *overlap* gets a hash
of both names, which other sites remember through a restore; see `jobs.overlap_memory`.
"""

import hashlib
from collections import defaultdict
from collections.abc import Iterable, Iterator, Mapping
from datetime import date
from itertools import takewhile
from typing import NamedTuple

from farspan.rows.api import Load, Receipt
from farspan.rows.state import Ledger, OpenLoad, State

KEPT = 4000  # a site
NOTED = 4  # loads, and as many batches. The first is enough, unless it is not replayed.
HASH_BYTES = 16


class Overlap(NamedTuple):
    hash: bytes
    day: date | None
    time_us: int  # of the load or batch that outlasts the full load
    is_batch: bool


def name_of(given_id: str | None, content: str) -> str:
    """What a load and its replay have in common."""
    return f"load {given_id}" if given_id else f"lines {content}"


def note(state: State, ledger: Ledger, days: list[OpenLoad]) -> None:
    """Just before a load commits, or all days of a history."""
    if full := {each.load.day: _name(each.load) for each in days if each.load.full}:
        since_us = min(each.since_us for each in days)
        later = takewhile(lambda each: each.time_us >= since_us, reversed(ledger.receipts.values()))
        found = defaultdict(list)
        for each in possible(ledger, full, later):
            found[each.day, each.is_batch].append(each.hash)
        oldest = (hashed for hashes in found.values() for hashed in hashes[-NOTED:])
        state.overlaps = [*state.overlaps, *oldest][-KEPT:]


def possible(
    ledger: Ledger, full: Mapping[date | None, str], receipts: Iterable[Receipt]
) -> Iterator[Overlap]:
    """Those that full loads may have had, given their names by day, and receipts newest first.

    None reaches back past another full load, which would have stopped it.
    """
    full, seen = dict(full), set()
    for receipt in receipts:
        if (day := receipt.day) not in full or receipt.op == "erase":
            continue
        load = ledger.committed.get(receipt.load or "")
        name = _name(load) if load else f"batch {receipt.batch_id}"
        if load.full if load else receipt.full_since_us:
            del full[day]
        elif (day, name) not in seen:
            seen.add((day, name))
            text = f"{ledger.dataset.name}\0{ledger.dataset.id}\0{day}\0{full[day]}\0{name}"
            hashed = hashlib.sha256(text.encode()).digest()[:HASH_BYTES]
            yield Overlap(hashed, day, receipt.time_us, not load)


def _name(load: Load) -> str:
    return name_of(None if load.name == f"load-{load.ticket}" else load.name, load.content)
