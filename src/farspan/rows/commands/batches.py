"""Batches that commit on their own, what every commit of rows shares, and seals."""

from datetime import date

from msgspec import Struct
from msgspec.structs import replace

from farspan.errors import Conflict, NotFound, Unavailable
from farspan.rows.api import BUCKETS, AsOf, Receipt
from farspan.rows.batch import Op
from farspan.rows.commands.base import Change, add_file, check_fresh, keep_newest
from farspan.rows.commands.upkeep import Drop, Forget
from farspan.rows.state import FOREVER_US, KEPT_RECEIPTS, File, Ledger, Segment, State
from farspan.rows.table import exports, forgotten, labels, losses, tally
from farspan.sitelog.table import Entry
from farspan.steady import Instant


class When(Struct, frozen=True, array_like=True):
    """When a change was proposed; see `Stamp`."""

    proposed: Instant
    site_us: int

    def stamp(self, ledger: Ledger, entry: Entry) -> int:
        return ledger.stamp(entry.time_us, self.proposed, self.site_us)


class Saved(Struct, frozen=True, array_like=True):
    """A batch's file, which the log has yet to name."""

    file: File
    rows: int
    entries: int
    erased_rows: int = 0
    waiting_width: int = 0


class OneBatch(Change):
    """A batch that is no part of a load."""

    dataset: str
    generation: int  # of the dataset that the batch was checked against
    batch_id: str
    saved: Saved
    when: When

    def ledger(self, state: State) -> Ledger:
        ledger = state.ledger(self.dataset)
        if ledger.dataset.generation != self.generation:
            raise Unavailable(f"dataset {self.dataset} was declared anew meanwhile; try again")
        return ledger

    def receipt(self, op: Op, index: int, time_us: int) -> Receipt:
        saved, ids = self.saved, (self.dataset, self.batch_id)
        receipt = Receipt(*ids, op, index, time_us, saved.rows, saved.entries, saved.file.digest)
        return replace(receipt, erased_rows=saved.erased_rows)

    def earlier(
        self, ledger: Ledger, op: Op, day: date | None = None, full_from: str | None = None
    ) -> Receipt | None:
        """The receipt that a retry gets, however long ago the batch was saved."""
        digest = self.saved.file.digest
        if receipt := ledger.receipt_for(self.batch_id, digest, day, full_from):
            return receipt
        if not (trace := forgotten.find(ledger, self.batch_id)):
            return None
        if not trace.is_of(digest, day):
            raise Conflict(
                f"batch id {self.batch_id} of dataset {self.dataset} is taken by other content"
            )
        return replace(self.receipt(op, trace.index, trace.time_us), day=day)


