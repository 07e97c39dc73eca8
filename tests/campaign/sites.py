"""A campaign of what happens to whole sites, under load. It exits with 1 if a promise was broken.

    python -m tests.campaign.sites --steps 20 --seed 1

Each row has an item of its own, so an open version's mean shows exactly which rows it has.
"""

import argparse
import math
import random
import shutil
import sys
import tempfile
import threading
import time
from collections.abc import Iterator
from contextlib import suppress
from dataclasses import dataclass
from itertools import count
from pathlib import Path

from farspan import Client
from farspan.client.connection import Connection
from farspan.client.operator import OperatorClient
from farspan.errors import FarspanError, NotFound, NotReady, Refused
from farspan.jobs.api import JobRequest, Resume, SiteChange
from farspan.rows.batch import Batch
from farspan.sim.federation import Federation
from farspan.specs import ModelSpec, SolverSettings
from farspan.versions.api import Loss
from tests.campaign.patience import insist
from tests.support.machine import MACHINE
from tests.support.waiting import outcome

TASTES, ROWS = 8, 20_000
ITEMS = [f"item{n}" for n in range(TASTES + ROWS)]
MODEL = ModelSpec(name="m", dataset="d", k=2)
REQUEST = JobRequest(model="m", settings=SolverSettings(rounds=2), deadline_s=600)
SETTINGS = {"wan": None, "policy": "open", "threads": 1, "keep_versions": 1000}
ROW_EVERY_S = 0.2
MOST_SITES = 4
WORDS = ["reloaded", "lost"]  # that an admin may settle a loss with


@dataclass
class Row:
    site: str
    number: int
    sent_s: float
    saved_s: float = math.inf

    def batch(self) -> Batch:
        columns = [self.number % TASTES, TASTES + self.number]
        return Batch([f"user{self.number}"], [0, 2], columns, [1 + self.number % 3, 1])


