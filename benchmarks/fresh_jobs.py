"""First private jobs on seeded rows in everyday units, with crawlers, copied rows and tiny sites.

    python benchmarks/fresh_jobs.py [--first 0] [--jobs 1000] [--processes 4] [--all]

It prints the jobs that have a fault, and exits with 1 if one commits outside its bound, or if 2%
of the cheap ones are refused. `--first N --jobs 1` repeats one.
"""

import farspan.node.pinning  # noqa: F401, I001

import argparse
import traceback
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from functools import partial

import numpy as np
import scipy.sparse as sp
from verdict import CHEAP, Verdict, judge

from farspan.inputs.generate import Recipe, matrix
from farspan.sim.chain import Chain
from farspan.specs import Weighting

UNITS = {  # from the picks of an item, which are 1 to 3
    "clicks": lambda rng, x: np.ones(x.nnz),
    "picks": lambda rng, x: x.data,
    "plays": lambda rng, x: np.ceil(x.data * rng.lognormal(0.3, 0.9, x.nnz)),
    "stars": lambda rng, x: (x.data + rng.integers(0, 4, x.nnz)).clip(1, 5),
    "likes": lambda rng, x: np.where(rng.random(x.nnz) < 0.15, -1, 1),
    "seconds": lambda rng, x: np.ceil(x.data * rng.exponential(600, x.nnz)),
    "cents": lambda rng, x: x.data * _prices(x.shape[1])[x.indices],
    "shares": lambda rng, x: x.data / np.repeat(x.sum(axis=1), np.diff(x.indptr)),
}
WEIGHTINGS = {
    "raw": Weighting(),
    "log1p": Weighting(values="log1p"),
    "tf-idf": Weighting(idf=True, row_norm="unit"),
}
DEAR = 0.03  # a job that truly costs more should be refused by its forecast
ODDITIES = "crawlers", "repeaters", "copied rows", "tiny site", "open site", "heavy users"


def _prices(items):
    return np.ceil(np.random.default_rng(items).lognormal(7, 0.6, items))


def add(sites, site, rows):
    sites[site] = sp.vstack([sites[site], sp.csr_array(rows, dtype="f4")], "csr")


def spoil(sites, oddity, rng):
    columns, usual = sites[0].shape[1], float(np.median(abs(sites[0].data)))
    anywhere = partial(rng.integers, len(sites))
    if oddity == "crawlers":
        for _ in range(rng.choice([1, 5, 20])):
            visited = rng.random((1, columns)) < rng.uniform(0.3, 1)
            add(sites, anywhere(), visited * usual * rng.choice([1, 3, 50]))
    elif oddity == "repeaters":
        for _ in range(rng.choice([1, 3, 30])):
            item = np.arange(columns) == rng.integers(columns)
            add(sites, anywhere(), item[None] * usual * 10 ** rng.uniform(2, 5))
    elif oddity == "copied rows":
        rows = (rng.random((rng.choice([1, 4]), columns)) < rng.uniform(0.1, 0.5)) * usual
        for site in range(len(sites)):
            add(sites, site, np.tile(rows, (rng.choice([1, 2, 30]), 1)))
    elif oddity == "tiny site":
        own = sites[0][: rng.choice([0, 1, 5, 60])]
        sites.append(own[:, rng.permutation(columns)] if rng.random() < 0.5 else own)
        sites[-1].sort_indices()
    elif oddity == "heavy users":
        items = rng.choice(columns, 5, replace=False)
        for site, x in enumerate(sites):
            fans = np.flatnonzero(rng.random(x.shape[0]) < 0.015)
            values = usual * np.ceil(rng.exponential(10, len(fans))).astype("f4")
            sites[site] = x + sp.csr_array((values, (fans, rng.choice(items, len(fans)))), x.shape)


