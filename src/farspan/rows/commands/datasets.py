"""Declaring, handing on and deleting datasets."""

import numpy as np
from msgspec.structs import asdict, replace

from farspan.errors import Conflict, Forbidden, TooLarge, Unavailable
from farspan.rows import holders
from farspan.rows.api import Dataset
from farspan.rows.commands.base import Change, add_file, check_fresh
from farspan.rows.legacy.erasures import remains_of
from farspan.rows.ordering import distinct
from farspan.rows.state import Deletion, File, Ledger, Piece, Remains, State
from farspan.rows.table import lone_items
from farspan.sitelog.table import Entry
from farspan.specs import MAX_COLUMNS

MAX_DATASETS = 1000
FORKED = "with other items"  # ends the error for a catalogue that has grown in two ways


class Declare(Change):
    """Create or widen a dataset. A catalogue grows by one piece, which starts at `first`."""

    dataset: Dataset
    first: int = 0
    file: File | None = None

    def apply(self, state: State, entry: Entry) -> Dataset:
        new = self.dataset
        ledger = state.ledgers.get(new.name)
        check_current(state, new)
        if ledger is None and len(state.ledgers) >= MAX_DATASETS:
            raise TooLarge(f"this site has {MAX_DATASETS} datasets, which is the limit")
        if ledger is not None and not self._is_news(ledger):
            return ledger.dataset
        ledger = ledger or self._new_ledger(state)
        new = replace(new, generation=ledger.dataset.generation)
        if not ledger.dataset.columns:
            ledger.first_columns = new.columns
        if new.catalogue_digest:
            if self.file is None or self.first != ledger.dataset.columns:
                raise Conflict(
                    f"the catalogue of dataset {new.name} has {ledger.dataset.columns} items, "
                    f"so new ones cannot start at {self.first}"
                )
            check_fresh(state, self.file)
            file = add_file(state, self.file)
            ledger.pieces.append(Piece(file, self.first, new.columns, new.catalogue_digest))
        ledger.dataset = new
        state.ledgers[new.name] = ledger
        if kept := state.remains.pop(new.name, None):
            for name, value in asdict(kept).items():
                setattr(ledger, name, value)
        return new

    def _new_ledger(self, state: State) -> Ledger:
        """No cut of a deleted dataset of the same name is readable in it."""
        deletion = state.deletions.get(self.dataset.name)
        start_us = deletion.clock_us + 1 if deletion else 0
        new = replace(self.dataset, columns=0)
        if deletion and new.id:
            new = replace(new, generation=max(new.generation, deletion.next_generation))
        ledger = Ledger(new, compacted=(start_us, start_us))
        ledger.clock_us = ledger.horizon_us = ledger.erased_us = start_us
        return ledger

    def _is_news(self, ledger: Ledger) -> bool:
        old, new = ledger.dataset, self.dataset
        if (old.catalogue_digest is None) != (new.catalogue_digest is None):
            kind = "integer ids" if old.catalogue_digest is None else "a catalogue of names"
            raise Conflict(f"dataset {old.name} is already declared, with {kind} for columns")
        check_window(old, new.window_days)
        if new.columns > old.columns:
            if new.owner != old.owner:
                raise Forbidden(f"only its owner, site {old.owner}, can widen dataset {old.name}")
            return True
        if new.catalogue_digest not in [None, "", *(piece.digest for piece in ledger.pieces)]:
            raise Conflict(f"site {old.owner} declared dataset {old.name} {FORKED}")
        return False


class Recut(Change):
    """Hold a catalogue's last items in other pieces, which gives them other digests."""

    before: Dataset
    first: int  # the column at which the first piece starts
    pieces: list[tuple[File, int, str]]  # each with its end and digest
    last: bool = False  # no further step is needed

    def apply(self, state: State, entry: Entry) -> None:
        ledger = state.ledger(self.before.name)
        if ledger.dataset != self.before:
            raise Unavailable(f"dataset {self.before.name} has just changed; try again")
        for file, _, _ in self.pieces:
            check_fresh(state, file)
        while ledger.pieces and ledger.pieces[-1].stop > self.first:
            del state.files[ledger.pieces.pop().file]
        if self.last:
            ledger.recut_us = entry.time_us
        first = self.first
        for file, stop, digest in self.pieces:
            ledger.pieces.append(Piece(add_file(state, file), first, stop, digest))
            ledger.dataset, first = (
                replace(self.before, columns=stop, catalogue_digest=digest),
                stop,
            )


class Await(Change):
    """Number more items that entries wait for."""

    dataset: str
    generation: int
    first: int
    stop: int
    file: File
    trimming: bool = False

    def apply(self, state: State, entry: Entry) -> None:
        ledger = state.ledger(self.dataset)
        if (ledger.dataset.generation, ledger.awaited_count) != (self.generation, self.first):
            raise Unavailable(f"another load of dataset {self.dataset} came first; try again")
        if self.stop > MAX_COLUMNS:
            raise TooLarge(f"entries would wait for more than {MAX_COLUMNS} unknown items")
        check_fresh(state, self.file)
        file = add_file(state, self.file)
        ledger.awaited.append(Piece(file, self.first, self.stop, "", trimming=self.trimming))


