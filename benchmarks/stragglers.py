"""Measures what a cut between two workers, a disk that hangs, and a slow node each cost a job.

    python benchmarks/stragglers.py [--rows N] [--columns N] [--k K] [--nodes N] [FAULT ...]

Each fault strikes the largest site in round 1, and lasts until the job has ended.
"""

import argparse
import statistics
import tempfile

from failover import victim
from jobs import load

from farspan.client.site import Client
from farspan.failpoints import Trap
from farspan.inputs.generate import Recipe
from farspan.jobs.api import JobRequest
from farspan.sim.federation import Federation
from farspan.specs import SolverSettings

HANG = dict.fromkeys(
    ("disk.before_write", "sitelog.before_write"), Trap("sleep", times=None, sleep_s=3600)
)


def cut(federation, site):
    worker = victim(federation, site, "follower")
    other = next(n for n in federation.nodes(site) if n not in (worker, federation.leader(site)))
    federation.part(site, worker, other)


FAULTS = {
    "cut": cut,
    "disk": lambda f, site: f.arm(site, victim(f, site, "follower"), HANG),
    "leader-disk": lambda f, site: f.arm(site, victim(f, site, "leader"), HANG),
    "slow": lambda f, site: f.slow_cpu(site, victim(f, site, "follower"), 1 / 3),
    "slow-leader": lambda f, site: f.slow_cpu(site, victim(f, site, "leader"), 1 / 3),
}


def run(federation, fault=None):
    """The job's seconds, its blocks' digests, and why its attempts at the largest site ended."""
    site, troubles = federation.sites[0], {}
    watcher = Client(federation.connect(federation.sites[-1]))
    faults = [fault] if fault else []

    def watch(status):
        if faults and status.progress and status.progress.round:
            faults.pop()(federation, site)

    settings = SolverSettings(max_privacy_cost=1)
    job = watcher.jobs.submit(JobRequest(model="m", parent="none", settings=settings)).job
    status = watcher.jobs.wait(job, on_status=watch)
    for node in federation.nodes(site):
        for line in federation.log_file(site, node).read_text().splitlines():
            troubles[line.partition(f"{job} resumes: ")[2].partition('"')[0]] = None
    digests = watcher.versions.open("m", status.version).manifest.digests
    return status.seconds, digests, list(filter(None, troubles))


def main():
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("faults", nargs="*", default=list(FAULTS), help=", ".join(FAULTS))
    parser.add_argument("--rows", type=int, default=300_000)
    parser.add_argument("--columns", type=int, default=100_000)
    parser.add_argument("--k", type=int, default=100)
    parser.add_argument("--nodes", type=int, default=3)
    parser.add_argument("--policy", default="open")
    options = parser.parse_args()
    settings = {"nodes": options.nodes, "policy": options.policy, "threads": 1}
    with tempfile.TemporaryDirectory() as folder, Federation(folder, 2, **settings) as federation:
        load(federation, Recipe(options.rows, options.columns, sites=2), options.k)
        usual = [run(federation) for _ in range(3)]
        usual_s = statistics.median(seconds for seconds, _, _ in usual)
        print("no fault:", [(round(seconds, 1), troubles) for seconds, _, troubles in usual])
        for name in options.faults:
            seconds, digests, troubles = run(federation, FAULTS[name])
            bits = "same" if digests == usual[0][1] else "OTHER"
            print(f"{name}: {seconds - usual_s:+.1f} s, {bits} bits; {troubles}", flush=True)
            federation.kill(federation.sites[0])
            federation.start(federation.sites[0])
            for node in federation.nodes(federation.sites[0]):
                federation.isolate(federation.sites[0], node, False)
            federation.wait_ready()


if __name__ == "__main__":
    main()
