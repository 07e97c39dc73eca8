"""Turns a shard's weighted rows into the matrix that the rounds multiply by."""

from typing import Any, NamedTuple

import numpy as np

from farspan.solver.arrays import Array, row_of_each_entry
from farspan.solver.moments import Columns
from farspan.solver.shield import shielded
from farspan.specs import Policy

_FULL_LENGTH_SHARE = 0.9  # of rows, which the local SVD sees at their full length


class Rows(NamedTuple):
    """A CSR matrix."""

    indptr: Array
    indices: Array
    values: Array


class Prepared(NamedTuple):
    """A shard, scaled, with its full columns centred and its shielded entries apart."""

    shown: Rows
    hidden: Rows  # one row for each of `hidden_rows`
    hidden_rows: Array


def _select(row: Array, count: int, indices: Array, values: Array) -> Rows:
    return Rows(np.r_[0, np.cumsum(np.bincount(row, minlength=count))], indices, values)


def prepare(
    rows: Rows, columns: Columns, support: Array | None, policy: Policy, narrow: bool, dtype: Any
) -> Prepared:
    """`support` counts the site's rows that have each column; None turns the shield off."""
    count, indices = len(rows.indptr) - 1, rows.indices
    row = row_of_each_entry(rows.indptr)
    is_full = np.zeros(len(columns.used), bool)
    is_full[columns.full] = True
    full = is_full[indices]
    sparse = columns.used[indices] & ~full
    hide = np.zeros_like(sparse)
    if support is not None:
        hide = sparse & shielded(row, count, support[indices], policy, narrow)
    values = np.ldexp(rows.values, columns.exponent).astype(dtype, copy=False)

    hidden_rows, hidden_row = np.unique(row[hide], return_inverse=True)
    hidden = _select(hidden_row, len(hidden_rows), indices[hide], values[hide])
    show = sparse & ~hide
    if show.all() and not len(columns.full):
        return Prepared(Rows(rows.indptr, indices, values), hidden, hidden_rows)
    shown = _select(row[show], count, indices[show], values[show])
    if len(columns.full):
        dense = np.zeros((count, len(columns.full)))
        dense[row[full], np.searchsorted(columns.full, indices[full])] = rows.values[full]
        dense = np.ldexp(dense - columns.mean[columns.full], columns.exponent)
        shown = _with_dense_columns(shown, columns.full, dense)
    return Prepared(shown, hidden, hidden_rows)


def _with_dense_columns(rows: Rows, columns: Array, dense: Array) -> Rows:
    """Merge in `dense` (rows, len(columns)), keeping each row's indices sorted."""
    before = row_of_each_entry(rows.indptr).astype(np.int64) * len(columns)
    place = np.arange(len(before)) + before + np.searchsorted(columns, rows.indices)
    free = np.ones(len(place) + dense.size, bool)
    free[place] = False
    indices, values = np.empty(len(free), np.int32), np.empty(len(free), rows.values.dtype)
    indices[place], values[place] = rows.indices, rows.values
    indices[free], values[free] = np.tile(columns, len(dense)), dense.ravel()
    return Rows(rows.indptr + np.arange(len(dense) + 1) * len(columns), indices, values)


def row_sums(rows: Rows, terms: Array) -> Array:
    """The float64 sum of one term for each entry, by row."""
    sums = np.bincount(row_of_each_entry(rows.indptr), terms, len(rows.indptr) - 1)
    return sums.astype(np.float64)


def shortening(rows: Rows, columns: Columns) -> Array:
    """Row weights for the local SVD. Without them a heavy user's row is a singular vector."""
    values = rows.values.astype(np.float64)
    square = row_sums(rows, values * (values - 2 * columns.centre[rows.indices]))
    length = np.sqrt(np.maximum(square + columns.centre_square, 1e-60))
    filled = length[np.diff(rows.indptr) > 0]
    longest = np.quantile(filled, _FULL_LENGTH_SHARE, method="lower") if len(filled) else np.inf
    weights: Array = np.minimum(1, longest / length).astype(rows.values.dtype)
    return weights
