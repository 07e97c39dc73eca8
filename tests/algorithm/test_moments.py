"""The moments and weighting against dense arithmetic."""

from fractions import Fraction

import numpy as np
import pytest
import scipy.sparse as sp

from farspan.algorithm import moments
from farspan.dataflow.messages import Message
from farspan.dataflow.site import Address
from farspan.kernels import logs, products
from farspan.kernels.tally import WORDS, Tally, add_words
from farspan.sim.inprocess import fit
from farspan.specs import SolverSettings, Weighting
from farspan.weighting import inverse_frequency, weigh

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
    parts = [moments.shard_part(x.indptr, x.indices, x.data, COLUMNS, WIDTH) for x in shards]
    return [
        moments.site_tally(
            [
                moments.band_part({s: moments.band_of(band, span, parts[s]) for s in node}, span)
                for node in nodes
            ],
        )
        for band, span in enumerate(SPANS)
    ]


def test_moments_are_right_and_do_not_depend_on_where_shards_are():
    shards = [
        matrix(rows, np.float64 if rows % 2 else np.float32) for rows in (30, 701, 0, 41, 900)
    ]
    shards[1].data += 1e9 * (shards[1].indices == 4)
    shards[3].data, shards[4].data = np.rint(shards[3].data), np.rint(shards[4].data)
    summed = [
        moments.shard_part(x.indptr, x.indices, x.data, COLUMNS, WIDTH)[-1].size > 0 for x in shards
    ]
    assert summed == [False, True, False, False, True]

    count, total, spread = found = np.hstack(site_tallies(shards, [range(5)]))
    dense = np.ma.masked_equal(sp.vstack(shards).toarray(), 0)
    assert np.array_equal(count, dense.count(axis=0))
    np.testing.assert_allclose(total, dense.sum(axis=0).filled(0), rtol=1e-13)
    np.testing.assert_allclose(spread, (dense.var(axis=0) * count).filled(0), rtol=1e-12)
    assert np.hstack(site_tallies(shards, [[4, 1], [3], [2, 0]])).tobytes() == found.tobytes()


def test_ones_are_counted_among_other_values_and_past_a_byte():
    shards = [matrix(rows) for rows in (30, 1500, 41, 900, 8)]
    for x in shards[:2] + shards[3:4]:
        x.data = np.broadcast_to(np.float32(1), x.nnz)
    shards[2].data, shards[4].data = np.rint(shards[2].data), np.ones(shards[4].nnz)
    count, total, spread = found = np.hstack(site_tallies(shards, [range(5)]))
    dense = np.ma.masked_equal(np.vstack([x.toarray() for x in shards]), 0)
    assert np.array_equal(count, dense.count(axis=0)) and count.max() > 2000
    assert np.array_equal(total, dense.sum(axis=0).filled(0))
    np.testing.assert_allclose(spread, (dense.var(axis=0) * count).filled(0), atol=1e-9)
    assert np.hstack(site_tallies(shards, [[4, 1], [3], [2, 0]])).tobytes() == found.tobytes()


@pytest.mark.parametrize("scaled", [False, True])
def test_counts_are_tallied_exactly_however_large_and_alike(scaled):
    rng, unit = np.random.default_rng(0), 2.0**-16
    x = rng.integers(1, 2 ** rng.integers(1, 17, 60), (5000, 60)) * (rng.random((5000, 60)) < 0.5)
    x[:, :3], x[7, 1], x[:, 2] = 65_535, 65_534, 0
    factors, rows = 2.0 ** -rng.integers(1 + scaled, size=5000), sp.csr_array(x)
    tiles = products.lay_out(rows.indptr, rows.indices, rows.data, 60, WIDTH)
    add_words(tiles, unit, factors if scaled else None, sums := np.zeros((60, WORDS), np.int64))
    for column, *found in zip(x.T * factors, *moments.tally_of_words(sums, unit), strict=True):
        own = [Fraction(value) for value in column if value]
        spread = sum(value**2 for value in own) - sum(own) ** 2 / max(len(own), 1)
        assert found == [len(own), sum(own), pytest.approx(float(spread), rel=1e-14, abs=0)]


