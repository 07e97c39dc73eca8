"""A site that loses its past, against a twin that loses nothing. It exits with 1 if they differ.

    python -m tests.campaign.replays --steps 20 --seed 1

Both get the same random changes. After each loss, the operator repeats only what `site resume`
lists, with only the options that it lists. Once that passes, every user must have the same scores
at both sites.
"""

import argparse
import random
import re
import sys
import tempfile
import time
from collections import Counter
from collections.abc import Callable
from contextlib import suppress
from datetime import UTC, date, datetime, timedelta
from functools import partial
from itertools import count
from pathlib import Path

import pyarrow as pa

from farspan import Client
from farspan.client.operator import OperatorClient
from farspan.errors import BadInput, Conflict, NotFound
from farspan.jobs.api import JobRequest, Resume, SiteChange
from farspan.jobs.reach import REACH_TIMEOUT_S
from farspan.rows.batch import Batch
from farspan.sim.federation import Federation
from farspan.specs import ModelSpec
from tests.campaign.admin import agree
from tests.campaign.old_machines import OldMachines
from tests.campaign.patience import HEAL_S, insist
from tests.support.waiting import outcome

SITE, TWIN = "site", "twin"
PLAIN, WINDOWED = DATASETS = "plain", "windowed"
COLUMNS, USERS = 8, [f"u{n}" for n in range(10)]
TODAY = datetime.now(UTC).date()
DAYS = [TODAY - timedelta(age) for age in (2, 1, 0)]
FATES = ["newest backup", "older backup", "no backup", "snapshot", "twice"]
STEPS = ["lose", "lose", "lose", "replace_machines", "add_site", "skew_clock"]
MOST_REPEATS = 1000

Send = Callable[..., object]
"""Takes a client, and the options."""

ERASURE = re.compile(
    r"readmissions of dataset (?P<dataset>\w+): (?:erasure|readmission) (?P<id>\S+) of "
    r"[^;(]*?made at [\w:-]+(?: \((?P<details>[^)]*)\))?"
)
CHANGE = re.compile(
    r"changes of dataset (?P<dataset>\w+): (?:(?:load|batch|readmission) (?P<id>[^\s,@]+)\S*?"
    r"(?: of (?P<day>[\d-]+)| from \S+)?|[a-z ]+quarantine), saved at [\w:-]+"
    r"(?: \((?P<details>[^)]*)\))?"
)


