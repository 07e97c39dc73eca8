"""Loads a history: a table whose lines are of several days. All commit at once."""

import mmap
from collections import defaultdict
from collections.abc import Callable, Iterator, Sequence
from dataclasses import replace
from datetime import UTC, date, datetime, timedelta
from functools import partial
from typing import Any

import numpy as np
import pyarrow as pa
from msgspec import Struct, structs

from farspan.client import loading, streams
from farspan.client.connection import Connection
from farspan.client.drops import Drops, check_drops, has_files
from farspan.client.loading import Loaded, OnProgress, Run, Skipped
from farspan.client.new_items import add_unknown_items
from farspan.client.rows import RowsClient
from farspan.errors import BadInput
from farspan.inputs.columns import Columns
from farspan.inputs.entries import Entries, Source, reject
from farspan.inputs.ids import as_texts, check_ids
from farspan.inputs.options import ReadOptions
from farspan.inputs.sources import open_sources, readings
from farspan.inputs.staging import Staged, checked_values, scratch_file
from farspan.rows.api import DayLines, HistoryRequest
from farspan.rows.batch import Op

LINES = pa.schema({"user": pa.large_string(), "item": pa.large_string(), "value": pa.float64()})


class History(Struct, frozen=True):
    """What the site now holds of a history."""

    dataset: str
    loads: list[Loaded]  # one for each day, oldest first
    expired_lines: int  # left out, since their days are before the window
    columns_added: int
    readings: list[str]
    seal_held: bool  # both as in `Loaded`
    waits_for_owner: str | None = None


def ingest_any(
    connection: Connection, dataset: str, data: Any, day_column: str | None = None, **options: Any
) -> Loaded | History:
    """A history if it has a `day_column`, and otherwise one load."""
    if day_column is not None:
        return ingest_history(connection, dataset, data, day_column=day_column, **options)
    return loading.ingest(connection, dataset, data, **options)


def ingest_history(
    connection: Connection,
    dataset: str,
    data: Any,
    *,
    day_column: str,
    op: Op | None = None,
    key_prefix: str = "",
    options: ReadOptions = ReadOptions(),  # noqa: B008
    on_reading: Callable[[str], None] = lambda reading: None,
    on_progress: OnProgress = loading.silent,
    **declared: Any,
) -> History:
    """Like `loading.ingest`, for tables whose `day_column` has each line's date or time.

    All days commit together, or none does. The site lists each under the id `load_id@DAY`.
    Lines of days that have left the window are counted, and left out.
    """
    run, rows = Run(op="replace" if op is None else op, **declared), RowsClient(connection)
    if run.day or run.as_of or run.op == "erase":
        raise BadInput("--day-column dates each line, so leave out --day, --as-of and --op erase")
    today, found = datetime.now(UTC).date(), rows.dataset(dataset)
    found.check_day(today, run.op)
    # A line is left out only if it is too old by this machine's clock, and for the site's jobs.
    first = min(today - timedelta(found.window_days or 0), rows.first_day(dataset))
    earlier = rows.loads(dataset, run.load_id) if run.correct else []
    if run.correct and op is None:
        if not earlier:
            loading.check_no_erasure(rows, dataset, run)
        run = loading.keep_op(run, earlier)
    if run.correct:
        run = structs.replace(run, seen_index=max((load.index for load in earlier), default=0))

    options = structs.replace(options, day_column=day_column)
    with streams.watching(found, data):
        sources = open_sources(data, options, full=run.full or run.correct)
        streams.check_not_spent(rows, found, sources, run.lasts)
        for reading in (chosen := readings(sources)):
            on_reading(reading)
        client, columns = loading.columns_for(connection, found, sources, options, run)
        days, expired = _split(sources, columns, first, today, partial(on_progress, "reading"))
        if run.correct and (doubt := loading.missing_rows(sources)):
            raise doubt
        if datetime.now(UTC).date() > today:
            first = max(first, rows.first_day(dataset))
        expired += sum(len(lines) for day in sorted(days) if day < first for lines in days.pop(day))
        if expired and not days:
            raise BadInput(f"every line is of a day before {first}, where dataset {dataset} begins")
        saved = _save(client, dataset, sources, days, first, columns, run, key_prefix, on_progress)
        return structs.replace(saved, expired_lines=saved.expired_lines + expired, readings=chosen)


