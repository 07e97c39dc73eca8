"""The form that every reader produces: a stream of entries that remember where they stood."""

from collections.abc import Callable, Collection, Iterator, Mapping, Sequence
from dataclasses import dataclass
from typing import Any, Literal, NamedTuple, TypeAlias

import numpy as np
import pyarrow as pa
from numpy.typing import NDArray

from farspan.errors import BadInput
from farspan.rows.texts import offsets_of

CHUNK_ENTRIES = 2**20

Where: TypeAlias = Callable[[int], str]
"""Names the file and the line of an entry, given its position in a chunk."""


@dataclass(frozen=True)
class Entries:
    """A chunk of a source. A row may go on in any other chunk."""

    keys: pa.Array  # text or integers: one per entry, or, with `indptr`, one per row
    items: pa.Array  # text or integers, one per entry
    values: NDArray[Any]
    where: Where
    done: float  # the share of the source that has been read
    indptr: NDArray[Any] | None = None  # where each row's entries start, and the last one's end
    days: NDArray[np.datetime64] | None = None  # one per entry, if a column of days was named


class Heading(NamedTuple):
    """What a table's reading rests on, to compare with the other files of its load."""

    names: tuple[str, ...]  # of the columns in the file
    places: tuple[int | None, ...]  # of the user, the item and any value; None if a folder gives it
    by_order: bool  # neither an option nor a known name says which are the user and the item
    header: Literal["none", "unproven", "sure"] = "sure"  # a line of data could be an unproven one


@dataclass(frozen=True)
class Source:
    """A file or a matrix, which can be read any number of times.

    A table has row keys, and items that may be names. The rows of the other kinds are numbered
    from 0. A matrix numbers its columns from 0, and svmlight does not say from where.
    """

    name: str
    kind: Literal["table", "matrix", "svmlight"]
    read: Callable[[], Iterator[Entries]]
    columns: int | None = None  # the width, if the source states one
    reading: str = ""  # how it is read, in words for the user
    roles: tuple[str, ...] = ()  # a table's columns for the user, the item and perhaps the value
    heading: Heading | None = None
    partitions: Sequence[Mapping[str, str | None]] = ()  # the values of each that it spans
    identity: object = None  # of its file or table, and of the ids or value that folders add
    beside_empty: str = ""  # says which folder or file of its load may be empty by mistake
    of_empty_task: bool = False  # a part of no bytes, as a job leaves that writes no headers
    # Why files of its load may lack lines, though they may be sound. Reading them adds to this.
    doubts: Collection[str] = ()
    syntax_given: bool = False  # options say which of its marks are text
    verbatim: bool = False  # its ids are taken as they are written
    maybe_spent: bool = False  # a stream without rows, as one is that has been read before
    counts_from_0: bool = False  # an svmlight file's size line says so, unless an option does
    size_bytes: int = 0  # of its file
    listed: bool = False  # as in `File`
    checks_itself: bool = False  # its format would show a cut
    alone: bool = False  # it is its load's only file or table, and is not named like one part
    stated_whole: bool = False  # its caller says that its load lacks no file
    small: bool = False  # it has a few chunks at most, and is worth a thread of its own


def row_runs(indptr: NDArray[Any], size: int) -> Iterator[tuple[NDArray[Any], NDArray[Any]]]:
    """For each chunk of a CSR matrix's entries, the rows that have some, and its own indptr."""
    for start in range(0, int(indptr[-1]), size):
        stop = min(start + size, int(indptr[-1]))
        first, last = np.searchsorted(indptr, [start, stop - 1], side="right") - 1
        lengths = np.diff(np.clip(indptr[first : last + 2], start, stop))
        yield first + np.flatnonzero(lengths), offsets_of(lengths[lengths > 0])


def joined(chunks: Sequence[Entries]) -> Entries:
    """Chunks of tables, with the same types, as one."""
    if len(chunks) == 1:
        return chunks[0]
    starts = np.cumsum([0, *(len(chunk.values) for chunk in chunks)])
    wheres = [chunk.where for chunk in chunks]

    def where(entry: int) -> str:
        at = int(starts.searchsorted(entry, "right")) - 1
        return wheres[at](entry - int(starts[at]))

    keys, items = ([getattr(chunk, name) for chunk in chunks] for name in ("keys", "items"))
    values = np.concatenate([chunk.values for chunk in chunks])
    return Entries(pa.concat_arrays(keys), pa.concat_arrays(items), values, where, chunks[-1].done)


def matrix_source(name: str, columns: int, read: Callable[[], Iterator[Entries]]) -> Source:
    return Source(name, "matrix", read, columns, f"a matrix of {columns:,} columns")


def reject(wrong: NDArray[np.bool_], where: Where, cause: Callable[[int], str]) -> None:
    """Raise BadInput for the first entry that is wrong, if there is one."""
    if wrong.any():
        first = int(wrong.argmax())
        raise BadInput(f"{where(first)}: {cause(first)}")


def check_present(column: pa.Array, role: str, where: Where) -> None:
    if column.null_count:
        missing = column.is_null().to_numpy(zero_copy_only=False)
        reject(missing, where, lambda _: f"the {role} is missing")


def convert(array: pa.Array, to: pa.DataType, where: Where, what: str, hint: str = "") -> pa.Array:
    """Cast to a number type, or raise BadInput for the first value that does not fit."""
    exact = pa.types.is_integer(to)
    try:
        return array.cast(to, safe=exact)
    except pa.ArrowInvalid:
        start, stop = 0, len(array)
    while stop - start > 1:
        middle = (start + stop) // 2
        try:
            array[start:middle].cast(to, safe=exact)
            start = middle
        except pa.ArrowInvalid:
            stop = middle
    kind = "a whole number" if exact else "a number"
    raise BadInput(f"{where(start)}: the {what} {array[start].as_py()!r:.80} is not {kind}{hint}")


def empty_rows(count: int, name: str) -> Iterator[Entries]:
    """Rows 0 to `count` with no entries, so that every row of a matrix counts."""
    nothing = np.zeros(0, np.int32)
    for start in range(0, count, CHUNK_ENTRIES):
        keys = pa.array(np.arange(start, min(start + CHUNK_ENTRIES, count)))
        yield Entries(
            keys, pa.array(nothing), nothing, lambda _: name, 1.0, np.zeros(len(keys) + 1, int)
        )


def check_position(numbers: NDArray[Any], first: int, count: int, what: str, where: Where) -> None:
    """Raise BadInput unless every number is one of the `count` from `first` on."""
    last = first + count - 1
    if not len(numbers) or first <= int(numbers.min()) <= int(numbers.max()) <= last:
        return
    reject(
        (numbers < first) | (numbers > last),
        where,
        lambda i: f"{what} {numbers[i]} is out of range; it must be from {first} to {last}",
    )
