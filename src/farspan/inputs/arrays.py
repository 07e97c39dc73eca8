"""Matrices in memory, npy files, and scipy's npz files, which are streamed.

No scipy routine sees a file's indices: those routines trust them, and a bad one corrupts memory.
"""

import math
import zipfile
from collections.abc import Callable, Iterator
from functools import partial
from tokenize import TokenError
from typing import Any, TypeAlias

import numpy as np
import pyarrow as pa
from numpy.typing import NDArray

from farspan.errors import BadInput
from farspan.inputs.entries import (
    CHUNK_ENTRIES,
    Entries,
    Source,
    check_position,
    empty_rows,
    matrix_source,
    row_runs,
)
from farspan.inputs.files import File
from farspan.inputs.options import ReadOptions
from farspan.inputs.threads import read_ahead
from farspan.rows.texts import check_offsets

Array: TypeAlias = NDArray[Any]
Pieces: TypeAlias = Callable[[str], Iterator[Array]]
"""Streams one of a sparse matrix's arrays, by scipy's name for it, in chunks of equal size."""

LAYOUTS = ("csr", "csc", "coo")
# In a chunk. Each takes some 200 steps of numpy, after each of which a thread waits for the GIL.
SPARSE_ENTRIES = 4 * CHUNK_ENTRIES


def open_matrix(matrix: Any, name: str = "the matrix") -> Source:
    """A scipy sparse matrix or array in any layout, or a dense array."""
    if np.ma.is_masked(matrix):  # `asarray` would uncover what is under the mask
        raise BadInput(f"{name} has masked entries; give them a value, as with .filled(0)")
    if not hasattr(matrix, "tocoo"):
        array = np.asarray(matrix)
        if not array.ndim:
            raise BadInput(
                f"cannot load a {type(matrix).__name__}; give a path, a matrix or a data frame"
            )
        return _open_dense(name, array.shape, lambda start, stop: array[start:stop])
    if matrix.format not in LAYOUTS:
        matrix = matrix.tocoo()

    def pieces(member: str) -> Iterator[Array]:
        array = getattr(matrix, member)
        return (array[i : i + SPARSE_ENTRIES] for i in range(0, len(array), SPARSE_ENTRIES))

    shape = _check_shape(matrix.shape, name)
    read = partial(_read_sparse, name, matrix.format, shape, len(matrix.data), pieces)
    return matrix_source(name, shape[1], read)


def open_npy(file: File, options: ReadOptions) -> Source:
    with file.open() as raw:
        shape, by_column, dtype = _read_npy_header(raw)
        start_bytes, size_bytes = raw.tell(), raw.size()
    line_bytes = _check_shape(shape, file.name)[not by_column] * dtype.itemsize
    if size_bytes != start_bytes + math.prod(shape) * dtype.itemsize:
        raise BadInput(f"{file} has {size_bytes} bytes, which is not one {shape} array of {dtype}")

    def lines(start: int, stop: int) -> Array:
        with file.open() as raw:
            data = raw.read_at((stop - start) * line_bytes, start_bytes + start * line_bytes)
        return np.frombuffer(data, dtype).reshape(stop - start, shape[not by_column])

    return _open_dense(file.name, shape, lines, by_column)


def open_npz(file: File, options: ReadOptions) -> Source:
    with file.open() as raw, zipfile.ZipFile(raw) as archive:
        if min((each.header_offset for each in archive.infolist()), default=0):
            raise BadInput(f"{file} was appended to another file; write each to a file of its own")
        members = {name.removesuffix(".npy") for name in archive.namelist()}
        if not {"format", "shape", "data"} <= members:
            raise BadInput(
                f"{file} holds {sorted(members)}, not a matrix from scipy.sparse.save_npz"
            )
        layout = np.load(archive.open("format.npy")).astype(str).item()
        shape = _check_shape(np.load(archive.open("shape.npy")), file.name)
        entries = math.prod(_read_npy_header(archive.open("data.npy"))[0])
    needed = {"row", "col"} if layout == "coo" else {"indices", "indptr"}
    if layout not in LAYOUTS or not needed <= members:
        raise BadInput(
            f"{file} is a {layout} matrix with the arrays {sorted(members)}; "
            "save it as CSR, CSC or COO: save_npz(path, matrix.tocsr())"
        )
    read = partial(
        _read_sparse,
        file.name,
        layout,
        shape,
        entries,
        lambda member: read_ahead(_npz_pieces(file, member)),
    )
    return matrix_source(file.name, shape[1], read)


