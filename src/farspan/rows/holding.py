"""Which of a load's entries the site has, for additions that earlier releases recorded in part."""

from datetime import date
from functools import partial

import numpy as np
from numpy.typing import NDArray

from farspan.errors import BadInput
from farspan.rows import retention, segment
from farspan.rows.additions import additions_of
from farspan.rows.api import Held
from farspan.rows.batch import COLUMN_LIMIT, WAITING, Batch
from farspan.rows.records import SLOTS
from farspan.rows.segment import Runs
from farspan.rows.shards import Shards, overlapping, stored_bytes
from farspan.rows.state import FOREVER_US
from farspan.rows.store import Store
from farspan.specs import Cut

PART_BYTES = 2**20  # of stored rows, which are compared at once
PARTS = 64  # in one answer


async def held(store: Store, shards: Shards, dataset: str, day: date | None, batch: Batch) -> Held:
    """It goes through the rows in order of slot, and may stop early."""
    await store.host.log.sync()
    ledger = store.state.ledger(dataset)
    if not ((earlier := additions_of(ledger, day)).least_unsampled or earlier.unmarked):
        raise BadInput(f"dataset {dataset} has no addition that only its rows could show")
    slots, pairs = await store.host.io(lambda: (slots_of(batch), pairs_of(batch)))
    hashes = np.repeat(segment.hash_keys(batch.keys), np.diff(batch.indptr))
    order = np.argsort(of_entries := np.repeat(slots, np.diff(batch.indptr)))
    ascending, found, at = of_entries[order], [order[:0]], 0

    def compare(own: NDArray[np.intp], runs: Runs) -> NDArray[np.intp]:
        parts = segment.rows_at(runs, FOREVER_US)
        segment.unpack(parts, stored := segment.shard_for(parts), 0, COLUMN_LIMIT)
        keys = np.repeat(stored.key_hashes, np.diff(stored.indptr))
        same = np.isin(pairs[own], keys + stored.indices.astype(np.uint64))
        return own[same | np.isin(hashes[own], keys[stored.indices >= WAITING])]  # of any item

    while at < len(order) and len(found) <= PARTS:
        files = retention.segments_of(ledger, Cut(dataset, 0, FOREVER_US, 0))
        files = {name: part for name, part in files.items() if part.day in (day, None)}
        width = SLOTS * PART_BYTES // max(1, stored_bytes(store.state, files, 0, SLOTS))
        end = int(ascending.searchsorted(ascending[at] + width, "right"))
        start, stop, own = int(ascending[at]), int(ascending[end - 1]) + 1, order[at:end]
        work, ended = partial(compare, own), list(ledger.full_loads)
        near, at = overlapping(files, start, stop), end
        found.append(await shards.process(near, start, stop, work, ended) if near else own[:0])
    return Held(np.concatenate(found).tolist(), int(ascending[at]) if at < len(order) else SLOTS)


def slots_of(batch: Batch) -> NDArray[np.int64]:
    return (segment.hash_keys(batch.keys) // (2**64 // SLOTS)).astype(np.int64)


def pairs_of(batch: Batch) -> NDArray[np.uint64]:
    """A hash of each entry's key and column."""
    hashes = np.repeat(segment.hash_keys(batch.keys), np.diff(batch.indptr))
    return hashes + batch.indices.astype(np.uint64)
