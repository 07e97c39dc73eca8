"""Compaction, repair and sweeping."""

from datetime import date

from msgspec import field

from farspan.rows.commands.base import Change, add_file, check_fresh
from farspan.rows.legacy import takeover
from farspan.rows.state import File, Retirement, Segment, State
from farspan.rows.table import retention
from farspan.sitelog.table import Entry

KEPT_PURGES = 1000  # finished ones


class Forget(Change):
    """Give up history, so that compaction may fold it."""

    dataset: str
    horizon_us: int
    erased_us: int
    barred_us: int = 0
    takes_over: bool = False  # only in the entries of earlier releases
    spares_additions: bool = False  # if the site is recovering; see `Ledger.summed_us`

    def apply(self, state: State, entry: Entry) -> None:
        ledger = state.ledger(self.dataset)
        if self.takes_over:
            takeover.take_over(ledger)
        spares = self.spares_additions and state.replaying
        ledger.summed_us = ledger.last_summed_us if spares else None
        ledger.barred_us = max(ledger.barred_us, self.barred_us)
        ledger.erased_us = max(ledger.erased_us, self.erased_us)
        ledger.horizon_us = max(ledger.horizon_us, self.horizon_us, self.erased_us)
        if ledger.previous and ledger.previous.cutoff_us < ledger.erased_us:
            ledger.previous = None


class Drop(Change):
    """Drop the days up to `expired`, and the segments that no readable cut needs."""

    dataset: str
    expired: date | None = None
    notes_days: bool = False  # up to 0.11.0, nothing recorded which loads an expiry had dropped

    def apply(self, state: State, entry: Entry) -> None:
        ledger = state.ledger(self.dataset)
        if self.expired:
            ledger.expired = max(self.expired, ledger.expired or self.expired)
            days = {day for day in ledger.days() if day and day <= self.expired}
            state.drop(ledger, [file for file, s in ledger.segments.items() if s.day in days])
            for day in days if self.notes_days else ():
                ledger.writers_of(day).expired_us = ledger.clock_us
        if ledger.previous and ledger.has_expired(ledger.previous.first_day):
            ledger.previous = None
        state.drop(ledger, retention.unused(state, ledger))
        ledger.full_loads = retention.unfinished(ledger)


class Revive(Change):
    """On the admin's word, let cuts read the days after `expired` again."""

    dataset: str
    expired: date

    def apply(self, state: State, entry: Entry) -> None:
        ledger = state.ledger(self.dataset)
        ledger.expired = ledger.expired and min(ledger.expired, self.expired)


class Swap(Change):
    """One step of compaction: `outputs` take over the slots of `inputs` that are below `stop`."""

    dataset: str
    steps: int = field(name="generation")  # the ledger's, when this one was planned
    inputs: list[str]
    stop: int
    outputs: list[tuple[File, Segment]]
    compacted: tuple[int, int] | None  # on the last step of a full compaction
    generation: int = field(default=0, name="dataset_generation")
    swept: int | None = None  # by every member; earlier releases forgot unconfirmed erasures
    retired: tuple[Retirement, ...] = ()  # whose rows the full compaction has left out

    def apply(self, state: State, entry: Entry) -> None:
        ledger = state.ledger(self.dataset)
        ledger.check_no_step_since(self.steps, self.generation)
        for file, _ in self.outputs:
            check_fresh(state, file)
        ledger.steps += 1
        for name in self.inputs:
            segment = ledger.segments[name]
            segment.start = max(segment.start, self.stop)
            if segment.start >= segment.stop:
                del ledger.segments[name], state.files[name]
        for file, segment in self.outputs:
            ledger.segments[add_file(state, file)] = segment
        if self.compacted:
            ledger.compacted = self.compacted
            ledger.retired = [each for each in ledger.retired if each not in self.retired]
            while ledger.resent:  # nothing is lost any more, and they may hold erased rows
                del state.files[ledger.resent.popitem()[1]]
            for purge in ledger.purges.values():
                if not purge.rewritten_index and purge.time_us <= self.compacted[1]:
                    purge.rewritten_index, purge.rewritten_epoch = entry.index, state.epoch
            finished = [name for name, purge in ledger.purges.items() if purge.rewritten_index]
            for name in finished[:-KEPT_PURGES]:
                if self.swept is None or ledger.purges[name].rewritten_index <= self.swept:
                    del ledger.purges[name]


class Archive(Change):
    """A file takes over the first bytes of each bucket of traces."""

    dataset: str
    generation: int
    number: int
    file: File
    sizes_bytes: list[int]

    def apply(self, state: State, entry: Entry) -> None:
        ledger = state.ledger(self.dataset)
        if (ledger.dataset.generation, len(ledger.archives)) == (self.generation, self.number):
            check_fresh(state, self.file)
            ledger.archives.append(add_file(state, self.file))
            for bucket, traces in ledger.forgotten.items():
                del traces[: self.sizes_bytes[bucket]]


class Retrace(Change):
    """Put an archived trace back, for a retry."""

    dataset: str
    generation: int
    bucket: int
    trace: bytes

    def apply(self, state: State, entry: Entry) -> None:
        ledger = state.ledger(self.dataset)
        ledger.check_generation(self.generation)
        if self.trace not in (traces := ledger.forgotten.setdefault(self.bucket, bytearray())):
            traces += self.trace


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
    """Replace a file's copies with those that a repair chose, unless they changed meanwhile."""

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
