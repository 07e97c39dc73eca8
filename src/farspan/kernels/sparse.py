"""The two sparse products of a round, for one shard X: scores X @ W and loadings X.T @ Z.

Each output element is one chain of fused multiply-adds in ascending order of column or row, so
its bits depend on the shard's entries alone. Calls are single-threaded and release the GIL.
"""

import threading
from collections.abc import Iterator, Sequence
from itertools import groupby
from operator import itemgetter
from typing import NamedTuple

import numpy as np

from farspan.kernels import layout
from farspan.kernels import old_crowded as crowded
from farspan.kernels import old_thin as thin
from farspan.kernels.jit import LINE_BYTES, Array, aligned, check_output, frozen

MAX_ROWS = 1 << layout.ROW_BITS
MAX_STRIP_WIDTH = 1 << layout.COLUMN_BITS
MERGED_ENTRIES = 1 << 18  # of thin strips at a time, which bounds the memory

Part = tuple[Array, Array, Array]  # one strip's keys and values, and their shard's scores

_FIXED_POINT = {np.dtype(np.float32): np.int32, np.dtype(np.float64): np.int64}
_HUGE_PAGE_BYTES = 2 << 20
_thread = threading.local()


class Tiles(NamedTuple):
    """A shard's entries, once in each order. The fields may be read-only memory maps."""

    shape: Array  # rows, columns, strip width
    starts: Array  # (strips + 1,) where each strip's entries start, in both orders
    crowded: Array  # (strips,) whether the strip is split into slabs
    row_keys: Array
    row_values: Array
    column_keys: Array
    column_values: Array


