"""The notes of a site's loads, batches, quarantines and readmissions. No I/O.

A note has what its change did, and the options that a repeat needs. It also points to the change
before it, so that a note which no witness has kept still shows.
"""

from bisect import bisect_left
from collections.abc import Callable, Collection, Iterable, Iterator, Sequence
from contextlib import suppress
from datetime import date
from itertools import groupby, takewhile
from operator import attrgetter
from typing import Literal, NamedTuple

import msgspec
import numpy as np
from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives.ciphers.aead import AESSIV
from msgspec import Struct
from msgspec.structs import replace

from farspan.jobs.erasure_order import shortened
from farspan.rows.api import NO_LINES, AsOf, Load, Receipt
from farspan.rows.state import FOREVER_US, KEPT_RECEIPTS, Bar, Ledger, Stamp, State, hash_of_note
from farspan.rows.table import tally
from farspan.rows.table.erasures import marks_of

CHANGE_BYTES = 208  # every note is padded to this
NOTED = 4000  # of a site's newest changes of each kind
QUARANTINED, LIFTED = b"out", b""  # in place of a quarantine's lines

Kind = Literal["load", "batch", "quarantine", "readmission", "deletion"]
by_time = attrgetter("time_us")


class Change(Struct, frozen=True, array_like=True):
    """A note of one. It names no key. Those of release 0.11.0 end before `named`."""

    time_us: int  # its stamp
    dataset: bytes  # see `key_of`
    kind: Kind
    name: str  # the id that its caller gave it, if any; of a quarantine, its key's mark
    lines: bytes  # the same for a repeat under any id
    day: date | None = None
    full_since_us: int = 0  # if it ends a full load, that dropped what has earlier stamps
    named: bytes = b""  # see `hash_of_name`
    date_us: int = 0  # by most of the site's clocks; FOREVER_US if they could not tell
    after_us: int = 0  # the stamp of the dataset's previous change of its kind
    tally: int = 0  # of the dataset's changes of its kind, up to this one
    op: str = ""
    as_of: AsOf | None = None  # of a readmission, its first day
    users: int = 0
    erased_users: int = 0  # those of them that it left out
    corrects: bool = False
    again: bool = False
    any_day: bool = False
    history: bool = False  # it is a day of one
    purged: bool = False  # of a readmission
    row: int = 0  # of a quarantine, its key's hash
    loss_us: int = 0  # if it may repeat a lost change, the `found_us` of the loss then open
    # These two are no part of the sealed note.
    sealed_id: int = 0  # which knows it again once no key opens it
    arrived_us: int = 0  # the site's changes with later stamps came after it had this note

    @property
    def identity(self) -> int:
        """The same in every note of the change. After a leap, two pasts can share a stamp."""
        words = self.time_us, self.kind, self.name, self.lines
        return int.from_bytes(_short(*words)) if self.time_us else self.sealed_id

    @property
    def ids(self) -> tuple[int, ...]:
        """All by which a site knows a settled change. Later notes point to its stamp."""
        return self.time_us, self.identity, self.export_id, self.sealed_id

    @property
    def export_id(self) -> int:
        """Of a full load, which its repeat shares."""
        return int.from_bytes(self.lines) if self.full_since_us else 0

    @property
    def saved_us(self) -> int:
        """For people."""
        return self.date_us if 0 < self.date_us < FOREVER_US else self.time_us

    @property
    def is_empty(self) -> bool:
        """Whether it is a load without lines."""
        return self.lines in (_short(op, self.day, NO_LINES) for op in ("add", "replace"))

    @property
    def options(self) -> list[str]:
        """Those that its repeat needs."""
        wanted: dict[str, object]
        if self.kind == "batch":
            wanted = {"full_from": self.full_since_us, f"as_of {self.as_of}": self.as_of}
        else:
            wanted = {
                "--op add": self.op == "add",
                "--full": self.full_since_us,
                "--correct": self.corrects,
                "--day-column": self.history,
                f"--as-of {self.as_of}": self.op and self.as_of,
                "--any-day": self.any_day,
                "--again": self.again,
                "--purged": self.purged,
            }
        return [option for option, is_needed in wanted.items() if is_needed]

    def is_among(self, ids: Collection[int]) -> bool:
        """Given the `ids` of some changes. A deletion's note always counts."""
        return self.kind != "deletion" and self.identity in ids

    def sealed(self, cipher: AESSIV) -> bytes:
        """The same note always gives the same bytes."""
        return seal(msgspec.msgpack.encode(replace(self, sealed_id=0, arrived_us=0)), cipher)

    @classmethod
    def opened(cls, sealed: bytes, ciphers: Iterable[AESSIV]) -> "Change":
        """If no secret fits, it is of no dataset."""
        packed, unknown = unseal(sealed, ciphers), cls(0, b"", "load", "", sealed[:8])
        note = msgspec.msgpack.decode(packed, type=cls) if packed else unknown
        return replace(note, sealed_id=int.from_bytes(sealed[:8]))


