"""Open bugs of a node's memory."""

from pathlib import Path

import pytest

from farspan.sim.federation import Federation
from tests.engine.harness import Run, tastes


def known(reason, *case):
    mark = pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)
    return pytest.param(*case, marks=mark)


@pytest.mark.parametrize(
    ("budget_bytes", "shape", "k"),
    [
        known("a job gets 0.2 GB even if the libraries leave less", 2**28, (100_000, 400_000), 64),
        known("the coordinator's matrices cannot go to disk", 2**29, (4000, 6000), 400),
    ],
)
def test_a_node_keeps_a_small_budget(tmp_path, budget_bytes, shape, k):
    settings = {"policy": "open", "threads": 1, "memory_bytes": budget_bytes}
    with Federation(tmp_path, ["a"], wan=None, **settings) as federation:
        Run(federation, [tastes(*shape, 30, groups=80)], k).fit()
        status = Path(f"/proc/{federation.state('a', federation.leader('a')).pid}/status")
        peak_kib = int(status.read_text().partition("VmHWM:")[2].split()[0])
    assert 1024 * peak_kib <= budget_bytes
