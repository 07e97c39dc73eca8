"""Times the site log in real node processes: failover, idle CPU, and calm on saturated cores.

    python benchmarks/sitelog.py [--sites 6] [--nodes 3] [--seconds 20]

Run it under `taskset -c 0,1` to see whether a starved machine starts needless elections.
"""

import argparse
import os
import statistics
import subprocess
import sys
import tempfile
import time
from pathlib import Path

from farspan.client.connection import url
from farspan.sim.federation import Federation

FAILOVERS = 8


def cpu_seconds(federation: Federation) -> float:
    ticks = 0
    for site in federation.sites:
        for node in federation.nodes(site):
            stat = Path(f"/proc/{federation.state(site, node).pid}/stat").read_text()
            ticks += sum(map(int, stat.rpartition(")")[2].split()[11:13]))
    return ticks / os.sysconf("SC_CLK_TCK")


def leader_changes(federation: Federation) -> int:
    """How often any node has seen its leader change or go missing."""
    logs = [federation.log_file(s, n) for s in federation.sites for n in federation.nodes(s)]
    return sum(log.read_text().count("leader: ") for log in logs)


def write(federation: Federation, site: str, name: str) -> None:
    federation.connect(site).call(
        "POST", url("revocations"), json={"site": site, "serial": "1" + name.encode().hex()}
    )


def failover_s(federation: Federation, site: str, name: str, planned: bool) -> float:
    """From the leader's end until a write is acknowledged."""
    leader = federation.leader(site)
    began = time.monotonic()
    (federation.stop if planned else federation.kill)(site, leader)
    write(federation, site, name)
    seconds = time.monotonic() - began
    while federation.state(site, leader).pid is not None:
        time.sleep(0.01)
    federation.start(site, leader)
    federation.wait_ready()
    return seconds


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--sites", type=int, default=6)
    parser.add_argument("--nodes", type=int, default=3)
    parser.add_argument("--seconds", type=float, default=20)
    args = parser.parse_args()
    count = args.sites * args.nodes
    with (
        tempfile.TemporaryDirectory() as folder,
        Federation(folder, args.sites, args.nodes, wan=None) as federation,
    ):
        site = federation.sites[0]
        time.sleep(3)
        before = cpu_seconds(federation)
        time.sleep(5)
        print(f"idle: {(cpu_seconds(federation) - before) / 5 / count:.2%} of a core a node")

        for planned in (False, True):
            times = [
                failover_s(federation, site, f"{planned}{i}", planned) for i in range(FAILOVERS)
            ]
            print(
                f"next write after the leader is {'stopped' if planned else 'killed'}: "
                f"median {statistics.median(times):.2f} s, worst {max(times):.2f} s"
            )

        before = leader_changes(federation)
        hogs = [subprocess.Popen([sys.executable, "-c", "while True: pass"]) for _ in range(count)]
        try:
            writes, end = 0, time.monotonic() + args.seconds
            while time.monotonic() < end:
                writes += 1
                write(federation, federation.sites[writes % args.sites], str(writes))
        finally:
            for hog in hogs:
                hog.kill()
                hog.wait()
        print(
            f"beside {count} busy processes on {len(os.sched_getaffinity(0))} cores: "
            f"{writes} writes, {leader_changes(federation) - before} changes of leader"
        )


if __name__ == "__main__":
    main()