class Sites:
    """The operators of a federation, and its loaders. Each step leaves it healed."""

    def __init__(self, federation: Federation, seed: int) -> None:
        self.fed, self.chance = federation, random.Random(seed)
        self.home = federation.sites[0]
        self.findings: list[str] = []
        self.rows: list[Row] = []
        self.versions_checked = 0
        self._deletion_s = (0.0, 0.0)  # when the last one began and returned
        self._submitted_s: dict[str, float] = {}
        self._unchecked: list[str] = []
        self._numbers, self._stopping = count(), threading.Event()
        self._at: dict[str, Client] = {}
        self._loading: dict[str, threading.Lock] = {}
        self._loaders: list[threading.Thread] = []
        _declare(self._client(self.home))
        self._client(self.home).jobs.wait_declared("m")
        for site in federation.sites:
            self._start_loader(site)

    def close(self) -> None:
        self._stopping.set()
        for loader in self._loaders:
            loader.join()
        for client in self._at.values():
            client.close()

    # Steps

    def extend(self) -> None:
        name = f"new{next(self._numbers)}"
        insist("a new item", lambda: self._client(self.home).rows.add_items("d", [name]))
        self._client(self.home).jobs.wait_dataset_declared("d")

    def roll_back(self) -> None:
        self.commit(), self.commit()
        self._client(self.chance.choice(self.fed.sites)).versions.roll_back("m")

    def declare_again(self) -> None:
        """One site is cut off meanwhile, and goes on loading."""
        self.commit()
        away, home = self.chance.choice(self.fed.sites[1:]), self._client(self.home)

        insist("an idle model", lambda: all(job.final for job in home.jobs.jobs()))
        self.fed.cut(away)
        insist("the model's deletion", lambda: home.jobs.delete_model("m") is not None)
        with suppress(NotReady):
            home.rows.delete_dataset("d")
            self.findings.append(f"dataset d was deleted while site {away} was cut off")
        self._await_row(away)
        began_s = time.time()
        self.fed.heal()
        insist("the dataset's deletion", lambda: home.rows.delete_dataset("d"))
        self._deletion_s = began_s, time.time()
        _declare(home)
        home.jobs.wait_declared("m", 120)

    def restore(self, site: str | None = None, meanwhile: str | None = None) -> None:
        """Back up during one job, restore during another, and later put one old disk back."""
        fed, site = self.fed, site or self.chance.choice(self.fed.sites)
        self._submit()
        fed.pause(site), fed.snapshot(site), fed.resume(site)
        getattr(self, meanwhile or self.chance.choice(_MEANWHILE))()
        self._await_row(site)
        self._submit()
        fed.kill(site)
        node = self.chance.choice(fed.nodes(site))
        old = fed.data_dir(site, node).rename(fed.folder / "old-disk")
        fed.roll_back(site)
        insist("a loss", lambda: self._open_losses(site))
        self.commit()
        fed.wait_ready(site)
        fed.kill(site, node)
        shutil.rmtree(fed.data_dir(site, node))
        old.rename(fed.data_dir(site, node))
        fed.restart(site) if self.chance.random() < 0.5 else fed.start(site, node)
        fed.wait_ready(site)

    def restore_home(self) -> None:
        self.restore(self.home)

    def add_site(self) -> None:
        """It has tried the same names on its own, and may have cleaned up."""
        fed, site = self.fed, f"late{len(self.fed.sites)}"
        if len(fed.sites) >= MOST_SITES:
            return
        with Federation(fed.folder / site, [site], **SETTINGS) as trial:
            client = Client(trial.connect(site))
            _declare(client, ITEMS[::-1])
            for number in range(10):
                client.rows.put("d", f"trial{number}", Row(site, number, 0).batch())
            outcome(client.jobs, client.jobs.submit(REQUEST).job, 120)
            if tidy := self.chance.random() < 0.5:
                _clean_up(client)
        members = list(fed.sites)
        fed.add_site(site)
        fed.kill(site)
        for node in fed.nodes(site):
            shutil.rmtree(fed.data_dir(site, node), ignore_errors=True)
            fed.data_dir(site, node).parent.mkdir(exist_ok=True)
            trial.data_dir(site, node).rename(fed.data_dir(site, node))
        for each in fed.sites:
            fed.restart(each)
        fed.wait_ready()
        change = SiteChange(action="add", sites=(site,))
        for each in members:
            self._operator(each).consent(change)
        for each in members:
            self._operator(each).wait_changed(change, 120)
        if not tidy:
            _clean_up(self._client(site))
        insist("the shared dataset", lambda: self._client(site).rows.catalogue("d")[0] == ITEMS[0])
        self._start_loader(site)

    def commit(self) -> None:
        """Settle what losses there are, until a job commits. Check all that have."""
        for _ in range(5):
            for site in self.fed.sites:
                self._settle(site)
            with suppress(Refused):
                outcome(self._client(self.home).jobs, self._submit(), 180)
                break
        else:
            raise TimeoutError(f"no job commits: {self._client(self.home).jobs.jobs()[0].reason}")
        while self._unchecked:
            self._check(self._unchecked.pop())

    # Checks

    def _check(self, job: str) -> None:
        client = self._client(self.home)
        with suppress(NotFound):  # a home that was restored at once may never have told of it
            client.jobs.status(job)
            status = insist("an ending", lambda: (s := client.jobs.status(job, 5)).ended and s)
            if status.state == "committed":
                self.findings += self._wrong_rows(job, status.version)

    def _wrong_rows(self, job: str, version: int) -> Iterator[str]:
        model = self._client(self.home).model("m", version)
        has = model.mean_[TASTES : len(ITEMS)] * model.n_samples_ > 0.5
        given_up = list(filter(_is_given_up, model.manifest.losses))
        self.versions_checked += 1
        if has.sum() != model.n_samples_ or has[next(self._numbers) :].any():
            yield f"{job} has rows that no loader sent"
        for row in list(self.rows):
            excused = any(
                x.site == row.site
                and x.since_us < row.saved_s * 1e6
                and row.sent_s * 1e6 < x.found_us
                for x in given_up
            )
            due = self._deletion_s[1] < row.sent_s and row.saved_s < self._submitted_s[job]
            if due and not (has[row.number] or excused):
                yield f"{job} lacks {row}, and lists no loss of it"
            if has[row.number] and row.saved_s < self._deletion_s[0]:
                yield f"{job} has {row}, which was deleted"

    def differences(self) -> Iterator[str]:
        """What the sites do not agree on."""
        views = {site: self._view(site) for site in self.fed.sites}
        own = views[self.home]
        for site, view in views.items():
            for key in sorted(own.keys() & view.keys()):
                if own[key] != view[key]:
                    yield f"{key} is {view[key]!s:.200} at {site}, {own[key]!s:.200} at home"

    def _view(self, site: str) -> dict[str, object]:
        """A restored or added site need not copy every version."""
        client = self._client(site)
        view: dict[str, object] = {
            "the dataset": client.rows.dataset("d").id,
            "the catalogue": client.rows.catalogue("d"),
            "the latest": client.versions.open("m", wait_s=60).manifest.version,
            "the disputes": self._operator(site).sites().disputes,
        }
        for each in client.versions.history("m"):
            manifest = client.versions.open("m", each.version).manifest
            view[f"version {each.version}"] = manifest.job, manifest.digests
        return view | {f"job {job.job}": job.state for job in client.jobs.jobs(limit=1000)}

    # Users

    def _client(self, site: str) -> Client:
        if site not in self._at:
            self._at[site] = Client(Connection(self.fed.profile(site)))
        return self._at[site]

    def _operator(self, site: str) -> OperatorClient:
        return OperatorClient(self._client(site).connection)

    def _open_losses(self, site: str) -> bool:
        return any(x.site == site and not x.settlement for x in self._operator(site).losses())

    def _settle(self, site: str) -> None:
        if not self._open_losses(site):
            return
        insist("catching up", lambda: not self._operator(site).sites().catching_up_with)
        with self._loading[site]:
            word = self.chance.choice(WORDS)
            for row in list(self.rows) if word == "reloaded" else []:
                if row.site == site and row.saved_s > self._deletion_s[0]:
                    insist("a reload", lambda: self._put(row))  # noqa: B023
            insist("resuming", lambda: self._operator(site).resume(Resume(rows=word)))

    def _submit(self) -> str:
        job = f"job{next(self._numbers)}"
        self._submitted_s[job] = time.time()
        insist("a submission", lambda: self._client(self.home).jobs.submit(REQUEST, job))
        self._unchecked.append(job)
        return job

    def _put(self, row: Row) -> object:
        rows, replay = self._client(row.site).rows, row.saved_s < math.inf
        return rows.put("d", f"batch{row.number}", row.batch(), replay=replay)

    def _await_row(self, site: str) -> None:
        since_s = time.time()
        insist("a row", lambda: any(r.site == site and r.sent_s > since_s for r in self.rows))

    def _start_loader(self, site: str) -> None:
        self._client(site)
        self._loading[site] = threading.Lock()
        self._loaders.append(threading.Thread(target=self._keep_loading, args=(site,)))
        self._loaders[-1].start()
        self._await_row(site)

    def _keep_loading(self, site: str) -> None:
        while not self._stopping.wait(MACHINE.wall_s(ROW_EVERY_S)):
            if (number := next(self._numbers)) >= ROWS:
                return
            with self._loading[site], suppress(FarspanError):
                self._put(row := Row(site, number, time.time()))
                row.saved_s = time.time()
                self.rows.append(row)


