"""The products of a crowded shard, which reuse a slab of the dense side while the L2 cache has it.

Some tiles are decoded into `lists`. Then the slab is copied into the cache a panel of columns at a
time, and each target's runs are summed in registers, scaled, and added to the target, after
rounding if that holds integers.

`Summing.FASTEST` sums a run as integers if its weights are small multiples of one unit, and else as
a chain of fused multiply-adds. So under a weighting such as log1p, the usual entries are still
summed as integers, and only the others take the chain.
"""

import threading
from collections.abc import Iterator, Sequence

import numpy as np

from farspan.kernels import compact, lists
from farspan.kernels.dots import (
    HAS_QUADS,
    LIFT,
    REGISTER_BYTES,
    arranged,
)
from farspan.kernels.jit import (
    LINE_BYTES,
    Array,
    Compiled,
    address,
    aligned,
    element,
    family,
    inlined,
    kernel,
)
from farspan.kernels.lists import (
    BOUNDS,
    CHAIN,
    PAIR_ENTRIES,
    QUADS,
    Lists,
    list_apart,
    list_exact,
    list_in_order,
    list_rounded,
    weigh,
)
from farspan.kernels.loops import add_chain, sum_pairs, sum_quads
from farspan.kernels.narrow import SLAB, Narrow, fixed_type
from farspan.kernels.records import like, row_bytes
from farspan.kernels.runs import ENTRIES, INDEX_FIELDS, OVERRUN, Crowded, slabs_of
from farspan.kernels.summing import Summing
from farspan.kernels.vectors import (
    FLOAT64,
    INT32,
    INT64,
    array_at,
    blank,
    converted,
    item_bytes,
    load_lanes,
    multiply_add,
    prefetch,
    prefetch_to_l2,
    store,
)

PANEL_BYTES = 128
SHARING_ROWS = 2 * SLAB  # of scores, for each copy of a panel
_LONG_RUN = 256  # entries; from there on, columns of equal length would be written to one cache set
_GAP = LINE_BYTES // 4  # words between their runs, which prevent that
_HUGE_PAGE_BYTES = 2 << 20
_thread = threading.local()

# A line of the table through which one call reads all shards. It stands for some rows of one.
_DATA, _TILES, _TILE_STRIDE, _ROWS, _WIDTH_BITS, _TABLE, _WEIGHT_LIMIT = range(7)
_ROOM, _DENSE, _SCALE, _SOURCES, _ROW_BYTES = range(7, 12)

Line = tuple[int, ...]