class NoteHolders(Change):
    """In the entries of 0.11.0, whose tags outlived their loads."""

    dataset: str
    generation: int
    numbers: bytes  # distinct 32-bit ones
    tags: bytes

    def apply(self, state: State, entry: Entry) -> None:
        (ledger := state.ledger(self.dataset)).check_generation(self.generation)
        ledger.holders += bytes(ledger.awaited_count - len(ledger.holders))
        numbers, tags = np.frombuffer(self.numbers, "<i4"), np.frombuffer(self.tags, np.uint8)
        known = np.frombuffer(ledger.holders, np.uint8)
        known[numbers] = holders.joined(known[numbers], tags)


class SetHolders(Change):
    """Note who has some awaited items. The fields are as in `lone_items.store`."""

    dataset: str
    generation: int
    places: bytes  # 32-bit ones
    notes: bytes

    def apply(self, state: State, entry: Entry) -> None:
        (ledger := state.ledger(self.dataset)).check_generation(self.generation)
        places, notes = (
            np.frombuffer(self.places, "<i4"),
            np.frombuffer(self.notes, lone_items.NOTE),
        )
        lone_items.store(ledger, places, notes)


class Offer(Change):
    """Have the dataset's owner add some awaited items, or widen it, once it can."""

    dataset: str
    generation: int
    numbers: bytes = b""  # 32-bit ones
    columns: int = 0
    taken: bool = False  # the catalogue has those items now

    def apply(self, state: State, entry: Entry) -> None:
        (ledger := state.ledger(self.dataset)).check_generation(self.generation)
        old, new = np.frombuffer(ledger.offered, "<i4"), np.frombuffer(self.numbers, "<i4")
        offered = old[~np.isin(old, new)] if self.taken else distinct(np.append(old, new))
        ledger.offered = offered.tobytes()
        ledger.offered_columns = max(ledger.offered_columns, self.columns)


class Yield(Change):
    """Only in the logs of releases whose datasets had no ids. `Merge` has taken its place."""

    dataset: Dataset

    def apply(self, state: State, entry: Entry) -> Dataset:
        ledger = state.ledger(self.dataset.name)
        if replace(ledger.dataset, owner=self.dataset.owner) == self.dataset:
            ledger.dataset = min(ledger.dataset, self.dataset, key=lambda each: each.owner)
        return ledger.dataset


class Merge(Change):
    """Meet another declaration of a name. If they are of the same dataset, the older one stays."""

    dataset: Dataset
    deleted: Deletion = Deletion()  # as the site that has it knows
    site: str = ""  # this one
    keeps_bars: bool = False  # as in `Delete`

    def apply(self, state: State, entry: Entry) -> Dataset | None:
        new, ledger = self.dataset, state.ledgers.get(self.dataset.name)
        _check_not_deleted(state, new)
        superseded = state.superseded.get(new.name, Deletion())
        if ledger and ledger.dataset.id != new.id and superseded.covers(new):
            raise _deleted(new.name)
        if ledger and not ledger.apart and self.deleted.covers(ledger.dataset):
            raise _unheard(new.name)
        state.superseded[new.name] = superseded.joined(self.deleted)
        if ledger is None:
            return None
        old = ledger.dataset
        if ledger.apart and not (old.id and old.id == new.id):
            if ledger.receipts:
                raise Conflict(apart_words(old.name))
            _drop(state, ledger, entry, self.keeps_bars)
            return None
        alike, partial = _alike(old, new), ledger.pieces and old.columns < new.columns
        if new.id < old.id and partial and not (alike or ledger.receipts or old.owner == self.site):
            # Its owner may give way before it has sent the rest.
            _drop(state, ledger, entry, self.keeps_bars)
            return None
        if (new.id, new.owner) < (old.id, old.owner) and alike:
            if old.id != new.id:
                ledger.former_ids.append(old.id)
                generation = old.generation if new.id else new.generation
                ledger.dataset = replace(old, id=new.id, owner=new.owner, generation=generation)
            elif not new.id and old.generation == new.generation:
                ledger.dataset = replace(old, owner=new.owner)
        ledger.apart = False
        return ledger.dataset


class NoteMerged(Change):
    """Another site has merged equal declarations of a dataset, of which this site has one."""

    dataset: str
    ids: tuple[str, ...]

    def apply(self, state: State, entry: Entry) -> None:
        ledger = state.ledgers.get(self.dataset)
        if ledger and ledger.dataset.id in self.ids:
            known = ledger.dataset.id, *ledger.former_ids
            ledger.former_ids += [each for each in self.ids if each not in known]


