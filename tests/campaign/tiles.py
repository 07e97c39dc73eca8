"""Jobs on kept tiles, while rows change and nodes fail: python -m tests.campaign.tiles.

Each version must have the bits of a job in one process, on a plain copy of the rows that were
acknowledged by its cutoff. Each saved file of tiles must hold exactly the rows of its own cut, and
none of an erasure that is done.
"""

import farspan.node.pinning  # noqa: F401  # isort: skip

import argparse
import os
import random
import re
import shutil
import sys
import threading
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from dataclasses import replace
from datetime import date, timedelta
from functools import partial
from itertools import count
from pathlib import Path
from unittest.mock import patch

import numpy as np
import pyarrow as pa
import scipy.sparse as sp

from farspan import Client
from farspan.client.connection import Connection
from farspan.client.operator import OperatorClient
from farspan.dataflow.site import whole
from farspan.errors import Conflict, FarspanError, NotFound, Refused
from farspan.jobs.api import JobRequest, Resume
from farspan.kernels import products
from farspan.runtime.footer import read_footer
from farspan.runtime.lasting import _unlabelled
from farspan.runtime.spill import Damaged, File, Spill
from farspan.sim import inprocess
from farspan.sim.federation import Federation
from farspan.specs import Allowance, ModelSpec, SolverSettings, Weighting
from tests.algorithm.awkward import hashes_of
from tests.campaign.patience import insist
from tests.campaign.plain_rows import Change, PlainRows
from tests.campaign.races import TODAY, expect, findings, say, tally

SITE, OTHER = SITES = "site00", "site01"
KEYS, ITEMS = [str(key) for key in range(500)], [f"item-{item}" for item in range(3300)]
COLUMN = {item: column for column, item in enumerate(ITEMS)}
HASH = dict(zip(KEYS, hashes_of(KEYS).tolist(), strict=True))
FIRST_ITEMS, WINDOW_DAYS, K, ALLOWANCE = 3000, 3, 3, Allowance(0.01, 0.01)
SETTINGS = SolverSettings(rounds=1, max_privacy_cost=1)
MODELS = {"raw": (Weighting(), 60.0), "idf": (Weighting(values="log1p", idf=True), 70.0)}
FAULTS = "kill", "kill", "kill all", "pause", "old disk", "old tiles", "flip", "truncate"
one_twin = threading.Lock()


def matrix_of(rows, columns):
    """In the order of the keys' hashes, which it carries."""
    keys = sorted(rows, key=HASH.get)
    dense = np.zeros((len(keys), len(ITEMS)))
    for line, key in zip(dense, keys, strict=True):
        line[[COLUMN[item] for item in rows[key]]] = list(rows[key].values())
    matrix = sp.csr_array(dense[:, :columns])
    matrix.hashes = np.array([HASH[key] for key in keys], np.uint64)
    return matrix


class KeyedSource(inprocess._Source):
    def __init__(self, matrix, parent):
        super().__init__(matrix, parent)
        self._hashes, self._rows = matrix.hashes, matrix


def saved_tiles(folder, arithmetic):
    """The slot, content and entries of each intact file."""
    spill = Spill(folder)
    for path in folder.glob("*"):
        with suppress(FileNotFoundError, Damaged):
            arrays, label = read_footer(File(spill, os.open(path, os.O_RDONLY), None), arithmetic)
            yield *_unlabelled(label), products.entries(whole(arrays))
        spill.release()


