"""The additions that a loader must know of, to find one that it has run before."""

import heapq
import re
from collections import defaultdict
from datetime import date

from msgspec.structs import astuple

from farspan.rows import progress
from farspan.rows.api import KEPT_PARTS, MAX_SOUGHT, Additions, Load, Receipt, Sampled, Size
from farspan.rows.samples import LEAST_LINES, lines_in
from farspan.rows.state import Ledger

_FROM_DIGEST = re.compile(r"[0-9a-f]{32}(\.\d{4}-\d\d-\d\d)?\.0")


def additions_of(ledger: Ledger, day: date | None) -> Additions:
    loads = [load for load in ledger.loads.values() if load.op == "add"]
    own: defaultdict[str, list[Receipt]] = defaultdict(list)
    for each in ledger.receipts.values():
        if each.op == "add":
            own[each.load_id].append(each)
    if not ledger.tracked:  # it has had no entry of this release
        loads = [progress.with_receipts(load, own[load.id]) for load in loads]
    unrecorded = sorted(filter(_FROM_DIGEST.fullmatch, own.keys() - ledger.loads.keys()))
    since_us = progress.written(ledger, day).full_since_us  # all before that is gone
    saved = [load for load in loads if load.day == day and load.progress.last_us > since_us]
    oldest = [own[name] for name in unrecorded if own[name][-1].time_us > since_us]
    oldest = [receipts for receipts in oldest if receipts[0].day == day]
    sizes = [
        Size(lines_in(load.content), load.progress.rows, load.progress.entries)
        for load in saved
        if load.parts and not load.sample
    ]
    return Additions(
        [load for load in loads if load.progress.unsent and not load.progress.stopped],
        unrecorded,
        [(load.name, load.day, load.content) for load in loads if load.parts and not load.sample],
        _smallest([load for load in loads if load.day == day and load.sample]),
        _least([*sizes, *map(_size_of, oldest)]),
        bool(oldest) or any(map(_has_unmarked_files, saved)),
    )


def _has_unmarked_files(load: Load) -> bool:
    return len(load.parts) >= KEPT_PARTS and not (load.files or load.places)


def _size_of(receipts: list[Receipt]) -> Size:
    entries = sum(each.entries for each in receipts)
    return Size(entries, sum(each.rows for each in receipts), entries)


def _least(sizes: list[Size]) -> Size | None:
    telling = [astuple(each) for each in sizes if each.entries >= LEAST_LINES]
    return Size(*map(min, zip(*telling, strict=True))) if telling else None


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