class PutBatch(OneBatch):
    """Give a program's batch of rows its receipt."""

    op: Op
    day: date | None
    today: date  # the earliest that it can be by the site's clocks
    full_from: str | None  # the first batch of the full load that this one ends
    sent_digest: str | None
    replay: bool
    members: list[str]
    archives_seen: int  # that were searched for its id
    bars_seen: int  # that were searched for its keys
    as_of: date | None = None
    dated: bool = False  # see `exports.is_dated`
    checked_us: int | None = None  # as in `Staged`; up to 0.8.0, its date stood for all keys
    declared: bool = False  # as in a load's beginning
    tallied: bool = False  # from 0.12.0 on

    def apply(self, state: State, entry: Entry) -> Receipt | None:
        """None if an erasure, a readmission, an archive or a newer batch has come between."""
        ledger = self.ledger(state)
        if (self.archives_seen, self.bars_seen) != (len(ledger.archives), len(ledger.bars)):
            return None
        if receipt := self.earlier(ledger, self.op, self.day, self.full_from):
            return receipt
        state.check_takes(self.replay)
        ledger.check_in_window(self.day, self.today)
        since_us = self._since_us(ledger)
        drops_before_us = (since_us or FOREVER_US) if self.full_from else 0
        own = AsOf(self.as_of) if self.as_of else None
        exports.check_not_late(ledger, self.op, own, exports.FOR_BATCH, drops_before_us)
        if self.declared and self.op == "add" and self.as_of and not self.full_from:
            exports.check_added_batch(ledger, self.as_of)
        if exports.last_newer_us(ledger, self.op, self.as_of) > (self.checked_us or 0):
            return None
        check_fresh(state, self.saved.file)
        now_us = self.when.stamp(ledger, entry)
        receipt = replace(
            self.receipt(self.op, entry.index, now_us),
            day=self.day,
            full_since_us=(since_us or now_us) if self.full_from else None,
            sent_digest=self.sent_digest,
            as_of=self.as_of if self.dated and self.checked_us is not None else None,
        )
        ledger.waiting_width = max(ledger.waiting_width, self.saved.waiting_width)
        if self.tallied:
            tally.add(ledger, receipt)
        enter(ledger, [(add_file(state, self.saved.file), receipt)])
        if self.full_from:
            stop_full_loads(state, ledger, self.day)
        if receipt.as_of and receipt.rows:
            exports.note_batch(ledger, receipt.as_of, now_us)
        if receipt.as_of and self.full_from:  # a full load speaks for the keys that it lacks too
            exports.note(ledger, AsOf(receipt.as_of), replaces=self.declared)
        if (
            self.checked_us is None
            and self.op == "replace"
            and self.as_of
            and self.dated
            and receipt.rows
        ):
            exports.note(ledger, AsOf(self.as_of))
        note_rows(state, ledger, entry, receipt, receipt.rows, self.members)
        return receipt

    def _since_us(self, ledger: Ledger) -> int | None:
        """When the full load began, if that was before this batch."""
        if self.full_from is None or self.full_from == self.batch_id:
            return None
        first_us = self._first_us(ledger, self.full_from)
        if self._has_folded_adds(ledger, first_us):
            raise Conflict(
                f"entries that were added since batch {self.full_from} are already summed with "
                "older rows; send the full load again, under new ids"
            )
        return first_us

    def _first_us(self, ledger: Ledger, full_from: str) -> int:
        if (first := ledger.receipts.get(full_from)) and first.day == self.day:
            return first.time_us
        if (trace := forgotten.find(ledger, full_from)) and trace.is_of_day(self.day):
            return trace.time_us
        raise NotFound(
            f"the full load cannot start at batch {full_from}: dataset {self.dataset} "
            f"has no such batch{f' of {self.day}' if self.day else ''}"
        )

    def _has_folded_adds(self, ledger: Ledger, first_us: int) -> bool:
        receipts = ledger.receipts.values()
        if not receipts or first_us < next(iter(receipts)).time_us:  # some are forgotten
            return first_us <= min(ledger.horizon_us, ledger.writers_of(self.day).added_us)
        adds = (r for r in receipts if (r.op, r.day) == ("add", self.day))
        return any(first_us <= add.time_us <= ledger.horizon_us for add in adds)


class Resent(Change):
    """Hold a batch that went into a lost file. Once all are back, they replace its group."""

    dataset: str
    batch_id: str
    file: File
    lost: str  # a file of the group
    revised: bool = False  # earlier releases repaired no group with a corrected load

    def apply(self, state: State, entry: Entry) -> None:
        ledger = state.ledger(self.dataset)
        for files, receipts, corrected_us in losses.groups(state, ledger, [self.lost]):
            if receipts is None or ledger.receipts.get(self.batch_id) not in receipts:
                return
            if corrected_us and not self.revised:
                return
            if self.batch_id not in ledger.resent:
                check_fresh(state, self.file)
                ledger.resent[self.batch_id] = add_file(state, self.file)
            if all(receipt.batch_id in ledger.resent for receipt in receipts):
                for receipt in receipts:
                    ledger.segments[ledger.resent.pop(receipt.batch_id)] = Segment.of(receipt)
                state.drop(ledger, files)
                if corrected_us:
                    Forget(self.dataset, corrected_us, corrected_us).apply(state, entry)


class DropCorrected(Change):
    """Give up lost files that had only corrected lines, and the cuts that would read those."""

    dataset: str
    lost: list[str]

    def apply(self, state: State, entry: Entry) -> None:
        ledger = state.ledger(self.dataset)
        lost = [file for file in self.lost if file in ledger.segments]
        for files, _, corrected_us in losses.needless(state, ledger, lost):
            state.drop(ledger, [file for file in files if file in ledger.segments])
            Forget(self.dataset, corrected_us, corrected_us).apply(state, entry)


