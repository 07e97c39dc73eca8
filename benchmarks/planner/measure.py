"""Runs night.py's cold job and first night on random shapes, and checks their answers."""

import math
import tempfile
from functools import partial

from from_disk import load
from night import option_parser, run_nights

from farspan.config import usable_cores
from farspan.inputs.generate import Recipe
from farspan.kernels.dots import REGISTER_BYTES
from farspan.node.arithmetic import peak_speed
from farspan.sim.federation import Federation
from farspan.sim.wan import Wan

from .runs import Job, Run, Shape

NODES = 3
UNEVENNESS = 2
JOINED_DAYS = True  # the days that no night drops are stored as one, which loads sooner
# For each core. They keep a run under about a minute.
MOST_ENTRIES = 2.5e7
MOST_ROWS = 4e4
MOST_SCORES = 3e6  # rows times k
MOST_LOADINGS = 4e6  # columns times k, at all sites
FEWEST_PICKS = 20  # of an average item
MOST_DRAWS = 10_000


def random_shape(rng):
    def between(least, most):
        return int(float(f"{least * (most / least) ** rng.random():.2g}"))

    cores, crowded = usable_cores(), rng.random() < 0.5
    sites, k = rng.choice([2, 3, 4, 6]), rng.choice([16, 32, 64, 100, 200])
    for _ in range(MOST_DRAWS):
        rows, columns = between(2e4, MOST_ROWS * cores), between(5e3, 1e6)
        length = columns // 100 if crowded else between(30, 200)
        sizes = rows * length / MOST_ENTRIES, rows * k / MOST_SCORES
        size = max(*sizes, columns * k * sites / MOST_LOADINGS) / cores
        if rng.random() < size < 1 and rows * length >= FEWEST_PICKS * columns:
            break
    return Shape(
        policy=rng.choice(["private", "open"]),
        popularity=rng.choice(["zipf", "zipf", "zipf", "equal"]),
        rows=rows,
        first_share=Recipe(rows, columns, 1, sites=sites, unevenness=UNEVENNESS).site_rows(0)
        / rows,
        columns=columns,
        row_length=length,
        k=k,
        sites=sites,
        first_nodes=NODES,
        other_nodes=NODES,
        threads=max(1, rng.choice([math.floor, math.ceil])(cores / (NODES * sites))),
        shared_cores=cores,
        speed=peak_speed(0.2),
        vector_bytes=REGISTER_BYTES,
        memory_gib=rng.choice([0.6, 3.0, 3.0]),
        disk_gb_s=0.0,
        mbit_s=rng.choice([0.0, 50.0, 50.0]),
    )


def measure(shape, seed, busy):
    """The run, and what was wrong with its answers."""
    words = (
        f"--policy {shape.policy} --popularity {shape.popularity} --rows {shape.rows} "
        f"--columns {shape.columns} --row-length {shape.row_length} -k {shape.k} "
        f"--sites {shape.sites} --unevenness {UNEVENNESS} --seed {seed} "
        "--check 16 --check-steps 1 1"
    )
    settings = {
        "wan": Wan(mbit_s=shape.mbit_s) if shape.mbit_s else None,
        "policy": shape.policy,
        "threads": shape.threads,
        "memory_bytes": int(shape.memory_gib * 2**30),
        "rehearsal_seed": seed,
    }
    with (
        tempfile.TemporaryDirectory(prefix="farspan-plan-") as folder,
        Federation(folder, shape.sites, **settings) as federation,
    ):
        options = option_parser().parse_args(words.split())
        records = list(run_nights(federation, options, load=partial(load, JOINED_DAYS)))
    shape = shape._replace(disk_gb_s=(records[0]["planned_disk_bytes_per_s"] or 0) / 1e9)
    jobs = (job_of(record, busy) for record in records)
    return Run(shape, *jobs), [fault for record in records for fault in record["faults"]]


def job_of(record, busy):
    job = Job(*(record[name] for name in Job._fields))
    if record["kernels_compiled"]:
        return job._replace(cpu_s=0, loop_s=0, wall_s=0)
    return job._replace(wall_s=0) if busy else job
