"""Matrix Market files, streamed: coordinate or array; real, integer or pattern; any symmetry."""

from collections.abc import Iterator
from dataclasses import dataclass
from functools import partial
from typing import Any

import numpy as np
import pyarrow as pa
from numpy.typing import NDArray

from farspan.errors import BadInput
from farspan.inputs.entries import (
    Entries,
    Source,
    Where,
    check_position,
    convert,
    empty_rows,
    matrix_source,
    reject,
)
from farspan.inputs.files import File
from farspan.inputs.lines import LineBlock, on_lines, read_blocks, split_words
from farspan.inputs.options import ReadOptions
from farspan.inputs.threads import map_ahead

HEAD_CHARACTERS = 2**20
FIELDS = ("real", "double", "integer", "unsigned-integer", "pattern")
MIRROR_SIGNS = {"general": 0, "symmetric": 1, "hermitian": 1, "skew-symmetric": -1}
BOTH_SIDES = "a symmetric matrix stores one triangle, but this has both; call it general"


@dataclass(frozen=True)
class _Header:
    lines: int
    rows: int
    columns: int
    entries: int
    words: int  # on each line: 1 in an array, 2 in a pattern, else 3
    mirror_sign: int  # of the entry across the diagonal; 0 if none is implied


def open_matrix_market(file: File, options: ReadOptions) -> Source:
    header = _read_header(file, options.encoding)
    read = partial(_read, file, options.encoding, header)
    return matrix_source(file.name, header.columns, read)


def _read_header(file: File, encoding: str) -> _Header:
    head = next(read_blocks(file, encoding, HEAD_CHARACTERS), None)
    lines = head.text.split("\n") if head else [""]
    match lines[0].lower().lstrip("% ").split():
        case ["matrixmarket", "matrix", "coordinate" | "array" as layout, field, symmetry] if (
            field in FIELDS and symmetry in MIRROR_SIGNS
        ):
            sign = MIRROR_SIGNS[symmetry]
        case _:
            raise BadInput(
                f"{file}, line 1: expected a real, integer or pattern matrix's banner, such as "
                f"'%%MatrixMarket matrix coordinate real general', not {lines[0]!r:.80}"
            )
    at = next((i for i, line in enumerate(lines) if line.partition("%")[0].strip()), 0)
    words = lines[at].split()
    if len(words) != (2 if layout == "array" else 3) or not all(map(str.isdecimal, words)):
        raise BadInput(f"{file}, line {at + 1}: expected the matrix's size, not {lines[at]!r:.80}")
    rows, columns, *entries = map(int, words)
    if sign and rows != columns:
        raise BadInput(f"{file}, line {at + 1}: a {symmetry} matrix cannot be {rows} x {columns}")
    if layout == "array":
        stored = rows * (rows + sign) // 2 if sign else rows * columns
        return _Header(at + 1, rows, columns, stored, 1, sign)
    return _Header(at + 1, rows, columns, entries[0], 2 if field == "pattern" else 3, sign)


def _read(file: File, encoding: str, header: _Header) -> Iterator[Entries]:
    seen, side = 0, 0
    blocks = read_blocks(file, encoding, skip_lines=header.lines)
    for numbers, where, done in map_ahead(partial(_parse, header), blocks):
        if header.words == 1:
            numbers[:0] = _array_positions(header, seen + np.arange(len(numbers[0])))
        rows, columns, values = numbers
        check_position(rows, 1, header.rows, "row", where)
        check_position(columns, 1, header.columns, "column", where)
        entries = Entries(pa.array(rows - 1), pa.array(columns - 1), values, where, done)
        seen += len(entries.values)
        yield entries
        if header.mirror_sign:
            sides = np.sign(rows - columns)
            side = side or next(iter(sides[sides != 0]), 0)
            reject(sides * side < 0, where, lambda _: BOTH_SIDES)
            yield _mirror(entries, header.mirror_sign)
    if seen != header.entries:
        raise BadInput(
            f"{file}, line {header.lines}: it promises {header.entries} entries, "
            f"but the file has {seen}"
        )
    yield from empty_rows(header.rows, file.name)


def _parse(header: _Header, block: LineBlock) -> tuple[list[NDArray[Any]], Where, float]:
    """The rows, columns and values of a block. An array has only values."""
    words, lines = split_words(block, "%")
    counts = np.bincount(lines)
    reject(
        (counts != 0) & (counts != header.words),
        block.place,
        lambda line: f"expected {header.words} numbers, not {counts[line]}",
    )
    where = on_lines(block, lines[:: header.words])

    def column(position: int, to: pa.DataType, what: str) -> Any:
        texts = words.take(np.arange(position, len(words), header.words))
        return convert(texts, to, where, what).to_numpy()

    numbers = []
    if header.words > 1:
        numbers += [column(0, pa.int64(), "row"), column(1, pa.int64(), "column")]
    if header.words == 2:
        numbers.append(np.ones(len(numbers[0]), np.float32))
    else:
        numbers.append(column(header.words - 1, pa.float64(), "value"))
    return numbers, where, block.done


def _array_positions(header: _Header, places: NDArray[Any]) -> tuple[NDArray[Any], NDArray[Any]]:
    """Row and column, from 1, of an array's values. They run down each column's stored part."""
    columns = np.arange(header.columns)
    tops = columns + (header.mirror_sign < 0) if header.mirror_sign else np.zeros_like(columns)
    starts = np.cumsum(header.rows - tops) - (header.rows - tops)
    column = np.searchsorted(starts, places, side="right") - 1
    return tops[column] + places - starts[column] + 1, column + 1


def _mirror(entries: Entries, sign: int) -> Entries:
    off_diagonal = np.flatnonzero(entries.keys.to_numpy() != entries.items.to_numpy())
    return Entries(
        keys=entries.items.take(off_diagonal),
        items=entries.keys.take(off_diagonal),
        values=sign * entries.values[off_diagonal],
        where=lambda entry: entries.where(int(off_diagonal[entry])),
        done=entries.done,
    )