def seal(packed: bytes, cipher: AESSIV, label: bytes = b"change") -> bytes:
    return cipher.encrypt((bytes([len(packed)]) + packed).ljust(CHANGE_BYTES), [label])


def unseal(sealed: bytes, ciphers: Iterable[AESSIV], label: bytes = b"change") -> bytes:
    """Empty if no secret fits."""
    for cipher in ciphers:
        with suppress(InvalidTag):
            plain = cipher.decrypt(sealed, [label])
            return plain[1 : 1 + plain[0]]
    return b""


def key_of(name: str, dataset_id: str) -> bytes:
    return _short(name, dataset_id)


def hash_of_name(dataset: str) -> bytes:
    return _short(dataset)


def lines_of_readmission(digest: str) -> bytes:
    """Given the digest of its bar, or of its note among the erasures."""
    return _short(digest[:16])


def _short(*words: object) -> bytes:
    return hash_of_note(*words)[:8]


class Span(NamedTuple):
    """The newest so many changes with stamps after one time, and up to another."""

    after_us: int = 0
    until_us: int = FOREVER_US
    most: int = NOTED


Source = Callable[[Ledger, Span], list[Change]]
"""Gives them oldest first."""


class _Step(NamedTuple):
    """A change whose note has yet to be made."""

    time_us: int
    weight: int  # what it added to the tally
    note: Callable[[], Change]


def _noted(ledger: Ledger, span: Span, steps: Iterable[_Step], total: int) -> list[Change]:
    """Given all the steps of one kind, newest first, and their tally."""
    dataset, found = ledger.dataset, list[tuple[list[_Step], int]]()
    first_us = count = 0
    for time_us, group in groupby(steps, by_time):  # a history's days have one stamp
        if time_us <= span.after_us or count >= span.most:
            first_us = time_us
            break
        together = list(group)
        if time_us <= span.until_us:
            found.append((together, total % tally.MODULUS))
            count += len(together)
        total -= sum(step.weight for step in together)
    place = key_of(dataset.name, dataset.id), hash_of_name(dataset.name)
    notes = []
    for together, total in reversed(found):
        stamp = _stamp_from(ledger, time_us := together[0].time_us)
        date_us = stamp.site_us if stamp and stamp.time_us == time_us else 0
        shared = {"date_us": date_us, "after_us": first_us, "tally": total}
        for step in reversed(together):
            notes.append(replace(step.note(), dataset=place[0], named=place[1], **shared))
        first_us = time_us
    return notes


def _stamp_from(ledger: Ledger, time_us: int) -> Stamp | None:
    place = bisect_left(ledger.stamps, time_us, key=by_time)
    return ledger.stamps[place] if place < len(ledger.stamps) else None


