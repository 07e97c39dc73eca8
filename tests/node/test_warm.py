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


def test_nodes_that_start_together_compile_each_kernel_once(tmp_path):
    """Both have missed the cache before either may compile."""
    (tmp_path / "kernel.py").write_text(
        "from farspan.kernels.jit import kernel\n@kernel\ndef one():\n    return 1\n"
    )
    code = """if True:
        import sys
        from farspan.node import warm
        from kernel import one

        def missed(task, cached=warm.runs_from_cache):
            print(cached(task), flush=True)
            sys.stdin.read()

        warm._all_tasks, warm.runs_from_cache = lambda: [one], missed
        warm.compile_all()
        print(len(one.stats.cache_hits))
    """
    how = {"cwd": tmp_path, "stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "text": True}
    nodes = [subprocess.Popen([sys.executable, "-c", code], **how) for _ in range(2)]
    assert [node.stdout.readline() for node in nodes] == ["False\n"] * 2
    for node in nodes:
        node.stdin.close()
    assert sorted(node.stdout.read() for node in nodes) == ["0\n", "1\n"]
    assert [node.wait() for node in nodes] == [0, 0]


if __name__ == "__main__":
    print_late_kernels()
