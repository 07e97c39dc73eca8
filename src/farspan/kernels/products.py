"""The two sparse products of a pass, behind one interface.

The dense side is narrow: a few bits a value, and one scale a row. A result depends on the shards'
entries and the dense side alone, and not on the device, the threads or how shards are grouped.
Calls are single-threaded and release the GIL.
"""

from collections.abc import Sequence
from typing import NamedTuple

import numpy as np
from numpy.typing import DTypeLike

from farspan.kernels.jit import Array

Tiles = Sequence[Array]
"""A shard's entries, arranged for the products. The arrays may become read-only memory maps."""


class Narrow(NamedTuple):
    """The matrix values * scale[:, None]."""

    values: Array  # (n, m) int8, int16, float32 or float64
    scale: Array  # (n,) float32


def narrow(a: Array, dtype: DTypeLike) -> Narrow:
    """Round one strip of directions, or one shard's scores, whose columns are of like size."""
    if np.dtype(dtype).kind == "f":
        return Narrow(np.ascontiguousarray(a, dtype), np.ones(len(a), np.float32))
    scale = (abs(a).max(axis=1, initial=0) / np.iinfo(np.dtype(dtype).name).max).astype(np.float32)
    scale[scale < 2.0**-100] = 0
    inverse = np.divide(1, scale, out=np.zeros_like(scale), where=scale > 0)
    return Narrow(np.rint(a * inverse[:, None]).astype(dtype), scale)


def widen(a: Narrow) -> Array:
    """The float32 matrix that `a` stands for, or the float64 one if its values are."""
    wide: Array = a.values * a.scale[:, None]
    return wide


def lay_out(indptr: Array, indices: Array, values: Array, columns: int, strip_width: int) -> Tiles:
    """Arrange a CSR shard, whose indices ascend within each row. Values are float32 or float64."""
    return np.array([len(indptr) - 1, columns, strip_width]), indptr, indices, values


def scores(tiles: Tiles, w: Narrow) -> Array:
    """X @ w (rows, m), for all columns at once, typed as `widen(w)` and as exact as that type."""
    from scipy.sparse import csr_array

    (rows, columns, _), indptr, indices, values = tiles
    wide = widen(w)
    z: Array = csr_array((values.astype(wide.dtype), indices, indptr), (rows, columns)) @ wide
    return z


def loadings(shards: Sequence[tuple[Tiles, Narrow]], strip: int, grid: Array) -> list[Array]:
    """The sum of X[:, strip].T @ z over the pairs (X, z), with item i's row in units of grid[i].

    Each shard's part is rounded to integers by itself, as a whole or entry by entry, so the sum is
    the same however the shards are grouped. It wraps: the caller picks a grid on which the total
    fits int32, or int64 if z is float. The result is compact, for `add_loadings`: it leaves out
    items without entries, and holds each row in the narrowest integers that fit it.
    """
    from scipy.sparse import csr_array

    floats = shards[0][1].values.dtype.kind == "f"
    total = np.zeros((len(grid), shards[0][1].values.shape[1]), np.int64 if floats else np.int32)
    for ((rows, columns, width), indptr, indices, values), z in shards:
        x = csr_array((values, indices, indptr), (rows, columns))
        part = x[:, strip * width : strip * width + len(grid)].T @ widen(z)
        total += np.rint(part / grid[:, None]).astype(total.dtype)
    return [total]


def add_loadings(total: Array, part: Sequence[Array]) -> None:
    """Add a result of `loadings` to total (items, m), which is int32, or int64 if z was float."""
    total += part[0]
