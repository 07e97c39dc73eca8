"""The changes to the row service's table. Each is deterministic, and safe to apply twice."""

from datetime import date
from itertools import islice
from typing import Any

from msgspec import Struct, field
from msgspec.structs import replace

from farspan.errors import Conflict, Forbidden, NotFound, Refused, TooLarge, Unavailable
from farspan.rows import losses, retention
from farspan.rows.api import BlockingRow, Dataset, Quarantine, Receipt
from farspan.rows.batch import Op
from farspan.rows.records import SLOTS
from farspan.rows.state import KEPT_RECEIPTS, Deletion, File, Ledger, Piece, Purge, Segment, State
from farspan.sitelog.table import Entry
from farspan.specs import Cut
from farspan.steady import Instant

MAX_DATASETS = 1000
MAX_QUARANTINES = 10_000
KEPT_SEALS = 1000
KEPT_PURGES = 1000  # finished ones
KEPT_BLOCKING_ROWS = 100


class Change(Struct, tag=True):
    def apply(self, state: State, entry: Entry) -> Any:
        raise NotImplementedError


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
            _check_fresh(state, self.file)
            file = _add_file(state, self.file)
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

    def apply(self, state: State, entry: Entry) -> None:
        name, ledger = self.dataset, state.ledgers.get(self.dataset)
        deletion = state.deletions.get(name, Deletion(0, 0))
        if ledger and ledger.dataset.generation < self.first_generation:
            for file in [
                *ledger.segments,
                *ledger.resent.values(),
                *(p.file for p in ledger.pieces),
            ]:
                del state.files[file]
            del state.ledgers[name]
            state.pins = {job: cut for job, cut in state.pins.items() if cut.dataset != name}
            state.blocking = [row for row in state.blocking if row.dataset != name]
            deletion = replace(deletion, clock_us=ledger.clock_us)
        first_generation = max(deletion.first_generation, self.first_generation)
        state.deletions[name] = replace(deletion, first_generation=first_generation)


class Transfer(Change):
    """Give a retired site's datasets to its heir."""

    owner: str
    heir: str

    def apply(self, state: State, entry: Entry) -> None:
        for ledger in state.ledgers.values():
            if ledger.dataset.owner == self.owner:
                ledger.dataset = replace(ledger.dataset, owner=self.heir)


class Record(Change):
    """Give a batch its receipt."""

    dataset: str
    batch_id: str
    op: Op
    file: File
    rows: int
    entries: int
    asked_us: int  # by a wall clock, since stamps may run ahead of it
    erase_within_us: int
    proposed: Instant | None = None
    generation: int = 0  # of the dataset that the batch was checked against
    day: date | None = None
    full_from: str | None = None  # the first batch of the full load that this one ends
    after_loss: bool = False  # files are lost, so what that load replaces should go at once

    def apply(self, state: State, entry: Entry) -> Receipt:
        ledger = state.ledger(self.dataset)
        if ledger.dataset.generation != self.generation:
            raise Unavailable(f"dataset {self.dataset} was declared anew meanwhile; try again")
        if receipt := ledger.receipt_for(self.batch_id, self.file.digest, self.day, self.full_from):
            return receipt
        _check_fresh(state, self.file)
        since_us = self._since_us(ledger)
        now = ledger.stamp(entry.time_us, self.proposed)
        purge = Purge(now, self.rows, self.asked_us, self.erase_within_us)
        if self.op == "erase":
            ledger.purges[self.batch_id] = purge
        receipt = ledger.receipts[self.batch_id] = Receipt(
            self.dataset,
            self.batch_id,
            self.op,
            index=entry.index,
            time_us=now,
            rows=self.rows,
            entries=self.entries,
            digest=self.file.digest,
            erased_by_us=purge.deadline_us if self.op == "erase" else None,
            day=self.day,
            full_since_us=(since_us or now) if self.full_from else None,
        )
        ledger.segments[_add_file(state, self.file)] = _segment_of(receipt)
        _keep_newest(ledger.receipts, KEPT_RECEIPTS)
        if self.full_from:
            ledger.full_loads.append(receipt)
        if self.after_loss:
            Forget(self.dataset, now, now).apply(state, entry)
            Drop(self.dataset).apply(state, entry)
        return receipt

    def _since_us(self, ledger: Ledger) -> int | None:
        """When the full load began, if that was before this batch."""
        if self.full_from is None or self.full_from == self.batch_id:
            return None
        first = ledger.receipts.get(self.full_from)
        if first is None or first.day != self.day:
            raise NotFound(
                f"the full load cannot start at batch {self.full_from}: dataset {self.dataset} "
                f"has no such batch{f' of {self.day}' if self.day else ''}"
            )
        adds = (r for r in ledger.receipts.values() if (r.op, r.day) == ("add", self.day))
        if any(first.time_us <= add.time_us <= ledger.horizon_us for add in adds):
            raise Conflict(
                f"entries that were added since batch {self.full_from} are already summed with "
                "older rows; send the full load again, under new ids"
            )
        return first.time_us


