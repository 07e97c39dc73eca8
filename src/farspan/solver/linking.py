"""Finds the rows that a site's moments would outline, once rows are scaled by their lengths.

The moments show each value of an item that one or two rows have. Without its IDF, such a value
is a *mark* of its row's scale factor, and marks that no other row has link a row's items.
"""

import numpy as np

from farspan.solver.arrays import Array, row_of_each_entry
from farspan.solver.prepare import Rows, row_sums
from farspan.specs import Weighting

_MOST_SUPPORT = 2  # a sum and a spread give this many values
_NOISE_BITS = 16  # of a float64, which equal scale factors may differ in


def _marks(rows: Rows, entries: Array, idf: Array | None, support: Array | int) -> Array:
    """Keys of some entries' marks, as seen among the items of up to `support` rows."""
    values = abs(rows.values[entries].astype(np.float64))
    if idf is not None:
        values /= idf[rows.indices[entries]]
    rounded = (values.view(np.int64) + (1 << _NOISE_BITS - 1)) >> _NOISE_BITS
    keys: Array = _MOST_SUPPORT * rounded + (support - 1)
    return keys


def rare_rows(
    rows: Rows, support: Array, idf: Array | None, weighting: Weighting
) -> tuple[Array, Array]:
    """The lengths and marks of the scaled rows, of two or more entries, whose values all show."""
    row, lengths = row_of_each_entry(rows.indptr), np.diff(rows.indptr)
    of_entry = support[rows.indices]
    norm = weighting.max_norm if weighting.row_norm == "clip" else 1.0
    scaled = row_sums(rows, np.square(rows.values / norm)) > 1 - 1e-9
    rare = scaled & (lengths > 1) & (row_sums(rows, of_entry > _MOST_SUPPORT) == 0)
    most_support = 1 + (row_sums(rows, of_entry > 1) > 0)
    entries = np.flatnonzero(rare[row])
    return lengths[rare], _marks(rows, entries, idf, most_support[row[entries]])


def mark_counts(rows: Rows, support: Array, idf: Array | None, wanted: Array) -> Array:
    """How many rows show each of the sorted marks `wanted`."""
    row, of_entry = row_of_each_entry(rows.indptr), support[rows.indices]
    counts = np.zeros(len(wanted), np.int64)
    for most_support in range(1, _MOST_SUPPORT + 1):
        entries = np.flatnonzero(of_entry <= most_support)
        marks = _marks(rows, entries, idf, most_support)
        place = np.searchsorted(wanted, marks).clip(max=len(wanted) - 1)
        pairs = (row[entries].astype(np.int64) * len(wanted) + place)[wanted[place] == marks]
        counts += np.bincount(np.unique(pairs) % len(wanted), minlength=len(wanted))
    return counts


def any_linked(lengths: Array, counts: Array) -> bool:
    """Whether one of the `rare_rows` shares no mark, given the count of each entry's mark."""
    return bool((np.maximum.reduceat(counts, np.cumsum(lengths) - lengths) == 1).any())
