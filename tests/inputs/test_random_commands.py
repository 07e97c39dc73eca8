"""Loads, histories, corrections and labels against a plain model, while loaders overlap and die.

For more seeds, set FARSPAN_SEEDS to a range such as 100:200.
"""

import random
from collections import Counter, defaultdict
from contextlib import suppress
from dataclasses import dataclass, replace

import pytest

from farspan.client.history import ingest_any
from farspan.errors import Conflict
from farspan.rows.commands.loads import DropIdleLoads
from tests.inputs.site import USERS, Died, ago, table, with_and_without_days
from tests.inputs.test_history import history
from tests.inputs.test_random_loaders import SEEDS

STEPS, DAYS = 60, 30


@dataclass(frozen=True)
class Command:
    load_id: str | None
    lines: tuple  # of (user, item, value, day)
    op: str
    full: bool
    seal: str | None
    day: object  # a date, None, or "column"
    correct: bool = False

    @property
    def name(self):
        return self.load_id or self.lines

    def on(self, day):
        return [line[:3] for line in self.lines if line[3] == day]

    @property
    def days(self):
        return {line[3] for line in self.lines} if self.day == "column" else {self.day}


class Model:
    def __init__(self):
        self.parts = {}  # (name, day) -> (op, lines), in the order of their commits
        self.saved = {}  # id -> its last command
        self.open = {}  # name -> its command, and the parts from before it began
        self.erased = set()
        self.awaited = defaultdict(set)  # label -> the names that began, and have not committed
        self.doubtful = defaultdict(set)  # label -> those of them that a full load may stand for
        self.sealed = {}  # label -> the least time that it may have

    def lines(self):
        rows = defaultdict(list)
        for (_, day), (op, lines) in self.parts.items():
            for user, _, _ in lines if op == "replace" else ():
                rows[user, day] = []
            for line in lines:
                rows[line[0], day].append(line)
        return sorted(line for row in rows.values() for line in row if line[0] not in self.erased)

    def changed_days(self, command):
        if not (before := self.saved.get(command.load_id)):
            return command.days
        return {day for day in command.days | before.days if command.on(day) != before.on(day)}

    def is_rerun(self, command):
        return command.load_id in self.saved and not self.changed_days(command)

    def may_refuse(self, command):
        """Other lines need a correction, and that may be refused where other loads have been."""
        if command.load_id not in self.saved or self.is_rerun(command):
            return False
        others = {day for name, day in self.parts if name != command.name}
        return not command.correct or bool(others & self.changed_days(command))

    def begin(self, command):
        if self.is_rerun(command):
            if command.correct:
                self._end(command)
            return None
        if command.name not in self.open or self.open[command.name][0].lines != command.lines:
            self.open[command.name] = command, dict(self.parts)
        self.awaited[command.seal].add(command.name)
        self.doubtful[command.seal].discard(command.name)
        return self.open[command.name]

    def commit(self, command):
        days, (_, older) = self.changed_days(command), self.open[command.name]
        full_days = days & command.days if command.full else set()
        own = {(command.name, day): (command.op, command.on(day)) for day in days}
        in_place = None
        if command.load_id in self.saved:
            assert command.correct
            self.parts |= own
            in_place = self.lines()
        for key, part in older.items():
            if key[1] in full_days and self.parts[key] is part:
                self.parts[key] = "add", []
        self.parts = {key: part for key, part in self.parts.items() if key not in own} | own
        assert in_place in (None, self.lines()), "a correction has changed another load"
        for name, (other, _) in list(self.open.items()):
            if other.full and full_days & other.days & self.changed_days(other):
                del self.open[name]
        if command.load_id:
            self.saved[command.load_id] = command
        self._end(command)
        if command.full:
            self.doubtful[command.seal] |= self.awaited[command.seal]

    def _end(self, command):
        self.open.pop(command.name, None)
        self.awaited[command.seal].discard(command.name)


