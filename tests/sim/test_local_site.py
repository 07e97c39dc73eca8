import asyncio
import subprocess
import sys

import numpy as np
import pytest
import scipy.sparse as sp

from farspan.sim.local_site import Common
from tests.engine.harness import split, tastes

CRAMPED = """
import resource
from farspan.sim import local_fit
resource.setrlimit(resource.RLIMIT_NOFILE, (64, resource.getrlimit(resource.RLIMIT_NOFILE)[1]))
local_fit.machine_memory_bytes = lambda: 2**21
"""
MANY_CORES = """
import os
from farspan.sim import local_fit
local_fit.usable_cores = lambda: 32
"""
LARGE = "local_fit._MOST_WORK_OF_ONE_PROCESS = 0\n"
NO_FORKS = "del os.fork\n"
ROTTING = """
import os
write = os.pwrite
os.pwrite = lambda file, data, offset: write(file, data, offset + 4096)
"""


def test_common_work_is_done_once_until_newer_results_need_its_room():
    made = []

    async def ask(*rounds):
        common = Common(limit_bytes=200)

        def get(key):
            async def make():
                made.append(key)
                return np.full(100, key, np.uint8)

            return common.get(key, make)

        return [a[0] for keys in rounds for a in await asyncio.gather(*map(get, keys))]

    assert asyncio.run(ask([1, 1, 2], [1], [3], [2], [1])) == [1, 1, 2, 1, 3, 2, 1]
    assert made == [1, 2, 3, 1]


def fit(folder, setup, *options):
    files = [folder / f"{site}.npz" for site in range(2)]
    for file, rows in zip(files, split(tastes(60_000, 20_000), [0.5] * 2), strict=True):
        sp.save_npz(file, rows, compressed=False)
    script = f"import farspan.node.pinning\n{setup}\nimport farspan.cli.__main__"
    command = ["fit", "-k", "8", "--out", out := folder / f"out{len(setup)}", *options, *files]
    run = subprocess.run([sys.executable, "-c", script, *command], capture_output=True, text=True)
    return run.stderr if run.returncode else np.load(out / "components.npy").tobytes()


def test_only_a_large_fit_takes_more_processes_and_it_keeps_its_bits(tmp_path):
    alone = fit(tmp_path, MANY_CORES + NO_FORKS)
    assert isinstance(alone, bytes), alone
    assert "no attribute 'fork'" in fit(tmp_path, MANY_CORES + LARGE + NO_FORKS)
    assert fit(tmp_path, MANY_CORES + LARGE) == alone


@pytest.mark.parametrize("workers", ["1", "2"])
def test_a_fit_with_more_scratch_files_than_a_shell_allows_has_the_usual_bits(tmp_path, workers):
    found = fit(tmp_path, CRAMPED, "--workers", workers)
    assert isinstance(found, bytes), found
    assert found == fit(tmp_path, "")


def test_a_fit_whose_disk_misplaces_writes_names_that_disk(tmp_path):
    error = fit(tmp_path, CRAMPED + ROTTING)
    assert "has damaged a scratch file" in " ".join(error.split()) and "Traceback" not in error
