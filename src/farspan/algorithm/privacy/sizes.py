"""How large a shard's rows are, and a digest of them. Neither leaves the site."""

import hashlib
from typing import NamedTuple

import numpy as np

from farspan.arrays import Array
from farspan.kernels.lengths import peaks, squared_lengths


def digest(*arrays: Array) -> Array:
    """SHA-256, as words that can be added up over shards."""
    hashed = hashlib.sha256()
    for array in arrays:
        hashed.update(f"{array.dtype} {array.shape}".encode())
        hashed.update(np.ascontiguousarray(array).data)
    return np.frombuffer(hashed.digest(), np.uint16).astype(np.int64)


def _shortest(values: Array) -> Array:
    """One form for equal values, however they are held."""
    if values.strides == (0,) or (values == values[:1]).all():
        return values[:1].astype(np.float64)
    with np.errstate(over="ignore"):
        short = values.astype(np.float32, copy=False)
    return short if np.array_equal(short, values) else values.astype(np.float64, copy=False)


class RowSizes(NamedTuple):
    """For each row of a shard, before it is bounded."""

    lengths: Array
    entries: Array
    peaks: Array  # the largest magnitudes
    digest: Array  # of the whole shard

    @staticmethod
    def of(indptr: Array, indices: Array, values: Array) -> "RowSizes":
        """Those of CSR rows."""
        lengths, entries = np.sqrt(squared_lengths(indptr, values)), np.diff(indptr).astype("i8")
        fields = entries, indices.astype(np.int32, copy=False), _shortest(values)
        return RowSizes(lengths, entries, peaks(indptr, values), digest(*fields))
