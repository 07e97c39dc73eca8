"""Codes the rounded rows by rANS: each row's class, then its runs, a vector at a time.

The stream is 16-bit words: what the coder states take in as they run low, and then the states.
Vectors of states take turns, so that the CPU can overlap them, and the row classes have one more
state. The encoder goes backwards, as ANS needs.
"""

from typing import Any

import numpy as np

from farspan.codec.ans import (
    BITS,
    BYTES,
    CLASS_SLOT_BITS,
    FIRST_BITS,
    FIRST_SLOT,
    GAP,
    INVERSE,
    LAST_SLOT,
    LEVEL,
    NUMBERS,
    SIZES,
    SMALL_LEVEL,
    WIDE,
    Tables,
)
from farspan.codec.contexts import CLASSES, context_of
from farspan.codec.header import Header
from farspan.codec.shuffles import (
    BYTE_INDEX,
    NO_BYTE,
    byte_at,
    count_lanes,
    expand,
    int_at,
    store_reversed,
)
from farspan.codec.steps import AHEAD
from farspan.codec.tokens import SLOT_BITS, SLOTS, TOKENS
from farspan.codec.trellis import next_state, size_of
from farspan.kernels.jit import Array, aligned, brief, element, frozen, inlined, kernel
from farspan.kernels.lanes import (
    LANES,
    bits_of,
    from_bits,
    lane_max,
    lane_numbers,
    maximum,
    minimum,
    repeated,
    to_float,
    to_int,
    where,
)
from farspan.kernels.vectors import load, load_first, prefetch, store, store_first

_WORD_BITS, _STATE_BITS = 16, 31
_LOW = 1 << _STATE_BITS - _WORD_BITS  # the least state, and the one that the encoder begins with
_MOST_TURNS = 8
_VALUES_PER_TURN = 2**15  # a vector of states costs about 48 bytes
_INFINITY_BITS = 0x7F800000
_FEW_RUNS = 3  # up to which one loop does all stages
# What the decoder keeps for each run: its steps, the first token of each lane's grid, its trellis
# states, and what the last stage found.
_STEP, _GRID, _PATH, _FOUND, _RUN = range(0, 5 * LANES, LANES)


def most_words(n: int, m: int) -> int:
    """That the stream of an n x m matrix can take."""
    return 2 * (_MOST_TURNS * LANES + 1) + n * (2 * m + 1)