def _check_shape(shape: Any, name: str) -> tuple[int, int]:
    if np.shape(shape) != (2,) or min(shape) < 0:
        raise BadInput(f"{name} has the shape {shape}; it must have rows and columns")
    return int(shape[0]), int(shape[1])


def _read_npy_header(file: Any) -> tuple[tuple[int, ...], bool, np.dtype[Any]]:
    """The shape, whether the array is stored column by column, and the type."""
    npy = np.lib.format
    read = (
        npy.read_array_header_1_0 if npy.read_magic(file) == (1, 0) else npy.read_array_header_2_0
    )
    try:
        return read(file)
    except (TokenError, SyntaxError, TypeError) as error:  # numpy parses the header as Python
        raise ValueError(f"its header is damaged: {error}") from None


def _npz_pieces(file: File, member: str) -> Iterator[Array]:
    with file.open() as raw, zipfile.ZipFile(raw) as archive, archive.open(f"{member}.npy") as npy:
        *_, dtype = _read_npy_header(npy)
        while data := npy.read(SPARSE_ENTRIES * dtype.itemsize):
            yield np.frombuffer(data, dtype)


def _read_sparse(
    name: str, layout: str, shape: tuple[int, int], entries: int, pieces: Pieces
) -> Iterator[Entries]:
    majors: Iterator[Array | tuple[Array, Array]]
    if layout == "coo":
        majors, minors = pieces("row"), pieces("col")
    else:
        indptr = np.concatenate([np.zeros(0, np.int64), *pieces("indptr")], dtype=np.int64)
        check_offsets(indptr, entries, f"{name}: indptr")
        if len(indptr) != shape[layout == "csc"] + 1:
            raise BadInput(f"{name}: indptr has {len(indptr)} values, but the shape is {shape}")
        majors, minors = row_runs(indptr, SPARSE_ENTRIES), pieces("indices")
    seen = 0
    for major, minor, values in zip(majors, minors, pieces("data"), strict=True):
        numbers, starts = major if isinstance(major, tuple) else (major, None)
        count = len(numbers) if starts is None else starts[-1]
        integers = numbers.dtype.kind in "iu" and minor.dtype.kind in "iu"
        if not (integers and count == len(minor) == len(values)):
            raise BadInput(f"{name}: it must have one integer row and column for each value")
        seen += len(values)
        if layout == "csc" and starts is not None:
            numbers, minor, starts = minor, np.repeat(numbers, np.diff(starts)), None
        yield _entries(name, shape, numbers, minor, values, seen / entries, starts)
    yield from empty_rows(shape[0], name)


def _open_dense(
    name: str, stated: tuple[int, ...], lines: Callable[[int, int], Array], by_column: bool = False
) -> Source:
    """`lines` gives a run of the rows, or with `by_column`, of the columns."""
    shape = _check_shape(stated, name)
    count, length = shape[by_column], shape[not by_column]

    def read() -> Iterator[Entries]:
        step = max(1, CHUNK_ENTRIES // max(1, length))
        for start in range(0, count, step):
            part = lines(start, min(start + step, count))
            major, minor = np.nonzero(part)
            rows, columns = (minor, start + major) if by_column else (start + major, minor)
            done = (start + len(part)) / count
            yield _entries(name, shape, rows, columns, part[major, minor], done)
        yield from empty_rows(shape[0], name)

    return matrix_source(name, shape[1], read)


def _entries(
    name: str,
    shape: tuple[int, int],
    rows: Array,
    columns: Array,
    values: Array,
    done: float,
    indptr: Array | None = None,
) -> Entries:
    def where(entry: int) -> str:
        row = entry if indptr is None else indptr.searchsorted(entry, "right") - 1
        return f"{name}, row {rows[row]}, column {columns[entry]}"

    if values.dtype.kind not in "biuf":
        raise BadInput(f"{name}: its values must be real numbers, not {values.dtype}")
    check_position(rows, 0, shape[0], "row", where)
    check_position(columns, 0, shape[1], "column", where)
    items = columns if columns.dtype == np.int32 else columns.astype(np.int64)
    return Entries(
        pa.array(np.asarray(rows, np.int64)), pa.array(items), values, where, done, indptr
    )