def loads_of(ledger: Ledger, span: Span) -> list[Change]:
    def step(load: Load) -> _Step:
        return _Step(load.time_us, _weight(load), lambda: _of_load(ledger, load, since))

    if next(map(by_time, reversed(ledger.committed.values())), 0) <= span.after_us:
        return []
    loads = [load for load in ledger.committed.values() if _changes_rows(load)]
    after_us = max([span.after_us, *(load.time_us for load in loads[-span.most - 1 : -span.most])])
    receipts = takewhile(lambda r: r.time_us >= after_us, reversed(ledger.receipts.values()))
    since = {(r.time_us, r.day): r.full_since_us for r in receipts if r.full_since_us}
    return _noted(ledger, span, map(step, reversed(loads)), sum(map(_weight, loads)))


def empty_loads(ledger: Ledger) -> list[Change]:
    """They have no notes, but may repeat a load whose users were all purged from its files."""
    loads = (each for each in ledger.committed.values() if each.op != "erase")
    return [_of_load(ledger, each, {}) for each in loads if not _changes_rows(each)]


def _changes_rows(load: Load) -> bool:
    return load.op != "erase" and bool(load.rows or load.erased_rows or load.full or load.corrects)


def _weight(load: Load) -> int:
    return tally.weight(load.content, load.day)


def _of_load(ledger: Ledger, load: Load, since: dict[tuple[int, date | None], int]) -> Change:
    name = "" if load.name == f"load-{load.ticket}" else shortened(load.id)
    since_us = since.get((load.time_us, load.day), load.time_us) if load.full else 0
    lines = _short(load.op, load.day, load.content)
    return Change(
        *(load.time_us, b"", "load", name, lines, load.day, _first_kept_us(ledger, since_us)),
        op=load.op,
        as_of=load.exported,
        users=load.rows + load.erased_rows,
        erased_users=load.erased_rows,
        corrects=load.corrects,
        again=load.again,
        any_day=load.any_day,
        history=bool(load.history),
    )


def _first_kept_us(ledger: Ledger, since_us: int) -> int:
    """A full load begins just after the last stamp, which after a restore is before all it lost."""
    stamp = _stamp_from(ledger, since_us) if since_us else None
    return stamp.time_us if stamp and stamp.before_us < since_us else since_us


def batches_of(ledger: Ledger, span: Span) -> list[Change]:
    """Those that programs sent."""

    def step(batch: Receipt) -> _Step:
        return _Step(batch.time_us, tally.weight_of(batch), lambda: of_batch(batch))

    newer = takewhile(lambda r: r.time_us > span.after_us, reversed(ledger.receipts.values()))
    if not any(map(tally.counts, newer)):
        return []
    batches = filter(tally.counts, reversed(ledger.receipts.values()))
    return _noted(ledger, span, map(step, batches), tally.of_batches(ledger))


def of_batch(batch: Receipt) -> Change:
    named = shortened(batch.batch_id), _short(batch.day, batch.sent_digest or batch.digest)
    return Change(
        *(batch.time_us, b"", "batch", *named, batch.day, batch.full_since_us or 0),
        op=batch.op,
        as_of=AsOf(batch.as_of) if batch.as_of else None,
        users=batch.rows + batch.erased_rows,
        erased_users=batch.erased_rows,
    )


def quarantines_of(ledger: Ledger, span: Span) -> list[Change]:
    def step(event: tuple[int, str, bytes]) -> _Step:
        time_us, row, lines = event[0], int(event[1], 16), event[2]

        def note() -> Change:
            mark = int(marks_of(np.array([row], np.uint64))[0])
            return Change(time_us, b"", "quarantine", f"{mark:x}", lines, row=row)

        return _Step(time_us, row if lines else -row, note)

    records = ledger.quarantines
    if all((each.until_us or each.from_us) <= span.after_us for each in records):
        return []
    events = [(each.from_us, each.row_id, QUARANTINED) for each in records]
    events += ((each.until_us, each.row_id, LIFTED) for each in records if each.until_us)
    total = sum(int(each.row_id, 16) for each in records if not each.until_us)
    return _noted(ledger, span, map(step, sorted(events, reverse=True)), total)