class Resent(Change):
    """Hold a batch that went into a lost file. Once all are back, they replace its group."""

    dataset: str
    batch_id: str
    file: File
    lost: str  # a file of the group

    def apply(self, state: State, entry: Entry) -> None:
        ledger = state.ledger(self.dataset)
        for files, receipts in losses.groups(state, ledger, [self.lost]):
            if receipts is None or ledger.receipts.get(self.batch_id) not in receipts:
                return
            if self.batch_id not in ledger.resent:
                _check_fresh(state, self.file)
                ledger.resent[self.batch_id] = _add_file(state, self.file)
            if all(receipt.batch_id in ledger.resent for receipt in receipts):
                for receipt in receipts:
                    ledger.segments[ledger.resent.pop(receipt.batch_id)] = _segment_of(receipt)
                state.drop(ledger, files)


class SetSeal(Change):
    dataset: str
    label: str

    def apply(self, state: State, entry: Entry) -> int:
        ledger = state.ledger(self.dataset)
        if self.label not in ledger.seals:
            ledger.seals[self.label] = ledger.stamp(entry.time_us)
            _keep_newest(ledger.seals, KEPT_SEALS)
        return ledger.seals[self.label]


class Pin(Change):
    """Make a job's cut. Without a cutoff, it takes every receipt so far."""

    job: str
    dataset: str
    cutoff_us: int | None
    keep_previous: bool
    today: date | None = None  # the job's, where its window ends

    def apply(self, state: State, entry: Entry) -> Cut:
        if self.job not in state.pins:
            ledger = state.ledger(self.dataset)
            cut = self._previous(ledger) if self.keep_previous else self._new(ledger, entry)
            state.check_readable(cut)
            ledger.clock_us = max(ledger.clock_us, cut.cutoff_us)
            state.pins[self.job] = cut
        return state.pins[self.job]

    def _previous(self, ledger: Ledger) -> Cut:
        if ledger.previous is None:
            raise Refused(
                f"there is no previous cut of dataset {self.dataset} to keep: no job on it has "
                "committed, or some of its rows are gone; submit the job without keeping it"
            )
        return ledger.previous

    def _new(self, ledger: Ledger, entry: Entry) -> Cut:
        now_us = max(entry.time_us, ledger.clock_us)
        cutoff_us = now_us if self.cutoff_us is None else self.cutoff_us
        included = (r.index for r in reversed(ledger.receipts.values()) if r.time_us <= cutoff_us)
        first_day = ledger.first_day(self.today) if self.today else None
        return Cut(self.dataset, next(included, 0), cutoff_us, ledger.dataset.columns, first_day)


class Keep(Change):
    """The job has committed, so its cut is the previous one, unless a later cut is."""

    job: str

    def apply(self, state: State, entry: Entry) -> None:
        if cut := state.pins.get(self.job):
            state.keep(cut)


class Release(Change):
    job: str

    def apply(self, state: State, entry: Entry) -> None:
        state.pins.pop(self.job, None)


class Summarise(Change):
    """Only in the logs of 0.1.0, which kept a cut as the previous one when it was summarised."""

    cut: Cut
    last: bool = True

    def apply(self, state: State, entry: Entry) -> None:
        if self.last:
            state.keep(self.cut)


class NoteBlocking(Change):
    row: BlockingRow

    def apply(self, state: State, entry: Entry) -> None:
        if all((row.job, row.row_id) != (self.row.job, self.row.row_id) for row in state.blocking):
            state.blocking.append(replace(self.row, time_us=entry.time_us))
            del state.blocking[:-KEPT_BLOCKING_ROWS]


class SetQuarantine(Change):
    dataset: str
    row_id: str
    by: str
    reason: str
    lift: bool
    proposed: Instant | None = None

    def apply(self, state: State, entry: Entry) -> Quarantine:
        ledger = state.ledger(self.dataset)
        history = ledger.quarantines
        last = next((each for each in reversed(history) if each.row_id == self.row_id), None)
        if last and self.lift == (last.until_us is not None):
            return last
        if self.lift:
            if last is None:
                raise NotFound(f"row {self.row_id} of dataset {self.dataset} is not quarantined")
            until_us = ledger.stamp(entry.time_us, self.proposed)
            lifted = replace(last, until_us=until_us, lifted_by=self.by)
            history[history.index(last)] = lifted
            return lifted
        if len(history) >= MAX_QUARANTINES:
            raise TooLarge(f"dataset {self.dataset} has {MAX_QUARANTINES} quarantine records")
        from_us = ledger.stamp(entry.time_us, self.proposed)
        history.append(Quarantine(self.row_id, self.by, self.reason, from_us))
        return history[-1]