class SealLabel(Change):
    """The operator's word that all loads for a label are in."""

    dataset: str
    generation: int | None
    label: str
    if_whole: bool  # refuse while one of them has not committed

    def apply(self, state: State, entry: Entry) -> int:
        ledger = state.ledger(self.dataset)
        ledger.check_generation(self.generation)
        if self.if_whole and (load := ledger.holder_of(self.label)):
            raise Conflict(
                f"load {load} for {self.label} of dataset {self.dataset} has not committed; run "
                "it again on its files, or to let jobs go on without it, run `farspan rows seal "
                f"{self.dataset} {self.label}`"
            )
        if not ledger.is_sealed(self.label):
            labels.seal(ledger, self.label, ledger.stamp(entry.time_us))
        ledger.holds.pop(self.label, None)
        for each in ledger.open_loads.values():
            each.holds_seal &= each.load.seal != self.label
        return ledger.seals[self.label]


def enter(ledger: Ledger, batches: list[tuple[str, Receipt]]) -> None:
    """Let cuts read these files."""
    for file, receipt in batches:
        ledger.segments[file], ledger.receipts[receipt.batch_id] = Segment.of(receipt), receipt
    for old in keep_newest(ledger.receipts, KEPT_RECEIPTS):
        if old.load is None or "~" not in old.batch_id:  # a program could send it
            forgotten.add(ledger.forgotten, old)
        if old.load and old.buckets[1] == BUCKETS:  # the last of its load
            load = ledger.committed.get(old.load)
            if load and load.time_us == old.time_us:
                ledger.committed[old.load] = replace(load, bounds=[])


def stop_full_loads(state: State, ledger: Ledger, day: date | None) -> None:
    """A full load commits. Those that are still open would keep its rows."""
    ledger.interrupted = [each for each in ledger.interrupted if each[0].day != day]
    for other in [each.load for each in ledger.open_loads.values()]:
        if other.full and other.day == day:
            state.abort(ledger, other.id)


def note_rows(
    state: State,
    ledger: Ledger,
    entry: Entry,
    last: Receipt,
    rows: int,
    members: list[str],
    is_whole: bool = False,
) -> None:
    """After a load or a program's batch has been entered, given its last receipt.

    `is_whole` says that no file is lost, which spares each day of a history a look at all files.
    """
    if not (rows or last.full_since_us):
        return
    writers = ledger.writers[last.day.toordinal() if last.day else 0] = ledger.writers_of(last.day)
    writers.note(last.load or "", last.time_us)
    ledger.newest = None
    if last.op == "add":
        writers.added_us = last.time_us
    if last.op != "add" or last.full_since_us:
        writers.apart = []
    if last.full_since_us:
        writers.full_since_us = max(writers.full_since_us, last.full_since_us)
        ledger.full_loads.append(last)
        if not is_whole and losses.lost_for_full_load(state, ledger, last.day, members):
            _give_up_lost(state, ledger, entry, last, members)


def _give_up_lost(
    state: State, ledger: Ledger, entry: Entry, last: Receipt, members: list[str]
) -> None:
    """What a full load replaces goes at once. So do lost names, once every day has had one."""
    Forget(last.dataset, last.time_us, last.time_us).apply(state, entry)
    Drop(last.dataset).apply(state, entry)
    lost = losses.unreadable(state, ledger.awaited_files(), members)
    since_us, days = ledger.writers_of(last.day).full_since_us, ledger.days() - {None}
    for at, piece in enumerate(ledger.awaited):
        if piece.file in lost:
            lost_us = min(since_us, piece.lost_us or since_us)
            if all(ledger.writers_of(day).full_since_us >= lost_us for day in days):
                del state.files[piece.file]
                piece = replace(piece, file="")
                for load in ledger.open_loads.values():
                    state.unstage(
                        load, [n for n, each in load.staged.items() if each.waiting_width]
                    )
            ledger.awaited[at] = replace(piece, lost_us=lost_us)
