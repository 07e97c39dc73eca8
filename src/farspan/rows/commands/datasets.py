"""Declaring, handing on and deleting datasets."""

from msgspec.structs import replace

from farspan.errors import Conflict, Forbidden, TooLarge, Unavailable
from farspan.rows.api import Dataset
from farspan.rows.commands.base import Change, add_file, check_fresh
from farspan.rows.state import Deletion, File, Ledger, Piece, State
from farspan.sitelog.table import Entry

MAX_DATASETS = 1000


class Declare(Change):
    """Create or widen a dataset. A catalogue grows by one piece, which starts at `first`."""

    dataset: Dataset
    first: int = 0
    file: File | None = None

    def apply(self, state: State, entry: Entry) -> Dataset:
        new = self.dataset
        ledger = state.ledgers.get(new.name)
        check_generation(state, new)
        if ledger is None and len(state.ledgers) >= MAX_DATASETS:
            raise TooLarge(f"this site has {MAX_DATASETS} datasets, which is the limit")
        if ledger is not None and not self._is_news(ledger):
            return ledger.dataset
        ledger = ledger or self._new_ledger(state)
        if new.catalogue_digest is not None:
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
        return new

    def _new_ledger(self, state: State) -> Ledger:
        """No cut of a deleted dataset of the same name is readable in it."""
        deletion = state.deletions.get(self.dataset.name)
        start_us = deletion.clock_us + 1 if deletion else 0
        ledger = Ledger(replace(self.dataset, columns=0), compacted=(start_us, start_us))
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
        if new.catalogue_digest not in [None, *(piece.digest for piece in ledger.pieces)]:
            raise Conflict(f"site {old.owner} declared dataset {old.name} with other items")
        return False


class Yield(Change):
    """Two sites declared the same dataset, unknown to each other. The first by name owns it."""

    dataset: Dataset

    def apply(self, state: State, entry: Entry) -> Dataset:
        ledger = state.ledger(self.dataset.name)
        if replace(ledger.dataset, owner=self.dataset.owner) == self.dataset:
            ledger.dataset = min(ledger.dataset, self.dataset, key=lambda each: each.owner)
        return ledger.dataset


class Delete(Change):
    """Drop all that this site has of a dataset's earlier generations."""

    dataset: str
    first_generation: int
    everywhere: bool = True  # if not, this site may take that generation from another

    def apply(self, state: State, entry: Entry) -> None:
        name, ledger = self.dataset, state.ledgers.get(self.dataset)
        deletion = state.deletions.get(name, Deletion(0, 0))
        if ledger and ledger.dataset.generation < self.first_generation:
            for file in [
                *ledger.segments,
                *ledger.resent.values(),
                *(p.file for p in [*ledger.pieces, *ledger.awaited]),
            ]:
                del state.files[file]
            del state.ledgers[name]
            state.pins = {job: cut for job, cut in state.pins.items() if cut.dataset != name}
            state.blocking = [row for row in state.blocking if row.dataset != name]
            deletion = replace(deletion, clock_us=ledger.clock_us)
        first_generation = max(deletion.first_generation, self.first_generation * self.everywhere)
        state.deletions[name] = replace(deletion, first_generation=first_generation)


class Transfer(Change):
    """Give a retired site's datasets to its heir."""

    owner: str
    heir: str

    def apply(self, state: State, entry: Entry) -> None:
        for ledger in state.ledgers.values():
            if ledger.dataset.owner == self.owner:
                ledger.dataset = replace(ledger.dataset, owner=self.heir)


def check_generation(state: State, new: Dataset) -> None:
    """Raise an error unless a declaration is of the generation that this site is at."""
    ledger = state.ledgers.get(new.name)
    held = ledger.dataset.generation if ledger else new.generation
    if new.generation < max(held, state.first_generation(new.name)):
        raise Conflict(f"that declaration of dataset {new.name} has been deleted")
    if new.generation > held:
        raise Unavailable(f"this site has yet to hear that dataset {new.name} was deleted")


def check_window(old: Dataset, window_days: int | None) -> None:
    if window_days != old.window_days:
        window = f"a window of {old.window_days} days" if old.window_days else "no window"
        raise Conflict(f"dataset {old.name} is already declared, with {window}")
