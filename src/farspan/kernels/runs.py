"""The layout of a crowded shard: about a byte an entry, once for each product.

Either product adds rows of the dense side (sources) into rows of the result (targets). Sources
come in slabs of `SLAB`, and each target has a run of gaps for each slab. A gap is the distance
from the run's last source. In a run of bytes, `HOP` moves on without an entry, and also pads the
run to a multiple of `STEP`. Beside real values, gaps take two bytes and need neither.
"""

from collections.abc import Sequence
from typing import NamedTuple

import numpy as np

from farspan.kernels.jit import Array, element, frozen, inlined, kernel
from farspan.kernels.narrow import SLAB
from farspan.kernels.values import Values
from farspan.kernels.vectors import item_bytes, prefetch_to_l2

HOP, STEP = 255, 4
_LEAST_FILL, _LEAST_RUN = 0.002, 4


class Order(NamedTuple):
    starts: Array  # (slabs, blocks of targets) where a block's runs start, one after another
    lengths: Array  # (slabs, targets) uint16
    gaps: Array
    values: Array  # `Values.multiples`, beside the gaps, and 0 beside a hop


class Crowded(NamedTuple):
    shape: Array  # rows, columns, strip width, the longest run, `Values.largest`
    unit: Array  # (1,) float64, by which all values are multiplied
    by_row: Order  # in blocks of SLAB rows
    by_column: Order  # in blocks of SLAB columns, or in strips if those are narrower

    @classmethod
    def of(cls, arrays: Sequence[Array]) -> "Crowded":
        return cls(arrays[0], arrays[1], Order(*arrays[2:6]), Order(*arrays[6:]))


ARRAYS = 10


def suits(rows: int, columns: int, entries: int) -> bool:
    """Whether runs are long enough, and hops few enough, to beat the thin layout."""
    runs = max(rows * slabs_of(columns), columns * slabs_of(rows))
    return entries > max(_LEAST_FILL * rows * columns, _LEAST_RUN * runs)


def slabs_of(count: int) -> int:
    return -(-count // SLAB)


def lay_out(shape: Array, indptr: Array, indices: Array, shrunk: Values) -> list[Array]:
    rows, columns, width = shape.tolist()
    unit, largest, values = shrunk
    gap_type = np.uint16 if values.dtype.kind == "f" else np.uint8

    def room(sources: int, targets: int, block: int) -> Order:
        lengths = np.empty((slabs_of(sources), targets), np.uint16)
        size = len(indices) + (sources * targets // HOP + STEP * lengths.size)
        starts = np.empty((len(lengths), -(-targets // block)), np.int64)
        own_values = np.empty(size if len(values) else 0, values.dtype)
        return Order(starts, lengths, np.empty(size, gap_type), own_values)

    block = min(width, SLAB)
    orders = room(columns, rows, SLAB), room(rows, columns, block)
    scratch = np.empty((3, SLAB), np.int64), np.empty((2, SLAB), np.int32)
    csr = indptr, indices, frozen(values)
    malformed, *ends = _encode(csr, block, tuple(orders[0]), tuple(orders[1]), *scratch)
    if malformed >= 0:
        raise ValueError(f"row {malformed} does not hold ascending indices below {columns}")
    for order, end in zip(orders, ends, strict=True):
        order.gaps.resize(end, refcheck=False)
        order.values.resize(min(end, len(order.values)), refcheck=False)
    longest = max(order.lengths.max() for order in orders)
    return [np.r_[shape, longest, largest], np.array([unit], np.float64), *orders[0], *orders[1]]


@inlined
def _hops(gaps: Array, gap: int) -> int:
    return gap * 4113 >> 20 if item_bytes(gaps) == 1 else 0  # gap // HOP, up to SLAB


@inlined
def _padded(gaps: Array, length: int) -> int:
    return length + STEP - 1 & -STEP if item_bytes(gaps) == 1 else length


@inlined
def _clear(gaps: Array, values: Array, start: int, stop: int) -> None:
    gaps[start:stop] = HOP
    values[start:stop] = 0


@kernel
def _encode(
    csr: tuple[Array, Array, Array],
    block: int,
    by_row: tuple[Array, ...],
    by_column: tuple[Array, ...],
    of_rows: Array,
    of_columns: Array,
) -> tuple[int, int, int]:
    """Measure and then write each tile of SLAB rows and columns, in both orders.

    Returns the first malformed row or -1, and each order's length.
    """
    indptr, indices, values = csr
    row_starts, row_lengths, row_gaps, row_values = by_row
    column_starts, column_lengths, column_gaps, column_values = by_column
    cursors, stops, last, places = of_rows[0], of_rows[1], of_columns[0], of_columns[1]
    columns, weighted, row_end, column_end = column_lengths.shape[1], len(values) > 0, 0, 0
    for high in range(len(column_lengths)):
        top = high * SLAB
        rows = min(SLAB, len(indptr) - 1 - top)
        for row in range(rows):
            cursors[row] = indptr[top + row]
        for wide in range(len(row_lengths)):
            left = wide * SLAB
            right = min(left + SLAB, columns)
            row_starts[wide, high] = row_start = row_end
            last[:] = places[:] = 0
            for row in range(rows):
                later = cursors[min(row + 8, rows - 1)]
                for line in range(4):
                    prefetch_to_l2(indices, later + 16 * line)
                entry, stop, previous, length = cursors[row], indptr[top + row + 1], -1, 0
                while entry < stop and element(indices, entry) < right:
                    column = element(indices, entry) - left
                    if column <= previous:
                        return top + row, 0, 0
                    length += _hops(row_gaps, column - max(previous, 0)) + 1
                    own = np.uint64(column)
                    places[own] += _hops(row_gaps, row - last[own]) + 1
                    last[own], previous = row, column
                    entry += 1
                if right == columns and entry < stop:
                    return top + row, 0, 0
                stops[row] = entry
                row_lengths[wide, top + row] = length = _padded(row_gaps, length)
                row_end += length

            column_start = column_end
            for column in range(right - left):
                if column & block - 1 == 0:
                    column_starts[high, (left + column) // block] = column_end
                column_lengths[high, left + column] = length = _padded(row_gaps, places[column])
                places[column], last[column] = column_end - column_start, 0
                column_end += length
            _clear(row_gaps, row_values, row_start, row_end)
            _clear(column_gaps, column_values, column_start, column_end)

            for row in range(rows):
                if weighted:
                    for line in range(4):
                        prefetch_to_l2(values, cursors[min(row + 8, rows - 1)] + 16 * line)
                place, previous = row_start, 0
                for entry in range(cursors[row], stops[row]):
                    column = element(indices, entry) - left
                    own, hops = np.uint64(column), _hops(row_gaps, column - previous)
                    place += hops
                    row_gaps[np.uint64(place)] = column - previous - HOP * hops
                    gap = row - last[own]
                    hops = _hops(row_gaps, gap)
                    other = places[own] + hops
                    column_gaps[np.uint64(column_start + other)] = gap - HOP * hops
                    if weighted:
                        row_values[np.uint64(place)] = value = element(values, entry)
                        column_values[np.uint64(column_start + other)] = value
                    places[own], last[own], previous = other + 1, row, column
                    place += 1
                cursors[row] = stops[row]
                row_start += row_lengths[wide, top + row]
    return -1, row_end, column_end
