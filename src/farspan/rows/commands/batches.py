"""Receipts and seals."""

from datetime import date
from itertools import islice
from typing import Any

from farspan.errors import Conflict, NotFound, Unavailable
from farspan.rows import erasures, losses
from farspan.rows.api import Receipt
from farspan.rows.batch import Op
from farspan.rows.commands.base import Change, add_file, check_fresh
from farspan.rows.commands.upkeep import Drop, Forget
from farspan.rows.records import SLOTS
from farspan.rows.state import (
    FOREVER_US,
    KEPT_RECEIPTS,
    Erased,
    File,
    Ledger,
    Purge,
    Segment,
    State,
)
from farspan.sitelog.table import Entry
from farspan.steady import Instant

KEPT_SEALS = 1000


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
    waiting_width: int = 0
    erased_rows: int = 0
    erasures_seen_us: int = FOREVER_US  # the latest erasure whose rows it was searched for
    marks: bytes = b""  # of the keys that it erases
    asked_on: date | None = None  # the day of an erasure

    def apply(self, state: State, entry: Entry) -> Receipt | None:
        """None if an erasure has come between."""
        ledger = state.ledger(self.dataset)
        if ledger.dataset.generation != self.generation:
            raise Unavailable(f"dataset {self.dataset} was declared anew meanwhile; try again")
        if ledger.erased and ledger.erased[-1].time_us > self.erasures_seen_us:
            later = erasures.later_than(ledger, self.batch_id, self.day)
            if later and later[-1].time_us > self.erasures_seen_us:
                return None
        if receipt := ledger.receipt_for(self.batch_id, self.file.digest, self.day, self.full_from):
            return receipt
        check_fresh(state, self.file)
        since_us = self._since_us(ledger)
        now = ledger.stamp(entry.time_us, self.proposed)
        purge = Purge(now, self.rows, self.asked_us, self.erase_within_us)
        if self.op == "erase":
            ledger.purges[self.batch_id] = purge
        if self.marks:
            self._remember(ledger, now)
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
        )
        ledger.segments[add_file(state, self.file)] = _segment_of(receipt)
        _keep_newest(ledger.receipts, KEPT_RECEIPTS)
        if self.full_from:
            ledger.full_loads.append(receipt)
        if self.after_loss:
            Forget(self.dataset, now, now).apply(state, entry)
            Drop(self.dataset).apply(state, entry)
        return receipt

    def _remember(self, ledger: Ledger, now_us: int) -> None:
        """An erasure covers its own day, and any later one that it finds rows of."""
        if ledger.dataset.window_days:
            day = max(filter(None, [self.asked_on, *ledger.days()]))
            ledger.erased = [each for each in ledger.erased if not ledger.has_expired(each.day)]
            ledger.erased.append(Erased(now_us, day, self.marks))
        elif (first_us := erasures.oldest_load_us(ledger)) < now_us:
            ledger.erased = [each for each in ledger.erased if each.time_us > first_us]
            ledger.erased.append(Erased(now_us, None, self.marks))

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
                check_fresh(state, self.file)
                ledger.resent[self.batch_id] = add_file(state, self.file)
            if all(receipt.batch_id in ledger.resent for receipt in receipts):
                for receipt in receipts:
                    ledger.segments[ledger.resent.pop(receipt.batch_id)] = _segment_of(receipt)
                state.drop(ledger, files)


class SetSeal(Change):
    dataset: str
    label: str
    generation: int | None = None

    def apply(self, state: State, entry: Entry) -> int:
        ledger = state.ledger(self.dataset)
        ledger.check_generation(self.generation)
        if self.label not in ledger.seals:
            ledger.seals[self.label] = ledger.stamp(entry.time_us)
            _keep_newest(ledger.seals, KEPT_SEALS)
        return ledger.seals[self.label]


def _segment_of(receipt: Receipt) -> Segment:
    time_us = receipt.time_us
    return Segment(0, SLOTS, SLOTS, time_us, time_us, receipt.rows, receipt.entries, receipt.day)


def _keep_newest(records: dict[str, Any], count: int) -> None:
    for name in list(islice(records, max(0, len(records) - count))):
        del records[name]
