"""Nights with more and more changed rows, and one with a new trend, on real processes.

    python benchmarks/lasting.py [--rows 2e5] [--columns 2e5] [-k 16] [--changed 0.02 0.2]

The rows are binary Zipf at 1% fill, and the shares are counted from the cold job's rows. Each line
has a job's seconds, all nodes' CPU seconds, its bits per entry, the bytes sent inside the sites,
and by how much it misses the variance of a cold, open job. A restart makes nodes lay out all rows.
"""

import argparse
import tempfile
from dataclasses import replace
from functools import partial

import numpy as np
import scipy.sparse as sp
from prometheus_client.parser import text_string_to_metric_families

from farspan import Client
from farspan.config import usable_cores
from farspan.inputs.generate import Recipe, matrix
from farspan.jobs.api import JobRequest
from farspan.rows.batch import Batch
from farspan.sim.federation import Federation
from farspan.sim.inprocess import fit
from farspan.specs import ModelSpec, SolverSettings

NAME, NODES, BATCH_ENTRIES = "benchmark", 3, 12_000_000
TREND_ITEMS, TREND_STRENGTH = 600, 2  # times the kth variance
METRICS = "process_cpu_seconds_total", "farspan_rpc_sent_bytes_total"


class Rows:
    """The sites' rows, of which it keeps a copy."""

    def __init__(self, clients, recipe):
        self._clients, self._recipe, self._loads = clients, recipe, 0
        self.matrices = [sp.csr_array((0, recipe.columns), dtype=np.float32) for _ in clients]

    def replace(self, share):
        """The first rows of each site."""
        recipe = replace(self._recipe, rows=99 * self._recipe.rows)
        for site in range(recipe.sites):
            first = self._loads * (count := self._recipe.site_rows(site))
            self._put(site, matrix(recipe, site, first, first + int(share * count)))
        self._loads += 1

    def add_trend(self, variance):
        """The first rows of each site get some of the rarest items."""
        picks = sum(np.bincount(x.indices, minlength=x.shape[1]) for x in self.matrices)
        trend = sp.csr_array((picks.argsort().argsort() < TREND_ITEMS)[None], dtype=np.float32)
        for site, own in enumerate(self.matrices):
            count = round(own.shape[0] * variance / TREND_ITEMS)
            self._put(site, own[:count].maximum(trend[np.zeros(count, int)]))
        self._loads += 1

    def best_variances(self, k):
        """Those of a cold, open job in this process."""
        return fit(self.matrices, k, threads=usable_cores()).solution.explained_variance

    def _put(self, site, rows):
        step = int(BATCH_ENTRIES / self._recipe.row_length)
        for start in range(0, rows.shape[0], step):
            keys = np.arange(start, min(rows.shape[0], start + step))
            batch = Batch.from_matrix(keys, rows[keys])
            self._clients[site].rows.put(NAME, f"{self._loads}-{start}", batch)
        self.matrices[site] = sp.vstack([rows, self.matrices[site][rows.shape[0] :]], "csr")


def spent(federation):
    """The sums of `METRICS` over all nodes."""
    totals = dict.fromkeys(METRICS, 0)
    for site in federation.sites:
        for node in federation.nodes(site):
            address = federation.address(site, node)
            text = federation.connect(site).request("GET", "/metrics", address=address).body
            for family in text_string_to_metric_families(text.decode()):
                for sample in (each for each in family.samples if each.name in totals):
                    totals[sample.name] += sample.value
    return np.array(list(totals.values()))


def run(federation, client, rows, label, parent):
    before, settings = spent(federation), SolverSettings(max_privacy_cost=1)
    job = client.jobs.submit(JobRequest(model=NAME, settings=settings, parent=parent)).job
    status = client.jobs.wait(job)
    cpu_s, sent_bytes = spent(federation) - before
    manifest = client.versions.open(NAME, status.version).manifest
    found = manifest.solution
    bits = 8 * status.wan_bytes / ((len(rows.matrices) - 1) * found.columns * found.k)
    best = rows.best_variances(found.k)
    print(
        f"{label:14}{status.seconds:6.1f} s{cpu_s:6.0f} CPU s{bits:6.1f} bits"
        f"{sent_bytes / 1e6:6.0f} MB; missed {1 - sum(found.explained_variance) / sum(best):.3%},",
        f"privacy cost {found.quality.privacy_cost or 0:.3%}, {manifest.digests[0][:8]}",
        flush=True,
    )
    return manifest


def main():
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("--rows", type=float, default=2e5)
    parser.add_argument("--columns", type=float, default=2e5)
    parser.add_argument("--sites", type=int, default=3)
    parser.add_argument("-k", type=int, default=16)
    parser.add_argument("--changed", type=float, nargs="+", default=[0, 0.002, 0.02, 0.2])
    parser.add_argument("--policy", choices=["open", "private"], default="private")
    options = parser.parse_args()
    shape = int(options.rows), int(options.columns), options.columns / 100
    recipe = Recipe(*shape, sites=options.sites, unevenness=1, values="binary")
    settings = {"policy": options.policy, "memory_bytes": 3 * 2**30}
    with (
        tempfile.TemporaryDirectory() as folder,
        Federation(folder, options.sites, NODES, keep_versions=99, **settings) as federation,
    ):
        clients = [Client(federation.connect(site)) for site in federation.sites]
        clients[0].rows.create_dataset(NAME, columns=recipe.columns)
        clients[0].jobs.create_model(ModelSpec(name=NAME, dataset=NAME, k=options.k))
        clients[0].jobs.wait_declared(NAME)
        rows = Rows(clients, recipe)
        job = partial(run, federation, clients[0], rows)
        rows.replace(1)
        first = job("cold", "none")
        for share in options.changed:
            rows.replace(share)
            job(f"{share:.1%} changed", first.version)
        for site in federation.sites:
            federation.restart(site)
        federation.wait_ready()
        last = job("restarted", first.version)
        rows.add_trend(TREND_STRENGTH * last.solution.explained_variance[-1])
        job("a new trend", last.version)


if __name__ == "__main__":
    main()
