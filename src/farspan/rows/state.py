"""The row service's table in the site log. It holds no row key and no entry.

`invariants` says what holds of it after every entry.
"""

import hashlib
from collections.abc import Callable, Collection, Iterable, Set
from datetime import date, time, timedelta
from functools import cached_property
from operator import attrgetter

from msgspec import Struct, field
from msgspec.structs import replace

from farspan.errors import BadInput, Conflict, NotFound, NotReady, Refused, Unavailable
from farspan.rows.api import (
    BUCKETS,
    OTHER_ORDER,
    AsOf,
    BlockingRow,
    Dataset,
    Load,
    Meant,
    Quarantine,
    Receipt,
    RowNumbers,
    Seal,
)
from farspan.rows.legacy.state import FormerLedger, FormerRemains
from farspan.rows.spans import SpanIndex
from farspan.specs import Cut
from farspan.steady import Instant, Moment

FOREVER_US = 2**62
KEPT_RECEIPTS = 100_000  # a dataset; loads and `forgotten` stand in for older ones
KEPT_SEALS = 1000
KEPT_NOTES = 4000  # a site; see `table.overlaps`
HASH_BYTES = 16
BUCKET_SLOTS = 2**32 // BUCKETS
CLOSE_US = 60_000_000  # longer than a change takes from its date to its entry
KEPT_STAMPS = 2**16  # a dataset; beyond that, the older ones are thinned out


class File(Struct, gc=False):
    """Immutable bytes, of which two or three nodes each have a copy."""

    digest: str
    size_bytes: int
    copies: dict[str, str]  # node -> the copy's file name there, which is never used again
    damaged: list[str] = []  # nodes whose copy is missing or corrupt

    def intact_on(self, nodes: Collection[str]) -> list[str]:
        """Those of the nodes that have a copy with no known fault."""
        return [node for node in self.copies if node in nodes and node not in self.damaged]

    def is_intact_on(self, nodes: Set[str]) -> bool:
        """Whether any of them has."""
        return bool(self.intact_on(nodes)) if self.damaged else not nodes.isdisjoint(self.copies)


class Segment(Struct, gc=False):
    """A file of row versions. Only those in the slots from `start` to `stop` count."""

    start: int
    stop: int
    slots: int  # that the file spans; compaction moves `start` up
    first_us: int
    last_us: int
    rows: int
    entries: int
    day: date | None = None  # of all its rows, in a dataset with a window; erasures have none

    @classmethod
    def of(cls, batch: Receipt) -> "Segment":
        """A batch's own file, whose records take their stamp from here."""
        start, stop = batch.buckets[0] * BUCKET_SLOTS, batch.buckets[1] * BUCKET_SLOTS
        stamps = batch.time_us, batch.time_us
        return cls(start, stop, stop - start, *stamps, batch.rows, batch.entries, batch.day)

    def overlaps(self, start: int, stop: int) -> bool:
        return self.start < stop and start < self.stop

    def has_stamps(self, first_us: int, last_us: int) -> bool:
        return self.first_us <= last_us and first_us <= self.last_us


Vintage = tuple[date | None, int, int]
vintage_of: Callable[[Segment], Vintage] = attrgetter("day", "first_us", "last_us")
"""All that decides which cuts read a segment."""


class Piece(Struct, frozen=True):
    """A file of item names, for the columns from `first` to `stop`."""

    file: str
    first: int
    stop: int
    digest: str  # of the catalogue up to here
    lost_us: int = 0  # of awaited names: when the first full load without them began
    trimming: bool = False  # of awaited names: an item with other spaces around its name will do


class Purge(Struct):
    """An erasure on its way to every disk."""

    time_us: int
    rows: int
    asked_us: int
    within_us: int
    rewritten_index: int = 0  # the log entry that retired the last file with these rows
    rewritten_epoch: int = 0
    found: int | None = None  # of its keys, those that had rows

    @property
    def deadline_us(self) -> int:
        return self.asked_us + self.within_us

    def has_used(self, share: float, now_us: int) -> bool:
        """Whether this share of the time until the deadline has passed."""
        return max(0, now_us - self.asked_us) >= share * self.within_us


