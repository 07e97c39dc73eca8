"""The table of measured runs. Each line has a shape, its cold job and its first night."""

from pathlib import Path
from typing import NamedTuple

import msgspec

RUNS_FILE = Path(__file__).with_name("runs.txt")


class Shape(NamedTuple):
    """The rows, the model and the machines. The first site is the largest."""

    policy: str
    popularity: str
    rows: int  # of all sites
    first_share: float  # of those
    columns: int
    row_length: int
    k: int
    sites: int
    first_nodes: int
    other_nodes: int  # of each other site
    threads: int  # of a node
    shared_cores: int  # that all nodes run on; 0 if each has its own machine
    speed: float  # of a thread, by `farspan.node.arithmetic.peak_speed`
    vector_bytes: int  # 64 with AVX-512, or else 32
    memory_gib: float  # a node's budget
    disk_gb_s: float  # for a node; 0 if the plan expects nothing to spill
    mbit_s: float  # for each pair of sites; 0 for links without cap or delay


class Job(NamedTuple):
    rounds: int
    bits_per_entry: float
    cpu_s: float  # of all nodes; 0 if it is not known
    loop_s: float  # the event loops' part of that
    wall_s: float  # 0 if the machine was busy with other work
    planned_s: float  # by `job plan`, with the weights of that time


class Run(NamedTuple):
    shape: Shape
    cold: Job
    night: Job

    def line(self):
        return "|".join(" ".join(map(_word, part)) for part in self)


def _word(value):
    return f"{float(f'{value:.3g}'):g}" if isinstance(value, float) else str(value)


def read_runs(path=RUNS_FILE):
    """Lines without a run are skipped, so the output of a measurement can be appended as it is."""
    lines = [line for line in path.read_text().splitlines() if "|" in line and line[0] != "#"]
    fields = [[part.split() for part in line.split("|")] for line in lines]
    return msgspec.convert(fields, list[Run], strict=False)
