"""The two sparse products of a pass, behind one interface.

The dense side is narrow: a few bits a value, and one scale a row. Thin shards are fastest if it
comes as `Records`. A result depends on the shards' entries and the dense side alone, and not on the
device, the threads or how shards are grouped. Calls are single-threaded and release the GIL. A
device may keep a copy of the arrays that it is given while they live, so they must not change.
"""

from collections.abc import Callable, Iterator, Sequence
from typing import NamedTuple

import numpy as np

from farspan.arrays import Sliceable
from farspan.kernels import compact, runs, thin
from farspan.kernels.dense import reciprocals
from farspan.kernels.device import CPU, Device, OfStrip, Shard
from farspan.kernels.jit import Array, check_output, frozen
from farspan.kernels.narrow import SLAB, Narrow, check, narrow, real_type, widen
from farspan.kernels.values import shrink

__all__ = [
    "Narrow",
    "Piece",
    "Tiles",
    "add_loadings",
    "add_scores",
    "columns_of",
    "entries",
    "is_crowded",
    "lay_out",
    "loadings",
    "narrow",
    "prepare_loadings",
    "rows_of",
    "scores",
    "some_columns",
    "some_strips",
    "transposed",
    "widen",
]

MAX_ROWS, MAX_STRIP_WIDTH = 1 << thin.ROW_BITS, 1 << thin.ITEM_BITS

Tiles = Sequence[Array]
"""A shard's entries by row, for `scores`, or by column, for `loadings`. They may be read-only."""


class Piece(NamedTuple):
    """Some adjacent columns of all of a shard's rows, as CSR."""

    first: int
    columns: int
    indptr: Array  # int64
    indices: Array  # int32, counted from `first`
    codes: Array  # uint16, or the floats themselves if the table is empty
    table: Array  # float64, each code's value


def pieces(tiles: Tiles) -> Iterator[Piece]:
    """All of a shard's entries."""
    yield Piece(0, columns_of(tiles), *entries(tiles), np.empty(0))


def is_counts(tiles: Sequence[Sliceable]) -> bool:
    """Whether they have a table of counts, which neither layout has so far."""
    return False


def mapped(tiles: Sequence[Sliceable], f: Callable[[Array], Array]) -> Tiles:
    """The tiles of f(value), for a function of float64 arrays."""
    indptr, indices, values = entries(own := [array[:] for array in tiles])
    found = f((values if values.strides[0] else values[:1]).astype(np.float64))
    with np.errstate(over="ignore"):
        singles = found.astype(np.float32)
    found = np.broadcast_to(singles if np.array_equal(singles, found) else found, len(indices))
    return lay_out(indptr, indices, found, *own[0][1:3].tolist())


def lay_out(indptr: Array, indices: Array, values: Array, columns: int, strip_width: int) -> Tiles:
    """Arrange a CSR shard by row. Its indices ascend within each row, and its values are floats.

    The result may share the arguments' memory. `values` may be one number, broadcast.
    """
    rows = len(indptr) - 1
    if not 0 <= rows <= MAX_ROWS:
        raise ValueError(f"a shard has {rows} rows, outside 0 to {MAX_ROWS}")
    if not 0 < strip_width <= MAX_STRIP_WIDTH or strip_width & (strip_width - 1):
        raise ValueError(f"strip_width {strip_width} is no power of two up to {MAX_STRIP_WIDTH}")
    if values.dtype not in (np.float32, np.float64) or len(values) != len(indices):
        raise ValueError(f"{len(indices)} indices came with {len(values)} {values.dtype} values")
    if indptr[0] or indptr[-1] != len(indices) or (indptr[1:] < indptr[:-1]).any():
        raise ValueError(f"indptr does not rise from 0 to the {len(indices)} entries")
    shape = np.array([rows, columns, strip_width], np.int64)
    layout = runs.lay_out if runs.suits(rows, columns, len(indices)) else thin.lay_out
    return layout(shape, frozen(indptr, np.int64), frozen(indices, np.int32), shrink(values))