class Bar(Struct, frozen=True, array_like=True):
    """An erasure, which bars some keys, or a readmission. The last one that has a key decides."""

    time_us: int
    id: str
    digest: str  # of all its keys and its day; empty if it is from an earlier release
    marks: bytes  # of those of its keys that it changes anything for
    from_day: date | None = None  # of a readmission: loads of this day or later may have the keys
    keys: int = 0
    repeats: str = ""  # the id of a lost erasure, if this is its repeat under another
    unpurged: bool = False  # of a readmission: a load that replaces rows may have the erased lines


class Staged(Struct, frozen=True, array_like=True, gc=False):
    """A batch of an open load, less the rows of erased keys."""

    file: str
    rows: int
    entries: int
    erased_rows: int = 0
    waiting_width: int = 0
    index: int = 0  # of the entry that staged it
    new_at_us: int = 0  # none of its keys had a row in its day after the change with this stamp
    checked_us: int = 0  # up to this stamp, it collides with nothing that `guards` protects
    bar: Bar | None = None  # of an erasure's batch, without a stamp
    found: int | None = None  # as in `Purge`


class OpenLoad(Struct):
    """A load between its beginning and its commit. No cut reads its files."""

    load: Load
    since_us: int  # changes with an earlier stamp are older than its beginning
    touched_us: int  # the log's time at its last entry
    named: bool  # its caller gave it an id
    any_day: bool = False
    dated: bool = False  # its `as_of` is not past tomorrow, so later loads must not be older
    index_base: int | None = None
    staged: dict[int, Staged] = {}  # by the batch's number
    holds_seal: bool = True  # if an earlier release began it; this one uses `Ledger.holds`
    corrects_us: int = 0  # of a history's day, the stamp of what it corrects
    held_before: bool = False  # an earlier run of its id was unfinished when this one began
    numbered: RowNumbers | None = None
    collides: bool = False  # another matrix has taken its keys since it began
    night: bool = False  # as in `LoadRequest`
    erasure: str = ""  # the caller's id for one, which takes no id from the loads
    once: bool = False  # from 0.9.0 on; see `legacy.repeats`
    overtaken_us: int = 0  # the log's time when a change last came between its check and its commit
    declared: bool = False  # as in its beginning
    again: bool = False  # as in `LoadSettings`
    by_loads: bool = False  # as in its beginning
    keeps_users: bool = False  # it is refused if it lacks a user whose rows it would drop

    def missing(self) -> list[int]:
        return [number for number in range(self.load.batches) if number not in self.staged]

    def buckets_of(self, number: int) -> tuple[int, int]:
        return self.load.bounds[number], self.load.bounds[number + 1]

    def segment(self, number: int) -> tuple[str, Segment]:
        """A staged batch's file, in the form in which it can be read."""
        part = self.staged[number]
        start, stop = (bucket * BUCKET_SLOTS for bucket in self.buckets_of(number))
        return part.file, Segment(start, stop, stop - start, 0, 0, part.rows, part.entries)

    def checked_until(self, time_us: int) -> dict[int, Staged]:
        return {number: replace(part, checked_us=time_us) for number, part in self.staged.items()}


class Retirement(Struct, frozen=True, array_like=True):
    """The stamps of a load whose rows no cut reads from its correction on, at `from_us`."""

    load: str
    first_us: int
    last_us: int  # later than the first only if an earlier release loaded it
    from_us: int = FOREVER_US
    day: date | None = None  # since all days of a history have one stamp

    def has_all_of(self, part: Segment) -> bool:
        one_stamp = self.first_us == self.last_us == part.first_us == part.last_us
        return one_stamp and self.day == part.day


