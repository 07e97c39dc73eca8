"""Loads files, matrices and tables into a dataset, so that a rerun loads nothing twice."""

import re
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from datetime import date
from functools import partial
from typing import Any, Literal, TypeAlias, get_args

import msgspec
from msgspec import Struct
from msgspec.structs import replace

from farspan.client.connection import Connection
from farspan.client.rows import RowsClient
from farspan.errors import BadInput, Conflict
from farspan.inputs.columns import Columns
from farspan.inputs.entries import Source
from farspan.inputs.options import ReadOptions, UnknownItems
from farspan.inputs.sources import open_sources, readings
from farspan.inputs.staging import Staged
from farspan.rows.api import Receipt
from farspan.rows.batch import Batch, Op

SENDERS = 6
MAX_RELOADS = 10_000
LOAD_ID = re.compile(r"[A-Za-z0-9][A-Za-z0-9_.@=+-]{0,149}")

OnProgress: TypeAlias = Callable[[Literal["reading", "saving"], float], None]
"""Is told the stage, and the share of it that is done."""


class Loaded(Struct, frozen=True):
    """What the site now holds of a load. Entries are counted after summing duplicates."""

    dataset: str
    load_id: str
    op: Op
    rows: int
    entries: int
    batches: int
    batches_found: int  # saved by an earlier run, and so not sent again
    readings: list[str] = []  # how the sources were read, in words
    left_out: dict[str, int] = {}  # by unknown item, its entries that were skipped
    columns_added: int = 0


def _silent(stage: str, share: float) -> None:
    pass


def ingest(
    connection: Connection,
    dataset: str,
    data: Any,
    *,
    op: Op = "replace",
    day: date | str | None = None,
    full: bool = False,
    load_id: str | None = None,
    key_prefix: str = "",
    options: ReadOptions = ReadOptions(),  # noqa: B008
    unknown_items: UnknownItems = "refuse",
    on_reading: Callable[[str], None] = lambda reading: None,
    on_progress: OnProgress = _silent,
) -> Loaded:
    """Load `data`: a path or URL, a matrix, an Arrow table or data frame, or a list of these.

    All of it is checked before any is sent. Calling again with the same content, and the same
    `load_id` if there is one, sends only the batches that the site lacks.

    A dataset with a window needs the `day` that the load is of. After a `full` load, the rows that
    it lacks are gone: from that day, if it has one.

    Items that the dataset lacks stop the load, unless `unknown_items` says to skip their entries,
    or to add them to the dataset, which shows their names to every site.
    """
    if unknown_items not in (choices := get_args(UnknownItems)):
        raise BadInput(f"unknown_items is {unknown_items!r}; it must be one of {choices}")
    if load_id is not None and not LOAD_ID.fullmatch(load_id):
        raise BadInput(f"the load's id is {load_id!r}; it must match {LOAD_ID.pattern}")
    if full and op != "replace":
        raise BadInput(f"a full load replaces the rows, so its op cannot be {op}")
    day, client = _day(day), RowsClient(connection)
    client.dataset(dataset).check_day(day, op)
    sources = open_sources(data, options)
    for reading in (chosen := readings(sources)):
        on_reading(reading)

    def columns(skip_unknown: bool) -> Columns:
        declared = client.dataset(dataset)
        by_name = declared.catalogue_digest and any(source.kind == "table" for source in sources)
        items = client.catalogue(dataset) if by_name and op != "erase" else None
        return Columns(declared.columns, items, options.index_base, skip_unknown)

    added = 0
    if unknown_items == "add" and op != "erase":
        added = _add_unknown(client, dataset, sources, columns(True))
    known = columns(unknown_items == "skip")
    staged = Staged(sources, known, op, key_prefix, partial(on_progress, "reading"))
    loaded = save(client, dataset, staged, load_id, on_progress, day, full)
    left_out = dict(staged.left_out.most_common())
    return replace(loaded, readings=chosen, left_out=left_out, columns_added=added)


def _day(day: date | str | None) -> date | None:
    """A datetime is a date too, but which day it is on depends on a time zone."""
    try:
        return None if day is None else msgspec.convert(str(day), date)
    except msgspec.ValidationError:
        raise BadInput(f"the load's day is {day!r}; it must be a date, as in 2027-01-31") from None


