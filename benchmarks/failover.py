"""Measures what the loss of one node costs: a job in mid-course, and receipts.

python benchmarks/failover.py [--rows N] [--columns N] [--k K] [--rounds N] [--repeats N]

The node stays down until the job has ended. "Lost capacity" is what the same node's absence from
the start costs, for the share of the job that was left.
"""

import argparse
import statistics
import tempfile
import time
from collections.abc import Callable
from functools import partial
from typing import NamedTuple

from jobs import load

from farspan.client.site import Client
from farspan.inputs.generate import Recipe
from farspan.jobs.api import JobRequest, JobStatus
from farspan.rows.batch import Batch
from farspan.sim.federation import Federation
from farspan.specs import SolverSettings

SLACK_S = 10.0


class Run(NamedTuple):
    seconds: float
    round_s: float
    rounds: int
    lost_at_s: float
    digests: list[str]


def victim(federation: Federation, site: str, role: str) -> str:
    leader = federation.leader(site)
    return leader if role == "leader" else next(n for n in federation.nodes(site) if n != leader)


def mend(federation: Federation, site: str) -> None:
    federation.restart(site)
    federation.wait_ready()


def run(
    federation: Federation,
    request: JobRequest,
    strike: Callable[[], object] | None = None,
    in_round: int = 0,
) -> Run:
    """The last site, which loses no node, watches the rounds."""
    watcher = Client(federation.connect(federation.sites[-1]))
    lost_at_s, start_s = 0.0, time.monotonic()

    def watch(status: JobStatus) -> None:
        nonlocal lost_at_s
        if strike and not lost_at_s and status.progress and status.progress.round >= in_round:
            strike()
            lost_at_s = time.monotonic() - start_s

    status = watcher.jobs.wait(watcher.jobs.submit(request).job, on_status=watch)
    manifest = watcher.versions.open("m", status.version).manifest
    (timeline,) = manifest.timeline.values()
    round_s = statistics.median(t.wall_s for t in timeline if t.name.startswith("round"))
    return Run(status.seconds, round_s, manifest.solution.rounds, lost_at_s, manifest.digests)


def measure_jobs(federation: Federation, request: JobRequest, repeats: int) -> None:
    run(federation, request)
    runs = sorted(run(federation, request) for _ in range(3))
    whole = runs[1]
    print(f"no loss: {[round(each.seconds, 1) for each in runs]} s, ", end="")
    print(f"{whole.rounds} rounds of {whole.round_s:.1f} s")
    print(f"allowed beyond the lost capacity: {2 * whole.round_s + SLACK_S:.1f} s")
    for site in federation.sites[:-1][:2]:
        federation.kill(site, victim(federation, site, "follower"))
        time.sleep(5)  # until the site counts it as down
        short = run(federation, request)
        mend(federation, site)
        print(f"{site} with a node down throughout: {short.seconds:.1f} s")
        for role in ("leader", "follower"):
            for in_round in (1, whole.rounds - 1) * repeats:
                strike = partial(federation.kill, site, victim(federation, site, role))
                hit = run(federation, request, strike, in_round)
                mend(federation, site)
                left = max(0.0, 1 - hit.lost_at_s / whole.seconds)
                capacity_s = left * max(0.0, short.seconds - whole.seconds)
                print(
                    f"  {role:8} lost in round {in_round}: {hit.seconds:5.1f} s, which is "
                    f"{hit.seconds - whole.seconds - capacity_s:5.1f} s beyond the lost capacity; "
                    f"{'same' if hit.digests == whole.digests else 'OTHER'} bits",
                    flush=True,
                )


def measure_receipts(federation: Federation, repeats: int) -> None:
    site = federation.sites[0]
    for fault in (federation.kill, federation.pause):
        gaps_s = []
        for number in range(5 * repeats):
            rows = Client(federation.profile(site)).rows
            batch = Batch([f"late-{number}"], [0, 1], [0], [1.0])
            rows.put("d", f"before-{fault.__name__}-{number}", batch)
            fault(site, federation.leader(site))
            start_s = time.monotonic()
            rows.put("d", f"after-{fault.__name__}-{number}", batch)
            gaps_s.append(round(time.monotonic() - start_s, 1))
            mend(federation, site)
        print(f"first receipt after the leader's {fault.__name__}: {sorted(gaps_s)} s", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--rows", type=int, default=300_000)
    parser.add_argument("--columns", type=int, default=100_000)
    parser.add_argument("--k", type=int, default=100)
    parser.add_argument("--rounds", type=int, help="fixed; a late loss replays them all")
    parser.add_argument("--sites", type=int, default=3)
    parser.add_argument("--repeats", type=int, default=1)
    options = parser.parse_args()
    with (
        tempfile.TemporaryDirectory() as folder,
        Federation(folder, options.sites, policy="open", threads=1) as federation,
    ):
        load(federation, Recipe(options.rows, options.columns, sites=options.sites), options.k)
        settings, home = SolverSettings(rounds=options.rounds), federation.sites[0]
        request = JobRequest(model="m", settings=settings, parent="none", coordinator=home)
        measure_jobs(federation, request, options.repeats)
        measure_receipts(federation, options.repeats)


if __name__ == "__main__":
    main()
