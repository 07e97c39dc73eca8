"""Seeded rows in the units that users have: prices, money beside ones, years, ratings and so on."""

import numpy as np
import scipy.sparse as sp


def ones(rng, rows, items, length=None):
    """Users of a few tastes. A taste is a residue of the item's rank, and gives most of a row."""
    tastes = min(int(rng.choice([4, 10, 25])), items // 3)
    skew, length = rng.choice([0.3, 0.7, 1.1]), length or rng.choice([6, 12, 30])
    weights = 1 / (np.arange(items) + 4.0) ** skew
    shares = 1 / np.sqrt(np.arange(tastes) + 1.0)
    taste = rng.choice(tastes, rows, p=shares / shares.sum())
    row = np.repeat(np.arange(rows), np.ceil(length * rng.lognormal(-0.2, 0.6, rows)).astype(int))
    rank = rng.choice(items, len(row), p=weights / weights.sum())
    loyal = (rank - rank % tastes + taste[row]).clip(0, items - 1)
    column = rng.permutation(items)[np.where(rng.random(len(row)) < 0.75, loyal, rank)]
    x = sp.csr_array((np.ones(len(row)), (row, column)), shape=(rows, items))
    x.data[:] = 1
    return x


def beside(x, *columns):
    return sp.csr_array(sp.hstack([x, sp.csr_array(np.column_stack(columns).astype(float))]))


def prices(rng, rows, items):
    x = ones(rng, rows, items)
    x.data *= (rng.lognormal(3, rng.choice([1, 1.5, 2.5, 3]), items).round(2) + 0.01)[x.indices]
    return x


def money(rng, rows, items):
    size, count = rng.choice([30, 600, 6000]), rng.choice([1, 5])
    return beside(ones(rng, rows, items), (size * rng.lognormal(0, 0.6, (rows, count))).round())


def years(rng, rows, items):
    first, last = [(2025, 2027), (1940, 2010), (18, 80)][rng.integers(3)]
    return beside(ones(rng, rows, items), rng.integers(first, last, rows))


def ratings(rng, rows, items):
    x = ones(rng, rows, items)
    x.data = rng.integers(1, 6, x.nnz).astype(float)
    return x


def counts(rng, rows, items):
    x = ones(rng, rows, items)
    x.data = rng.zipf(rng.choice([2.5, 3.5]), x.nnz).astype(float)
    return x


def refunds(rng, rows, items):
    x = ones(rng, rows, items)
    x.data = rng.lognormal(3, 1, x.nnz).round(2) * np.where(rng.random(x.nnz) < 0.25, -1, 1)
    return x


def huge_row(rng, rows, items):
    x = ones(rng, rows, items)
    x.data[: x.indptr[1]] *= rng.choice([30, 1000, 15000])
    return x


def survey(rng, rows, items):
    """Dense answers from 1 to 100."""
    items, factors = min(items, int(rng.choice([12, 40]))), int(rng.integers(2, 7))
    hidden = rng.normal(size=(rows, factors)) @ rng.normal(size=(factors, items)) / np.sqrt(factors)
    return sp.csr_array((50 + 15 * hidden + 4 * rng.normal(size=hidden.shape)).clip(1, 100).round())


def mixed_units(rng, rows, items):
    """A dense table, each of whose columns has its own unit and offset."""
    items = min(items, 200)
    hidden = rng.normal(size=(rows, 6)) @ rng.normal(size=(6, items))
    hidden += rng.normal(size=hidden.shape) + rng.choice([0, 3, 30], items)
    return sp.csr_array(hidden * rng.lognormal(0, rng.choice([1, 2.5]), items))


def low_rank(rng, rows, items):
    """A few distinct rows, each shared by many users."""
    distinct = ratings(rng, int(rng.choice([1, 2, 5, 20])), items)
    return distinct[rng.integers(distinct.shape[0], size=rows)]


KINDS = (
    ones,
    prices,
    money,
    years,
    ratings,
    counts,
    refunds,
    huge_row,
    survey,
    mixed_units,
    low_rank,
)
