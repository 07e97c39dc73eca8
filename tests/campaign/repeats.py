"""Long jobs at once on cramped, slow and failing nodes: python -m tests.campaign.repeats.

Each night changes, erases and expires rows, and runs jobs of several homes under faults. Each must
have the bits of a twin, which has no faults, ample memory, and loads all its rows anew.
With --secrets, sites keep their own secrets, so a job is held against its own repeat instead.
"""

import argparse
import random
import re
import sys
import threading
import time
from collections import Counter, defaultdict
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager, suppress
from datetime import UTC, date, datetime, timedelta
from functools import partial
from pathlib import Path
from typing import NamedTuple

import msgspec
import numpy as np
from msgspec.structs import replace
from scipy import sparse

from farspan import Client
from farspan.client.connection import url
from farspan.client.rows import random_id
from farspan.errors import Refused
from farspan.jobs.api import DAY_S, JobRequest
from farspan.node.status_api import SiteStatus
from farspan.rows.batch import Batch
from farspan.rows.segments.segment import hash_keys
from farspan.rows.texts import Texts
from farspan.runtime.lasting import _unlabelled
from farspan.sim.federation import Federation
from farspan.specs import ModelSpec, SolverSettings
from tests.algorithm.long_rows import long_rows
from tests.campaign.patience import HEAL_S, insist
from tests.campaign.twin import AMPLE_EXPOSURE
from tests.engine.harness import damage_scratch, same_bits, tastes

SITES = ("a", "b", "c")
MEMORY_BYTES = {"a": 2**21, "b": 2**24, "c": 2**29}
FAULTS = ("kill", "kill", "stop", "pause", "stutter", "slow", "isolate", "wipe", "cut", "restart")
EVENTS = "resumes|is slow|has recovered|has damaged a scratch file;"


def counts(random: np.random.Generator, rows: int, columns: int) -> sparse.csr_array:
    return tastes(rows, columns, 30, seed=random.integers(2**32))


def quarters(random: np.random.Generator, rows: int, columns: int) -> sparse.csr_array:
    """Of either sign, so that some sums cancel. All sums are exact."""
    matrix = counts(random, rows, columns)
    matrix.data *= random.choice(np.float32([-0.25, 0.25, 0.5]), matrix.nnz)
    return matrix


class Case(NamedTuple):
    """A dataset with one model of the same name."""

    home: str
    rows: int  # at each site
    columns: int
    draw: Callable[[np.random.Generator, int, int], sparse.csr_array]
    k: int
    settings: SolverSettings = SolverSettings()
    window_days: int | None = None


CASES = {
    "short": Case("a", 6000, 20_000, counts, 12),
    "long": Case("b", 2000, 4096, partial(long_rows, top=3), 8),
    "rounds": Case("c", 3000, 3000, quarters, 30, SolverSettings(loss=1e-6)),
    "window": Case("a", 2000, 3000, partial(long_rows, top=1), 3, window_days=6),
}


class Rows:
    """What one site must hold of one dataset."""

    def __init__(self, case: Case, seed: list[int]) -> None:
        self._case, self._random = case, np.random.default_rng(seed)
        self._batches: list[tuple[date, str, np.ndarray, sparse.csr_array]] = []
        self._erased = np.zeros(2 * case.rows, bool)

    def change(self, op: str, count: int, day: date) -> Batch:
        """Some of the keys are new, and some were erased before."""
        keys = self._random.choice(len(self._erased), count, replace=False)
        if op == "erase":
            self._erased[keys] = True
            return Batch.erasing(_names(keys))
        new = self._case.draw(self._random, count, self._case.columns)
        self._batches.append((day, op, keys, new))
        return Batch.from_matrix(_names(keys), new, op)

    def erased_hashes(self) -> set[int]:
        return set(hash_keys(Texts.of(_names(np.flatnonzero(self._erased)))).tolist())

    def on(self, today: date) -> tuple[list[str], sparse.csr_array]:
        """With a window, a row is the sum of its days, and `replace` sets only one day's part."""
        size, window_days = len(self._erased), self._case.window_days
        parts = defaultdict(lambda: sparse.csr_array((size, self._case.columns)))
        present = np.zeros(size, bool)
        for day, op, keys, new in self._batches:
            if (age := (today - day).days if window_days else 0) <= (window_days or 0):
                kept = ~np.isin(np.arange(size), keys) | (op == "add")
                spread = sparse.eye_array(size, format="csc")[:, keys]
                parts[age] = sparse.csr_array(parts[age] * kept[:, None] + spread @ new)
                present[keys] = True
        keys = np.flatnonzero(present & ~self._erased)
        return _names(keys), sum(parts.values())[keys]