class Dataset:
    """One dataset's client, and its record."""

    def __init__(self, site, name, window):
        self.site, self.name, self.window, self.client = site, name, window, site.client
        self.random, self.numbers = random.Random(f"{site.seed} {name}"), count()
        self.changes = []
        self.declare()

    def declare(self):
        """Erasures and readmissions outlast a dataset of the name."""
        self.changes = [change for change in self.changes if change.kind != "load"]
        self.quarantines, self.twins, self.items = [], {}, FIRST_ITEMS
        days = self.window * WINDOW_DAYS or None
        self.client.rows.create_dataset(self.name, items=ITEMS[: self.items], window_days=days)
        for kind, (how, bound) in MODELS.items():
            name = f"{self.name}-{kind}"
            spec = ModelSpec(name=name, dataset=self.name, k=K, weighting=how, row_bound=bound)
            self.client.jobs.create_model(spec)
            self.client.jobs.wait_declared(name)
        self.others, self.others_day = {}, None
        self.send(Change("load", "first", self.draw(400), "replace", *2 * [self.day(0)]))

    def day(self, age):
        return self.site.today - timedelta(age) if self.window else None

    def draw(self, rows, values=(1, 1, 1, 2, 3), items=ITEMS[:FIRST_ITEMS]):
        def row():
            own = self.random.sample(items[self.random.randrange(4) :: 4], 200)
            own += self.random.sample(items, self.random.choice([0, 100, 500]))
            return dict(zip(own, self.random.choices(values, k=len(own)), strict=True))

        return {key: row() for key in self.random.sample(KEYS, rows)}

    def ingest(self, client, change):
        lines = [(key, *entry) for key, row in change.rows.items() for entry in row.items()]
        table = dict(zip(("user", "item", "plays"), zip(*lines, strict=True), strict=True))
        dates = {"day": change.day, "as_of": None if self.window else change.dated}
        how = {"op": change.op, "full": change.full, "correct": change.correct, "any_day": True}
        client.ingest(
            self.name, pa.table(table), load_id=change.id, unknown_items="skip", **how, **dates
        )
        return client.rows.loads(self.name, change.id)[0]

    def send(self, change):
        rows = self.client.rows
        change.since = self.changes[-1].stamp if self.changes else (0, 0)
        if change.kind == "erase":
            within_s = self.random.choice([0, 6, 86_400])
            answer = rows.erase(self.name, list(change.rows), within_s, change.id)
        elif change.kind == "readmit":
            answer = rows.readmit(
                self.name, list(change.rows), change.dated, change.id, purged=change.purged
            )
        else:
            answer = self.ingest(self.client, change)
        change.stamp = 0, answer.time_us
        self.changes.append(change)
        say(self.name, replace(change, rows=len(change.rows)))

    def change(self):
        pick, name = self.random.choice, f"change-{next(self.numbers)}"
        kinds = ["erase", "readmit", "quarantine", "widen", "correct", "odd", *4 * ["load"]]
        kind, day = pick([*2 * kinds, "full"]), self.day(pick([0, 0, 1, 2, 3]))
        load = Change("load", name, {}, pick(["add", "replace"]), day, day or self.site.today)
        last = [change for change in self.changes if change.kind == "load"][-1]
        with suppress(Conflict, NotFound):  # a correction comes too late, or a key has no row
            if kind in ("erase", "readmit"):
                keys = self.random.sample(KEYS[:40], 4 if kind == "erase" else 20)
                rows = {key: {} for key in keys}
                self.send(Change(kind, name, rows, dated=load.dated, purged=True))
            elif kind == "quarantine":
                lift = (key := pick(KEYS[36:44])) in self.left_out(2**62)
                record = self.client.rows.quarantine(self.name, key, lift=lift)
                self.quarantines.append((record.until_us if lift else record.from_us, key, lift))
            elif kind == "widen":
                self.items = min(self.items + pick([1, 40]), len(ITEMS))
                self.client.rows.add_items(self.name, ITEMS[: self.items])
            elif kind == "correct" and (not last.day or last.day >= self.day(WINDOW_DAYS)):
                self.send(replace(last, rows=self.draw(len(last.rows)), correct=True))
            elif kind == "odd":
                values = pick([(1, 255, 256), (1, 300), (1, 0.5), (*999 * [1], 65_535)])
                rows = dict(zip(KEYS[:1], self.draw(1, values).values(), strict=True))
                self.send(replace(load, rows=rows))
            elif kind == "full":
                self.send(replace(load, rows=self.draw(350), op="replace", full=True))
            else:
                items = pick([ITEMS, ITEMS[: self.items]])
                self.send(replace(load, rows=self.draw(pick([1, 20, 90]), items=items)))
            tally[kind] += 1

    def left_out(self, cutoff_us):
        lifted = {key: lift for time_us, key, lift in self.quarantines if time_us <= cutoff_us}
        return {key for key, lift in lifted.items() if not lift}

    def rows_at(self, cut):
        plain = PlainRows.after(each for each in self.changes if each.stamp[1] <= cut.cutoff_us)
        first, left_out = cut.first_day or date.min, self.left_out(cut.cutoff_us)
        plain.parts = [part for part in plain.parts if (part.change.day or first) >= first]
        rows = {key: row for key, row in plain.rows().items() if key not in left_out}
        return matrix_of(rows, cut.columns)

    def round(self):
        """Up to two jobs at once, one of them perhaps on an earlier cut, beside further changes."""
        if (day := self.day(0)) not in self.others:
            self.others[day] = Change("load", f"all-{day}", self.draw(200), "replace", day, day)
            self.ingest(self.site.other, self.others[day])
            self.send(Change("load", f"day-{next(self.numbers)}", self.draw(200), "add", day, day))
        earlier_us = int(1e6 * (time.time() + (self.site.today - TODAY).total_seconds()))
        for _ in range(self.random.randrange(4)):
            self.change()
        jobs, acknowledged_us = [], self.changes[-1].stamp[1]
        for kind in self.random.sample(list(MODELS), self.random.choice([1, 2])):
            request = JobRequest(
                model=f"{self.name}-{kind}",
                settings=SETTINGS,
                cutoff_us=self.random.choice([None, None, None, earlier_us]),
                parent=max((v for of, v in self.twins if of == kind), default="none"),
                allowance=None if self.site.policy == "open" else ALLOWANCE,
            )
            name = f"{self.name}-{next(self.numbers)}"
            jobs.append((kind, name, request))
            insist("a job", partial(self.client.jobs.submit, request, name))
            self.site.submitted.set()
        for _ in range(self.random.randrange(2)):
            self.change()
        for kind, name, request in jobs:
            try:
                version = self.client.jobs.wait(name, 300).version
            except Refused as error:
                expect(re.search("erasure|history", str(error)), f"{name} was refused: {error}")
                tally["refused jobs"] += 1
            else:
                self.check_version(kind, version, 0 if request.cutoff_us else acknowledged_us)
        self.check_files()

    def check_version(self, kind, version, acknowledged_us):
        name, (how, bound) = f"{self.name}-{kind}", MODELS[kind]
        model = insist("a version", lambda: self.site.other.model(name, version).download())
        manifest, cuts = model.manifest, model.manifest.cuts
        self.site.arithmetic = manifest.solution.arithmetic
        days = [load for day, load in self.others.items() if not day or day >= cuts[SITE].first_day]
        sites = self.rows_at(cuts[SITE]), matrix_of(PlainRows.after(days).rows(), len(model.mean_))
        options = {"parent": self.twins.get((kind, manifest.parent)), "warm": manifest.warm}
        options |= {"policy": self.site.policy, "allowance": ALLOWANCE, "row_bound": bound}
        with one_twin, patch.object(inprocess, "_Source", KeyedSource):
            twin = inprocess.fit(sites, K, SETTINGS, weighting=how, **options)
        self.twins[kind, version] = twin._replace(version=version, mail=None)
        pairs = (model.components_, twin.components), (model.mean_, twin.mean)
        expect(all(a.tobytes() == b.tobytes() for a, b in pairs), f"{manifest.job} has other bits")
        expect(cuts[SITE].cutoff_us >= acknowledged_us, f"{manifest.job} lacks a change")
        tally["versions"] += 1

    def check_files(self):
        """Not while a node has old files put back, and has yet to be ready."""
        federation, spell = self.site.federation, self.site.spell
        erasures = insist("holdings", partial(self.client.rows.holdings, self.name)).erasures
        waiting = {each.batch_id for each in erasures if not each.done}
        done = [c.stamp[1] for c in self.changes if c.kind == "erase" and c.id not in waiting]
        rows_at = {}
        for node in federation.nodes(SITE):
            folder = federation.data_dir(SITE, node) / "tiles"
            for slot, (cut, _, held, _), entries in saved_tiles(folder, self.site.arithmetic):
                if slot.dataset != self.name or spell % 2 or spell != self.site.spell:
                    continue
                rows = rows_at[cut] = rows_at[cut] if cut in rows_at else self.rows_at(cut)
                own = np.flatnonzero((rows.hashes >> 32) * slot.shards >> 32 == slot.shard)
                saved = sp.csr_array(entries[::-1], (len(held.key_hashes), cut.columns))
                same = np.array_equal(held.key_hashes, rows.hashes[own])
                expect(same and not (saved != rows[own]).nnz, f"{node} has wrong {slot} of {cut}")
                expect(cut.cutoff_us >= max(done, default=0), f"{node} has erased rows in {slot}")
                tally["files of tiles"] += 1

    def declare_again(self):
        for kind in MODELS:
            insist("no model", lambda k=kind: [self.client.jobs.delete_model(f"{self.name}-{k}")])
        insist("no dataset", partial(self.client.rows.delete_dataset, self.name))
        self.declare()
        tally["datasets declared again"] += 1


