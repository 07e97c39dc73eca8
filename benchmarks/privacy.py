"""What the private policy costs against exact PCA, and what it says that it costs.

    python benchmarks/privacy.py gowalla.npz -k 64 --seeds 3 --recall
    python benchmarks/privacy.py zipf:400000:80000:100 equal:100000:10000:100:binary -k 8 64
    python benchmarks/privacy.py zipf:400000:80000:100 -k 64 --recall --epsilon 4 13 50 200 0

Data is a scipy matrix, split in order among six uneven sites, or POPULARITY:ROWS:COLUMNS:LENGTH
with an optional kind of values. Jobs run in this process, with the cluster's bits.
"""

import farspan.node.pinning  # noqa: F401, I001

import argparse
from itertools import pairwise, product

import numpy as np
import scipy.sparse as sp

from farspan.config import EXPOSURE_LIMIT
from farspan.inputs.generate import Recipe, matrix
from farspan.report.accuracy import bounded, check, exact_pca
from farspan.sim.chain import Chain
from farspan.specs import SolverSettings

SHARES = 0.30, 0.22, 0.17, 0.14, 0.10, 0.07
HELD_OUT, HIDDEN, LISTED = 0.1, 0.2, 20  # of the rows, of their items, and items recommended


def load(name):
    if name.endswith(".npz"):
        rows = sp.csr_array(sp.load_npz(name))
        ends = np.rint(np.cumsum([0, *SHARES]) * rows.shape[0]).astype(int)
        return [rows[start:stop] for start, stop in pairwise(ends)]
    popularity, rows, columns, length, *values = name.split(":")
    kind = {"values": values[0]} if values else {}
    recipe = Recipe(int(rows), int(columns), int(length), popularity, **kind)
    return [matrix(recipe, site) for site in range(recipe.sites)]


def hold_out(matrices):
    rng = np.random.default_rng(0)
    held = [rng.random(rows.shape[0]) < HELD_OUT for rows in matrices]
    pairs = list(zip(matrices, held, strict=True))
    return [rows[~out] for rows, out in pairs], sp.vstack([rows[out] for rows, out in pairs], "csr")


def recall(rows, components, mean, listable=1):
    """The mean share of a row's hidden items that its other items bring into its list."""
    w, mean, shares = components.astype(np.float32), mean.astype(np.float32), []
    for seed in range(3):
        hidden = rows.copy()
        hidden.data *= np.random.default_rng(seed).random(rows.nnz) < HIDDEN
        tested = (hidden != 0).sum(axis=1) > 0
        known, hidden = (rows - hidden)[tested], (hidden != 0)[tested].toarray()
        scores = (known @ w.T - w @ mean) @ w + mean
        scores[known.nonzero()] = -np.inf
        scores[:, ~np.broadcast_to(listable, len(mean)).astype(bool)] = -np.inf
        listed = np.argpartition(-scores, LISTED, axis=1)[:, :LISTED]
        shares.append(np.take_along_axis(hidden, listed, 1).sum(axis=1) / hidden.sum(axis=1))
    return np.concatenate(shares).mean()


def by_popularity(rows, result, exact):
    """In each tenth of the items, the median cosine with the exact loadings, and as reported."""
    w, exact = result.components.T.astype(float), exact.T
    left, _, right = np.linalg.svd(w.T @ exact)
    lengths = np.linalg.norm(w, axis=1) * np.linalg.norm(exact, axis=1)
    cosines = (w @ left @ right * exact).sum(axis=1) / np.maximum(lengths, 1e-300)
    tenths = np.array_split(np.argsort(-(rows != 0).sum(axis=0), kind="stable"), 10)
    return " ".join(
        f"{np.median(cosines[t]):.2f}/{np.median(result.reliability[t]):.2f}" for t in tenths
    )


def nights(matrices, k, seed, epsilon, options):
    """The last night's rows and result. With a window, each night replaces one day's rows."""
    settings, result, days = SolverSettings(seed=seed, max_privacy_cost=1), None, options.window
    chain = Chain(days or 0, options.limit, epsilon)
    for night in range(options.nights):
        own = matrices
        if days:
            day = [rows.shape[0] // (days + options.nights) for rows in matrices]
            own = [x[night * n :][: days * n] for x, n in zip(matrices, day, strict=True)]
        result = chain.night(own, k, settings, policy=options.policy, secret=seed)
        quality = result.solution.quality
        print(
            f"  night {night}: reported {quality.privacy_cost:.3%}, exposure {quality.exposure}, "
            f"{result.solution.rounds} rounds, {result.bits_per_entry:.1f} bits per entry",
            flush=True,
        )
    return own, result


def measure(matrices, held, k, seed, epsilon, options):
    matrices, result = nights(matrices, k, seed, epsilon, options)
    matrices = bounded(matrices, result.solution.row_bound)
    solution, truth = result.solution, exact_pca(matrices, k)
    accuracy = check(matrices, result.components, solution.explained_variance, result.mean, truth)
    words = f"true cost {accuracy.missed:.3%}, reported {solution.quality.privacy_cost:.3%}"
    if solution.privacy:
        words += f"; the job has epsilon {solution.privacy.epsilon:.4g}"
    if held is not None:
        popularity = sum((rows != 0).sum(axis=0) for rows in matrices)
        rare = popularity < np.quantile(popularity, 0.9)
        for name, sought in ("recall", 1), ("outside the top tenth", rare):
            exact = recall(held, truth.components[:k], truth.mean, sought)
            found = recall(held, result.components, result.mean, sought * result.components.any(0))
            words += f"; {name} {found / exact:.3f} of exact"
    if result.reliability is not None:
        cosines = by_popularity(sp.vstack(matrices), result, truth.components[:k])
        words += f"; {solution.quality.resolved_items:.0%} resolved; cosines {cosines}"
    return words


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("data", nargs="+")
    parser.add_argument("-k", type=int, nargs="+", required=True)
    parser.add_argument("--policy", choices=["private", "masked", "open"], default="private")
    parser.add_argument("--seeds", type=int, default=1)
    parser.add_argument("--nights", type=int, default=1, help="each starts from the last")
    parser.add_argument("--recall", action="store_true", help="on a tenth of the rows, held out")
    parser.add_argument("--window", type=int, help="in days; the rows also cover the later nights")
    parser.add_argument("--limit", type=float, default=EXPOSURE_LIMIT, help="of the exposure")
    parser.add_argument(
        "--epsilon", type=float, nargs="+", default=[0], help="the other limit; 0: none"
    )
    options = parser.parse_args()
    for name in options.data:
        matrices, held = hold_out(load(name)) if options.recall else (load(name), None)
        for k, epsilon, seed in product(options.k, options.epsilon, range(options.seeds)):
            words = measure(matrices, held, k, seed, epsilon, options)
            print(f"{name}, k = {k}, epsilon limit {epsilon or None}: {words}", flush=True)


if __name__ == "__main__":
    main()
