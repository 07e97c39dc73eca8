"""Times `farspan ingest` of an event file into one site, with the CPU time of loader and nodes.

    python -m benchmarks.loading --folder /tmp/events

The file is made once and kept in the folder, so that other checkouts can load the same one.
"""

import argparse
import json
import os
import resource
import subprocess
import sys
import tempfile
import time
from datetime import UTC, datetime
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

from farspan.client.rows import RowsClient
from farspan.sim.federation import Federation

COLUMNS, LINES_A_USER = 200_000, 40
CASES = {
    "replace": ["--id", "night", "--correct", "--seal", "night"],
    "add": ["--id", "night", "--op", "add"],
    "after an erasure": ["--id", "night", "--correct", "--seal", "night"],
}


def write_events(path: Path, lines: int) -> None:
    """In the order of time, so a user's lines are scattered. A few users and items are busy."""
    random = np.random.default_rng(0)
    users = (lines // LINES_A_USER * random.random(lines) ** 2).astype(np.int64)
    items = (COLUMNS * random.random(lines) ** 3).astype(np.int64)
    names = pa.array([f"user-{number:08}" for number in range(lines // LINES_A_USER)])
    counts = random.geometric(0.6, lines).astype(np.float32)
    pq.write_table(pa.table({"user": names.take(users), "item": items, "count": counts}), path)
    sizes = {"rows": len(np.unique(users)), "entries": len(np.unique(users * COLUMNS + items))}
    path.with_suffix(".json").write_text(json.dumps(sizes))


def nodes_cpu_s(federation: Federation) -> float:
    pids = (federation.state("a", node).pid for node in federation.nodes("a"))
    stats = (Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split() for pid in pids)
    return sum(int(stat[11]) + int(stat[12]) for stat in stats) / os.sysconf("SC_CLK_TCK")


def children_cpu_s() -> float:
    usage = resource.getrusage(resource.RUSAGE_CHILDREN)
    return usage.ru_utime + usage.ru_stime


def measure(federation: Federation, path: Path, case: str) -> str:
    rows, name = RowsClient(federation.connect("a")), case.replace(" ", "-")
    rows.create_dataset(name, COLUMNS, window_days=30)
    if case == "after an erasure":
        rows.erase(name, [f"gone-{number}" for number in range(1000)])
    command = [sys.executable, "-m", "farspan.cli", "ingest", name, str(path), *CASES[case]]
    command += ["--day", str(datetime.now(UTC).date()), "--json"]
    command += ["--profile", str(federation.profile("a"))]
    before = np.array([time.monotonic(), children_cpu_s(), nodes_cpu_s(federation)])
    loaded = json.loads(subprocess.run(command, capture_output=True, check=True).stdout)
    wall_s, own_s, nodes_s = [time.monotonic(), children_cpu_s(), nodes_cpu_s(federation)] - before
    assert json.loads(path.with_suffix(".json").read_text()).items() <= loaded.items(), loaded
    return (
        f"{case}: {wall_s:.2f} s, with {own_s:.2f} CPU s of the loader and {nodes_s:.2f} of nodes"
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--folder", type=Path, required=True)
    parser.add_argument("--lines", type=float, default=4e7)
    options = parser.parse_args()
    path = options.folder / f"events-{int(options.lines)}.parquet"
    if not path.exists():
        options.folder.mkdir(parents=True, exist_ok=True)
        write_events(path, int(options.lines))
    with (
        tempfile.TemporaryDirectory(dir=options.folder) as folder,
        Federation(folder, ["a"], wan=None, threads=2, memory_bytes=2**32) as federation,
    ):
        for case in CASES:
            print(measure(federation, path, case), flush=True)


if __name__ == "__main__":
    main()
