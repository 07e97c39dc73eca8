"""Four of five keepers restart a site, and lose nothing though one has an old or empty disk."""

from random import Random

import pytest

from farspan.client.connection import url
from farspan.client.operator import OperatorClient
from farspan.node.api import Revocation, Revoke
from farspan.sim.federation import Federation
from farspan.sitelog.core import Core
from farspan.sitelog.journal import Journal, origin
from farspan.sitelog.keepers import first_roster
from farspan.sitelog.messages import AskVote, Poll, PollReply, Record, Roster
from tests.sitelog.simulation import Simulation
from tests.sitelog.test_rules import poll
from tests.support.waiting import until

ADDRESSES = dict.fromkeys("abcde", "")


class PowerCuts(Simulation):
    """After each, one node stays away for long, and another may have an old or empty disk."""

    def __init__(self, seed):
        super().__init__(seed)
        self.faults = [*self.faults, *["power_cut"] * len(self.faults)]
        self.fault_gap_s, self.grace_s = 3, 0

    def _power_cut(self, absent):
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

    def step(self, node, message=None):
        election = node.core and node.core.election
        super().step(node, message)
        if election and election.roster and node.core.leadership:
            self.seen["without one"] += bool(election.roster.keepers.keys() - election.votes.keys())


def test_promises_hold_through_power_cuts_that_leave_a_keeper_away():
    sites = (site for site in map(PowerCuts, range(300)) if len(site.nodes) >= 5)
    assert sum(site.run()["without one"] for site in sites) >= 50


def restart(rosters, answered, empty="", **layout):
    """Only the first roster is known to be committed."""
    journal = Journal(origin(first_roster(ADDRESSES)))
    for index, keepers in enumerate(rosters, 1):
        journal.append(
            Record(1, index, roster=Roster(ADDRESSES, dict.fromkeys(keepers, 1), **layout))
        )
    journal.commit_to(1)
    election = poll(journal, dict.fromkeys(answered, 2))
    election.replies |= {node: PollReply(node, 2, 0, 0, "yes", True) for node in empty}
    return election.can_restart()


def test_a_restart_spares_one_keeper_only_if_two_disks_of_every_quorum_remain():
    assert restart(["abcde"], "abcd") and restart(["abcde"], "abc", empty="d")
    assert not restart(["abcde"], "abc")
    assert not restart(["abcde"], "ab", empty="cd")
    assert not restart(["abcd"], "abc") and not restart(["abc"], "ab")
    assert not restart(["abcde", "abce"], "abcd")
    assert restart(["abcde", "abcd"], "abcd")


def test_a_site_that_may_lose_two_disks_spares_nobody():
    assert not restart(["abcde"], "abcd", copies=3)
    assert not restart(["abcde"], "abcd", zones=dict(zip("abcde", "xxyyz", strict=True)))


def test_each_vote_without_a_keeper_follows_its_own_wait():
    journal, votes_s = Journal(origin(first_roster(ADDRESSES))), {}
    journal.append(Record(1, 1, roster=Roster(ADDRESSES, dict.fromkeys(ADDRESSES, 1))))
    journal.commit_to(1)
    core = Core("a", 2, journal, Random(0), lambda: 0)
    for tick in range(300):
        core.elapse(0.1)
        for node, sent in core.flush():
            if isinstance(sent, Poll) and node != "e":
                core.receive(PollReply(node, 2, 1, sent.nonce, "yes", False))
            elif isinstance(sent, AskVote):
                votes_s.setdefault(sent.term, tick / 10)
    first_s, second_s, *_ = votes_s.values()
    assert min(first_s, second_s - first_s) >= Core.members_grace_s


@pytest.mark.parametrize("spoil", ["wipe", "roll_back"])
def test_four_real_nodes_restart_without_their_leader(tmp_path, spoil):
    def revoke(*serials):
        for serial in serials:
            sites.connect("a").request(
                "POST", url("revocations"), json=Revoke(site="a", serial=serial)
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
        for node in others:
            sites.start("a", node)
        revoke("4")
        sites.start("a", leader)
        sites.wait_ready()
        assert all(held(node) == set("1234") for node in sites.nodes("a"))
