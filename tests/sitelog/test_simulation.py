"""The consensus core under seeded faults, and proof that the simulation notices a broken one."""

from collections import Counter

import pytest

from farspan.sitelog.core import Core
from farspan.sitelog.election import Election
from farspan.sitelog.journal import origin
from farspan.sitelog.keepers import first_roster
from farspan.sitelog.leadership import Leadership
from tests.sitelog.simulation import Simulation, Violation

SEEDS_PER_TEST = 125


@pytest.mark.parametrize("part", range(4))
def test_promises_hold_under_random_faults(part):
    seen = Counter()
    for seed in range(part * SEEDS_PER_TEST, (part + 1) * SEEDS_PER_TEST):
        try:
            seen += Simulation(seed).run()
        except Violation as violation:
            pytest.fail(f"seed {seed} breaks: {violation}")
    paths = ["election", "restart", "keeper change", "member change", "checkpoint sent", "read"]
    for path in [*paths, "old disk", "empty disk", "failed write"]:
        assert seen[path] >= 10, f"the schedules hardly reached: {path}"


def _votes_count_by_name(self, nodes):
    roster = self._journal.roster
    return len(nodes.keys() & roster.keepers.keys()) >= roster.quorum


def _a_majority_restarts_the_site(self):
    names = self._journal.roster.keepers.keys()
    return set(names & self.replies.keys() if _votes_count_by_name(self, self.replies) else names)


def _restart_with_whoever_answered(self):
    self.plan_force()


def _acknowledge_before_the_disk(self, leader, resend_from=None, real=Core._acknowledge):
    self.journal.saved = self.journal.last
    real(self, leader, resend_from)


def _stamp_by_the_clock(self, now_us, *args, real=Leadership.append, **kwargs):
    index = real(self, now_us, *args, **kwargs)
    record = self._journal[index]
    self._journal._records[-1] = type(record)(
        record.term, now_us, *(args or ("", b"")), record.roster
    )
    return index


def _keep_the_incarnation(self, node, incarnation, *args, real=Core.__init__):
    real(self, node, 1 + int(node[1:]), *args)


BREAKAGES = {
    "a restarted keeper trusts its disk": (
        "one history",
        [(Core, "__init__", _keep_the_incarnation)],
    ),
    "a majority of disks restarts the site": (
        "one history",
        [
            (Election, "needed", _a_majority_restarts_the_site),
            (Election, "plan_restart", _restart_with_whoever_answered),
        ],
    ),
    "entries are acknowledged before the disk": (
        "one history",
        [(Core, "_acknowledge", _acknowledge_before_the_disk)],
    ),
    "reads skip the keepers": (
        "a read sees",
        [(Leadership, "confirmed_beat", lambda self: self.beat)],
    ),
    "times follow the clock": ("time rises", [(Leadership, "append", _stamp_by_the_clock)]),
    "restarted keepers stay out": (
        "the site heals",
        [("farspan.sitelog.leadership.next_roster", lambda *_: None)],
    ),
}


@pytest.mark.parametrize("name", BREAKAGES)
def test_simulation_catches_a_broken_core(name, monkeypatch):
    promise, patches = BREAKAGES[name]
    for patch in patches:
        monkeypatch.setattr(*patch)
    for seed in range(2000):
        try:
            Simulation(seed).run()
        except (AssertionError, KeyError) as violation:
            if promise in str(violation):
                return
    pytest.fail(f"no schedule broke the promise: {promise}")


def _settled(seed: int) -> Simulation:
    """A site that has been through a storm, and is now whole and quiet."""
    simulation = Simulation(seed)
    simulation.faults = ["crash", "pause"]
    simulation.run()
    simulation.run_until(lambda: False, 45)  # its patience returns to normal
    assert simulation.healthy()
    return simulation


def _has_leader(simulation: Simulation) -> bool:
    return any(node.core.established for node in simulation.leading())


@pytest.mark.parametrize("seed", range(8))
def test_a_dead_leader_is_replaced_within_two_and_a_half_seconds(seed):
    simulation = _settled(seed)
    simulation.stop(*simulation.leading())
    assert simulation.run_until(lambda: _has_leader(simulation), 2.5)


@pytest.mark.parametrize("seed", range(8))
def test_a_node_that_was_cut_off_does_not_depose_the_leader(seed):
    simulation = _settled(seed)
    (leader,) = simulation.leading()
    term = leader.core.term
    lonely = next(name for name in simulation.nodes if name != leader.name)
    simulation.cuts = {(name, lonely) for name in simulation.nodes}
    simulation.run_until(lambda: False, 20)
    simulation.calm()
    simulation.run_until(lambda: False, 5)
    assert simulation.healthy()
    assert leader.core.leadership and leader.core.term == term


@pytest.mark.parametrize("seed", range(8))
def test_recovery_goes_on_without_lost_keepers_and_overrules_them_if_they_return(seed):
    simulation = _settled(seed)
    (leader,) = simulation.leading()
    nodes = simulation.nodes.values()
    keepers = [n for n in nodes if n.name in leader.core.journal.roster.keepers and n is not leader]
    lost = [leader, *keepers[1:]]
    survivors = [node for node in nodes if node not in lost]

    # The lost keepers commit entries that the survivors never see.
    simulation.cuts = {(a.name, b.name) for a in lost for b in survivors}
    shared = simulation.committed
    for _ in range(50):
        leader.core.leadership.append(0, "t", b"\x01")
    assert simulation.run_until(lambda: simulation.committed == shared + 50, 2)
    simulation.run_until(lambda: False, 0.5)
    leader.core.leadership.append(0, "t", b"\x02")  # puts the commit index on their disks
    simulation.run_until(lambda: False, 0.5)
    for node in lost:
        simulation.stop(node)
    simulation.cuts.clear()
    lost[-1].disk = origin(first_roster(simulation.addresses))
    simulation.start(lost[-1])
    assert not simulation.run_until(lambda: _has_leader(simulation), 20)

    simulation.history = {i: h for i, h in simulation.history.items() if i <= shared}
    lost[-1].core.force()  # the emptiest node passes the word on
    assert simulation.run_until(lambda: _has_leader(simulation), 15)

    check, simulation.check = (
        simulation.check,
        lambda node: list(node.machine.catch_up(node.core.journal)),
    )
    simulation.calm()
    simulation.run_until(lambda: False, 10)
    simulation.check = check
    assert simulation.healthy()
    assert len({tuple(node.table.state) for node in nodes}) == 1
    assert leader.table.state == list(simulation.history[shared][1:])


@pytest.mark.parametrize("seed", range(8))
def test_a_leader_whose_disk_is_full_gives_way(seed):
    simulation = _settled(seed)
    (full,) = simulation.leading()
    full.full_until_s = float("inf")
    full.core.leadership.append(0, "t", b"\x01")
    simulation.run_until(lambda: False, 3)
    (leader,) = simulation.leading()
    assert leader is not full and leader.core.established
    assert (full.name in leader.core.journal.roster.keepers) == (len(simulation.nodes) == 3)
