"""Which stored versions a cut reads, given full loads, corrections and the window."""

from collections import defaultdict
from collections.abc import Callable, Iterable
from datetime import date
from typing import TypeVar

from farspan.rows.api import BUCKETS, Receipt
from farspan.rows.state import (
    BUCKET_SLOTS,
    FOREVER_US,
    Ledger,
    Retirement,
    Segment,
    State,
    vintage_of,
)
from farspan.specs import Cut

Key = TypeVar("Key")
Period = tuple[int, int]  # the stamps from the first to the last


def by_day(
    things: Iterable[Key], day_of: Callable[[Key], date | None]
) -> defaultdict[date | None, list[Key]]:
    """In one pass. A window has thousands of days, so a pass for each would hold the node."""
    found = defaultdict[date | None, list[Key]](list)
    for each in things:
        found[day_of(each)].append(each)
    return found


def since_us(full_loads: Iterable[Receipt], day: date | None, cutoff_us: int) -> int:
    """The first stamp that counts at a cutoff: the start of the day's latest full load."""
    return starts_us(full_loads, cutoff_us)[day]


def starts_us(full_loads: Iterable[Receipt], cutoff_us: int) -> defaultdict[date | None, int]:
    """`since_us` for every day."""
    starts: defaultdict[date | None, int] = defaultdict(int)
    for load in full_loads:
        if load.time_us <= cutoff_us:
            starts[load.day] = max(starts[load.day], load.full_since_us or 0)
    return starts


def retired_by(ledger: Ledger, cutoff_us: int) -> list[Retirement]:
    return [each for each in ledger.retired if each.from_us <= cutoff_us]


def unread(state: State, ledger: Ledger) -> list[Retirement]:
    """The retired loads that no readable cut takes in."""
    fences = state.fences(ledger.dataset.name)
    return [
        each
        for each in retired_by(ledger, ledger.horizon_us)
        if not any(each.first_us <= fence < each.from_us for fence in fences)
    ]


def segments_of(
    ledger: Ledger, cut: Cut, start: int = 0, stop: int = BUCKETS * BUCKET_SLOTS
) -> dict[str, Segment]:
    """The segments that may have versions in a cut, within a range of slots, by file."""
    starts, first_day = starts_us(ledger.full_loads, cut.cutoff_us), cut.first_day or date.min
    segments = {
        file: part
        for file, part in ledger.segments_in(start, stop).items()
        if (part.day or first_day) >= first_day and part.has_stamps(starts[part.day], cut.cutoff_us)
    }
    return _without(segments, retired_by(ledger, cut.cutoff_us))


def _without(segments: dict[Key, Segment], retired: list[Retirement]) -> dict[Key, Segment]:
    if not (by_stamps := {(each.day, each.first_us, each.last_us): each for each in retired}):
        return segments
    return {
        file: part
        for file, part in segments.items()
        if not ((each := by_stamps.get(vintage_of(part))) and each.has_all_of(part))
    }


def periods_in_use(
    state: State, ledger: Ledger, days: Iterable[date | None]
) -> dict[date | None, list[Period]]:
    """The stamps of each day that some readable cut takes in."""
    loads, fences = ledger.full_loads, state.fences(ledger.dataset.name)
    cuts = [(starts_us(loads, fence), fence) for fence in fences]
    cuts.append((starts_us(loads, ledger.horizon_us), FOREVER_US))
    return {day: [(starts[day], last_us) for starts, last_us in cuts] for day in days}


def unused(state: State, ledger: Ledger) -> list[str]:
    """The segments that no readable cut needs."""
    if not (ledger.full_loads or ledger.retired or ledger.dataset.window_days):
        return []
    samples = ledger.by_vintage()
    periods = periods_in_use(state, ledger, {day for day, _, _ in samples})
    used = {
        vintage: part
        for vintage, part in _without(samples, unread(state, ledger)).items()
        if any(part.has_stamps(*period) for period in periods[part.day])
    }
    if ledger.dataset.window_days:  # those without a day are erasures, of older rows only
        oldest_us = min((part.first_us for part in used.values() if part.day), default=FOREVER_US)
        used = {vintage: part for vintage, part in used.items() if part.last_us >= oldest_us}
    if len(used) == len(samples):
        return []
    return [file for file, part in ledger.segments.items() if vintage_of(part) not in used]


def unfinished(ledger: Ledger) -> list[Receipt]:
    """The full loads that some stored version is older than."""
    oldest_us: dict[date | None, int] = {}
    for part in ledger.by_vintage().values() if ledger.full_loads else ():
        oldest_us[part.day] = min(part.first_us, oldest_us.get(part.day, FOREVER_US))
    return [
        load
        for load in ledger.full_loads
        if oldest_us.get(load.day, FOREVER_US) < (load.full_since_us or 0)
    ]


def not_dropped(ledger: Ledger, receipts: Iterable[Receipt]) -> list[Receipt]:
    """Those of the batches that the window and finished full loads have left in the dataset."""
    starts: dict[date | None, int] = {}
    unfinished = by_day(ledger.full_loads, lambda load: load.day)
    for load in ledger.receipts.values():
        if load.full_since_us and load not in unfinished[load.day]:
            starts[load.day] = max(load.full_since_us, starts.get(load.day, 0))
    return [
        each
        for each in receipts
        if each.time_us >= starts.get(each.day, 0) and not ledger.has_expired(each.day)
    ]
