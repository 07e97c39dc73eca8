"""The inner loops of the crowded products. Each sums one run of `lists`, from a panel.

A panel has `lanes` values of each source, `arranged` for quads or not. Both are constants. Quads
and pairs read a few entries past the run's end, and give them no weight.
"""

from typing import Any

import numpy as np

from farspan.kernels.dots import add_pair, add_quad, lifted, pair_sums
from farspan.kernels.jit import Array, element, inlined, pasted
from farspan.kernels.lists import SOURCE_STEP
from farspan.kernels.vectors import (
    INT32,
    UINT16,
    array_at,
    blank,
    converted,
    item_bytes,
    load_lanes,
    multiply_add,
)

_MASKS = np.array([0, 0xFF, 0xFFFF, 0xFFFFFF, -1], np.int32)  # of so many bytes


@inlined
def _offset(entries: Array, entry: int, lanes: int) -> int:
    """Of an entry's source in the panel."""
    return int(element(array_at(entries.ctypes.data, UINT16), 2 * entry) * (lanes // SOURCE_STEP))


@pasted
def sum_quads(panel: Array, entries: Array, entry: int, stop: int, lanes: int) -> Any:
    total = blank(INT32, lanes)
    while entry < stop:
        a = load_lanes(panel, _offset(entries, entry, lanes), lanes)
        b = load_lanes(panel, _offset(entries, entry + 1, lanes), lanes)
        c = load_lanes(panel, _offset(entries, entry + 2, lanes), lanes)
        d = load_lanes(panel, _offset(entries, entry + 3, lanes), lanes)
        mask = element(_MASKS, min(stop - entry, 4))
        total = add_quad(total, a, b, c, d, load_lanes(entries, entry, 4), mask)
        entry += 4
    return total


@pasted
def sum_pairs(panel: Array, entries: Array, entry: int, stop: int, lanes: int, quads: int) -> Any:
    total, weight = blank(INT32, lanes), 0
    while entry < stop:
        a = load_lanes(panel, _offset(entries, entry, lanes), lanes)
        b = load_lanes(panel, _offset(entries, entry + 1, lanes), lanes)
        both = entry + 1 < stop
        mask = element(_MASKS, 2 + 2 * both)
        total = add_pair(total, a, b, load_lanes(entries, entry, 2), mask, quads)
        weight += (element(entries, entry) >> 16) + (element(entries, entry + 1) >> 16) * both
        entry += 2
    return pair_sums(total, weight, quads)


@pasted
def add_chain(
    total: Any,
    panel: Array,
    entries: Array,
    entry: int,
    stop: int,
    lanes: int,
    quads: int,
    floats: Array,
    is_arranged: bool,
) -> Any:
    """An arranged panel's values count `LIFT` times."""
    while entry < stop:
        row = load_lanes(panel, _offset(entries, entry, lanes), lanes)
        weight = array_at(entries.ctypes.data + 4 * entry, floats)[1]
        if is_arranged:
            total = multiply_add(weight, converted(lifted(row, quads), floats), total)
        else:
            total = multiply_add(weight, converted(row, floats), total)
        entry += item_bytes(floats) // 2
    return total
