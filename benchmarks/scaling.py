"""How a job's time and memory follow its size, a slow site, and the choice of coordinator.

    python benchmarks/scaling.py size|crowd|nodes|slow|coordinators|centring [-k 32] [--rows N] ...

size: ten times the rows, or the columns. crowd: 12 sites, or one site of 30 or 64 nodes.
nodes: 3, 6 and 12 nodes a site; give each --threads 1, and have a core for each.
Every job on new rows is checked against exact PCA, and every repeat against the first one's bits.
CPU time and memory are the node processes' own, as Linux reports them.
"""

import argparse
import os
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from dataclasses import replace
from functools import cache
from pathlib import Path
from statistics import median

import numpy as np

from farspan import Client
from farspan.inputs.generate import Recipe, chunks, matrix
from farspan.jobs.api import JobRequest
from farspan.report.accuracy import check, exact_pca
from farspan.rows.batch import Batch
from farspan.sim.federation import Federation
from farspan.sim.wan import SITE_NAMES, Wan
from farspan.specs import ModelSpec, SolverSettings

NAME = "benchmark"


@cache
def exact_answer(recipe, k, centre):
    rows = [matrix(recipe, site) for site in range(recipe.sites)]
    return rows, exact_pca(rows, k, centre)


class Trial:
    """A loaded federation, and the jobs that are timed on it."""

    def __init__(self, federation, recipe, options):
        self.federation, self._recipe, self._options = federation, recipe, options
        self._clients = {site: Client(federation.connect(site)) for site in federation.sites}
        self._home = self._clients[federation.sites[0]]
        self._digests = {}
        self._pids = [
            federation.state(site, node).pid
            for site in federation.sites
            for node in federation.nodes(site)
        ]
        self._home.rows.create_dataset(NAME, columns=recipe.columns)
        self._home.jobs.create_model(ModelSpec(name=NAME, dataset=NAME, k=options.k))
        self._home.jobs.wait_declared(NAME)
        with ThreadPoolExecutor(recipe.sites) as pool:
            list(pool.map(self._load, range(recipe.sites), self._clients.values()))

    def run(self, label, centre=True, coordinator=None):
        """Time a cold job, and return its final status."""
        settings = SolverSettings(centre=centre)
        request = JobRequest(model=NAME, settings=settings, parent="none", coordinator=coordinator)
        for pid in self._pids:
            Path(f"/proc/{pid}/clear_refs").write_text("5")  # starts the peak afresh
        cpu_s = -self._cpu_s()
        status = self._home.jobs.wait(self._home.jobs.submit(request).job)
        cpu_s += self._cpu_s()
        peaks = [_peak_mib(pid) for pid in self._pids]
        with self._home.model(NAME, status.version) as model:
            self._check(model, centre)
            print(
                f"{label}: {status.seconds:.2f} s, {model.manifest.solution.rounds} rounds, "
                f"{cpu_s:.0f} CPU s, {status.wan_bytes / 1e6:.0f} MB, node peak "
                f"{median(peaks):.0f} MiB (most {max(peaks):.0f})",
                flush=True,
            )
        if self._options.timeline:
            phases = self.timeline(self.federation.sites[1], status)
            print("  " + ", ".join(f"{t.wall_s:.1f} ({t.compute_s:.1f})" for t in phases))
        return status

    def timeline(self, site, status):
        with self._clients[site].model(NAME, status.version) as model:
            return model.manifest.timeline[site]

    def _load(self, site, client):
        for first, rows in chunks(self._recipe, site):
            keys = np.arange(first, first + rows.shape[0])
            client.rows.put(NAME, f"rows{first}", Batch.from_matrix(keys, rows))

    def _cpu_s(self):
        stats = (Path(f"/proc/{pid}/stat").read_text().split() for pid in self._pids)
        return sum(int(stat[13]) + int(stat[14]) for stat in stats) / os.sysconf("SC_CLK_TCK")

    def _check(self, model, centre):
        if centre not in self._digests and not self._options.no_check:
            rows, truth = exact_answer(self._recipe, self._options.k, centre)
            result = model.components_, model.explained_variance_, model.mean_
            loss = SolverSettings().loss + model.manifest.solution.quality.privacy_cost
            if not (accuracy := check(rows, *result, truth, centre=centre, loss=loss)).passes:
                sys.exit(str(accuracy))
        if model.manifest.digests != self._digests.setdefault(centre, model.manifest.digests):
            sys.exit("the same rows gave other bits")


