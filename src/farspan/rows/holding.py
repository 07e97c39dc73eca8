"""Whether a load holds the rows that the site has, for additions that left no sample of lines."""

from datetime import date

import numpy as np

from farspan.rows import retention, segment
from farspan.rows.api import RowShard
from farspan.rows.batch import COLUMN_LIMIT, Batch
from farspan.rows.records import SLOTS
from farspan.rows.samples import HELD_SHARE, LEAST_LINES
from farspan.rows.segment import Runs
from farspan.rows.shards import Shards, overlapping, split, stored_bytes
from farspan.rows.state import FOREVER_US
from farspan.rows.store import Store
from farspan.specs import Cut

PART_BYTES = 2**20  # of stored rows, which are compared
_ROUNDING = 1e-6


async def holds(
    store: Store, shards: Shards, dataset: str, day: date | None, batch: Batch, stop: int
) -> bool:
    """Given all of the load's rows in the slots below `stop`."""
    await store.host.log.sync()
    ledger = store.state.ledger(dataset)
    files = retention.segments_of(ledger, Cut(dataset, 0, FOREVER_US, 0))
    files = {name: part for name, part in files.items() if part.day in (day, None)}
    size_bytes = stored_bytes(store.state, overlapping(files, 0, stop), 0, stop)
    stop, columns = split(0, stop, size_bytes, PART_BYTES)[0][1], ledger.dataset.columns

    def compare(runs: Runs) -> bool:
        parts = segment.rows_at(runs, FOREVER_US)
        segment.unpack(parts, stored := segment.shard_for(parts), 0, COLUMN_LIMIT)
        return _has_nearly_all(batch, stored, columns)

    files = overlapping(files, 0, stop)
    return bool(files) and await shards.process(files, 0, stop, compare, list(ledger.full_loads))


def first_rows(batch: Batch, stop: int, most: int) -> tuple[Batch, int]:
    """Its rows in the slots below `stop`, which is halved until they have only `most` entries."""
    slots, lengths = segment.hash_keys(batch.keys) // (2**64 // SLOTS), np.diff(batch.indptr)
    while stop > 1 and np.maximum(lengths, 1)[slots < stop].sum() > most:
        stop //= 2
    return batch.take(np.flatnonzero(slots < stop)), stop


def _has_nearly_all(batch: Batch, stored: RowShard, columns: int) -> bool:
    """A stored entry is held if the load's sum for it is as large. Those that wait are left out."""
    known = stored.indices < columns
    wanted = (np.repeat(stored.key_hashes, np.diff(stored.indptr)) + stored.indices.astype("u8"))[
        known
    ]
    own = np.repeat(segment.hash_keys(batch.keys), np.diff(batch.indptr)) + batch.indices.astype(
        "u8"
    )
    pairs, at = np.unique(np.concatenate([wanted, own]), return_inverse=True)
    sums = np.bincount(at[len(wanted) :], batch.values, len(pairs))[at[: len(wanted)]]
    held = np.count_nonzero(sums / stored.values[known] > 1 - _ROUNDING)
    return bool(len(wanted) >= LEAST_LINES and held >= HELD_SHARE * len(wanted))
