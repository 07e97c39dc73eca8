"""The moments and weighting against dense arithmetic."""

import numpy as np
import pytest
import scipy.sparse as sp

from farspan.algorithm import moments
from farspan.specs import Weighting
from farspan.weighting import weigh

COLUMNS, WIDTH = 300, 128
SPANS = [slice(start, min(start + WIDTH, COLUMNS)) for start in range(0, COLUMNS, WIDTH)]


def matrix(rows, dtype=np.float32):
    """Mostly rare columns, with some that are common, full or constant."""
    rng = np.random.default_rng(rows)
    fills = np.where(np.arange(COLUMNS) % 9 == 4, 0.1, 0.003)
    fills[[0, 130, 131, COLUMNS - 1]] = 0.7
    dense = (rng.random((rows, COLUMNS)) < fills) * rng.uniform(1, 9, (rows, COLUMNS))
    dense[:, 7] = 3
    return sp.csr_array(dense.astype(dtype))


def site_tallies(shards, nodes):
    parts = [moments.shard_part(x.indices, x.data, COLUMNS, WIDTH) for x in shards]
    return [
        moments.site_tally(
            [moments.strip_part({s: parts[s] for s in node}, strip, span) for node in nodes],
        )
        for strip, span in enumerate(SPANS)
    ]


def test_moments_are_right_and_do_not_depend_on_where_shards_are():
    shards = [
        matrix(rows, np.float64 if rows % 2 else np.float32) for rows in (30, 701, 0, 41, 900)
    ]
    shards[1].data += 1e9 * (shards[1].indices == 4)
    shards[3].data, shards[4].data = np.rint(shards[3].data), np.rint(shards[4].data)
    summed = [moments.shard_part(x.indices, x.data, COLUMNS, WIDTH)[-1].size > 0 for x in shards]
    assert summed == [False, True, False, False, True]

    count, total, spread = found = np.hstack(site_tallies(shards, [range(5)]))
    dense = np.ma.masked_equal(sp.vstack(shards).toarray(), 0)
    assert np.array_equal(count, dense.count(axis=0))
    np.testing.assert_allclose(total, dense.sum(axis=0).filled(0), rtol=1e-13)
    np.testing.assert_allclose(spread, (dense.var(axis=0) * count).filled(0), rtol=1e-12)
    assert np.hstack(site_tallies(shards, [[4, 1], [3], [2, 0]])).tobytes() == found.tobytes()


@pytest.mark.parametrize("column", [-1, COLUMNS])
def test_a_column_out_of_range_never_reaches_the_unchecked_loops(column):
    with pytest.raises(ValueError, match="column"):
        moments.shard_part(np.array([column]), np.ones(1), COLUMNS, WIDTH)


def test_log1p_of_counts_has_the_bits_that_it_has_among_other_values():
    how, values = (Weighting(values="log1p"), None), np.float32([0, 1, 2, 4095, 4096, 1e30, 0.5])
    mixed = weigh(np.array([0, 7]), np.arange(7), values, *how)
    np.testing.assert_allclose(mixed, np.log1p(values.astype(float)), rtol=1e-14)
    for count in (4, 5, 6):
        own = weigh(np.array([0, count]), np.arange(count), values[:count], *how)
        assert np.array_equal(own, mixed[:count])


def test_a_row_is_weighted_the_same_in_any_company():
    rng = np.random.default_rng(0)
    indptr = np.cumsum([0, 0, 5, 70_000, 0, *rng.integers(0, 900, 100), 0])
    indices, values = np.zeros(indptr[-1], np.int32), rng.random(indptr[-1], np.float32)
    how = Weighting(values="log1p", row_norm="unit"), np.float32([2])
    rows = np.split(values, indptr[1:-1])
    alone = [weigh(np.array([0, len(row)]), indices[: len(row)], row, *how) for row in rows]
    assert np.array_equal(weigh(indptr, indices, values, *how), np.concatenate(alone))
