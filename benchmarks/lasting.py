"""Nights that patch the last job's tiles, against one after a restart, on real processes.

    python benchmarks/lasting.py [--rows 2e5] [--columns 2e5] [-k 16] [--changed 0.02 0.2]

The rows are binary Zipf at 1% fill. Each line has a job's seconds, all nodes' CPU seconds, the
bytes that they sent inside their sites, and the threads' busy seconds in each phase.
"""

import argparse
import tempfile
from dataclasses import replace

import numpy as np
from prometheus_client.parser import text_string_to_metric_families

from farspan import Client
from farspan.inputs.generate import Recipe, matrix
from farspan.jobs.api import JobRequest
from farspan.rows.batch import Batch
from farspan.sim.federation import Federation
from farspan.specs import ModelSpec, SolverSettings

NAME, NODES, BATCH_ENTRIES = "benchmark", 3, 12_000_000
METRICS = "process_cpu_seconds_total", "farspan_rpc_sent_bytes_total"


def load(clients, recipe, seed, share):
    """Replace the first rows of each site."""
    for site, client in enumerate(clients):
        count, step = int(share * recipe.site_rows(site)), int(BATCH_ENTRIES / recipe.row_length)
        for start in range(0, count, step):
            keys = np.arange(start, min(count, start + step))
            first = seed * recipe.site_rows(site) + start
            rows = matrix(replace(recipe, rows=99 * recipe.rows), site, first, first + len(keys))
            client.rows.put(NAME, f"{seed}-{start}", Batch.from_matrix(keys, rows))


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


def run(federation, client, label, **request):
    before, settings = spent(federation), SolverSettings(rounds=1, max_privacy_cost=1)
    job = client.jobs.submit(JobRequest(model=NAME, settings=settings, **request)).job
    status = client.jobs.wait(job)
    cpu_s, sent_bytes = spent(federation) - before
    manifest = client.versions.open(NAME, status.version).manifest
    phases = {}
    for phase in (phase for timeline in manifest.timeline.values() for phase in timeline):
        phases[phase.name] = phases.get(phase.name, 0) + NODES * phase.compute_s
    print(
        f"{label:14}{status.seconds:6.1f} s{cpu_s:7.1f} CPU s{sent_bytes / 1e6:7.0f} MB ",
        manifest.digests[0][:8],
        ", ".join(f"{name} {seconds:.1f}" for name, seconds in phases.items()),
        flush=True,
    )
    return manifest


def main():
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("--rows", type=float, default=2e5)
    parser.add_argument("--columns", type=float, default=2e5)
    parser.add_argument("-k", type=int, default=16)
    parser.add_argument("--changed", type=float, nargs="+", default=[0, 0.002, 0.2, 0.02])
    parser.add_argument("--policy", choices=["open", "private"], default="private")
    options = parser.parse_args()
    shape = int(options.rows), int(options.columns), options.columns / 100
    recipe = Recipe(*shape, sites=2, unevenness=1, values="binary")
    settings = {"policy": options.policy, "threads": 1, "memory_bytes": 3 * 2**30}
    with (
        tempfile.TemporaryDirectory() as folder,
        Federation(folder, 2, NODES, wan=None, keep_versions=99, **settings) as federation,
    ):
        clients = [Client(federation.connect(site)) for site in federation.sites]
        clients[0].rows.create_dataset(NAME, columns=recipe.columns)
        clients[0].jobs.create_model(ModelSpec(name=NAME, dataset=NAME, k=options.k))
        clients[0].jobs.wait_declared(NAME)
        load(clients, recipe, 0, 1)
        first = run(federation, clients[0], "cold", parent="none").version
        for night, share in enumerate(options.changed, 1):
            load(clients, recipe, night, share)
            run(federation, clients[0], f"{share:.1%} changed", parent=first)
        for site in federation.sites:
            federation.restart(site)
        federation.wait_ready()
        run(federation, clients[0], "restarted", parent=first)


if __name__ == "__main__":
    main()
