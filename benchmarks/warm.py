"""Warm nights against a cold job, on real processes over capped links.

    python benchmarks/warm.py [-k 64] [--data FILE.npz] [--changed 0 0.02] [--trend 1.5]

After a first version, ever larger shares of each site's rows are replaced by rows not seen before,
and a job starts from that version each time. With --trend, half of the rows that first change
also take up some rare items, a direction with about that many times the kth variance. Every answer
is checked against exact PCA.
"""

import numpy as np
import scipy.sparse
from tail import data_options, loaded, site_rows

from farspan.report.accuracy import check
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


def checked(sites, label, matrices, **request):
    model = sites.fit(label, **request)[1]
    answer = model.components_, model.explained_variance_, model.mean_
    print(
        "   ", check(matrices, *answer, privacy_cost=model.manifest.solution.quality.privacy_cost)
    )
    return model


def main():
    parser = data_options(__doc__)
    parser.add_argument("--changed", type=float, nargs="+", default=[0, 0.002, 0.02, 0.2])
    parser.add_argument("--trend", type=float, default=0)
    parser.add_argument("--policy", choices=["open", "private"], default="private")
    options, rng = parser.parse_args(), np.random.default_rng(0)
    shuffled = [x[rng.permutation(x.shape[0])] for x in site_rows(options)]
    sizes = [int(x.shape[0] / (1 + max(options.changed))) for x in shuffled]
    rows = [x[:size] for x, size in zip(shuffled, sizes, strict=True)]

    with loaded(rows, options.k, Wan(), options.policy) as sites:
        parent, done = checked(sites, "cold", rows), np.zeros(len(rows), int)
        for share in sorted(options.changed):
            ends = np.round(share * np.array(sizes)).astype(int)
            spans = zip(shuffled, sizes, done, ends, strict=True)
            fresh = [x[size + start : size + end] for x, size, start, end in spans]
            if options.trend and ends.any() and not done.any():
                fresh = with_trend(fresh, rows, options.trend * parent.explained_variance_[-1], rng)
            for site, (x, new, start, end) in enumerate(zip(rows, fresh, done, ends, strict=True)):
                sites.put(site, np.arange(start, end), new)
                rows[site] = scipy.sparse.vstack([x[:start], new, x[end:]], "csr")
            checked(sites, f"{share:.1%} changed", rows, parent=parent.manifest.version)
            done = ends


if __name__ == "__main__":
    main()
