"""Parquet files, Arrow files and Arrow tables, with a user, an item and perhaps a value a row."""

import sys
import uuid
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from contextlib import suppress
from dataclasses import replace
from typing import Any

import numpy as np
import pyarrow as pa
from numpy.typing import NDArray

from farspan.errors import BadInput
from farspan.inputs.changes import check_no_change
from farspan.inputs.choice import choose
from farspan.inputs.entries import (
    CHUNK_ENTRIES,
    Entries,
    Source,
    Where,
    check_present,
    convert,
    reject,
)
from farspan.inputs.files import File
from farspan.inputs.folders import not_plain
from farspan.inputs.options import ReadOptions
from farspan.inputs.partitions import Partition
from farspan.inputs.roles import ROLES, check_no_times, check_stored, pandas_index
from farspan.inputs.spelling import spellings_for
from farspan.inputs.threads import map_ahead
from farspan.stores import one_line

READ_BYTES = 2**20
ARROW, PARQUET = b"ARROW1", b"PAR1"  # each file starts and ends so
END_MARKERS = (b"\xff" * 4 + bytes(4), bytes(4))  # of an Arrow stream, now and before 2019
APPENDED = "more has been appended after its end; write each part to a file of its own"
# Keys in the footer of a table's own files, which may lie far from its log.
FOOTER_KEYS = {b"iceberg.schema": "an Iceberg table", b"hoodie_min_record_key": "a Hudi table"}

Batches = Callable[[list[str]], Iterable[tuple[pa.RecordBatch, float]]]
"""Streams the named columns, each time with the share of the table that has been read."""


def open_parquet(file: File, options: ReadOptions) -> Source:
    import pyarrow.parquet as pq

    def batches(columns: list[str]) -> Iterator[tuple[pa.RecordBatch, float]]:
        # With `pre_buffer`, Arrow keeps all that it has read of a file until it is closed.
        with file.open() as raw:
            parquet = pq.ParquetFile(
                raw,
                page_checksum_verification=True,
                pre_buffer=False,
                buffer_size=READ_BYTES,
                coerce_int96_timestamp_unit="us",  # in nanoseconds, the year 9999 wraps to 1816
            )
            footer_start = raw.size() - 8 - parquet.metadata.serialized_size
            _check_not_appended(raw, PARQUET, _end_of_pages(parquet.metadata), footer_start)
            seen = 0
            for batch in parquet.iter_batches(
                CHUNK_ENTRIES, columns=columns, use_threads=not small
            ):
                seen += len(batch)
                yield batch, seen / max(1, parquet.metadata.num_rows)

    with file.open() as raw:
        parquet = pq.ParquetFile(raw)
        schema = parquet.schema_arrow
    for key in FOOTER_KEYS.keys() & (parquet.metadata.metadata or {}):
        if b"ARROW:schema" not in parquet.metadata.metadata:  # else it is an export's copy
            raise not_plain(f"{file} is part of {FOOTER_KEYS[key]}")
    small = parquet.metadata.num_rows <= CHUNK_ENTRIES
    return open_batches(file.name, schema, batches, options, file.partitions, small=small)


def open_arrow(file: File, options: ReadOptions) -> Source:
    """Arrow's file format, also called Feather, or its stream format."""

    def reader(
        raw: pa.NativeFile,
    ) -> tuple[pa.Schema, Iterable[pa.RecordBatch], Callable[[int], float]]:
        if raw.read_at(len(ARROW), 0) == ARROW:
            indexed = pa.ipc.open_file(raw)
            count = indexed.num_record_batches
            return indexed.schema, map(indexed.get_batch, range(count)), lambda seen: seen / count
        raw.seek(0)
        stream = pa.ipc.open_stream(raw)
        return stream.schema, _to_the_end(stream, raw), lambda _: raw.tell() / raw.size()

    def batches(columns: list[str]) -> Iterator[tuple[pa.RecordBatch, float]]:
        with file.open() as raw:
            if raw.read_at(len(ARROW), 0) == ARROW:
                _check_not_appended(raw, ARROW, 0, raw.size())
            _, parts, done = reader(raw)
            for seen, batch in enumerate(parts, 1):
                yield batch, done(seen)

    with file.open() as raw:
        return open_batches(file.name, reader(raw)[0], batches, options, file.partitions)


def _to_the_end(
    stream: pa.ipc.RecordBatchStreamReader, raw: pa.NativeFile
) -> Iterator[pa.RecordBatch]:
    """Arrow stops without a word at a file's end, and also at an end marker with more behind it."""
    last = raw.tell()
    for batch in stream:
        last = raw.tell()
        yield batch
    if raw.tell() < raw.size():
        raise ValueError(APPENDED)
    if raw.read_at(min(raw.size() - last, 9), last) not in END_MARKERS:
        raise ValueError("it has no end marker, so it is unfinished; its writer must close it")


