"""A batch of keyed rows, and the form in which a client sends it."""

import struct
from collections.abc import Sequence
from typing import Any, Literal

import numpy as np
from numpy.typing import ArrayLike, NDArray

from farspan.errors import BadInput, TooLarge
from farspan.rows.texts import Texts, TextsLike, check_offsets
from farspan.specs import MAX_COLUMNS

Op = Literal["replace", "add", "erase"]
OPS: tuple[Op, ...] = ("replace", "add", "erase")

MAX_BATCH_BYTES = 64 * 2**20
MAX_BATCH_ROWS = 2**20
BATCH_ENTRIES = 2**21  # a good size for a loader's batches
MAX_VALUE = 1e30  # so that no sum of values can overflow

_MAGIC = b"FSRB"
_VERSION = 1
_HEADER = struct.Struct("<4sHBBQQQ")  # magic, version, op, value bytes, rows, entries, key bytes


class Batch:
    """Rows in CSR form, each with a key that means something at its own site only.

    `replace` sets each row, `add` adds the entries to it, and `erase` removes it. Entries may
    come in any order. Entries of the same key and column are summed, also across the rows of one
    batch. A row with no entries counts as a row. Values are kept as float32 if that loses nothing.
    """

    def __init__(
        self,
        keys: TextsLike,
        indptr: ArrayLike,
        indices: ArrayLike,
        values: ArrayLike,
        op: Op = "replace",
    ) -> None:
        if op not in OPS:
            raise BadInput(f"op is {op!r}; it must be one of {', '.join(OPS)}")
        self.op = op
        self.keys = Texts.of(keys)
        self.keys.check("row key")
        self.indptr = np.ascontiguousarray(_integers(indptr, "indptr"), np.int64)
        columns, numbers = _integers(indices, "indices"), np.asarray(values)
        if numbers.dtype.kind not in "biuf":
            raise BadInput(f"values must be real numbers, not {numbers.dtype}")
        if numbers.shape != columns.shape or len(self.indptr) != len(self.keys) + 1:
            raise BadInput(
                f"{len(self.keys)} keys, {len(self.indptr)} row boundaries, {len(columns)} indices "
                f"and values of shape {numbers.shape} do not form a CSR matrix"
            )
        check_offsets(self.indptr, len(columns), "indptr")
        if op == "erase" and len(columns):
            raise BadInput(f"an erase batch has keys only, but this has {len(columns)} entries")
        self._check_range(columns, 0, MAX_COLUMNS - 1, "column")
        self.indices: NDArray[np.int32] = np.ascontiguousarray(columns, np.int32)
        self._check_range(numbers, -MAX_VALUE, MAX_VALUE, "value")
        self.values = _narrowest(numbers)

    @classmethod
    def erasing(cls, keys: TextsLike) -> "Batch":
        """The batch that erases these rows."""
        texts = Texts.of(keys)
        return cls(texts, np.zeros(len(texts) + 1, np.int64), [], [], "erase")

    @classmethod
    def from_matrix(cls, keys: TextsLike, matrix: Any, op: Op = "replace") -> "Batch":
        """The rows of a scipy sparse matrix."""
        csr = matrix.tocsr()
        return cls(keys, csr.indptr, csr.indices, csr.data, op)

    @property
    def rows(self) -> int:
        return len(self.keys)

    @property
    def entries(self) -> int:
        return len(self.indices)

    def check_width(self, columns: int) -> None:
        """Raise BadInput if an entry lies outside a dataset of this width."""
        self._check_range(self.indices, 0, columns - 1, "column")

    def encode(self) -> bytes:
        """The body of a request that stores this batch."""
        arrays = (self.indptr, self.keys.offsets, self.values, self.indices, self.keys.data)
        _check_size(self.rows, _HEADER.size + sum(array.nbytes for array in arrays))
        sizes = (self.values.itemsize, self.rows, self.entries, len(self.keys.data))
        header = _HEADER.pack(_MAGIC, _VERSION, OPS.index(self.op), *sizes)
        return b"".join([header, *(array.data for array in arrays)])

    @classmethod
    def decode(cls, body: bytes | bytearray | memoryview) -> "Batch":
        """Check and read what `encode` wrote. The arrays share memory with `body`."""
        if len(body) < _HEADER.size or body[:4] != _MAGIC:
            raise BadInput(
                "the body is not a binary batch; JSON needs Content-Type: application/json"
            )
        _, version, op, value_bytes, rows, entries, key_bytes = _HEADER.unpack_from(body)
        if version != _VERSION:
            raise BadInput(f"the batch has format {version}; this node reads format {_VERSION}")
        if op >= len(OPS) or value_bytes not in (4, 8):
            raise BadInput(f"the batch has op {op} and values of {value_bytes} bytes")
        size = _HEADER.size + 16 * (rows + 1) + (4 + value_bytes) * entries + key_bytes
        if size != len(body):
            raise BadInput(f"the batch has {len(body)} bytes, but its header promises {size}")
        _check_size(rows, size)
        indptr, offsets, values, indices, data = _split(
            memoryview(body)[_HEADER.size :],
            ["<i8", "<i8", f"<f{value_bytes}", "<i4", "u1"],
            [rows + 1, rows + 1, entries, entries, key_bytes],
        )
        return cls(Texts(offsets, data), indptr, indices, values, OPS[op])

    def _check_range(self, array: NDArray[Any], low: float, high: float, what: str) -> None:
        if not len(array) or low <= float(array.min()) <= float(array.max()) <= high:
            return
        exact = array.astype(np.float64)
        entry = int(np.argmin((exact >= low) & (exact <= high)))
        row = int(np.searchsorted(self.indptr, entry, side="right")) - 1
        raise BadInput(
            f"row {row} of the batch has {what} {array[entry]}; it must be from {low} to {high}"
        )


def _integers(array: ArrayLike, what: str) -> NDArray[Any]:
    integers = np.asarray(array)
    if integers.ndim != 1 or (len(integers) and integers.dtype.kind not in "iu"):
        raise BadInput(f"{what} must be a list of integers, not {integers.dtype} {integers.shape}")
    return integers


def _narrowest(values: NDArray[Any]) -> NDArray[np.floating[Any]]:
    narrow = np.ascontiguousarray(values, np.float32)
    if values.dtype == np.float32 or np.array_equal(narrow, values):
        return narrow
    return np.ascontiguousarray(values, np.float64)


def _check_size(rows: int, size_bytes: int) -> None:
    if rows > MAX_BATCH_ROWS or size_bytes > MAX_BATCH_BYTES:
        raise TooLarge(
            f"the batch has {rows} rows in {size_bytes} bytes; "
            f"the limits are {MAX_BATCH_ROWS} rows and {MAX_BATCH_BYTES} bytes"
        )


def _split(body: memoryview, dtypes: Sequence[str], counts: Sequence[int]) -> list[NDArray[Any]]:
    arrays = []
    for dtype, count in zip(dtypes, counts, strict=True):
        arrays.append(np.frombuffer(body, dtype, count))
        body = body[arrays[-1].nbytes :]
    return arrays
