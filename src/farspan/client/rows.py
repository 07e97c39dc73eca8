"""Declaring datasets and loading rows at one site."""

import itertools
import secrets
import time
from collections.abc import Iterator, Sequence
from datetime import UTC, date, datetime, timedelta
from functools import partial
from typing import Any, TypeVar, overload

import numpy as np
from msgspec.structs import asdict

from farspan.client.connection import HEDGED_ITEMS, Connection, url
from farspan.errors import BadInput, Conflict, Forbidden, NotReady
from farspan.rows.api import (
    ERASE_WITHIN_S,
    MAX_ITEM_BYTES,
    MAX_ITEMS,
    MEANT_HEADER,
    Additions,
    Age,
    BlockingRow,
    Dataset,
    Extension,
    Found,
    Held,
    Holdings,
    Intent,
    Items,
    Load,
    LoadRequest,
    Lookup,
    Meant,
    Names,
    Quarantine,
    QuarantineRequest,
    Receipt,
    Seal,
    Seen,
    Span,
    Width,
)
from farspan.rows.batch import Batch
from farspan.rows.texts import Texts, TextsLike

OWNER_S = 30.0  # a node stays silent while it asks another site
SLOW_BYTES_PER_S = 1e6  # a node may stay silent for longer while it stores a large batch

T = TypeVar("T")


