"""Warm nights on rows that stay, change their units, or no longer fit the parent."""

from functools import partial

import numpy as np
import scipy.sparse as sp

from farspan.sim.chain import Chain
from farspan.specs import Allowance, SolverSettings, Weighting
from tests.algorithm import tables
from tests.campaign.data import draw
from tests.privacy import rows
from tests.privacy.judge import NOTHING_SPARE, series, steady
from tests.privacy.rows import baskets, clicks, generated, random, split, with_plays, with_years

NO_SPARE, COMMITS = {"allowance": NOTHING_SPARE}, {"cost": 0.01}
RESCALED = COMMITS | {"variance": 0.1, "total": 0.05}
SLOW_FADE = np.linspace(0.92, 0.44, 7)


def unchanged(k, make, nights, loss, job, first=None, chain=None, **how):
    """Nights lose at most that share of what their cold parent captured."""
    sites, chain = make(), None if chain is None else Chain(**chain)
    version = parent = job(sites, k, chain=chain, **first or {})
    for _ in range(nights):
        version = job(sites, k, version, chain=chain, **how)
        job.at_most("loss of a night", 1 - (1 - version.missed) / (1 - parent.missed), loss)


def many_rounds(first, job):
    make, settings = (
        partial(clicks, 40_000, 800, 40, sites=4, planted=4),
        SolverSettings(rounds=9, max_privacy_cost=1),
    )
    unchanged(40, make, 1, 0.001, job, {"allowance": first}, settings=settings)


def with_heavy_users():
    rng = random(1)
    each = ([rows.uneven_users(rng, 33_000, 10), rows.uneven_users(rng, 1000, 2500)] for _ in "abc")
    return [sp.vstack(both, "csr") for both in each]


def lognormal_lengths():
    rng = random(1)
    return [rows.uneven_users(rng, 12_000, 100, 1.5) for _ in range(3)]


def wide_catalogue(job):
    sites = rows.widened(generated(40_000, 400, 20, sites=3), 60_000)
    night = job(sites, 8, parent := job(sites, 8))
    job.at_most("rise of the cost", night.quality.privacy_cost - parent.quality.privacy_cost, 0.001)


def drowned_catalogue(job):
    pools, first, version = (
        generated(100_000, 300_000, 50, sites=3, seed=31, unevenness=1.5, tastes=400),
        None,
        None,
    )
    for share in 0.94, 0.96, 0.98:
        version = job([x[: int(share * x.shape[0])] for x in pools], 32, version)
        first = first or version
    job.at_most("change of a variance", abs(version.stated / first.stated - 1).max(), 0.05)
    job.limit(version, cost=0.03)


def noisy_means(job):
    """The noise on the means passes for no component."""
    sites = clicks(2000, 8000, 30, sites=4)
    night = job(sites, 32, first := job(sites, 32))
    job.at_least("items kept", night.published.mean() / first.published.mean(), 0.9)
    job.at_least("variance kept", night.variances.sum() / first.variances.sum(), 0.98)
    job.at_least("stated variance kept", night.stated.sum() / first.stated.sum(), 0.98)


