"""The loader and a site against plain dictionaries, under random commands, crashes and restores.

For more seeds, set FARSPAN_SEEDS to a range such as 100:200.
"""

import copy
import os
import random
from collections import Counter
from dataclasses import asdict, replace
from functools import partial

import pytest

from farspan.backup.service import BackupService
from farspan.border.service import Border
from farspan.client.backups import BackupsClient
from farspan.client.operator import OperatorClient
from farspan.errors import Conflict, NotReady
from farspan.inputs import staging
from farspan.jobs.api import Resume
from farspan.jobs.service import JobService
from farspan.node.credentials import Credentials
from farspan.node.folder import FORMAT_VERSION
from farspan.rows.batch import Batch
from farspan.versions.service import VersionService
from tests.campaign.patience import insist
from tests.inputs.books import Books, Open, Put, Refusal, Run
from tests.inputs.site import USERS, ago, with_and_without_days
from tests.jobs.stage import Adder, Script
from tests.rows.support import healed, quick_service

SEEDS = range(*map(int, os.environ.get("FARSPAN_SEEDS", "0:3").split(":")))
STEPS, DAYS = 70, 4
FEW = USERS[:12]  # whom erasures and readmissions name, so that they meet
ODDS = {
    "load": 8,
    "rerun": 4,
    "correct": 5,
    "put": 1,
    "erase": 3,
    "readmit": 3,
    "crash": 1,
    "fold": 1,
    "back_up": 1,
    "restore": 1,
}


@pytest.fixture
def services():
    def with_backups(host):
        rows, versions = quick_service()(host), VersionService(host)
        jobs = JobService(host, rows, versions, Border(host), Adder(Script(), host, rows, versions))
        BackupService(jobs.site, "test", FORMAT_VERSION), Credentials(host)
        return rows

    return with_backups


