"""The entries by which earlier releases took batches, mended erasures and set seals."""

from datetime import date
from itertools import takewhile

from msgspec.structs import replace

from farspan.errors import Conflict, NotFound, Unavailable
from farspan.rows.api import Receipt
from farspan.rows.batch import Op
from farspan.rows.commands.base import Change, add_file, check_fresh, keep_newest
from farspan.rows.commands.upkeep import Drop, Forget
from farspan.rows.expiry import start_us
from farspan.rows.legacy import erasures, guards, progress, seals, takeover
from farspan.rows.legacy.state import Erased, Load
from farspan.rows.state import (
    FOREVER_US,
    KEPT_RECEIPTS,
    KEPT_SEALS,
    File,
    Ledger,
    Purge,
    Segment,
    State,
)
from farspan.rows.table import forgotten
from farspan.sitelog.table import Entry
from farspan.steady import Instant

KEPT_A_BUCKET = 1200  # traces, by the releases that had no archives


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
    lost_names: tuple[str, ...] = ()  # files of awaited items among them
    waiting_width: int = 0
    erased_rows: int = 0
    erasures_seen_us: int = FOREVER_US  # the latest erasure whose rows it was searched for
    marks: bytes = b""  # earlier releases' form of `bars`, with the next field
    asked_on: date | None = None
    sent_digest: str | None = None
    bars: tuple[Erased, ...] = ()  # the keys that it erases, without their stamp
    site_us: int = 0  # see `Stamp`. The entries of earlier releases have none, and are not guarded.
    holds_seals: bool = False
    archives_seen: int | None = None  # that were searched for its id
    mends_seen: int | None = None

    def apply(self, state: State, entry: Entry) -> Receipt | None:
        """None if an erasure, a mended day or an archive has come between."""
        ledger = state.ledger(self.dataset)
        if ledger.dataset.generation != self.generation:
            raise Unavailable(f"dataset {self.dataset} was declared anew meanwhile; try again")
        if self.site_us:
            takeover.take_over(ledger)
        if self.archives_seen not in (None, len(ledger.archives)):
            return None
        if self.mends_seen not in (None, ledger.mends):
            return None
        if ledger.erased and ledger.erased[-1].time_us > self.erasures_seen_us:
            later = erasures.later_than(ledger, self.batch_id, self.day)
            if later and later[-1].time_us > self.erasures_seen_us:
                return None
        if receipt := ledger.receipt_for(self.batch_id, self.file.digest, self.day, self.full_from):
            return receipt
        load = progress.load_of(ledger, self.batch_id) if ledger.tracked else None
        if receipt := self._forgotten_receipt(ledger, load):
            return receipt
        if load and self.site_us:
            guards.check(ledger, load, progress.number_in(load, self.batch_id) is not None)
        check_fresh(state, self.file)
        since_us = self._since_us(ledger, load)
        now = ledger.stamp(entry.time_us, self.proposed, self.site_us)
        purge = Purge(now, self.rows, self.asked_us, self.erase_within_us)
        if self.op == "erase":
            ledger.purges[self.batch_id] = purge
        if self.marks:
            self._remember(ledger, now)
        for each in self.bars:
            erasures.remember(ledger, replace(each, time_us=now))
        ledger.waiting_width = max(ledger.waiting_width, self.waiting_width)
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
            erased_rows=self.erased_rows,
            sent_digest=self.sent_digest,
        )
        ledger.segments[add_file(state, self.file)] = Segment.of(receipt)
        if ledger.tracked:
            progress.note(ledger, receipt)
        if load:
            seals.update(ledger, load, entry, self.holds_seals)
        for old in keep_newest(ledger.receipts, KEPT_RECEIPTS):
            if ledger.tracked and not progress.load_of(ledger, old.batch_id):
                traces = forgotten.add(ledger.forgotten, old)
                if self.archives_seen is None:
                    del traces[: -KEPT_A_BUCKET * forgotten.TRACE_BYTES]
        if self.full_from:
            ledger.full_loads.append(receipt)
        if self.after_loss:
            Forget(self.dataset, now, now).apply(state, entry)
            Drop(self.dataset).apply(state, entry)
            self._give_up_names(state, ledger)
        return receipt

    def _give_up_names(self, state: State, ledger: Ledger) -> None:
        """Once every day has had a full load since the loss, no entry waits for them."""
        for at, piece in enumerate(ledger.awaited):
            if piece.file in self.lost_names:
                since_us = progress.written(ledger, self.day).full_since_us
                lost_us = min(since_us, piece.lost_us or since_us)
                days = ledger.days() - {None} if self.day else ()
                if all(progress.written(ledger, day).full_since_us >= lost_us for day in days):
                    del state.files[piece.file]
                    piece = replace(piece, file="")
                ledger.awaited[at] = replace(piece, lost_us=lost_us)

    def _forgotten_receipt(self, ledger: Ledger, load: Load | None) -> Receipt | None:
        """For a batch that was saved long ago. One of a load gets the time of its latest."""
        if load and progress.was_saved(load, self.batch_id):
            index, time_us = load.progress.last_index, load.progress.last_us
        elif trace := forgotten.find(ledger, self.batch_id):
            if not trace.is_of(self.file.digest, self.day):
                raise Conflict("its id is taken by other content")
            index, time_us = trace.index, trace.time_us
        else:
            return None
        sizes, digest = (self.rows, self.entries), self.file.digest
        receipt = Receipt(self.dataset, self.batch_id, self.op, index, time_us, *sizes, digest)
        return replace(receipt, day=self.day, erased_rows=self.erased_rows)

    def _remember(self, ledger: Ledger, now_us: int) -> None:
        """As earlier releases did, since their later entries depend on it."""
        if ledger.dataset.window_days:
            day = max(filter(None, [self.asked_on, *ledger.days()]))
            ledger.erased = [each for each in ledger.erased if not ledger.has_expired(each.day)]
            ledger.erased.append(Erased(now_us, day, self.marks))
        elif (first_us := erasures.oldest_load_us(ledger)) < now_us:
            ledger.erased = [each for each in ledger.erased if each.time_us > first_us]
            ledger.erased.append(Erased(now_us, None, self.marks))

    def _since_us(self, ledger: Ledger, load: Load | None) -> int | None:
        """When the full load began, if that was before this batch."""
        if self.full_from is None or self.full_from == self.batch_id:
            return None
        first_us = self._first_us(ledger, self.full_from, load)
        if self._has_folded_adds(ledger, first_us):
            raise Conflict("added entries are already summed with older rows")
        return first_us

    def _first_us(self, ledger: Ledger, full_from: str, load: Load | None) -> int:
        if load and load.progress.first_us and progress.number_in(load, full_from) is not None:
            return load.progress.first_us
        if (first := ledger.receipts.get(full_from)) and first.day == self.day:
            return first.time_us
        if (trace := forgotten.find(ledger, full_from)) and trace.is_of_day(self.day):
            return trace.time_us
        raise NotFound("the full load has no such first batch")

    def _has_folded_adds(self, ledger: Ledger, first_us: int) -> bool:
        receipts = ledger.receipts.values()
        if not receipts or first_us < next(iter(receipts)).time_us:  # some are forgotten
            return first_us <= min(ledger.horizon_us, progress.written(ledger, self.day).added_us)
        adds = (r for r in receipts if (r.op, r.day) == ("add", self.day))
        return any(first_us <= add.time_us <= ledger.horizon_us for add in adds)


