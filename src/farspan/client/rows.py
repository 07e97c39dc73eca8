"""Declaring datasets and loading rows at one site."""

import itertools
import math
import re
import secrets
from collections.abc import Iterator, Sequence
from contextlib import contextmanager, suppress
from datetime import UTC, date, datetime, timedelta
from typing import Any, TypeVar, overload

import msgspec
import numpy as np

from farspan.client.connection import HEDGED_ITEMS, Connection, url
from farspan.compatible import decode_answer
from farspan.errors import BadInput, Conflict, FarspanError, Forbidden, NotFound, NotReady
from farspan.rows.api import (
    ERASE_WITHIN_S,
    MAX_ITEM_BYTES,
    MAX_ITEMS,
    MEANT_HEADER,
    PACKED_NAMES,
    AsOf,
    BlockingRow,
    Dataset,
    Expiry,
    Extension,
    Found,
    HistoryRequest,
    Holdings,
    Items,
    KeyRange,
    Keys,
    Lacking,
    Load,
    LoadRequest,
    Lookup,
    Meant,
    Names,
    Quarantine,
    QuarantineRequest,
    Readmission,
    Receipt,
    Seal,
    Width,
)
from farspan.rows.batch import WAITING, Batch
from farspan.rows.holders import MARK, Holders
from farspan.rows.texts import Texts, TextsLike

OWNER_S = 30.0  # a node stays silent while it asks another site
SLOW_BYTES_PER_S = 1e6  # a node may stay silent for longer while it stores a large batch

NO_HOLDERS = Holders(np.zeros(0, np.uint8), np.zeros(0, MARK))

T = TypeVar("T")


