"""Rounds one strip of a matrix to a stated error, and codes it in few bits.

Equal input gives equal bytes on every CPU, and so does decoding. A payload is a version byte, a
CRC-32 of the shape and the rest, the header (`header`) and the rows (`stream`). One that stands
for all zeros ends after the CRC.
"""

import struct
import zlib

import numpy as np

from farspan.codec import ans, header, steps, stream, trellis
from farspan.errors import BadInput
from farspan.kernels.jit import Array, aligned, check_output, frozen
from farspan.kernels.lanes import LANES

FORMAT_VERSION = 1

_START = struct.Struct("<BI")  # version, checksum
_SPARE_BYTES = 80  # for the coder states, and for reading a vector at a time


def encode(a: Array, item_scale: Array, error: Array) -> bytes:
    """Code `a` (n, m) so that column j of a / item_scale[:, None] is off by about error[j] in norm.

    Rows whose `item_scale` (n,) is 0 are left out, and rows of zeros stay zeros. An infinite error
    sends zeros. The finest step is about a millionth of a column's largest value.
    """
    a, item_scale = frozen(a, np.float32), frozen(item_scale, np.float32)
    error = frozen(error, np.float64)
    (n, m), width = a.shape, _padded(a.shape[1])
    if item_scale.shape != (n,) or error.shape != (m,) or not (error >= 0).all():
        raise ValueError(f"a {a.shape} matrix needs {n} item scales and {m} errors of 0 or more")

    rows, weights, peaks = np.empty(n, np.int64), np.empty(n, np.float32), np.zeros(width, np.int32)
    count = steps.survey(a, item_scale, rows, weights, peaks)
    if not peaks.view(np.float32).max(initial=0) < steps.LARGEST_VALUE:
        raise ValueError(f"a value over its item's scale is NaN or past {steps.LARGEST_VALUE:.1e}")
    if count == 0:
        return seal(b"", n, m)
    rows, weights = rows[:count], weights[:count]
    codes = np.full((3, width), steps.HIGHEST_CODE, np.int32)
    steps.choose(a, rows, weights, peaks, error, codes, np.empty((2, width), np.float32))

    costs = np.full((width // LANES, trellis.STATES, LANES), np.inf, np.float32)
    costs[:, 0] = 0
    words = aligned(count * width, np.int32).reshape(count, width)
    count = trellis.search(a, rows, weights, 1 / _steps(codes[0]), costs, words)
    if count == 0:
        return seal(b"", n, m)
    words, root_sums = words[:count], np.empty(count, np.int32)
    trellis.trace(costs, np.empty(width, np.int32), words, root_sums)
    return seal(_code(words, rows[:count], root_sums, codes[0, :m], item_scale), n, m)


def decode(
    payload: bytes, item_scale: Array, m: int, out: Array | None = None, add: bool = False
) -> Array:
    """The float32 (n, m) matrix that `payload` stands for, given the encoder's `item_scale`.

    It is written into `out`, if that is given, or with `add` it is added to `out`.
    """
    item_scale = frozen(item_scale, np.float32)
    n, width = len(item_scale), _padded(m)
    body = unseal(payload, n, m)
    if out is None:
        out, add = np.empty((n, m), np.float32), False
    check_output("out", out, (n, m), np.dtype(np.float32))
    if not body:
        if not add:
            out.fill(0)
        return out

    front = stream.MAX_SYMBOL_BYTES * (m + 1) + _SPARE_BYTES
    buffer = np.zeros(front + len(body) + _SPARE_BYTES, np.uint8)
    buffer[front:-_SPARE_BYTES] = body
    codes, weights = np.zeros(width, np.int32), np.zeros((ans.CONTEXTS, ans.TOKENS), np.int64)
    start = header.read(buffer, front, codes[:m], weights)
    end = 8 * (front + len(body) - 1) + body[-1].bit_length() - 1
    if 0 <= 8 * start <= end:
        entries = np.zeros(ans.CONTEXTS * ans.SLOTS, np.int32)
        ans.build_decoder(weights, np.empty((3, ans.SLOTS), np.int64), entries)
        model = _steps(codes), item_scale, np.ones(width, np.float32)
        if stream.read(buffer, start, end, entries, *model, np.zeros(width, np.int32), out, add):
            return out
    raise BadInput(f"a coded strip of {len(payload)} bytes holds no finite {n} x {m} matrix")


def seal(body: bytes | memoryview, n: int, m: int) -> bytes:
    """The payload around the coded `body` of an n x m matrix."""
    return _START.pack(FORMAT_VERSION, _checksum(body, n, m)) + body


def unseal(payload: bytes, n: int, m: int) -> memoryview:
    """The inverse of `seal`, which checks the payload's size, version and checksum."""
    if not _START.size <= len(payload) <= _START.size + _most_bytes(n, m):
        raise BadInput(f"a coded strip of {len(payload)} bytes cannot hold a {n} x {m} matrix")
    version, checksum = _START.unpack_from(payload)
    if version != FORMAT_VERSION:
        raise BadInput(f"a coded strip has format version {version}, not {FORMAT_VERSION}")
    body = memoryview(payload)[_START.size :]
    if checksum != _checksum(body, n, m):
        raise BadInput(f"a coded strip is damaged, or its matrix is not {n} x {m}")
    return body


def _code(
    words: Array, rows: Array, root_sums: Array, codes: Array, item_scale: Array
) -> memoryview:
    m, counts = len(codes), np.zeros((ans.CONTEXTS, 1 << ans.TOKEN_BITS), np.int64)
    stream.to_cells(words, root_sums, m, np.ones(words.shape[1], np.float32), counts.ravel())
    counts[ans.ROW_CONTEXT, 0] = np.count_nonzero(item_scale > 0) - len(rows)
    header.weigh(counts)
    cells = np.zeros(counts.size, np.int32)
    successors = np.empty(ans.CONTEXTS * ans.SLOTS, np.int32)
    ans.build_encoder(counts, np.empty((3, ans.SLOTS), np.int64), cells, successors)
    buffer = np.empty(_most_bytes(len(item_scale), m), np.uint8)
    start = header.write(buffer, codes, counts)
    tables = cells, successors, np.empty(2 * LANES, np.int32)
    end = stream.write(words, rows, root_sums, m, item_scale, *tables, buffer, start)
    return buffer[:end].data


def _checksum(body: bytes | memoryview, n: int, m: int) -> int:
    return zlib.crc32(body, zlib.crc32(struct.pack("<QQ", n, m)))


def _most_bytes(n: int, m: int) -> int:
    header_bytes = header.MAX_NUMBER_BYTES * (m + ans.CONTEXTS * (ans.TOKENS + 1))
    return header_bytes + stream.MAX_SYMBOL_BYTES * n * (m + 1) + _SPARE_BYTES


def _padded(m: int) -> int:
    return -(-m // LANES) * LANES


def _steps(codes: Array) -> Array:
    return (codes << steps.CODE_SHIFT).view(np.float32)