def _names(keys: np.ndarray) -> list[str]:
    return [f"person-{key:06}" for key in keys]


def declare(federation: Federation, windows: bool = True) -> dict[str, Client]:
    clients = {site: Client(federation.connect(site)) for site in SITES}
    for name, case in CASES.items():
        home = clients[case.home]
        window_days = case.window_days if windows else None
        home.rows.create_dataset(name, columns=case.columns, window_days=window_days)
        home.jobs.create_model(ModelSpec(name=name, dataset=name, k=case.k, max_privacy_cost=1))
        home.jobs.wait_declared(name)
    return clients


class Storm:
    """Hits one node of each site at a time."""

    def __init__(self, federation: Federation, seed: int, damage: bool) -> None:
        self._federation = federation
        self._chances = {site: random.Random(f"{seed} {site}") for site in SITES}
        self._kinds = FAULTS + ("damage", "damage and kill") * 2 * damage
        self.tally = Counter[str]()

    def set_clocks(self, ahead_s: float) -> None:
        for site in SITES:
            self._federation.skew_clock(site, None, ahead_s)

    def rows_in_tiles(self, site: str) -> dict[str, list[int]]:
        """By dataset, the key hashes that the footers of all its nodes' files list."""
        found = defaultdict(list)
        for node in self._federation.nodes(site):
            for path in self._federation.data_dir(site, node).glob("tiles/*"):
                with suppress(FileNotFoundError):
                    data = path.read_bytes()
                    footer = data[-16 - int.from_bytes(data[-16:-8], "little") : -16]
                    slot, content = _unlabelled(msgspec.msgpack.decode(footer)[0])
                    found[slot.dataset] += content.held.key_hashes.tolist()
        return found

    @contextmanager
    def raging(self, most: int):
        """With at most that many faults at each site, so that the jobs can end."""
        over = threading.Event()

        def lane(site: str) -> None:
            chance = self._chances[site]
            for _ in range(most):
                if over.wait(chance.uniform(1, 8)):
                    return
                self._strike(site, chance)
                self._federation.wait_ready(site, HEAL_S)

        with ThreadPoolExecutor(len(SITES)) as pool:
            lanes = pool.map(lane, SITES)
            try:
                yield
            finally:
                over.set()
            list(lanes)

    def _strike(self, site: str, chance: random.Random) -> None:
        sites, kind, hold_s = self._federation, chance.choice(self._kinds), 6 * chance.random()
        node = sites.leader(site) if chance.random() < 0.4 else chance.choice(sites.nodes(site))
        if kind.startswith("damage"):
            self.tally["damaged files"] += damage_scratch(sites.state(site, node).pid, sites.folder)
        if kind == "wipe":
            client = Client(sites.connect(site))
            insist("two copies of everything", lambda: _is_mended(client))
        do, undo = {
            "kill": (sites.kill, sites.start),
            "damage and kill": (sites.kill, sites.start),
            "stop": (sites.stop, sites.restart),
            "pause": (sites.pause, sites.resume),
            "stutter": (sites.pause, sites.resume),
            "slow": (lambda *at: sites.slow_cpu(*at, 0.05), sites.slow_cpu),
            "isolate": (sites.isolate, lambda *at: sites.isolate(*at, isolated=False)),
            "wipe": (sites.kill, sites.wipe),
            "cut": (lambda *_: sites.cut(site), lambda *_: sites.heal(site)),
            "restart": (lambda *_: sites.kill(site), lambda *_: sites.start(site)),
            "damage": (lambda *_: None, lambda *_: None),
        }[kind]
        for each_s in {"stutter": [1.6] * 6, "slow": [10 + hold_s]}.get(kind, [hold_s]):
            do(site, node)
            time.sleep(each_s)
            undo(site, node)
            time.sleep(0.5)
        self.tally[kind] += 1


