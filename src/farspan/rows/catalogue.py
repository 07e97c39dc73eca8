"""Datasets' declarations: their widths, their catalogues of item names, and looking names up."""

import asyncio
import bisect
from collections import defaultdict
from collections.abc import Awaitable, Callable, Iterable, Sequence
from functools import cached_property
from itertools import pairwise
from typing import Any

import msgspec
import numpy as np
from msgspec import Struct
from msgspec.structs import replace
from numpy.typing import NDArray

from farspan.codec import exact
from farspan.errors import BadInput, Conflict, Forbidden, NotFound, TooLarge
from farspan.rows.api import MAX_ITEM_BYTES, MAX_ITEMS, Dataset, Items
from farspan.rows.commands.datasets import (
    FORKED,
    Await,
    Declare,
    Merge,
    Recut,
    SetApart,
    check_window,
)
from farspan.rows.ordering import Hashes, by_hash, distinct
from farspan.rows.segments.segment import digest_of, hash_keys
from farspan.rows.state import Deletion, File, Ledger, Piece
from farspan.rows.storage.store import Store
from farspan.rows.table import losses
from farspan.rows.texts import FEW, Texts, offsets_of
from farspan.rows.writing.resending import restore
from farspan.specs import MAX_COLUMNS, new_id

CACHED_S = 300.0  # how long names stay in memory after their last use

LOST = -1  # in place of the column of an awaited name whose file is lost

_VERSION = 3


class Declaration(Struct, array_like=True):
    """One step of a dataset's declaration, as it crosses to other sites."""

    version: int
    dataset: Dataset  # after this step
    first: int
    names: bytes
    whole: Dataset  # as the sender has it
    deleted: Deletion  # the earlier datasets of the name


class Names:
    """One piece of a catalogue. Its first search, which belongs on a thread, indexes it by hash."""

    def __init__(self, texts: Texts) -> None:
        self.texts = texts

    @cached_property
    def _index(self) -> tuple[NDArray[np.int32], Hashes]:
        order, hashes = by_hash(hash_keys(self.texts))
        return order.astype(np.int32), hashes

    @cached_property
    def trimmed(self) -> "Names":
        return self if (texts := self.texts.trimmed()) is self.texts else Names(texts)

    def matches(self, other: "Names") -> tuple[NDArray[np.int32], NDArray[np.int32]]:
        """Of equal names: their positions in `other`, and their first positions here."""
        (order, hashes), (their_order, wanted) = self._index, other._index
        if len(hashes) < len(wanted):  # so that many small pieces cost no more than a large one
            near = _places_of(hashes, wanted)
            their_order, wanted = their_order[near], wanted[near]
        at = hashes.searchsorted(wanted)
        met = hashes.take(at, mode="clip") == wanted
        at, theirs = at[met], their_order[met]
        ours, unsure = order[at], np.arange(len(at))
        if len(at) > FEW:
            unsure = unsure[~self.texts.take(ours).equal_to(other.texts.take(theirs))]
        for each in unsure.tolist():
            name, stop = other.texts[theirs[each]], hashes.searchsorted(hashes[at[each]], "right")
            equal = (own for own in order[at[each] : stop].tolist() if self.texts[own] == name)
            ours[each] = next(equal, -1)
        return theirs[ours >= 0], ours[ours >= 0]


