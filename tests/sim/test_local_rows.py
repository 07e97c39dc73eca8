"""A job in one process must see the very shards that a node's storage would give it."""

from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

from farspan.rows.batch import Batch
from farspan.rows.segments import pages, segment
from farspan.rows.segments.records import SLOTS
from farspan.sim.local_rows import LocalRows
from tests.rows.support import shard_at

COLUMNS = 12
VALUES = {
    "ones": [1.0],
    "counts": [0.0, 1.0, -1.0, 3.0],
    "cancelling": [1e20, -1e20, 0.1, 1.0, 2.0**-70],
}


class Batches(list):
    batch = list.__getitem__


def random_batch(rng, prefix, values, untidy):
    keys = rng.choice(40, 30, replace=untidy)
    rows = [rng.choice(COLUMNS, rng.integers(9), replace=untidy) for _ in keys]
    indices = np.concatenate(rows if untidy else [np.sort(row) for row in rows])
    indptr = np.cumsum([0, *map(len, rows)])
    return Batch([f"{prefix}{k}" for k in keys], indptr, indices, rng.choice(values, len(indices)))


def stored_shard(batches, index, count):
    buffers, runs = [], []
    for batch in batches:
        content = segment.from_batch(batch).content
        offset, length, _ = pages.parse_head(content.tobytes(), len(content)).locate(0, SLOTS)
        begin = sum(map(len, buffers)) + offset
        slots = SLOTS * index // count, SLOTS * (index + 1) // count
        runs.append(segment.Run(begin, begin + length, *slots, 1))
        buffers.append(content.view(np.uint32))
    return shard_at(segment.Runs(buffers, runs), 1, COLUMNS)


@pytest.mark.parametrize("untidy", [False, True])
@pytest.mark.parametrize("kinds", [["ones"], ["ones", "counts"], ["cancelling", "ones", "counts"]])
def test_shards_are_those_of_a_node(kinds, untidy):
    rng = np.random.default_rng(0)
    batches = Batches(random_batch(rng, kind, VALUES[kind], untidy) for kind in kinds)
    with ThreadPoolExecutor(1) as pool:
        rows = LocalRows(batches, pool, lambda _, arrays: arrays)
    for count in 1, 4, 64:
        for index in range(count):
            ours, theirs = rows.shard(index, count), stored_shard(batches, index, count)
            for a, b in zip(ours, theirs, strict=True):
                assert a.dtype == b.dtype and np.array_equal(a, b)
    key = batches[-1].keys[3]
    assert rows.key_of(int(segment.hash_keys(batches[-1].keys)[3])) == key
