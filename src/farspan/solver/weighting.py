"""Turns raw values into matrix entries, the same way for fitting and for scoring."""

import numpy as np

from farspan.errors import BadInput
from farspan.solver.arrays import Array, log, row_of_each_entry
from farspan.specs import Weighting


def inverse_frequency(fill: Array, rows: int) -> Array:
    """scikit-learn's smoothed IDF, float32, from the count of rows that have each item."""
    return (log((1.0 + rows) / (1.0 + fill)) + 1).astype(np.float32)


def weigh(
    indptr: Array, indices: Array, values: Array, weighting: Weighting, idf: Array | None
) -> Array:
    """The weighted values of CSR rows without duplicates. `idf` is indexed by `indices`."""
    if weighting.values == "binary":
        values = (values != 0).astype(np.float32)
    elif weighting.values == "log1p":
        if values.min(initial=0) < 0:
            raise BadInput("the log1p weighting needs values of 0 or more, but one is negative")
        exact = values.astype(np.float64)
        values = np.where(exact < 1e-6, exact - exact * exact / 2, log(1 + exact))
    if idf is not None:
        values = values * idf[indices].astype(np.float64)
    if weighting.row_norm != "none":
        row = row_of_each_entry(indptr)
        length = np.sqrt(np.bincount(row, np.square(values, dtype=np.float64), len(indptr) - 1))
        if weighting.row_norm == "clip":
            length = np.maximum(length / weighting.max_norm, 1)
        values = values / np.where(length > 0, length, 1)[row]
    return values
