"""Per-column counts, sums and spreads of entries, a strip at a time so that they stay cached."""

from typing import NamedTuple

import numpy as np

from farspan.kernels.jit import Array, check_output, element, frozen, kernel
from farspan.kernels.vectors import append


class Tally(NamedTuple):
    """Moments of the stored entries of some columns. `spread` is about their own mean."""

    entries: Array
    total: Array
    spread: Array


def by_strip(
    indices: Array, values: Array, columns: int, strip_width: int
) -> tuple[Array, Array, Array]:
    """Where each strip starts, then the entries' columns within their strip, and their values.

    The entries of a strip keep their order. `strip_width` is a power of two.
    """
    _check(indices, values, columns)
    starts = np.zeros(-(-columns // strip_width) + 2, np.int64)
    items, moved = np.empty(len(indices), np.uint16), np.empty(len(indices), values.dtype)
    bits = int(strip_width).bit_length() - 1
    _by_strip(frozen(indices, np.int32), frozen(values), bits, starts, items, moved)
    return starts[:-1], items, moved


def tally(items: Array, values: Array, width: int) -> Tally:
    """The moments of each of a strip's columns, summed in the order given."""
    _check(items, values, width)
    found = Tally(np.zeros(width, np.int64), np.zeros(width), np.zeros(width))
    _tally(frozen(items, np.uint16), frozen(values), np.empty(width), *found)
    return found


def add_powers(items: Array, values: Array, sums: Array) -> None:
    """Add int8 entries' counts, values and squares to their columns' int64 sums (width, 3)."""
    _check(items, values, len(sums))
    check_output("sums", sums, (len(sums), 3), np.dtype(np.int64))
    _add_powers(frozen(items, np.uint16), frozen(values, np.int8), sums)


def _check(indices: Array, values: Array, columns: int) -> None:
    if len(indices) != len(values) or indices.min(initial=0) < 0:
        raise ValueError(f"{len(values)} values need as many columns, none of them negative")
    if len(indices) and indices.max() >= columns:
        raise ValueError(f"column {indices.max()} is outside 0 to {columns - 1}")


@kernel
def _by_strip(
    indices: Array, values: Array, bits: int, starts: Array, items: Array, moved: Array
) -> None:
    counts, places = starts[2:], starts[1:]
    for column in indices:
        counts[np.uint32(column >> bits)] += 1
    for strip in range(1, len(counts)):
        counts[strip] += counts[strip - 1]
    for entry, column in enumerate(indices):
        own = np.uint32(column >> bits)
        place = np.uint64(places[own])
        places[own] += 1
        append(items, place, column & (1 << bits) - 1)
        append(moved, place, element(values, entry))


@kernel
def _tally(
    items: Array, values: Array, mean: Array, count: Array, total: Array, spread: Array
) -> None:
    for entry, item in enumerate(items):
        count[item] += 1
        total[item] += element(values, entry)
    for item in range(len(mean)):
        mean[item] = total[item] / max(count[item], 1)
    for entry, item in enumerate(items):
        off = element(values, entry) - mean[item]
        spread[item] += off * off


@kernel
def _add_powers(items: Array, values: Array, sums: Array) -> None:
    for entry, item in enumerate(items):
        value = np.int64(element(values, entry))
        sums[item, 0] += 1
        sums[item, 1] += value
        sums[item, 2] += value * value