def _save(
    client: RowsClient,
    dataset: str,
    sources: Sequence[Source],
    days: dict[date, list[pa.RecordBatch]],
    first: date,
    columns: Columns,
    run: Run,
    key_prefix: str,
    on_progress: OnProgress,
) -> History:
    def lines_of(day: date | None) -> Staged:
        """Sorted anew each time, so that only one day is in memory."""
        batches = days.get(day, []) if day else []
        read = partial(_entries, day, batches)
        source = Source(
            f"the lines of {day}", "table", read, verbatim=True
        )  # `_split` checked them
        return Staged([source], columns, run.op, key_prefix)

    declared_days, skipped, width = [], dict[date | None, Skipped](), 0
    for day in sorted(days):
        staged = lines_of(day)
        content, checksum, bounds = staged.content, staged.checksum, staged.bounds
        declared_days.append(DayLines(day=day, content=content, checksum=checksum, bounds=bounds))
        skipped[day], width = Skipped.of(staged), max(width, staged.width)
    request = HistoryRequest(
        op=run.op,
        columns=columns.count,
        id=run.load_id,
        correct=run.correct,
        full=run.full,
        seal=run.seal,
        replay=run.replay,
        index_base=lines_of(None).index_base,
        seen_index=run.seen_index,
        days=[each for each in declared_days if each.day in days],
        first_day=first,
        again=run.again,
        any_day=run.any_day,
    )
    trial = partial(client.begin_history, dataset, request, trial=True)
    unlike = loading.false_repeats(client, dataset, run, trial, lambda load: lines_of(load.day))
    request = structs.replace(request, unlike=unlike)
    drops = Drops(allowed=run.full or run.correct)
    counts = drops.allowed and has_files(sources)
    if counts or width > columns.count:  # new items stay for good
        trials = client.begin_history(dataset, request, trial=True)
        if counts:
            drops = check_drops(
                client, dataset, trials, lambda load: lines_of(load.day), sources, run.allow_drop
            )
    parts = ((day, lines_of(day)) for day in days)
    added = add_unknown_items(client, dataset, columns, width, parts, *run.replaced(days))
    if columns.held.size or added.waits_for_owner:
        skipped = {day: Skipped.of(lines_of(day)) for day in days}
    request = structs.replace(
        request, columns=client.dataset(dataset).columns, may_drop=drops.allowed
    )
    begun = client.begin_history(dataset, request)
    taken = {load.day for load in begun}  # midnight may have passed at the site since
    expired = sum(len(lines) for day in days.keys() - taken for lines in days[day])
    saved = loading.finish(client, dataset, begun, lambda load: lines_of(load.day), on_progress)
    loads = [
        loading.summary(dataset, before, load, skipped.get(load.day, Skipped({}, 0)))
        for before, load in zip(begun, saved, strict=True)
        if load.day in days or load.corrects
    ]
    loads = [structs.replace(each, dropped_rows=drops.by_day.get(each.day)) for each in loads]
    held = loading.is_held(client, dataset, run.seal)
    return History(dataset, loads, expired, added.columns, [], held, added.waits_for_owner)


def _split(
    sources: Sequence[Source],
    columns: Columns,
    first: date,
    today: date,
    on_progress: Callable[[float], None],
) -> tuple[dict[date, list[pa.RecordBatch]], int]:
    """Each day's lines, in a temporary file without a name, and the number before `first`."""
    numbers, expired, written = defaultdict[date, list[int]](list), 0, 0
    with scratch_file() as file:
        with pa.ipc.new_file(pa.PythonFile(file, "w"), LINES) as writer:
            for at, source in enumerate(sources):
                for entries in source.read():
                    lines, days = _checked(source, entries, columns, first, today)
                    expired += len(entries.keys) - len(days)
                    found, starts, counts = np.unique(days, return_index=True, return_counts=True)
                    for day, start, count in zip(found.tolist(), starts, counts, strict=True):
                        writer.write_batch(lines.slice(start, count))
                        numbers[day].append(written)
                        written += 1
                    on_progress((at + entries.done) / len(sources))
        file.flush()
        held = mmap.mmap(file.fileno(), 0, access=mmap.ACCESS_READ)
    reader = pa.ipc.open_file(pa.py_buffer(held))
    return {day: list(map(reader.get_batch, own)) for day, own in numbers.items()}, expired


def _checked(
    source: Source, entries: Entries, columns: Columns, first: date, today: date
) -> tuple[pa.RecordBatch, Any]:
    """The lines from `first` on, and their days, in order of day."""
    if (days := entries.days) is None:
        raise BadInput(f"{source.name} is not a table, so it has no column of days; pass --day")
    late = days > np.datetime64(today + timedelta(1))
    reject(late, entries.where, lambda i: f"the day {days[i]} is after tomorrow")
    kept = np.flatnonzero(days >= np.datetime64(first))
    users, items = (ids.take(kept) for ids in (entries.keys, entries.items))
    lines = replace(
        entries,
        keys=users.cast(pa.large_string()),
        items=items,
        values=entries.values[kept],
        where=lambda i: entries.where(int(kept[i])),
    )
    check_ids(as_texts(lines.keys), np.arange(len(kept)), "user", lines.where)
    checked_values(lines)
    columns.of(source, lines)
    order = np.argsort(days[kept], kind="stable")
    arrays = [lines.keys, items.cast(pa.large_string()), lines.values.astype(np.float64)]
    return pa.record_batch(arrays, LINES).take(order), days[kept][order]


def _entries(day: date | None, batches: Sequence[pa.RecordBatch]) -> Iterator[Entries]:
    for at, lines in enumerate(batches, 1):
        users, items, values = lines.columns
        yield Entries(users, items, values.to_numpy(), lambda _: f"day {day}", at / len(batches))
