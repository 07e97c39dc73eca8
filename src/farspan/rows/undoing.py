"""Takes back the rows that a load replaced and its correction lacks, where rows have no days."""

import secrets
from functools import partial

import numpy as np

from farspan.errors import Conflict, NotFound
from farspan.rows import erasures, guards, progress, retention, segment
from farspan.rows.api import MAX_ERASE_WITHIN_S, UNDO, Load
from farspan.rows.batch import COLUMN_LIMIT, Batch
from farspan.rows.commands.loads import EndUndo
from farspan.rows.commands.upkeep import Forget
from farspan.rows.intake import Intake
from farspan.rows.records import SLOTS, longs
from farspan.rows.retention import Period
from farspan.rows.segment import Runs, Slice
from farspan.rows.shards import Shards, overlapping, split, stored_bytes
from farspan.rows.state import FOREVER_US, Erased, Ledger
from farspan.rows.store import Store
from farspan.rows.texts import Texts
from farspan.specs import Cut

PART_BYTES = 4 * 2**20  # of stored rows, so that they fit into one batch


async def undo(
    store: Store, shards: Shards, intake: Intake, dataset: str, load_id: str, start: int
) -> int | None:
    """Work on some slots from `start` on, and return where to go on, unless those were the last.

    A row that is still as an earlier export of the load left it becomes what it was before. The
    entry of each batch, and of the end, refuses it if another load has written since the reading.
    """
    await store.host.log.sync()
    if not store.state.ledger(dataset).tracked:
        await store.table.propose(Forget(dataset, 0, 0, takes_over=True))
    ledger = store.state.ledger(dataset)
    if not (load := ledger.loads.get(load_id)) or load.day or not load.corrects:
        raise NotFound(f"dataset {dataset} has no correction {load_id} without a day")
    if load.progress.undone or load.progress.dropped:
        return None
    guards.check_end(ledger, load)
    guards.check_partial_correction(ledger, load)
    generation, stop = ledger.dataset.generation, SLOTS
    if exports := _exports(ledger, load):
        files = retention.segments_of(ledger, Cut(dataset, 0, FOREVER_US, 0))
        size_bytes = stored_bytes(store.state, overlapping(files, start, SLOTS), start, SLOTS)
        stop = split(start, SLOTS, size_bytes, PART_BYTES)[0][1]
        erased = erasures.later_than(ledger, f"{load_id}:{UNDO}", None)
        before_us, work = exports[0][0] - 1, partial(_batches, exports, erased)
        known = before_us >= ledger.horizon_us or ledger.correctable == (load.name, before_us)
        files = overlapping(files, start, stop)
        put = partial(intake.put, waiting=True, bars=False, generation=generation)
        for batch in await shards.process(files, start, stop, work, list(ledger.full_loads)):
            if not known:
                raise Conflict(
                    f"the correction of load {load.name} is saved, but lacks rows of the first "
                    f"export, such as {batch.keys[0]!r}, whose older versions are gone; add them "
                    "to the export, or erase them, and run it again"
                )
            await put(dataset, f"{load_id}:{UNDO}{secrets.token_hex(8)}", batch, MAX_ERASE_WITHIN_S)
    if stop < SLOTS:
        return stop
    await store.table.propose(EndUndo(dataset, load_id, generation))
    return None


def _exports(ledger: Ledger, correction: Load) -> list[Period]:
    """When the loads that it corrects saved their batches. The oldest may have only receipts."""
    earlier = [load for load in progress.named(ledger, correction.name) if load is not correction]
    periods = [(e.progress.first_us, e.progress.last_us) for e in earlier if e.progress.first_us]
    unrecorded = [
        each.time_us
        for each in ledger.receipts.values()
        if each.load_id == correction.name and each.load_id not in ledger.loads
    ]
    periods = sorted([*periods, (unrecorded[0], unrecorded[-1])] if unrecorded else periods)
    from_us = _first_rows_us(ledger, correction, periods[0][0]) if periods else 0
    return [
        (max(first_us, from_us), last_us) for first_us, last_us in periods if last_us >= from_us
    ]


def _first_rows_us(ledger: Ledger, correction: Load, began_us: int) -> int:
    """History is kept from before the first batch with rows. Earlier ones may have had none."""
    if began_us < next(iter(ledger.receipts.values())).time_us:  # those are forgotten
        return began_us
    own = (each for each in ledger.receipts.values() if each.load_name == correction.name)
    return next((each.time_us for each in own if each.rows), began_us)


def _batches(exports: list[Period], erased: list[Erased], runs: Runs) -> list[Batch]:
    stale: dict[int, str] = {}
    for words, starts in segment.rows_at(runs, FOREVER_US):
        starts = starts[segment.stamped_in(words, starts, exports)]
        stale.update(
            zip(longs(words, starts).tolist(), Slice(words, starts).row_keys(), strict=True)
        )
    if not stale:
        return []
    hashes = np.array(list(stale), np.uint64)
    parts = [
        Slice(words, starts[np.isin(longs(words, starts), hashes)])
        for words, starts in segment.rows_at(runs, exports[0][0] - 1)
    ]
    segment.unpack(parts, before := segment.shard_for(parts), 0, COLUMN_LIMIT)
    keys = Texts.of([stale[each] for each in before.key_hashes.tolist()])
    restored, _ = erasures.without(Batch(keys, *before[1:]), erased)
    batches = restored, Batch.erasing(sorted({*stale.values()} - {*restored.keys}))
    return [batch for batch in batches if batch.rows]