class Writers(Struct):
    """Who has put rows into one day, or into a dataset without days."""

    last: str = ""  # the id of a load; empty for a program's batch
    last_us: int = 0
    others_us: int = 0  # the latest change that was not by that load
    added_us: int = 0  # the latest `add`
    full_since_us: int = 0  # the beginning of the latest full load
    # In a day: the stamps of the last loads that only additions have followed, and that were
    # additions too. Compaction keeps their rows apart, so that a correction can retire them.
    apart: list[int] = []
    expired_us: int = 0  # the day's rows up to this stamp were dropped, as it had left the window

    def note(self, load: str, time_us: int) -> None:
        if load != self.last:
            self.others_us = self.last_us
        self.last, self.last_us = load, time_us

    def is_only(self, load: str) -> bool:
        """Whether all rows that count are that load's."""
        return self.last == load and self.others_us < max(1, self.full_since_us)


class Dates(Struct, frozen=True, array_like=True):
    """What ordered a dataset's exports before a load gave its date. The fields are the ledger's."""

    load: str
    newest_export: date | None
    newest_export_time: time | None
    replaced: AsOf
    dated: dict[int, tuple[int, int]]


class Stamp(Struct, frozen=True, array_like=True):
    """Proof that neither a change nor any later one was acknowledged before `proposed`."""

    proposed: Instant
    before_us: int  # no earlier change has a later time
    time_us: int
    site_us: int = 0  # the site's time; FOREVER_US if its clocks could not tell

    @property
    def date_us(self) -> int:
        """Earlier releases kept only the leader's time."""
        return self.site_us or self.time_us


