"""Eventful nights through examples/nightly.sh, on a federation run by `farspan` commands alone.

    python -m tests.scenarios.nights --nights 30 --policy open

Each version must have the rows in this module's own books, and be as accurate as it claims.
"""

import argparse
import csv
import json
import os
import secrets
import signal
import subprocess
import sys
import tempfile
import time
from collections import Counter, defaultdict
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from datetime import UTC, date, datetime, timedelta
from pathlib import Path

import numpy as np
import scipy.sparse as sp

from farspan.report import accuracy
from tests.scenarios.commands import TIMEOUT_S

SCRIPT = Path(__file__).parents[2] / "examples" / "nightly.sh"
RELEASED_SCRIPT = Path(__file__).with_name("nightly_0_4.sh")  # one site has kept its copy
GENRES, K = 7, 6
USERS = {"amsterdam": 900, "boston": 500, "chennai": 300, "dakar": 400}
SUBMITTERS = ("amsterdam", "boston")  # two, so that the nights outlast the retirement of one
DYING_LOADER = """
import os, signal, sys
from farspan import Client
from farspan.client import loading
from farspan.inputs import staging

def die(stage, share):
    if stage == "saving" and share > 0.4:
        os.kill(os.getpid(), signal.SIGKILL)

staging.BATCH_BYTES, loading.SENDERS, (_, files, night) = 2000, 1, sys.argv
options = {"day": night, "load_id": night, "seal": night, "unknown_items": "add"}
Client().ingest("plays", files, on_progress=die, **options)
"""


