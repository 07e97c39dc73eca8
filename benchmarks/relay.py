"""Times one job on a simulated federation while each link in turn is cut or thin.

    python benchmarks/relay.py [--links 15] [--columns 50000] [--thin 1] [--uplink]

Each link fails once before the submission and once during the job, after a usual run.
Every run must give the usual run's bits, and a meter no lower than the links' count.
"""

import argparse
import itertools
import os
import random
import statistics
import sys
import tempfile
import time

from border import load, settled_bytes

from farspan import Client
from farspan.jobs.api import JobRequest
from farspan.sim.federation import Federation
from farspan.sim.wan import Wan

TARGET = 1.5
QUIET_S = 0.7


def parse_options():
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("-k", type=int, default=64)
    parser.add_argument("--rows", type=int, default=30_000, help="at each site")
    parser.add_argument("--columns", type=int, default=50_000)
    parser.add_argument("--sites", type=int, default=6)
    parser.add_argument("--links", type=int, default=15)
    parser.add_argument("--mbit", type=float, default=50)
    parser.add_argument("--thin", type=float, help="slow the link to these Mbit/s, and do not cut")
    parser.add_argument("--uplink", action="store_true")
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--folder", help="keep the nodes' disks and logs here")
    return parser.parse_args()


def run(federation, jobs, fail=None, after_s=0.0):
    """Returns the job's seconds, the links' bytes, the meter's bytes and the result's digests."""
    before = settled_bytes(federation, QUIET_S)
    if fail and not after_s:
        fail()
    started_s = time.monotonic()
    job = jobs.submit(JobRequest(model="m", parent="none")).job
    if after_s:
        time.sleep(max(0.0, started_s + after_s - time.monotonic()))
        fail()
    status = jobs.wait(job, linger_s=120)
    carried = (settled_bytes(federation, QUIET_S) - before).total()
    federation.heal()
    with Client(federation.connect(federation.sites[0])).model("m", status.version) as model:
        return status.seconds, carried, status.wan_bytes, model.manifest.digests


def main():
    options = parse_options()
    wan, rng = Wan(mbit_s=options.mbit, uplink=options.uplink), random.Random(options.seed)
    with (
        tempfile.TemporaryDirectory() as folder,
        Federation(options.folder or folder, options.sites, wan=wan, policy="open") as federation,
    ):
        jobs = load(federation, options)
        digests, usuals_s, faulty_s, right = run(federation, jobs)[3], [], [], True
        pairs = list(itertools.combinations(federation.sites, 2))
        for pair in rng.sample(pairs, min(options.links, len(pairs))):

            def fail(pair=pair):
                federation.slow(*pair, options.thin) if options.thin else federation.cut(*pair)

            def forget_faults(pair=pair):
                """A gateway leaves a bad link alone for a while, so give both ends new ones."""
                for site in pair:
                    federation.restart(site, federation.leader(site))
                federation.wait_ready()
                jobs.plan(JobRequest(model="m"))

            usual_s, usual_bytes, *_ = run(federation, jobs)
            usuals_s.append(usual_s)
            line = f"{'-'.join(pair):20} usual {usual_s:5.1f} s"
            for after_s in (0.0, usual_s * rng.uniform(0.2, 0.8)):
                seconds, carried, metered, found = run(federation, jobs, fail, after_s)
                faulty_s.append(seconds)
                right &= found == digests and metered >= carried
                line += "" if found == digests else " | OTHER BITS"
                line += (
                    f" | at {after_s:4.1f} s: {seconds:4.1f} s, "
                    f"bytes {carried / usual_bytes:.2f}x, meter {metered / carried - 1:+.2%}"
                )
                forget_faults()
            print(f"{line} | load {os.getloadavg()[0]:.0f}", flush=True)
    ratios = [seconds / statistics.median(usuals_s) for seconds in faulty_s]
    print("against the median usual run:", end=" ")
    print(f"median {statistics.median(ratios):.2f}x, worst {max(ratios):.2f}x, right: {right}")
    sys.exit(0 if right and max(ratios) <= TARGET else 1)


if __name__ == "__main__":
    main()
