"""One node's copy of the log in memory, and how much of it has reached its disk."""

from msgspec import Struct

from farspan.sitelog.messages import Checkpoint, Record, Roster


class Write(Struct, frozen=True):
    """One atomic change to the disk. It replaces the entries from `first` on."""

    term: int
    commit: int
    first: int
    records: list[Record]
    checkpoint: Checkpoint | None = None  # also replaces all entries before `first`


def origin(roster: Roster) -> Write:
    """What an empty disk stands for."""
    return Write(0, 0, 1, [], Checkpoint(0, Record(0, 0, roster=roster), {}))


class Journal:
    """Entries `base` to `last`. Those up to the checkpoint are kept only for nodes that lag."""

    base: int
    commit: int
    saved: int
    _records: list[Record]
    _rosters: list[tuple[int, Roster]]  # by index

    def __init__(self, stored: Write) -> None:
        assert stored.checkpoint is not None
        self.failing = False  # the last write failed
        self.installs = 0  # counts the times that applied state must be rebuilt
        self.term = self.saved_term = stored.term
        self._began_empty = stored.term == 0
        self.install(stored.checkpoint)
        for record in stored.records:
            self.append(record)
        self.commit = max(self.commit, stored.commit)
        self.saved = self.last
        self._unwritten = self.last + 1
        self._checkpoint_due = self._commit_due = False

    @property
    def last(self) -> int:
        return self.base + len(self._records) - 1

    @property
    def position(self) -> tuple[int, int]:
        """Of two logs, the one with the greater position is the more complete."""
        return self._records[-1].term, self.last

    @property
    def wiped(self) -> bool:
        """Whether the disk was empty at the start, and no entry has arrived since."""
        return self._began_empty and self.last == 0

    @property
    def roster(self) -> Roster:
        return self._rosters[-1][1]

    @property
    def settled(self) -> bool:
        """Whether the roster in force is committed."""
        return self._rosters[-1][0] <= self.commit

    def __getitem__(self, index: int) -> Record:
        assert index >= self.base
        return self._records[index - self.base]

    def holds(self, term: int, index: int) -> bool:
        return self.base <= index <= self.last and self[index].term == term

    def open_rosters(self) -> list[Roster]:
        """The last roster known to be committed, and those after it."""
        rosters = []
        for index, roster in reversed(self._rosters):
            rosters.append(roster)
            if index <= self.commit or roster.forced:
                break
        return rosters

    def append(self, record: Record) -> None:
        self._records.append(record)
        if record.roster is not None:
            self._rosters.append((self.last, record.roster))

    def truncate(self, first: int) -> None:
        assert first > self.commit
        del self._records[first - self.base :]
        self._rosters = [each for each in self._rosters if each[0] < first]
        self.saved = min(self.saved, first - 1)
        self._unwritten = min(self._unwritten, first)

    def commit_to(self, index: int) -> None:
        if index > self.commit:
            # A restart of the whole site waits for the keepers of every open roster.
            self._commit_due |= any(self.commit < at <= index for at, _ in self._rosters)
            self.commit = index

    def install(self, checkpoint: Checkpoint) -> None:
        """Drop the whole log for a checkpoint."""
        assert checkpoint.last.roster is not None
        self.checkpoint = checkpoint
        self.base = self.commit = checkpoint.index
        self._records = [checkpoint.last]
        self._rosters = [(checkpoint.index, checkpoint.last.roster)]
        self.saved = self._unwritten = 0
        self._checkpoint_due = True
        self.installs += 1

    def compact(self, index: int, tables: dict[str, bytes], keep: int) -> None:
        """Take `tables`, the state after entry `index`, in place of all but `keep` entries."""
        assert self.checkpoint.index <= index <= self.commit
        roster = next(roster for at, roster in reversed(self._rosters) if at <= index)
        last = Record(self[index].term, self[index].time_us, roster=roster)
        self.checkpoint = Checkpoint(index, last, tables)
        self._rosters = [(index, roster), *(each for each in self._rosters if each[0] > index)]
        base = max(self.base, index - keep)
        del self._records[: base - self.base]
        self.base = base
        self._checkpoint_due = True

    def replace_state(self, other: Checkpoint) -> None:
        """Take another node's checkpoint of an entry that is committed here, and keep the rest."""
        self.compact(other.index, other.tables, keep=other.index)
        self.installs += 1

    @property
    def dirty(self) -> bool:
        due = self._checkpoint_due or self._commit_due
        return due or self._unwritten <= self.last or self.term != self.saved_term

    def begin_write(self) -> Write:
        """What the disk lacks. Report its fate before asking for the next."""
        checkpoint = self.checkpoint if self._checkpoint_due else None
        first = checkpoint.index + 1 if checkpoint else self._unwritten
        self._unwritten = self.last + 1
        self._checkpoint_due = self._commit_due = False
        return Write(self.term, self.commit, first, self._records[first - self.base :], checkpoint)

    def write_done(self, write: Write) -> None:
        self.failing = False
        self.saved_term = write.term
        self.saved = max(0, self._unwritten - 1)  # lower if entries were replaced meanwhile

    def disk_lost(self) -> None:
        self._checkpoint_due = True

    def write_failed(self, write: Write) -> None:
        self._unwritten = min(self._unwritten, write.first)
        self._checkpoint_due |= write.checkpoint is not None
        self._commit_due = self.failing = True