@pytest.mark.parametrize("idf", [False, True])
def test_a_job_has_the_right_mean_and_variance_in_every_band(idf):
    rng, columns = np.random.default_rng(0), 600_000
    x = sp.random_array((900, columns), density=1e-4, format="lil", rng=rng)
    x[:, 2**17 - 1] = 1e4 + 30 * rng.standard_normal((900, 1))  # a full column, last in its band
    x = x.tocsr().astype(np.float32)
    result = fit([x[:500], x[500:]], 1, SolverSettings(rounds=1), weighting=Weighting(idf=idf))
    x = x.astype(float)
    if idf:
        x = x * inverse_frequency(np.bincount(x.indices, minlength=columns), 900)
    np.testing.assert_allclose(result.mean, x.mean(axis=0), rtol=1e-6)
    variance = (x.power(2).sum() - 900 * np.square(x.mean(axis=0)).sum()) / 899
    assert result.solution.total_variance == pytest.approx(variance, rel=1e-5)


@pytest.mark.parametrize("column", [-1, COLUMNS])
@pytest.mark.parametrize(("rows", "value"), [(1, 1), (1, 2.5), (1000, 1), (2000, 2)])
def test_a_column_out_of_range_never_reaches_the_unchecked_loops(column, rows, value):
    entries = np.arange(rows + 1), np.r_[np.zeros(rows - 1, int), column], np.full(rows, value)
    with pytest.raises(ValueError, match="column"):
        moments.shard_part(*entries, COLUMNS, WIDTH)


@pytest.mark.parametrize("unit", [1, 0.25, 2.0**-1060, 2.0**900, 1.1])
def test_a_tally_crosses_whole_and_small_if_it_holds_multiples(unit):
    rng, items = np.random.default_rng(0), 4096
    count = rng.integers(70_000, 70_016, items)
    total = (count + rng.integers(-8, 8, items)) * unit
    own = Tally(count, total, rng.integers(0, 16, items) * 1.0)
    payload = moments.pack_tally(own, np.arange(2), False)
    found = moments.unpack_tally(Message(Address("moments", 0, 0, "a"), payload), items)[1]
    assert np.array_equal(found, own)
    assert len(payload) < 1.7 * items or unit not in (1, 0.25)


def test_log1p_of_counts_has_the_bits_that_it_has_among_other_values():
    how, values = (Weighting(values="log1p"), None), np.float32([0, 1, 2, 4095, 4096, 1e30, 0.5])
    mixed = weigh(np.array([0, 7]), np.arange(7), values, *how)
    np.testing.assert_allclose(mixed, np.log1p(values.astype(float)), rtol=1e-14)
    for count in (4, 5, 6):
        own = weigh(np.array([0, count]), np.arange(count), values[:count], *how)
        assert np.array_equal(own, mixed[:count])


def test_fitting_and_scoring_have_the_same_bits_of_log1p():
    rng = np.random.default_rng(0)
    edges = np.sqrt(2.0 ** np.arange(1, 9))[:, None] * (1 + 2.0**-52 * np.arange(-4, 5)) - 1
    values = np.r_[np.arange(70_000), 10 ** rng.uniform(-12, 38, 50_000), edges.ravel()]
    rows = np.array([0, len(values)]), np.arange(len(values)), values
    assert np.array_equal(logs.log1p(values), weigh(*rows, Weighting(values="log1p"), None))


def test_a_row_is_weighted_the_same_in_any_company():
    rng = np.random.default_rng(0)
    indptr = np.cumsum([0, 0, 5, 70_000, 0, *rng.integers(0, 900, 100), 0])
    indices, values = np.zeros(indptr[-1], np.int32), rng.random(indptr[-1], np.float32)
    how = Weighting(values="log1p", row_norm="unit"), np.float32([2])
    rows = np.split(values, indptr[1:-1])
    alone = [weigh(np.array([0, len(row)]), indices[: len(row)], row, *how) for row in rows]
    assert np.array_equal(weigh(indptr, indices, values, *how), np.concatenate(alone))
