"""Turns raw values into matrix entries, the same way for fitting and for scoring."""

from collections.abc import Iterator
from itertools import pairwise

import numpy as np

from farspan.arrays import Array, log, row_of_each_entry
from farspan.errors import BadInput
from farspan.specs import Weighting

_CHUNK_ENTRIES = 2**15  # whose temporaries stay in the cache


def inverse_frequency(fill: Array, rows: int) -> Array:
    """scikit-learn's smoothed IDF, float32, from the count of rows that have each item."""
    return (log((1.0 + rows) / (1.0 + fill)) + 1).astype(np.float32)


def _log1p(values: Array) -> Array:
    exact = values.astype(np.float64)
    return np.where(exact < 1e-6, exact - exact * exact / 2, log(1 + exact))


_LOG1P_OF_COUNTS = _log1p(np.arange(4096))


def weigh(
    indptr: Array, indices: Array, values: Array, weighting: Weighting, idf: Array | None
) -> Array:
    """The weighted values of CSR rows without duplicates. `idf` is indexed by `indices`."""
    if weighting.values == "raw" and weighting.row_norm == "none" and idf is None:
        return values
    weighted = np.empty(
        len(values), _weigh(indptr[:1], indices[:0], values[:0], weighting, idf).dtype
    )
    for bounds, part in _chunks(indptr):
        weighted[part] = _weigh(bounds, indices[part], values[part], weighting, idf)
    return weighted


def _chunks(indptr: Array) -> Iterator[tuple[Array, slice]]:
    """Runs of rows, each with an indptr of its own and the place of its entries."""
    firsts = np.unique(np.searchsorted(indptr, np.arange(0, indptr[-1], _CHUNK_ENTRIES)))
    for first, stop in pairwise([*firsts, len(indptr) - 1]):
        bounds = indptr[first : stop + 1]
        yield bounds - bounds[0], slice(bounds[0], bounds[-1])


def _weigh(
    indptr: Array, indices: Array, values: Array, weighting: Weighting, idf: Array | None
) -> Array:
    values = _with_idf(_transformed(values, weighting), indices, idf)
    if weighting.row_norm != "none":
        squares = np.square(values, dtype=np.float64)
        length = np.sqrt(np.bincount(row_of_each_entry(indptr), squares, len(indptr) - 1))
        values = values / np.repeat(divisors(length, weighting), np.diff(indptr))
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


def _with_idf(values: Array, indices: Array, idf: Array | None) -> Array:
    return values if idf is None else values * idf[indices].astype(np.float64)


def divisors(length: Array, weighting: Weighting) -> Array:
    """What the row norm divides rows of these lengths by."""
    if weighting.row_norm == "clip":
        length = np.maximum(length / weighting.max_norm, 1)
    return np.where(length > 0, length, 1)
