import itertools

import pytest

from farspan.jobs.api import JobRequest
from farspan.jobs.planning import RoundModel, predict
from farspan.specs import SolverSettings
from tests.jobs.builders import capacity

SITES = list("abcdef")
RATE = 6.25e6


def federation(rate=lambda a, b: RATE, trip=lambda a, b: 0.1, speeds=None, entries=10**6):
    return {
        site: capacity(
            {other: (trip(other, site), rate(other, site)) for other in SITES if other != site},
            (speeds or {}).get(site, 1.0),
            entries,
        )
        for site in SITES
    }


def place(capacities, forced=None, **settings):
    return RoundModel(capacities, 10**6, 200, SolverSettings(**settings)).place(forced)


def test_alike_sites_get_equal_shares_despite_noise():
    noisy = federation(lambda a, b: RATE * (1 + 0.05 * SITES.index(a)), speeds={"c": 0.8})
    assert set(place(noisy)[1].values()) == {1}


def test_nothing_measured_still_gives_a_plan():
    coordinator, shares = place(federation(lambda a, b: None, lambda a, b: None))
    assert coordinator in SITES and set(shares.values()) == {1}


def test_the_coordinator_is_central_unless_forced():
    line = federation(trip=lambda a, b: 0.05 * abs("acebdf".index(a) - "acebdf".index(b)))
    assert place(line)[0] in ("e", "b")
    assert place(line, forced="f")[0] == "f"


def test_a_site_with_slow_links_owns_nothing_and_does_not_coordinate():
    coordinator, shares = place(federation(lambda a, b: RATE / 5 if "a" in (a, b) else RATE))
    assert coordinator != "a" and shares["a"] == 0
    assert max(shares.values()) <= 1.2 * min(shares[site] for site in SITES[1:])


def test_a_slow_site_owns_less_when_compute_is_the_limit():
    shares = place(federation(lambda a, b: 100 * RATE, speeds={"d": 0.33}))[1]
    assert shares["d"] < min(shares[site] for site in SITES if site != "d")


def test_shares_are_as_good_as_a_search_finds():
    capacities = federation(lambda a, b: RATE / (1 + 3 * ({a, b} <= {"a", "b", "c"})))
    model = RoundModel(capacities, 10**6, 200, SolverSettings())

    def round_s(weights):
        return max(
            model.busiest_s({s: w / sum(weights) for s, w in zip(SITES, weights, strict=True)})
        )

    best_s = min(round_s(w) for w in itertools.product([0, 1, 3], repeat=6) if sum(w))
    assert round_s(list(model.best_shares().values())) <= 1.1 * best_s


def test_the_textbook_method_goes_through_its_coordinator():
    coordinator, shares = place(federation(), method="textbook")
    assert [site for site, share in shares.items() if share] == [coordinator]


def test_a_prediction_follows_the_links_and_spills_past_the_budget():
    request = JobRequest(model="m")
    usual = predict(request, 200, 10**6, federation(), 10**12)
    slow = predict(request, 200, 10**6, federation(lambda a, b: RATE / 10), 10**12)
    assert slow.link_seconds == pytest.approx(10 * usual.link_seconds, rel=0.25)
    assert slow.compute_seconds == usual.compute_seconds
    large = predict(request, 200, 10**6, federation(entries=10**10), 10**12)
    assert large.node_memory_bytes["a"] == 2**30 and large.node_spill_bytes["a"] > 10**10
