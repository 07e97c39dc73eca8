"""Each column's count, sum and spread: of a shard, of a site, and of the federation."""

from collections.abc import Mapping, Sequence
from itertools import pairwise

import numpy as np

from farspan.arrays import Array
from farspan.codec.exact import pack
from farspan.dataflow.messages import Message
from farspan.dataflow.site import Arrays
from farspan.kernels.tally import Tally, add_powers, by_strip, tally

UNUSED = -(2**15)  # the level of a column that does not vary
OFF_CENTRE = 16  # a column's squared mean over its variance, past which it is centred explicitly
_LOOSE_ENTRIES = 4  # for each column, up to which a shard's entries take less room than its sums


def _small_integers(values: Array) -> Array | None:
    if values.strides == (0,) and len(values):
        return np.ones(len(values), np.int8) if values[0] == 1 else None
    small = values.clip(-127, 127).astype(np.int8)
    return small if np.array_equal(small, values) else None


def shard_part(indices: Array, values: Array, columns: int, strip_width: int) -> Arrays:
    """What the moments need of a shard: its entries by strip if they are few, or else their sums.

    That is (where strips start, columns within the strip, values, sums (columns, 3)). Small
    integers come as int8, and their sums are those of `add_powers`. Others' are a `Tally`.
    """
    small = _small_integers(values)
    starts, items, values = by_strip(
        indices, values if small is None else small, columns, strip_width
    )
    if len(items) <= _LOOSE_ENTRIES * columns:
        return starts, items, values, np.empty((0, 3))
    whole = np.zeros((columns, 3), np.float64 if small is None else np.int64)
    for strip, (start, stop) in enumerate(pairwise(starts)):
        own = whole[strip * strip_width :][:strip_width]
        if small is None:
            own.T[:] = tally(items[start:stop], values[start:stop], len(own))
        else:
            add_powers(items[start:stop], values[start:stop], own)
    whole = whole if small is None else _narrowest(whole)
    return np.zeros_like(starts), items[:0].copy(), values[:0].copy(), whole


def _narrowest(integers: Array) -> Array:
    return integers.astype(np.min_scalar_type(-1 - abs(integers).max(initial=0)))


def strip_part(parts: Mapping[int, Arrays], strip: int, span: slice) -> Arrays:
    """One strip of a node's shards' parts.

    Integers add up in any order, so their sums come first. Then come the other shards, as
    (shard, entries, columns of tally) and their arrays.
    """
    powers = np.zeros((span.stop - span.start, 3), np.int64)
    sizes, fields, loose = [], [], []
    for shard, (starts, items, values, whole) in parts.items():
        part = slice(*starts[strip : strip + 2].tolist())
        if values.dtype != np.int8:
            fields.append((items[part], values[part], whole[span]))
            sizes.append((shard, part.stop - part.start, len(whole[span])))
        elif len(whole):
            powers += whole[span]
        else:
            loose.append((items[part], values[part]))
    if loose:
        all_items, all_values = map(np.concatenate, zip(*loose, strict=True))
        add_powers(all_items, all_values, powers)
    rest = [np.array(sizes), *map(np.concatenate, zip(*fields, strict=True))] if sizes else []
    return [_narrowest(powers), *rest]


def site_tally(parts: Sequence[Arrays]) -> Tally:
    """Add up every node's `strip_part`, in the order of the shards wherever those are."""
    powers: Array = np.array([part[0] for part in parts], np.int64).sum(axis=0)
    count, total, squares = powers.T
    total = total.astype(np.float64)
    tallies = [Tally(count, total, np.maximum(squares - total * (total / count.clip(1)), 0))]
    shards = {}
    for sizes, items, values, whole in (part[1:] for part in parts if len(part) > 1):
        entry = column = 0
        for shard, entries, columns in sizes.tolist():
            part, own = slice(entry, entry + entries), whole[column : column + columns]
            shards[shard] = items[part], values[part], own
            entry, column = part.stop, column + columns
    if shards:
        all_items, all_values, wholes = zip(*map(shards.get, sorted(shards)), strict=True)
        tallies.append(tally(np.concatenate(all_items), np.concatenate(all_values), len(count)))
        tallies += [Tally(*whole.T) for whole in wholes if len(whole)]
    return _merge(tallies)


def _merge(parts: Sequence[Tally]) -> Tally:
    """Add up tallies of the same columns, in the order given."""
    if len(parts) == 1:
        return parts[0]
    count, total, spread = np.zeros((3, len(parts[0].total)))
    for part in parts:
        count += part.entries
        total += part.total
    mean = total / np.maximum(count, 1)
    for part in parts:
        off = part.total / np.maximum(part.entries, 1) - mean
        spread += part.spread + part.entries * off * off
    return Tally(count.astype(np.int64), total, spread)


def _shorten(x: Array) -> Array:
    """Keep 28 bits of each float64's mantissa. Counts lose nothing, and the rest packs smaller."""
    shortened: Array = ((x.view(np.int64) + (1 << 23)) & -(1 << 24)).view(np.float64)
    return shortened


def pack_tally(own: Tally, size: Array, counts_only: bool) -> bytes:
    """One site's moments of one strip, with its (rows, entries, is private, wants masks)."""
    zeros = np.zeros(len(own.entries))
    total, spread = (zeros, zeros) if counts_only else (own.total, _shorten(own.spread))
    return pack(size, own.entries, total, spread)


def unpack_tally(message: Message, items: int) -> tuple[Array, Tally]:
    """The inverse of `pack_tally`."""
    size, *fields = message.arrays(("i8", 4), ("i8", items), ("f8", items), ("f8", items))
    return size, Tally(*fields)


def pool(messages: Sequence[Message], items: int) -> tuple[Array, Tally]:
    """Every site's size, and their joint tally of one strip."""
    sizes, tallies = zip(*(unpack_tally(message, items) for message in messages), strict=True)
    return np.array(sizes), _merge(tallies)


def pack_mean(sizes: Array, joint: Tally, centre: bool) -> bytes:
    """What every site needs to know about one strip. A spread is at most 2 ** (its level / 2)."""
    (rows, entries, *policies), (count, total, spread) = sizes.sum(axis=0), joint
    square = total * (total / np.maximum(count, 1))
    spread = spread + square * (1 - count / max(rows, 1) if centre else 1)
    if not centre:
        total = np.zeros_like(total)
    spread[spread <= 1e-26 * square] = 0  # a constant column, but for the rounding of its mean
    fraction, exponent = np.frexp(spread)
    level = np.where(spread > 0, 2 * exponent - (fraction < 0.7071), UNUSED).astype(np.int16)
    full = total * (total / max(rows, 1)) > OFF_CENTRE * spread
    smallest = sizes[sizes[:, 1] > 0, 0].min(initial=rows)
    return pack(
        np.array([rows, entries, smallest, *policies]),
        np.array([spread.sum()]),
        np.where(full, total, _shorten(total)),
        level,
        np.flatnonzero(full).astype(np.uint16),
        count,
    )


def unpack_mean(message: Message, items: int) -> list[Array]:
    """The arrays of `pack_mean`."""
    full = "u2", range(items + 1)
    return message.arrays(("i8", 5), ("f8", 1), ("f8", items), ("i2", items), full, ("i8", items))