def _add_unknown(client: RowsClient, dataset: str, sources: list[Source], known: Columns) -> int:
    """Columns can never be removed, so the whole load is checked first."""
    unknown = list(Staged(sources, known).left_out)
    if not unknown:
        return 0
    if known.items is not None:
        client.add_items(dataset, sorted(unknown))
        return len(unknown)
    width = max(map(int, unknown)) + 1
    client.widen(dataset, width)
    return width - known.count


def save(
    client: RowsClient,
    dataset: str,
    staged: Staged,
    load_id: str | None = None,
    on_progress: OnProgress = _silent,
    day: date | None = None,
    full: bool = False,
) -> Loaded:
    """Send the batches that have no receipt yet. The last one goes last, and so marks the end."""
    if full and not len(staged):
        raise BadInput("a full load without a single row would remove every row")
    own_id, nothing = load_id is None, Batch([], [0], [], [])
    load_id = load_id or _own_id(client, dataset, staged, day, full)
    ids = _batch_ids(load_id, staged)
    earlier = _receipts(client, dataset, ids)
    if other := next((each for each in earlier if each and each.day != day), None):
        raise Conflict(f"load id {load_id} of dataset {dataset} is taken by a load of {other.day}")
    marker = f"{load_id}:{(staged.source_digest or '')[:32]}"  # the id of an empty batch

    def send(number: int) -> Receipt:
        return client.put(dataset, ids[number], staged.batch(number), day=day)

    with ThreadPoolExecutor(SENDERS) as pool:
        found = [number for number, receipt in enumerate(earlier) if receipt]
        # The site checks a given id against the content, and takes back what it has lost.
        if found and (not own_id or client.holdings(dataset).unreadable):
            try:
                list(pool.map(send, found))
            except Conflict:  # unless the only change is that some items are now known
                same_sources = staged.source_digest and (own_id or client.receipt(dataset, marker))
                if not same_sources or client.holdings(dataset).unreadable:
                    raise
        if staged.left_out and not own_id:
            client.put(dataset, marker, nothing, day=day)
        receipts = [receipt for receipt in earlier if receipt]
        missing = [number for number, receipt in enumerate(earlier) if not receipt]
        for numbers in (missing[:-1], missing[-1:]):
            for receipt in pool.map(send, numbers):
                receipts.append(receipt)
                on_progress("saving", len(receipts) / len(ids))
    if full:
        first = min(receipts, key=lambda receipt: receipt.index).batch_id
        client.put(dataset, _end_id(load_id), nothing, day=day, full_from=first)
    rows, entries = sum(r.rows for r in receipts), sum(r.entries for r in receipts)
    return Loaded(dataset, load_id, staged.op, rows, entries, len(staged), len(found))


def _batch_ids(load_id: str, staged: Staged) -> list[str]:
    return [f"{load_id}:{number}" for number in range(len(staged))]


def _end_id(load_id: str) -> str:
    """Of the empty batch that ends a full load."""
    return f"{load_id}:full"


def _receipts(client: RowsClient, dataset: str, ids: list[str]) -> list[Receipt | None]:
    with ThreadPoolExecutor(SENDERS) as pool:
        return list(pool.map(partial(client.receipt, dataset), ids))


def _own_id(client: RowsClient, dataset: str, staged: Staged, day: date | None, full: bool) -> str:
    """An id that follows from the content.

    To add the same content twice takes two ids from the caller. But to replace or erase rows again,
    once other loads may have changed them, is a new load: skipping it would leave the wrong rows.
    That goes for the saved part of an interrupted load too.
    """
    for reload in range(MAX_RELOADS):
        load_id = (
            f"{staged.digest[:32]}.{day}.{reload}" if day else f"{staged.digest[:32]}.{reload}"
        )
        if staged.op == "add" or not len(staged):
            return load_id
        ids = _batch_ids(load_id, staged) + [_end_id(load_id)] * full
        end = client.receipt(dataset, ids[-1])
        saved = [r.index for r in ([end] if end else _receipts(client, dataset, ids)) if r]
        if not saved or max(saved) >= client.holdings(dataset).last_receipt_index:
            return load_id
    raise Conflict(f"this content was loaded {MAX_RELOADS} times; give the load an id of its own")