def _states(header: Header) -> Array:
    """A power of two of vectors, and then the state of the row classes."""
    values = 4 * int(np.square(header.class_weights[1:]).sum()) * len(header.codes)  # about
    turns = min(1 << max(values // _VALUES_PER_TURN, 1).bit_length() - 1, _MOST_TURNS)
    return aligned(turns * LANES + 1, np.int32)


def write(
    words: Array, rows: Array, classes: Array, item_scale: Array, header: Header, tables: Tables
) -> Array:
    """The uint16 stream. `words` are as `trace` leaves them, and a vector past them is read."""
    n, m = len(item_scale), len(header.codes)
    states, stream = _states(header), np.empty(most_words(len(rows), m) + n + LANES, np.uint16)
    states[:] = _LOW
    model = header.starts, header.offsets, tables.numbers, tables.class_starts
    end, turn = _write(words, rows, classes, item_scale, *model, states, stream)
    in_order = np.concatenate([states[turn:-1], states[:turn], states[-1:]])
    return np.concatenate([stream[:end][::-1], in_order.view(np.uint16)])


def read(
    data: memoryview,
    header: Header,
    tables: Tables,
    steps: Array,
    item_scale: Array,
    out: Array,
    add: bool,
) -> bool:
    """Fill `out`, or add to it. Returns False if `data` is not the stream of a finite matrix."""
    states = _states(header)
    if len(data) % 2 or len(data) < states.nbytes:
        return False
    stream, end = frozen(np.frombuffer(data, np.uint16)), (len(data) - states.nbytes) // 2
    states[:] = stream[end:].view(np.int32)
    runs = aligned(len(header.offsets) * _RUN, np.int32)
    contexts = np.empty((CLASSES, len(header.offsets)), np.uint8)
    _begin_runs(header.starts, header.offsets, steps.view(np.int32), runs, contexts)
    model = header.starts, contexts, *tables, runs, states
    return bool(_read(stream, end, *model, item_scale, out, add) and (states == _LOW).all())


@inlined
def _shed(stream: Array, end: int, state: Any, full: Any) -> tuple[Any, int]:
    """The full lanes give up a word."""
    store_reversed(stream, end, state, full)
    return where(full, state >> _WORD_BITS, state), end + count_lanes(full)


@inlined
def _refill(stream: Array, at: int, state: Any) -> tuple[Any, int]:
    """The low lanes take in a word. A wrong stream may run out, but nothing past it is read."""
    low = state < _LOW
    taken = expand(stream, min(at, len(stream) - LANES), low)
    return where(low, state << _WORD_BITS | taken, state), at + count_lanes(low)


@inlined
def _quotient(number: Any, divisor: Any, inverse: Any) -> Any:
    """Exact, for a quotient below 2 ** 23 and a divisor up to 256."""
    rough = to_int(to_float(number) * inverse) - 2
    return rough + to_int((to_float(number - rough * divisor) + 0.5) * inverse)


@inlined
def _put_run(
    stream: Array, end: int, state: Any, word: Any, real: Any, numbers: Array, table: int
) -> tuple[Any, int]:
    level, token = word >> 2, word << 2 & TOKENS
    token = where(level < int_at(numbers, table + LEVEL + 4, token), token, token + 4)
    token = where(level < int_at(numbers, table + LEVEL + 2, token), token, token + 2)
    token = where(level < int_at(numbers, table + LEVEL + 1, token), token, token + 1)
    sizes = where(real, int_at(numbers, table + SIZES, token), 0)
    plain = where(real, (level - int_at(numbers, table + LEVEL, token)) << 1 | word & 1, 0)
    bits, gap = sizes >> 16, sizes >> 8 & SLOTS - 1
    if count_lanes(bits > FIRST_BITS):
        later = maximum(bits - FIRST_BITS, 0)
        state, end = _shed(stream, end, state, state >> (_STATE_BITS - later) > 0)
        state = state << later | plain >> FIRST_BITS
        bits, plain = minimum(bits, FIRST_BITS), plain & (1 << FIRST_BITS) - 1
    full = (state >> (_STATE_BITS - SLOT_BITS - bits)) + gap > SLOTS - 1
    state, end = _shed(stream, end, state, full)
    state, inverse = state << bits | plain, from_bits(int_at(numbers, table + INVERSE, token))
    inverse = where(real, inverse, 0)
    return state + _quotient(state, SLOTS - gap, inverse) * gap + (sizes & SLOTS - 1), end


@kernel
def _write(
    words: Array,
    rows: Array,
    classes: Array,
    item_scale: Array,
    starts: Array,
    offsets: Array,
    numbers: Array,
    class_starts: Array,
    states: Array,
    stream: Array,
) -> tuple[int, int]:
    """Returns the number of words, which are in reverse, and where the first states are."""
    end, turn, index, width, row_state = 0, 0, len(rows) - 1, words.shape[1], _LOW
    for row in range(len(item_scale) - 1, -1, -1):
        if not element(item_scale, row) > 0:
            continue
        row_class = 0
        if index >= 0 and element(rows, index) == row:
            row_class = element(classes, index)
            for run in range(len(offsets) - 1, -1, -1):
                table = context_of(row_class, element(offsets, run)) * NUMBERS
                at, turn = index * width + element(starts, run), turn - LANES & len(states) - 2
                real = lane_numbers(0) < element(starts, run + 1) - element(starts, run)
                prefetch(words, at - 4 * width)
                state, word = load(states, turn, 64), load(words, at, 64)
                state, end = _put_run(stream, end, state, word, real, numbers, table)
                store(states, turn, state)
            index -= 1
        first = element(class_starts, row_class)
        share = element(class_starts, row_class + 1) - first
        stream[np.uint64(end)], full = (
            row_state,
            row_state >> _STATE_BITS - CLASS_SLOT_BITS >= share,
        )
        end, row_state = end + full, row_state >> full * _WORD_BITS
        whole = np.int64(np.uint32(row_state) // np.uint32(share))
        row_state += whole * ((1 << CLASS_SLOT_BITS) - share) + first
    states[len(states) - 1] = row_state
    return end, turn


@brief
def _begin_runs(starts: Array, offsets: Array, steps: Array, runs: Array, contexts: Array) -> None:
    for run in range(len(starts) - 1):
        lanes, at = starts[run + 1] - starts[run], run * _RUN
        store(runs, at + _STEP, load_first(steps, starts[run], 64, lanes))
        store(runs, at + _GRID, where(lane_numbers(0) < lanes, BYTE_INDEX, NO_BYTE))
        store(runs, at + _PATH, repeated(0))
        for row_class in range(CLASSES):
            contexts[row_class, run] = context_of(row_class, offsets[run])


@inlined
def _find_tokens(runs: Array, run: int, state: Any, small: Array, context: int) -> Any:
    last, slot = context * BYTES + LAST_SLOT, state & SLOTS - 1
    token = load(runs, run * _RUN + _GRID, 64)
    token = where(slot > byte_at(small, last + 3, token), token + 4, token)
    token = where(slot > byte_at(small, last + 1, token), token + 2, token)
    return where(slot > byte_at(small, last, token), token + 1, token)


@inlined
def _take_run(
    stream: Array, at: int, state: Any, token: Any, small: Array, numbers: Array, context: int
) -> tuple[Any, int, Any]:
    """Returns the next state and place, and twice the levels plus the signs."""
    table = context * BYTES
    bits, first = byte_at(small, table + BITS, token), byte_at(small, table + SMALL_LEVEL, token)
    skipped = (state >> SLOT_BITS) * byte_at(small, table + GAP, token)
    state = state - byte_at(small, table + FIRST_SLOT, token) - skipped
    plain = state & (1 << bits) - 1
    state, at = _refill(stream, at, state >> bits)
    wide = first > WIDE - 1
    if count_lanes(wide):
        bits = int_at(numbers, context * NUMBERS + SIZES, token) >> 16
        later = where(wide, maximum(bits - FIRST_BITS, 0), 0)
        plain = plain | (state & (1 << later) - 1) << FIRST_BITS
        first = where(wide, int_at(numbers, context * NUMBERS + LEVEL, token), first)
        state, at = _refill(stream, at, state >> later)
    return state, at, first + first + plain


@inlined
def _emit(
    runs: Array, starts: Array, run: int, found: Any, scale: float, out: Array, row: int, add: bool
) -> Any:
    """Step along the trellis, and write the values. Returns the bits of their sizes."""
    own, place = run * _RUN, row * out.shape[1] + element(starts, run)
    path, step = load(runs, own + _PATH, 64), from_bits(load(runs, own + _STEP, 64))
    # The next grid does not depend on this level, so the next row need not wait for it.
    store(runs, own + _GRID, load(runs, own + _GRID, 64) ^ path << 2 & TOKENS)
    store(runs, own + _PATH, next_state(path, found >> 1))
    value = bits_of(size_of(found >> 1, path & 1) * step * scale)
    signed, lanes = from_bits(value | found << 31), element(starts, run + 1) - element(starts, run)
    prefetch(out, place + AHEAD)
    if not add and place + LANES <= out.size:
        store(out, place, signed)  # what spills past the run is written again
    elif add and lanes == LANES:
        store(out, place, signed + load(out, place, 64))
    else:
        store_first(
            out, place, signed + load_first(out, place, 64, lanes) if add else signed, lanes
        )
    return value & 0x7FFFFFFF


@kernel
def _read(
    stream: Array,
    end: int,
    starts: Array,
    contexts: Array,
    small: Array,
    numbers: Array,
    class_starts: Array,
    slot_classes: Array,
    runs: Array,
    states: Array,
    item_scale: Array,
    out: Array,
    add: bool,
) -> bool:
    """In wide rows each stage has its own loop, since a CPU overlaps only so many waiting steps."""
    at, turn, top, wrap = 0, 0, repeated(0), len(states) - 2
    count, turns = contexts.shape[1], len(states) // LANES
    row_state = int(states[len(states) - 1])
    for row in range(len(out)):
        scale, row_class = element(item_scale, row), 0
        if at > end:
            return False
        if scale > 0:
            slot = row_state & (1 << CLASS_SLOT_BITS) - 1
            row_class = int(element(slot_classes, slot))
            first = element(class_starts, row_class)
            share = element(class_starts, row_class + 1) - first
            row_state = share * (row_state >> CLASS_SLOT_BITS) + slot - first
            low = int(row_state < _LOW)
            row_state, at = row_state << low * _WORD_BITS | element(stream, at) * low, at + low
        if row_class == 0:
            if not add:
                out[row].fill(0)
            continue
        own, done = contexts[np.uint64(row_class)], 0
        if count <= _FEW_RUNS:
            for run in range(count):
                state, context = load(states, turn, 64), element(own, run)
                token = _find_tokens(runs, run, state, small, context)
                state, at, found = _take_run(stream, at, state, token, small, numbers, context)
                store(states, turn, state)
                turn = turn + LANES & wrap
                top = maximum(top, _emit(runs, starts, run, found, scale, out, row, add))
            continue
        while done < count:
            stop = min(done + turns, count)
            for run in range(done, stop):
                state = load(states, turn + (run - done) * LANES & wrap, 64)
                token = _find_tokens(runs, run, state, small, element(own, run))
                store(runs, run * _RUN + _FOUND, token)
            for run in range(done, stop):
                state, token = load(states, turn, 64), load(runs, run * _RUN + _FOUND, 64)
                context = element(own, run)
                state, at, found = _take_run(stream, at, state, token, small, numbers, context)
                store(states, turn, state)
                store(runs, run * _RUN + _FOUND, found)
                turn = turn + LANES & wrap
            done = stop
        for run in range(count):
            found = load(runs, run * _RUN + _FOUND, 64)
            top = maximum(top, _emit(runs, starts, run, found, scale, out, row, add))
    states[len(states) - 1] = row_state
    return bool(at == end and lane_max(top) < _INFINITY_BITS)