class Catalogues:
    def __init__(self, store: Store) -> None:
        self._store = store
        self._host = store.host
        self._cache: dict[str, Names] = {}  # by file
        self._expiry: asyncio.TimerHandle | None = None
        self._loading = asyncio.Lock()
        self._awaiting = asyncio.Lock()
        self._matching = defaultdict[str, asyncio.Lock](asyncio.Lock)  # by dataset
        self._awaited_columns: dict[str, tuple[str, NDArray[np.int32]]] = {}  # by piece's file
        self._counts: dict[str, tuple[object, asyncio.Task[int] | None]] = {}  # by dataset
        self.before_declaring: Callable[[str], Awaitable[None]] = lambda _name: asyncio.sleep(0)
        """Returns once this site knows what it can of the other sites' declarations."""

    async def set_width(self, name: str, columns: int, window_days: int | None = None) -> Dataset:
        """Declare a dataset of integer columns, or widen it. It never narrows."""
        ledger = await self._ledger_or_new(name, window_days)
        old = ledger.dataset
        if (old.columns, old.catalogue_digest) == (columns, None):
            old = await self._declared_again(ledger)
        new = replace(old, owner=self._host.config.site, columns=columns, catalogue_digest=None)
        return await self._store.table.propose(Declare(new), Dataset)

    async def add_items(self, name: str, items: Items, window_days: int | None = None) -> Dataset:
        """Name the columns from `items.first` on. Names that are already there must agree."""
        site = self._host.config.site
        texts = await self._host.compute(Texts.of, items.names)
        if len(texts):
            await self._host.compute(_check, texts)
        ledger = await self._ledger_or_new(name, window_days)
        old, pieces = ledger.dataset, list(ledger.pieces)
        if old.catalogue_digest is None:
            raise Conflict(f"dataset {name} is already declared, with integer ids for columns")
        if items.first > old.columns:
            raise Conflict(f"dataset {name} has {old.columns} items, so none can be {items.first}")
        if name not in self._store.state.ledgers and not len(texts):
            return await self._store.table.propose(Declare(old), Dataset)
        await self._restore(pieces, items.first, texts)
        known = min(old.columns - items.first, len(texts))
        if await self._slice(pieces, items.first, items.first + known) != texts.slice(0, known):
            raise Conflict(f"dataset {name} already has other names for items from {items.first}")
        if known == len(texts):
            return old if items.first else await self._declared_again(ledger)
        if old.owner != site:
            raise Forbidden(f"only its owner, site {old.owner}, can add items to dataset {name}")
        new = texts.slice(known, len(texts))
        if old.columns + len(new) > MAX_COLUMNS:
            raise TooLarge(f"dataset {name} would have more than {MAX_COLUMNS} items")
        await self._host.compute(_check_distinct, new, await self._load(pieces))
        packed = await self._host.compute(_pack, new)
        digest = _chain(old.catalogue_digest, new)
        return await self._append(
            replace(old, columns=old.columns + len(new), catalogue_digest=digest), old, packed
        )

    async def export(self, name: str, known_columns: int) -> bytes:
        """The next step of the declaration, for a site that has this many columns of it."""
        ledger = self._store.state.ledger(name)
        whole, state = ledger.dataset, self._store.state
        deleted = state.superseded.get(name, Deletion()).joined(state.deletion(name))
        step = Declaration(_VERSION, whole, 0, b"", whole, deleted)
        if ledger.pieces:
            piece = ledger.pieces[_piece_at(ledger.pieces, known_columns)]
            step.dataset = replace(whole, columns=piece.stop, catalogue_digest=piece.digest)
            step.first = piece.first
            step.names = (await self._store.read_whole(piece.file)).tobytes()
        return msgspec.msgpack.encode(step)

    async def adopt(self, site: str, payload: bytes) -> Dataset:
        """Take in a step that `site` exported. The answer's columns say where to go on.

        If this site has another dataset of the name, that is the answer.
        """
        step = _decode(site, payload)
        new = step.dataset
        if new.owner != site:
            raise Forbidden(f"site {site} cannot declare a dataset for site {new.owner}")
        if replace(step.whole, columns=new.columns, catalogue_digest=new.catalogue_digest) != new:
            raise BadInput(f"site {site} sent a step of another declaration than it names")
        old = await self.meet(step.whole, step.deleted) or replace(
            new, columns=0, catalogue_digest=""
        )
        if old.id != new.id:
            return old
        if new.catalogue_digest is None or new.columns <= old.columns:
            return await self._store.table.propose(Declare(new), Dataset)
        if step.first > old.columns:
            return old
        texts = await self._host.compute(_unpack, step.names)
        digest = _chain(old.catalogue_digest or "", texts)
        if (new.columns, new.catalogue_digest) != (old.columns + len(texts), digest):
            raise Conflict(f"site {old.owner} declared dataset {new.name} {FORKED}")
        return await self._append(new, old, step.names)

    async def align(self, site: str, payload: bytes) -> int:
        """Take a step that has this site's own items in other pieces. Returns where it ends.

        Steps must come in order. Other items are a `Conflict`.
        """
        step = _decode(site, payload)
        new, ledger = step.dataset, self._store.state.ledger(step.dataset.name)
        old, pieces = ledger.dataset, list(ledger.pieces)
        if ledger.digest_at(new.columns) == new.catalogue_digest:
            return new.columns
        texts = await self._host.compute(_unpack, step.names)
        shared = min(old.columns, new.columns) - step.first
        digest = (ledger.digest_at(step.first) if step.first else "") or ""
        fits = (old.id, _chain(digest, texts)) == (new.id, new.catalogue_digest)
        if not fits or await self._slice(pieces, step.first, new.columns) != texts.slice(0, shared):
            raise Conflict(f"site {site} has dataset {new.name} {FORKED}")
        stops = [new.columns, *(piece.stop for piece in pieces if piece.stop > new.columns)]
        recut: list[tuple[File, int, str]] = []
        for start, stop in pairwise([step.first, *stops]):
            names = await self._slice(pieces, start, stop) if recut else texts
            packed, digest = await self._host.compute(_pack, names), _chain(digest, names)
            recut.append((await self._save(packed), stop, digest))
        last = any(digest == step.whole.catalogue_digest for _, _, digest in recut)
        await self._store.table.propose(Recut(old, step.first, recut, last))
        return new.columns

    async def meet(self, other: Dataset, deleted: Deletion = Deletion()) -> Dataset | None:  # noqa: B008
        """This site's dataset of the same name, once it has given way to an older equal."""
        held: Dataset | None = await self._store.table.propose(
            Merge(other, deleted, self._host.config.site, keeps_bars=True), Dataset | None
        )
        return held

    async def page(self, name: str, first: int) -> Texts:
        """Some names from column `first` on; none past the end."""
        pieces = self._pieces(name)
        stop = pieces[_piece_at(pieces, first)].stop if pieces else 0
        return await self._slice(pieces, first, stop)

    async def names_of(self, name: str, columns: Sequence[int]) -> list[str]:
        pieces, width = self._pieces(name), self._store.state.ledger(name).dataset.columns
        if columns and not 0 <= min(columns) <= max(columns) < width:
            has = f"columns 0 to {width - 1} only" if width else "no items yet"
            raise NotFound(f"dataset {name} has {has}")
        loaded = await self._load(pieces)

        def name_of(column: int) -> str:
            piece = _piece_at(pieces, column)
            return loaded[piece].texts[column - pieces[piece].first]

        return await self._host.io(lambda: [name_of(column) for column in columns])

    async def columns_of(
        self, name: str, names: Sequence[str], verbatim: bool = False
    ) -> list[int | None]:
        """None for a name that is not in the catalogue, even with other spaces around it."""
        texts = await self._host.io(Texts.of, names)
        columns = await self._find(self._pieces(name), texts, trimming=not verbatim)
        return [None if column == MAX_COLUMNS else column for column in columns.tolist()]

    async def await_items(
        self, name: str, names: Sequence[str], verbatim: bool = False
    ) -> list[int | None]:
        """Each name's number among those that entries wait for, or None if it needs none."""
        texts = await self._host.compute(Texts.of, names)
        await self._host.compute(_check, texts)
        await self._host.compute(_check_distinct, texts, [])
        async with self._awaiting:
            await self._host.log.sync()
            ledger = self._store.state.ledger(name)
            pieces, first = await self._awaited_pieces(ledger, texts), ledger.awaited_count
            numbers = await self._find(pieces, texts)
            unknown = await self._find(self._pieces(name), texts) == MAX_COLUMNS
            if len(new := np.flatnonzero(unknown & (numbers == MAX_COLUMNS))):
                numbers[new] = first + np.arange(len(new))
                packed = await self._host.compute(_pack, texts.take(new))
                file = await self._save(packed)
                change = Await(name, ledger.dataset.generation, first, first + len(new), file)
                await self._store.table.propose(replace(change, trimming=not verbatim))
        return [None if number == MAX_COLUMNS else number for number in numbers.tolist()]

    async def awaited_numbers(self, name: str, names: Sequence[str]) -> NDArray[np.int32]:
        """Each name's number among those that entries wait for, or MAX_COLUMNS."""
        pieces = [
            each for each in self._store.state.ledger(name).awaited if not self._is_lost(each)
        ]
        return await self._find(pieces, await self._host.io(Texts.of, names))

    async def awaited_columns(self, name: str) -> NDArray[np.int32]:
        """The column of each awaited name, MAX_COLUMNS if it has none yet, or LOST."""
        async with self._matching[name]:  # those who ask meanwhile find the work done
            pieces, awaited = self._pieces(name), list(self._store.state.ledger(name).awaited)
            digest, known = pieces[-1].digest if pieces else "", self._awaited_columns
            readable = {piece for piece in awaited if not self._is_lost(piece)}
            stale = [p for p in readable if p.file not in known or known[p.file][0] != digest]
            for trimming in {piece.trimming for piece in stale}:
                own = [piece for piece in stale if piece.trimming == trimming]
                parts = [names.texts for names in await self._load(own)]
                found = await self._find(pieces, await self._host.io(Texts.join, parts), trimming)
                split = np.split(found, np.cumsum([*map(len, parts)])[:-1])
                known |= {p.file: (digest, part) for p, part in zip(own, split, strict=True)}
        columns = (
            known[p.file][1] if p in readable else np.full(p.stop - p.first, LOST, np.int32)
            for p in awaited
        )
        return np.concatenate([np.zeros(0, np.int32), *columns])

    async def awaited_page(self, name: str, first: int) -> Items:
        """Some of the awaited names that the catalogue still lacks, from the `first` of those."""
        lacking = np.flatnonzero(await self.awaited_columns(name) == MAX_COLUMNS)[first:]
        if not len(lacking):
            return Items(first=first, names=[])
        return Items(first=first, names=(await self.awaited_names(name, lacking))[1])

    async def awaited_names(self, name: str, numbers: NDArray[Any]) -> tuple[Piece, list[str]]:
        """The piece that has the first of these ascending numbers, and the names of those in it."""
        pieces = self._store.state.ledger(name).awaited
        (names,) = await self._load([piece := pieces[_piece_at(pieces, numbers[0])]])
        texts = names.texts.take(numbers[numbers < piece.stop] - piece.first)
        return piece, await self._host.compute(lambda: list(texts))

    def count_awaited(self, name: str) -> "asyncio.Task[int]":
        """How many awaited columns the dataset lacks. It reads the names only after a change."""

        async def count() -> int:
            if not ledger.awaited:
                return max(0, ledger.waiting_width - ledger.dataset.columns)
            return int(np.sum(await self.awaited_columns(name) == MAX_COLUMNS))

        ledger = self._store.state.ledger(name)
        key = ledger.dataset, ledger.awaited_count, ledger.waiting_width
        known, task = self._counts.get(name, (None, None))
        if not task or known != key or (task.done() and (task.cancelled() or task.exception())):
            self._counts[name] = key, (task := asyncio.create_task(count()))
        return task

    async def _awaited_pieces(self, ledger: Ledger, texts: Texts) -> list[Piece]:
        """Those that can be read, after these names have stood in for any that they once made.

        The names of any other get new numbers, so that a full load can do without it.
        """
        kept: list[Piece] = []
        for piece in list(ledger.awaited):
            if lost := self._is_lost(piece):
                new = np.flatnonzero(await self._find(kept, texts) == MAX_COLUMNS)
                await self._restore([piece], piece.first, texts.take(new))
                lost = self._is_lost(piece)
            kept += [] if lost else [piece]
        return kept

    def _is_lost(self, piece: Piece) -> bool:
        state, members = self._store.state, self._host.log.members()
        return piece.file not in state.files or bool(
            losses.unreadable(state, [piece.file], members)
        )

    async def _find(
        self, pieces: Sequence[Piece], texts: Texts, trimming: bool = False
    ) -> NDArray[np.int32]:
        """Where each name is in the pieces, or MAX_COLUMNS.

        With `trimming`, one that they lack stands for the first that differs only in its padding.
        """
        loaded = list(zip(pieces, await self._load(pieces), strict=True))

        def last_among(indexes: Iterable[tuple[Piece, Names]], names: Texts) -> NDArray[np.int32]:
            wanted, columns = Names(names), np.full(len(names), MAX_COLUMNS, np.int32)
            for piece, known in indexes:
                positions, items = known.matches(wanted)
                columns[positions] = piece.first + items
            return columns

        def find() -> NDArray[np.int32]:
            columns = last_among(loaded, texts)
            if trimming and len(lacking := np.flatnonzero(columns == MAX_COLUMNS)):
                trimmed = ((piece, known.trimmed) for piece, known in reversed(loaded))
                columns[lacking] = last_among(trimmed, texts.take(lacking).trimmed())
            return columns

        return await self._host.io(find)  # a reader must not queue behind a job's arithmetic

    async def _ledger_or_new(self, name: str, window_days: int | None) -> Ledger:
        """A window that is given must be the dataset's."""
        await self._host.log.sync()
        await self.before_declaring(name)
        state, site = self._store.state, self._host.config.site
        deletion = state.deletion(name)
        generation = max(deletion.first_generation, deletion.next_generation)
        new = Dataset(name, site, 0, "", window_days, generation, new_id(self._host.now_us()))
        ledger = state.ledgers.get(name) or Ledger(new)
        if window_days:
            check_window(ledger.dataset, window_days)
        return ledger

    async def _declared_again(self, ledger: Ledger) -> Dataset:
        """That lets a dataset from before the site joined into the federation."""
        if not ledger.apart:
            return ledger.dataset
        site, now_us = self._host.config.site, self._host.now_us()
        admitted = replace(ledger.dataset, owner=site, id=new_id(now_us))
        await self._store.table.propose(SetApart(admitted=admitted))
        return self._store.state.ledger(admitted.name).dataset

    async def _restore(self, pieces: Sequence[Piece], first: int, texts: Texts) -> None:
        """Store again the lost pieces that lie wholly in these names."""
        for piece in pieces:
            if first <= piece.first and piece.stop <= first + len(texts):
                names = texts.slice(piece.first - first, piece.stop - first)
                packed = await self._host.compute(_pack, names)
                file = self._store.state.files.get(piece.file)
                if file and file.digest == digest_of(packed):
                    await restore(self._store, piece.file, np.frombuffer(packed, np.uint8))

    def _pieces(self, name: str) -> list[Piece]:
        if not (ledger := self._store.state.ledger(name)).is_named:
            raise NotFound(f"dataset {name} has integer columns, and no catalogue")
        return list(ledger.pieces)

    async def _append(self, new: Dataset, old: Dataset, packed: bytes) -> Dataset:
        file = await self._save(packed)
        return await self._store.table.propose(Declare(new, old.columns, file), Dataset)

    async def _save(self, packed: bytes) -> File:
        return await self._store.save(np.frombuffer(packed, np.uint8), digest_of(packed))

    async def _slice(self, pieces: Sequence[Piece], start: int, stop: int) -> Texts:
        needed = [piece for piece in pieces if max(start, piece.first) < min(stop, piece.stop)]
        parts = [
            names.texts.slice(max(start - piece.first, 0), stop - piece.first)
            for piece, names in zip(needed, await self._load(needed), strict=True)
        ]
        return Texts.join(parts)

    async def _load(self, pieces: Sequence[Piece]) -> list[Names]:
        cache = self._cache
        for piece in pieces:
            if piece.file not in cache:
                async with self._loading:
                    if piece.file not in cache:
                        packed = await self._store.read_whole(piece.file)
                        cache[piece.file] = Names(await self._host.io(_unpack, packed.tobytes()))
        if self._expiry:
            self._expiry.cancel()
        self._expiry = asyncio.get_running_loop().call_later(CACHED_S, self._drop_cache)
        return [cache[piece.file] for piece in pieces]

    def _drop_cache(self) -> None:
        self._cache, self._awaited_columns = {}, {}