class RowsClient:
    """Every method is safe to call again after an error, and from several threads.

    With `meant`, each raises `Conflict` once the name stands for another dataset.
    """

    def __init__(self, connection: Connection, meant: Meant | None = None) -> None:
        self.site = connection.site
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
        `items` may be empty, so that loads add them all.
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

    def add_items(self, name: str, items: TextsLike, *, verbatim_ids: bool = False) -> Dataset:
        """Append those of the items that the catalogue lacks, in order.

        At another site than the dataset's owner this takes an admin, since the names leave it.
        Names that differ only in the spaces around them are one item, unless `verbatim_ids`.
        """
        firsts = dict[str, str]()
        for item in Texts.of(items):
            firsts.setdefault(item if verbatim_ids else item.strip(" "), item)
        names = list(firsts.values())
        while True:
            before = self.dataset(name)
            columns = self.columns_of(name, names, verbatim_ids=verbatim_ids)
            names = [item for item, column in zip(names, columns, strict=True) if column is None]
            if not names:
                return self.dataset(name)
            if before.owner != self._connection.site:
                for page in _pages(0, Texts.of(names)):
                    now = self._ask_owner(name, Extension(names=page.names, verbatim=verbatim_ids))
                return now
            try:
                return self._put_items(name, before.columns, Texts.of(names))
            except Conflict:
                if self.dataset(name) == before:  # else another loader was quicker
                    raise

    def offer_items(self, name: str, items: TextsLike, *, verbatim_ids: bool = False) -> Dataset:
        """`add_items` for a load's new items, which a loader may call at any site.

        If the owner cannot add them now, this site has it do so later.
        """
        if (now := self.dataset(name)).owner == self.site:
            with suppress(NotReady):
                return self.add_items(name, items, verbatim_ids=verbatim_ids)
        for page in _pages(0, Texts.of(items)):
            now = self._ask_owner(
                name, Extension(names=page.names, verbatim=verbatim_ids), "offers"
            )
        return now

    def offer_width(self, name: str, columns: int) -> Dataset:
        """As `offer_items`, for integer columns."""
        if self.dataset(name).owner == self.site:
            with suppress(NotReady):
                return self._put_width(name, columns)
        return self._ask_owner(name, Extension(columns=int(columns)), "offers")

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
        return list(self.packed_catalogue(name))

    def packed_catalogue(self, name: str, enough: float = math.inf) -> Texts:
        """The same, without a Python object for each. It may stop once it has `enough`."""
        return self._all_names(url("datasets", name, "items"), enough)

    def awaited_items(self, name: str) -> list[str]:
        """The names that loads at this site had entries for, and that the catalogue still lacks."""
        return list(self._all_names(url("datasets", name, "awaited")))

    def await_items(
        self, name: str, items: TextsLike, holders: Holders = NO_HOLDERS, verbatim_ids: bool = False
    ) -> list[int | None]:
        """Each name's number among those that entries wait for, or None if it needs none."""
        path, pages = url("datasets", name, "awaited"), _names(items, holders, verbatim_ids)
        return [n for page in pages for n in self._call("POST", path, list[int | None], json=page)]

    def shareable(self, name: str, items: TextsLike, holders: Holders) -> list[bool]:
        """Whether a load may show each new name to other sites, given who has it."""
        path, pages = url("datasets", name, "shareable"), _names(items, holders)
        return [may for page in pages for may in self._call("POST", path, list[bool], json=page)]

    def erased(
        self, dataset: str, keys: TextsLike, day: date | None, replacing: bool = False
    ) -> list[int] | None:
        """The positions of the keys that an addition of that day leaves out, or a `replace`.

        It is None if the dataset has had no erasure.
        """
        path, found = url("datasets", dataset, "erased"), list[int]()
        pages = [(page.first, page.names) for page in _pages(0, Texts.of(keys))]
        for first, names in pages or [(0, [])]:
            asked = Keys(keys=names, day=day, replacing=replacing)
            own = self._call("POST", path, list[int] | None, json=asked)
            if own is None:
                return None
            found += [first + position for position in own]
        return found

    def count_lacking(self, dataset: str, keys: KeyRange) -> Lacking:
        """How many other keys in their buckets have rows."""
        path = url("datasets", dataset, "lacking")
        return self._call("POST", path, Lacking, json=keys, query={"count": True})

    def begin_load(self, dataset: str, request: LoadRequest, trial: bool = False) -> Load:
        """Begin a load, or find it again. A `trial` gives the same answer, and changes nothing."""
        path = url("datasets", dataset, "loads")
        with _not_ahead(request.day):
            return self._call("POST", path, Load, json=request, query={"trial": trial or None})

    def stage_batch(self, dataset: str, load: Load, number: int, batch: Batch) -> None:
        """Store one of a load's `missing` batches. No job sees it before the commit."""
        path = url("datasets", dataset, "loads", load.id, "batches", number)
        query = {"ticket": load.ticket, "waiting": batch.width > WAITING or None}
        self._put_batch(path, None, batch, query)

    def commit_load(self, dataset: str, load: Load) -> Load:
        """Save all of a load at once. If the answer is not `committed`, batches are `missing`."""
        path = url("datasets", dataset, "loads", load.id, "commit")
        return self._call("POST", path, Load, query={"ticket": load.ticket})

    def begin_history(
        self, dataset: str, request: HistoryRequest, trial: bool = False
    ) -> list[Load]:
        """Like `begin_load`, with a load for each day. Unchanged days come as committed."""
        path, query = url("datasets", dataset, "histories"), {"trial": trial or None}
        return self._call("POST", path, list[Load], json=request, query=query)

    def first_day(self, dataset: str) -> date:
        """The oldest day of its window that a job may still read."""
        path, timeout_s = (
            url("datasets", dataset, "first-day"),
            self._connection.timeout_s + OWNER_S,
        )
        return self._call("GET", path, date, timeout_s=timeout_s)

    def commit_history(self, dataset: str, day: Load) -> list[Load]:
        """Like `commit_load`, for all open days of a history or none, given one of them."""
        path = url("datasets", dataset, "histories", day.name, "commit")
        return self._call("POST", path, list[Load], query={"ticket": day.ticket})

    def loads(self, dataset: str, load_id: str | None = None) -> list[Load]:
        """The latest committed loads, oldest first, and then the open ones. Or those of one id."""
        path = url("datasets", dataset, "loads")
        return self._call("GET", path, list[Load], query={"id": load_id})

    def columns_of(
        self, name: str, items: Sequence[str], pinned: bool = False, *, verbatim_ids: bool = False
    ) -> list[int | None]:
        """The column of each item, or None if the catalogue lacks it, whatever its padding.

        If `pinned`, an item that came after the catalogue that is meant may be None too.
        """
        pages = _pages(0, Texts.of(items))
        lookups = (Lookup(names=page.names, verbatim=verbatim_ids) for page in pages)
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
        replay: bool = False,
    ) -> Receipt:
        """Save a batch at once. The same id and rows get the same receipt, and load once.

        In a dataset with a window, `day` says which day's part of each row the batch is.
        `full_from` makes this batch the end of a full load, and is the id of that load's first
        batch, which may be this one. What was loaded (for that day) before that batch is gone.
        `waiting` allows entries of items that the dataset lacks. Without a window, `as_of` is the
        day of the rows, which a readmitted key needs. `replay` is as in `ingest`.
        """
        query = {
            "erase_within_s": erase_within_s,
            "day": day,
            "full_from": full_from,
            "waiting": waiting or None,
            "as_of": as_of,
            "replay": replay or None,
        }
        with _not_ahead(day):
            path = url("datasets", dataset, "batches", batch_id)
            receipt: Receipt = self._put_batch(path, Receipt, batch, query)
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
        *,
        verbatim_ids: bool = False,
    ) -> Receipt:
        """Remove rows from every later cut now, and from every disk within the given time.

        The keys stay out of all loads until `readmit`. The receipt says how many were `found`.
        Keys are erased exactly as they are written. If one looks damaged and not all were found,
        this then raises `BadInput`, unless you pass `verbatim_ids`.
        """
        batch = Batch.erasing(keys)
        receipt = self.put(dataset, batch_id or random_id("erase"), batch, within_s)
        if not verbatim_ids:
            _check_none_missed(batch.keys, [receipt])
        return receipt

    def erase_from_all(
        self,
        keys: TextsLike,
        within_s: float = ERASE_WITHIN_S,
        batch_id: str | None = None,
        *,
        verbatim_ids: bool = False,
    ) -> dict[str, Receipt]:
        """Erase the keys from every dataset at this site. One that fails stops no other."""
        texts, batch_id = Texts.of(keys), batch_id or random_id("erase")
        receipts, errors = {}, dict[str, FarspanError]()
        try:
            datasets = self._call("GET", url("datasets"), list[Dataset], query={"complete": True})
        except NotReady as error:
            datasets, errors["any that the site has lost"] = self.datasets(), error
        if not (datasets or errors):
            raise NotFound(f"site {self.site} has no dataset, so nothing was erased")
        for dataset in datasets:
            try:
                receipts[dataset.name] = self.erase(
                    dataset.name, texts, within_s, batch_id, verbatim_ids=True
                )
            except FarspanError as error:
                errors[dataset.name] = error
        if errors:
            raise type(next(iter(errors.values())))(
                f"erasure {batch_id} is saved in {len(receipts)} datasets, but not in "
                + "; nor in ".join(f"{name}: {error}" for name, error in errors.items())
            )
        if not verbatim_ids:
            _check_none_missed(texts, [*receipts.values()])
        return receipts

    def readmit(
        self,
        dataset: str,
        keys: TextsLike,
        from_day: date | str,
        readmission_id: str | None = None,
        *,
        purged: bool = False,
        after: str | Sequence[str] = (),
        before: str | Sequence[str] = (),
    ) -> Readmission:
        """Let erased keys into loads whose `day` or `as_of` is `from_day` or later.

        Without a window, a `replace` may have a user's whole history. It takes the keys only if
        `purged` states that the erased lines are gone from its source.

        A recovering site may ask which erasures this first came `after`, and which `before`.
        """
        path = url("datasets", dataset, "readmissions", readmission_id or random_id("readmit"))
        query: dict[str, object] = {"from_day": as_day(from_day, "the day to readmit from")}
        query["purged"] = purged or None
        for side, ids in ("after", after), ("before", before):
            query[side] = (ids if isinstance(ids, str) else ",".join(ids)) or None
        return self._call("PUT", path, Readmission, body=Batch.erasing(keys).encode(), query=query)

    def expire(self, dataset: str, through: date | str) -> Holdings:
        """As an admin: drop the days up to `through` now. They must have left the window."""
        day = as_day(through, "the last day to drop")
        path = url("datasets", dataset, "expire")
        return self._call("POST", path, Holdings, json=Expiry(through=day))

    def seal(self, dataset: str, label: str) -> Seal:
        """Tell jobs that wait for the label that this site's rows are complete."""
        return self._call("PUT", url("datasets", dataset, "seals", label), Seal)

    def seal_if_whole(self, dataset: str, label: str) -> Seal:
        """As `seal`, but raises `Conflict` while a load for that label has yet to commit."""
        path = url("datasets", dataset, "seals", label)
        return self._call("PUT", path, Seal, query={"if_whole": True})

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

    def _put_batch(self, path: str, answer: Any, batch: Batch, query: dict[str, Any]) -> Any:
        body = batch.encode()
        timeout_s = self._connection.timeout_s + len(body) / SLOW_BYTES_PER_S
        spread = next(self._turns) if batch.entries > 2**16 else 0
        return self._call(
            "PUT", path, answer, body=body, query=query, timeout_s=timeout_s, spread=spread
        )

    def _all_names(self, path: str, enough: float = math.inf) -> Texts:
        pages, headers = list[Texts](), {**self._headers, "Accept": PACKED_NAMES}
        while not pages or (len(pages[-1]) and sum(map(len, pages)) < enough):
            query = {"first": sum(map(len, pages))}
            reply = self._connection.request("GET", path, query=query, headers=headers)
            if reply.headers.get_content_type() == PACKED_NAMES:
                pages.append(Texts.decode(reply.body))
            else:
                pages.append(Texts.of(decode_answer(reply.body, Items).names))
        return Texts.join(pages)

    def _put_width(self, name: str, columns: int, window_days: int | None = None) -> Dataset:
        width, query = Width(columns=int(columns)), {"window_days": window_days}
        return self._call("PUT", url("datasets", name), Dataset, json=width, query=query)

    def _ask_owner(self, name: str, extension: Extension, how: str = "extensions") -> Dataset:
        path, timeout_s = url("datasets", name, how), self._connection.timeout_s + OWNER_S
        return self._call("POST", path, Dataset, json=extension, timeout_s=timeout_s)

    def _put_items(
        self, name: str, first: int, texts: Texts, window_days: int | None = None
    ) -> Dataset:
        texts.check("item name")
        path, query = url("datasets", name, "items"), {"window_days": window_days}
        for page in _pages(first, texts) if len(texts) else [Items(first=first, names=[])]:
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