class Forget(Change):
    """Give up history, so that compaction may fold it."""

    dataset: str
    horizon_us: int
    erased_us: int

    def apply(self, state: State, entry: Entry) -> None:
        ledger = state.ledger(self.dataset)
        ledger.erased_us = max(ledger.erased_us, self.erased_us)
        ledger.horizon_us = max(ledger.horizon_us, self.horizon_us, self.erased_us)
        if ledger.previous and ledger.previous.cutoff_us < ledger.erased_us:
            ledger.previous = None


class Drop(Change):
    """Drop the days up to `expired`, and the segments that no readable cut needs."""

    dataset: str
    expired: date | None = None

    def apply(self, state: State, entry: Entry) -> None:
        ledger = state.ledger(self.dataset)
        if self.expired:
            ledger.expired = max(self.expired, ledger.expired or self.expired)
            days = {day for day in ledger.days() if day and day <= self.expired}
            state.drop(ledger, [file for file, s in ledger.segments.items() if s.day in days])
        if ledger.previous and ledger.has_expired(ledger.previous.first_day):
            ledger.previous = None
        state.drop(ledger, retention.unused(state, ledger))
        ledger.full_loads = retention.unfinished(ledger)


class Swap(Change):
    """One step of compaction: `outputs` take over the slots of `inputs` that are below `stop`."""

    dataset: str
    steps: int = field(name="generation")  # the ledger's, when this one was planned
    inputs: list[str]
    stop: int
    outputs: list[tuple[File, Segment]]
    compacted: tuple[int, int] | None  # on the last step of a full compaction
    generation: int = field(default=0, name="dataset_generation")

    def apply(self, state: State, entry: Entry) -> None:
        ledger = state.ledger(self.dataset)
        if (ledger.steps, ledger.dataset.generation) != (self.steps, self.generation):
            raise Unavailable(f"another compaction of dataset {self.dataset} came first")
        for file, _ in self.outputs:
            _check_fresh(state, file)
        ledger.steps += 1
        for name in self.inputs:
            segment = ledger.segments[name]
            segment.start = max(segment.start, self.stop)
            if segment.start >= segment.stop:
                del ledger.segments[name], state.files[name]
        for file, segment in self.outputs:
            ledger.segments[_add_file(state, file)] = segment
        if self.compacted:
            ledger.compacted = self.compacted
            while ledger.resent:  # nothing is lost any more, and they may hold erased rows
                del state.files[ledger.resent.popitem()[1]]
            for purge in ledger.purges.values():
                if not purge.rewritten_index and purge.time_us <= self.compacted[1]:
                    purge.rewritten_index, purge.rewritten_epoch = entry.index, state.epoch
            finished = [name for name, purge in ledger.purges.items() if purge.rewritten_index]
            for name in finished[:-KEPT_PURGES]:
                del ledger.purges[name]


class Mark(Change):
    """A node's finding about its own copies, which are given as {file id: copy}."""

    node: str
    copies: dict[str, str]
    damaged: bool

    def apply(self, state: State, entry: Entry) -> None:
        for name, copy in self.copies.items():
            file = state.files.get(name)
            if file and file.copies.get(self.node) == copy:
                others = [node for node in file.damaged if node != self.node]
                file.damaged = [*others, self.node] if self.damaged else others


class Recopied(Change):
    """Replace a file's copies with two that were just verified, unless they changed meanwhile."""

    file: str
    before: dict[str, str]
    after: dict[str, str]

    def apply(self, state: State, entry: Entry) -> None:
        file = state.files.get(self.file)
        new = set(self.after.values()) - set(self.before.values())
        if file and file.copies == self.before and not any(map(state.expired, new)):
            file.copies, file.damaged = self.after, []


class EndEpoch(Change):
    epoch: int

    def apply(self, state: State, entry: Entry) -> None:
        state.epoch = max(state.epoch, self.epoch + 1)


class Swept(Change):
    """The node has deleted every file that the log had retired by `index`."""

    node: str
    index: int

    def apply(self, state: State, entry: Entry) -> None:
        state.swept[self.node] = max(self.index, state.swept.get(self.node, 0))


Command = (
    Declare
    | Yield
    | Delete
    | Transfer
    | Record
    | Resent
    | SetSeal
    | Pin
    | Keep
    | Release
    | Summarise
    | NoteBlocking
    | SetQuarantine
    | Forget
    | Drop
    | Swap
    | Mark
    | Recopied
    | EndEpoch
    | Swept
)


def apply(state: State, command: Command, entry: Entry) -> Any:
    return command.apply(state, entry)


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


def _segment_of(receipt: Receipt) -> Segment:
    time_us = receipt.time_us
    return Segment(0, SLOTS, SLOTS, time_us, time_us, receipt.rows, receipt.entries, receipt.day)


def _check_fresh(state: State, file: File) -> None:
    if any(map(state.expired, file.copies.values())):
        raise Unavailable("storing the copies took too long; try again")


def _add_file(state: State, file: File) -> str:
    name = min(file.copies.values())
    state.files[name] = file
    return name


def _keep_newest(records: dict[str, Any], count: int) -> None:
    for name in list(islice(records, max(0, len(records) - count))):
        del records[name]
