"""Which batches, if they are sent again, make up for files that have no copy left."""

from collections.abc import Collection
from datetime import date
from typing import NamedTuple

from farspan.rows.api import Receipt
from farspan.rows.state import KEPT_RECEIPTS, Ledger, State
from farspan.rows.table import retention

BatchKey = tuple[int, date | None, str]
"""A batch's stamp, day and digest. Two days of a history may have the same stamp and rows."""


class Group(NamedTuple):
    """Segments that compaction has made or begun on, and the batches that went into them."""

    files: list[str]
    receipts: list[Receipt] | None  # None if sending batches again cannot stand in for them
    corrected_us: int = 0  # they stand in only from this stamp on, as some lines were corrected


def unreadable(state: State, files: Collection[str], live: Collection[str]) -> list[str]:
    """Those of the files that have no intact copy on a live node."""
    nodes = set(live)
    return [name for name in files if not state.files[name].is_intact_on(nodes)]


def any_lost(state: State, ledger: Ledger, members: Collection[str]) -> bool:
    """Whether a full load of some day would make up for a lost file."""
    return bool(unreadable(state, [*ledger.segments, *ledger.awaited_files()], members))


def lost_for_full_load(
    state: State, ledger: Ledger, day: date | None, members: Collection[str]
) -> bool:
    """Whether a full load of the day makes up for a lost file. A node that is down is no loss."""
    segments = [name for name, part in ledger.segments.items() if part.day in (day, None)]
    return bool(unreadable(state, segments + ledger.awaited_files(), members))


def groups(state: State, ledger: Ledger, lost: Collection[str]) -> list[Group]:
    """The groups that hold these files. No batch has rows both in a group and outside it."""
    batches = set(map(_key, ledger.receipts.values()))
    whole = {
        batch: name
        for name, part in ledger.segments.items()
        if part.stop - part.start == part.slots
        and (batch := _key_of_file(state, ledger, name)) in batches
    }
    merged = ledger.segments.keys() - whole.values()
    return [
        _group(ledger, files, _receipts(ledger, first_us, last_us, whole))
        for first_us, last_us, files in _periods(ledger, merged)
        if not set(lost).isdisjoint(files)
    ]


def needless(state: State, ledger: Ledger, lost: Collection[str]) -> list[Group]:
    """The groups of lost files that had nothing but lines which were corrected since."""
    names = {_key_of_file(state, ledger, name): name for name in lost}
    own = (each for each in ledger.receipts.values() if _key(each) in names)
    whole = [_group(ledger, [names[_key(each)]], [each]) for each in own] if lost else []
    found = whole + groups(state, ledger, lost) if lost else []
    return [group for group in found if group.corrected_us and not group.receipts]


def corrections_of(ledger: Ledger, found: Collection[Group]) -> list[str]:
    """The ids of the loads whose reruns give these groups up."""
    stamps = {group.corrected_us for group in found}
    return (
        [load.id for load in ledger.committed.values() if load.time_us in stamps] if found else []
    )


def to_send(state: State, ledger: Ledger, lost: Collection[str]) -> tuple[list[Receipt], bool]:
    """The batches that would repair these segments, oldest first, and whether they repair all."""
    if not lost:
        return [], True
    digests = {_key_of_file(state, ledger, name): name for name in lost}
    wanted = [r for r in ledger.receipts.values() if _key(r) in digests]
    merged = groups(state, ledger, set(lost) - {digests[_key(r)] for r in wanted})
    wanted = [each for each in wanted if not _corrected_us(ledger, each)]
    for receipts in (group.receipts or [] for group in merged):
        # Only a batch completes a group, also if a correction has made its last one needless.
        wanted += [r for r in receipts if r.batch_id not in ledger.resent] or receipts[-1:]
    possible = {each for each in wanted if _can_be_sent(ledger, each)}
    enough = len(possible) == len(set(wanted)) and all(e.receipts is not None for e in merged)
    return sorted(possible, key=lambda each: (each.index, each.day, each.buckets)), enough


def _key(batch: Receipt) -> BatchKey:
    return batch.time_us, batch.day, batch.digest


def _key_of_file(state: State, ledger: Ledger, name: str) -> BatchKey:
    return ledger.segments[name].first_us, ledger.segments[name].day, state.files[name].digest


def _can_be_sent(ledger: Ledger, batch: Receipt) -> bool:
    """A load's cannot once the load is corrected or forgotten."""
    if batch.load is None:
        return True
    load = ledger.committed.get(batch.load)
    return bool(load and load.bounds and load.time_us == batch.time_us)


def _periods(ledger: Ledger, files: Collection[str]) -> list[tuple[int, int, list[str]]]:
    """The times of the batches that these segments may depend on, joined where they overlap.

    A fold leaves no trace of the earlier terms of a sum, nor of the erasures up to the horizon.
    """
    sums = len(ledger.receipts) >= KEPT_RECEIPTS or any(
        r.op == "add" and r.time_us <= ledger.horizon_us for r in ledger.receipts.values()
    )
    periods: list[tuple[int, int, list[str]]] = []
    for name in sorted(files, key=lambda name: (ledger.segments[name].first_us, name)):
        part = ledger.segments[name]
        first_us, last_us = part.first_us, max(part.last_us, ledger.horizon_us)
        names: list[str] = []
        if sums and first_us <= ledger.horizon_us:
            first_us = 0
        if periods and first_us <= periods[-1][1]:
            first_us, before_us, names = periods.pop()
            last_us = max(last_us, before_us)
        names.append(name)
        periods.append((first_us, last_us, names))
    return periods


def _receipts(
    ledger: Ledger, first_us: int, last_us: int, whole: Collection[BatchKey]
) -> list[Receipt] | None:
    """None if some are forgotten, or if they would put erased rows back on the disks."""
    receipts = list(ledger.receipts.values())
    partly_forgotten = receipts and receipts[0].load is not None  # all of a load has one stamp
    if len(receipts) >= KEPT_RECEIPTS and first_us < receipts[0].time_us + bool(partly_forgotten):
        return None
    if any(purge.rewritten_index and purge.time_us >= first_us for purge in ledger.purges.values()):
        return None
    merged = (r for r in receipts if first_us <= r.time_us <= last_us and (r.rows or not r.load))
    return retention.not_dropped(ledger, (r for r in merged if _key(r) not in whole))


def _group(ledger: Ledger, files: list[str], receipts: list[Receipt] | None) -> Group:
    """Nobody has a corrected load's first lines, but no cut after the correction needs them."""
    corrected_us = {each: _corrected_us(ledger, each) for each in receipts or ()}
    wanted = [each for each, time_us in corrected_us.items() if not time_us]
    if not receipts or not all(_can_be_sent(ledger, each) for each in wanted):
        return Group(files, None if receipts else receipts)
    return Group(files, wanted, max(corrected_us.values()))


def _corrected_us(ledger: Ledger, batch: Receipt) -> int:
    """The stamp of the last correction of its load, if that came after the batch."""
    load = ledger.committed.get(batch.load or "")
    ticket = batch.batch_id.partition("~")[2]  # the first releases had none
    return load.time_us if load and load.corrects and ticket not in ("", load.ticket) else 0