class Site:
    """The site whose rows change, and its faults."""

    def __init__(self, federation, folder, seed, policy):
        self.federation, self.folder, self.seed, self.policy = federation, folder, seed, policy
        self.client, self.other = (
            Client(Connection(federation.profile(site), retry_s=120)) for site in SITES
        )
        self.random, self.pool, self.today = random.Random(seed), ThreadPoolExecutor(3), TODAY
        self.submitted, self.arithmetic, self.counters = threading.Event(), "", {}
        self.spell = 0  # odd while a node may have old files that it has yet to check
        self.datasets = [Dataset(self, "flat", False), Dataset(self, "days", True)]

    def read_counters(self):
        for node in self.federation.nodes(SITE):
            address, pid = (
                self.federation.address(SITE, node),
                self.federation.state(SITE, node).pid,
            )
            with suppress(FarspanError):
                text = self.client.connection.request("GET", "/metrics", address=address).body
                found = re.findall(r'farspan_tile_rows_total{.*"(.*)"} (.*)', text.decode())
                self.counters[pid] = Counter({f"rows {how}": int(float(n)) for how, n in found})

    def swap_tiles(self, node, back):
        """Keep a copy of a node's files, or put back all that it ever had."""
        ends = self.federation.data_dir(SITE, node) / "tiles", self.folder / "old tiles" / node
        with suppress(OSError):
            shutil.copytree(*ends[:: -1 if back else 1], dirs_exist_ok=True)

    def fault(self):
        """Most strike just as a job patches."""
        f, dice = self.federation, self.random
        kind, node = dice.choice(FAULTS), dice.choice(f.nodes(SITE))
        self.swap_tiles(node, back=False)
        if kind == "old disk":
            f.snapshot(SITE, node)
        time.sleep(dice.uniform(4, 9))
        self.read_counters()
        self.submitted.clear()
        self.submitted.wait(dice.choice([0, 5, 5]))
        time.sleep(dice.uniform(0, 0.5))
        say("fault:", kind, node)
        tally["faults"] += 1
        if kind in ("flip", "truncate"):
            for path in f.data_dir(SITE, node).glob("tiles/*"):
                with suppress(FileNotFoundError), path.open("r+b") as file:
                    file.seek(dice.randrange(path.stat().st_size + 1))
                    file.write(b"?") if kind == "flip" else file.truncate()
        elif kind == "pause":
            f.pause(SITE, node)
            time.sleep(dice.uniform(1, 5))
            f.resume(SITE, node)
        elif kind.startswith("old"):
            self.spell += 1
            f.kill(SITE, node)
            self.swap_tiles(node, back=True)
            (f.roll_back if kind == "old disk" else f.start)(SITE, node)
        if kind.startswith("kill") or dice.random() < 0.4:
            f.kill(SITE, node := None if kind == "kill all" else node)
            time.sleep(dice.choice([0, 4]))
            f.start(SITE, node)
        f.wait_ready()
        self.spell += self.spell % 2
        if kind == "old disk":
            held = [partial(self.client.rows.holdings, each.name) for each in self.datasets]
            insist("all copies", lambda: not any(each().short_of_copies for each in held))

    def work(self, seconds):
        """With pauses in which no job runs, since only then are tiles saved."""
        until_s = time.monotonic() + seconds

        def faults():
            while time.monotonic() + 5 < until_s and not findings:
                self.fault()

        striking = self.pool.submit(faults)
        while not striking.done():
            list(self.pool.map(Dataset.round, self.datasets))
            time.sleep(self.random.choice([0, 1.5]))
        striking.result()
        self.read_counters()

    def next_day(self):
        self.today += timedelta(1)
        for site in SITES:
            self.federation.skew_clock(site, offset_s=(self.today - TODAY).total_seconds())
        time.sleep(3)
        self.client.rows.expire("days", self.today - timedelta(WINDOW_DAYS + 2))
        tally["days"] += 1

    def restore(self):
        """The nodes lose all but their tiles, which have changes that the backup lacks."""
        f, store = self.federation, self.folder / "store"
        insist("a backup", partial(self.client.backups.back_up, store))
        kept = [(each.changes.copy(), each.quarantines.copy()) for each in self.datasets]
        list(self.pool.map(Dataset.round, self.datasets))
        time.sleep(3)
        self.read_counters()
        f.kill(SITE)
        for node in f.nodes(SITE):
            self.swap_tiles(node, back=False)
            shutil.rmtree(f.data_dir(SITE, node))
        f.start(SITE)
        f.wait_ready()
        insist("a restore", partial(self.client.backups.restore, store))
        resume = Resume(rows="lost", accept_lost_erasures=True)
        insist("the resumption", partial(OperatorClient(self.client.connection).resume, resume))
        f.kill(SITE)
        for node in f.nodes(SITE):
            self.swap_tiles(node, back=True)
        f.start(SITE)
        f.wait_ready()
        for each, record in zip(self.datasets, kept, strict=True):
            each.changes, each.quarantines = record
        tally["restores"] += 1


