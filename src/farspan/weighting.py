"""Turns raw values into matrix entries, the same way for fitting and for scoring."""

from collections.abc import Iterator
from itertools import pairwise

import numpy as np

from farspan.arrays import Array, exp, log, row_of_each_entry
from farspan.errors import BadInput
from farspan.specs import Weighting

_CHUNK_ENTRIES = 2**15  # whose temporaries stay in the cache
_ADDED_ROWS = 5  # to an item's count, so that the rarest items do not outweigh all others


def inverse_frequency(fill: Array, rows: int) -> Array:
    """scikit-learn's smoothed IDF, float32, from the count of rows that have each item."""
    return (log((1.0 + rows) / (1.0 + fill)) + 1).astype(np.float32)


def item_weights(idf: Array, rows: int, weighting: Weighting) -> Array:
    """What each item's values are multiplied by, float32, from its IDF among so many rows."""
    if not weighting.powers[1]:
        return idf
    weights = (idf if weighting.idf else 1) / item_divisors(idf, rows, weighting)
    return np.asarray(weights, np.float32)


def item_divisors(idf: Array, rows: int, weighting: Weighting) -> Array:
    """Each item's count plus 5, to the item power. The count is the one that its IDF stands for."""
    return exp(weighting.powers[1] * log(counts_of(idf, rows).clip(0) + _ADDED_ROWS))


def counts_of(idf: Array, rows: int) -> Array:
    """The inverse of `inverse_frequency`."""
    return np.rint((1.0 + rows) * exp(1 - idf.astype(np.float64)) - 1)


def _log1p(values: Array) -> Array:
    exact = values.astype(np.float64)
    return np.where(exact < 1e-6, exact - exact * exact / 2, log(1 + exact))


_LOG1P_OF_COUNTS = _log1p(np.arange(4096))


def weigh(
    indptr: Array, indices: Array, values: Array, weighting: Weighting, weights: Array | None
) -> Array:
    """The weighted values of CSR rows without duplicates or zeros.

    `weights` are the `item_weights`, indexed by `indices`.
    """
    if weighting.values == "raw" and not weighting.scales_rows and weights is None:
        return values
    weighted = np.empty(
        len(values), _weigh(indptr[:1], indices[:0], values[:0], weighting, weights).dtype
    )
    for bounds, part in _chunks(indptr):
        weighted[part] = _weigh(bounds, indices[part], values[part], weighting, weights)
    return weighted


def _chunks(indptr: Array) -> Iterator[tuple[Array, slice]]:
    """Runs of rows, each with an indptr of its own and the place of its entries."""
    firsts = np.unique(np.searchsorted(indptr, np.arange(0, indptr[-1], _CHUNK_ENTRIES)))
    for first, stop in pairwise([*firsts, len(indptr) - 1]):
        bounds = indptr[first : stop + 1]
        yield bounds - bounds[0], slice(bounds[0], bounds[-1])


def _weigh(
    indptr: Array, indices: Array, values: Array, weighting: Weighting, weights: Array | None
) -> Array:
    values = _transformed(values, weighting)
    if weights is not None:
        values = values * weights[indices].astype(np.float64)
    if weighting.scales_rows:
        squares, entries = np.square(values, dtype=np.float64), np.diff(indptr)
        length = np.sqrt(np.bincount(row_of_each_entry(indptr), squares, len(entries)))
        values = values / np.repeat(divisors(length, entries, weighting), entries)
    return values


def check_values(values: Array, weighting: Weighting) -> None:
    """Raise BadInput if the weighting cannot take these."""
    if weighting.values == "log1p" and values.min(initial=0) < 0:
        raise BadInput("the log1p weighting needs values of 0 or more, but one is negative")


def _transformed(values: Array, weighting: Weighting) -> Array:
    check_values(values, weighting)
    if weighting.values == "binary":
        values = (values != 0).astype(np.float32)
    elif weighting.values == "log1p":
        counts = np.minimum(values, len(_LOG1P_OF_COUNTS) - 1).astype(np.intp)
        values = _LOG1P_OF_COUNTS[counts] if np.array_equal(counts, values) else _log1p(values)
    return values


def divisors(length: Array, entries: Array, weighting: Weighting) -> Array:
    """What the row power and then the row norm divide rows of these lengths and entries by."""
    power = weighting.powers[0]
    by_degree = exp(power * log(entries.clip(1).astype(np.float64))) if power else np.ones(1)
    if weighting.row_norm == "none":
        return by_degree
    if weighting.row_norm == "clip":
        length = np.maximum(length / weighting.max_norm, by_degree)
    return np.where(length > 0, length, 1)
