"""Whole jobs' bits are pinned, and are the same in one process as on a federation.

After a change that is meant to alter them, raise `arithmetic.VERSION`, and paste in what
`python -m tests.algorithm.test_pinned` prints.
"""

import farspan.node.pinning  # noqa: F401  # isort: skip

import hashlib
import json
import platform
import subprocess
import sys
from pathlib import Path
from typing import NamedTuple

import numpy as np
import pytest

from farspan.algorithm.layout import Layout, shard_count
from farspan.inputs.generate import Recipe, matrix
from farspan.kernels.runs import suits
from farspan.sim.federation import Federation
from farspan.sim.inprocess import fit
from farspan.specs import SolverSettings
from tests.engine.harness import Run

PINNED = {  # cold, then warm
    "crowded": ["0c0bedf6a6d48a03", "5e1d26462c26d98d"],
    "crowded binary": ["4fd4c98509ebf912", "74a24ce144a424ff"],
    "crowded private": ["3992e3648841a7fe", "2f404a527cc69c06"],
    "thin": ["e3cae247b5eef22d", "90fdcb2d2f687cc6"],
    "thin private": ["4e95d9d44cdf5bb4", "c3a708ee277c18df"],
    "thin wide": ["681295b0c6a13115", "0770e7e351f43329"],
    "thin wide private": ["4a524d1a14828f32", "5f16850c11b58839"],
}
NEW_ROWS = 60
SETTINGS = SolverSettings(max_privacy_cost=1)


class Case(NamedTuple):
    recipe: Recipe
    k: int
    policy: str

    def sites(self):
        return [matrix(self.recipe, site) for site in range(self.recipe.sites)]


CROWDED, THIN = Recipe(9000, 5000, 30, sites=3), Recipe(9000, 40_000, 30, sites=3)
CASES = {
    "crowded": Case(CROWDED, 16, "open"),
    "crowded binary": Case(Recipe(9000, 5000, 50, sites=3, values="binary"), 16, "open"),
    "crowded private": Case(CROWDED, 16, "private"),
    "thin": Case(THIN, 16, "open"),
    "thin private": Case(THIN, 16, "private"),
    "thin wide": Case(Recipe(9000, 270_000, 30, sites=3), 32, "open"),
    "thin wide private": Case(Recipe(9000, 270_000, 30, sites=3), 32, "private"),
}


def digest(*arrays):
    data = b"".join(np.asarray(a, "<f4").tobytes() for a in arrays)
    return hashlib.sha256(data).hexdigest()[:16]


@pytest.fixture(scope="module")
def in_process():
    """In a new process, since BLAS can only be pinned before numpy loads."""
    command, root = [sys.executable, "-m", "tests.algorithm.test_pinned"], Path(__file__).parents[2]
    return json.loads(subprocess.check_output(command, cwd=root))


@pytest.mark.parametrize("name", CASES)
def test_a_case_takes_the_paths_that_it_names(name):
    case = CASES[name]
    columns = case.recipe.columns
    assert Layout(columns, case.k, SETTINGS).small != ("wide" in name)
    for x in case.sites():
        shards = shard_count(x.shape[0], x.nnz, columns)
        assert suits(x.shape[0] // shards, columns, x.nnz // shards) == ("crowded" in name)


@pytest.mark.skipif(platform.machine() != "x86_64", reason="other CPUs have other BLAS kernels")
@pytest.mark.parametrize("name", CASES)
def test_a_cold_and_a_warm_job_keep_their_bits(in_process, name):
    assert in_process[name] == PINNED[name]


@pytest.fixture(scope="module")
def federation(tmp_path_factory):
    with Federation(tmp_path_factory.mktemp("pinned"), 3, wan=None, policy="open") as federation:
        yield federation


@pytest.mark.parametrize("name", ["crowded", "thin"])
def test_a_federation_gives_the_same_bits(federation, in_process, name):
    """Real sites draw their own secrets. tests/test_fit.py compares private jobs."""
    sites = CASES[name].sites()
    run = Run(federation, [x[:-NEW_ROWS] for x in sites], CASES[name].k)
    models = [run.fit()]
    for site, x in enumerate(sites):
        run.put(site, np.arange(x.shape[0])[-NEW_ROWS:], x[-NEW_ROWS:])
    models.append(run.fit(parent="latest", warm=True))
    found = [digest(m.components_, m.mean_, m.explained_variance_) for m in models]
    assert found == in_process[name]


def cold_and_warm(case):
    sites, options = case.sites(), {"policy": case.policy, "threads": 2}
    cold = fit([x[:-NEW_ROWS] for x in sites], case.k, SETTINGS, **options)
    warm = fit(sites, case.k, SETTINGS, parent=cold, warm=True, **options)
    return [digest(r.components, r.mean, r.solution.explained_variance) for r in (cold, warm)]


if __name__ == "__main__":
    print(json.dumps({name: cold_and_warm(case) for name, case in CASES.items()}))
