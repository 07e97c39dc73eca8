"""`nightly` against a plain model, while exports are late, absent, repeated or lack a part.

For more seeds, set FARSPAN_SEEDS to a range such as 100:200.
"""

import random
import shutil
from collections import Counter
from dataclasses import dataclass
from itertools import count

import pytest

from farspan.errors import BadInput, Conflict, NotReady
from farspan.inputs.options import ReadOptions
from farspan.rows.table import labels
from tests.inputs.books import Books, Open, Run
from tests.inputs.site import USERS, ago, write_csv
from tests.inputs.test_nightly import run_night
from tests.inputs.test_random_loaders import SEEDS

NIGHTS = 40
MISHAPS = {"none": 3, "late": 2, "absent": 1, "repeated": 2, "partial": 2}
REFUSALS = {  # by the option that overrides each
    "allow_empty": NotReady,
    "any_day": Conflict,
    "again": Conflict,
    "allow_drop": BadInput,
    "assume_whole": BadInput,
}


@dataclass
class Night:
    name: str
    day: object
    op: str
    full: bool
    lines: tuple = ()


class Scheduler:
    """Runs each night without options, and after a refusal, sometimes with the one it names."""

    def __init__(self, site, folder, seed, window):
        self.site, self.folder, self.window = site, folder, window
        self.chance, self.values, self.tally = random.Random(seed), count(1), Counter()
        self.books, self.late = Books(), []

    def night(self, day):
        chance = self.chance
        (mishap,) = chance.choices(list(MISHAPS), list(MISHAPS.values()))
        kind = "full" if mishap == "partial" else chance.choice(["add", "add", "replace", "full"])
        name = chance.choice([str(day), f"run-{chance.getrandbits(32)}"])
        night = Night(name, day, "add" if kind == "add" else "replace", kind == "full")
        if mishap in ("late", "absent"):
            self._run(night)
            self.late += [night] * (mishap == "late")
        else:
            self._export(night, mishap)
        if self.late and chance.random() < 0.3:
            self._export(self.late.pop(chance.randrange(len(self.late))), "none")

    def _export(self, night, mishap):
        stored = sorted({user for user, _, _ in self._lines_of(night.day)})
        users = set(self.chance.sample(USERS[:80], 30)) | set(stored[1:] if night.full else ())
        value = next(self.values)
        lines = [(user, self.chance.choice("abc"), value) for user in sorted(users)]
        if mishap == "repeated" and self.books.writes:
            earlier = self.chance.choice(self.books.writes[-3:]).run
            lines, night.op, night.full = earlier.lines, earlier.op, earlier.full
        if mishap == "partial" and self.window:  # only a day that has rows can lose some
            self.site.load(lines, day=night.day, again=True)
            self._commit(Run(tuple(lines), day=night.day))
        parts = [lines[number::3] for number in range(2 if mishap == "partial" else 3)]
        (folder := self.folder / night.name).mkdir()
        for number, part in enumerate(parts):
            write_csv(folder / f"part-{number:05}.csv", part)
        (folder / "_SUCCESS").touch()
        night.lines = tuple(sorted(line for part in parts for line in part))
        self._run(night)
        shutil.rmtree(folder)

    def _run(self, night):
        needed, options = self._needs(night), {"op": night.op, "full": night.full}
        options["as_of"] = None if night.name == str(night.day) else str(night.day)
        was_sealed = bool(self.site.sealed(night.name))
        for option in needed:
            with pytest.raises(REFUSALS[option], match=option.replace("_", "-")):
                run_night(self.site, self.folder, night.name, **options)
            self.tally[option] += 1
            self._check()
            assert bool(self.site.sealed(night.name)) == was_sealed
            if self.chance.random() < 0.6:
                return
            is_reading = option == "assume_whole"
            options |= {"options": ReadOptions(assume_whole=True)} if is_reading else {option: True}
        for _ in range(self.chance.choice([1, 2])):
            run_night(self.site, self.folder, night.name, **options)
        if night.lines:
            dating = {"day" if self.window else "as_of": night.day}
            self._commit(Run(night.lines, night.name, night.op, full=night.full, **dating))
        self._check()
        assert self.site.sealed(night.name)
        assert labels.is_empty(self.site.ledger, night.name) == (not night.lines)

    def _needs(self, night):
        """The options without which the night is refused, in the order of the refusals."""
        if not night.lines:
            return ["allow_empty"]
        runs, adds = [write.run for write in self.books.writes], night.op == "add"
        later = [run for run in runs if run.as_of and run.as_of > night.day]
        twins = [write for write in self.books.writes if write.run.lines == night.lines]
        stored = {user for user, _, _ in self._lines_of(night.day)}
        dropped = stored - {user for user, _, _ in night.lines} if night.full else ()
        if self.window:
            repeats = any(w.run.day != night.day and (w.lines or adds) for w in twins)
        else:
            repeats = adds and bool(twins)
        needs = {
            "again": repeats,
            "any_day": any(not adds or run.op == "replace" for run in later),
            "allow_drop": 10 * len(dropped) > len(stored),
            "assume_whole": 0 < 10 * len(dropped) <= len(stored),
        }
        return [option for option, needed in needs.items() if needed]

    def _lines_of(self, day):
        own = (write for write in self.books.writes if not self.window or write.run.day == day)
        return [line for write in own for line in write.lines]

    def _commit(self, run):
        self.books.commit(Open(run, len(self.books.writes)))

    def _check(self):
        rows = self.books.rows().items()
        self.site.check([(user, item, value) for user, row in rows for item, value in row.items()])


@pytest.mark.parametrize("window", [False, True], ids=["plain", "window"])
@pytest.mark.parametrize("seed", SEEDS)
def test_no_mishap_of_an_export_changes_the_rows_unasked(site, tmp_path, seed, window):
    site.client.create_dataset(
        "d", items=["a", "b", "c"], window_days=2 * NIGHTS if window else None
    )
    scheduler = Scheduler(site, tmp_path, seed, window)
    for days_ago in range(NIGHTS, 0, -1):
        scheduler.night(ago(days_ago))
    assert len(scheduler.tally) >= 3 - window, scheduler.tally