class RowsClient:
    """Every method is safe to call again after an error, and from several threads.

    With `meant`, each raises `Conflict` once the name stands for another dataset.
    """

    def __init__(self, connection: Connection, meant: Meant | None = None) -> None:
        self._connection = connection
        self._headers = {MEANT_HEADER: meant.header()} if meant else {}
        self._turns = itertools.count()

    def create_dataset(
        self,
        name: str,
        columns: int | None = None,
        items: TextsLike | None = None,
        window_days: int | None = None,
    ) -> Dataset:
        """Declare a dataset with integer columns, or with a catalogue of item names.

        This site becomes its owner. Declaring it again with more columns, or with a longer list
        that starts with the same items, extends it. With `window_days`, each load has a day, and a
        job sees its own day (in UTC) and that many before it. The window cannot be changed later.
        """
        if items is not None and columns is None:
            return self._put_items(name, 0, Texts.of(items), window_days)
        if columns is not None and items is None:
            return self._put_width(name, columns, window_days)
        raise BadInput("a dataset needs either a number of columns or a list of items")

    def widen(self, name: str, columns: int) -> Dataset:
        """Give a dataset of integer columns at least this many. See `add_items` for who may."""
        try:
            return self._put_width(name, columns)
        except Forbidden:
            if self.dataset(name).owner == self._connection.site:
                raise
        return self._ask_owner(name, Extension(columns=int(columns)))

    def add_items(self, name: str, items: TextsLike) -> Dataset:
        """Append those of the items that the catalogue lacks, in order.

        At another site than the dataset's owner this takes an admin, since the names leave it.
        """
        names = list(dict.fromkeys(Texts.of(items)))
        while True:
            before = self.dataset(name)
            columns = self.columns_of(name, names)
            names = [item for item, column in zip(names, columns, strict=True) if column is None]
            if not names:
                return self.dataset(name)
            if before.owner != self._connection.site:
                for page in _pages(0, Texts.of(names)):
                    now = self._ask_owner(name, Extension(names=page.names))
                return now
            try:
                return self._put_items(name, before.columns, Texts.of(names))
            except Conflict:
                if self.dataset(name) == before:  # else another loader was quicker
                    raise

    def delete_dataset(self, name: str) -> Dataset:
        """Delete a dataset that no model uses, with every site's rows. For its owner's admin.

        While a site is away, this raises `NotReady`. The dataset then stays closed to rows and
        models, and goes once that site is back.
        """
        return self._call("DELETE", url("datasets", name), Dataset)

    def withdraw_deletion(self, name: str) -> Dataset:
        """Reopen a dataset whose deletion still waits for a site. For its owner's admin."""
        return self._call("POST", url("datasets", name, "reopen"), Dataset)

    def dataset(self, name: str) -> Dataset:
        return self._call("GET", url("datasets", name), Dataset, hedge=True)

    def datasets(self) -> list[Dataset]:
        return self._call("GET", url("datasets"), list[Dataset])

    def holdings(self, name: str) -> Holdings:
        """What this site stores of a dataset, with its seals and erasures."""
        return self._call("GET", url("datasets", name, "holdings"), Holdings)

    def catalogue(self, name: str) -> list[str]:
        """Every item's name, by column."""
        return self._all_names(url("datasets", name, "items"))

    def awaited_items(self, name: str) -> list[str]:
        """The names that loads at this site had entries for, and that the catalogue still lacks."""
        return self._all_names(url("datasets", name, "awaited"))

    def await_items(self, name: str, items: Sequence[str]) -> list[int | None]:
        """Each name's number among those that entries wait for, or None if it needs none."""
        path, pages = url("datasets", name, "awaited"), _pages(0, Texts.of(items))
        calls = (
            self._call("POST", path, list[int | None], json=Names(names=page.names))
            for page in pages
        )
        return [number for numbers in calls for number in numbers]

    def begin_load(self, dataset: str, request: LoadRequest, intent: Intent | None = None) -> Load:
        """Find the load that some content is, or record a new one."""
        path = url("datasets", dataset, "loads")
        query = asdict(intent) | {"now_us": time.time_ns() // 1000} if intent else None
        return self._call("POST", path, Load, json=request, query=query)

    def additions(self, dataset: str, day: date | None = None) -> Additions:
        path = url("datasets", dataset, "additions")
        return self._call("GET", path, Additions, query={"day": day})

    def held(self, dataset: str, day: date | None, batch: Batch) -> Held:
        """How many of an addition's entries are stored, where an earlier release has added some."""
        path = url("datasets", dataset, "additions", "held")
        return self._call("POST", path, Held, body=batch.encode(), query={"day": day})

    def stored_file(self, dataset: str, day: date | None, probes: Batch) -> int | None:
        """The first file that such a release may have added. An empty row ends each one's lines."""
        path, query = url("datasets", dataset, "additions", "files"), {"day": day}
        number: int | None = self._call("POST", path, int | None, body=probes.encode(), query=query)
        return number

    def loads(self, dataset: str, name: str | None = None) -> list[Seen]:
        """The latest ones, or those of a name, oldest first."""
        return self._call(
            "GET", url("datasets", dataset, "loads"), list[Seen], query={"name": name}
        )

    def returning(
        self, dataset: str, keys: TextsLike, age: Age | None = None, before: bool = False
    ) -> list[str] | None:
        """Those erased keys that a load of that age would bring back. None if no key is erased.

        With `before`, it is those that were erased before that load, even if also after it.
        """
        query = asdict(age or Age()) | {"before": before or None}
        path, texts = url("datasets", dataset, "returning"), Texts.of(keys)
        slices = list(_slices(texts)) or [texts]
        pages = [self._ask_about(path, page, query, list[str] | None) for page in slices]
        return None if None in pages else [key for page in pages for key in page]

    def erased_between(
        self, dataset: str, keys: TextsLike, after_us: int, until_us: int
    ) -> dict[str, int]:
        """When each key was last erased in that span, if it was."""
        path, found = url("datasets", dataset, "erased"), dict[str, int]()
        for page in _slices(Texts.of(keys)):
            span = Span(after_us=after_us, until_us=until_us, now_us=time.time_ns() // 1000)
            found |= self._ask_about(path, page, asdict(span), dict[str, int])
        return found

    def undo_corrected(self, dataset: str, load_id: str) -> None:
        """Take back the rows that a correction without a day lacks."""
        path, start = url("datasets", dataset, "loads", load_id, "undo"), 0
        while start := self._call("POST", path, int | None, query={"start": start}):
            pass

    def columns_of(self, name: str, items: Sequence[str], pinned: bool = False) -> list[int | None]:
        """The column of each item, or None if the catalogue lacks it.

        If `pinned`, an item that came after the catalogue that is meant may be None too.
        """
        lookups = (Lookup(names=page.names) for page in _pages(0, Texts.of(items)))
        answers = (self._look_up(name, lookup, pinned) for lookup in lookups)
        return [column for found in answers for column in found.columns]

    def names_of(self, name: str, columns: Sequence[int]) -> list[str]:
        """The item in each column."""
        starts = range(0, len(columns), MAX_ITEMS)
        lookups = (Lookup(columns=[*map(int, columns[at : at + MAX_ITEMS])]) for at in starts)
        return [item for lookup in lookups for item in self._look_up(name, lookup).names]

    def put(
        self,
        dataset: str,
        batch_id: str,
        batch: Batch,
        erase_within_s: float | None = None,
        *,
        day: date | str | None = None,
        full_from: str | None = None,
        waiting: bool = False,
        as_of: date | str | None = None,
    ) -> Receipt:
        """Save a batch on two nodes. The same id and rows get the same receipt, and load once.

        In a dataset with a window, `day` says which day's part of each row the batch is.
        `full_from` makes this batch the end of a full load, and is the id of that load's first
        batch, which may be this one. What was loaded (for that day) before that batch is gone.
        `waiting` allows entries of items that the dataset lacks, as `ingest` sends them.
        `as_of` is the day of an erasure.
        """
        body = batch.encode()
        call = partial(
            self._call,
            "PUT",
            url("datasets", dataset, "batches", batch_id),
            Receipt,
            body=body,
            query={
                "erase_within_s": erase_within_s,
                "day": day,
                "full_from": full_from,
                "waiting": waiting or None,
                "as_of": as_of,
            },
            timeout_s=self._connection.timeout_s + len(body) / SLOW_BYTES_PER_S,
            spread=next(self._turns) if batch.entries > 2**16 else 0,
        )
        try:
            receipt: Receipt = call()
        except NotReady:  # the day lies ahead by the site's clocks
            if day and str(day) > str((today := datetime.now(UTC).date()) + timedelta(1)):
                raise BadInput(f"the load's day is {day}, but today is {today} (UTC)") from None
            raise
        return receipt

    def receipt(self, dataset: str, batch_id: str) -> Receipt | None:
        """The batch's receipt, if it is saved."""
        path = url("datasets", dataset, "batches", batch_id)
        receipt: Receipt | None = self._call("GET", path, Receipt | None)
        return receipt

    def erase(
        self,
        dataset: str,
        keys: TextsLike,
        within_s: float = ERASE_WITHIN_S,
        batch_id: str | None = None,
        as_of: date | str | None = None,
    ) -> Receipt:
        """Remove rows from every later cut now, and from every disk within the given time.

        Lines up to the day `as_of`, by default today, do not bring them back.
        """
        batch_id = batch_id or f"erase-{secrets.token_hex(8)}"
        return self.put(dataset, batch_id, Batch.erasing(keys), within_s, as_of=as_of)

    def seal(self, dataset: str, label: str, load_id: str | None = None) -> Seal:
        """Tell jobs that wait for the load called `label` that this site's part is complete.

        With `load_id`, they go on waiting if a later load for that label is half done.
        """
        path = url("datasets", dataset, "seals", label)
        return self._call("PUT", path, Seal, query={"load": load_id})

    def seal_if_whole(self, dataset: str, label: str) -> Seal:
        """As `seal`, but raises `Conflict` if a load for that label is half done."""
        self.seal(dataset, label, f"{label}:none")  # as at the end of a load that is not the last
        if seal := self.sealed(dataset, label):
            return seal
        raise Conflict(half_done(dataset, label))

    def sealed(self, dataset: str, label: str) -> Seal | None:
        """The label's seal, if it counts now."""
        return next((each for each in self.holdings(dataset).seals if each.label == label), None)

    def blocking_rows(self, dataset: str) -> list[BlockingRow]:
        """The rows that lately made this site refuse a job."""
        return self._call("GET", url("datasets", dataset, "blocking"), list[BlockingRow])

    def quarantine(
        self, dataset: str, key: str | int, reason: str = "", lift: bool = False
    ) -> Quarantine:
        """Leave a row out of later cuts, on the record. With `lift`, let it back in."""
        request = QuarantineRequest(key=str(key), reason=reason, lift=lift)
        path = url("datasets", dataset, "quarantines")
        return self._call("POST", path, Quarantine, json=request)

    def quarantines(self, dataset: str) -> list[Quarantine]:
        path = url("datasets", dataset, "quarantines")
        return self._call("GET", path, list[Quarantine])

    @overload
    def _call(self, verb: str, path: str, answer: type[T], **options: Any) -> T: ...
    @overload
    def _call(self, verb: str, path: str, answer: Any, **options: Any) -> Any: ...
    def _call(self, verb: str, path: str, answer: Any, **options: Any) -> Any:
        return self._connection.call(verb, path, answer, headers=self._headers, **options)

    def _ask_about(self, path: str, keys: Texts, query: dict[str, Any], answer: Any) -> Any:
        body = Batch.erasing(keys).encode()
        return self._call("POST", path, answer, body=body, query=query)

    def _all_names(self, path: str) -> list[str]:
        names: list[str] = []
        while page := self._call("GET", path, Items, query={"first": len(names)}).names:
            names += page
        return names

    def _put_width(self, name: str, columns: int, window_days: int | None = None) -> Dataset:
        width, query = Width(columns=int(columns)), {"window_days": window_days}
        return self._call("PUT", url("datasets", name), Dataset, json=width, query=query)

    def _ask_owner(self, name: str, extension: Extension) -> Dataset:
        path, timeout_s = url("datasets", name, "extensions"), self._connection.timeout_s + OWNER_S
        return self._call("POST", path, Dataset, json=extension, timeout_s=timeout_s)

    def _put_items(
        self, name: str, first: int, texts: Texts, window_days: int | None = None
    ) -> Dataset:
        if not len(texts):
            raise BadInput("a catalogue needs at least one item")
        texts.check("item name")
        path, query = url("datasets", name, "items"), {"window_days": window_days}
        for page in _pages(first, texts):
            now = self._call("PUT", path, Dataset, json=page, query=query)
        return now

    def _look_up(self, name: str, lookup: Lookup, pinned: bool = False) -> Found:
        path, small = (
            url("datasets", name, "lookup"),
            len(lookup.names) + len(lookup.columns) <= HEDGED_ITEMS,
        )
        return self._call(
            "POST", path, Found, json=lookup, query={"pinned": pinned or None}, hedge=small
        )


def half_done(dataset: str, label: str) -> str:
    """Why a label is not sealed, and the ways on."""
    return (
        f"a load for {label} of dataset {dataset} is half done; run it again on its files, or "
        f"to let jobs take the part that is saved, run `farspan rows seal {dataset} {label}`"
    )


def _pages(first: int, texts: Texts) -> Iterator[Items]:
    for page in _slices(texts):
        yield Items(first=first, names=list(page))
        first += len(page)


def _slices(texts: Texts) -> Iterator[Texts]:
    start = 0
    while start < len(texts):
        fitting = np.searchsorted(texts.offsets, texts.offsets[start] + MAX_ITEM_BYTES, "right") - 1
        stop = min(max(int(fitting), start + 1), start + MAX_ITEMS)
        yield texts.slice(start, stop)
        start = stop