class Replays:
    def __init__(self, federation: Federation, seed: int) -> None:
        self.fed, self.chance = federation, random.Random(seed)
        self.findings: list[str] = []
        self.tally = Counter[str]()
        self._store, self._numbers = federation.folder / "store", count()
        self._clients = {site: Client(federation.connect(site)) for site in federation.sites}
        self._site, self._twin = self._clients[SITE], self._clients[TWIN]
        self._operator = OperatorClient(self._site.connection)
        self._files: dict[str, Send] = {}  # by id; a correction overwrites its load's
        self._loads: dict[str, list[tuple[str, dict]]] = {name: [] for name in DATASETS}
        self._quarantined: dict[tuple[str, str], bool] = {}
        self._skewed = ""
        for name in DATASETS:
            self._declare(name)
        self._back_up()

    # Steps

    def lose(self, fate: str = "") -> None:
        fed, fate = self.fed, fate or self.chance.choice(FATES)
        fed.pause(SITE), fed.snapshot(SITE), fed.resume(SITE)
        self._work()
        self.tally[fate] += 1
        fed.roll_back(SITE) if fate == "snapshot" else fed.wipe(SITE)
        self._restore(fate)
        if fate == "twice":
            self._repeat(most=self.chance.randrange(1, 5))
            fed.wipe(SITE)
            self._restore(fate)
        self._repeat()

    def replace_machines(self, returns: str = "") -> None:
        """The old ones are cut off and go on loading. They reach the twin again at some point."""
        returns = returns or self.chance.choice(["before the restore", "after the resumption"])
        self._work()
        self.tally[f"old machines {returns}"] += 1
        with OldMachines(self.fed, SITE) as old:
            self._stray(old.client)
            self.fed.start(SITE)
            if returns == "before the restore":
                self._await_loss()
                old.reconnect()
            self._restore("newest backup")
            self._repeat(compares=returns == "before the restore")
            if returns == "after the resumption":
                if self.chance.random() < 0.5:
                    self._load(PLAIN, full=True, dated=False)
                self._stray(old.client)
                old.reconnect()
                self._repeat()

    def add_site(self) -> None:
        """The next restore is from before that."""
        if len(self.fed.sites) < 4:
            old, new = list(self._clients.values()), self.fed.add_site(self._id("late"))
            for site in self._clients:
                self.fed.restart(site)
            self._clients[new] = Client(self.fed.connect(new))
            agree(old, SiteChange(action="add", sites=(new,)))
            self.tally["added sites"] += 1
        self.lose("older backup")

    def skew_clock(self) -> None:
        """It stays wrong until another one is."""
        if self._skewed:
            self.fed.skew_clock(SITE, self._skewed, 0)
        self._skewed = self.chance.choice(self.fed.nodes(SITE))
        self.fed.skew_clock(SITE, self._skewed, self.chance.choice([-7200, 7200, 30 * 86400]))
        self.tally["wrong clocks"] += 1
        self.lose()

    # Ordinary work

    def _declare(self, name: str) -> None:
        twin, window = self._twin, {"window_days": 10} if name == WINDOWED else {}
        twin.rows.create_dataset(name, columns=COLUMNS, **window)
        twin.jobs.create_model(ModelSpec(name=name, dataset=name, k=4))
        twin.jobs.wait_declared(name)
        self._load(name, users=USERS)
        job = self._id("job")
        insist("a submission", partial(twin.jobs.submit, JobRequest(model=name), job))
        outcome(twin.jobs, job, 2 * HEAL_S)

    def _work(self) -> None:
        chores = [self._load] * 4 + [self._put, self._correct, self._erase, self._readmit] * 2
        chores += [partial(self._load, full=True), self._history, self._quarantine, self._again]
        for _ in range(self.chance.randrange(8, 25)):
            self.chance.choice(chores)(self.chance.choice(DATASETS))
            if self.chance.random() < 0.06:
                self._back_up()
        self._await_notes()

    def _await_notes(self) -> None:
        """A load waits for all notes so far, though not for long."""
        name = self._load(WINDOWED, users=["witness"], op="replace")
        while True:
            began_s = time.monotonic()
            self._files[name](self._site, **self._loads[WINDOWED][-1][1])
            if time.monotonic() < began_s + REACH_TIMEOUT_S - 1:
                return

    def _stray(self, client: Client) -> None:
        self._load(PLAIN, dated=False, at=client)
        self._put(self.chance.choice(DATASETS), dated=False, at=client)

    def _lines(self, users: list[str] | None = None) -> dict[str, list]:
        users = users or self.chance.sample(USERS, self.chance.randrange(2, 7))
        pairs = [(user, item) for user in users for item in self.chance.sample(range(COLUMNS), 3)]
        values = [self.chance.randrange(1, 100) for _ in pairs]
        return {"user": [u for u, _ in pairs], "item": [i for _, i in pairs], "value": values}

    def _date(self, dataset: str, dated: bool) -> dict[str, object]:
        if dataset == WINDOWED:
            return {"day": self.chance.choice(DAYS)}
        return {"as_of": self.chance.choice(DAYS)} if dated and self.chance.random() < 0.7 else {}

    def _load(self, dataset, users=None, full=False, dated=True, op="", at=None) -> str:
        op = "replace" if full else op or self.chance.choice(["add", "replace"])
        any_day = bool(users) or not dated or self.chance.random() < 0.7
        options = {"op": op, "full": full, "any_day": any_day, **self._date(dataset, dated)}
        self._ingest(dataset, name := self._id("load"), self._lines(users), options, at)
        return name

    def _history(self, _dataset: str) -> None:
        options = {"op": self.chance.choice(["add", "replace"]), "day_column": "day"}
        self._ingest(WINDOWED, self._id("history"), self._days(), options)

    def _days(self) -> dict[str, list]:
        lines, days = self._lines(), self.chance.sample(DAYS, 2)
        return lines | {"day": [self.chance.choice(days) for _ in lines["user"]]}

    def _correct(self, dataset: str) -> None:
        name, options = self._loads[dataset][-1]
        lines = self._days() if "day_column" in options else self._lines()
        if "day_column" not in options and self.chance.random() < 0.3:
            lines = {column: pa.array(values)[:0] for column, values in lines.items()}
        self._ingest(dataset, name, lines, options | {"correct": True})

    def _again(self, dataset: str) -> None:
        lines, day = self._lines(), self._date(dataset, dated=False)
        for _ in range(2):
            self._ingest(dataset, self._id("load"), lines, {"op": "add", "again": True, **day})

    def _ingest(self, dataset, name, lines, options, at=None) -> None:
        def send(client, **options):
            return client.ingest(dataset, pa.table(lines), load_id=name, allow_drop=True, **options)

        if self._send(name, send, options, at):
            self._loads[dataset].append((name, options))

    def _put(self, dataset: str, dated: bool = True, at: Client | None = None) -> None:
        name, op = self._id("batch"), self.chance.choice(["add", "replace"])
        batch = Batch([self.chance.choice(USERS)], [0, 1], [self.chance.randrange(2)], [7], op)

        def send(client, **options):
            return client.rows.put(dataset, name, batch, **options)

        self._send(name, send, self._date(dataset, dated), at)

    def _erase(self, dataset: str) -> None:
        name, keys = self._id("erasure"), self.chance.sample(USERS[:3], self.chance.choice([1, 2]))
        self._send(name, lambda client: client.rows.erase(dataset, keys, batch_id=name), {})

    def _readmit(self, dataset: str) -> None:
        name, keys = self._id("return"), self.chance.sample(USERS[:3], self.chance.choice([1, 2]))
        day = self.chance.choice(DAYS[:2])

        def send(client, **options):
            return client.rows.readmit(dataset, keys, day, name, **options)

        self._send(name, send, {"purged": self.chance.random() < 0.6})

    def _quarantine(self, dataset: str) -> None:
        key = self.chance.choice(USERS[2:5])
        lift = self._quarantined.get((dataset, key), False)
        has_row = insist("scores", partial(self._twin.scores.lookup, dataset, [key])).rows[0]
        if lift or has_row:
            self._send("", lambda client: client.rows.quarantine(dataset, key, lift=lift), {})
            self._quarantined[dataset, key] = not lift

    def _send(self, name: str, send: Send, options: dict, at: Client | None = None) -> bool:
        """The site gets what the twin has taken."""
        try:
            insist(name, partial(send, self._twin, **options))
        except (BadInput, Conflict) as error:
            self.tally["refused changes"] += 1
            print(f"  {name} is refused: {str(error)[:100]}", flush=True)
            return False
        print(f"  {name or 'quarantine'} {options}", flush=True)
        insist(name, partial(send, at or self._site, **options))
        self._files[name] = send
        self.tally["changes"] += 1
        return True

    def _back_up(self) -> None:
        back_up = partial(self._site.backups.back_up, self._store)
        try:
            insist("a backup", back_up)
        except Conflict:  # a known issue, which tests/known/test_restores.py shows
            if not (self._skewed and self.tally["snapshot"]):
                raise
            self.tally["losses recorded twice"] += 1
            self._repeat()
            insist("a backup", back_up)
        print("  backup", flush=True)

    # Recovery

    def _restore(self, fate: str) -> None:
        self.fed.wait_ready(SITE)
        backups = self._site.backups
        if fate == "snapshot":
            insist("the declaration", lambda: [backups.restore_in_place()])
        elif fate != "no backup":
            stored = insist("the backups", partial(backups.stored, self._store))
            name = stored[-1].name if fate == "newest backup" else self.chance.choice(stored).name
            insist("a restore", partial(backups.restore, self._store, backup=name))

    def _await_loss(self) -> None:
        """The twin has then heard of it too."""
        for client in self._site, self._twin:
            losses = OperatorClient(client.connection).losses
            insist("a loss", lambda: any(not loss.settlement for loss in losses()))  # noqa: B023

    def _repeat(self, most: int = MOST_REPEATS, compares: bool = True) -> None:
        """Does the first step of the list, and asks again."""
        self._await_loss()
        last = ""
        for _ in range(most):
            try:
                insist("the resumption", partial(self._operator.resume, Resume(rows="reloaded")))
            except Conflict as refusal:
                if last == (last := str(refusal)):
                    raise AssertionError(f"its first step has changed nothing: {last}") from None
                self._take_first_step(last)
            else:
                return self._compare() if compares else None
        assert most < MOST_REPEATS
        return None

    def _take_first_step(self, listed: str) -> None:
        erasure, changes = ERASURE.search(listed), list(CHANGE.finditer(listed))
        own = [each for each in changes if not erasure or each["dataset"] == erasure["dataset"]]
        before = erasure and rf"before {erasure['id']}\b"
        is_first = own and (not before or re.match(before, own[0]["details"]))
        step = own[0] if is_first else erasure
        assert step, listed
        print(f"  repeats {step[0]}", flush=True)
        details, self.tally["repeats"] = step["details"] or "", self.tally["repeats"] + 1
        assert "another effect" not in details, listed
        if not step["id"]:
            return self._quarantine_again(step["dataset"], details)
        options = _options(step["id"], details, step.groupdict().get("day"))
        insist(step["id"], partial(self._files[step["id"]], self._site, **options))
        return None

    def _quarantine_again(self, dataset: str, details: str) -> None:
        """The list has no key for a row that is gone, so the operator's records serve then."""
        keys = re.findall(r"of key '(\w+)'", details) or USERS
        for key in (key for key in keys if (dataset, key) in self._quarantined):
            with suppress(NotFound):
                self._site.rows.quarantine(dataset, key, lift=not self._quarantined[dataset, key])

    def _compare(self) -> None:
        for name in DATASETS:
            own, twins = (
                insist("scores", partial(client.scores.lookup, name, [*USERS, "witness"])).rows
                for client in (self._site, self._twin)
            )
            for key, row, other in zip([*USERS, "witness"], own, twins, strict=True):
                if (row and list(row.scores)) != (other and list(other.scores)):
                    self.findings.append(f"{key} of {name} has {row}, and at the twin {other}")
        self.tally["comparisons"] += 1

    def _id(self, kind: str) -> str:
        return f"{kind}{next(self._numbers)}"