def main():
    parser = argparse.ArgumentParser("python -m tests.campaign.tiles", description=__doc__)
    parser.add_argument("--folder", type=Path, required=True, help="for the nodes and the backups")
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--policy", choices=["open", "private"], default="open")
    parser.add_argument("--days", type=int, default=6)
    parser.add_argument("--seconds", type=float, default=30, help="of faults on each day")
    parser.add_argument("--memory-bytes", type=int, default=2**29, help="of each node")
    options = parser.parse_args()
    settings = {"policy": options.policy, "threads": 1, "memory_bytes": options.memory_bytes}
    settings |= {"rehearsal_seed": 0, "exposure_limit": 1e9, "keep_versions": 1000}
    with Federation(options.folder / "nodes", SITES, wan=None, **settings) as federation:
        site = Site(federation, options.folder, options.seed, options.policy)
        try:
            for day in range(options.days):
                site.work(options.seconds)
                if findings or day == options.days - 1:
                    break
                if day % 4 == 1:
                    site.restore()
                if day % 4 == 3:
                    site.random.choice(site.datasets).declare_again()
                site.next_day()
        finally:
            print(dict(sum(site.counters.values(), tally)), *findings, sep="\n", flush=True)
    return int(bool(findings))


if __name__ == "__main__":
    sys.exit(main())