def _decode(site: str, payload: bytes) -> Declaration:
    try:
        step = msgspec.msgpack.decode(payload, type=Declaration)
    except (msgspec.DecodeError, UnicodeDecodeError) as error:
        raise BadInput(f"site {site} sent a malformed declaration: {error}") from None
    if step.version != _VERSION:
        raise BadInput(f"the declaration has format {step.version}, not {_VERSION}")
    return step


def _places_of(few: Hashes, many: Hashes) -> NDArray[np.int64]:
    """Where `many` has any of the `few`. Both are sorted."""
    stops = many.searchsorted(few := distinct(few), "right")
    counts = stops - many.searchsorted(few)
    return np.asarray(np.repeat(stops - counts.cumsum(), counts) + np.arange(counts.sum()))


def _piece_at(pieces: Sequence[Piece], column: int) -> int:
    return max(0, bisect.bisect_right(pieces, column, key=lambda piece: piece.first) - 1)


def _check(texts: Texts) -> None:
    if not len(texts):
        raise BadInput("a catalogue needs at least one item")
    if len(texts) > MAX_ITEMS or len(texts.data) > MAX_ITEM_BYTES:
        raise TooLarge(
            f"{len(texts)} names in {len(texts.data)} bytes are too many for one request; "
            f"the limits are {MAX_ITEMS} names and {MAX_ITEM_BYTES} bytes"
        )
    texts.check("item name")


def _check_distinct(texts: Texts, earlier: Sequence[Names]) -> None:
    new = Names(texts)
    for names in [new, *earlier]:
        positions, firsts = names.matches(new)
        for position in positions[positions != firsts] if names is new else positions:
            raise BadInput(f"item {texts[position]!r} would be in the catalogue twice")


def _chain(digest: str, texts: Texts) -> str:
    return digest_of(b"".join([digest.encode(), texts.offsets.data, texts.data.data]))


def _pack(texts: Texts) -> bytes:
    return exact.pack(np.diff(texts.offsets).astype(np.uint16), texts.data)


def _unpack(packed: bytes) -> Texts:
    arrays = exact.unpack(packed, MAX_ITEM_BYTES + 2 * MAX_ITEMS)
    if [(array.dtype.name, array.ndim) for array in arrays] != [("uint16", 1), ("uint8", 1)]:
        raise BadInput("a piece of a catalogue must hold lengths and bytes")
    texts = Texts(offsets_of(arrays[0]), arrays[1])
    _check(texts)
    return texts
