"""Tables for a tabled asymmetric numeral system (tANS), one for each context.

A level is coded as a token and some plain bits. Levels below 8 are their own token. Larger ones
share two tokens an octave and send the rest plainly. Any level but 0 adds its sign.
A payload carries each context's token weights, and both ends build the same tables from those.
"""

import numpy as np

from farspan.codec.bits import bit_length
from farspan.kernels.jit import Array, inlined, kernel

SLOT_BITS = 10
SLOTS = 1 << SLOT_BITS
TOKENS = 42
TOKEN_BITS = 6
OWN_TOKENS = 8
ROW_CONTEXT = 60  # codes row classes, which have no plain bits; the contexts below it code levels
CONTEXTS = ROW_CONTEXT + 1

_SPREAD_STEP = SLOTS // 2 + SLOTS // 8 + 3  # odd, so it visits every slot


@inlined
def _plain_bits(context: int, token: int) -> int:
    if token == 0 or context == ROW_CONTEXT:
        return 0
    return 1 if token < OWN_TOKENS else (token >> 1) - 1


@kernel
def _share_slots(weights: Array, shares: Array, slot_tokens: Array) -> bool:
    """Deal a context's slots to its tokens by squared weight. False if the context is unused."""
    total = 0
    for token in range(TOKENS):
        total += weights[token] * weights[token]
    if total == 0:
        return False
    spare = SLOTS
    for token in range(TOKENS):
        fair = (weights[token] * weights[token] * SLOTS + total // 2) // total
        shares[token] = max(1, fair) if weights[token] else 0
        spare -= shares[token]
    while spare:
        largest = 0
        for token in range(TOKENS):
            largest = token if shares[token] > shares[largest] else largest
        change = max(spare, -(shares[largest] // 2))
        shares[largest] += change
        spare -= change
    slot = 0
    for token in range(TOKENS):
        for _ in range(shares[token]):
            slot_tokens[slot] = token
            slot = (slot + _SPREAD_STEP) & (SLOTS - 1)
    return True


@kernel
def build_encoder(weights: Array, scratch: Array, cells: Array, successors: Array) -> None:
    """Fill the encoder's tables. A state is a slot plus SLOTS.

    A cell is one token of one context. Its entry is: share << 21 | where its successors start in
    the context << 10 | most state bits to shed << 5 | plain bits.
    """
    shares, places, slot_tokens = scratch[0], scratch[1], scratch[2]
    for context in range(CONTEXTS):
        if not _share_slots(weights[context], shares, slot_tokens):
            continue
        place = 0
        for token in range(TOKENS):
            most = SLOT_BITS + 1 - bit_length(shares[token])
            sizes = most << 5 | _plain_bits(context, token)
            cells[context << TOKEN_BITS | token] = shares[token] << 21 | place << 10 | sizes
            places[token] = context * SLOTS + place
            place += shares[token]
        for slot in range(SLOTS):
            own = np.uint64(slot_tokens[slot])
            successors[np.uint64(places[own])] = SLOTS + slot
            places[own] += 1


@kernel
def build_decoder(weights: Array, scratch: Array, entries: Array) -> None:
    """Fill the decoder's table, which starts as zeros.

    A slot's entry is: first next slot << 22 | token << 16 | state bits << 8 | all bits to read.
    """
    shares, templates, slot_tokens = scratch[0], scratch[1], scratch[2]
    for context in range(CONTEXTS):
        if not _share_slots(weights[context], shares, slot_tokens):
            continue
        for token in range(TOKENS):
            templates[token] = token << 16 | _plain_bits(context, token)
        for slot in range(SLOTS):
            own = np.uint64(slot_tokens[slot])
            bits = SLOT_BITS + 1 - bit_length(shares[own])
            first = (shares[own] << bits) - SLOTS
            entries[context * SLOTS + slot] = (first << 22) + templates[own] + bits * 0x101
            shares[own] += 1
