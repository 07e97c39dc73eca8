"""Open bugs of a node's memory."""

from pathlib import Path

import pytest

from farspan.sim.federation import Federation
from tests.engine.harness import Run, tastes

BUDGET_BYTES = 2**28


@pytest.mark.xfail(
    strict=True,
    raises=AssertionError,
    reason="a job gets 0.2 GB even if the libraries leave less of the budget",
)
def test_a_node_keeps_a_budget_of_under_half_a_gigabyte(tmp_path):
    settings = {"policy": "open", "threads": 1, "memory_bytes": BUDGET_BYTES}
    with Federation(tmp_path, ["a"], wan=None, **settings) as federation:
        Run(federation, [tastes(100_000, 400_000, 30, groups=80)], 64).fit()
        status = Path(f"/proc/{federation.state('a', federation.leader('a')).pid}/status")
        peak_kib = int(status.read_text().partition("VmHWM:")[2].split()[0])
    assert 1024 * peak_kib <= BUDGET_BYTES