def unfit(make):
    x = sp.vstack(sites := make())
    return generated(*x.shape, x.nnz // x.shape[0], seed=1, shuffled=False), sites


def replaced():
    rng = random(0)
    old, new = ([draw(rng, site, 4500) for site in range(2)] for _ in range(2))
    return old, [sp.vstack([a[2000:], b[:2000]], "csr") for a, b in zip(old, new, strict=True)]


def blanked():
    x = 74 + random(0).standard_normal((12_000, 20)) * np.linspace(1, 0.2, 20)
    return split(x), split(x * (np.arange(12_000) >= 30)[:, None])


def monthly_to_daily():
    rng = random(0)
    mix = rng.standard_normal((12, 12)) / np.arange(1, 13)[:, None] ** 0.5
    monthly = 100 * np.exp(rng.standard_normal((10_000, 12)) @ mix / 2)
    return [split(monthly), *[split(monthly / np.r_[1, np.full(11, 30)])] * 3]


def clubs(fading):
    """Of 8 items each. The 24 largest have that share of their users, and the rest pick any."""
    rng, sizes = random(0), np.r_[np.linspace(1800, 1400, 24), 1100, [300] * 40]
    club = np.repeat(np.arange(len(sizes)), sizes.astype(int))
    row, place = np.nonzero(rng.random((len(club), 8)) < 0.7)
    strays = ((club < 24) & (rng.random(len(club)) > fading))[row]
    items = np.where(strays, rng.integers(24, size=len(row)), club[row]) * 8 + place
    return split(rows.ones(row, items, (len(club), 8 * len(sizes))))


def outlasting(job):
    night = job(clubs(0.4), 2, job(clubs(1), 2))
    job.at_least("steady taste", np.square(night.components[:, 24 * 8 :][:, :8]).sum(), 0.9)


def dissolving():
    """The items of 20 large clubs stop going together, which leaves 60 small, equal clubs."""
    rng, sizes = random(0), np.r_[np.linspace(5, 4, 20), np.ones(60)]
    club = rng.choice(80, 40_000, p=sizes / sizes.sum())
    users, places = np.nonzero(rng.random((40_000, 10)) < 0.7)
    items = np.r_[10 * club[users] + places, rng.integers(800, size=40_000)]
    users = np.r_[users, :40_000]
    moved = np.where((items < 200) & (users < 36_000), rng.integers(36_000, size=len(users)), users)
    return [split(rows.ones(each, items, (40_000, 800))) for each in (users, moved)]


def shoppers(rng, users, length, tastes):
    """Each item belongs to a taste, whose users take four fifths of their items from it."""
    shop, shares = random(0), np.arange(2, tastes + 2) ** -0.7
    popularity = shop.permutation(np.arange(5, 1505) ** -0.7)
    of_item = shop.integers(tastes, size=1500)
    row = np.repeat(
        np.arange(users), (length * rng.lognormal(-0.125, 0.5, users)).clip(1).astype(int)
    )
    of_entry, items = rng.choice(tastes, users, p=shares / shares.sum())[row], np.zeros_like(row)
    for taste in range(tastes):
        liked, own = popularity * (of_item == taste), of_entry == taste
        odds = 0.8 * liked / liked.sum() + 0.2 * popularity / popularity.sum()
        items[own] = rng.choice(1500, own.sum(), p=odds)
    return rows.ones(row, items, (users, 1500))


def light_users_join():
    old, new = shoppers(rng := random(1), 30_000, 20, 30), shoppers(rng, 45_000, 2, 8)
    return split(old), split(sp.vstack([old, new], "csr"))


def new_users_with_new_items():
    old, new = tables.counts(rng := random(3), 40_000, 400), tables.counts(rng, 2000, 60)
    for x in old, sp.csr_array(sp.block_diag([old, new])):
        yield split(sp.diags(x.power(2).sum(axis=1) ** -0.5) @ x, 2)


def skipping(rng, *counts):
    """Two cases were drawn among others, which took these choices."""
    for count in counts:
        rng.integers(count)
    return rng


def beside_small_sites():
    rng, count = skipping(random(3, 11), 2, 2, 3, 2, 2, 3), 30_000
    tastes = rng.choice(8, count, p=rng.dirichlet(np.full(8, 4)))
    liked = skipping(rng, 2).integers(8, size=800) == np.arange(8)[:, None]
    shares = (1 + 3 * liked) * (np.arange(800) + 20) ** -0.6
    shares *= 15 / shares.sum(axis=1, keepdims=True)
    draws, activity = rng.random((count, 800), "f4"), rng.lognormal(0, 0.4, (count, 1))
    x = sp.csr_array(1.0 * (draws < shares.astype("f4")[tastes] * activity.astype("f4")))
    x.data *= skipping(rng, 6).integers(1, 6, x.nnz)
    places = rng.choice(6, count, p=[0.246] * 4 + [0.008] * 2)
    return [x[places == site] for site in range(6)]


def with_cliques(rng, count):
    x = tables.ones(rng, count, 200).toarray()
    for _ in range(rng.integers(1, 6)):
        users = rng.choice(count, rng.integers(2, count // 30), replace=False)
        items = rng.choice(200, rng.integers(2, 25), replace=False)
        x[users] *= rng.random() >= 0.5
        x[np.ix_(users, items)] = 1
    return x


def plateau():
    (rng := skipping(random(29, 7), 3, 3, 14, 6, 3, 4, 4)).random()
    old = with_cliques(skipping(rng, 4, 2), 40_000)
    rng.random()
    for x in old, np.vstack([old, with_cliques(skipping(rng, 3, 10), 13_333)]):
        places = (own := random(29)).choice(3, len(x), p=own.dirichlet(np.full(3, 0.3)))
        yield [sp.csr_array(x[places == site]) for site in range(3)]


def bots(before, after, job):
    """A large job's masked totals must have room for a component that comes or goes."""
    sites, how = clicks(40_000, 2000, 30, sites=6), {"policy": "masked", "large": True}
    parent = job(rows.with_bots(sites, before, 60, 1), 16, **how)
    job.limit(job(rows.with_bots(sites, after, 60, 1), 16, parent, **how), missed=2 * parent.missed)


def changing(k, *changes, make=baskets, **how):
    """Each change makes a night's table from that of `make`."""
    return series(k, lambda: (split(change(x)) for x in [make()] for change in changes), **how)


def plays(fans, times=500.0):
    return partial(with_plays, fans=fans, times=times)


def own_items(value):
    return lambda x: sp.hstack([x, value * sp.eye_array(30_000, 50, format="csr")], "csr")


def times(factor):
    return lambda x: x * factor


def years():
    return with_years(baskets())


HEAVY_PLAYS = {"make": partial(baskets, 1000, 20), "row_bound": 14.0}
FAR = {"total": 0.1}

CASES = {
    "many rounds": partial(many_rounds, None),
    "many rounds after a weak parent": partial(many_rounds, Allowance(1, 1)),
    "small data": partial(unchanged, 32, rows.small, 3, 0.04),
    "heavy users": partial(
        unchanged, 12, with_heavy_users, 2, 0.001, chain={}, limits={"cost": 0.015, "epsilon": 1000}
    ),
    "lognormal lengths": steady(6, lognormal_lengths, 2, chain={}, limits=COMMITS),
    "a wide catalogue": wide_catalogue,
    "a drowned catalogue": drowned_catalogue,
    "noisy means": noisy_means,
    "noise that dwarfs the residuals": steady(
        16, lambda: split(tables.ones(random(1), 3000, 1000, 6)), 1
    ),
    "a flat spectrum": steady(
        8,
        partial(clicks, 20_000, 1000, 10, "equal", sites=2, tastes=40),
        2,
        later={"limits": {"overstated": 1}},
    ),
    "beside small sites": steady(8, beside_small_sites, 3, later={"limits": {"exposure": 0.05}}),
    "an unfit parent, small": series(8, partial(unfit, rows.small)),
    "an unfit parent, middling": series(8, partial(unfit, rows.middling)),
    "other tastes for items as popular": series(
        16,
        lambda: (clicks(40_000, 500, 30, "equal", sites=4, seed=n, shuffled=False) for n in (1, 2)),
        policy="masked",
        large=True,
    ),
    "no bots in a large job": partial(bots, 0, 0),
    "bots come to a large job": partial(bots, 0, 300),
    "bots leave a large job": partial(bots, 300, 0),
    "many rows replaced": series(
        16, replaced, {"allowance": Allowance(1.5, 2.25)}, {"allowance": Allowance(0.0032, 0.084)}
    ),
    "blank rows": series(3, blanked),
    "blank rows, no spare": series(3, blanked, later=NO_SPARE),
    "a heavily played item": changing(8, plays(0), plays(50, 100.0), **HEAVY_PLAYS),
    "a heavily played item, no spare": changing(
        8, plays(0), plays(50, 100.0), later=NO_SPARE, **HEAVY_PLAYS
    ),
    "fifty items of one user each": changing(
        4, own_items(0), own_items(100), last=COMMITS, **HEAVY_PLAYS
    ),
    "a new large value beside years": changing(
        4, plays(0), plays(1), make=years, first={"limits": COMMITS}
    ),
    "a large value beside years, no spare": changing(
        4, plays(1), plays(1), make=years, later=NO_SPARE
    ),
    "far rows whose units halve": changing(
        8,
        times(1),
        *[times(0.5)] * 3,
        make=lambda: with_plays(with_years(baskets(rows=10_000)), 4),
        chain={},
        limits=FAR,
    ),
    "columns that shrink": series(6, monthly_to_daily),
    "values shrink": changing(
        4, times(1), times(0.01), first={"limits": {"exposure": 2.1}}, last=RESCALED
    ),
    "years arrive": changing(4, plays(0), with_years, last=RESCALED),
    "years leave": changing(4, with_years, plays(0), last=RESCALED),
    "years of birth shrink": changing(
        4,
        times(1),
        times(0.01),
        make=lambda: with_years(baskets(), 1950, 2008),
        last={"variances_sum": 0.05, "total": 0.05},
    ),
    "leaders fade at once": outlasting,
    "leaders fade at once, no spare": series(2, lambda: map(clubs, [1, 0.4]), later=NO_SPARE),
    "leaders fade slowly": series(2, lambda: map(clubs, [1, *SLOW_FADE])),
    "leaders fade slowly, no spare": series(2, lambda: map(clubs, [1, *SLOW_FADE]), later=NO_SPARE),
    "leaders dissolve": series(6, dissolving, last={"overrated": 0.2}),
    "light users join": series(12, light_users_join, later={"allowance": Allowance(0.015, 0.07)}),
    "new users with new items": series(16, new_users_with_new_items),
    "unit rows on a plateau": series(24, plateau, weighting=Weighting(idf=True, row_norm="unit")),
}
