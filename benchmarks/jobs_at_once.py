"""Measures each node's peak memory while one job runs, and while eight run at once.

python benchmarks/jobs_at_once.py [--budget-mib N] [--rows N] [--columns N] [--k K]

It samples anonymous resident memory, so the libraries do not count.
"""

import argparse
import re
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from jobs import load

from farspan.client.site import Client
from farspan.inputs.generate import Recipe
from farspan.jobs.api import JobRequest
from farspan.sim.federation import Federation
from farspan.specs import ModelSpec, SolverSettings

JOBS = 8  # each of the two sites runs four of its own models at once


def resident_mib(pid: int) -> int:
    status = Path(f"/proc/{pid}/status").read_text()
    return int(re.search(r"RssAnon:\s+(\d+)", status)[1]) // 1024


def measure(federation: Federation, homes: list[Client], count: int) -> None:
    def fit(number: int) -> list[str]:
        home, settings = homes[number % 2], SolverSettings(rounds=2)
        job = home.jobs.submit(JobRequest(model=f"m{number}", parent="none", settings=settings))
        return home.versions.open(f"m{number}", home.jobs.wait(job.job).version).manifest.digests

    nodes = [(site, node) for site in federation.sites for node in federation.nodes(site)]
    pids = {node: federation.state(*node).pid for node in nodes}
    peaks, start_s = dict.fromkeys(nodes, 0), time.monotonic()
    with ThreadPoolExecutor(count) as pool:
        fits = [pool.submit(fit, number) for number in range(count)]
        while not all(each.done() for each in fits):
            peaks = {node: max(peaks[node], resident_mib(pids[node])) for node in nodes}
            time.sleep(0.03)
    leaders = [peaks.pop((site, federation.leader(site))) for site in federation.sites]
    same = len({tuple(each.result()) for each in fits}) == 1
    print(
        f"{count} at once: {time.monotonic() - start_s:.0f} s, {'same' if same else 'OTHER'} bits; "
        f"peak {max(leaders)} MiB at a leader, and {max(peaks.values())} MiB elsewhere",
        flush=True,
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--budget-mib", type=int, default=320)
    parser.add_argument("--rows", type=int, default=80_000)
    parser.add_argument("--columns", type=int, default=100_000)
    parser.add_argument("--k", type=int, default=100)
    options = parser.parse_args()
    settings = {"policy": "open", "threads": 1, "memory_bytes": options.budget_mib * 2**20}
    with (
        tempfile.TemporaryDirectory() as folder,
        Federation(folder, 2, 3, None, **settings) as federation,
    ):
        load(federation, Recipe(options.rows, options.columns, sites=2), options.k)
        homes = [Client(federation.connect(site)) for site in federation.sites]
        for number in range(JOBS):
            homes[number % 2].jobs.create_model(
                ModelSpec(name=f"m{number}", dataset="d", k=options.k)
            )
            homes[number % 2].jobs.wait_declared(f"m{number}")
        for count in (1, JOBS):
            measure(federation, homes, count)


if __name__ == "__main__":
    main()
