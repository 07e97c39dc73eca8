"""Loads a history into a dataset with a window, as one load for each day that its lines are of."""

import mmap
import secrets
import tempfile
from collections import defaultdict
from collections.abc import Callable, Iterator, Sequence
from dataclasses import replace
from datetime import UTC, date, datetime, timedelta
from functools import partial
from typing import Any

import numpy as np
import pyarrow as pa
from msgspec import Struct, structs

from farspan.client import loading
from farspan.client.connection import Connection
from farspan.client.loading import Loaded, OnProgress, Run
from farspan.client.rows import RowsClient
from farspan.errors import BadInput, Conflict
from farspan.inputs.columns import Columns
from farspan.inputs.entries import Entries, Source, reject
from farspan.inputs.ids import as_texts, check_ids
from farspan.inputs.options import ReadOptions
from farspan.inputs.sources import open_sources, readings
from farspan.inputs.staging import Staged, checked_values
from farspan.rows.api import Load
from farspan.rows.batch import Op

LINES = pa.schema({"user": pa.large_string(), "item": pa.large_string(), "value": pa.float64()})


class History(Struct, frozen=True):
    """What the site now holds of a history."""

    dataset: str
    loads: list[Loaded]  # one for each day, oldest first
    expired_lines: int  # left out, since their days are before the window
    columns_added: int
    readings: list[str]
    seal_held: bool  # as in `Loaded`


def ingest_any(
    connection: Connection, dataset: str, data: Any, day_column: str | None = None, **options: Any
) -> Loaded | History:
    """A history if it has a `day_column`, and otherwise one load."""
    if day_column is not None:
        return ingest_history(connection, dataset, data, day_column=day_column, **options)
    if options.get("day") and (load_id := options.get("load_id")):
        days = _days_of(RowsClient(connection).loads(dataset), load_id)
        _check_one_form(days, load_id, "with --day-column")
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

    Every line is checked before any is sent. Then each day is a load, with the id `load_id@DAY`,
    and `seal` waits for all. Lines of days that have left the window are counted, and left out.
    """
    run, rows = Run(op="replace" if op is None else op, **declared), RowsClient(connection)
    if run.day or run.as_of or run.op == "erase":
        raise BadInput("--day-column dates each line, so leave out --day, --as-of and --op erase")
    today, found = datetime.now(UTC).date(), rows.dataset(dataset)
    found.check_day(today, run.op)
    first = today - timedelta(found.window_days or 0)
    earlier = _earlier_days(rows, dataset, run.load_id) if run.load_id else []
    seen = {load.day: load.index for load in earlier if load.day}
    if run.correct and op is None:
        run = loading.keep_op(run, earlier)

    options = structs.replace(options, day_column=day_column)
    sources = open_sources(data, options, full=run.full or run.correct)
    for reading in (chosen := readings(sources)):
        on_reading(reading)
    client, columns = loading.columns_for(connection, found, sources, options, run)
    days, expired = _split(sources, columns, first, today, partial(on_progress, "reading"))
    if expired and not days:
        raise BadInput(f"every line is of a day before {first}, where dataset {dataset} begins")
    if run.correct and (doubt := loading.missing_rows(sources)):
        raise doubt

    loads, added = list[Loaded](), 0
    order = sorted(days.keys() | {day for day in seen if day >= first})
    label = _Label(client, dataset, columns, structs.replace(run, day=max(order, default=None)))
    for day in order:
        own = structs.replace(
            run,
            day=day,
            load_id=run.load_id and f"{run.load_id}@{day}",
            full=run.full and day in days,
            seal=None,
            seen_index=seen.get(day, 0) if run.correct else None,
        )
        source = Source(f"the lines of {day}", "table", partial(_entries, day, days.get(day, [])))
        staged = Staged([source], columns, run.op, key_prefix)
        loading.try_out(client, dataset, staged, own)
        label.hold_for(staged, own)
        added = max(added, loading.add_unknown_items(client, dataset, columns, staged.width))
        loads.append(loading.save(client, dataset, staged, own))
        on_progress("saving", len(loads) / len(order))
    return History(dataset, loads, expired, added, chosen, seal_held=label.release())


class _Label:
    """Keeps a history's label from counting while only some of its days are saved.

    An addition without rows does that. It begins before the first day changes, and commits last.
    A rerun takes over the one that a dead loader has left open.
    """

    def __init__(self, client: RowsClient, dataset: str, columns: Columns, run: Run) -> None:
        self._client, self._dataset, self._nothing = client, dataset, Staged([], columns, "add")
        start, loads = f"{run.load_id or 'history'}@seal", client.loads(dataset) if run.seal else []
        own = (each for each in loads if each.id.startswith(start) and each.seal == run.seal)
        left = next((each for each in own if not each.committed), None)
        load_id, day = (left.id, left.day) if left else (start + secrets.token_hex(3), run.day)
        self._run = Run(op="add", load_id=load_id, day=day, seal=run.seal, replay=run.replay)
        self._held = left is not None

    def hold_for(self, staged: Staged, run: Run) -> None:
        """Before a day is saved. One that is there already changes nothing, and needs no hold."""
        if not self._run.seal or self._held:
            return
        if not loading.begin(self._client, self._dataset, staged, run, trial=True).committed:
            loading.begin(self._client, self._dataset, self._nothing, self._run)
            self._held = True

    def release(self) -> bool:
        """Returns whether another open load still holds it."""
        if self._held:
            return loading.save(self._client, self._dataset, self._nothing, self._run).seal_held
        label = self._run.seal
        return label is not None and not loading.seal_unless_held(
            self._client, self._dataset, label
        )


def _earlier_days(rows: RowsClient, dataset: str, load_id: str) -> list[Load]:
    """The days' loads under this id, newest last. If a day has no lines now, it must lose them."""
    loads = rows.loads(dataset)
    _check_one_form([load for load in loads if load.id == load_id], load_id, "with one --day")
    return sorted(_days_of(loads, load_id), key=lambda load: load.index)


def _days_of(loads: Sequence[Load], load_id: str) -> list[Load]:
    return [load for load in loads if load.id == f"{load_id}@{load.day}"]


def _check_one_form(others: Sequence[Load], load_id: str, form: str) -> None:
    """A load and a history of one id have different ids at the site, so both would count."""
    if any(load.rows for load in others):
        raise Conflict(
            f"load {load_id} was saved {form}, and its lines would count twice; first take it "
            f"back, by loading a table without lines {form}, --id {load_id} and --correct"
        )


def _split(
    sources: Sequence[Source],
    columns: Columns,
    first: date,
    today: date,
    on_progress: Callable[[float], None],
) -> tuple[dict[date, list[pa.RecordBatch]], int]:
    """Each day's lines, in a temporary file without a name, and the number before `first`."""
    numbers, expired, written = defaultdict[date, list[int]](list), 0, 0
    with tempfile.TemporaryFile() as file:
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


def _entries(day: date, batches: Sequence[pa.RecordBatch]) -> Iterator[Entries]:
    for at, lines in enumerate(batches, 1):
        users, items, values = lines.columns
        yield Entries(users, items, values.to_numpy(), lambda _: f"day {day}", at / len(batches))
