"""Measures what a large site costs while it is idle, and while Prometheus scrapes every node.

python benchmarks/large_site.py [--nodes 64] [--seconds 60] [--every 15]

The scrapes are spread evenly over each period, as Prometheus spreads them.
"""

import argparse
import os
import re
import statistics
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from farspan.sim.federation import Federation


def cpu_s(federation: Federation) -> dict[str, float]:
    def of(node: str) -> float:
        stat = Path(f"/proc/{federation.state('a', node).pid}/stat").read_text()
        return sum(map(int, stat.rpartition(")")[2].split()[11:13])) / os.sysconf("SC_CLK_TCK")

    return {node: of(node) for node in federation.nodes("a")}


def elections(federation: Federation) -> int:
    logs = (federation.log_file("a", node).read_text() for node in federation.nodes("a"))
    return len({term for log in logs for term in re.findall(r"leader: n\d+, term (\d+)", log)})


def scrape(federation: Federation, node: str) -> float:
    start_s = time.monotonic()
    federation.connect("a").request("GET", "/metrics", address=federation.address("a", node))
    return time.monotonic() - start_s


def watch(federation: Federation, seconds: float, every_s: float | None) -> None:
    nodes, leader = federation.nodes("a"), federation.leader("a")
    terms, before, start_s = elections(federation), cpu_s(federation), time.monotonic()
    scrapes = []
    with ThreadPoolExecutor(len(nodes)) as pool:
        while time.monotonic() < start_s + seconds:
            if every_s:
                scrapes.append(pool.submit(scrape, federation, nodes[len(scrapes) % len(nodes)]))
            time.sleep(every_s / len(nodes) if every_s else 1)
    after, took_s = cpu_s(federation), time.monotonic() - start_s
    shares = {node: (after[node] - before[node]) / took_s for node in nodes}
    slowest = f"; slowest scrape {max(s.result() for s in scrapes):.2f} s" if scrapes else ""
    print(
        f"{'scraped' if every_s else 'idle':8} leader {shares[leader]:.1%} of a core, "
        f"median node {statistics.median(shares.values()):.1%}, all {sum(shares.values()):.0%}; "
        f"{elections(federation) - terms} elections{slowest}",
        flush=True,
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--nodes", type=int, default=64)
    parser.add_argument("--seconds", type=float, default=60)
    parser.add_argument("--every", type=float, default=15, help="seconds between a node's scrapes")
    options = parser.parse_args()
    with (
        tempfile.TemporaryDirectory() as folder,
        Federation(folder, ["a"], options.nodes, None, threads=1) as federation,
    ):
        for node in federation.nodes("a"):  # which opens the connections
            scrape(federation, node)
        watch(federation, options.seconds, None)
        watch(federation, options.seconds, options.every)


if __name__ == "__main__":
    main()