def _options(name: str, details: str, day: str | None) -> dict[str, object]:
    if name.startswith(("erasure", "return")):
        return {"purged": True} if "--purged" in details else {}
    as_of = re.search(r"as.of ([\d-]+)", details)
    dates = {"as_of": date.fromisoformat(as_of[1])} if as_of else {}
    dates |= {"day": date.fromisoformat(day)} if day and "--day-column" not in details else {}
    if name.startswith("batch"):
        return {"replay": True, **dates}
    flags = {flag.replace("-", "_"): True for flag in re.findall(r"--([a-z-]+)", details)}
    valued = {"op": "add" if "op" in flags else "replace"}
    valued |= {"day_column": "day"} if "day_column" in flags else {}
    return {**flags, **valued, **dates, "replay": True}


def run(folder: Path, steps: list[str], seed: int) -> Replays:
    """A step may have an argument after a colon. It stops after the first one with a finding."""
    with Federation(folder, [SITE, TWIN], wan=None, policy="open", threads=1) as nodes:
        campaign = Replays(nodes, seed)
        for step in steps:
            print(f"{time.strftime('%X')} {step}", flush=True)
            name, *arguments = step.split(":")
            getattr(campaign, name)(*arguments)
            if campaign.findings:
                break
    return campaign


def main() -> int:
    parser = argparse.ArgumentParser("python -m tests.campaign.replays", description=__doc__)
    parser.add_argument("--steps", type=int, default=20)
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--folder", type=Path, help="for the nodes' data and logs")
    options = parser.parse_args()
    folder = options.folder or Path(tempfile.mkdtemp(prefix="farspan-replays-"))
    steps = random.Random(options.seed).choices(STEPS, k=options.steps)
    campaign = run(folder, steps, options.seed)
    print(", ".join(f"{what}: {number}" for what, number in campaign.tally.items()))
    print("\n".join(campaign.findings) or "the site always had its twin's rows")
    return int(bool(campaign.findings))


if __name__ == "__main__":
    sys.exit(main())
