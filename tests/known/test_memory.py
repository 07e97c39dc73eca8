"""Open bugs of a node's memory."""

import pytest

from farspan.jobs.footprint import Size, footprint
from farspan.runtime.memory import Room
from tests.engine.test_budget import peak_bytes
from tests.jobs.test_footprint import GIB, TB, demand


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the libraries alone take more")
def test_a_node_keeps_a_tiny_budget(tmp_path):
    assert peak_bytes(tmp_path, 10**8, (2000, 500), 4) <= 10**8


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a warm job has more scouts")
def test_a_budget_that_fits_a_cold_job_fits_its_warm_successor():
    def need(warm, budget_bytes):
        rooms = [Room(1, budget_bytes, 64 * GIB, TB)] * 3
        return footprint(demand(8000, 240, warm), Size(3000, 120_000, 1), rooms, private=False)

    least_bytes = need(False, GIB).least_budget_bytes
    assert need(True, least_bytes).fits == need(False, least_bytes).fits