class Loaders:
    def __init__(self, site, seed, window):
        self.site, self.chance, self.window = site, random.Random(seed), window
        self.model, self.commands, self.busy, self.tally = Model(), [], False, Counter()

    def step(self):
        steps = [self.load, self.correct, self.rerun, self.erase, self.seal, self.drop, self.fold]
        self.chance.choices(steps, [7, 8, 4, 1, 1, 1, 0.5])[0]()
        self.check()

    def check(self):
        model = self.model
        self.site.check(model.lines())
        for label in filter(None, list(model.awaited)):
            seal = self.site.sealed(label)
            if model.awaited[label] - model.doubtful[label]:
                assert not seal, "a label counts without one of its loads"
            elif label in model.sealed and (seal or not model.awaited[label]):
                assert seal.time_us >= model.sealed[label]

    def load(self):
        chance, number = self.chance, len(self.commands)
        kind = chance.choice(["replace", "unnamed", "add", "add", "full", "full"])
        day = chance.choice([self._day(), "column", "column"]) if self.window else None
        load_id, label = None if kind == "unnamed" else f"load{number}", f"night{number // 8}"
        op, seal = "add" if kind == "add" else "replace", chance.choice([None, label, label])
        self.run(self._with_lines(Command(load_id, (), op, kind == "full", seal, day)))

    def correct(self):
        if named := [each for each in self.commands[-3:] if each.load_id]:
            earlier, correct = self.chance.choice(named), self.chance.random() < 0.9
            self.run(self._with_lines(replace(earlier, correct=correct)))

    def rerun(self):
        if self.commands:
            self.run(self.chance.choice(self.commands[-5:]))

    def erase(self):
        self.site.client.erase("d", users := self.chance.sample(USERS[:40], 1))
        self.model.erased |= set(users)

    def seal(self):
        label = f"night{len(self.commands) // 8}"
        self.model.sealed[label] = self.site.client.seal("d", label).time_us
        self.model.awaited[label].clear()

    def drop(self):
        """As after a day without an entry."""
        self.site.call(self.site.service.store.table.propose(DropIdleLoads(0)))
        self.model.open.clear()

    def fold(self):
        self.site.fold_history()

    def run(self, command):
        self.commands.append(command)
        was_busy, self.busy = self.busy, True
        self.tally[self._outcome(command, was_busy)] += 1
        self.busy = was_busy

    def _outcome(self, command, within_another):
        model, begun = self.model, []
        was_awaited = command.name in model.awaited[command.seal] - model.doubtful[command.seal]
        event, from_share = self.chance.random(), [self.chance.random()]

        def on_progress(stage, share):
            if stage == "saving" and not begun:
                begun.append(model.begin(command))
            if stage == "saving" and from_share and share >= from_share[0]:
                from_share.clear()
                if event < 0.2:
                    raise Died
                if event < 0.6 and not within_another:
                    self.step()

        try:
            self._ingest(command, on_progress)
        except Died:
            return "died"
        except Conflict as error:
            dropped = begun and model.open.get(command.name) is not begun[0]
            assert dropped or model.may_refuse(command), "nothing spoke against the command"
            if "rows of its users" in str(error) or (begun and not dropped):  # it is not open
                model.open.pop(command.name, None)
                model.doubtful[command.seal] |= set() if was_awaited else {command.name}
            return "refused"
        if not begun[0] or model.open.get(command.name) is not begun[0]:
            return "repeated"
        outcome = "corrected" if command.load_id in model.saved else "loaded"
        model.commit(command)
        model.sealed[command.seal] = max(load.time_us for load in self.site.client.loads("d"))
        return outcome

    def _ingest(self, command, on_progress):
        options = {name: getattr(command, name) for name in ("load_id", "op", "full", "seal")}
        options |= {"correct": command.correct, "on_progress": on_progress}
        options["any_day"] = self.window  # additions may follow a full load, but repeat nothing
        if command.day == "column":
            data, options["day_column"] = history(command.lines), "at"
        else:
            data, options["day"] = table(command.on(command.day)), command.day
        ingest_any(self.site.connection, "d", data, **options)

    def _day(self):
        """The days move on, so that some are shared and some are not."""
        return ago(max(0, DAYS - 1 - len(self.commands) // 3 - self.chance.randrange(5)))

    def _with_lines(self, command):
        """A history keeps some of its days as they were."""
        chance, kept = self.chance, set()
        days = {command.day}
        if command.day == "column":
            kept = {day for day in sorted(command.days) if chance.random() < 0.4}
            days = {self._day() for _ in range(2)} - kept
        if command.load_id and not command.full and chance.random() < 0.2:
            return replace(command, lines=())
        lines = [line for line in command.lines if line[3] in kept] + [
            (user, chance.choice("abc"), len(self.commands) + 1, day)
            for day in sorted(days)
            for user in chance.sample(USERS[:60], 35)
        ]
        return replace(command, lines=tuple(lines))


class Adders(Loaders):
    """Most loads add to a few days, and erasures come as files whose loaders may die."""

    def load(self):
        op, day = self.chance.choices(["add", "replace"], [9, 1])[0], self._day()
        day, load_id = self.chance.choice([day, "column"]), f"load{len(self.commands)}"
        self.run(self._with_lines(Command(load_id, (), op, False, None, day)))
        self.chance.choice([self.fold, self.erase, self.check])()

    def erase(self):
        def on_progress(stage, share):
            if stage == "saving" and self.chance.random() < 0.2:
                raise Died

        users = [self.chance.choice(USERS[:40]), *USERS[60:]]
        with suppress(Died):
            self.site.load([(user, "a", 1) for user in users], op="erase", on_progress=on_progress)
            self.model.erased |= set(users)


@pytest.mark.parametrize("seed", SEEDS)
def test_additions_share_days_while_files_of_users_are_erased(site, seed):
    site.client.create_dataset("d", items=["a", "b", "c"], window_days=DAYS)
    loaders = Adders(site, seed, True)
    for _ in range(STEPS // 2):
        loaders.step()
    assert loaders.tally["corrected"], loaders.tally


@with_and_without_days
@pytest.mark.parametrize("seed", SEEDS)
def test_a_command_counts_whole_or_changes_nothing(site, seed, day):
    site.client.create_dataset("d", items=["a", "b", "c"], window_days=day and DAYS)
    loaders = Loaders(site, seed, bool(day))
    for _ in range(STEPS):
        loaders.step()
    assert {"loaded", "refused", "died"} <= set(loaders.tally), loaders.tally
