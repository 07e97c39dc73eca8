"""Shards of daily records, against a plain model."""

import numpy as np
import pytest

from farspan.rows.batch import Batch
from farspan.rows.segments import unpacking
from farspan.rows.segments.records import SLOTS
from farspan.rows.segments.segment import hash_keys
from farspan.rows.segments.unpacking import FLOATS, NARROWEST
from farspan.rows.segments.versions import versions_at
from tests.rows.support import expected_fold, rows_of, runs_of

VALUES = [[1], [1, 1, 2], [1, 90], [1, 30_000], [1, -1, 0.5], [2**24, 1], [1e16, -1e16, 0.1, 1]]


def some_batch(rng, items, values) -> Batch:
    op, keys = str(rng.choice(["replace", "add", "erase"])), rng.choice(20, 8, replace=False)
    if op == "erase":
        return Batch.erasing(keys[:1])
    indptr = np.r_[0, np.cumsum(rng.choice([0, 1, 5, 31, 32, 33, 70, 300], len(keys)))]
    return Batch(keys, indptr, rng.choice(items, indptr[-1]), rng.choice(values, indptr[-1]), op)


def model(batches, days) -> tuple[dict, list[int]]:
    """The rows, and on how many days each has a version."""
    versions = {}
    for batch, day in zip(batches, days, strict=False):
        for row, key in enumerate(hash_keys(batch.keys).tolist()):
            if batch.op == "erase":
                versions.pop(key, None)
                continue
            own, by_day = batch.take(np.array([row])), versions.setdefault(key, {})
            added = Batch(own.keys, own.indptr, own.indices, own.values, "add")
            by_day[day] = [*(by_day.get(day, []) if batch.op == "add" else []), added]
    counting = [each for by_day in versions.values() for own in by_day.values() for each in own]
    return expected_fold(counting), [len(versions[key]) for key in sorted(versions)]


def narrowest(values, sizes) -> int:
    whole = all(value > 0 and value % 1 == 0 for value in values)
    fits = {
        0: all(value == 1 for value in values),
        1: whole and max(values, default=0) < 2**8,
        2: whole and max(values, default=0) < 2**16,
        4: all(float(np.float32(value)) == value for value in values),
        8: True,
    }
    return next(size for size in sizes if fits[size])


@pytest.mark.parametrize("values", VALUES, ids=str)
@pytest.mark.parametrize("width", [1, 64, 65, 5000, 300_000, 2**26])
def test_daily_records_add_up_as_in_the_model(width, values):
    rng = np.random.default_rng([width, VALUES.index(values)])
    items = np.r_[0, width - 1, rng.integers(width, size=rng.choice([30, 10**5]))]
    batches, days = [some_batch(rng, items, values) for _ in range(24)], rng.integers(1, 6, 24)

    def part(start, stop, cutoff):
        runs = runs_of(batches, start, stop)
        dated = zip(runs.runs, days * [batch.op != "erase" for batch in batches], strict=True)
        return versions_at(runs._replace(runs=[r._replace(day=d) for r, d in dated][::-1]), cutoff)

    for cutoff, sizes in (0, NARROWEST), (2, NARROWEST), (13, FLOATS), (24, NARROWEST):
        parts = [part(SLOTS * i // 4, SLOTS * (i + 1) // 4, cutoff) for i in range(4)]
        rows, (indices, rooms) = [each.rows for each in parts], unpacking.room_for(parts)
        filled = [unpacking.unpack(*each, width, sizes) for each in zip(parts, rooms, strict=True)]
        shard = unpacking.joined(rows, indices, filled)
        assert (rows_of(shard), list(np.concatenate(rows)["days"])) == model(batches[:cutoff], days)
        if len(shard.values):
            assert shard.values.strides == (narrowest(shard.values.tolist(), sizes),)