def add_scores(
    shards: Sequence[tuple[Crowded, Array]], first: int, w: Narrow, summing: Summing
) -> None:
    """z += X[:, first : first + len(w)] @ w for each pair (X, z). Short shards share panels."""
    slabs = slice(first // SLAB, slabs_of(first + len(w.scale)))
    blocks = [(x, top, z[top : top + SLAB]) for x, z in shards for top in range(0, len(z), SLAB)]
    bounds = _groups([len(z) for _, _, z in blocks], SHARING_ROWS)
    for group in map(slice, bounds, bounds[1:]):
        lines = [(*_line(x, slabs, top), *_side(w, 0, len(w.scale))) for x, top, _ in blocks[group]]
        parts = [z for _, _, z in blocks[group]]
        ones = np.ones(sum(map(len, parts)), parts[0].dtype)
        product = _Product(lines, [0, len(lines)], like(w), ones.dtype, summing, turned=False)
        sums = product.zeros(len(ones))
        views = np.split(sums[:, : w.values.shape[1]], np.cumsum([*map(len, parts)])[:-1])
        for z, view in zip(parts, views, strict=True):
            view[:] = z
        product.add(range(slabs.stop - slabs.start), ones, sums)
        for z, view in zip(parts, views, strict=True):
            z[:] = view


class Loadings:
    """The compact sums of rint(X[slab, strip].T @ z[slab] * inverse[:, None]) over all slabs.

    If they are `exact`, each entry's weight is rounded instead. No tile is wider than a strip.
    """

    def __init__(self, shards: Sequence[tuple[Crowded, Narrow]], exact: bool) -> None:
        self._shards = shards  # whose addresses the table holds
        lines = [
            (*_line(x, slice(0, None), top), *_side(z, top, SLAB))
            for x, z in shards
            for top in range(0, len(z.scale), SLAB)
        ]
        groups, dense = list(range(len(lines) + 1)), like(shards[0][1])
        self._m, self._fixed = dense.shape[1], fixed_type(dense, exact)
        summing = (Summing.EXACT if exact else Summing.FASTEST).of(dense)
        self._product = _Product(lines, groups, dense, np.dtype(self._fixed), summing, turned=True)
        self._strip_width, self._width = shards[0][0].shape[2:].tolist()

    def __call__(self, strip: int, inverse: Array) -> Iterator[list[Array]]:
        sizes, end = np.empty(len(inverse), np.uint8), 0
        payload = compact.room(len(inverse), self._m, self._fixed)
        for low in range(0, len(inverse), self._width):
            own, tile = (
                inverse[low:][: self._width],
                (strip * self._strip_width + low) // self._width,
            )
            self._product.add(range(tile, tile + 1), own, sums := self._product.zeros(len(own)))
            end = compact.append_all(sums, self._m, sizes[low:], payload, end)
        yield compact.finished(sizes, payload, end)


def _groups(sizes: list[int], most: int) -> list[int]:
    """The bounds of groups of adjacent sizes that add up to `most` or less."""
    bounds, total = [0], 0
    for at, size in enumerate(sizes):
        if (total := total + size) > most:
            bounds.append(at)
            total = size
    return [*bounds, len(sizes)]


def _line(shard: Crowded, across: slice, top: int) -> Line:
    (rows, _, _, width), tiles = shard.shape.tolist(), shard.tiles[across, top // SLAB]
    assert tiles.strides[1:] == (8,) and tiles.shape[1] == INDEX_FIELDS
    return (
        *(address(shard.data), address(tiles), tiles.strides[0]),
        *(min(SLAB, rows - top), width.bit_length() - 1),
        *(address(shard.table), lists.weight_limit(shard.table)),
        tiles[:, ENTRIES].max() + OVERRUN,
    )


def _side(dense: Narrow, first: int, count: int) -> Line:
    values, scale = dense.values[first:], dense.scale[first : first + count]
    return address(values), address(scale), len(scale), row_bytes(dense)


class _Product:
    """Groups of lines. A group has one dense side, and its lines share out the sums."""

    def __init__(
        self,
        lines: list[Line],
        groups: list[int],
        dense: Array,
        dtype: np.dtype,
        summing: Summing,
        turned: bool,
    ) -> None:
        self._table, self._groups = np.array(lines, np.int64), np.array(groups, np.int64)
        self._dense, self._dtype, self._turned = dense, dtype, turned
        self._lanes = _lanes(dense.shape[1], dense.itemsize)
        self._run = _kernel(self._lanes, summing)
        self._places = 3 * int(self._table[:, _ROOM].max()) + 2 * SLAB  # with float64 weights
        self._entries = int(np.add.reduceat(self._table[:, _ROOM], groups[:-1]).max())
        self._lines = int(np.diff(groups).max())

    def zeros(self, targets: int) -> Array:
        """Sums for `add`, with some spare columns."""
        width = -(-self._dense.shape[1] // self._lanes) * self._lanes
        sums = aligned(width * targets, self._dtype).reshape(targets, width)
        sums.fill(0)
        return sums

    def add(self, tiles: range, inverse: Array, sums: Array) -> None:
        """Add the products of these tiles of every line."""
        if not hasattr(_thread, "panel"):
            # Inside one huge page, a panel needs one TLB entry and spreads evenly over the cache.
            # The page also covers any source that a word past a run's end may seem to name.
            _thread.panel = aligned(_HUGE_PAGE_BYTES, np.uint8, _HUGE_PAGE_BYTES)
        gaps = self._entries // _LONG_RUN * 2 * _GAP
        words = aligned(self._entries * inverse.itemsize // 2 + gaps, np.int32)
        bounds, count = np.empty((self._lines, 2, BOUNDS), np.int32), (self._lines, 2)
        out = words, words.view(inverse.dtype), bounds, np.empty(count, np.int64), np.empty(count)
        scratch = np.empty(SLAB, np.int32), np.empty(self._places, np.int32), out
        panel, m = _thread.panel.view(self._dense.dtype), self._dense.shape[1]
        work = self._table, self._groups, tiles.start, tiles.stop, self._turned
        fixed = np.empty(0, sums.dtype if self._turned else fixed_type(panel))
        self._run(*work, m, panel, *scratch, inverse, address(sums), sums.shape[1], fixed)


def _lanes(m: int, item_bytes: int) -> int:
    """The columns of a panel. Their sums must fit the registers, and few should be spare."""
    most = min(PANEL_BYTES // item_bytes, 2 * REGISTER_BYTES)
    return min(most, 32 if m <= 32 else 64 if m <= 64 or 128 < m <= 192 else 128)


@inlined
def _fetch(dense: Array, offset: int, lanes: int) -> None:
    for at in range(0, lanes + 1, LINE_BYTES // item_bytes(dense)):
        prefetch_to_l2(dense, offset + at)


@family
def _kernel(lanes: int, summing: Summing) -> Compiled:
    """Quads are only faster than pairs."""
    apart, in_order = summing is Summing.FASTEST, summing is Summing.IN_ORDER
    rounded, exact = summing is Summing.ROUNDED, summing is Summing.EXACT
    lift, quads = LIFT if apart else 1.0, int(apart and HAS_QUADS)
    whole = not in_order

    @kernel
    def run(
        table: Array,
        groups: Array,
        first_tile: int,
        stop_tile: int,
        turned: bool,
        m: int,
        panel: Array,
        words: Array,
        places: Array,
        out: Lists,
        inverse: Array,
        sums: int,
        width: int,
        fixed: Array,
    ) -> None:
        entries, floats, all_bounds, kinds, units = out
        zeros = blank(floats, lanes)
        reals, integers = array_at(sums, floats), array_at(sums, fixed)
        sum_bytes = item_bytes(fixed) if turned else item_bytes(floats)
        for step in range((stop_tile - first_tile) * (len(groups) - 1)):
            across, number = first_tile + step // (len(groups) - 1), step % (len(groups) - 1)
            group = table[groups[number] : groups[number + 1]]
            # Decode a tile of each line.
            gap = _GAP if turned and group[0, _ROOM] >= _LONG_RUN * len(inverse) else 0
            top, end, weighed = 0 if turned else across * SLAB, 0, (1.0, np.inf, False)
            for own, line in enumerate(group):
                tile = array_at(line[_TILES] + across * line[_TILE_STRIDE], INT64)
                shape = line[_ROWS], len(inverse) if turned else line[_ROWS], line[_WIDTH_BITS], gap
                values, data = array_at(line[_TABLE], FLOAT64), line[_DATA]
                sources, limit = min(SLAB, line[_SOURCES] - top), line[_WEIGHT_LIMIT]
                scale = array_at(line[_SCALE] + 4 * top, words.view(np.float32))[:sources]
                to = entries, floats, all_bounds[own], kinds[own], units[own]
                if exact:
                    end = list_exact(tile, data, shape, values, scale, inverse, places, to, end)
                elif rounded:
                    end = list_rounded(tile, data, line[_ROWS], values, scale, places, to, end)
                elif in_order:
                    end = list_in_order(tile, data, shape, turned, values, scale, places, to, end)
                else:
                    if turned or not own:
                        weighed = weigh(scale, sources, words)
                    dense = scale, weighed, words
                    end = list_apart(
                        tile, data, shape, turned, values, limit, *dense, places, to, end
                    )

            for low in range(0, width, lanes):
                # Copy a panel into the cache.
                side, sources = array_at(group[0, _DENSE], panel), group[0, _SOURCES]
                stride = group[0, _ROW_BYTES] // item_bytes(panel)
                for source in range(min(SLAB, sources - top)):
                    at = (top + source) * stride + low
                    _fetch(side, at + 48 * stride, lanes)
                    if at + lanes <= (sources - 1) * stride + m:
                        row = load_lanes(side, at, lanes)
                    else:
                        for lane in range(min(lanes, m - low)):
                            panel[source * lanes + lane] = element(side, at + lane)
                        row = load_lanes(panel, source * lanes, lanes)
                    if whole:
                        row = arranged(row, quads)
                    store(panel, source * lanes, row)

                # Add up each target's runs.
                at = low - width
                for own, line in enumerate(group):
                    bounds, own_kinds, own_units = all_bounds[own], kinds[own], units[own]
                    for target in range(len(inverse) if turned else line[_ROWS]):
                        at += width
                        coming = array_at(sums + (at + 4 * width) * sum_bytes, INT32)
                        for lane in range(0, lanes * (1 + exact), LINE_BYTES // 4):
                            prefetch(coming, lane)
                        total, found = zeros, False
                        if not (apart or turned):
                            total = load_lanes(reals, at, lanes)
                        for part in range(2 if apart else 1):
                            start = element(bounds[part], target) + gap
                            stop = np.int64(element(bounds[part], target + 1))
                            if start == stop:
                                continue
                            found, kind, unit = True, own_kinds[part], own_units[part] * lift
                            if rounded:
                                unit = np.int32(element(bounds[1], target)).view(np.float32)
                            if quads and kind == QUADS:
                                sum32 = sum_quads(panel, entries, start, stop, lanes)
                                total = multiply_add(unit, converted(sum32, floats), zeros)
                            elif whole and (not apart or kind != CHAIN):
                                most = SLAB if rounded or kind == QUADS else PAIR_ENTRIES
                                while start < stop:
                                    last = min(stop, start + most)
                                    sum32 = sum_pairs(panel, entries, start, last, lanes, quads)
                                    if exact:
                                        more = converted(sum32, fixed)
                                        store(integers, at, load_lanes(integers, at, lanes) + more)
                                    else:
                                        total = multiply_add(unit, converted(sum32, floats), total)
                                    start = last
                            else:
                                total = add_chain(
                                    total, panel, entries, start, stop, lanes, quads, floats, whole
                                )
                        if exact or not found:
                            continue
                        if apart or turned:
                            total = total * (element(inverse, target) * (1 / lift))
                        if turned:
                            more = converted(total, fixed)
                            store(integers, at, load_lanes(integers, at, lanes) + more)
                        elif apart:
                            store(reals, at, load_lanes(reals, at, lanes) + total)
                        else:
                            store(reals, at, total)

    return run