def lay_out(indptr: Array, indices: Array, values: Array, columns: int, strip_width: int) -> Tiles:
    """Arrange a CSR shard, whose indices ascend within each row, for the products."""
    rows = len(indptr) - 1
    if not 0 <= rows <= MAX_ROWS:
        raise ValueError(f"a shard has {rows} rows, outside 0 to {MAX_ROWS}")
    if not 0 < strip_width <= MAX_STRIP_WIDTH or strip_width & (strip_width - 1):
        raise ValueError(f"strip_width {strip_width} is no power of two up to {MAX_STRIP_WIDTH}")
    if values.dtype not in _FIXED_POINT or len(values) != len(indices):
        raise ValueError(f"{len(indices)} indices came with {len(values)} {values.dtype} values")
    indptr, indices = frozen(indptr, np.int64), frozen(indices, np.int32)

    bits = min(layout.SLAB_BITS, int(strip_width).bit_length() - 1)
    slabs = strip_width >> bits
    slab_starts = np.zeros(-(-columns // strip_width) * slabs + 1, np.int64)
    malformed = layout.count_entries(indptr, indices, int(columns), bits, slab_starts[1:])
    if malformed >= 0:
        raise ValueError(f"row {malformed} does not hold ascending indices below {columns}")
    np.cumsum(slab_starts, out=slab_starts)

    shape, starts = np.array([rows, columns, strip_width], np.int64), slab_starts[::slabs].copy()
    by_row, by_column = (
        (np.empty(starts[-1], np.uint32), np.empty(starts[-1], values.dtype)) for _ in range(2)
    )
    split = layout.crowded_strips(np.diff(starts), rows, columns, strip_width)
    buckets = np.arange(len(split))[:, None] * slabs + np.arange(slabs) * split[:, None]
    csr = indptr, indices, frozen(values)
    layout.sort_by_row(*csr, int(strip_width), bits, buckets.ravel(), slab_starts, *by_row)
    places = np.empty(strip_width * max(1, layout.slabs_of(rows)), np.uint32)
    layout.sort_by_column(*by_row, starts, split, int(strip_width), places, *by_column)
    return Tiles(shape, starts, split, *by_row, *by_column)


def squared_distances(tiles: Tiles, centre: Array, centre_square: float) -> Array:
    """Each row's float64 squared distance from `centre`, whose squared length is given."""
    rows, columns, strip_width = tiles.shape.tolist()
    if len(centre) != columns:
        raise ValueError(f"a centre of {len(centre)} columns does not fit a shard of {columns}")
    sums = np.zeros(rows)
    entries = frozen(tiles.column_keys), frozen(tiles.column_values), frozen(tiles.starts)
    layout.add_squares(*entries, strip_width, frozen(centre, np.float64), sums)
    return sums + centre_square


def add_scores(tiles: Tiles, first_strip: int, w: Array, z: Array) -> None:
    """z (rows, m) += X[:, strips] @ w, for the run of whole strips that w (n, m) covers.

    How strips are grouped into calls does not change the bits, as long as they come in order.
    """
    rows, columns, strip_width = tiles.shape.tolist()
    stop = first_strip * strip_width + len(w)
    if first_strip < 0 or stop > columns or (stop % strip_width and stop != columns):
        raise ValueError(f"{len(w)} columns from strip {first_strip} are no run of whole strips")
    check_output("z", z, (rows, w.shape[1]), w.dtype)
    end_strip = -(-stop // strip_width)
    if z.size == 0:
        return
    keys, values, w = frozen(tiles.row_keys), frozen(tiles.row_values), frozen(w)
    starts = frozen(tiles.starts[first_strip : end_strip + 1])

    def add_thin(low: int, high: int) -> None:
        if starts[low] < starts[high]:
            run, own = starts[low : high + 1], w[low * strip_width :]
            thin.add_scores(keys, values, run, run.copy(), strip_width, own, z)

    done = 0
    for strip in np.flatnonzero(tiles.crowded[first_strip:end_strip]).tolist():
        add_thin(done, strip)
        done = strip + 1
        part, own = slice(*starts[strip : done + 1]), w[strip * strip_width : done * strip_width]
        crowded.add_scores(keys[part], values[part], own, z, _panel(w.dtype))
    add_thin(done, len(starts) - 1)


def sum_loadings(
    shards: Sequence[tuple[Tiles, Array]], strip: int, item_scale: Array, score_scale: Array
) -> tuple[Array, Array]:
    """Sum rint((X[:, strip].T @ z)[i, j] * item_scale[i] * score_scale[j]) over the pairs (X, z).

    Returns some items, which include all that have entries, and their rows of the sum. The scales
    are taken in the precision of z (rows, m). The sum is int32 for float32 and int64 for float64.
    It wraps, so shards can be added in any order.
    """
    n, m, dtype = len(item_scale), len(score_scale), shards[0][1].dtype
    scales = frozen(item_scale, dtype), frozen(score_scale, dtype)
    parts: tuple[list[Part], list[Part]] = [], []
    for tiles, z in shards:
        keys, values = _by_column(tiles, strip, z, (n, m))
        if len(keys):
            parts[int(tiles.crowded[strip])].append((keys, values, frozen(z, dtype)))
    thin_parts, crowded_parts = parts

    groups = list(_groups(thin_parts, n)) if m else []
    counts = sum((own for _, own in groups), np.zeros(n, np.int64))
    items = np.arange(n) if crowded_parts else np.flatnonzero(counts)
    out = (np.empty if groups else np.zeros)((len(items), m), _FIXED_POINT[dtype])
    for number, group in enumerate(groups):
        sums = aligned(m + LINE_BYTES, dtype)
        thin.sum_loadings(_merged(*group), items, group[0][0][2], scales, out, number > 0, sums)
    for part in crowded_parts:
        sums = aligned(n * crowded.PANEL_BYTES // dtype.itemsize, dtype)
        crowded.add_loadings(*part, scales, out, _panel(dtype), sums)
    return items, out


def _groups(parts: list[Part], n: int) -> Iterator[tuple[list[Part], Array]]:
    """Runs of parts that are small enough to merge, with their entries for each of n items."""
    ends = np.cumsum([len(keys) for keys, _, _ in parts]) // MERGED_ENTRIES
    for _, run in groupby(zip(ends.tolist(), parts, strict=True), itemgetter(0)):
        group, counts = [part for _, part in run], np.zeros(n, np.int64)
        for keys, _, _ in group:
            thin.count_items(keys, counts)
        yield group, counts


def _merged(parts: list[Part], counts: Array) -> tuple[Array, ...]:
    """Several shards' entries in the order of their items, so that one pass can sum them all."""
    first_z, count, places = parts[0][2], counts.sum(), np.cumsum(counts) - counts
    merged = np.empty(count + 1, np.int64), np.empty(count, first_z.dtype)
    merged[0][-1] = 1  # closes the last sum
    for keys, values, z in parts:
        offset, misaligned = divmod(z.ctypes.data - first_z.ctypes.data, z.itemsize)
        if misaligned:
            raise ValueError("the shards' scores are not aligned to their own type")
        thin.merge(keys, values, offset, z.shape[1], places, *merged)
    return *merged, places


def _by_column(tiles: Tiles, strip: int, z: Array, shape: tuple[int, int]) -> tuple[Array, Array]:
    """A strip's keys and values, once its product with z is known to have this shape."""
    rows, columns, strip_width = tiles.shape.tolist()
    if not 0 <= strip < len(tiles.starts) - 1:
        raise ValueError(f"strip {strip} is outside 0 to {len(tiles.starts) - 2}")
    n = min(strip_width, columns - strip * strip_width)
    if z.shape != (rows, shape[1]) or n != shape[0]:
        raise ValueError(f"z is {z.shape} with {shape[0]} items, not {rows, shape[1]} with {n}")
    part = slice(*tiles.starts[strip : strip + 2].tolist())
    return frozen(tiles.column_keys[part]), frozen(tiles.column_values[part])


def _panel(dtype: np.dtype) -> Array:
    """This thread's scratch for a panel.

    numpy asks for huge pages for arrays this big. Inside one, the panel needs a single TLB entry
    and spreads evenly over the L2 cache's sets.
    """
    if not hasattr(_thread, "panel"):
        _thread.panel = aligned(_HUGE_PAGE_BYTES, np.uint8, _HUGE_PAGE_BYTES)
    panel: Array = _thread.panel.view(dtype)
    return panel