def _end_of_pages(metadata: Any) -> int:
    if not (metadata.num_row_groups and metadata.num_columns):
        return 0
    last = metadata.row_group(metadata.num_row_groups - 1).column(metadata.num_columns - 1)
    return int((last.dictionary_page_offset or last.data_page_offset) + last.total_compressed_size)


def _check_not_appended(raw: pa.NativeFile, magic: bytes, start: int, stop: int) -> None:
    """The footer of a file that was appended to another points into the first, which may fit it."""
    for at in range(start, stop, 8 * READ_BYTES):
        if 2 * magic in raw.read_at(min(8 * READ_BYTES + 2 * len(magic), stop - at), at):
            raise ValueError(APPENDED)


def open_frame(frame: Any, options: ReadOptions, name: str = "the table") -> Source:
    """An Arrow table, or a data frame or series with the Arrow interface."""
    if hasattr(type(frame), "to_frame"):  # such as what `groupby(...).size()` gives
        frame = frame.to_frame(frame.name or "value")
    is_pandas = isinstance(frame, getattr(sys.modules.get("pandas"), "DataFrame", ()))
    try:
        table, unreadable = _from_pandas(frame) if is_pandas else (_as_table(frame), {})
    except TypeError as error:
        raise BadInput(
            f"{name} cannot be read: {error}. It needs plain columns for the user, the item and "
            "the value. With a sparse column for each item, pass frame.sparse.to_coo()"
        ) from None

    def batches(columns: list[str]) -> Iterator[tuple[pa.RecordBatch, float]]:
        for at, cause in unreadable.items():
            if (label := table.schema.names[at]) in columns:
                raise BadInput(
                    f"{name}: the column {label!r} cannot be read: {cause}; give it one type"
                )
        return ((batch, 1.0) for batch in table.to_batches())

    source = open_batches(name, table.schema, batches, options, {})
    return replace(source, maybe_spent=not (len(table) or hasattr(frame, "__len__")))


def _as_table(frame: Any) -> pa.Table:
    """`pa.table` exports even a table again, and pyarrow 21 then crashes on some text views."""
    return frame if isinstance(frame, pa.Table) else pa.table(frame)


def _from_pandas(frame: Any) -> tuple[pa.Table, dict[int, str]]:
    """A table with gaps for the columns whose objects have no one type, and why, by position."""

    def table(frame: Any) -> pa.Table:
        if frame.index.name is None:
            return pa.table(frame)
        return pa.Table.from_pandas(frame, preserve_index=True)  # even a range becomes a column

    with suppress(pa.ArrowException, OverflowError):
        return table(frame), {}
    frame, causes = frame.copy(deep=False), {}
    for at in (at for at, kind in enumerate(frame.dtypes) if kind.kind == "O"):
        try:
            pa.array(frame.iloc[:, at], from_pandas=True)
        except (pa.ArrowException, OverflowError) as error:
            causes[at] = one_line(error)
            frame.isetitem(at, None)
    return table(frame), causes


def open_batches(
    name: str,
    schema: pa.Schema,
    batches: Batches,
    options: ReadOptions,
    partitions: Mapping[str, Partition],
    idle: Sequence[str] = (),
    small: bool = False,
) -> Source:
    """Any typed table. The columns named in `idle` get no role unless an option gives them one.

    A `small` one is one chunk.
    """
    index, ranges = pandas_index(schema)
    names = [*schema.names, *ranges]
    times = [field.name for field in schema if _is_moment(field.type)]
    choice = choose(
        name,
        names,
        options,
        partitions,
        index=[names.index(column) for column in index],
        idle=[names.index(column) for column in [*times, *idle]],
    )
    chosen = [names[at] for at in choice.stored]
    dated = [names[at] for at in range(len(names)) if at == choice.day]
    if twice := [column for column in [*chosen, *dated] if names.count(column) > 1]:
        raise BadInput(f"{name} has several columns named {twice[0]!r}")
    check_stored(name, [*chosen, *dated], ranges)
    markers = [
        column
        for column in choice.markers.values()
        if schema.names.count(column) == 1 and not pa.types.is_nested(schema.field(column).type)
    ]
    for column in [*chosen, *dated]:
        _check_type(name, schema.field(column))
    spellings = spellings_for(options)

    def chunk(numbered: tuple[int, tuple[pa.Table, float]]) -> Entries:
        start, (table, done) = numbered[0] * CHUNK_ENTRIES, numbered[1]

        def column(label: str) -> pa.Array:
            table[label].validate(full=True)  # Arrow's readers trust a file's offsets and UTF-8
            parts = [_plain(part, f"{name}, column {label!r}") for part in table[label].chunks]
            return parts[0] if len(parts) == 1 else pa.concat_arrays(parts)

        def where(entry: int) -> str:
            return f"{name}, row {start + 1 + entry}"

        for label in markers:
            check_no_change(label, column(label), where)
        entries = table_entries(choice.columns(list(map(column, chosen)), len(table)), where, done)
        check_no_times(name, choice.names, entries.values, options)
        for spelling, ids in zip(spellings, (entries.keys, entries.items), strict=False):
            if pa.types.is_large_string(ids.type):
                spelling.check(ids, entries.where)
        days = choice.days(lambda at: _decoded(table[names[at]]), len(table), where)
        return replace(entries, days=days)

    def read() -> Iterator[Entries]:
        stored = [*dict.fromkeys([*chosen, *markers, *dated])]
        parts = ((batch.select(stored), done) for batch, done in batches(stored))
        yield from map_ahead(chunk, enumerate(_regroup(parts)), alone=small)

    return Source(
        name, "table", read, reading=choice.describe(), roles=choice.names, heading=choice.heading
    )