def _is_mended(client: Client) -> bool:
    versions = [version for name in CASES for version in client.versions.history(name)]
    short = any(client.rows.holdings(name).short_of_copies for name in CASES)
    return not short and all(version.copies >= 2 for version in versions)


def _has_erased(client: Client, name: str) -> bool:
    erasures = client.rows.holdings(name).erasures
    return all(erasure.rewritten and not erasure.waiting_for for erasure in erasures)


def run(clients: dict[str, Client], request: JobRequest, job: str):
    jobs = clients[CASES[request.model].home].jobs
    insist(f"the submission of {job}", lambda: jobs.submit(request, job))
    with suppress(Refused):
        insist(f"the end of {job}", lambda: jobs.wait(job, 4 * HEAL_S))
    return insist(f"the status of {job}", lambda: jobs.status(job))


def spent(clients: dict[str, Client]) -> np.ndarray:
    statuses = (each.connection.call("GET", url("status"), SiteStatus) for each in clients.values())
    return np.array([status.datasets[0].exposure.spent for status in statuses])


def metric(client: Client, name: str) -> Counter[str]:
    """By label and node."""
    total = Counter[str]()
    for address in client.connection.addresses:
        text = client.connection.request("GET", "/metrics", address=address).body.decode()
        for label, value in re.findall(rf'farspan_{name}{{.*"(.*)"}} (.*)', text):
            total[f"{label} at {address}"] = int(float(value))
    return total


