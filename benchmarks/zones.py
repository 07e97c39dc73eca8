"""Measures what the loss of the leader's zone, or of two disks, costs a job and a loader.

python benchmarks/zones.py [--copies 3] [--rows N] [--columns N] [--k K] [--repeats N]

The site has six nodes in three zones, or with three copies five nodes without zones. The nodes stay
away until the job has ended. A loader asks for a receipt ten times a second throughout.
"""

import argparse
import itertools
import tempfile
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from functools import partial

from failover import Run, run
from jobs import load

from farspan.client.site import Client
from farspan.inputs.generate import Recipe
from farspan.jobs.api import JobRequest
from farspan.node.status_api import SiteStatus
from farspan.rows.batch import Batch
from farspan.sim.federation import Federation
from farspan.specs import SolverSettings

SLACK_S = 15.0
NUMBERS = itertools.count()


def longest_receipt_s(federation: Federation, ended: threading.Event) -> float:
    longest_s = 0.0
    with Client(federation.profile("a")) as client:
        while not ended.wait(0.1):
            number, start_s = next(NUMBERS), time.monotonic()
            client.rows.put("other", f"b{number}", Batch([number], [0, 1], [0], [1.0]))
            longest_s = max(longest_s, time.monotonic() - start_s)
    return longest_s


def victims(federation: Federation) -> list[str]:
    leader = federation.leader("a")
    zones = [zone for zone, nodes in federation.zones("a").items() if leader in nodes]
    return zones or [leader, next(node for node in federation.nodes("a") if node != leader)]


def wait_healthy(federation: Federation) -> None:
    federation.wait_ready()
    while federation.connect("a").call("GET", "/v1/status", SiteStatus).survival.short_of_copies:
        time.sleep(0.5)


def rest_s(each: Run) -> float:
    """From the moment of the fault to the end. What came before it would only add noise."""
    return each.seconds - each.lost_at_s


def measure(federation: Federation, request: JobRequest, repeats: int) -> None:
    late = run(federation, request).rounds - 1
    runs = sorted((run(federation, request, lambda: None, late) for _ in range(3)), key=rest_s)
    whole = runs[1]
    print(f"no loss: {[round(each.seconds, 1) for each in runs]} s, ", end="")
    print(f"{whole.rounds} rounds of {whole.round_s:.1f} s")
    print(f"allowed: {whole.round_s + SLACK_S:.1f} s later")
    faults = {
        "killed": (federation.kill, federation.start),
        "paused": (federation.pause, federation.resume),
        "cut off": (federation.isolate, partial(federation.isolate, isolated=False)),
        "wiped": (federation.wipe, lambda *_: None),
    }
    for _, (name, (strike, undo)) in itertools.product(range(repeats), faults.items()):
        wait_healthy(federation)
        names, ended = victims(federation), threading.Event()
        with ThreadPoolExecutor(1) as pool:
            loader = pool.submit(longest_receipt_s, federation, ended)
            try:
                hit = run(
                    federation,
                    request,
                    lambda: [strike("a", each) for each in names],  # noqa: B023
                    late,
                )
            finally:
                ended.set()
        for each in names:
            undo("a", each)
        print(
            f"{name:8}{rest_s(hit) - rest_s(whole):5.1f} s later, "
            f"{'same' if hit.digests == whole.digests else 'OTHER'} bits; "
            f"slowest receipt {loader.result():.1f} s",
            flush=True,
        )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--copies", type=int, default=2, choices=[2, 3])
    parser.add_argument("--rows", type=int, default=200_000)
    parser.add_argument("--columns", type=int, default=20_000)
    parser.add_argument("--k", type=int, default=50)
    parser.add_argument("--rounds", type=int, default=8, help="the fault comes in the last but one")
    parser.add_argument("--repeats", type=int, default=3)
    options = parser.parse_args()
    nodes, zones = (6, 3) if options.copies == 2 else (5, None)
    settings = {"zones": zones, "copies": options.copies, "policy": "open", "threads": 1}
    with (
        tempfile.TemporaryDirectory() as folder,
        Federation(folder, ["a", "b"], {"a": nodes, "b": 3}, **settings) as federation,
    ):
        home = load(federation, Recipe(options.rows, options.columns, sites=2), options.k)
        home.rows.create_dataset("other", columns=1)
        solver = SolverSettings(rounds=options.rounds)
        request = JobRequest(model="m", settings=solver, parent="none", coordinator="a")
        measure(federation, request, options.repeats)


if __name__ == "__main__":
    main()
