"""Rounds one strip of a matrix to a stated error, and codes it in few bits.

Equal input gives equal bytes on every CPU, and so does decoding. A payload is a version byte, a
CRC-32 of the shape and the rest, the header (`header`) and the rows (`stream`). One that stands
for all zeros ends after the CRC.
"""

import struct
import zlib

import numpy as np

from farspan.codec import ans, contexts, header, steps, stream, tokens, trellis
from farspan.errors import BadInput
from farspan.kernels.jit import Array, aligned, check_output, frozen, small_zeros
from farspan.kernels.lanes import LANES

FORMAT_VERSION = 2

_START = struct.Struct("<BI")  # version, checksum
_FINE_VALUES, _FINE_WIDTH = 2**18, 32  # from which more contexts repay their tables and classes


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

    rows, weights, peaks = (
        np.empty(n, np.int64),
        np.empty(n, np.float32),
        small_zeros(np.int32, width),
    )
    count, used = steps.survey(a, item_scale, rows, weights, peaks)
    if not peaks.view(np.float32).max(initial=0) < steps.LARGEST_VALUE:
        raise ValueError(f"a value over its item's scale is NaN or past {steps.LARGEST_VALUE:.1e}")
    if count == 0:
        return seal(b"", n, m)
    live, weights = rows[:count], weights[:count]
    codes = np.full((3, width), steps.UNIT_CODE, np.int32)
    words = aligned((count + 1) * width, np.int32).reshape(-1, width)
    for stride in max(1, count // steps.SAMPLE_ROWS), 1:
        steps.choose(
            a, live, weights, stride, peaks, error, codes, small_zeros(np.float32, 2, width)
        )
        costs = small_zeros(np.float32, width // LANES, trellis.STATES, LANES)
        rows, errors = live.copy(), small_zeros(np.float32, width)
        count = trellis.search(a, rows, weights, 1 / _steps(codes[0]), costs, words, errors)
        if stride == 1 or not steps.misled(errors, codes[0], peaks, error):
            break
    if count == 0:
        return seal(b"", n, m)
    words, root_sums = words[:count], np.empty(count, np.int32)
    roots = small_zeros(np.float32, width)
    trellis.trace(costs, small_zeros(np.int32, width), words, root_sums, roots)
    front = _model(words, root_sums, roots[:m], used - count)
    front.codes[:] = codes[0, :m]
    buffer = np.empty(header.most_bytes(m) + 8, np.uint8)
    head = buffer[: header.write(buffer, *front)]
    rest = stream.write(words, rows[:count], root_sums, item_scale, front, ans.build(front))
    return seal(b"".join([head.data, rest.data]), n, m)


def decode(
    payload: bytes, item_scale: Array, m: int, out: Array | None = None, add: bool = False
) -> Array:
    """The float32 (n, m) matrix that `payload` stands for, given the encoder's `item_scale`.

    It is written into `out`, if that is given, or with `add` it is added to `out`.
    """
    item_scale = frozen(item_scale, np.float32)
    n = len(item_scale)
    body = unseal(payload, n, m)
    if out is None:
        out, add = np.empty((n, m), np.float32), False
    check_output("out", out, (n, m), np.dtype(np.float32))
    if not body:
        if not add:
            out.fill(0)
        return out

    front = header.Header.blank(m)
    head = np.frombuffer(bytes(body[: header.most_bytes(m)]) + bytes(16), np.uint8)
    start, runs = header.read(head, *front)
    if runs and start <= len(body):
        front = front.with_runs(runs)
        model = front, ans.build(front), _steps(front.codes), item_scale
        if stream.read(body[start:], *model, out, add):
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


def _model(words: Array, root_sums: Array, roots: Array, dropped_rows: int) -> header.Header:
    """All of the header but its codes. Each row's sum of roots becomes its class."""
    m, tables = len(roots), 2 * contexts.CONTEXTS
    front = header.Header.blank(m)
    per_octave = 4 if len(words) * m >= _FINE_VALUES and m >= _FINE_WIDTH else 2
    front.class_weights[0] = dropped_rows
    contexts.classify(root_sums, m, per_octave, front.class_weights)
    front.class_weights[:] = (np.sqrt(front.class_weights).astype(np.int64) + 1) >> 1
    cut = per_octave, front.starts, front.offsets, np.empty((3, m + 1))
    front = front.with_runs(contexts.cut_runs(roots / len(words), *cut))

    tops = small_zeros(np.int32, contexts.CONTEXTS, LANES)
    counts = small_zeros(np.int64, tables * contexts.BINS)
    scratch = small_zeros(np.int32, LANES + contexts.CLASSES)
    contexts.count_levels(words, root_sums, front.starts, front.offsets, tops, counts, scratch)
    sums = np.empty((3, contexts.BINS + 1))
    tokens.choose(counts, (tops.max(axis=1) >> 2).repeat(2), front.extras, front.weights, sums)
    return front


def _checksum(body: bytes | memoryview, n: int, m: int) -> int:
    return zlib.crc32(body, zlib.crc32(struct.pack("<QQ", n, m)))


def _most_bytes(n: int, m: int) -> int:
    return header.most_bytes(m) + 2 * stream.most_words(n, m)


def _padded(m: int) -> int:
    return -(-m // LANES) * LANES


def _steps(codes: Array) -> Array:
    return (codes << steps.CODE_SHIFT).astype(np.int32).view(np.float32)