def random_id(kind: str) -> str:
    """For a change whose caller gave none."""
    return f"{kind}-{secrets.token_hex(8)}"


@overload
def as_day(day: date | str, what: str) -> date: ...
@overload
def as_day(day: date | str | None, what: str) -> date | None: ...
def as_day(day: date | str | None, what: str) -> date | None:
    """A datetime is a date too, but which day it is on depends on a time zone."""
    try:
        return None if day is None else msgspec.convert(str(day), date)
    except msgspec.ValidationError:
        raise BadInput(f"{what} is {day!r}; it must be a date, as in 2027-01-31") from None


def as_export_date(value: AsOf | date | str | None) -> AsOf | None:
    """A date, or a date and a time. Text without a zone is in UTC."""
    if value is None or isinstance(value, AsOf):
        return value
    with suppress(ValueError, OverflowError):
        if isinstance(value, str) and re.match(r"\d{4}-\d\d-\d\d[T ]", value):
            value = datetime.fromisoformat(value)
            value = value.replace(tzinfo=value.tzinfo or UTC)
        if isinstance(value, datetime) and value.tzinfo:
            value = value.astimezone(UTC)
            return AsOf(value.date(), value.time())
    return AsOf(as_day(value, "the export's day"))


def _check_none_missed(keys: Texts, receipts: Sequence[Receipt]) -> None:
    """Any text can be a key, so the erasure stands. Only a row proves that an odd key was meant."""
    if any(receipt.found == receipt.rows for receipt in receipts):
        return
    try:
        from farspan.inputs.spelling import doubt_about_keys
    except ModuleNotFoundError:  # the reader's package has no pyarrow, and the erasure is saved
        return
    if doubt := doubt_about_keys(keys):
        raise BadInput(
            f"erasure {receipts[0].batch_id} is saved, but it may have missed a user: {doubt}; "
            "erase the corrected keys under a new id, or if they are right, pass verbatim_ids=True"
        )


@contextmanager
def _not_ahead(day: date | str | None) -> Iterator[None]:
    """A site asks for a retry if a day lies ahead by its clocks. By ours too, that is no use."""
    try:
        yield
    except NotReady as error:
        today = datetime.now(UTC).date()
        if str(error).startswith(f"the load's day is {day}") and str(day) > str(
            today + timedelta(1)
        ):
            raise BadInput(f"the load's day is {day}, but today is {today} (UTC)") from None
        raise


def _names(items: TextsLike, holders: Holders, verbatim: bool = False) -> Iterator[Names]:
    for page in _pages(0, Texts.of(items)):
        own = slice(page.first, page.first + len(page.names))
        yield Names(
            names=page.names,
            holders=holders.tags[own].tobytes(),
            verbatim=verbatim,
            marks=holders.marks[own].tobytes(),
            corrects=holders.corrects,
            full_days=holders.full_days,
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
