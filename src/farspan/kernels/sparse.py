"""The two sparse products of a round."""

from typing import Any, NamedTuple

import numpy as np
from numba import njit
from numpy.typing import NDArray

Array = NDArray[Any]


class Tiles(NamedTuple):
    shape: Array
    starts: Array
    rows: Array
    columns: Array
    values: Array


def lay_out(indptr: Array, indices: Array, values: Array, columns: int, strip_width: int) -> Tiles:
    order = np.argsort(indices, kind="stable")
    rows = np.repeat(np.arange(len(indptr) - 1, dtype=np.int32), np.diff(indptr))
    starts = np.searchsorted(indices[order], np.arange(0, columns + strip_width, strip_width))
    shape = np.array([len(indptr) - 1, columns, strip_width])
    return Tiles(shape, starts, rows[order], indices[order], values[order])


@njit(nogil=True, cache=True)
def _add(targets, sources, values, source, target):
    for e in range(len(values)):
        t, s, v = target[targets[e]], source[sources[e]], values[e]
        for j in range(len(t)):
            t[j] += v * s[j]


def add_scores(tiles: Tiles, first_strip: int, w: Array, z: Array) -> None:
    width = int(tiles.shape[2])
    part = slice(tiles.starts[first_strip], tiles.starts[first_strip - (-len(w) // width)])
    _add(tiles.rows[part], tiles.columns[part] - first_strip * width, tiles.values[part], w, z)


def add_loadings(
    tiles: Tiles, strip: int, z: Array, item_scale: Array, score_scale: Array, out: Array
) -> None:
    part = slice(tiles.starts[strip], tiles.starts[strip + 1])
    total = np.zeros(out.shape, z.dtype)
    local = tiles.columns[part] - strip * int(tiles.shape[2])
    _add(local, tiles.rows[part], tiles.values[part], z, total)
    out += np.rint(total * item_scale[:, None] * score_scale).astype(out.dtype)


def strip_entries(tiles: Tiles) -> Array:
    return np.diff(tiles.starts)
