"""Consents to changes of sites, with views that arrive in any order."""

import random
from contextlib import suppress

import pytest

from farspan.errors import BadInput, Conflict
from farspan.jobs.api import Consent, SiteChange
from farspan.jobs.history import Mark
from farspan.jobs.membership import Membership, View

FOUNDERS = ["a", "b", "c", "d"]
RETIRE_D = SiteChange(action="retire", sites=("d",), heir="a")
ADD_E = SiteChange(action="add", sites=("e",))


class Sites(dict):
    def __init__(self):
        super().__init__({site: Membership(tuple(FOUNDERS)) for site in FOUNDERS})
        self["e"] = Membership()
        self.now_us = 0

    def consent(self, site, change):
        self.now_us += 1
        self[site].consent(site, Consent(change, f"ann@{site}", self.now_us), list(self))
        self[site].make_agreed_changes(site, list(self))

    def view(self, site):
        own = self[site]
        return View(
            sites=tuple(own.members(list(self))),
            founded=own.sites is not None,
            changes=own.changes,
            consents=own.consents,
            revision=Mark(0, own.revised_us),
        )

    def hear(self, site, peer, view):
        if peer != site and peer in self[site].members(list(self)):
            self[site].hear(peer, view, list(self))
            self[site].make_agreed_changes(site, list(self))

    def spread(self):
        for _ in range(3):
            for site in self:
                for peer in self:
                    self.hear(site, peer, self.view(peer))


def test_a_change_needs_every_site_that_remains_and_a_late_view_revives_no_consent():
    sites = Sites()
    sites.consent("a", RETIRE_D)
    sites.consent("b", RETIRE_D)
    late = sites.view("b")
    sites.spread()
    assert [p.waiting_for for p in sites["d"].pending("d", FOUNDERS)] == [["c"]]
    sites["b"].withdraw(RETIRE_D, 100)
    sites.spread()
    sites.hear("c", "b", late)
    sites.consent("c", RETIRE_D)
    sites.spread()
    assert {own.sites for own in sites.values()} == {tuple(FOUNDERS)}
    sites.now_us = 100
    sites.consent("b", RETIRE_D)
    sites.spread()
    assert {own.sites for own in sites.values()} == {("a", "b", "c")}
    assert [c.by for c in sites["c"].changes[0].consents] == ["ann@a", "ann@b", "ann@c"]
    with pytest.raises(Conflict, match="already made"):
        sites["a"].withdraw(RETIRE_D, 200)
    with pytest.raises(Conflict, match="cannot be used again"):
        sites.consent("a", SiteChange(action="add", sites=("d",)))


@pytest.mark.parametrize(
    ("fields", "cause"),
    [
        ({"action": "retire", "sites": ("a",), "heir": "b"}, "no say"),
        ({"action": "retire", "sites": ("x",), "heir": "b"}, "x is not one"),
        ({"action": "retire", "sites": ("b", "c", "d"), "heir": "a"}, "two sites must remain"),
        ({"action": "retire", "sites": ("b",), "heir": "b"}, "the heir must be"),
        ({"action": "add", "sites": ("b",)}, "b is already"),
        ({"action": "add", "sites": tuple("efghijklm")}, "at most 12"),
    ],
)
def test_an_impossible_change_is_refused(fields, cause):
    with pytest.raises((BadInput, Conflict), match=cause):
        Sites().consent("a", SiteChange(**fields))


@pytest.mark.parametrize("seed", range(100))
def test_changes_at_once_leave_every_member_with_the_same_sites(seed):
    rng, sites, in_flight = random.Random(seed), Sites(), []
    changes = [RETIRE_D, ADD_E, SiteChange(action="retire", sites=("a",), heir="b")]
    for _ in range(200):
        site = rng.choice(list(sites))
        in_flight.append((site, sites.view(site)))
        sites.hear(rng.choice(list(sites)), *rng.choice(in_flight[-20:]))
        if rng.random() < 0.2:
            with suppress(BadInput, Conflict):
                sites.consent(site, rng.choice(changes))
    for site in "abc":
        with suppress(BadInput, Conflict):
            sites.consent(site, RETIRE_D)
    sites.spread()
    members = sites["b"].sites
    assert sites["b"].changes and {sites[site].sites for site in members} == {members}
    assert {sites[site].successor("d") for site in members} <= set(members)
    assert len({sites[site].successor("d") for site in members}) == 1