class Nights:
    def __init__(self, clients, twins, storm: Storm, options: argparse.Namespace) -> None:
        self._clients, self._twins, self._storm, self._options = clients, twins, storm, options
        self._rows = {
            (name, site): Rows(case, [options.seed, index, ord(site)])
            for index, (name, case) in enumerate(CASES.items())
            for site in SITES
        }
        self._first_day = self._today = datetime.now(UTC).date()
        self._parents = dict.fromkeys(CASES, "none")
        self._chance = random.Random(options.seed)
        self.tally = Counter[str]()

    def run(self, night: int) -> list[str]:
        """Returns the findings."""
        self._today = self._first_day + timedelta(night)
        self._storm.set_clocks(night * DAY_S)
        with ThreadPoolExecutor(len(CASES)) as pool:
            with self._storm.raging(most=self._chance.choice([1, 3])):
                statuses = list(pool.map(self._load_and_fit, CASES, [night] * len(CASES)))
            self.tally.update(status.state for status in statuses)
            before = spent(self._clients) if self._options.secrets else None
            findings = list(filter(None, pool.map(self._judge, statuses)))
        if before is not None and (spent(self._clients) != before).any():
            findings.append(f"repeats took the exposure from {before} to {spent(self._clients)}")
        for site in SITES:
            if night == self._options.nights - 1:
                findings += self._erase_from_tiles(site, 0.99)
            elif self._chance.random() < 0.5:
                findings += self._erase_from_tiles(site, 0.03)
        return findings

    def _erase_from_tiles(self, site: str, share: float) -> Iterator[str]:
        """Once an erasure is done, no node's tiles have an erased row, on disk or in memory."""
        client, names = self._clients[site], ("long", "window")
        before = metric(client, "tile_rows_kept")
        for name in names:
            count = int(2 * CASES[name].rows * share)
            self._send(name, site, "erase", count, self._today, erase_within_s=4)
        for name in names:
            insist("the erasure's end", partial(_has_erased, client, name))
        self.tally["caches that met an erasure"] += len(+before)
        at_once = self._storm.rows_in_tiles(site)
        left = sum(len(self._rows[name, site].on(self._today)[0]) for name in names)
        for cache, kept in (+metric(client, "tile_rows_kept")).items():
            if kept > left:
                yield f"the tiles {cache} of site {site} have {kept} rows, and {left} are left"

        def all_saved() -> list[dict[str, list[int]]]:
            saved = self._storm.rows_in_tiles(site)
            return [saved] * (
                sum(map(len, saved.values())) == metric(client, "tile_rows_kept").total()
            )

        for saved in at_once, *insist("the saving of all tiles", all_saved):
            for name in names:
                if found := self._rows[name, site].erased_hashes().intersection(saved[name]):
                    yield f"the tiles of {name} at site {site} have {len(found)} erased rows"

    def _send(self, name: str, site: str, op: str, count: int, day: date, **options) -> None:
        batch, batch_id = self._rows[name, site].change(op, count, day), random_id(op)
        if CASES[name].window_days and op != "erase":
            options["day"] = day
        insist("a batch", partial(self._clients[site].rows.put, name, batch_id, batch, **options))

    def _load_and_fit(self, name: str, night: int):
        size, days = CASES[name].rows, CASES[name].window_days or 0
        for site in SITES:
            for age in reversed(range(bool(days) if night else days + 1)):
                self._send(name, site, "add", size // (days + 1), self._today - timedelta(age))
            for op in self._chance.sample(["replace", "add", "erase"], self._chance.randint(0, 3)):
                self._send(name, site, op, self._chance.choice([2, size // 30]), self._today)
        settings, warm = CASES[name].settings, self._chance.random() < 0.7
        request = JobRequest(model=name, settings=settings, parent=self._parents[name], warm=warm)
        return run(self._clients, request, f"{name}{night}")

    def _judge(self, status) -> str | None:
        name, job, others = status.request.model, status.job, self._twins or self._clients
        if status.state != "committed":
            if self._twins:  # so that the numbers stay the same
                jobs = self._twins[status.home].jobs
                jobs.cancel(jobs.submit(JobRequest(model=name, wait_for_seal="never")).job)
            return f"{job} was {status.state}: {status.reason}"
        self._parents[name] = status.version
        for site, twin in self._twins.items():
            whole = Batch.from_matrix(*self._rows[name, site].on(self._today))
            twin.rows.put(name, job, whole, full_from=job)
        request = status.request
        if self._twins and self._options.policy != "open":
            request = replace(request, allowance=status.plan.allowance)
        if (again := run(others, request, f"{job}-again")).state != "committed":
            return f"the twin of {job} was {again.state}: {again.reason}"
        with others[status.home].model(name, again.version) as expected:
            for site, client in self._clients.items():
                with client.model(name, status.version, wait_s=HEAL_S) as model:
                    if not same_bits(model, expected):
                        return f"{job} has other bits at site {site} than its twin"
        return None


def main() -> int:
    parser = argparse.ArgumentParser("python -m tests.campaign.repeats", description=__doc__)
    parser.add_argument("--folder", type=Path, required=True, help="for the nodes")
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--nights", type=int, default=6)
    parser.add_argument("--policy", default="private", choices=["private", "open"])
    parser.add_argument("--secrets", action="store_true", help="no rehearsal seed, and no twin")
    parser.add_argument("--damage", action="store_true", help="also flip bits of scratch files")
    options = parser.parse_args()
    settings = {"wan": None, "policy": options.policy, "keep_versions": 2 * options.nights}
    if not options.secrets:
        settings["rehearsal_seed"] = options.seed
    overrides = {site: {"memory_bytes": size} for site, size in MEMORY_BYTES.items()}
    with ExitStack() as stack:
        sites = Federation(
            options.folder / "sites", SITES, threads=2, overrides=overrides, **settings
        )
        clients, twins, findings = declare(stack.enter_context(sites)), {}, []
        if not options.secrets:
            settings |= {"threads": 1, "exposure_limit": AMPLE_EXPOSURE}
            calm = stack.enter_context(Federation(options.folder / "twin", SITES, **settings))
            twins = declare(calm, windows=False)
        storm = Storm(sites, options.seed, options.damage)
        nights = Nights(clients, twins, storm, options)
        for night in range(options.nights):
            findings += (new := nights.run(night))
            counters = (metric(client, "tile_rows_total") for client in clients.values())
            reused = sum(rows for each in counters for how, rows in each.items() if "reused" in how)
            print(f"night {night}: {'; '.join(new) or 'kept'} ({reused} rows reused)", flush=True)
        logs = (sites.log_file(site, node) for site in SITES for node in sites.nodes(site))
        events = Counter(re.findall(EVENTS, "".join(log.read_text() for log in logs)))
        print(f"jobs: {dict(nights.tally)}\nfaults: {dict(storm.tally)}\nlogged: {dict(events)}")
    return int(bool(findings))


if __name__ == "__main__":
    sys.exit(main())
