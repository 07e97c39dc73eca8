"""An open bug of the plan's disk space."""

import pytest

from farspan.jobs.footprint import Size, footprint
from farspan.runtime.memory import Room
from tests.jobs.test_footprint import TB, demand


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="no plan knows the items in use")
@pytest.mark.parametrize("private", [False, True])
def test_a_tall_job_that_needs_several_times_the_free_disk_is_refused(private):
    def need(free_bytes):
        rooms = [Room(1, 400 * 2**20, TB, free_bytes)] * 3
        return footprint(demand(2000, 32), Size(3_000_000, 18_000_000, 0), rooms, private)

    assert not need(need(TB).disk_bytes // 2).fits