def case(seed):
    """Its description, its sites' rows, k, and the other arguments of its job."""
    rng = np.random.default_rng([seed, 36])
    rows, columns = rng.choice([10_000, 40_000, 80_000, 160_000]), rng.choice([100, 300, 600, 1500])
    k, length = int(rng.choice([2, 4, 8, 16, 32])), int(rng.choice([4, 10, 25]))
    popularity, unit = str(rng.choice(["zipf", "zipf", "equal"])), str(rng.choice(list(UNITS)))
    fields = {"sites": int(rng.choice([2, 3, 4, 6])), "tastes": int(rng.choice([10, 40, 100]))}
    recipe = Recipe(int(rows), int(columns), length, popularity, seed=seed, **fields)
    sites = [matrix(recipe, site) for site in range(recipe.sites)]
    for x in sites:
        x.data = UNITS[unit](rng, x).astype("f4")
    oddities = [each for each in ODDITIES if rng.random() < 0.22]
    for oddity in oddities:
        spoil(sites, oddity, rng)
    weighting = str(rng.choice(["raw"] * 4 + ["tf-idf"] + ["log1p"] * (unit != "likes")))
    policies = ["open" if "open site" in oddities else "private"] + ["private"] * (len(sites) - 1)
    how = {"weighting": WEIGHTINGS[weighting], "policy": policies, "secret": seed}
    name = (
        f"{seed}: {rows} x {columns} x {length} {popularity} {unit} {weighting}, "
        f"{len(sites)} sites, k = {k}, {oddities}"
    )
    return name, sites, k, how | {"raw": not set(oddities) - {"tiny site", "open site"}}


def run(seed, epsilon):
    name, sites, k, how = case(seed)
    try:
        return name, judge(Chain(epsilon=epsilon), sites, k, **how)
    except Exception:
        return name, Verdict(1, words=traceback.format_exc(-2), faults=["error"])


def forecasts(found):
    """How the forecasts compare with what the jobs went on to miss and to report."""
    found = [each for each in found if each.forecast]
    early = [each for each in found if " to " in each.refusal.partition("variance")[0]]
    dear = [each for each in found if each.missed > DEAR]
    over = sum(each.reported > each.forecast.most_cost for each in found)
    under = sum(each.reported < each.forecast.least_cost for each in found)
    return (
        f"The forecast refused {len(early)} jobs, for at most "
        f"{max((each.refused_for for each in early), default=0):.2f}: "
        f"{sum(each.missed > DEAR for each in early)} of the {len(dear)} that miss over "
        f"{DEAR:.0%}, and {sum(each.reported <= 2 * CHEAP for each in early)} that would have "
        f"committed. Its figure worked for "
        f"{sum(each.reported <= each.forecast.most_cost for each in early)}. "
        f"{over} of all costs were over its range, and {under} under it."
    )


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--first", type=int, default=0)
    parser.add_argument("--jobs", type=int, default=1000)
    parser.add_argument("--processes", type=int, default=4)
    parser.add_argument("--epsilon", type=float, help="the sites' other limit")
    parser.add_argument("--all", action="store_true", help="print the jobs without a fault too")
    options, found = parser.parse_args(), []
    seeds = range(options.first, options.first + options.jobs)
    with ProcessPoolExecutor(options.processes) as pool:
        for name, verdict in pool.map(partial(run, epsilon=options.epsilon), seeds):
            found.append(verdict)
            if options.all or verdict.faults:
                print(f"{name}: {verdict}", flush=True)
    faults = Counter(fault for each in found for fault in each.faults)
    cheap = sum(each.missed < CHEAP for each in found)
    refused = [each.refused_for for each in found if each.refusal]
    outside = sum("understated" in each.faults and not each.refusal for each in found)
    print(
        f"{len(found)} jobs. {outside} committed outside their bound. {faults['refused']} of the "
        f"{cheap} cheap ones were refused. {sum(each < 0.5 for each in refused)} of all "
        f"{len(refused)} refusals spent under 0.5. Faults: {dict(faults)}"
    )
    if ratios := [each.reported / each.missed for each in found if each.missed > 0.002]:
        points = np.quantile(ratios, [0, 0.05, 0.5, 0.95, 1]).round(2).tolist()
        print(f"Reported over missed, from 0.2% on (least, 5%, median, 95%, most): {points}")
    print(forecasts(found))
    return bool(outside or faults["error"] or faults["refused"] >= max(0.02 * cheap, 1))


if __name__ == "__main__":
    raise SystemExit(main())