class Ledger(FormerLedger, Struct, dict=True):
    """All that a site knows of one dataset."""

    dataset: Dataset
    pieces: list[Piece] = []
    receipts: dict[str, Receipt] = {}  # by batch id, oldest first
    segments: dict[str, Segment] = {}  # by file id
    seals: dict[str, int] = {}
    purges: dict[str, Purge] = {}  # by batch id
    quarantines: list[Quarantine] = []
    previous: Cut | None = None  # the latest cut of a job that committed
    clock_us: int = 0  # every later change is stamped after this
    horizon_us: int = 0  # versions up to here may be folded, except across fences
    erased_us: int = 0  # no cut before this erasure, loss or deletion is readable
    compacted: tuple[int, int] = (0, 0)  # the two fields above, as of the last full compaction
    steps: int = field(default=0, name="generation")  # that have replaced or dropped segments
    stamps: list[Stamp] = []  # oldest first
    resent: dict[str, str] = {}  # batch id -> a file that waits to stand in for a lost one
    full_loads: list[Receipt] = []  # of their last batches, while older versions are stored
    expired: date | None = None  # the latest day whose rows were dropped
    awaited: list[Piece] = []  # the names of items that entries have waited for
    holders: bytearray = bytearray()  # a tag for each of those, which only 0.11.0 read
    waiting_width: int = 0  # one more than the highest number that an entry has waited for
    first_columns: int = 0  # its width when this site first had it; 0 if that is not known
    index_bases: list[int] = []  # from which the tables that were loaded number their items
    former_ids: list[str] = []  # of equal declarations that gave way to this one
    apart: bool = False  # it is from before this site joined, and no part of the federation
    newest_export: date | None = None  # the latest plausible `as_of` of a load that saved a row
    forgotten: dict[int, bytearray] = {}
    barred_us: int = 0  # no job may use a cut before this erasure, whose rows are still stored
    asked_cutoff_us: int = 0  # the latest time of day that a job was cut at
    archives: list[str] = []  # files of the older part of `forgotten`
    recut_us: int = 0  # when its catalogue last took all the pieces of another site's
    open_loads: dict[str, OpenLoad] = {}  # by id
    committed: dict[str, Load] = {}  # by id, oldest first
    writers: dict[int, Writers] = {}  # by the day's ordinal, or 0
    newest: Retirement | None = None  # without days, the load that a correction could retire
    retired: list[Retirement] = []  # oldest first, while their rows may be stored
    bars: list[Bar] = []  # oldest first, and kept for good
    holds: dict[str, dict[str, list[Load]]] = {}  # by label and `Load.name`; see `labels`
    dated: dict[int, tuple[int, int]] = {}  # by `as_of`'s ordinal: its first and last batch's stamp
    # The full loads that the last restore has stopped, each with its `since_us` for its replay.
    interrupted: list[tuple[Load, int]] = []
    # The horizon before it moved in a recovery. Later additions stay apart, as replays may need.
    summed_us: int | None = None
    newest_export_time: time | None = None  # if one of that day has stated it
    replaced: AsOf | None = None  # see `exports.newest_replacing`
    offered: bytes = b""  # the 32-bit numbers of the awaited names that its owner is yet to add
    offered_columns: int = 0  # without a catalogue, the width that its owner is to give it
    batch_tally: int | None = None  # see `table.tally`
    dates_before: Dates | None = None  # of the last load with a date, for its correction
    holder_notes: bytearray = bytearray()  # of the awaited names; see `table.lone_items`

    @property
    def last_summed_us(self) -> int:
        """No later addition is summed with other rows."""
        return self.horizon_us if self.summed_us is None else self.summed_us

    @cached_property
    def _spans(self) -> SpanIndex:
        return SpanIndex()

    def segments_in(self, start: int, stop: int) -> dict[str, Segment]:
        """Those that overlap a range of slots."""
        if stop - start == BUCKETS * BUCKET_SLOTS:
            return self.segments
        return self._spans.overlapping(self.segments, start, stop)

    def by_vintage(self) -> dict[Vintage, Segment]:
        """One segment of each. All of a load's have the same, so these are few."""
        parts = self.segments.values()
        return dict(zip(map(vintage_of, parts), parts, strict=True))

    def digest_at(self, columns: int) -> str | None:
        """Of the catalogue, if it ever had this many items."""
        if self.is_named and not columns:
            return ""
        return next((piece.digest for piece in self.pieces if piece.stop == columns), None)

    def check_is(self, meant: Meant) -> None:
        name, digests = self.dataset.name, (piece.digest for piece in self.pieces)
        if meant.id not in (self.dataset.id, *self.former_ids):
            raise _declared_anew(name)
        if meant.catalogue_digest and meant.catalogue_digest not in digests:
            raise Conflict(
                f"at this site, dataset {name} lacks some of the items that were meant, or has "
                "them in other columns, as after a restore; see `farspan status`"
            )

    def check_generation(self, generation: int | None) -> None:
        """For a change that was checked against the dataset before its entry."""
        if generation not in (None, self.dataset.generation):
            raise _declared_anew(self.dataset.name)

    def check_no_step_since(self, steps: int, generation: int) -> None:
        """For a compaction that was planned with these."""
        if (self.steps, self.dataset.generation) != (steps, generation):
            raise Unavailable(f"another compaction of dataset {self.dataset.name} came first")

    @property
    def has_waiting(self) -> bool:
        return self.waiting_width > 0

    def awaited_files(self) -> list[str]:
        """A piece that was lost, and that no row needs any more, has none."""
        return [piece.file for piece in self.awaited if piece.file]

    def files(self) -> list[str]:
        """All that it names."""
        staged = (part.file for each in self.open_loads.values() for part in each.staged.values())
        pieces = [*(piece.file for piece in self.pieces), *self.awaited_files()]
        return [*self.segments, *self.resent.values(), *staged, *pieces, *self.archives]

    def writers_of(self, day: date | None) -> Writers:
        return self.writers.get(day.toordinal() if day else 0) or Writers()

    def counts(self, load: Load) -> bool:
        """Whether a committed load has rows that no full load and no expiry has dropped."""
        is_dropped = load.time_us < self.writers_of(load.day).full_since_us
        return (
            bool(load.rows) and load.op != "erase" and not (is_dropped or self.has_lost_day(load))
        )

    def has_lost_day(self, load: Load) -> bool:
        """Whether its day has expired since it committed."""
        return load.time_us <= self.writers_of(load.day).expired_us

    def open_as(self, name: str) -> list[OpenLoad]:
        """The open load of that id, or all days of that history."""
        return [each for each in self.open_loads.values() if each.load.name == name]

    def last_touched(self) -> list[OpenLoad]:
        """Each open load. Of a history, the day that had the latest entry stands for all."""
        last: dict[str, OpenLoad] = {}
        for each in self.open_loads.values():
            if each.touched_us >= last.get(each.load.name, each).touched_us:
                last[each.load.name] = each
        return list(last.values())

    def holder_of(self, label: str) -> str | None:
        """The id of a load that keeps the label from counting."""
        loads = (each.load for each in self.open_loads.values() if each.holds_seal)
        names = [*self.holds.get(label, ()), *(load.id for load in loads if load.seal == label)]
        return next(iter(names), None)

    def is_sealed(self, label: str) -> bool:
        return label in self.seals and label not in self.unsealed and not self.holder_of(label)

    def seal_of(self, label: str) -> Seal | None:
        return Seal(self.dataset.name, label, self.seals[label]) if self.is_sealed(label) else None

    @property
    def awaited_count(self) -> int:
        return self.awaited[-1].stop if self.awaited else 0

    @property
    def offered_count(self) -> int:
        """How many columns loads here have asked for, that the dataset's owner has yet to add."""
        return len(self.offered) // 4 or max(0, self.offered_columns - self.dataset.columns)

    @property
    def is_named(self) -> bool:
        """Whether it has a catalogue, even an empty one."""
        return self.dataset.catalogue_digest is not None

    def days(self) -> set[date | None]:
        return {part.day for part in self.segments.values()}

    def first_day(self, today: date) -> date | None:
        """Of the window, if there is one."""
        days = self.dataset.window_days
        return today - timedelta(days) if days else None

    def check_in_window(self, day: date | None, today: date) -> None:
        """Raise BadInput for rows that no job would see."""
        if day and (first_day := self.first_day(today)) and day < first_day:
            raise BadInput(
                f"the load's day is {day}, but the window of dataset {self.dataset.name} starts on "
                f"{first_day}, as today is {today} (UTC); no job would see it"
            )

    def has_expired(self, day: date | None) -> bool:
        return bool(day and self.expired and day <= self.expired)

    def stamp(self, time_us: int, proposed: Instant | None = None, site_us: int = 0) -> int:
        """The time of a new change: after every earlier change and cutoff."""
        if site_us and 0 <= self.asked_cutoff_us - site_us < CLOSE_US:  # it has missed that cut
            site_us = self.asked_cutoff_us + 1
        before_us, self.clock_us = self.clock_us, max(time_us, self.clock_us + 1)
        if proposed:
            self.stamps.append(Stamp(proposed, before_us, self.clock_us, site_us))
            if len(self.stamps) > KEPT_STAMPS:
                del self.stamps[1 : KEPT_STAMPS // 2 : 2]
        return self.clock_us

    def cutoff_at(self, moment: Moment, wall_us: int) -> int:
        """A cutoff that leaves out exactly the changes that are known to follow a moment.

        `wall_us`, the moment by a wall clock, only picks among the times that do so. The one
        exception is a clock that leapt so far that the history of those times is gone.
        """
        first = next((stamp for stamp in self.stamps if stamp.proposed.follows(moment)), None)
        if first is None:
            return max(self.clock_us, wall_us)
        return max(first.before_us, min(wall_us, max(first.time_us - 1, self.horizon_us)))

    def receipt_for(
        self, batch_id: str, digest: str, day: date | None, full_from: str | None
    ) -> Receipt | None:
        """The receipt that a retry gets, if the batch is already saved."""
        receipt = self.receipts.get(batch_id)
        taken = f"batch id {batch_id} of dataset {self.dataset.name} is taken by"
        if receipt and not digest:
            raise Conflict(f"{taken} other content, as far as can be told: it {OTHER_ORDER}")
        if receipt and receipt.digest != digest:
            raise Conflict(f"{taken} other content")
        if receipt and receipt.day != day:
            raise Conflict(f"{taken} a batch of {receipt.day}")
        if receipt and full_from and not receipt.full_since_us:
            raise Conflict(f"{taken} a batch that ended no full load")
        return receipt

    def quarantined(self, cutoff_us: int) -> list[int]:
        """The key hashes that a cut leaves out."""
        return [
            int(record.row_id, 16)
            for record in self.quarantines
            if record.from_us <= cutoff_us < (record.until_us or cutoff_us + 1)
        ]


class Deletion(Struct, frozen=True):
    """What is left of a deleted dataset."""

    first_generation: int = 0  # that a dataset of the name may have from now on, if it has no id
    clock_us: int = 0  # no cut of it had a later cutoff
    ids: tuple[str, ...] = ()  # of those that are deleted at every site
    next_generation: int = 0  # above all that the name has had at this site

    def covers(self, dataset: Dataset) -> bool:
        return dataset.id in self.ids if dataset.id else dataset.generation < self.first_generation

    def joined(self, other: "Deletion") -> "Deletion":
        """With the datasets that the other covers too."""
        first_generation = max(self.first_generation, other.first_generation)
        ids = tuple(sorted({*self.ids, *other.ids}))
        return replace(self, first_generation=first_generation, ids=ids)


class Remains(FormerRemains, Struct):
    """What the next dataset of a name takes over from one that the site has dropped.

    Quarantines stay only if it dropped its own copy, to take another site's.
    """

    quarantines: list[Quarantine] = []
    bars: list[Bar] = []


class State(Struct):
    """Copies are written before the log names them, each under the current `epoch`.

    The log accepts a copy for two epochs. After that, a node can safely delete it if it is unnamed.
    """

    epoch: int = 0
    files: dict[str, File] = {}
    ledgers: dict[str, Ledger] = {}
    pins: dict[str, Cut] = {}  # by job
    blocking: list[BlockingRow] = []
    swept: dict[str, int] = {}  # node -> index of its last clean sweep
    deletions: dict[str, Deletion] = {}  # by dataset
    superseded: dict[str, Deletion] = {}  # as declarations say; no dataset gives way to those
    remains: dict[str, Remains] = {}
    kept: list[str] = []  # the jobs among the pins whose cuts have been made the previous one
    upgraded: bool = False  # what earlier releases kept of loads and erasures has been converted
    replaying: bool = False  # while the site has an open loss, it takes only rows that repeat some
    deleted_purges: dict[str, dict[str, Purge]] = {}  # by the dropped dataset's name and batch id
    overlaps: list[bytes] = []  # oldest first; see `table.overlaps`

    def deletion(self, dataset: str) -> Deletion:
        return self.deletions.get(dataset, Deletion())

    def drop(self, ledger: Ledger, segments: Collection[str]) -> None:
        """Take segments out of a dataset, which leaves their files to the sweepers."""
        for name in segments:
            del ledger.segments[name], self.files[name]
        ledger.steps += bool(segments)

    def unstage(self, load: OpenLoad, numbers: Collection[int]) -> None:
        """Its loader must send these batches again."""
        for number in numbers:
            del self.files[load.staged.pop(number).file]

    def note(self, notes: Iterable[bytes]) -> None:
        """For the other sites to remember through a restore."""
        self.overlaps = [*self.overlaps, *notes][-KEPT_NOTES:]

    def abort(self, ledger: Ledger, load_id: str, reopens: str = "") -> None:
        """Drop a load, if it is open. A history's days go together.

        A full one is noted as dead, unless its ticket `reopens`, or a restore has stopped it.
        """
        found = ledger.open_loads.get(load_id)
        days = ledger.open_as(found.load.name) if found else []
        for each in days:
            self.unstage(ledger.open_loads.pop(each.load.id), list(each.staged))
        if not self.replaying:
            tickets = {each.load.ticket for each in days if each.load.full} - {reopens}
            self.note(map(death_of, sorted(tickets)))

    def abandon(self, ledger: Ledger, load_id: str) -> None:
        """Drop an open load that nothing replaces. No job may take its label for complete."""
        load = ledger.open_loads[load_id]
        if load.holds_seal and load.load.seal:
            ledger.seals.pop(load.load.seal, None)
        self.abort(ledger, load_id)

    def check_takes(self, replay: bool) -> None:
        """Raise NotReady for new rows while lost ones, which are older, are being repeated."""
        if self.replaying and not replay:
            raise NotReady(
                "this site was restored, and until `farspan site resume` it takes only the loads "
                "that it lost; repeat those in their old order, with --replay"
            )

    def ledger(self, dataset: str) -> Ledger:
        if dataset not in self.ledgers:
            raise NotFound(f"dataset {dataset} is not declared here; see `farspan dataset list`")
        return self.ledgers[dataset]

    def expired(self, copy: str) -> bool:
        return epoch_of(copy) < self.epoch - 1

    def keep(self, cut: Cut, whatever_its_time: bool = False) -> None:
        """Make a cut the previous one, unless a later one is, or it has become unreadable."""
        if ledger := self.ledgers.get(cut.dataset):
            if whatever_its_time:
                ledger.previous = None
            previous_us = ledger.previous.cutoff_us if ledger.previous else 0
            whole = not ledger.has_expired(cut.first_day)
            if whole and cut.cutoff_us >= max(previous_us, ledger.erased_us):
                ledger.previous = cut

    def fences(self, dataset: str) -> list[int]:
        """The cutoffs that compaction must keep readable."""
        ledger = self.ledger(dataset)
        cuts = [cut for cut in [*self.pins.values(), ledger.previous] if cut]
        cutoffs = {cut.cutoff_us for cut in cuts if cut.dataset == dataset}
        return sorted(cutoff for cutoff in cutoffs if cutoff >= ledger.erased_us)

    def check_usable(self, cut: Cut) -> None:
        """Raise Refused unless a job may go on with this cut."""
        _check_after(cut, self.ledger(cut.dataset).barred_us)
        self.check_readable(cut)

    def check_readable(self, cut: Cut) -> None:
        """Raise Refused unless the rows of this cut can still be rebuilt exactly."""
        dataset, cutoff_us, ledger = cut.dataset, cut.cutoff_us, self.ledger(cut.dataset)
        _check_after(cut, ledger.erased_us)
        if ledger.has_expired(cut.first_day):
            raise Refused(
                f"the job's window of dataset {dataset} starts on {cut.first_day}, but the days up "
                f"to {ledger.expired} have expired here; if clocks leapt, set them, load those "
                "days again under new ids, and run `farspan site resume --reloaded` here"
            )
        if cutoff_us < ledger.horizon_us and cutoff_us not in self.fences(dataset):
            raise Refused(
                f"the cutoff {cutoff_us} us is older than the history of dataset {dataset}, "
                f"which starts at {ledger.horizon_us} us; submit a job with a later cutoff"
            )


def hash_of_note(*words: object) -> bytes:
    return hashlib.sha256("\0".join(map(str, words)).encode()).digest()[:HASH_BYTES]


def death_of(ticket: str) -> bytes:
    """The note that a run of a full load has ended without a commit."""
    return hash_of_note("dead", ticket)


def _check_after(cut: Cut, erased_us: int) -> None:
    if cut.cutoff_us < erased_us:
        raise Refused(
            f"the cut of dataset {cut.dataset} at {cut.cutoff_us} us is older than an erasure that "
            f"is due, or a reload of lost rows, from {erased_us} us; submit a new job"
        )


def _declared_anew(dataset: str) -> Conflict:
    return Conflict(
        f"dataset {dataset} was deleted and declared anew, so its columns may be other items; "
        "run the load again, or open a version of the new dataset"
    )


def epoch_of(copy: str) -> int:
    return int(copy.partition("-")[0])
