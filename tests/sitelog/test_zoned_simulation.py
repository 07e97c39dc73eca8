"""The simulation's random faults, at sites with zones or three copies."""

from random import Random

import pytest

from farspan.sitelog.keepers import first_roster
from tests.sitelog import simulation


def run_zoned(seed, patch):
    random = Random(f"zones {seed}")
    zones = {f"n{index}": random.choice(["a", "b", "c", "c", None]) for index in range(8)}
    copies = random.choice([2, 3])

    def zoned(addresses):
        return first_roster(addresses, {n: zones[n] for n in addresses if zones[n]}, copies)

    patch(simulation, "first_roster", zoned)
    return simulation.Simulation(seed).run()


@pytest.mark.parametrize("first", range(0, 100, 25))
def test_there_is_one_history_and_the_site_heals(first, monkeypatch):
    seen = [run_zoned(seed, monkeypatch.setattr) for seed in range(first, first + 25)]
    assert sum(each["keeper change"] for each in seen) > 25
