"""Checks the border on a simulated federation: the meter, how full links get, and the byte cap.

    python benchmarks/border.py [--method textbook --rounds 1] [--faults 20] [--uplink]

One job runs without faults. With --faults, the same job is then submitted again and again, with a
cap near what it took, while gateways are killed, paused and isolated and links are cut.
"""

import argparse
import random
import sys
import tempfile
import time
from collections import Counter

from farspan.client.audit import AuditClient
from farspan.client.jobs import JobsClient
from farspan.client.rows import RowsClient
from farspan.errors import Refused, Unavailable
from farspan.inputs.generate import Recipe, matrix
from farspan.jobs.api import JobRequest
from farspan.rows.batch import Batch
from farspan.sim.federation import Federation
from farspan.sim.wan import Wan
from farspan.specs import ModelSpec, SolverSettings

SAMPLE_S = 0.25
WINDOW_SAMPLES = 8
SETTLE_S = 3.0
FAULTS = ("kill", "pause", "isolate", "cut", "cut one way")


def parse_options():
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("-k", type=int, default=64)
    parser.add_argument("--rows", type=int, default=30_000, help="at each site")
    parser.add_argument("--columns", type=int, default=50_000)
    parser.add_argument("--method", choices=["fast", "float32", "textbook"], default="fast")
    parser.add_argument("--rounds", type=int)
    parser.add_argument("--loss", type=float, default=1e-3, help="lower outruns the estimate")
    parser.add_argument("--uplink", action="store_true")
    parser.add_argument("--faults", type=int, default=0)
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--folder", help="keep the nodes' disks and logs here")
    return parser.parse_args()


def load(federation, options):
    recipe = Recipe(options.rows, options.columns, 50, "equal", seed=options.seed)
    home = federation.connect(federation.sites[0])
    RowsClient(home).create_dataset("d", columns=options.columns)
    jobs = JobsClient(home)
    jobs.create_model(ModelSpec(name="m", dataset="d", k=options.k))
    jobs.wait_declared("m")
    for index, site in enumerate(federation.sites):
        rows = matrix(recipe, index)
        batch = Batch.from_matrix([str(row) for row in range(rows.shape[0])], rows)
        RowsClient(federation.connect(site)).put("d", "all", batch)
    return jobs


def settled_bytes(federation, quiet_s=SETTLE_S):
    before = None
    while before != (now := federation.link_bytes()):
        before = now
        time.sleep(quiet_s)
    return Counter(now)


def run_clean(federation, jobs, request, wan):
    """Returns the bytes that the links carried, and whether the meter agreed."""
    before, since_us = settled_bytes(federation), time.time_ns() // 1000
    job, samples = jobs.submit(request).job, []
    while not (status := jobs.status(job, SAMPLE_S)).final:
        samples.append((time.monotonic(), federation.link_bytes()))
    carried = (settled_bytes(federation) - before).total()
    peaks = Counter()
    for (start, first), (stop, last) in zip(samples, samples[WINDOW_SAMPLES:], strict=False):
        rates = Counter()
        for pair in last:
            rates[pair[0] if wan.uplink else pair] += (last[pair] - first[pair]) / (stop - start)
        peaks |= rates
    busiest = [f"{8 * rate / 1e6:.1f}" for _, rate in peaks.most_common(10)]
    metered = jobs.wait(job).wan_bytes
    print(f"{status.seconds:.1f} s; links {carried:,} bytes, meter {metered:,}", end=" ")
    print(f"({metered / carried - 1:+.3%})")
    print(f"busiest links over {SAMPLE_S * WINDOW_SAMPLES:g} s, Mbit/s: {' '.join(busiest)}")
    kinds = Counter()
    for site in federation.sites:
        for line in AuditClient(federation.connect(site)).crossings(since_us=since_us):
            kinds[line.kind] += line.bytes if line.direction == "out" else 0
    print(f"ledgers {kinds.total():,}:", ", ".join(f"{k} {n:,}" for k, n in kinds.most_common()))
    return carried, abs(metered / carried - 1) <= 0.02


def strike(federation, rng):
    """One fault at a random site's gateway, undone after a few seconds."""
    site, fault, seconds = rng.choice(federation.sites), rng.choice(FAULTS), rng.uniform(1, 6)
    node = federation.leader(site)
    do, undo = {
        "kill": (lambda: federation.kill(site, node), lambda: federation.start(site, node)),
        "pause": (lambda: federation.pause(site, node), lambda: federation.resume(site, node)),
        "isolate": (
            lambda: federation.isolate(site, node),
            lambda: federation.isolate(site, node, isolated=False),
        ),
        "cut": (lambda: federation.cut(site), federation.heal),
        "cut one way": (lambda: federation.cut(site, one_way=True), federation.heal),
    }[fault]
    do()
    time.sleep(seconds)
    undo()
    federation.wait_ready(site)
    return fault


def run_faulty(federation, jobs, settings, cap_bytes, rng):
    """Returns how many faults hit, and whether the links stayed under the cap."""
    before, faults = settled_bytes(federation), []
    request = JobRequest(model="m", settings=settings, parent="none", cap_bytes=cap_bytes)
    job = jobs.submit(request).job
    while not (status := jobs.status(job, rng.uniform(0.5, 3))).ended:
        try:
            faults.append(strike(federation, rng))
        except Unavailable as error:
            print(f"no fault this time: {error}")
    while (status := jobs.status(job, 5)).wan_bytes is None:
        time.sleep(SAMPLE_S)
    carried = (settled_bytes(federation) - before).total()
    print(
        f"{status.state} after {len(faults)} faults {dict(Counter(faults))}: links {carried:,}, "
        f"meter {status.wan_bytes / carried - 1:+.2%}, {carried / cap_bytes:.1%} of the cap",
        flush=True,
    )
    return len(faults), carried <= cap_bytes


def main():
    options = parse_options()
    wan, rng = Wan(uplink=options.uplink), random.Random(options.seed)
    settings = SolverSettings(method=options.method, rounds=options.rounds, loss=options.loss)
    with (
        tempfile.TemporaryDirectory() as folder,
        Federation(options.folder or folder, wan=wan, policy="open") as federation,
    ):
        jobs = load(federation, options)
        request = JobRequest(model="m", settings=settings)
        carried, passed = run_clean(federation, jobs, request, wan)
        faults, cap_bytes = 0, carried
        while faults < options.faults:
            try:
                cap = int(cap_bytes * rng.uniform(0.7, 1.2))
                count, within = run_faulty(federation, jobs, settings, cap, rng)
            except Refused:  # at admission: the estimate is above this cap
                cap_bytes *= 1.02
                continue
            faults, passed = faults + count, passed and within
    sys.exit(0 if passed else 1)


if __name__ == "__main__":
    main()
