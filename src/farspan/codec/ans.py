"""Tables for a range asymmetric numeral system (rANS). Both ends build them from the header.

A context's table has 16 entries, eight tokens for each grid, so it fits one register.
"""

from typing import NamedTuple

import numpy as np

from farspan.codec.contexts import CLASSES, CONTEXTS
from farspan.codec.header import Header
from farspan.codec.tokens import SLOTS, TOKENS
from farspan.kernels.jit import Array, brief, kernel, small_zeros

CLASS_SLOT_BITS = 11
FIRST_BITS = 7  # plain bits that a state can take along with their token
WIDE = 255  # the first level, as a byte, of a token that needs its int32 entries

# Where a context's bytes and its int32 numbers start. A token's gap is the slots that it lacks.
LAST_SLOT, FIRST_SLOT, GAP, BITS, SMALL_LEVEL, BYTES = range(0, 96, 16)
LEVEL, SIZES, INVERSE, NUMBERS = range(0, 64, 16)
_NO_LEVEL = 1 << 30


class Tables(NamedTuple):
    """`SIZES` are plain bits << 16 | gap << 8 | first slot, and `INVERSE` is float32 1 / slots."""

    small: Array  # uint8 (CONTEXTS * BYTES,)
    numbers: Array  # int32 (CONTEXTS * NUMBERS,)
    class_starts: Array  # (CLASSES + 1,)
    slot_classes: Array


def build(header: Header) -> Tables:
    """A table that the header leaves unused holds zeros."""
    small = small_zeros(np.uint8, CONTEXTS * BYTES)
    numbers = small_zeros(np.int32, CONTEXTS * NUMBERS)
    classes = small_zeros(np.int64, CLASSES + 1), small_zeros(np.uint8, 1 << CLASS_SLOT_BITS)
    _fill(header.extras, header.weights, header.class_weights, small, numbers, *classes)
    return Tables(small, numbers, *classes)


@kernel
def _share_slots(weights: Array, slots: int, shares: Array) -> bool:
    """Deal slots by squared weight, and one at least to any weight. False if there is none."""
    total = 0
    for weight in weights:
        total += weight * weight
    if total == 0:
        return False
    spare = slots
    for token, weight in enumerate(weights):
        shares[token] = max(1, (weight * weight * slots + total // 2) // total) if weight else 0
        spare -= shares[token]
    while spare:
        largest = 0
        for token in range(len(weights)):
            largest = token if shares[token] > shares[largest] else largest
        change = max(spare, -(shares[largest] // 2))
        shares[largest] += change
        spare -= change
    return True


@brief
def _fill(
    extras: Array,
    weights: Array,
    class_weights: Array,
    small: Array,
    numbers: Array,
    class_starts: Array,
    slot_classes: Array,
) -> None:
    shares = class_starts[1:]
    for table in range(len(weights)):
        if not _share_slots(weights[table], np.int64(SLOTS), shares):
            continue
        slot = level = 0
        own, wide = small[(table >> 1) * BYTES :], numbers[(table >> 1) * NUMBERS :]
        for token in range(TOKENS):
            at, share, extra = (table & 1) * TOKENS + token, shares[token], extras[table, token]
            bits, gap = extra + (level + extra > 0), SLOTS - max(share, 1)
            own[LAST_SLOT + at], own[FIRST_SLOT + at] = slot + share - 1, slot
            own[GAP + at], own[BITS + at] = gap, min(bits, FIRST_BITS)
            own[SMALL_LEVEL + at] = WIDE if bits > FIRST_BITS else min(level, WIDE)
            wide[LEVEL + at] = level if share else _NO_LEVEL
            wide[SIZES + at] = bits << 16 | gap << 8 | slot & SLOTS - 1
            wide[INVERSE + at] = np.float32(1 / max(share, 1)).view(np.int32)
            slot, level = slot + share, level + (1 << extra)
    if _share_slots(class_weights, len(slot_classes), shares):
        for row_class in range(CLASSES):
            class_starts[row_class + 1] += class_starts[row_class]
            for slot in range(class_starts[row_class], class_starts[row_class + 1]):
                slot_classes[slot] = row_class
