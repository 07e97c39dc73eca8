"""The inner loops of the two products on crowded strips, which are limited by the L2 cache.

They go slab by slab and panel by panel: a panel is `PANEL_BYTES` of each dense row, copied to
aligned scratch, and sums stay in registers.
"""

from typing import Any

from farspan.kernels.jit import LINE_BYTES, Array, element, inlined, kernel, pasted
from farspan.kernels.layout import COLUMN_BITS, COLUMN_MASK, ROW_BITS, ROW_MASK, SLAB
from farspan.kernels.old_thin import prefetch_row, rounded
from farspan.kernels.vectors import (
    item_bytes,
    load,
    load_first,
    multiply_add,
    store,
    store_first,
    zeros,
)

PANEL_BYTES = 2 * LINE_BYTES
AHEAD_TARGETS, AHEAD_SOURCES = 12, 32  # rows of a panel


@kernel
def _fill_panel(source: Array, first: int, panel: Array) -> int:
    """Copy the dense columns from `first` on. Returns how many of them the panel holds."""
    m, lanes = source.shape[1], LINE_BYTES // item_bytes(source)
    width: int = min(2 * lanes, m - first)
    for row in range(len(source)):
        at = row * m + first
        prefetch_row(source, at + AHEAD_SOURCES * m, width)
        if width > lanes:
            store(panel, 2 * row * lanes, load_first(source, at, 128, width))
        else:
            store(panel, row * lanes, load_first(source, at, 64, width))
    return width


@pasted
def _add_run(
    keys: Array, values: Array, entry: int, limit: int, panel: Array, total: Any, size: int
) -> Any:
    """Add the entries whose keys are below `limit` to `total`. Returns the next entry too."""
    while entry < len(keys) and element(keys, entry) < limit:
        at = (element(keys, entry) & (SLAB - 1)) * (size // item_bytes(panel))
        total = multiply_add(element(values, entry), load(panel, at, size), total)
        entry += 1
    return entry, total


@pasted
def _store_up_to(array: Array, to: int, vector: Any, width: int, size: int) -> None:
    if width * item_bytes(array) == size:  # some CPUs are slow to store under a mask
        store(array, to, vector)
    else:
        store_first(array, to, vector, width)


@pasted
def _sweep_scores(
    keys: Array, values: Array, panel: Array, z: Array, first: int, width: int, size: int
) -> None:
    m, entry = z.shape[1], 0
    while entry < len(keys):
        row = element(keys, entry) >> COLUMN_BITS
        to, limit = row * m + first, (row + 1) << COLUMN_BITS
        prefetch_row(z, to + AHEAD_TARGETS * m, size // item_bytes(z))
        total = load_first(z, to, size, width)
        entry, total = _add_run(keys, values, entry, limit, panel, total, size)
        _store_up_to(z, to, total, width, size)


@pasted
def _sweep_loadings(
    slab: Any, panel: Array, sums: Array, scales: Any, out: Array, first: int, size: int
) -> None:
    """The first slab starts each item's sum, and the last one moves it to fixed point."""
    keys, values, is_first, is_last = slab
    m, lanes, entry = out.shape[1], size // item_bytes(panel), 0
    width = min(lanes, m - first)
    score_scale = load_first(scales[1], first, size, width)
    for item in range(len(out)):
        to, limit = item * m + first, (item + 1) << ROW_BITS
        if is_last:
            prefetch_row(out, to + AHEAD_TARGETS * m, lanes)
        total = zeros(sums, size) if is_first else load(sums, item * lanes, size)
        entry, total = _add_run(keys, values, entry, limit, panel, total, size)
        if is_last:
            part = rounded(total, scales[0][item], score_scale)
            _store_up_to(out, to, load_first(out, to, size, width) + part, width, size)
        else:
            store(sums, item * lanes, total)


@inlined
def _slab_end(keys: Array, low: int, mask: int, source_stop: int) -> int:
    """The first entry from `low` on whose source is `source_stop` or more."""
    high = len(keys)
    while low < high:
        middle = (low + high) >> 1
        if element(keys, middle) & mask < source_stop:
            low = middle + 1
        else:
            high = middle
    return low


@kernel
def add_scores(keys: Array, values: Array, w: Array, z: Array, panel: Array) -> None:
    """z += X @ w for one strip."""
    start = 0
    for low in range(0, len(w), SLAB):
        stop = _slab_end(keys, start, COLUMN_MASK, low + SLAB)
        own_keys, own_values = keys[start:stop], values[start:stop]
        for first in range(0, w.shape[1], PANEL_BYTES // item_bytes(w)):
            width = _fill_panel(w[low : low + SLAB], first, panel)
            if width * item_bytes(w) > LINE_BYTES:
                _sweep_scores(own_keys, own_values, panel, z, first, width, 128)
            else:
                _sweep_scores(own_keys, own_values, panel, z, first, width, 64)
        start = stop


@kernel
def add_loadings(
    keys: Array, values: Array, z: Array, scales: Any, out: Array, panel: Array, sums: Array
) -> None:
    """out += X.T @ z in fixed point. `sums` is scratch: one panel for each row of `out`."""
    for first in range(0, z.shape[1], PANEL_BYTES // item_bytes(z)):
        start = 0
        for low in range(0, len(z), SLAB):
            stop = _slab_end(keys, start, ROW_MASK, low + SLAB)
            slab = keys[start:stop], values[start:stop], low == 0, low + SLAB >= len(z)
            if _fill_panel(z[low : low + SLAB], first, panel) * item_bytes(z) > LINE_BYTES:
                _sweep_loadings(slab, panel, sums, scales, out, first, 128)
            else:
                _sweep_loadings(slab, panel, sums, scales, out, first, 64)
            start = stop
