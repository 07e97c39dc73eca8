"""Finds out from the other sites' notes how a replayed load's original ran."""

from collections.abc import Awaitable, Callable
from typing import NamedTuple, TypeAlias

from farspan.rows.api import DayLines, HistoryRequest, Load, LoadRequest, id_of_day
from farspan.rows.state import FOREVER_US, Ledger, State, death_of
from farspan.rows.table import overlaps
from farspan.rows.table.overlaps import Overlap

Noted: TypeAlias = Callable[[list[bytes], int], Awaitable[set[bytes]]]
"""Which of some notes hold. None is asked for if the stamp is from before the site came back."""
Parts: TypeAlias = dict[str, LoadRequest | DayLines]  # by the load's id


class Original(NamedTuple):
    """As in a load's beginning."""

    outlasting: tuple[Overlap, ...] = ()
    other_runs: tuple[tuple[str, str], ...] = ()


async def recall(
    state: State, dataset: str, request: LoadRequest | HistoryRequest, noted: Noted
) -> Original:
    ledger, own = state.ledger(dataset), request.id or ""
    parts: Parts = (
        {own: request}
        if isinstance(request, LoadRequest)
        else {id_of_day(own, each.day): each for each in request.days}
    )
    others = await _corrected(ledger, parts, noted) if request.correct else []
    if request.full:
        others += await _dead(ledger, parts, noted)
    new = (part for name, part in parts.items() if request.full and name not in ledger.committed)
    full = {part.day: overlaps.name_of(request.id, part.content) for part in new}
    possible = list(overlaps.possible(ledger, full, reversed(ledger.receipts.values())))
    newest_us = max((each.time_us for each in possible), default=0)
    found = await noted([each.hash for each in possible], newest_us)
    firsts = {each.day: each for each in possible if each.hash in found}
    return Original(tuple(firsts.values()), tuple((load.id, load.ticket) for load in others))


async def _corrected(ledger: Ledger, parts: Parts, noted: Noted) -> list[Load]:
    """Loads that were replayed from their correction's files, before a readmission."""
    saved = (load for name in parts if (load := ledger.committed.get(name)))
    loads = {
        overlaps.correction_after(bar, ledger, load): load
        for load in saved
        if load.erased_rows and load.content == parts[load.id].content
        for bar in overlaps.readmissions_since(ledger, load.time_us)
    }
    found = await noted(list(loads), max((load.time_us for load in loads.values()), default=0))
    return [load for note, load in loads.items() if note in found]


async def _dead(ledger: Ledger, parts: Parts, noted: Noted) -> list[Load]:
    """Runs that were open at the backup, and were then dropped."""
    lines = {(part.day, part.content) for part in parts.values()}
    doubtful = [
        load
        for load, since_us in ledger.interrupted
        if (load.day, load.content) in lines and ledger.writers_of(load.day).last_us >= since_us
    ]
    found = await noted([death_of(load.ticket) for load in doubtful], FOREVER_US)
    return [load for load in doubtful if death_of(load.ticket) in found]
