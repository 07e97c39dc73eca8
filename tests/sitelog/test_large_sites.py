"""The rules that spare a large site's nodes, tried on small sites."""

import pytest

from farspan.sitelog import election, leadership
from farspan.sitelog.journal import Journal, origin
from farspan.sitelog.keepers import first_roster
from tests.sitelog.simulation import Simulation


def test_only_keepers_and_a_recovery_poll_all_nodes_of_a_new_large_site():
    roster = first_roster({f"n{index:02}": "" for index in range(leadership.LARGE_SITE + 1)})
    poll = election.Election(Journal(origin(roster)), 0, 0.0)
    assert poll.audience("n09", forced=False) == {"n09", *roster.keepers}
    assert poll.audience("n09", forced=True) == poll.audience("n00", False) == {*roster.addresses}


@pytest.mark.parametrize("first", range(0, 100, 25))
def test_there_is_one_history_and_the_site_heals(first, monkeypatch):
    for module in (election, leadership):
        monkeypatch.setattr(module, "LARGE_SITE", 3)
    seen = [Simulation(seed).run() for seed in range(first, first + 25)]
    assert sum(each["restart"] for each in seen) >= 25
