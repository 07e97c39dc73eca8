"""The floor that a late site's leader puts under its cut, whatever it saw of the submission."""

from types import SimpleNamespace

import pytest

from farspan.jobs import hindsight
from tests.jobs.builders import SECOND_US

# A row has the receipt 98 and the job comes at 100, on the clocks as they then were. The site hears
# at 200. Each sighting is (steady clock, wall clock, log's time).
CASES = {
    "up to date": ([(98, 98, 98), (101, 101, 101)], 100),
    "restarted": ([(150, 150, 149)], 100),
    "restarted, then its clock went back": ([(110, 110, 110), (190, 160, 160)], 100),
    "its clock went back, then it restarted": ([(110, 80, 98), (190, 160, 160)], 98),
    "lagging, with a slower clock": ([(50, 20, 50), (105, 75, 60), (106, 76, 98)], 98),
    "up to date, then its clock went back": ([(98, 98, 98), (190, 160, 160)], 98),
}


@pytest.mark.parametrize(("sightings", "floor_s"), CASES.values(), ids=CASES)
def test_the_floor_keeps_earlier_rows_and_takes_in_no_later_ones(monkeypatch, sightings, floor_s):
    log = SimpleNamespace(caught_up=True)
    monkeypatch.setattr(hindsight, "_steady_us", lambda: steady_s * SECOND_US)
    memory = hindsight.Hindsight(log, lambda: wall_s * SECOND_US)
    for sighting in sightings:
        steady_s, wall_s, log_s = sighting
        log.applied_time_us = log_s * SECOND_US
        memory._look()
    steady_s = 200
    assert memory.floor_us(100 * SECOND_US) == floor_s * SECOND_US
