"""A first private job and two weeks of nights under the defaults, each checked against exact PCA.

    python benchmarks/realistic_nights.py [thin counts crowded] [--scale 0.3] [--epsilon 13]

Users come and go, and each night a day of their entries leaves a 30-day window while another
arrives. One user in a thousand is erased each night, and `EVENTS` happen. It exits with 1 if a
night is refused, misses over 0.5%, or breaks its bound.
"""

import farspan.node.pinning  # noqa: F401, I001

import argparse

import numpy as np
import scipy.sparse as sp
from verdict import CHEAP, exact, judge

from farspan.inputs.generate import Recipe, matrix
from farspan.sim.chain import Chain
from farspan.specs import Weighting

SEQUENCES = {  # users, entries a row, values, k
    "thin": (500_000, 25, "binary", 16),
    "counts": (300_000, 50, "counts", 12),
    "crowded": (150_000, 200, "binary", 20),
}
ITEMS, NEW_ITEMS, WINDOW_DAYS, ERASED = 20_000, 40, 30, 0.001
CRAWLERS, VIRAL, FARM, FARM_ERASED, WITHDRAWN = 2, 5, 8, 11, 12
EVENTS = {
    CRAWLERS: "five crawlers, and a bot that repeats one item",
    VIRAL: "new items go viral, and then fade",
    FARM: "a farm of 300 bots",
    FARM_ERASED: "the farm is erased",
    WITHDRAWN: "20 popular items are withdrawn",
}
VIRAL_STRENGTHS = 2.0, 4.0, 5.0, 4.0, 3.0  # over eigenvalue k; the last one stays


class World:
    def __init__(self, users, length, values, k, options):
        self.rng, self.days = np.random.default_rng(options.seed), WINDOW_DAYS + options.nights
        length *= self.days / WINDOW_DAYS
        recipe = Recipe(users, ITEMS - NEW_ITEMS, length, seed=options.seed, values=values)
        self.sites = [self._site(matrix(recipe, site)) for site in range(recipe.sites)]
        self.users, self.value = users, 1 if values == "binary" else 3
        self.crawled = self.rng.random((5, ITEMS)) < self.rng.uniform(0.3, 0.9, (5, 1))
        self.farm = np.zeros((300, ITEMS), "f4")
        self.farm[:, self.rng.choice(ITEMS, 60)] = self.value * (self.rng.random((300, 60)) < 0.9)
        self.picks = self.rng.random((1000, NEW_ITEMS)) < 0.5
        counts = np.bincount(self.sites[0][0].indices, minlength=ITEMS)
        self.popular = np.argsort(-counts)[self.rng.choice(200, 20, replace=False)]
        self.level = exact(self.rows(0), k)[0][-1] / (NEW_ITEMS / 4)  # the share of fans at par

    def _site(self, x):
        """Its entries, their days, and each user's night of erasure and taste for trends."""
        x.resize((x.shape[0], ITEMS))
        users, day = x.shape[0], self.rng.integers(self.days, size=x.nnz, dtype=np.int16)
        first, last = self.rng.integers(-400, self.days, users), self.rng.integers(0, 400, users)
        first, last = (np.repeat(a.astype(np.int16), np.diff(x.indptr)) for a in (first, last))
        day[(day < first) | (day > last)] = -1
        return x, day, self.rng.geometric(ERASED, users), self.rng.random(users)

    def rows(self, night):
        return [self._rows(night, site, *own) for site, own in enumerate(self.sites)]

    def _rows(self, night, site, x, day, erased, taste):
        x = x.copy()
        x.data *= (night <= day) & (day < night + WINDOW_DAYS)
        if night >= WITHDRAWN:
            x.data *= ~np.isin(x.indices, self.popular)
        if night >= VIRAL:
            strength = VIRAL_STRENGTHS[min(night - VIRAL, len(VIRAL_STRENGTHS) - 1)]
            fans = np.flatnonzero(taste < strength * self.level)
            fan, item = np.nonzero(self.picks[fans % len(self.picks)])
            where = fans[fan], ITEMS - NEW_ITEMS + item
            x = x + sp.csr_array((np.ones(len(fan), "f4"), where), x.shape)
        x.eliminate_zeros()
        parts = [x[(erased > night) & (np.diff(x.indptr) > 0)]]
        if night >= CRAWLERS and site == 1:
            parts.append(self.crawled * self.value)
        if night >= CRAWLERS and site == 2:
            parts.append((np.arange(ITEMS) == 7)[None] * 5000)
        if FARM <= night < FARM_ERASED:
            parts.append(self.farm[site :: len(self.sites)])
        return sp.vstack([sp.csr_array(part, dtype="f4") for part in parts], "csr")


def sequence(name, options):
    users, *shape, k = SEQUENCES[name]
    world = World(int(users * options.scale), *shape, k, options)
    chain = Chain(WINDOW_DAYS, epsilon=options.epsilon)
    how = {"weighting": Weighting(values=options.values), "threads": options.threads}
    for night in range(options.nights + 1):
        verdict = judge(chain, world.rows(night), k, not night, secret=options.seed, **how)
        w, words = chain.last.components, f"  <- {EVENTS[night]}" if night in EVENTS else ""
        verdict.faults += ["missed"] * int(verdict.missed > options.most)
        if night >= VIRAL:
            found = np.square(w[:, -NEW_ITEMS:].sum(axis=1)).sum() / NEW_ITEMS
            verdict.words += f", {found:.0%} of the trend"
        if night >= WITHDRAWN:
            stayed = w[:, world.popular].any(axis=0).sum()
            verdict.faults += [f"{stayed}_withdrawn_items_stay"] * bool(stayed)
        print(f"{name} {night:2}: {verdict}{words}", flush=True)
        yield verdict


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("sequences", nargs="*", default=list(SEQUENCES))
    parser.add_argument("--scale", type=float, default=1, help="of the users")
    parser.add_argument("--nights", type=int, default=14)
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--values", default="raw", help="the model's weighting")
    parser.add_argument("--threads", type=int, default=0)
    parser.add_argument("--epsilon", type=float, help="the sites' other limit")
    parser.add_argument("--most", type=float, default=CHEAP, help="that a night may miss")
    options, failed = parser.parse_args(), False
    for name in options.sequences:
        found = list(sequence(name, options))
        refused, worst = sum(bool(v.refusal) for v in found), max(v.missed for v in found)
        print(f"{name}: the worst night missed {worst:.3%}, and {refused} were refused", flush=True)
        failed |= any(v.refusal or {"missed", "understated"} & set(v.faults) for v in found)
    return failed


if __name__ == "__main__":
    raise SystemExit(main())
