"""Drives real nodes at each documented limit, one limit at a time, while a client saves batches.

    python -m benchmarks.limits [--scale 0.1] [--kill] [CASE ...]

Each step prints its seconds, the slowest of the other client's saves, the changes of leader, the
nodes' peak memory, and any step that held an event loop for over 0.5 s. With --kill, a node of the
first site dies in each step, and comes back. A case fails if a loop computed for that long, a
leader changed without a fault, a job passed `memory_bytes`, or an acknowledged row is missing.
"""

import argparse
import json
import re
import sys
import tempfile
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager
from datetime import UTC, datetime, timedelta
from itertools import count
from pathlib import Path

import numpy as np
import pyarrow as pa
import scipy.sparse as sp

from benchmarks.staged_load import keys_and_bounds
from farspan import Client
from farspan.client.connection import Connection, url
from farspan.config import Limits
from farspan.errors import FarspanError
from farspan.jobs.api import JobRequest
from farspan.jobs.footprint import Size, footprint
from farspan.jobs.protocol import Demand
from farspan.node.lag import LONG_S
from farspan.node.tuning import allow_many_files
from farspan.rows.api import BUCKETS, MAX_WINDOW_DAYS, DayLines, HistoryRequest, LoadRequest
from farspan.rows.batch import MAX_BATCH_ROWS, Batch
from farspan.runtime.memory import Room
from farspan.sim.federation import Federation
from farspan.specs import MAX_COLUMNS, ModelSpec, SolverSettings, Weighting

PLAIN = Weighting()
MIB, GIB = 2**20, 2**30
SAVE_EVERY_S, KILL_AFTER_S, DEAD_FOR_S = 0.2, 2.0, 5.0