def readmissions_of(ledger: Ledger, span: Span) -> list[Change]:
    """For their options. The notes of erasures have them all, so these point to no others."""

    def step(bar: Bar, first_day: date) -> _Step:
        named = shortened(bar.repeats or bar.id), lines_of_readmission(bar.digest)
        purged = not (bar.unpurged or ledger.dataset.window_days)
        note = Change(bar.time_us, b"", "readmission", *named, as_of=AsOf(first_day), purged=purged)
        return _Step(bar.time_us, 0, lambda: replace(note, users=bar.keys))

    bars = takewhile(lambda bar: bar.time_us > span.after_us, reversed(ledger.bars))
    steps = (step(bar, bar.from_day) for bar in bars if bar.from_day and bar.digest)
    return [replace(note, after_us=0) for note in _noted(ledger, span, steps, 0)]


SOURCES: dict[Kind, Source] = {
    "load": loads_of,
    "batch": batches_of,
    "quarantine": quarantines_of,
    "readmission": readmissions_of,
}


def all_of(ledger: Ledger, span: Span) -> list[Change]:
    return [each for source in SOURCES.values() for each in source(ledger, span)]


def deletions_of(rows: State) -> list[Change]:
    """The site has dropped a dataset of each name, with all its changes up to that stamp."""
    return [
        Change(each.clock_us, b"", "deletion", "", b"", named=hash_of_name(name))
        for name, each in rows.deletions.items()
        if each.clock_us
    ]


def stamps_of(ledger: Ledger) -> Iterator[int]:
    """Of the changes that it still knows."""
    yield from map(by_time, ledger.committed.values())
    yield from map(by_time, ledger.receipts.values())
    yield from (bar.time_us for bar in ledger.bars if bar.from_day)
    for each in ledger.quarantines:
        yield from filter(None, (each.from_us, each.until_us))


def keys_of(ledger: Ledger) -> set[bytes]:
    return {key_of(ledger.dataset.name, each) for each in (ledger.dataset.id, *ledger.former_ids)}


def not_held(ledgers: Iterable[Ledger], notes: Sequence[Change], own_us: int = 0) -> list[Change]:
    """Those that are not in the site's own past, in which they have the same stamps and ids.

    That past has all up to `own_us`, even if it has forgotten their receipts.
    """
    stamps, held, forgotten_us = set(map(by_time, notes)), set[object](), dict[bytes, int]()
    for ledger in ledgers if notes else ():
        held.update(_held(ledger, stamps))
        if len(ledger.receipts) >= KEPT_RECEIPTS:
            oldest_us = next(iter(ledger.receipts.values())).time_us
            forgotten_us |= dict.fromkeys(keys_of(ledger), min(oldest_us, own_us))

    def is_held(note: Change) -> bool:
        saves_rows = note.kind in ("load", "batch")
        is_forgotten = saves_rows and note.time_us < forgotten_us.get(note.dataset, 0)
        return is_forgotten or (note.time_us, note.kind, note.name * saves_rows) in held

    return [each for each in notes if not is_held(each)]


def _held(ledger: Ledger, stamps: set[int]) -> Iterator[tuple[int, Kind, str]]:
    """A load that was corrected has only its receipts left, which do not say if it had an id."""
    loads = [(e.time_us, e.id) for e in ledger.committed.values() if e.time_us in stamps]
    for receipt in (each for each in ledger.receipts.values() if each.time_us in stamps):
        if receipt.load:
            loads.append((receipt.time_us, receipt.load))
        else:
            yield receipt.time_us, "batch", shortened(receipt.batch_id)
    for time_us, name in loads:
        yield from ((time_us, "load", each) for each in ("", shortened(name)))
    yield from ((bar.time_us, "readmission", "") for bar in ledger.bars if bar.from_day)
    for each in ledger.quarantines:
        yield from ((us, "quarantine", "") for us in (each.from_us, each.until_us) if us)
