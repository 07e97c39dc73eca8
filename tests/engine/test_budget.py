"""A real node keeps a small `memory_bytes`, or refuses the job before it starts."""

from pathlib import Path

import pytest

from farspan.errors import Refused
from farspan.sim.federation import Federation
from tests.engine.harness import Run, tastes


def peak_bytes(folder, budget_bytes, shape, k):
    settings = {"policy": "open", "threads": 1, "memory_bytes": budget_bytes}
    with Federation(folder, ["a"], wan=None, **settings) as federation:
        Run(federation, [tastes(*shape, 30, groups=80)], k).fit()
        status = Path(f"/proc/{federation.state('a', federation.leader('a')).pid}/status")
        return 1024 * int(status.read_text().partition("VmHWM:")[2].split()[0])


def test_a_wide_job_keeps_a_small_budget_once_its_kernels_are_compiled(tmp_path):
    case = 300 * 2**20, (100_000, 400_000), 64
    peak_bytes(tmp_path / "compiling", *case)
    assert peak_bytes(tmp_path / "measured", *case) <= case[0]


def test_a_k_that_would_pass_the_budget_is_refused(tmp_path):
    with pytest.raises(Refused, match=r"of `memory_bytes` .* lower k, or raise that"):
        peak_bytes(tmp_path, 2**29, (4000, 6000), 400)
