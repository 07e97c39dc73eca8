"""Marks between two sites, with any order of losses, restores and lost messages."""

import copy
import random

import pytest
from msgspec.structs import replace

from farspan.jobs.history import History
from farspan.versions.api import Loss, Settlement

PEERS = ("b", "c")


@pytest.mark.parametrize("seed", range(200))
def test_a_loss_is_found_exactly_when_another_site_has_heard_of_the_lost_part(seed):
    rng, times = random.Random(seed), iter(range(1, 10**6))
    site, peers = History(), {peer: History() for peer in PEERS}
    logged, backups, in_flight = set(), [(History(), set())], []

    def tell(peer, answered=True):
        site.offer(peer, next(times))
        logged.update(told.offered for told in site.told.values())
        in_flight.append((peer, site.told_to(peer), site.losses))
        peers[peer].hear("a", *in_flight[-1][1:])
        return answered and site.check("a", peer, peers[peer].heard_from("a"), next(times))

    for _ in range(60):
        peer, step = rng.choice(PEERS), rng.random()
        if step < 0.5:
            assert not tell(peer, answered=rng.random() < 0.7)
        elif step < 0.6 and in_flight:
            peer, *request = rng.choice(in_flight)
            peers[peer].hear("a", *request)
        elif step < 0.7:
            peers[peer] = History()
        elif step < 0.85:
            backups.append((copy.deepcopy(site), set(logged)))
        else:
            site, logged = copy.deepcopy(rng.choice(backups))
            in_flight.clear()
            marks = [each.heard_from("a").mark for each in peers.values()]
            lost = any(mark.time_us and mark not in logged for mark in marks)
            for _ in range(5):  # it goes on, unheard, until a counter would have caught up
                site.offer(peer, next(times))
            found = [tell(peer) for peer in PEERS * 3]
            assert any(found) == lost
            assert not any(found[-len(PEERS) :])
            assert bool(site.open_loss()) == lost
            site.settle(Settlement("lost", "ann@a"), {})
            assert not any(tell(peer) for peer in PEERS)
            assert all(each.heard_from("a").losses == site.losses for each in peers.values())
            backups = [(History(), set()), (copy.deepcopy(site), set(logged))]


def test_a_later_history_that_has_resumed_speaks_for_the_site_s_ledger():
    history = History()
    history.offer("a", 10)
    wipe = Loss(site="b", witness="a", since_us=0, found_us=35)
    history.losses = wipe, Loss(site="b", witness="b", since_us=20, found_us=50)
    assert history.disowns(began_us=30)
    history.losses = replace(wipe, settlement=Settlement("lost", "ada")), history.losses[1]
    assert not history.disowns(began_us=30) and history.disowns(began_us=40)