def _is_moment(kind: pa.DataType) -> bool:
    return bool(pa.types.is_timestamp(kind) or pa.types.is_date(kind))


def _check_type(name: str, field: pa.Field) -> None:
    if pa.types.is_nested(getattr(field.type, "storage_type", field.type)):
        raise BadInput(
            f"{name}: the column {field.name!r} holds lists or vectors, not text or numbers; "
            "explode it into one line for each user, item and value"
        )


def _decoded(column: pa.ChunkedArray) -> pa.Array:
    """Categories as their values. Arrow can neither take nor merge the views that polars writes."""
    if not pa.types.is_dictionary(column.type):
        return column.combine_chunks()
    kind = column.type.value_type
    kind = pa.large_string() if pa.types.is_string_view(kind) else kind
    return pa.concat_arrays(
        [each.dictionary.cast(kind).take(each.indices) for each in column.chunks]
    )


def _plain(column: pa.Array, place: str) -> pa.Array:
    """Categories as their values, and UUIDs and bytes as text."""
    kind = column.type
    if pa.types.is_dictionary(kind):
        return _plain(column.dictionary, place).take(column.indices)
    if kind == pa.uuid():
        encoded = column.storage.dictionary_encode()
        texts = [str(uuid.UUID(bytes=raw)) for raw in encoded.dictionary.to_pylist()]
        return pa.array(texts, pa.large_string()).take(encoded.indices)
    types = pa.types
    if any(
        f(kind) for f in (types.is_integer, types.is_floating, types.is_decimal, types.is_boolean)
    ):
        return column
    if types.is_duration(kind):
        raise BadInput(f"{place} holds durations; convert them to numbers in the unit you want")
    try:
        return column.cast(pa.large_string())
    except (pa.ArrowInvalid, pa.ArrowNotImplementedError) as error:
        raise BadInput(f"{place} must hold text or numbers, not {kind}: {error}") from None


def _regroup(batches: Iterable[tuple[pa.RecordBatch, float]]) -> Iterator[tuple[pa.Table, float]]:
    """Chunks of one size, whatever size of batch the writer chose."""
    held: list[pa.RecordBatch] = []
    rows = 0
    for batch, done in batches:
        held.append(batch)
        rows += len(batch)
        while rows >= CHUNK_ENTRIES:
            table = pa.Table.from_batches(held)
            yield table[:CHUNK_ENTRIES], done
            held, rows = table[CHUNK_ENTRIES:].to_batches(), rows - CHUNK_ENTRIES
    if rows:
        yield pa.Table.from_batches(held), 1.0


def table_entries(columns: Sequence[pa.Array], where: Where, done: float) -> Entries:
    """Entries from a column of users, one of items, and perhaps one of values."""
    for role, column in zip(ROLES, columns, strict=False):
        check_present(column, role, where)
    users, items, *given = columns
    if not given:
        values = np.ones(len(users), np.float32)
    elif given[0].type == pa.float32():
        values = given[0].to_numpy()
    elif pa.types.is_decimal(given[0].type):  # Arrow's direct cast is off in the last bit
        values = given[0].cast(pa.large_string()).cast(pa.float64()).to_numpy()
    else:
        values = convert(given[0], pa.float64(), where, "value").to_numpy()
    return Entries(_ids(users, "user", where), _ids(items, "item", where), values, where, done)


def _ids(column: pa.Array, role: str, where: Where) -> pa.Array:
    """Ids as text or integers. pandas turns a column of integers into floats at the first gap."""
    kind = column.type
    if pa.types.is_floating(kind):
        _check_not_rounded(column.to_numpy(), role, where)
    if pa.types.is_floating(kind) or (pa.types.is_decimal(kind) and kind.scale):
        return convert(column, pa.int64(), where, role)
    return column if pa.types.is_integer(kind) else column.cast(pa.large_string())


def _check_not_rounded(ids: NDArray[Any], role: str, where: Where) -> None:
    """Large ids that differ become the same float, and Arrow's safe cast accepts that."""
    reject(
        np.isfinite(ids) & (np.abs(ids) >= 2.0 ** (np.finfo(ids.dtype).nmant + 1)),
        where,
        lambda i: (
            f"the {role} {ids[i]} is too large for {ids.dtype}, which gives its neighbours the "
            "same value; export ids as integers or text"
        ),
    )
