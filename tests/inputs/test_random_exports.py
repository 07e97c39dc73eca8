"""Files against a plain model: mixed ops, repeats, corrections, lost parts, kills and compaction.

For more seeds, set FARSPAN_SEEDS to a range such as 100:200.
"""

import random
from collections import Counter
from dataclasses import replace
from itertools import count

import pytest

from farspan.client.loading import ingest
from farspan.errors import BadInput, Conflict, Unfinished
from farspan.inputs.options import ReadOptions
from tests.inputs.books import Books, Open, Run
from tests.inputs.site import USERS, ago, with_and_without_days, write_csv
from tests.inputs.test_random_loaders import SEEDS

STEPS, DAYS = 60, 4
NAMES = {"bare": "part-{:05}.csv", "counted": "plays-{:05}-of-{:05}.csv"}
REFUSALS = {"again": Conflict, "allow-drop": BadInput, "assume-whole": BadInput}


class Exporter:
    """Runs each command without options, and after a refusal, sometimes with the one it names."""

    def __init__(self, site, gate, folder, seed, window):
        self.site, self.gate, self.folder, self.window = site, gate, folder, window
        self.chance, self.numbers, self.tally = random.Random(seed), count(1), Counter()
        self.books, self.committed, self.items = Books(), {}, {"a", "b", "c"}

    def step(self):
        steps = [self.load, self.repeat, self.correct, self.fold]
        self.chance.choices(steps, [5, 4, 4, 1])[0]()

    def load(self, lines=None):
        kind = self.chance.choice(["add", "add", "replace", "full"])
        day = ago(self.chance.randrange(DAYS)) if self.window else None
        lines = lines or self._lines(self._users_of(day) if kind == "full" else ())
        op = "add" if kind == "add" else "replace"
        self._export(Run(lines, f"load{next(self.numbers)}", op, day, full=kind == "full"))

    def repeat(self):
        """Under a new id, in other files, and with any op and day."""
        if self.books.writes:
            self.load(self.chance.choice(self.books.writes[-6:]).run.lines)

    def correct(self):
        """The last load, if it is the only one of its day. Its op, lines or keys may change."""
        if not self.books.writes:
            return
        run, chance = self.books.writes[-1].run, self.chance
        shares_day = any(w.run.day == run.day for w in self._others(run) if w.lines)
        if self.window and shares_day:
            return
        renamed = tuple((f"x{user}", *rest) for user, *rest in run.lines)
        earlier = chance.choice(self.books.writes[-4:]).run.lines
        lines = chance.choice([run.lines, renamed, earlier, self._lines(sorted(run.users))])
        op = run.op if run.full else chance.choice(["add", "replace"])
        self._export(replace(run, lines=lines, op=op, correct=True, again=False))

    def fold(self):
        self.site.fold_history()
        self.tally["folded"] += 1

    def _lines(self, stored):
        """Every export has a value of its own, and a name that only one user has."""
        kept = stored[self.chance.choice([0, 0, 1]) :]
        users, value = sorted({*self.chance.sample(USERS[:60], 40), *kept}), next(self.numbers)
        lines = [(user, self.chance.choice("abc"), value) for user in users]
        return tuple(sorted([*lines, (users[0], f"own{value}", 1)]))

    def _export(self, run):
        chance, folder = self.chance, self.folder / str(next(self.numbers))
        form, number = chance.choice(["bare", "bare", "counted"]), chance.choice([2, 3, 20])
        lines = chance.sample(run.lines, len(run.lines))
        parts = {NAMES[form].format(n, number): lines[n::number] for n in range(number)}
        lost = chance.choice(list(parts)) if chance.random() < 0.25 else None
        folder.mkdir()
        for name in parts.keys() - {lost}:
            write_csv(folder / name, parts[name])
        if lost and form == "counted":
            with pytest.raises(Unfinished):
                self._ingest(folder, run, ())
            self._check("unfinished")
            write_csv(folder / lost, parts[lost])
        elif lost:
            run = replace(run, lines=tuple(sorted({*lines} - {*parts[lost]})))
        self._run(folder, run, form)

    def _run(self, folder, run, form):
        before, options = self.committed.get(run.load_id), []
        if before and (before.run.lines, before.run.op) == (run.lines, run.op):
            self._ingest(folder, run, options)
            return self._check("rerun")
        for option in self._needs(run, form):
            with pytest.raises(REFUSALS[option], match=f"pass --{option}"):
                self._ingest(folder, run, options)
            self._check(option)
            if self.chance.random() < 0.5:
                return None
            options.append(option)
        self.items |= self._shared(run)
        if self.chance.random() < 0.3:
            self.gate.die_before(
                self.chance.choice([0, "commit"]), self._ingest, folder, run, options
            )
            self._check("killed")
            if not run.correct and self.chance.random() < 0.3:
                return None
        self._ingest(folder, run, options)
        self.committed[run.load_id] = self.books.commit(Open(run, len(self.books.writes)))
        return self._check("changed op" if before and before.run.op != run.op else "loaded")

    def _needs(self, run, form):
        """The options without which the load is refused, in the order of the refusals."""
        others, adds = self._others(run), run.op == "add"
        twins = [each for each in others if each.run.lines == run.lines]
        doubles = any(
            adds or (each.run.day != run.day and (each.lines or each.run.op == "add"))
            for each in twins
        )
        is_whole_day = run.day and any(
            w.run.full and w.run.day == run.day for w in others if w.lines
        )
        stored = self._users_of(run.day)
        lacking = lost = len({*stored} - run.users) if run.full else 0
        if run.correct:
            lost = len(self.committed[run.load_id].run.users) - len(run.users)
            lacking = lacking if run.full else lost
        needs = {
            "again": doubles or (adds and is_whole_day),
            "allow-drop": form == "bare" and 10 * lost > len(stored),
            "assume-whole": form == "bare" and 10 * lost <= len(stored) and lacking > 0,
        }
        return [option for option, needed in needs.items() if needed]

    def _shared(self, run):
        """The names that two users have, in this load and in those that will count beside it."""
        others = (w for w in self._others(run) if not (run.full and w.run.day == run.day))
        lines = [*run.lines, *(line for write in others for line in write.lines)]
        users = Counter(item for _, item in {line[:2] for line in lines})
        return {item for _, item, _ in run.lines if users[item] > 1}

    def _others(self, run):
        return [write for name, write in self.committed.items() if name != run.load_id]

    def _users_of(self, day):
        own = (write for write in self.books.writes if write.run.day == day)
        return sorted({user for write in own for user, _, _ in write.lines})

    def _ingest(self, folder, run, options):
        asked = {name: getattr(run, name) for name in ("load_id", "op", "day", "full", "correct")}
        asked |= {"again": "again" in options, "allow_drop": "allow-drop" in options}
        reading = ReadOptions(assume_whole="assume-whole" in options)
        return ingest(
            self.site.connection, "d", folder, options=reading, unknown_items="add", **asked
        )

    def _check(self, outcome):
        self.tally[outcome] += 1
        known = set(self.site.client.catalogue("d"))
        assert known <= self.items, "a name that one user has is in the catalogue"
        rows = self.books.rows().items()
        self.site.check(
            [(user, x if x in known else None, n) for user, row in rows for x, n in row.items()]
        )


@with_and_without_days
@pytest.mark.parametrize("seed", SEEDS)
def test_no_line_counts_twice_and_no_user_goes_unasked(site, gate, tmp_path, seed, day):
    site.declare(day)
    exporter = Exporter(site, gate, tmp_path, seed, bool(day))
    for _ in range(STEPS):
        exporter.step()
    assert {"loaded", "again"} <= set(exporter.tally), exporter.tally