class Operator:
    """Takes random steps, also in the middle of a load, and holds each answer to the books."""

    def __init__(self, site, gate, seed, window, store):
        self.site, self.gate, self.window, self.store = site, gate, window, store
        self.chance, self.books, self.runs = random.Random(seed), Books(), []
        self.loading, self.replay, self.tally = False, False, Counter()
        self.repeats = []  # the erasures of a replay, which a lone site cannot tell from new ones
        self.backed_up, self.since = None, []  # the books at the last backup, and what followed it

    def step(self):
        (step,) = self.chance.choices(list(ODDS), list(ODDS.values()))
        getattr(self, step)()
        self.check()

    def check(self):
        rows = self.books.rows().items()
        self.site.check([(user, item, value) for user, row in rows for item, value in row.items()])

    def load(self):
        chance, load_id = self.chance, f"load{len(self.runs)}"
        kind = chance.choice(["replace", "replace", "unnamed", "add", "add", "full", "full"])
        run = Run(self._lines(), None if kind == "unnamed" else load_id, full=kind == "full")
        run = replace(run, again=kind == "add" and len(self.runs) % 3 > 0)
        self._run(replace(run, op="add" if kind == "add" else "replace", **self._date()))

    def rerun(self):
        unfinished = [load.run for load in self.books.open.values()]
        if runs := self.runs[-3:] + unfinished[-3:]:
            self._run(self.chance.choice(runs))

    def correct(self):
        if named := [run for run in self.runs[-2:] if run.load_id]:
            earlier, correct = self.chance.choice(named), self.chance.random() < 0.9
            self._run(replace(earlier, lines=self._lines(), correct=correct))

    def put(self):
        """A program's batch, which commits by itself."""
        user, op = self.chance.choice(FEW), self.chance.choice(["replace", "add"])
        self.tally["put"] += 1
        dated = self._date() if self.window else {}
        self._do(self._put, f"event{self.tally['put']}", Run(((user, "a", 1000),), op=op, **dated))

    def erase(self):
        self._do(self._erase, self.chance.sample(FEW, 2), self.chance.choice([0, 3600]))

    def readmit(self):
        self._do(self._readmit, self.chance.sample(FEW, 4), ago(self.chance.randrange(DAYS)))

    def crash(self):
        """Of one node, which may lose its disk, or of all."""
        nodes, wipe = self.site.nodes, self.chance.random() < 0.3
        lost = self.chance.sample(nodes.nodes, 1 if wipe else self.chance.choice([1, 3]))
        self.site.call(healed(nodes))
        self.site.call(nodes.restart(*lost, wipe=wipe))

    def fold(self):
        self.site.fold_history()

    def back_up(self):
        """An erasure that falls due cancels it."""
        with self.site.nodes.connect() as admin:
            insist("a backup", partial(BackupsClient(admin).back_up, self.store))
        books = replace(self.books, open={}, interrupted=list(self.books.open.values()))
        self.backed_up, self.since = copy.deepcopy(books), []

    def restore(self):
        """Every disk is lost. What followed the backup is then repeated, in its old order."""
        if not self.backed_up:
            return
        site, lost, self.since = self.site, self.since, []
        site.call(site.nodes.restart(*site.nodes.nodes, wipe=True))
        with site.nodes.connect() as admin:
            BackupsClient(admin).restore(self.store)
            vars(self.books).update(vars(copy.deepcopy(self.backed_up)))
            self.check()
            with pytest.raises(NotReady):
                site.load(self._lines(), **self._date() | {"as_of": None})
            was_loading, self.loading, self.replay = self.loading, True, True
            for change, *arguments in lost:
                change(*arguments) if change == self._run else self._do(change, *arguments)
            self.loading, self.replay, self.repeats = was_loading, False, []
            self.books.interrupted = []
            insist("its return", partial(OperatorClient(admin).resume, Resume(rows="reloaded")))
        self.tally["restored"] += 1

    def _do(self, change, *arguments):
        change(*arguments)
        self.since.append((change, *arguments))

    def _put(self, batch_id, run):
        ((user, _, value),) = run.lines
        batch = Batch([user], [0, 1], [0], [value], run.op)
        self.site.client.put("d", batch_id, batch, day=run.day, as_of=run.as_of, replay=self.replay)
        self.books.commit(Open(run, len(self.books.writes)))

    def _erase(self, users, within_s):
        receipt = self.site.client.erase("d", users, within_s)
        assert receipt.found == self.books.erase(users)
        self.repeats += [receipt.batch_id] * self.replay

    def _readmit(self, users, day):
        self.site.client.readmit("d", users, day, purged=True, after=self.repeats)
        self.books.readmit(users, day)

    def _lines(self):
        users = {*self.chance.sample(USERS, 60), *self.chance.sample(FEW, 6)}
        value = len(self.runs) + 1
        return tuple((user, self.chance.choice("abc"), value) for user in sorted(users))

    def _date(self):
        if self.window:
            return {"day": ago(self.chance.randrange(DAYS))}
        days_ago = max(0, DAYS - len(self.runs) // 8 - self.chance.randrange(2))
        return {"as_of": self.chance.choice([None, ago(days_ago), ago(days_ago)])}

    def _run(self, run):
        self.runs.append(run)
        options = asdict(run) | {"lines": self.chance.sample(run.lines, len(run.lines))}
        options["replay"] = self.replay
        staging.BATCH_BYTES = self.chance.choice([700, 1500])  # so a rerun would split elsewhere
        if saved := self.books.saved(run):
            loaded = self.site.load(**options)
            assert (loaded.rows, loaded.batches_found) == (saved.rows, loaded.batches)
        self.tally["repeated" if saved else self._outcome(run, options)] += 1

    def _outcome(self, run, options):
        books, begun = self.books, []
        early = books.refusal(run)
        self.gate.before("begun", lambda: begun.append(books.begin(run)))
        try:
            loaded = self._eventfully(options)
        except Conflict:
            late = begun and (books.refusal(run) or not books.is_open(begun[0]))
            assert late or (early and not begun), "nothing spoke against the load"
            return "refused"
        assert early != Refusal.ALWAYS
        if not loaded:
            return "died"
        (load,) = begun
        if not load.write:  # else another run has committed it meanwhile
            assert books.is_open(load) and books.refusal(run) != Refusal.ALWAYS
            assert loaded.corrected == bool(books.newest(run.load_id))
            books.commit(load)
            self.since.append((self._run, run))
        rows = load.write.rows
        assert (loaded.rows, loaded.erased_rows) == (rows, len(run.users) - rows)
        return "corrected" if loaded.corrected else "resumed" if loaded.batches_found else "loaded"

    def _meanwhile(self):
        self.put() if self.chance.random() < 0.3 else self.step()

    def _eventfully(self, options):
        """The loader may die, which gives None, and another step may come between two of its."""
        event, place = self.chance.random(), self.chance.choice([0, 1, 2, "commit"])
        within_another, self.loading = self.loading, True
        try:
            if event < 0.25 and not self.replay:
                return self.gate.run_until(place, self.site.load, **options)
            if event < 0.65 and not within_another:
                self.gate.before(place, self._meanwhile)
            return self.site.load(**options)
        finally:
            self.loading = within_another
            self.gate.clear()


class Programs(Operator):
    """Also sends many dated batches."""

    def step(self):
        self.put()
        super().step()

    def put(self):
        user, op = self.chance.choice(FEW), self.chance.choice(["replace", "add"])
        run = Put(((user, "a", 1000),), op=op, **self._date())
        self.tally["put"] += 1
        refusal = self.books.refusal(run)
        try:
            self._do(self._put, f"event{self.tally['put']}", run)
        except Conflict:
            assert refusal, "nothing spoke against the batch"
        else:
            assert refusal != Refusal.ALWAYS

    def _date(self):
        days_ago = max(0, 40 - len(self.runs) - self.chance.randrange(4))
        return {"as_of": ago(days_ago) if self.chance.random() < 0.8 else None}


@pytest.mark.parametrize("seed", SEEDS)
def test_exports_and_dated_batches_undo_no_newer_rows(site, gate, tmp_path, seed):
    site.declare()
    operator = Programs(site, gate, seed, False, tmp_path)
    for _ in range(STEPS // 2):
        operator.step()


@with_and_without_days
@pytest.mark.parametrize("seed", SEEDS)
def test_every_cut_has_just_the_rows_of_the_books(site, gate, tmp_path, seed, day):
    site.declare(day)
    operator = Operator(site, gate, seed, bool(day), tmp_path)
    for _ in range(STEPS):
        operator.step()
    assert operator.tally["loaded"] > 5, operator.tally
