"""A plain model of a dataset, to compare the row service with."""

import math

import numpy as np

from farspan.rows.batch import Batch
from farspan.rows.segment import hash_keys
from farspan.rows.service import RowService
from farspan.rows.texts import Texts
from farspan.rows.timing import Timing

COLUMNS = 50
QUICK = {"tick_s": 0.02, "sweep_s": 0.1, "epoch_s": 1.0, "repair_after_s": 0.1}


def quick_service(**timing):
    return lambda host: RowService(host, Timing(**QUICK | timing))


def random_batch(rng, op=None, rows=30, keys=60, row_entries=8) -> Batch:
    """Repeated keys and columns, empty rows, zeros, and values whose sums need rounding."""
    op = op or rng.choice(["replace", "add", "add", "erase"])
    names = [f"user-{key}" for key in rng.integers(keys, size=rows)]
    if op == "erase":
        return Batch.erasing(names[:3])
    indptr = np.concatenate([[0], np.cumsum(rng.integers(row_entries, size=rows))])
    choices = [0, 1, -1, 2, 0.1, -0.1, 0.3, 1e16, -1e16, 2.0**-53] if rng.random() < 0.5 else [1, 3]
    columns = rng.integers(COLUMNS, size=indptr[-1]) ** 2 // COLUMNS
    return Batch(names, indptr, columns, rng.choice(choices, indptr[-1]), str(op))


def expected_rows(batches) -> dict:
    """{key hash: {column: value}} after applying the batches in order."""
    rows = {}
    for batch in batches:
        hashes = hash_keys(batch.keys).tolist()
        if batch.op != "add":
            for key in hashes:
                rows.pop(key, None)
        if batch.op != "erase":
            for key, start, stop in zip(hashes, batch.indptr, batch.indptr[1:], strict=False):
                row = rows.setdefault(key, {})
                for at in range(start, stop):
                    row.setdefault(int(batch.indices[at]), []).append(float(batch.values[at]))
    sums = {key: {c: math.fsum(terms) for c, terms in row.items()} for key, row in rows.items()}
    return {key: {c: value for c, value in row.items() if value} for key, row in sums.items()}


def rows_of(*shards) -> dict:
    """The same form for shards, after checking their order."""
    rows = {}
    for hashes, indptr, indices, values in shards:
        for key, start, stop in zip(hashes.tolist(), indptr, indptr[1:], strict=False):
            assert key not in rows
            assert np.all(np.diff(indices[start:stop]) > 0)
            columns, numbers = indices[start:stop].tolist(), values[start:stop].tolist()
            rows[key] = dict(zip(columns, numbers, strict=True))
    assert list(rows) == sorted(rows)
    return rows


async def snapshot(service, cut, count=2) -> dict:
    return rows_of(*[await service.shard(cut, index, count) for index in range(count)])


def hash_of(key: str) -> int:
    return int(hash_keys(Texts.of([key]))[0])