def transposed(tiles: Tiles, strips: Sequence[int] | None = None) -> Tiles:
    """Arrange X by column, or only some ascending strips of it, as a narrower matrix.

    Their loadings have the same bits whichever other strips are taken.
    """
    (_, columns, width), shard = tiles[0][:3].tolist(), _shard(tiles)
    chosen = np.array(range(-(-columns // width)) if strips is None else strips, np.int64)
    widths = np.minimum(width, columns - chosen * width)
    if not len(chosen) or chosen[0] < 0 or widths[-1] <= 0 or (np.diff(chosen) <= 0).any():
        raise ValueError(f"the strips {strips} do not ascend within {columns} columns")
    if isinstance(shard, runs.Crowded):
        return runs.transposed(shard, chosen, int(widths.sum()))
    return thin.transposed(shard, chosen, int(widths.sum()))


def some_columns(span: slice, tiles: Sequence[Sliceable]) -> Tiles:
    """By row: a range as `add_scores` takes it, as a narrower matrix. A thin shard stays whole."""
    if not is_crowded(tiles):
        return [array[:] for array in tiles]
    slabs = slice(span.start // SLAB, runs.slabs_of(span.stop))
    part = runs.part_of(tiles, SLAB, slabs, slice(None))
    return part._replace(shape=_narrowed(part.shape, span))


def some_strips(strips: range, tiles: Sequence[Sliceable]) -> Tiles:
    """By column: some adjacent strips, as a narrower matrix."""
    shape = tiles[0][:]
    _, columns, width = shape[:3].tolist()
    span = slice(strips.start * width, min(strips.stop * width, columns))
    if is_crowded(tiles):
        part = runs.part_of(tiles, min(width, SLAB), slice(None), span)
        return part._replace(shape=_narrowed(shape, span))
    _, unit, all_starts, keys, values = tiles
    starts = all_starts[strips.start : strips.stop + 1]
    own = slice(int(starts[0]), int(starts[-1]))
    return thin.Thin(_narrowed(shape, span), unit[:], starts - own.start, keys[own], values[own])


def _narrowed(shape: Array, span: slice) -> Array:
    return np.array([shape[0], span.stop - span.start, *shape[2:]], np.int64)


def entries(tiles: Tiles) -> tuple[Array, Array, Array]:
    """The CSR arrays that `lay_out` was given. Values that are all the same come broadcast."""
    shard = _shard(tiles)
    *csr, values = runs.entries(shard) if isinstance(shard, runs.Crowded) else thin.entries(shard)
    if not len(values):
        values = np.broadcast_to(shard.unit[0], len(csr[1]))
    elif values.dtype.kind != "f":
        values = values * np.float32(shard.unit[0])
    return csr[0], csr[1], values


def scores(tiles: Tiles, w: Narrow, device: Device = CPU) -> Array:
    """X @ w (rows, m), for all columns at once, typed as `widen(w)` and as exact as that type."""
    check(w, tiles[0][1])
    z = np.zeros((rows_of(tiles), w.values.shape[1]), real_type(w.values))
    add_scores([(tiles, z)], 0, w, device)
    return z


def add_scores(
    shards: Sequence[tuple[Tiles, Array]], first: int, w: Narrow, device: Device = CPU
) -> None:
    """z += X[:, first : first + len(w)] @ w for each pair (X, z).

    Ranges in their order give the bits of `scores`. A range has whole slabs, or ends with the
    columns. Short crowded shards are faster together, up to `crowded.SHARING_ROWS`.
    """
    stop, real = first + len(w.values), np.dtype(real_type(w.values))
    check(w, len(w.values))
    for tiles, z in shards:
        columns = tiles[0][1]
        check_output("z", z, (rows_of(tiles), w.values.shape[1]), real)
        if not 0 <= first < stop <= columns or first % SLAB or (stop % SLAB and stop < columns):
            raise ValueError(f"columns {first} to {stop} are not whole slabs of the {columns}")
    device.add_scores([(_shard(tiles), z) for tiles, z in shards if z.size], first, w)


def rows_of(tiles: Tiles) -> int:
    return int(tiles[0][0])


def columns_of(tiles: Tiles) -> int:
    return int(tiles[0][1])


def loadings(
    shards: Sequence[tuple[Tiles, Narrow]], strip: int, grid: Array, device: Device = CPU
) -> list[Array]:
    """The sum of X[:, strip].T @ z over the pairs (X by column, z), item i's in units of grid[i].

    Each shard's part is rounded to integers by itself, whole or in slabs of 4,096 rows, so the sum
    is the same however the shards are grouped. It wraps: the caller picks a grid on which the total
    fits int32, or int64 if z is float. The result is compact, for `add_loadings`: it leaves out
    items without entries, and holds each row in the narrowest integers that fit it.
    """
    return prepare_loadings(shards, device)(strip, grid)


def prepare_loadings(shards: Sequence[tuple[Tiles, Narrow]], device: Device = CPU) -> OfStrip:
    """`loadings` as a function of the strip and the grid, which does no work for each shard."""
    like, (_, columns, width) = shards[0][1].values, shards[0][0][0][:3].tolist()
    for tiles, z in shards:
        rows, *shape = tiles[0][:3].tolist()
        if shape != [columns, width]:
            raise ValueError(f"a shard's columns and strip width, {shape}, differ from the first's")
        check(z, rows)
        if z.values.dtype != like.dtype or z.values.shape[1:] != like.shape[1:]:
            raise ValueError(f"scores {z.values.dtype} {z.values.shape} differ from the first's")
    multiply = device.loadings([(_shard(tiles), z) for tiles, z in shards])

    def of_strip(strip: int, grid: Array) -> list[Array]:
        if strip < 0 or not 0 < len(grid) == min(width, columns - strip * width):
            raise ValueError(f"strip {strip} of {columns} columns does not have {len(grid)} items")
        if not like.shape[1]:
            return compact.of(np.empty((len(grid), 0), np.int32), 0)
        return multiply(strip, reciprocals(grid, real_type(like)))

    return of_strip


def add_loadings(total: Array, part: Sequence[Array]) -> None:
    """Add a result of `loadings` to total (items, m), which is int32, or int64 if z was float."""
    compact.add(total, part)


def is_crowded(tiles: Sequence[Sliceable]) -> bool:
    return len(tiles) == len(runs.Crowded._fields)


def _shard(tiles: Tiles) -> Shard:
    return (runs.Crowded if is_crowded(tiles) else thin.Thin)(*tiles)
