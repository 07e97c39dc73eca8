"""Takes back the rows that a load replaced and its correction lacks, where rows have no days."""

import secrets
from functools import partial

import numpy as np

from farspan.errors import Conflict, NotFound
from farspan.rows import records, retention, segment
from farspan.rows.api import MAX_ERASE_WITHIN_S
from farspan.rows.batch import COLUMN_LIMIT, Batch
from farspan.rows.intake import Intake
from farspan.rows.records import SLOTS, longs
from farspan.rows.segment import Runs, Slice
from farspan.rows.shards import Shards, overlapping, split, stored_bytes
from farspan.rows.state import FOREVER_US
from farspan.rows.store import Store
from farspan.rows.texts import Texts
from farspan.specs import Cut

UNDO = ":undo-"  # in the ids of the batches that put rows back
PART_BYTES = 4 * 2**20  # of stored rows, so that they fit into one batch


async def undo(
    store: Store, shards: Shards, intake: Intake, dataset: str, load_id: str, start: int
) -> int | None:
    """Work on some slots from `start` on, and return where to go on, unless those were the last.

    A row that is still as an earlier export of the load left it becomes what it was before.
    """
    await store.host.log.sync()
    ledger = store.state.ledger(dataset)
    if not (load := ledger.loads.get(load_id)) or load.day or not load.corrects:
        raise NotFound(f"dataset {dataset} has no correction {load_id} without a day")
    earlier = (each for each in ledger.receipts.values() if each.index < load.index)
    stamps = [
        each.time_us
        for each in earlier
        if each.load_name == load.name and UNDO not in each.batch_id
    ]
    if not stamps:
        return None
    files = retention.segments_of(ledger, Cut(dataset, 0, FOREVER_US, 0))
    size_bytes = stored_bytes(store.state, overlapping(files, start, SLOTS), start, SLOTS)
    stop = split(start, SLOTS, size_bytes, PART_BYTES)[0][1]
    known, work = stamps[0] > ledger.horizon_us, partial(_batches, stamps)
    files = overlapping(files, start, stop)
    for batch in await shards.process(files, start, stop, work, list(ledger.full_loads)):
        if not known:
            raise Conflict(
                f"the correction of load {load.name} is saved, but lacks rows of the first export, "
                f"such as {batch.keys[0]!r}, whose older versions are gone; add them to the "
                "export, or erase them"
            )
        batch_id = f"{load_id}{UNDO}{secrets.token_hex(8)}"
        await intake.put(dataset, batch_id, batch, MAX_ERASE_WITHIN_S, waiting=True, bars=False)
    return stop if stop < SLOTS else None


def _batches(stamps: list[int], runs: Runs) -> list[Batch]:
    stale: dict[int, str] = {}
    for words, starts in segment.rows_at(runs, FOREVER_US):
        starts = starts[np.isin(longs(words, starts + records.STAMP), np.array(stamps, np.uint64))]
        stale.update(
            zip(longs(words, starts).tolist(), Slice(words, starts).row_keys(), strict=True)
        )
    if not stale:
        return []
    hashes = np.array(list(stale), np.uint64)
    parts = [
        Slice(words, starts[np.isin(longs(words, starts), hashes)])
        for words, starts in segment.rows_at(runs, stamps[0] - 1)
    ]
    segment.unpack(parts, before := segment.shard_for(parts), 0, COLUMN_LIMIT)
    keys = Texts.of([stale.pop(each) for each in before.key_hashes.tolist()])
    batches = Batch(keys, *before[1:]), Batch.erasing(list(stale.values()))
    return [batch for batch in batches if batch.rows]
