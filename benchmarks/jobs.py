"""Compares a dry run and the plan's choices with real jobs on six simulated sites.

python benchmarks/jobs.py [--columns N] [--k K] [--slow-links] [--slow-cpu] [--coordinators]
"""

import argparse
import tempfile
import time

from farspan.client.site import Client
from farspan.inputs.generate import Recipe, chunks
from farspan.jobs.api import JobRequest
from farspan.rows.batch import Batch
from farspan.sim.federation import Federation
from farspan.specs import ModelSpec


def load(federation: Federation, recipe: Recipe, k: int) -> Client:
    home = Client(federation.connect(federation.sites[0]))
    home.rows.create_dataset("d", columns=recipe.columns)
    home.jobs.create_model(ModelSpec(name="m", dataset="d", k=k))
    home.jobs.wait_declared("m")
    for number, site in enumerate(federation.sites):
        for first, matrix in chunks(recipe, number):
            batch = Batch.from_matrix(range(first, first + matrix.shape[0]), matrix)
            Client(federation.connect(site)).rows.put("d", f"b{first}", batch)
    return home


def dry_run(home: Client) -> None:
    guess = home.jobs.plan(JobRequest(model="m"))
    print(
        f"modelled {guess.coordinator:8}{guess.seconds:6.2f} s (links {guess.link_seconds:.2f}, "
        f"compute {guess.compute_seconds:.2f}), {guess.rounds} rounds, "
        f"{guess.wan_bytes / 1e6:.1f} MB"
    )


def run(
    federation: Federation, home: Client, coordinator: str | None, late_plan: bool
) -> list[str]:
    """Print one job's figures, and return its version's digests."""
    cutoff_us = time.time_ns() // 1000 if late_plan else None
    request = JobRequest(model="m", parent="none", coordinator=coordinator, cutoff_us=cutoff_us)
    status = home.jobs.wait(home.jobs.submit(request).job)
    manifests = [
        Client(federation.connect(site)).model("m", status.version).manifest
        for site in federation.sites
    ]
    engine_s = max(sum(t.wall_s for ts in m.timeline.values() for t in ts) for m in manifests)
    print(
        f"{'forced' if coordinator else 'chosen'} {status.plan.coordinator:10}"
        f"{status.seconds:6.2f} s, {status.seconds - engine_s:.2f} s outside the engine, "
        f"{manifests[0].solution.rounds} rounds, {status.wan_bytes / 1e6:.1f} MB, "
        f"shares {list(status.plan.shares.values())}",
        flush=True,
    )
    return manifests[0].digests


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--rows", type=int, default=60_000)
    parser.add_argument("--columns", type=int, default=40_000)
    parser.add_argument("--k", type=int, default=64)
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--slow-links", action="store_true", help="one site at 10 Mbit/s")
    parser.add_argument("--slow-cpu", action="store_true", help="one site at a third")
    parser.add_argument("--coordinators", action="store_true", help="also force each in turn")
    parser.add_argument("--late-plan", action="store_true", help="plan from fresh reports")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as folder, Federation(folder, policy="open") as federation:
        home = load(federation, Recipe(rows=options.rows, columns=options.columns), options.k)
        if options.slow_links:
            federation.slow(federation.sites[2], mbit_s=10)
        if options.slow_cpu:
            federation.slow_cpu(federation.sites[2], share=1 / 3)
        dry_run(home)
        turns = [None, *federation.sites] if options.coordinators else [None]
        first, *others = [
            run(federation, home, turn, options.late_plan) for turn in turns * options.repeats
        ]
        dry_run(home)
        if any(digests != first for digests in others):
            raise SystemExit("the jobs' results differ")


if __name__ == "__main__":
    main()