class Books:
    """What each site's users did on each day. Erased users go on playing, and are in the files."""

    def __init__(self, seed):
        self.items = [f"track {number}" for number in range(600)]
        self.plays = defaultdict(lambda: defaultdict(Counter))  # by site and day, user, item
        self.first_days = {}  # by site and erased user, the first day whose plays count
        self.random = np.random.default_rng(seed)

    def a_day(self, site, day, bot):
        """A third of the users play. The newest items are as popular as the first ones."""
        columns, plays = np.arange(len(self.items)), self.plays[site, day]
        for user in self.random.choice(USERS[site], USERS[site] // 3, replace=False):
            taste = np.random.default_rng([USERS[site], user]).dirichlet(np.full(GENRES, 0.25))
            odds = taste[columns % GENRES] / (columns % 100 + 20)
            picks = self.random.choice(columns, self.random.integers(5, 40), p=odds / odds.sum())
            plays[f"user {user}"].update(self.items[column] for column in picks)
        if bot:
            plays[f"bot of {day}"].update(dict.fromkeys(self.items[::2], 5000))
        return [(user, item, count) for user in plays for item, count in plays[user].items()]

    def erase(self, site):
        days = [plays for (at, _), plays in self.plays.items() if at == site]
        users = self.random.choice(sorted(days[-1]), 20, replace=False).tolist()
        self.first_days |= {(site, user): date.max for user in users}
        return users

    def readmit(self, site, day):
        """Some of the erased users who play on that day."""
        erased = [u for u in self.plays[site, day] if self.first_days.get((site, u)) == date.max]
        self.first_days |= {(site, user): day for user in erased[::2]}
        return erased[::2]

    def matrix(self, sites, first_day, catalogue):
        rows = defaultdict(Counter)
        for (site, day), plays in self.plays.items():
            for user in plays if site in sites and day >= first_day else ():
                if day >= self.first_days.get((site, user), day):
                    rows[site, user] += plays[user]
        column = {item: number for number, item in enumerate(catalogue)}
        x = np.zeros((len(rows), len(catalogue)))
        for dense, row in zip(x, rows.values(), strict=True):
            dense[[column[item] for item in row]] = list(row.values())
        return sp.csr_array(np.log1p(x))


class Nights:
    def __init__(self, folder, window_days, seed=0):
        self.folder, self.window_days, self.books = folder, window_days, Books(seed)
        self.sites = ["amsterdam", "boston", "chennai"]
        self._days_ahead, self._version, self._as_loader = 0, None, False
        self._first_day = datetime.now(UTC).date()
        self._since_backup = []  # what Chennai's operator would have to repeat

    def environment(self, site=None, role="admin"):
        sim = self.folder / "sim"
        return os.environ | {
            "PATH": f"{Path(sys.executable).parent}{os.pathsep}{os.environ['PATH']}",
            "FARSPAN_SIM": str(sim),
            "FARSPAN_PROFILE": str(sim / "profiles" / f"{site}-{role}.toml"),
        }

    def run(self, site, *words, role="admin", code=0):
        done = subprocess.run(
            list(map(str, words)),
            env=self.environment(site, role),
            capture_output=True,
            text=True,
            timeout=TIMEOUT_S,
        )
        assert done.returncode == code, f"{site}: {words}: {done.stdout}{done.stderr}"
        return done.stdout

    def farspan(self, site, *words):
        return self.run(site, "farspan", *words)

    def everywhere(self, action):
        with ThreadPoolExecutor() as pool:
            return list(pool.map(action, self.sites))

    def script(self, site, day):
        model = ["taste"] * (site in SUBMITTERS)
        role = "loader" if self._as_loader and not model else "admin"
        script = RELEASED_SCRIPT if site == "boston" else SCRIPT
        return self.run(site, script, "plays", self.folder / site, day, *model, role=role)

    @contextmanager
    def running(self, policy, wan):
        line = ["farspan", "sim", "up", "--sites", "3", "--threads", "1", "--memory", "1GiB"]
        line += ["--wan", wan, "--policy", policy]
        with subprocess.Popen(line, env=self.environment(), stdout=subprocess.PIPE) as sim:
            try:
                assert any(said.startswith(b"Ready") for said in sim.stdout)
                self._declare()
                yield self
            finally:
                sim.terminate()

    def _declare(self):
        (items := self.folder / "items.txt").write_text("\n".join(self.books.items))
        window = ["--window-days", self.window_days]
        self.farspan("amsterdam", "dataset", "create", "plays", "--items", items, *window)
        model = ["-k", K, "--values", "log1p", "--max-privacy-cost", 1]
        self.farspan("amsterdam", "model", "create", "taste", "--dataset", "plays", *model)

    def night(self, events):
        """Lives through a night, and returns a line about its version."""
        day = self._first_day + timedelta(self._days_ahead)
        if "add" in events:
            self._add_site()
        self._set_clocks(day)
        if "retire" in events:
            self._retire_home()
        self._write_files(day, events)
        self._look_after_chennai(day, events)
        self._as_loader = "loader" in events
        if "cut" in events:  # the far end loads first, so its new items need a relay to the owner
            self.farspan(None, "sim", "cut", self.sites[0], self.sites[-1])
            self.script(self.sites[-1], day)
        if "loader" in events:  # it may not add items, and the owner has yet to
            self.script(self.sites[-1], day)
            (items := self.folder / "items.txt").write_text("\n".join(self.books.items))
            self.farspan(self.sites[0], "dataset", "extend", "plays", "--items", items)
        if "erasure" in events:
            self._erase_during_job(day)
        else:
            self.everywhere(lambda site: self.script(site, day))
        self._since_backup.append(self._replay(day))
        if "rerun" in events:
            self.everywhere(lambda site: self.script(site, day))
        if "cut" in events:
            self.farspan(None, "sim", "heal")
        self._days_ahead += 1
        jobs = 1 + ("erasure" in events)
        line = self._check(day, jobs)
        if "correction" in events:
            self.books.plays["chennai", day].clear()
            self._write_file("chennai", day, bot=False)
            self.script("chennai", day)
            self.script(self.sites[0], day)
            line = self._check(day, jobs + 1)
        if "backup" in events:
            self.farspan("chennai", "site", "backup", self.folder / "backups")
            self._since_backup = []
        return line

    def _look_after_chennai(self, day, events):
        """Before the night's load, though its files are written."""
        if "request" in events:
            self._change_rows("erase", *self.books.erase("chennai"))
        if "return" in events:
            self._change_rows("readmit", *self.books.readmit("chennai", day), "--from", day)
        if "restore" in events:
            self._restore()
        if "death" in events:
            files = self.folder / "chennai" / str(day)
            words = sys.executable, "-c", DYING_LOADER, files, day
            self.run("chennai", *words, code=-signal.SIGKILL)
            held = json.loads(self.farspan("chennai", "dataset", "show", "plays", "--json"))
            assert str(day) not in held["days"]
            assert "not yet" in self.farspan("chennai", "rows", "loads", "plays")

    def _change_rows(self, verb, *words):
        if verb == "erase":  # only its id tells a replayed erasure from a new request
            words += "--id", f"request-{secrets.token_hex(4)}"
        self._since_backup.append(["rows", verb, "plays", *words])
        self.farspan("chennai", *self._since_backup[-1])

    def _replay(self, day):
        options = "--id", day, "--day", day, "--seal", day, "--unknown-items", "add", "--replay"
        return ["ingest", "plays", self.folder / "chennai" / str(day), *options]

    def _restore(self):
        """Every disk is lost. The site takes no new load until all since its backup is repeated."""
        self.farspan(None, "sim", "wipe", "chennai")
        self.farspan("chennai", "site", "restore", self.folder / "backups")
        for words in self._since_backup:
            if words[0] == "ingest":
                self.run("chennai", "farspan", *words[:-1], code=75)
            self.farspan("chennai", *words)
        self.farspan("chennai", "site", "resume", "--reloaded")

    def _set_clocks(self, day):
        """To noon after the day, when its files are loaded. So no night spans a midnight."""
        noon = datetime(day.year, day.month, day.day, 12, tzinfo=UTC) + timedelta(1)
        seconds = noon.timestamp() - time.time()
        self.everywhere(
            lambda site: self.farspan(None, "sim", "skew-clock", site, "--seconds", seconds)
        )

    def _add_site(self):
        new = self.farspan(None, "sim", "add-site").strip()
        self.everywhere(lambda site: self.farspan(site, "site", "restart"))
        self.everywhere(lambda site: self.farspan(site, "site", "add", new, "--wait", "2m"))
        self.sites.append(new)

    def _retire_home(self):
        gone = self.sites.pop(0)
        self.farspan(None, "sim", "kill", gone)
        self.everywhere(lambda site: self.farspan(site, "site", "retire", gone, "--wait", "2m"))

    def _write_files(self, day, events):
        if "items" in events:
            self.books.items += [f"{day} release {number}" for number in range(30)]
        for site in self.sites:
            (self.folder / site).mkdir(exist_ok=True)
            if not ("quiet" in events and site == "boston"):
                self._write_file(site, day, bot="bot" in events and site == "chennai")

    def _write_file(self, site, day, bot):
        (files := self.folder / site / str(day)).mkdir(exist_ok=True)
        with (files / "plays.csv").open("w", newline="") as file:
            csv.writer(file).writerows(
                [("user", "item", "count"), *self.books.a_day(site, day, bot)]
            )

    def _erase_during_job(self, day):
        """Chennai erases rows that it has cut for the job, which waits for another site's seal."""
        late = next(site for site in self.sites[1:] if site != "chennai")
        with ThreadPoolExecutor() as pool:
            early = [pool.submit(self.script, site, day) for site in self.sites if site != late]
            self.until(f"taste-{day}", early, lambda status: [*status["waiting_for"]] == [late])
            self._change_rows("erase", *self.books.erase("chennai"), "--within-hours", 0)
            while "still on disk" in self.farspan("chennai", "rows", "erasures", "plays"):
                assert not all(script.done() for script in early)
            self.script(late, day)
            for script in early:
                script.result()

    def until(self, job, scripts, reached):
        """Each script ends within its timeout, and so does this."""
        while not all(script.done() for script in scripts):
            jobs = json.loads(self.farspan(self.sites[0], "job", "list", "--json"))
            if any(status["job"] == job and reached(status) for status in jobs):
                return
        raise AssertionError([script.result() for script in scripts])

    def _check(self, day, jobs):
        out, job = self.folder / "out", f"taste-{day}" + f".{jobs}" * (jobs > 1)
        self.farspan(self.sites[-1], "version", "export", "taste", "--out", out)
        manifest = json.loads((out / "manifest.json").read_text())
        catalogue = json.loads((out / "items.json").read_text())
        x = self.books.matrix(self.sites, day + timedelta(1 - self.window_days), catalogue)
        result = [np.load(out / f"{n}.npy") for n in ("components", "explained_variance", "mean")]
        cost = manifest["quality"]["privacy_cost"]
        bound = manifest["privacy"] and manifest["privacy"]["row_bound"]
        verdict = accuracy.check([x], *result, privacy_cost=cost or 0.0, row_bound=bound)

        assert (manifest["job"], sorted(manifest["cuts"])) == (job, self.sites)
        assert (manifest["parent"], manifest["warm"]) == (self._version, bool(self._version))
        assert (manifest["rows"], manifest["entries"]) == (x.shape[0], x.nnz)
        assert verdict.passes, f"{verdict}, with a cost of {cost}"
        self._version = manifest["version"]
        return f"{x.shape[0]} x {x.shape[1]}, {manifest['rounds']} rounds, {verdict}"


def schedule(nights, seed):
    """Each event comes on three nights in ten. A site is added, and then the home is retired."""
    random = np.random.default_rng(seed)
    plan = [[] for _ in range(nights)]
    for event in ("quiet", "erasure", "bot", "items", "cut", "rerun", "loader", "death"):
        for night in random.choice(range(1, nights), -(-3 * nights // 10), replace=False):
            plan[night].append(event)
    for events in plan[1::3]:
        events += ["correction"] * ("erasure" not in events)
    plan[nights // 2] += ["request", "backup"]
    plan[min(nights - 1, nights // 2 + 2)] += ["return", "restore"]
    plan[nights // 3].append("add")
    plan[2 * nights // 3].append("retire")
    return plan


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--nights", type=int, default=30)
    parser.add_argument("--policy", default="open")
    parser.add_argument("--window-days", type=int, default=7)
    parser.add_argument("--wan", default="default")
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--folder", type=Path, help="keeps the files and the nodes' logs")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as temporary:
        folder = (options.folder or Path(temporary)).absolute()
        folder.mkdir(parents=True, exist_ok=True)
        nights = Nights(folder, options.window_days, options.seed)
        with nights.running(options.policy, options.wan):
            for number, events in enumerate(schedule(options.nights, options.seed), 1):
                start_s, line = time.monotonic(), nights.night(events)
                took_s = time.monotonic() - start_s
                print(f"night {number} ({', '.join(events)}), {took_s:.0f} s: {line}", flush=True)


if __name__ == "__main__":
    main()
