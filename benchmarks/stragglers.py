"""Measures what a slow node, a disk that hangs, and a cut between two workers each cost a job.

    python benchmarks/stragglers.py [--rows N] [--k K] [--rounds N] [--nodes N] [FAULT ...]

Each fault strikes the largest site in one round, and lasts until the job has ended. It is compared
with the runs without a fault just before and after it, since the machine's load may change.
"""

import argparse
import re
import tempfile
import threading
import time
from functools import partial
from typing import NamedTuple

from failover import victim
from jobs import load

from farspan.client.site import Client
from farspan.failpoints import Trap
from farspan.inputs.generate import Recipe
from farspan.jobs.api import JobRequest
from farspan.sim.federation import Federation
from farspan.specs import SolverSettings

SITE = "a"
HANG = dict.fromkeys(
    ("disk.before_write", "sitelog.before_write"), Trap("sleep", times=None, sleep_s=3600)
)
PACE = 1 / 5
STUTTER_S = 3.0


def cut(federation, node, _ended):
    other = next(n for n in federation.nodes(SITE) if n not in (node, federation.leader(SITE)))
    federation.part(SITE, node, other)


def hang(federation, node, _ended):
    federation.arm(SITE, node, HANG)


def slow(federation, node, _ended):
    federation.slow_cpu(SITE, node, PACE)


def stutter(federation, node, ended):
    while not ended.is_set():
        federation.pause(SITE, node)
        ended.wait(STUTTER_S * (1 - PACE))
        federation.resume(SITE, node)
        ended.wait(STUTTER_S * PACE)


FAULTS = {
    "slow": (slow, "follower"),
    "slow-leader": (slow, "leader"),
    "stutter": (stutter, "follower"),
    "stutter-leader": (stutter, "leader"),
    "cut": (cut, "follower"),
    "disk": (hang, "follower"),
    "leader-disk": (hang, "leader"),
}


class Run(NamedTuple):
    seconds: float
    digests: list[str]
    troubles: list[str]  # why its attempts at the largest site ended
    elections: int

    def __str__(self):
        return f"{self.seconds:.1f} s, {self.elections} elections, {self.troubles}"


def logged(federation, pattern):
    logs = (federation.log_file(SITE, node).read_text() for node in federation.nodes(SITE))
    return [found for log in logs for found in re.findall(pattern, log)]


def run(federation, options, fault=None):
    watcher, ended = Client(federation.connect(federation.sites[-1])), threading.Event()
    strike, role = FAULTS[fault] if fault else (lambda *_: None, "leader")
    node = victim(federation, SITE, role)
    striker = threading.Thread(target=strike, args=(federation, node, ended))
    terms = partial(logged, federation, r"leader: n\d+, term (\d+)")
    earlier_terms = set(terms())

    def watch(status):
        if not striker.ident and status.progress and status.progress.round >= options.in_round:
            striker.start()

    settings = SolverSettings(max_privacy_cost=1, rounds=options.rounds)
    job = watcher.jobs.submit(JobRequest(model="m", parent="none", settings=settings)).job
    try:
        status = watcher.jobs.wait(job, on_status=watch)
    finally:
        ended.set()
    striker.join()
    digests = watcher.versions.open("m", status.version).manifest.digests
    troubles = logged(federation, f'{job} resumes: ([^"]*)')
    return Run(status.seconds, digests, troubles, len(set(terms()) - earlier_terms))


def mend(federation):
    federation.kill(SITE)
    federation.start(SITE)
    for node in federation.nodes(SITE):
        federation.isolate(SITE, node, False)
    federation.wait_ready()
    time.sleep(2)  # until the keepers are settled


def main():
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("faults", nargs="*", default=list(FAULTS), help=", ".join(FAULTS))
    parser.add_argument("--rows", type=int, default=300_000)
    parser.add_argument("--columns", type=int, default=100_000)
    parser.add_argument("--k", type=int, default=100)
    parser.add_argument("--rounds", type=int)
    parser.add_argument("--in-round", type=int, default=1, help="0 strikes as the job starts")
    parser.add_argument("--nodes", type=int, default=3, help="of the largest site")
    parser.add_argument("--policy", default="open")
    options = parser.parse_args()
    nodes, settings = {SITE: options.nodes, "b": 3}, {"policy": options.policy, "threads": 1}
    with (
        tempfile.TemporaryDirectory() as folder,
        Federation(folder, list(nodes), nodes, **settings) as federation,
    ):
        load(federation, Recipe(options.rows, options.columns, sites=2), options.k)
        print("first run:", run(federation, options), flush=True)
        print("no fault:", before := run(federation, options), flush=True)
        for fault in options.faults:
            hit = run(federation, options, fault)
            mend(federation)
            after = run(federation, options)
            usual_s = (before.seconds + after.seconds) / 2
            bits = "same" if hit.digests == before.digests else "OTHER"
            print(f"{fault}: {hit.seconds - usual_s:+.1f} s on {usual_s:.1f}, {bits} bits; {hit}")
            print("no fault:", before := after, flush=True)


if __name__ == "__main__":
    main()
