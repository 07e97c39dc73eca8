"""Fits a cost model to the runs on real machines, and projects the full target from it.

    python benchmarks/cost_model.py

A job is its rounds plus 2.5 passes for the start. In a pass, each node does its share of the sparse
and dense products, and streams all of W in and its part of the loadings out. Each pass also has a
fixed cost, and the links are added on top, as if nothing overlapped. The runs are those of
docs/performance.md.
"""

from typing import NamedTuple

import numpy as np
from scipy.optimize import nnls

SITES, K, WIDTH = 6, 200, 254
LINK_BYTES_PER_S = 6.25e6
DENSE_FLOPS = 60e9
SETUP_S_PER_ENTRY = 8e-8  # assembling, counting and laying out a shard
# Of the sparse kernel on one core. At 8M columns a shard of a 1% filled matrix has only 800 rows.
FILLED_FLOPS, SHORT_ROWS_FLOPS, SMALL_SHARDS_FLOPS = 28e9, 6.4e9, 11e9
SHARD_BYTES_PER_ENTRY = 16  # read in each pass, and about twice that moved while shards are built


class Run(NamedTuple):
    name: str
    rows: float
    columns: float
    entries: float
    nodes: int
    threads: int
    sparse_flops: float
    rounds: int
    bits: float
    seconds: float = np.nan


RUNS = [
    Run("1% filled, 18 nodes", 2e6, 1e5, 2.02e9, 18, 1, FILLED_FLOPS, 4, 28.3, 85.2),
    Run("1% filled, 36 nodes", 2e6, 1e5, 2.02e9, 36, 1, FILLED_FLOPS, 4, 28.3, 76.2),
    Run("1% filled, 72 nodes", 2e6, 1e5, 2.02e9, 72, 1, FILLED_FLOPS, 4, 28.3, 49.5),
    Run("full shape, Zipf", 40e6, 8e6, 3.77e9, 46, 4, SHORT_ROWS_FLOPS, 3, 13.6, 436.8),
    Run("full shape, equal", 40e6, 8e6, 4.08e9, 46, 4, SHORT_ROWS_FLOPS, 6, 50.9, 983.0),
]
TARGET = Run("target", 40e6, 8e6, 3.2e12, 384, 8, SMALL_SHARDS_FLOPS, 4, 28.3)


def passes(run):
    return run.rounds + 2.5


def terms(run):
    """For one thread: seconds of arithmetic, and billions of values streamed. Then the passes."""
    cores = run.nodes * run.threads
    sparse_s = 4 * run.entries * WIDTH / run.sparse_flops
    dense_s = 12 * (run.rows + SITES * run.columns) * WIDTH**2 / DENSE_FLOPS
    streamed = run.columns * WIDTH / run.threads
    work_s = passes(run) * (sparse_s + dense_s) + SETUP_S_PER_ENTRY * run.entries
    return np.array([work_s / cores, passes(run) * streamed / 1e9, passes(run)])


def waits_s(run, uplink=False):
    link_bytes = run.bits * run.columns * K / 8 / SITES
    return link_bytes * (SITES - 1 if uplink else 1) / LINK_BYTES_PER_S


def fit(runs):
    """The weights of the terms that minimise the relative errors."""
    return nnls(
        np.array([terms(run) / run.seconds for run in runs]),
        np.array([1 - waits_s(run) / run.seconds for run in runs]),
    )[0]


def main():
    weights = fit(RUNS)
    print("weights:", weights.round(2))
    for run in RUNS:
        others = [other for other in RUNS if other is not run]
        held_out_s = terms(run) @ fit(others) + waits_s(run)
        print(
            f"{run.name:22} took {run.seconds:5.0f} s; modelled without it {held_out_s:5.0f} s "
            f"({held_out_s / run.seconds - 1:+.0%})"
        )
    node_bytes = SHARD_BYTES_PER_ENTRY * TARGET.entries / TARGET.nodes
    for name, disk_bytes_per_s in (
        ("memory", np.inf),
        ("5 GB/s disks", 5e9),
        ("2 GB/s disks", 2e9),
    ):
        work_s = terms(TARGET) @ weights + (passes(TARGET) + 2) * node_bytes / disk_bytes_per_s
        pair, uplink = ((work_s + waits_s(TARGET, shared)) / 60 for shared in (False, True))
        print(f"target from {name}: {pair:.0f} min with a cap per pair, {uplink:.0f} per uplink")


if __name__ == "__main__":
    main()
