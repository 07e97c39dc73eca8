"""A restart waits for a late keeper, since it may have the only copy of an entry."""

from random import Random

import pytest

from farspan.client.connection import url
from farspan.client.operator import OperatorClient
from farspan.errors import Unavailable
from farspan.node.api import Revocation, Revoke
from farspan.sim.federation import Federation
from farspan.sitelog.core import Core
from farspan.sitelog.journal import Journal, origin
from farspan.sitelog.keepers import first_roster
from farspan.sitelog.messages import AskVote, Poll, PollReply, Record, Roster
from tests.sitelog.simulation import Simulation
from tests.support.waiting import until

ADDRESSES = dict.fromkeys("abcde", "")


class PowerCuts(Simulation):
    """After each, one node stays away for long, and another may have an old or empty disk."""

    def __init__(self, seed):
        super().__init__(seed)
        self.faults = [*self.faults, *["power_cut"] * len(self.faults)]
        self.fault_gap_s, self.grace_s = 3, 0

    def _power_cut(self, absent):
        self.seen["power cuts"] += 1
        others = [node for node in self.nodes.values() if node is not absent]
        for node in others:
            self.stop(node)
            self.later(self.random.uniform(0, 0.1), self.start, node)
        self._spoil(self.random.choice(others))
        if self.random.random() < 0.5:
            self._isolate(absent)
        else:
            self.stop(absent)
            self.later(self.random.uniform(2, 8), self.start, absent)


def test_promises_hold_through_power_cuts_that_leave_a_keeper_away():
    sites = [site for site in map(PowerCuts, range(300)) if len(site.nodes) >= 5]
    assert sum(site.run()["power cuts"] for site in sites) >= 50


def votes_without_e(keepers):
    """When a restarted node calls for votes, in half a minute in which none is given."""
    journal, votes_s = Journal(origin(first_roster(ADDRESSES))), {}
    journal.append(Record(1, 1, roster=Roster(ADDRESSES, dict.fromkeys(keepers, 1))))
    journal.commit_to(1)
    core = Core("a", 2, journal, Random(0), lambda: 0)
    for tick in range(300):
        core.elapse(0.1)
        for node, sent in core.flush():
            if isinstance(sent, Poll) and node != "e":
                core.receive(PollReply(node, 2, 1, sent.nonce, "yes", False))
            elif isinstance(sent, AskVote):
                votes_s.setdefault(sent.term, tick / 10)
    return list(votes_s.values())


def test_no_vote_is_called_without_one_of_five_keepers():
    assert not votes_without_e("abcde")


def test_each_vote_without_a_node_that_is_no_keeper_follows_its_own_wait():
    first_s, second_s, *_ = votes_without_e("abc")
    assert min(first_s, second_s - first_s) >= Core.members_grace_s


@pytest.mark.parametrize("spoil", ["wipe", "roll_back"])
def test_a_late_keeper_saves_what_every_other_disk_has_lost(tmp_path, spoil):
    def revoke(*serials, **options):
        for serial in serials:
            sites.connect("a").request(
                "POST", url("revocations"), json=Revoke(site="a", serial=serial), **options
            )

    def held(node):
        options = {"address": sites.address("a", node)}
        found = sites.connect("a").call("GET", url("revocations"), list[Revocation], **options)
        return {each.certificate.serial for each in found}

    with Federation(tmp_path, ["a"], 5, wan=None) as sites:
        operator = OperatorClient(sites.connect("a"))
        until(lambda: all(member.keeper for member in operator.members()))
        revoke("1")
        sites.snapshot("a")
        revoke("2", "3")
        leader = sites.leader("a")
        others = [node for node in sites.nodes("a") if node != leader]
        sites.kill("a")
        getattr(sites, spoil)("a", others[0])
        for node in others[1:]:
            sites.roll_back("a", node)
        with pytest.raises(Unavailable):
            revoke("4", retry_s=3 * Core.members_grace_s)
        sites.start("a", leader)
        sites.wait_ready()
        revoke("4")
        assert all(held(node) == set("1234") for node in sites.nodes("a"))
