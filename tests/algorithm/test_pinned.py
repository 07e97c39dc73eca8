"""Whole jobs' bits are pinned, and are the same in one process as on a federation.

After a change that is meant to alter them, raise `arithmetic.VERSION`, and paste in what
`python -m tests.algorithm.test_pinned` prints.
"""

import farspan.node.pinning  # noqa: F401  # isort: skip

import hashlib
import platform
import subprocess
import sys
from pathlib import Path

import numpy as np
import pytest

from farspan.inputs.generate import Recipe, matrix
from farspan.sim.federation import Federation
from farspan.sim.inprocess import fit
from tests.engine.harness import Run

PINNED = ["3ab5cd3963772953", "30ba0b9d16f39776"]
RECIPE, K, NEW_ROWS = Recipe(9000, 5000, 30, sites=3), 16, 60
SITES = [matrix(RECIPE, site) for site in range(RECIPE.sites)]


def digest(*arrays):
    data = b"".join(np.asarray(a, "<f4").tobytes() for a in arrays)
    return hashlib.sha256(data).hexdigest()[:16]


@pytest.fixture(scope="module")
def in_process():
    """In a new process, since BLAS can only be pinned before numpy loads."""
    command, root = [sys.executable, "-m", "tests.algorithm.test_pinned"], Path(__file__).parents[2]
    return subprocess.check_output(command, cwd=root, text=True).split()


@pytest.mark.skipif(platform.machine() != "x86_64", reason="other CPUs have other BLAS kernels")
def test_a_cold_and_a_warm_job_keep_their_bits(in_process):
    assert in_process == PINNED


def test_a_federation_gives_the_same_bits(tmp_path, in_process):
    with Federation(tmp_path, RECIPE.sites, wan=None, policy="open") as federation:
        run = Run(federation, [x[:-NEW_ROWS] for x in SITES], K)
        models = [run.fit()]
        for site, x in enumerate(SITES):
            run.put(site, np.arange(x.shape[0])[-NEW_ROWS:], x[-NEW_ROWS:])
        models.append(run.fit(parent="latest", warm=True))
        assert [digest(m.components_, m.mean_, m.explained_variance_) for m in models] == in_process


if __name__ == "__main__":
    cold = fit([x[:-NEW_ROWS] for x in SITES], K)
    for result in cold, fit(SITES, K, parent=cold, warm=True):
        print(digest(result.components, result.mean, result.solution.explained_variance))
