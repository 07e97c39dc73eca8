"""Patched tiles are the very arrays that the new rows would be laid out as."""

import numpy as np
import pytest
import scipy.sparse as sp

from farspan.kernels import patch, runs
from farspan.kernels.values import shrink


def random_rows(rng, rows, columns, weighted):
    """Some items are in every row, and most need hops."""
    fills = rng.choice([1, 0.2, 0.003, 0], columns, p=[0.002, 0.02, 0.7, 0.278])
    counts = rng.binomial(rows, fills)
    places = np.concatenate([rng.choice(rows, count, replace=False) for count in counts])
    values = rng.choice([1, 2, -3, 127] if weighted else [1], len(places)).astype(np.float32)
    return sp.csr_array((values, (places, np.arange(columns).repeat(counts))), (rows, columns))


def laid_out(x, width):
    csr = x.indptr.astype(np.int64), x.indices.astype(np.int32)
    return runs.lay_out(np.array([*x.shape, width]), *csr, shrink(x.data))


def transposed(tiles, strips):
    columns, width = tiles.shape[1:3]
    return runs.transposed(tiles, strips, int(np.minimum(width, columns - strips * width).sum()))


def assert_same(a, b):
    for name, own, other in zip(a._fields, a, b, strict=True):
        assert own.dtype == other.dtype and np.array_equal(own, other), name


@pytest.mark.parametrize("seed", range(16))
def test_patches_give_what_laying_out_gives(seed):
    rng, weighted = np.random.default_rng(seed), seed % 2
    total, columns = rng.choice([300, 4300, 9000]), rng.choice([700, 4096, 9000])
    width, fewer = rng.choice([512, 8192]), rng.choice([0, 5, 600])
    x = random_rows(rng, total, columns, weighted)
    before, after = (rng.random(total) >= rng.choice([0, 0.02, 0.5]) for _ in range(2))
    x = sp.csr_array(x - x.multiply(np.outer(before, np.arange(columns) >= columns - fewer)))
    x.eliminate_zeros()
    old, new = laid_out(x[before][:, : columns - fewer], width), laid_out(x[after], width)
    numbers, come = np.where(after, np.cumsum(after) - 1, -1), after & ~before
    csr = x[come].indptr.astype(np.int64), x[come].indices.astype(np.int32)
    fresh = patch.Fresh(numbers[come], *csr, x[come].data.astype(np.int8)[: weighted * x.nnz])

    assert_same(patch.by_row(old, numbers[before], fresh, columns, width), new)

    sums = np.array(
        [(x[after] != 0).sum(0), x[after].sum(0), x[after].astype(int).power(2).sum(0)]
    ).T
    assert np.array_equal(patch.column_sums(new), sums if weighted else sums[:, 0])

    had, wanted = (
        np.flatnonzero(np.r_[True, rng.random((count - 1) // width) < 0.7])
        for count in (columns - fewer, columns)
    )
    _, _, starts, keys, values = fresh.by_column(new.shape)
    parts = {strip: slice(*starts[strip : strip + 2]) for strip in np.intersect1d(had, wanted)}
    gains = {strip: (keys[part], values[part]) for strip, part in parts.items()}
    origins = [patch.Origin(transposed(old, had), had.tolist(), numbers[before], gains)]
    if len(more := np.setdiff1d(wanted, had)):
        same = np.arange(after.sum())
        origins.append(patch.Origin.of(transposed(new, more), more.tolist(), same, wanted))
    assert_same(patch.by_column(new.shape, origins), transposed(new, wanted))
