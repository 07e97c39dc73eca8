"""A private job's two loops over the entries. Each takes a shard one decoded piece at a time."""

from typing import Any

import numpy as np

from farspan.kernels.jit import Array, check_output, element, frozen, inlined, kernel
from farspan.kernels.lanes import maximum
from farspan.kernels.products import Piece
from farspan.kernels.vectors import FLOAT64, converted, load_lanes, prefetch, store

WEIGHTS = 4  # of each item, in `add_weighted_sizes`
_AHEAD = 16  # entries, whose items' data are fetched early
_CACHED_COLUMNS = 1 << 15  # a piece with more needs that


def add_signed_sums(piece: Piece, rows: Array, items: Array, most: int, sums: Array) -> None:
    """Add the positive and the negative values' sizes to the int64 sums (all columns, 2).

    Each is first multiplied by its factors among those of the `rows` and of any `items`, then cut
    to `most`, and rounded down.
    """
    own = sums[piece.first :][: piece.columns]
    check_output("sums", own, (piece.columns, 2), np.dtype(np.int64))
    assert len(rows) == len(piece.indptr) - 1 and len(items) in (0, len(sums))
    factors = frozen(rows, np.float64), frozen(items[piece.first :][: piece.columns], np.float32)
    _add_signed_sums(*map(frozen, piece[2:]), *factors, float(most), own)


def add_weighted_sizes(piece: Piece, weights: Array, sizes: Array) -> None:
    """Take a piece into its rows' sums of squares and largest magnitudes, under each weight.

    The items' float32 `weights` are (all columns, WEIGHTS), and `sizes` is (rows, 2 * WEIGHTS).
    A row is summed in the order of its columns, so the pieces' bounds make no difference.
    """
    own = frozen(weights[piece.first :][: piece.columns])
    check_output("weights", own, (piece.columns, WEIGHTS), np.dtype(np.float32))
    check_output("sizes", sizes, (len(piece.indptr) - 1, 2 * WEIGHTS), np.dtype(np.float64))
    _add_weighted_sizes(*map(frozen, piece[2:]), own, sizes)


def add_ranges(piece: Piece, weights: Array, ranges: Array) -> None:
    """The same, for sums of cubes and smallest magnitudes above 0, under the first weight."""
    own = frozen(weights[piece.first :][: piece.columns])
    check_output("weights", own, (piece.columns, WEIGHTS), np.dtype(np.float32))
    check_output("ranges", ranges, (len(piece.indptr) - 1, 2), np.dtype(np.float64))
    _add_ranges(*map(frozen, piece[2:]), own, ranges)


@inlined
def _value(codes: Array, table: Array, entry: int) -> Any:
    code = element(codes, entry)
    return element(table, code) if len(table) else np.float64(code)


@inlined
def _fetch_ahead(by_item: Array, items: Array, entry: int) -> None:
    if len(by_item) > _CACHED_COLUMNS:
        prefetch(by_item, by_item.shape[1] * element(items, min(entry + _AHEAD, len(items) - 1)))


@kernel
def _add_signed_sums(
    indptr: Array,
    items: Array,
    codes: Array,
    table: Array,
    row_factors: Array,
    item_factors: Array,
    most: float,
    sums: Array,
) -> None:
    for row, factor in enumerate(row_factors):
        for entry in range(indptr[row], indptr[row + 1]):
            _fetch_ahead(sums, items, entry)
            value, item = _value(codes, table, entry), np.uint64(element(items, entry))
            if len(item_factors):
                value *= item_factors[item]
            sums[item, np.uint64(value < 0)] += np.int64(min(abs(value) * factor, most))


@kernel
def _add_weighted_sizes(
    indptr: Array, items: Array, codes: Array, table: Array, weights: Array, sizes: Array
) -> None:
    for row in range(len(sizes)):
        at = 2 * WEIGHTS * row
        squares, peaks = load_lanes(sizes, at, WEIGHTS), load_lanes(sizes, at + WEIGHTS, WEIGHTS)
        for entry in range(indptr[row], indptr[row + 1]):
            _fetch_ahead(weights, items, entry)
            own = load_lanes(weights, WEIGHTS * element(items, entry), WEIGHTS)
            values = converted(own, FLOAT64) * abs(_value(codes, table, entry))
            squares, peaks = squares + values * values, maximum(peaks, values)
        store(sizes, at, squares)
        store(sizes, at + WEIGHTS, peaks)


@kernel
def _add_ranges(
    indptr: Array, items: Array, codes: Array, table: Array, weights: Array, ranges: Array
) -> None:
    for row in range(len(ranges)):
        cubes, least = ranges[row, 0], ranges[row, 1]
        for entry in range(indptr[row], indptr[row + 1]):
            _fetch_ahead(weights, items, entry)
            value = abs(_value(codes, table, entry)) * weights[np.uint64(element(items, entry)), 0]
            cubes, least = cubes + value * value * value, min(least, value if value else np.inf)
        ranges[row, 0], ranges[row, 1] = cubes, least