def _peak_mib(pid):
    return int(Path(f"/proc/{pid}/status").read_text().split("VmHWM:")[1].split()[0]) / 1024


@contextmanager
def loaded(recipe, options, nodes=3):
    with (
        tempfile.TemporaryDirectory() as folder,
        Federation(folder, recipe.sites, nodes, policy="open", threads=options.threads) as sites,
    ):
        yield Trial(sites, recipe, options)


def compare(cases, options):
    for label, (recipe, nodes) in cases.items():
        with loaded(recipe, options, nodes) as trial:
            for _ in range(options.repeats):
                trial.run(label)


def size(recipe, options):
    cases = {
        "as given": (recipe, 3),
        "10x rows": (replace(recipe, rows=10 * recipe.rows), 3),
        "10x columns": (replace(recipe, columns=10 * recipe.columns), 3),
    }
    compare(cases, options)


def crowd(recipe, options):
    others = dict.fromkeys(SITE_NAMES[: recipe.sites], 3)
    cases = {"as given": (recipe, 3), "12 sites": (replace(recipe, sites=12), 3)}
    cases |= {f"one site of {n} nodes": (recipe, others | {SITE_NAMES[0]: n}) for n in (30, 64)}
    compare(cases, options)


def nodes(recipe, options):
    compare({f"{count} nodes a site": (recipe, count) for count in (3, 6, 12)}, options)


def slow(recipe, options):
    """The slow site is the second largest. No job can take less than it is busy for."""
    with loaded(recipe, options) as trial:
        federation, site, mbit_s = trial.federation, trial.federation.sites[1], Wan().mbit_s / 5
        for _ in range(options.repeats):
            trial.run("even")

        federation.slow(site, mbit_s=mbit_s)
        for _ in range(options.repeats):
            status = trial.run("links at a fifth")
            sent = sum(status.link_bytes[site].values())
            received = sum(to.get(site, 0) for to in status.link_bytes.values())
            busy_s = max(sent, received) * 8e-6 / mbit_s / (recipe.sites - 1)
            print(f"  its links need {busy_s:.1f} s; shares {list(status.plan.shares.values())}")
        federation.heal()

        federation.slow_cpu(site, share=1 / 3)
        for _ in range(options.repeats):
            status = trial.run("CPU at a third")
            busy_s = sum(times.compute_s for times in trial.timeline(site, status))
            print(f"  its threads need {busy_s:.1f} s; shares {list(status.plan.shares.values())}")


def coordinators(recipe, options):
    with loaded(recipe, options) as trial:
        chosen = trial.run("chosen").plan.coordinator
        times = {site: [] for site in trial.federation.sites}
        for _ in range(options.repeats):
            for site, seconds in times.items():
                seconds.append(trial.run(site, coordinator=site).seconds)
    for site, seconds in times.items():
        print(site, *(f"{each:.2f}" for each in seconds))
    best_s = min(map(median, times.values()))
    print(f"{chosen} was chosen, and takes {median(times[chosen]) / best_s:.3f} of the best's time")


def centring(recipe, options):
    with loaded(recipe, options) as trial:
        for _ in range(options.repeats):
            trial.run("centred")
            trial.run("not centred", centre=False)


def main():
    experiments = {f.__name__: f for f in (size, crowd, nodes, slow, coordinators, centring)}
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("experiment", choices=experiments)
    parser.add_argument("-k", type=int, default=32)
    parser.add_argument("--rows", type=float, default=200e3)
    parser.add_argument("--columns", type=float, default=100e3)
    parser.add_argument("--row-length", type=float, default=50)
    parser.add_argument("--popularity", choices=["zipf", "equal"], default="zipf")
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--sites", type=int, default=6)
    parser.add_argument("--unevenness", type=float, default=3)
    parser.add_argument("--threads", type=int, help="of each node")
    parser.add_argument("--no-check", action="store_true", help="for sizes past exact PCA's reach")
    parser.add_argument("--timeline", action="store_true", help="the second site's phases")
    options = parser.parse_args()
    shape = int(options.rows), int(options.columns), options.row_length, options.popularity
    recipe = Recipe(*shape, sites=options.sites, unevenness=options.unevenness)
    experiments[options.experiment](recipe, options)


if __name__ == "__main__":
    main()
