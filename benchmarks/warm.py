"""A warm night against a cold job on the same rows, over capped links.

    python benchmarks/warm.py [-k 64] [--data FILE.npz] [--changed 0.02] [--trend 1.5]

After a first version, a share of each site's rows is replaced by rows not seen before. With
--trend, half of those also take up some rare items, a direction with about that many times the
kth variance. Both jobs are checked against exact PCA, under the open policy so that it can be.
"""

import numpy as np
import scipy.sparse
from tail import data_options, loaded, site_rows

from farspan.report.accuracy import check, exact_pca
from farspan.sim.wan import Wan

TREND_ITEMS = 100


def with_trend(fresh, matrices, variance, rng):
    """The fresh rows, with a common set of rare items added to every other one."""
    columns, rows = matrices[0].shape[1], sum(x.shape[0] for x in matrices)
    counts = sum(np.bincount(x.indices, minlength=columns) for x in matrices)
    items = rng.choice(np.flatnonzero(counts <= np.median(counts)), TREND_ITEMS, replace=False)
    followers = sum(x.shape[0] for x in fresh) / 2
    pattern = np.zeros((1, columns), np.float32)
    pattern[0, items] = np.sqrt(variance * rows / followers / TREND_ITEMS)
    follows = (np.arange(x.shape[0])[:, None] % 2 for x in fresh)
    sparse = scipy.sparse.csr_array
    return [
        x + sparse(f, dtype=np.float32) @ sparse(pattern)
        for x, f in zip(fresh, follows, strict=True)
    ]


def main():
    parser = data_options(__doc__)
    parser.add_argument("--changed", type=float, default=0.02)
    parser.add_argument("--trend", type=float, default=0)
    options, rng = parser.parse_args(), np.random.default_rng(0)
    shuffled = [x[rng.permutation(x.shape[0])] for x in site_rows(options)]
    counts = [round(x.shape[0] * options.changed / (1 + options.changed)) for x in shuffled]
    fresh = [x[:count] for x, count in zip(shuffled, counts, strict=True)]
    old = [x[count:] for x, count in zip(shuffled, counts, strict=True)]

    with loaded(old, options.k, Wan()) as sites:
        first, parent = sites.fit("the night before")
        if options.trend:
            fresh = with_trend(fresh, old, options.trend * parent.explained_variance_[-1], rng)
        for site, rows in enumerate(fresh):
            sites.put(site, np.arange(rows.shape[0]), rows)
        warm, *answers = sites.fit("warm", parent=first.version, warm=True)
        cold, model = sites.fit("cold", parent=first.version, warm=False)
        answers = [(m.components_, m.explained_variance_, m.mean_) for m in (*answers, model)]

    matrices = [*fresh, *(x[count:] for x, count in zip(old, counts, strict=True))]
    truth = exact_pca(matrices, options.k)
    for label, answer in zip(("warm", "cold"), answers, strict=True):
        print(label, check(matrices, *answer, truth))
    print(
        f"warm takes {warm.seconds / cold.seconds:.0%} of the time "
        f"and {warm.wan_bytes / cold.wan_bytes:.0%} of the bytes"
    )


if __name__ == "__main__":
    main()
