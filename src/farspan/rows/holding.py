"""How much of a load the site has, for additions that earlier releases recorded in part."""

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
from farspan.rows.samples import HELD_SHARE, LEAST_LINES
from farspan.rows.segment import Runs
from farspan.rows.shards import Shards, overlapping, stored_bytes
from farspan.rows.state import FOREVER_US
from farspan.rows.store import Store
from farspan.specs import Cut

PART_BYTES = 2**20  # of stored rows, which are compared at once
PARTS = 64  # in one answer
CHANCE = 1e-3  # that the lines which a new file starts with all happen to be stored


async def held(store: Store, shards: Shards, dataset: str, day: date | None, batch: Batch) -> Held:
    """It goes through the rows in order of slot, and may stop early."""
    stored, stop = await _compare(store, shards, dataset, day, batch, PARTS)
    return Held(await store.host.io(lambda: len(np.unique(_pairs_of(batch)[stored]))), stop)


async def stored_file(
    store: Store, shards: Shards, dataset: str, day: date | None, probes: Batch
) -> int | None:
    """The first whose lines are stored: nearly all, or if it has grown, too many of its first.

    `probes` has some lines of each file, in their order, and after each file an empty row.
    """
    stored, _ = await _compare(store, shards, dataset, day, probes, SLOTS)
    files = np.split(stored, probes.indptr[:-1][np.diff(probes.indptr) == 0])[:-1]
    for number, own in enumerate(files):
        run = int(np.append(own, False).argmin())
        usual = (int(stored.sum()) - run) / max(1, len(stored) - run)
        has_grown = run >= LEAST_LINES and usual**run * len(files) < CHANCE
        if has_grown or 0 < HELD_SHARE * len(own) <= own.sum():
            return number
    return None


async def _compare(
    store: Store, shards: Shards, dataset: str, day: date | None, batch: Batch, parts: int
) -> tuple[NDArray[np.bool_], int]:
    """The entries that are stored, in the slots below the one that it returns."""
    await store.host.log.sync()
    ledger = store.state.ledger(dataset)
    if not ((earlier := additions_of(ledger, day)).least_unsampled or earlier.unmarked):
        raise BadInput(f"dataset {dataset} has no addition that only its rows could show")
    slots, pairs = await store.host.io(lambda: (slots_of(batch), _pairs_of(batch)))
    hashes = np.repeat(segment.hash_keys(batch.keys), np.diff(batch.indptr))
    order = np.argsort(of_entries := np.repeat(slots, np.diff(batch.indptr)))
    ascending, found, at = of_entries[order], [order[:0]], 0

    def compare(own: NDArray[np.intp], runs: Runs) -> NDArray[np.intp]:
        parts = segment.rows_at(runs, FOREVER_US)
        segment.unpack(parts, stored := segment.shard_for(parts), 0, COLUMN_LIMIT)
        keys = np.repeat(stored.key_hashes, np.diff(stored.indptr))
        same = np.isin(pairs[own], keys + stored.indices.astype(np.uint64))
        return own[same | np.isin(hashes[own], keys[stored.indices >= WAITING])]  # of any item

    while at < len(order) and len(found) <= parts:
        files = retention.segments_of(ledger, Cut(dataset, 0, FOREVER_US, 0))
        files = {name: part for name, part in files.items() if part.day in (day, None)}
        width = SLOTS * PART_BYTES // max(1, stored_bytes(store.state, files, 0, SLOTS))
        end = int(ascending.searchsorted(ascending[at] + width, "right"))
        start, stop, own = int(ascending[at]), int(ascending[end - 1]) + 1, order[at:end]
        work, ended = partial(compare, own), list(ledger.full_loads)
        near, at = overlapping(files, start, stop), end
        found.append(await shards.process(near, start, stop, work, ended) if near else own[:0])
    stop = int(ascending[at]) if at < len(order) else SLOTS
    return np.isin(np.arange(len(order)), np.concatenate(found)), stop


def slots_of(batch: Batch) -> NDArray[np.int64]:
    return (segment.hash_keys(batch.keys) // (2**64 // SLOTS)).astype(np.int64)


def _pairs_of(batch: Batch) -> NDArray[np.uint64]:
    """A hash of each entry's key and column."""
    hashes = np.repeat(segment.hash_keys(batch.keys), np.diff(batch.indptr))
    return hashes + batch.indices.astype(np.uint64)