_MEANWHILE = ["commit", "extend", "roll_back", "declare_again"]
STEPS = ["add_site", "declare_again", "extend", "restore", "restore_home", "roll_back"]


def _is_given_up(loss: Loss) -> bool:
    return loss.settlement.rows == "lost"


def _declare(client: Client, items: list[str] = ITEMS) -> None:
    insist("a dataset", lambda: client.rows.create_dataset("d", items=items))
    insist("a model", lambda: client.jobs.create_model(MODEL))


def _clean_up(client: Client) -> None:
    insist("a model's deletion", lambda: client.jobs.delete_model("m") is not None)
    insist("a dataset's deletion", lambda: client.rows.delete_dataset("d"))


def run(folder: Path, steps: list[str], seed: int) -> Sites:
    with Federation(folder, 3, **SETTINGS) as federation:
        sites = Sites(federation, seed)
        try:
            for step in steps:
                print(f"{time.strftime('%X')} {step}", flush=True)
                getattr(sites, step)()
                sites.commit()
                with suppress(TimeoutError):
                    insist("agreement", lambda: not any(sites.differences()))
                sites.findings += sites.differences()
        finally:
            sites.close()
    return sites


def main() -> int:
    parser = argparse.ArgumentParser("python -m tests.campaign.sites", description=__doc__)
    parser.add_argument("--steps", type=int, default=20)
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--folder", type=Path, help="for the nodes' data and logs")
    options = parser.parse_args()
    folder = options.folder or Path(tempfile.mkdtemp(prefix="farspan-sites-"))
    steps = random.Random(options.seed).choices(STEPS, k=options.steps)
    sites = run(folder, steps, options.seed)
    print(f"{len(sites.rows)} rows, and {sites.versions_checked} versions checked")
    print("\n".join(sites.findings[:20]) or "every promise was kept")
    return int(bool(sites.findings))


if __name__ == "__main__":
    sys.exit(main())
