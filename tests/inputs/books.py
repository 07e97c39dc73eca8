"""What a dataset should hold, by the rules of docs/loading.md, in plain lists and dictionaries."""

from collections import Counter
from dataclasses import dataclass, field
from datetime import date
from enum import IntEnum
from itertools import takewhile


class Refusal(IntEnum):
    """Whether the site refuses a load. It may where the other rows are gone, or never came."""

    NEVER = 0
    MAYBE = 1
    ALWAYS = 2


@dataclass(frozen=True)
class Run:
    """One command line. `lines` are (user, item, value)."""

    lines: tuple
    load_id: str | None = None
    op: str = "replace"
    day: date | None = None
    as_of: date | None = None
    full: bool = False
    correct: bool = False
    again: bool = False
    batch = False

    @property
    def users(self):
        return {user for user, _, _ in self.lines}


class Put(Run):
    """A program's batch."""

    batch = True


@dataclass
class Write:
    """A committed load."""

    run: Run
    lines: list  # that still count
    rows: int  # when it committed
    first: int  # the number of writes before it began


@dataclass(eq=False)
class Open:
    run: Run
    first: int  # the number of writes before it began
    write: Write | None = None


@dataclass
class Books:
    writes: list = field(default_factory=list)  # in the order of their commits
    open: dict = field(default_factory=dict)  # by id, or else by run
    bars: dict = field(default_factory=dict)  # by erased user, the first day that it may have
    interrupted: list = field(default_factory=list)  # in a replay, the loads open at the backup

    def rows(self):
        """{user: {item: value}}."""
        parts, rows = {}, {}
        for write in self.writes:
            for user, _, _ in write.lines if write.run.op == "replace" else ():
                parts.pop((user, write.run.day), None)
            for user, item, value in write.lines:
                parts.setdefault((user, write.run.day), Counter())[item] += value
        for (user, _), part in parts.items():
            rows.setdefault(user, Counter()).update(part)
        return rows

    def erase(self, users):
        """Returns how many had rows."""
        found = len(self.rows().keys() & set(users))
        for write in self.writes:
            write.lines = [line for line in write.lines if line[0] not in users]
        self.bars |= dict.fromkeys(users, date.max)
        return found

    def readmit(self, users, day):
        self.bars |= dict.fromkeys(self.bars.keys() & set(users), day)

    def newest(self, load_id):
        return next(
            (w for w in reversed(self.writes) if load_id and w.run.load_id == load_id), None
        )

    def saved(self, run):
        """The write that makes this run a repeat."""
        write = self.newest(run.load_id)
        return write if write and write.run.lines == run.lines else None

    def begin(self, run):
        """Other lines under an open id take its place."""
        key = run.load_id or run
        if key not in self.open or self.open[key].run.lines != run.lines:
            own = (each for each in self.interrupted if each.run.lines == run.lines and run.full)
            self.open[key] = Open(run, next((each.first for each in own), len(self.writes)))
        return self.open[key]

    def is_open(self, load):
        return load in self.open.values()

    def commit(self, load):
        run = load.run
        if corrected := self.newest(run.load_id):
            corrected.lines = []
        for write in self.writes[: load.first] if run.full else ():
            write.lines = [] if write.run.day == run.day else write.lines
        day = run.day or run.as_of or date.min
        lines = [line for line in run.lines if self.bars.get(line[0], date.min) <= day]
        load.write = Write(run, lines, len({user for user, _, _ in lines}), load.first)
        self.writes.append(load.write)
        self.interrupted = [e for e in self.interrupted if not run.full or e.run.day != run.day]
        self.open = {
            key: other
            for key, other in self.open.items()
            if other is not load and not (run.full and other.run.full and other.run.day == run.day)
        }
        return load.write

    def refusal(self, run):
        return max(self._taken(run), self._overtaken(run), self._follows_full_load(run))

    def _follows_full_load(self, run):
        """An addition to a day whose full load may have its lines."""
        if run.again or run.batch or run.op != "add" or not run.day:
            return Refusal.NEVER
        full = [w for w in self.writes if w.run.full and w.run.day == run.day]
        return Refusal.ALWAYS if full and full[-1].rows else Refusal.NEVER

    def _taken(self, run):
        """An id's other lines need a correction, which must undo no other load."""
        if not (corrected := self.newest(run.load_id)):
            return Refusal.NEVER
        if not run.correct:
            return Refusal.ALWAYS
        place = next(at for at, write in enumerate(self.writes) if write is corrected)
        later = [write.run for write in self.writes[place + 1 :] if write.run.day == run.day]
        if run.day and all(each.op == "add" for each in [corrected.run, *later, run]):
            return Refusal.NEVER if len(later) < 8 else Refusal.MAYBE
        place = corrected.first if corrected.run.full else place
        rivals = self.writes if run.day else self.writes[place:]
        others = [w for w in rivals if w.run.day == run.day and w.run.load_id != run.load_id]
        if (corrected.lines or run.full) and any(write.lines for write in others):
            return Refusal.ALWAYS
        return Refusal.MAYBE if others else Refusal.NEVER

    def _is_replaced(self, batch):
        later = takewhile(lambda write: write is not batch, reversed(self.writes))
        return any(w.run.op == "replace" and w.run.users & batch.run.users for w in later)

    def _may_have(self, addition):
        """Whether an export is not earlier. A batch may be of the export's own day."""
        exports = (w.run for w in self.writes if w.run.op == "replace" and (w.rows or w.run.full))
        days = [each.as_of for each in exports if each.as_of and not each.batch]
        return any(
            day > addition.as_of if addition.batch else day >= addition.as_of for day in days
        )

    def _overtaken(self, run):
        """An export must not replace a later one's rows, nor add to them."""
        if not run.as_of:
            return Refusal.NEVER
        if run.op == "add":
            return Refusal.ALWAYS if self._may_have(run) else Refusal.NEVER
        later = [write for write in self.writes if (write.run.as_of or date.min) > run.as_of]
        users = {user for user in run.users if self.bars.get(user, date.min) <= run.as_of}
        later = [w for w in later if run.full or not w.run.batch or w.run.users & users]
        if any(w.lines and w.run.op == "replace" and not w.run.batch for w in later):
            return Refusal.ALWAYS
        batches = [w for w in later if w.run.batch and w.run.users & users]
        if any(each.lines and not self._is_replaced(each) for each in batches):
            return Refusal.ALWAYS
        return Refusal.MAYBE if later else Refusal.NEVER
