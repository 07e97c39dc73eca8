"""A chain of warm nights in one process, each checked against exact PCA.

    python benchmarks/nights.py [-k 64] [--data FILE.npz] [--nights 100] [--policy open] [--large]

Each night replaces a share of every site's rows: half its oldest, and half erased at random.
Some new items come every night. One trend creeps in throughout, and two come suddenly, at 1.5 and
1.15 times the kth variance, and then fade with their rows. Trends have random signs, so the mean
does not show them. A trend shows once half of it lies in the components.
--large rounds and steps as a job with over 2^23 values does.
"""

import farspan.node.pinning  # noqa: F401  # isort: skip

import argparse
import time
from collections import deque
from pathlib import Path

import numpy as np
import scipy.sparse as sp
from fit import split

from farspan.algorithm.layout import Layout
from farspan.inputs.generate import Recipe, matrix
from farspan.report.accuracy import bounded, check, exact_pca
from farspan.sim.inprocess import fit
from farspan.specs import SolverSettings

SITES = 6
HELD_BACK, LATE_ITEMS, TREND_ITEMS = 0.1, 0.05, 200
CREEP, SUDDEN = 0.06, {10: 1.5, 30: 1.15}  # added in a night, over the kth variance


def site_rows(options):
    if options.data:
        return [sp.csr_array(x, dtype=np.float32) for x in split(options.data)]
    shape = int(options.rows), int(options.columns), options.row_length, options.popularity
    return [matrix(Recipe(*shape, seed=options.seed), site) for site in range(SITES)]


def loading_errors(components, exact):
    """Each item's distance from its exact loadings, over their length."""
    left, _, right = np.linalg.svd(exact @ components.T)
    off = np.linalg.norm((left @ right) @ components - exact, axis=0)
    return off / np.maximum(np.linalg.norm(exact, axis=0), 1e-30)


def nights(pools, options, rng):
    """Each night's rows and the trends. Removed rows come round again, without their trends."""
    pools = [x[rng.permutation(x.shape[0])] for x in pools]
    held = [np.arange(int((1 - HELD_BACK) * x.shape[0])) for x in pools]
    waiting = [deque(range(len(ids), x.shape[0])) for ids, x in zip(held, pools, strict=True)]
    rows, columns = [x[ids] for x, ids in zip(pools, held, strict=True)], pools[0].shape[1]
    widths = np.linspace((1 - LATE_ITEMS) * columns, columns, options.nights + 1).astype(int)
    first = [x[:, : widths[0]] for x in rows]
    level = exact_pca(first, options.k).variances[options.k - 1]
    items = rng.choice(widths[0], 3 * TREND_ITEMS, replace=False)
    axes = np.full(len(items), TREND_ITEMS**-0.5), items, np.arange(4) * TREND_ITEMS
    trends = sp.csr_array(axes, (3, columns))
    yield first, trends[:, : widths[0]]

    for night, width in enumerate(widths[1:], 1):
        sizes = level * np.array([CREEP, *(s * (night == when) for when, s in SUDDEN.items())])
        for site, pool in enumerate(pools):
            count = round(options.changed * len(ids := held[site]))
            erased = count // 2 + rng.permutation(len(ids) - count // 2)[: count - count // 2]
            kept = np.delete(np.arange(len(ids)), np.r_[: count // 2, erased])
            waiting[site].extend(np.delete(ids, kept))
            new = np.array([waiting[site].popleft() for _ in range(count)], int)
            signs = rng.choice([-1, 0, 0, 0, 0, 0, 0, 1], (count, 3))
            scores = signs * np.sqrt(sizes * len(ids) / np.maximum(np.square(signs).sum(axis=0), 1))
            added = (pool[new] + sp.csr_array(scores) @ trends).astype(np.float32)
            held[site], rows[site] = np.r_[ids[kept], new], sp.vstack([rows[site][kept], added])
        yield [x[:, :width] for x in rows], trends[:, :width]


def main():
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("-k", type=int, default=64)
    parser.add_argument("--data", type=Path, help="an npz file, in place of generated rows")
    parser.add_argument("--rows", type=float, default=40e3)
    parser.add_argument("--columns", type=float, default=100e3)
    parser.add_argument("--row-length", type=float, default=100)
    parser.add_argument("--popularity", choices=["zipf", "equal"], default="zipf")
    parser.add_argument("--nights", type=int, default=100)
    parser.add_argument("--changed", type=float, default=0.02)
    parser.add_argument("--policy", choices=["open", "secure", "private"], default="open")
    parser.add_argument("--large", action="store_true")
    parser.add_argument("--seed", type=int, default=0, help="of generated rows, and of the changes")
    options, result, table, failed = parser.parse_args(), None, [], 0
    if options.large:
        Layout.small = False
    settings = SolverSettings(max_privacy_cost=1)
    print(" night  rounds    bits   CPU s  miss %  said %  item %")
    chain, shown = nights(site_rows(options), options, np.random.default_rng(options.seed)), []
    for night, (rows, trends) in enumerate(chain):
        start = time.process_time()
        result = fit(rows, options.k, settings, policy=options.policy, parent=result, warm=True)
        cpu_s, solution = time.process_time() - start, result.solution
        rows = bounded(rows, solution.row_bound)
        truth = exact_pca(rows, options.k)
        answer = result.components, solution.explained_variance, result.mean
        accuracy = check(rows, *answer, truth, privacy_cost=solution.quality.privacy_cost)
        used = abs(truth.components).max(axis=0) > 1e-12
        item = np.median(loading_errors(result.components, truth.components)[used])
        shares = accuracy.missed, solution.quality.missed_in_all or np.nan, item
        table.append([solution.rounds, result.bits_per_entry, cpu_s, *(100 * s for s in shares)])
        spans = truth.components[: options.k], result.components
        shown.append([np.square(trends @ w.T).sum(axis=1) > 0.5 for w in spans])
        failed += not accuracy.passes
        remark = "" if accuracy.passes else accuracy
        print(f"{night:6}", *(f"{v:7.3f}" for v in table[-1]), remark, flush=True)
    for over in np.median, np.mean, np.max:
        print(f"{over.__name__:6}", *(f"{v:7.3f}" for v in over(table[1:], axis=0)))
    for name, both in zip(["creeping", *SUDDEN.values()], np.transpose(shown), strict=True):
        exact, found = (
            f"{a.sum()} nights from night {a.argmax()}" if a.any() else "never" for a in both
        )
        print(f"trend {name}: exact PCA shows it {exact}, the job {found}")
    print(f"{failed} of {len(table)} versions miss the contract")


if __name__ == "__main__":
    main()