class Rig:
    """A federation whose first site has a second client, which saves a row five times a second."""

    def __init__(self, federation, kill, faults):
        self.federation, self.site, self.kill = federation, federation.sites[0], kill
        self.clients = [self.client(site) for site in federation.sites]
        self.home, self.faults = self.clients[0], faults
        self.nodes = [(site, node) for site in federation.sites for node in federation.nodes(site)]
        self.home.rows.create_dataset("pulse", columns=1)
        self._numbers, self._saved, self._read_bytes = count(), 0, dict.fromkeys(self.nodes, 0)
        self._terms = set()

    def client(self, site=None):
        return Client(Connection(self.federation.profile(site or self.site), retry_s=600))

    def get(self, path):
        return self.federation.connect(self.site).request("GET", path)

    @contextmanager
    def step(self, what, budget_bytes=None):
        """With `budget_bytes`, no node may take more."""
        self._news()
        for node in self.nodes:
            self._proc(node, "clear_refs").write_text("5")
        done, started_s, self._slowest_s = threading.Event(), time.monotonic(), 0.0
        with ThreadPoolExecutor(2) as pool:
            beside = [pool.submit(each, done) for each in (self._save, self._kill)]
            try:
                yield
                took_s = time.monotonic() - started_s
            finally:
                done.set()
        killed = [each.result() for each in beside][-1]
        (changes, holds), peak_bytes = self._news(), max(map(self._peak_bytes, self.nodes))
        print(
            f"  {what}: {took_s:.1f} s, slowest save {self._slowest_s:.2f} s, {changes} changes of "
            f"leader, {peak_bytes / MIB:,.0f} MiB" + ", a node killed" * killed
        )
        holds.sort(key=lambda hold: -hold["cpu_s"])
        for hold in list({hold["place"]: hold for hold in holds[::-1]}.values())[::-1][:8]:
            print("    held {held_s} s, {cpu_s} s of CPU, {site}/{node}: {place}".format(**hold))
        self.check(not holds or holds[0]["cpu_s"] <= LONG_S, f"{what} held a loop")
        self.check(killed or not changes, f"{what} changed a leader")
        self.check(peak_bytes <= (budget_bytes or peak_bytes), f"{what} passed `memory_bytes`")

    def check(self, is_right, fault):
        self.faults += [] if is_right else [fault]

    def declare(self, columns, k, weighting=PLAIN, **dataset):
        self.home.rows.create_dataset("d", columns, **dataset)
        model = ModelSpec(name="d", dataset="d", k=k, weighting=weighting, max_privacy_cost=1)
        self.home.jobs.create_model(model)
        self.home.jobs.wait_declared("d", 600)

    def put(self, client, rows):
        """Under new keys."""
        step = min(max(1, int(2e6 * rows.shape[0] / rows.nnz)), MAX_BATCH_ROWS // 2)
        for first in range(0, rows.shape[0], step):
            part, name = rows[first : first + step], f"b{next(self._numbers)}"
            keys = [f"{name} {row}" for row in range(part.shape[0])]
            client.rows.put("d", name, Batch(keys, part.indptr, part.indices, part.data))

    def job(self, what, rows, **settings):
        """It must have so many rows, and keep the budget if the plan says that it fits."""
        request = JobRequest(model="d", settings=SolverSettings(**settings))
        need = self.home.jobs.plan(request).footprints[self.site]
        print(
            f"  planned: {need.memory_bytes / MIB:,.0f} MiB of {need.budget_bytes / MIB:,.0f}, "
            f"at least {need.least_budget_bytes / MIB:,.0f}"
        )
        with self.step(what, need.budget_bytes):
            version = self.home.jobs.wait(self.home.jobs.submit(request).job).version
        found = self.home.versions.open("d", version).manifest.solution.rows
        self.check(found == rows, f"{what} has {found} rows, and not {rows}")

    def check_saved(self):
        keys = [f"p{number}" for number in range(self._saved)]
        found = self.home.rows.erase("pulse", keys).found if keys else 0
        self.check(found == len(keys), f"{found} of {len(keys)} acknowledged rows are there")

    def _save(self, done):
        client = self.client()
        while True:
            key, asked_s = f"p{self._saved}", time.monotonic()
            client.rows.put("pulse", key, Batch([key], [0, 1], [0], [1]))
            self._saved += 1
            self._slowest_s = max(self._slowest_s, time.monotonic() - asked_s)
            if done.wait(SAVE_EVERY_S):
                return

    def _kill(self, done):
        """The leader and another node in turn."""
        if not self.kill or done.wait(KILL_AFTER_S):
            return False
        federation, site = self.federation, self.site
        nodes = federation.nodes(site)
        node = nodes[nodes.index(federation.leader(site)) - next(self._numbers) % 2]
        federation.kill(site, node)
        time.sleep(DEAD_FOR_S)
        federation.start(site, node)
        federation.wait_ready(site, 600)
        return True

    def _news(self):
        """The logs' changes of leader and long steps, since the last call."""
        before, lines = len(self._terms), []
        for node in self.nodes:
            text = self.federation.log_file(*node).read_bytes()[self._read_bytes[node] :]
            self._read_bytes[node] += len(text)
            self._terms |= {
                (node[0], term) for term in re.findall(rb"leader: n\d+, term (\d+)", text)
            }
            lines += [json.loads(line) for line in text.splitlines() if b'"held_s"' in line]
        return len(self._terms) - before, lines

    def _proc(self, node, name):
        return Path(f"/proc/{self.federation.state(*node).pid}/{name}")

    def _peak_bytes(self, node):
        return 1024 * int(re.search(r"VmHWM:\s+(\d+)", self._proc(node, "status").read_text())[1])


def users(rows, columns, length, tastes, seed):
    """Rows of ones with a heavy tail, most of whose items follow the row's taste."""
    rng = np.random.default_rng(seed)
    taste = (tastes * rng.random(rows) ** 1.5).astype(int).repeat(length)
    rank = (columns ** rng.random(rows * length)).astype(int)
    item = (rank + (rng.random(len(rank)) < 0.7) * taste * (columns // tastes)) % columns
    ones = np.ones(len(item), np.float32)
    return sp.csr_array((ones, (np.arange(rows).repeat(length), item)), (rows, columns)).sign()


def looks(rig):
    with rig.step("status, metrics and lists"):
        for path in url("status"), "/metrics", url("datasets"), url("models"), url("jobs"):
            rig.get(path)
    with rig.step("idle"):
        time.sleep(5)


def datasets(start, scale):
    """1,000 datasets at four sites, each with a model, and one erasure from all."""
    rig, names = start(4), [f"d{number}" for number in range(int(999 * scale))]
    with rig.step(f"{len(names)} datasets and models"):
        for name in names:
            rig.home.rows.create_dataset(name, 100)
            rig.home.jobs.create_model(ModelSpec(name=name, dataset=name, k=2))
        rig.home.jobs.wait_declared(names[-1], 600)
    looks(rig)
    with rig.step("an erasure from all"):
        rig.check(len(rig.home.rows.erase_from_all(["somebody"])) > len(names), "too few receipts")
    looks(rig)


def ledger(start, scale):
    """1,000 open loads and 10,000 quarantines of one dataset."""
    rig, quarantines = start(), int(10_000 * scale)
    rig.declare(100, 2)
    rig.put(rig.home, users(20_000, 100, 10, 4, 0))
    with rig.step("open loads"):
        for number in range(int(999 * scale)):
            lines = {"content": f"{number:016}", "bounds": [0, BUCKETS], "columns": 0}
            request = LoadRequest(id=f"load-{number}", op="add", **lines)
            rig.home.rows.begin_load("d", request)
    with rig.step("quarantines"):
        for number in range(quarantines):
            rig.home.rows.quarantine("d", f"b0 {number}")
    looks(rig)
    rig.job("a job", 20_000 - quarantines, rounds=1)


def window(start, scale):
    """3,660 days, loaded as two histories, of which one is then corrected."""
    rig, days = start(), int((MAX_WINDOW_DAYS - 1) * scale)
    rig.declare(50, 2, window_days=days + 1)

    def history(name, keys, shift=0, **options):
        dates = [datetime.now(UTC).date() - timedelta(age) for age in range(days) for _ in keys]
        items = (np.arange(len(dates)) + shift) % 50
        lines = pa.table({"user": keys * days, "item": items, "day": dates})
        rig.home.ingest("d", lines, day_column="day", op="add", load_id=name, **options)

    with rig.step(f"two histories of {days} days"):
        history("first", [1, 2])
        history("second", [3, 4])
    with rig.step("a correction"):
        history("second", [3, 4], 7, correct=True)
    looks(rig)
    rig.job("a job", 4, rounds=1)
    with rig.step("an erasure's rewrite"):
        rewritten(rig, [1])


def rewritten(rig, keys):
    rig.home.rows.erase("d", keys, within_s=0)
    while not all(erasure.rewritten for erasure in rig.home.rows.holdings("d").erasures):
        time.sleep(2)


def commit(start, scale):
    """135,000 batches in one commit: a history of 90 days."""
    rig, days = start(), 90
    keys, bounds = keys_and_bounds(int(135_000 * scale) // days)
    rig.declare(200, 2, window_days=days)
    dates = [datetime.now(UTC).date() - timedelta(age) for age in range(days)][::-1]
    lines = [DayLines(day=day, content=f"{n:016}", bounds=bounds) for n, day in enumerate(dates)]
    request = HistoryRequest(id="history", op="add", columns=0, days=lines, first_day=dates[0])
    senders = [rig.client() for _ in range(16)]

    def send(sender, batches):
        for load, number in batches:
            batch = Batch([keys[number]], [0, 1], [(number + load.day.day) % 200], [1], "add")
            sender.rows.stage_batch("d", load, number, batch)

    def stage(loads):
        missing = [(load, number) for load in loads for number in load.missing]
        with ThreadPoolExecutor(len(senders)) as pool:
            list(pool.map(send, senders, (missing[n :: len(senders)] for n in range(len(senders)))))

    with rig.step(f"{len(keys) * days:,} staged batches"):
        stage(loads := rig.home.rows.begin_history("d", request))
    with rig.step("their commit"):
        while not (loads := rig.home.rows.commit_history("d", loads[0]))[0].committed:
            stage(loads)
    looks(rig)
    rig.job("a job", len(keys), rounds=1)


def erasure(start, scale):
    """20M keys in one erasure."""
    rig, keys = start(memory_bytes=4 * GIB), int(20e6 * scale)
    rig.declare(100, 2)
    rig.put(rig.home, users(20_000, 100, 10, 4, 0))
    with rig.step(f"{keys:,} keys"):
        rig.home.ingest("d", pa.table({"user": np.arange(keys)}), op="erase")
    looks(rig)
    with rig.step("a batch after it"):
        rig.put(rig.home, users(20_000, 100, 10, 4, 1))
    rig.job("a job", 40_000, rounds=1)


def batches(start, scale):
    """The most rows in a batch, the longest keys, and the longest rows."""
    rig, rows, ones = start(memory_bytes=4 * GIB, policy="open"), int(MAX_BATCH_ROWS * scale), 14e6
    rig.declare(2**24, 2)
    for what, keys, length, value in [
        ("rows", [f"{number}" for number in range(rows)], 8, 1),
        ("keys", [f"{number:01024}" for number in range(rows // 20)], 1, 1),
        ("values", ["long"], int(3e6 * scale), 0.1),
        ("ones", ["longest"], int(ones * scale), 1),
    ]:
        indptr, items = np.arange(len(keys) + 1) * length, np.tile(np.arange(length), len(keys))
        batch = Batch(keys, indptr, items, np.full(len(items), value))
        with rig.step(f"a batch of {what}"):
            rig.home.rows.put("d", what, batch)
    with rig.step("an erasure's rewrite"):
        rewritten(rig, ["0"])


def connections(start, scale):
    """A burst of a tenth more than `max_connections`."""
    most = int(Limits().max_connections * scale)
    rig = start(limits={"max_connections": most})
    address = rig.federation.address(rig.site, rig.federation.leader(rig.site))
    clients = [Connection(rig.federation.profile(rig.site)) for _ in range(most + most // 10)]

    def ask(client):
        try:
            return bool(client.request("GET", url("health"), address=address, retry_s=0))
        except FarspanError as error:
            return "refused" if "`max_connections`" in str(error) else "lost"

    with rig.step(f"{len(clients)} clients"), ThreadPoolExecutor(256) as pool:
        answers = list(pool.map(ask, clients))
    print(f"  {answers.count(True)} served, and {answers.count('refused')} refused")
    rig.check(rig.kill or "lost" not in answers, "some got no answer")
    for client in clients:
        client.close()


def jobs(rig, rows, columns, length, k, weighting=PLAIN, **settings):
    rig.declare(columns, k, weighting)
    total = 0
    for night in range(2):
        for site, client in enumerate(rig.clients):
            own = rows // (40 if night else 1) if not site else min(rows, 5000)
            rig.put(client, users(own, columns, length, max(12, k), 10 * night + site))
            total += own
        rig.job("a night" if night else "a cold job", total, **settings)


def least_bytes(rows, columns, length, k, private=True):
    """The least `memory_bytes` with which the plan lets a night run."""
    job = {"weighting": PLAIN, "settings": SolverSettings(), "message_bytes": 0}
    rooms = [Room(1, GIB, 2**40, 2**40)] * 3
    size = Size(int(1.2 * rows), int(1.2 * rows * length), 0)
    return footprint(
        Demand(columns=columns, k=k, warm=True, **job), size, rooms, private
    ).least_budget_bytes


def tightest(start, scale):
    """Tall, wide and large-k private jobs, each under the least memory that its plan asks for."""
    for shape in (
        (int(250_000 * scale), 3000, 8, 200),
        (40_000, int(4e6 * scale), 30, 8),
        (6000, 8000, 150, int(400 * scale)),
    ):
        jobs(start(memory_bytes=least_bytes(*shape)), *shape, rounds=3)


def large_k(start, scale):
    """A private job at k = 1,024."""
    jobs(start(2, memory_bytes=4 * GIB), 6000, 8000, 150, int(1024 * scale), rounds=3)


def tall(start, scale):
    """Half a million short rows at k = 200, under 1 GiB."""
    jobs(start(2, threads=2), int(500_000 * scale), 3000, 8, 200, rounds=3)


def tall_open(start, scale):
    """The same without noise."""
    jobs(start(2, threads=2, policy="open"), int(500_000 * scale), 3000, 8, 200, rounds=6)


def wide(start, scale, weighting=PLAIN):
    """16M private columns, under the manual's 340 MB and 160 bytes a column."""
    columns = int(16e6 * scale)
    rig = start(memory_bytes=int(1.05 * (340e6 + 160 * columns)))
    jobs(rig, 40_000, columns, 30, 8, weighting, rounds=1)


def wide_weighted(start, scale):
    """The same with the weighting for recommendations."""
    wide(start, scale, Weighting(values="log1p", row_power=0.5, item_power=0.5))


def widest(start, scale):
    """67M open columns."""
    rig = start(memory_bytes=4 * GIB, policy="open")
    jobs(rig, 40_000, int(MAX_COLUMNS * scale), 30, 2, rounds=1)


CASES = {
    case.__name__: case
    for case in (
        *(datasets, ledger, window, commit, erasure, batches, connections),
        *(large_k, tall, tall_open, wide, wide_weighted, widest, tightest),
    )
}


def faults_of(case, folder, scale=1.0, kill=False):
    """What went wrong in a case."""
    faults, numbers = [], count()
    with ExitStack() as stack:

        def start(sites=1, **settings):
            """It ends the case's last federation."""
            stack.close()
            own = Path(folder, str(next(numbers)))
            settings = {"threads": 1, "memory_bytes": GIB, "wan": None} | settings
            rig = Rig(stack.enter_context(Federation(own, sites, **settings)), kill, faults)
            stack.callback(rig.check_saved)
            return rig

        case(start, scale)
    return faults


def main():
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("cases", nargs="*", metavar="CASE", help=", ".join(CASES))
    parser.add_argument("--scale", type=float, default=1.0, help="the share of each limit")
    parser.add_argument("--kill", action="store_true")
    options, failed = parser.parse_args(), False
    sys.stdout.reconfigure(line_buffering=True)
    allow_many_files()
    for name in options.cases or CASES:
        print(f"{name}: {CASES[name].__doc__}")
        with tempfile.TemporaryDirectory() as folder:
            faults = faults_of(CASES[name], folder, options.scale, options.kill)
        print("  FAILED: " + "; ".join(faults) if faults else "  right")
        failed |= bool(faults)
    sys.exit(failed)


if __name__ == "__main__":
    main()
