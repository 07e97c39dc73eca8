"""A kernel that a node has not loaded is compiled within a job, while every site waits."""

import itertools
import subprocess
import sys
from pathlib import Path

from farspan.kernels.cache import KernelCache
from farspan.node import warm
from farspan.sim.inprocess import fit
from farspan.specs import SolverSettings, Weighting
from tests.engine.harness import split, tastes


def print_late_kernels():
    def load_late(cache, signature, context):
        kernel = cache._py_func
        if not kernel.__module__.startswith("farspan.rows"):  # nodes read their rows another way
            constants = [cell.cell_contents for cell in kernel.__closure__ or ()]
            print(case, kernel.__module__, kernel.__qualname__, constants, signature)
        return load(cache, signature, context)

    warm.compile_all()
    load, KernelCache.load_overload = KernelCache.load_overload, load_late
    shapes = {"thin": tastes(30_000, 20_000), "crowded": tastes(12_000, 9_000, 300)}
    for case in itertools.product(shapes, ("open", "private"), ("binary", "log1p")):
        shape, policy, values = case
        job = split(shapes[shape], [0.5, 0.5]), 20, SolverSettings(max_privacy_cost=1)
        options = {"policy": policy, "weighting": Weighting(values=values)}
        fit(*job, parent=fit(*job, **options), warm=True, **options)


def test_usual_jobs_need_no_kernel_that_a_node_has_not_loaded():
    command = [sys.executable, "-m", "tests.node.test_warm"]
    assert not subprocess.check_output(command, cwd=Path(__file__).parents[2], text=True)


if __name__ == "__main__":
    print_late_kernels()