class Remember(Change):
    """An erasure is sent again: keep the keys that an earlier release did not, or mend its day."""

    dataset: str
    generation: int
    batch_id: str
    marks: bytes
    as_of: date | None
    asked_us: int = 0  # within that day; without it, the rule is that of earlier releases

    def apply(self, state: State, entry: Entry) -> None:
        ledger = state.ledger(self.dataset)
        ledger.check_generation(self.generation)
        takeover.take_over(ledger)
        if not (receipt := ledger.receipts.get(self.batch_id)):
            return
        if not (own := erasures.records_of(ledger, receipt)):
            day = erasures.day_at(ledger, receipt.time_us)
            stamp = ledger.stamp(entry.time_us)
            own = [Erased(stamp, day, self.marks, self.batch_id, first_us=receipt.time_us)]
            ledger.erased += own
        if self.as_of and self.asked_us:
            erasures.mend(ledger, receipt, self.marks, self.as_of, self.asked_us)
        elif self.as_of and self.as_of != own[0].day:
            erasures.check_may_move(ledger, own, self.as_of)
            for each in own:
                dated = replace(each, day=self.as_of, batch_id=self.batch_id, backdated=True)
                dated = replace(dated, asked_us=start_us(self.as_of))
                ledger.erased[ledger.erased.index(each)] = dated


class EndMend(Change):
    """No line is left that came in while an erasure's day was too early, and none can come."""

    dataset: str
    generation: int
    batch_id: str
    mends_seen: int

    def apply(self, state: State, entry: Entry) -> None:
        ledger = state.ledger(self.dataset)
        ledger.check_generation(self.generation)
        if ledger.mends == self.mends_seen and (receipt := ledger.receipts.get(self.batch_id)):
            first = erasures.records_of(ledger, receipt)[0]
            ledger.erased[ledger.erased.index(first)] = replace(first, mended_us=0)


class SetSeal(Change):
    dataset: str
    label: str
    generation: int | None = None
    load_id: str | None = None  # that has just ended; else it is the operator's word
    overrules: bool = False  # earlier releases gave a load one label, and a label one load

    def apply(self, state: State, entry: Entry) -> int:
        ledger = state.ledger(self.dataset)
        ledger.check_generation(self.generation)
        is_new = self.label in ledger.unsealed or self.label not in ledger.seals
        if self.overrules and is_new:
            seals.overrule(ledger, self.label)
        if self.label in ledger.unsealed and self._is_last_word(ledger):
            ledger.unsealed.remove(self.label)
            ledger.seals.pop(self.label, None)
        if self.label not in ledger.seals:
            ledger.seals[self.label] = ledger.stamp(entry.time_us)
            keep_newest(ledger.seals, KEPT_SEALS)
            if ledger.tracked:
                self._note_in_loads(ledger)
        return ledger.seals[self.label]

    def _note_in_loads(self, ledger: Ledger) -> None:
        """A correction of a load that this label was the first to follow will unseal it."""
        for load in list(takewhile(lambda load: not load.seal, reversed(ledger.loads.values()))):
            if load.name and load.finished:
                ledger.loads[load.id] = replace(load, seal=self.label)

    def _is_last_word(self, ledger: Ledger) -> bool:
        loads = (load for load in reversed(ledger.loads.values()) if load.seal == self.label)
        is_last = self.load_id in (None, next((load.id for load in loads), None))
        return is_last and not seals.is_held(ledger, self.label)