class Delete(Change):
    """Drop all that this site has of a dataset. Without an id, of its earlier generations."""

    dataset: str
    first_generation: int
    everywhere: bool = True  # if not, this site may take that dataset from another
    id: str | None = None  # empty: only a dataset that has none
    seen_us: int | None = None  # the ledger's clock, when its rows were judged
    keeps_batches: bool = False  # only in the entries of earlier releases
    keeps_bars: bool = False  # for the next dataset of the name; earlier releases forgot them

    def apply(self, state: State, entry: Entry) -> None:
        name, ledger = self.dataset, state.ledgers.get(self.dataset)
        ids = [self.id]
        if ledger and self.covers(ledger.dataset) and not (ledger.apart and self.everywhere):
            if self.seen_us not in (None, ledger.clock_us):
                raise Unavailable(f"dataset {name} has just changed; try again")
            ids.append(ledger.dataset.id)
            _drop(state, ledger, entry, self.keeps_bars)
            if not self.everywhere and not ledger.apart:
                former = {} if state.upgraded else asdict(remains_of(ledger, self.keeps_batches))
                state.remains[name] = Remains(ledger.quarantines, ledger.bars, **former)
        if self.everywhere:
            first_generation = 0 if self.id else self.first_generation
            deleted = Deletion(first_generation, ids=tuple(filter(None, ids)))
            state.deletions[name] = state.deletion(name).joined(deleted)

    def covers(self, held: Dataset) -> bool:
        if self.id:
            return held.id == self.id
        return self.id in (None, held.id) and held.generation < self.first_generation


class Unlearn(Change):
    """At a site's first meeting with another: what it deleted on its own is nobody else's."""

    def apply(self, state: State, entry: Entry) -> None:
        for name, old in state.deletions.items():
            state.deletions[name] = replace(old, first_generation=0, ids=())


class SetApart(Change):
    """Keep the datasets of sites that join out of the federation, or let one of them in."""

    owners: tuple[str, ...] = ()
    admitted: Dataset | None = None  # with a new id, so that it is the youngest of its name

    def apply(self, state: State, entry: Entry) -> None:
        for ledger in state.ledgers.values():
            ledger.apart |= ledger.dataset.owner in self.owners
        if (new := self.admitted) and (ledger := state.ledger(new.name)).apart:
            ledger.former_ids.append(ledger.dataset.id)
            ledger.dataset, ledger.apart = (
                replace(ledger.dataset, id=new.id, owner=new.owner),
                False,
            )


class Transfer(Change):
    """Give a retired site's datasets to its heir."""

    owner: str
    heir: str

    def apply(self, state: State, entry: Entry) -> None:
        for ledger in state.ledgers.values():
            if ledger.dataset.owner == self.owner:
                ledger.dataset = replace(ledger.dataset, owner=self.heir)


def apart_words(dataset: str) -> str:
    return (
        f"its dataset {dataset} is from before it joined. At that site, run `farspan dataset "
        "delete`, which drops only its own rows, or let those count by running the same "
        "`farspan dataset create` again"
    )


def _alike(old: Dataset, new: Dataset) -> bool:
    """An owner that lost its past may have fewer columns, or more."""
    if len({(each.window_days, each.catalogue_digest is None) for each in (old, new)}) > 1:
        return False
    same = (old.columns, old.catalogue_digest) == (new.columns, new.catalogue_digest)
    return same or old.owner == new.owner


def _drop(state: State, ledger: Ledger, entry: Entry, keeps_bars: bool) -> None:
    """Its erasures outlast it: their keys stay barred, and every disk must still confirm them."""
    name = ledger.dataset.name
    if keeps_bars and ledger.bars:
        state.remains[name] = Remains(bars=ledger.bars)
    for batch_id, purge in ledger.purges.items():
        if not purge.rewritten_index:
            purge.rewritten_index, purge.rewritten_epoch = entry.index, state.epoch
        state.deleted_purges.setdefault(name, {})[batch_id] = purge
    for file in ledger.files():
        del state.files[file]
    del state.ledgers[name]
    state.pins = {job: cut for job, cut in state.pins.items() if cut.dataset != name}
    state.blocking = [row for row in state.blocking if row.dataset != name]
    old = state.deletion(name)
    next_generation = max(old.next_generation, ledger.dataset.generation + 1)
    state.deletions[name] = replace(old, clock_us=ledger.clock_us, next_generation=next_generation)


def check_current(state: State, new: Dataset) -> None:
    """Raise an error unless a declaration is of the dataset that this site has, if it has one."""
    _check_not_deleted(state, new)
    held = ledger.dataset if (ledger := state.ledgers.get(new.name)) else new
    if new.id != held.id:
        raise Unavailable(f"dataset {new.name} was declared meanwhile; try again")
    if not new.id and new.generation != held.generation:
        raise _deleted(new.name) if new.generation < held.generation else _unheard(new.name)


def _check_not_deleted(state: State, new: Dataset) -> None:
    if state.deletion(new.name).covers(new):
        raise _deleted(new.name)


def _deleted(name: str) -> Conflict:
    return Conflict(f"that declaration of dataset {name} has been deleted")


def _unheard(name: str) -> Unavailable:
    return Unavailable(f"this site has yet to hear that dataset {name} was deleted")


def check_window(old: Dataset, window_days: int | None) -> None:
    if window_days != old.window_days:
        window = f"a window of {old.window_days} days" if old.window_days else "no window"
        raise Conflict(f"dataset {old.name} is already declared, with {window}")
