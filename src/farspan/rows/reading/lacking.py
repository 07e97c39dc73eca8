"""Finds the users whose rows a load would drop or take back, since it lacks them."""

import numpy as np
from msgspec.structs import replace

from farspan.errors import Conflict
from farspan.rows.api import KeyRange, Lacking
from farspan.rows.reading.shards import Shards, split, stored_bytes
from farspan.rows.segments.segment import hash_keys, stamped_in
from farspan.rows.segments.versions import Hashes, Versions, among
from farspan.rows.state import BUCKET_SLOTS, FOREVER_US, OpenLoad, Segment, State
from farspan.rows.storage.store import Store
from farspan.rows.table import losses, retention
from farspan.rows.texts import Texts
from farspan.specs import Cut


async def count_lacking(store: Store, dataset: str, keys: KeyRange) -> Lacking:
    await store.host.log.sync()
    found = await _count(store, Shards(store), dataset, keys, np.array(keys.hashes, np.uint64))
    ledger = store.state.ledger(dataset)
    slots = (bucket * BUCKET_SLOTS for bucket in keys.buckets)
    files = [file for file, part in ledger.segments_in(*slots).items() if part.day == keys.day]
    if not losses.unreadable(store.state, files, store.host.log.members()):
        return found
    loads = (each for each in ledger.committed.values() if keys.load in (None, each.id))
    rows = (each.rows for each in loads if each.day == keys.day and ledger.counts(each))
    return replace(found, least_saved=max(rows, default=0))


async def check_none(
    store: Store, shards: Shards, dataset: str, running: OpenLoad, number: int, keys: Texts
) -> None:
    """Raise Conflict if a load that must keep all users lacks one in this batch's buckets.

    It drops only rows from before its beginning, so the answer holds until its commit.
    """
    if not running.keeps_users:
        return
    load = running.load
    among_rows = KeyRange.of(load, running.buckets_of(number), [], running.since_us)
    hashes = await store.host.io(hash_keys, keys)
    if (await _count(store, shards, dataset, among_rows, hashes)).lacking:
        raise Conflict(
            f"load {load.name} lacks users that dataset {dataset} has, and would drop their rows, "
            "but its loader does not say that its files are whole; run it again with a loader of "
            "release 0.12.0 or later, which checks that, and takes --assume-whole"
        )


async def _count(
    store: Store, shards: Shards, dataset: str, keys: KeyRange, hashes: Hashes
) -> Lacking:
    def files(state: State, start: int, stop: int) -> dict[str, Segment]:
        """The rows of a lost file are gone already, and a full load is their repair."""
        found = retention.segments_of(state.ledger(dataset), now, start, stop)
        lost = losses.unreadable(state, found, store.host.log.members())
        days = keys.day, None
        return {file: part for file, part in found.items() if part.day in days and file not in lost}

    def count(part: Versions) -> tuple[int, int, int]:
        rows = np.repeat(np.arange(len(part.rows)), part.rows["records"])
        compared = part.hashes[np.unique(rows[stamped_in(part.words, part.records, [period])])]
        return len(part.rows), len(compared), int((~among(compared, hashes)).sum())

    now, period = Cut(dataset, 0, FOREVER_US, 0), (0, (keys.before_us or FOREVER_US) - 1)
    if keys.load:
        if not (load := store.state.ledger(dataset).committed.get(keys.load)):
            return Lacking()
        # A load without a checksum may be of an early release, with a stamp for each batch.
        period = load.time_us if load.checksum else 0, load.time_us
    hashes = await store.host.io(np.unique, hashes)
    start, stop = (bucket * BUCKET_SLOTS for bucket in keys.buckets)
    size_bytes = stored_bytes(store.state, files(store.state, start, stop), start, stop)
    counts = np.zeros(3, np.int64)
    for slots in split(start, stop, size_bytes, shards.part_bytes):
        for part in await shards.versions_in(now, *slots, None, files):
            counts += await store.host.io(count, part)
    return Lacking(*counts.tolist())
