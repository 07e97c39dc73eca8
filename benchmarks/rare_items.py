"""Whether a site's picks gain if it fits the unresolved items' vectors from its own rows.

python -m benchmarks.rare_items [ROWS.npz] [--k 32] [--rows 300000] [--columns 100000]

A fifth of the entries of some of the first site's users are hidden from the job and from the
fit. Without a file, the rows are generated. The first of six sites has 30% of the rows.
"""

import argparse

import numpy as np
import scipy.sparse as sp

from benchmarks.fraud import fit
from farspan.inputs.generate import Recipe, matrix

TOP, USERS, OWN_SHARE = 20, 3000, 0.3


def recall(values_of, seen, hidden):
    hits = 0
    for start in range(0, seen.shape[0], 200):
        rows = slice(start, start + 200)
        values = values_of(rows)
        values[seen[rows].tocoo().coords] = -np.inf
        picks = np.argpartition(values, -TOP, axis=1)[:, -TOP:]
        hits += (np.take_along_axis(hidden[rows].toarray(), picks, 1) != 0).sum()
    return hits / np.minimum(np.diff(hidden.indptr), TOP).sum()


def main():
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("file", nargs="?")
    for name, value in {"k": 32, "rows": 300_000, "columns": 100_000, "length": 50}.items():
        parser.add_argument(f"--{name}", type=int, default=value)
    options, rng = parser.parse_args(), np.random.default_rng(0)
    recipe = Recipe(options.rows, options.columns, options.length, sites=1, tastes=40)
    rows = sp.csr_array(sp.load_npz(options.file)) if options.file else matrix(recipe, 0)
    rows = rows[rng.permutation(rows.shape[0])].sign()
    own = int(OWN_SHARE * rows.shape[0])
    hidden = rows[: min(USERS, own)].copy()
    hidden.data *= rng.random(hidden.nnz) < 0.2
    hidden.eliminate_zeros()
    users = hidden.shape[0]
    rows = sp.csr_array(sp.vstack([rows[:users] - hidden, rows[users:]]))
    for policy in "open", "private":
        model = fit(rows, options.k, policy)
        known, scores = model.lookup_columns(range(rows.shape[1])), model.transform(rows[:own])
        cases = {policy: (known.components, np.where(known.resolved, known.mean, -np.inf))}
        if policy == "private":
            design = np.column_stack([scores, np.ones(own)])
            fitted = rows[:own].T @ design @ np.linalg.pinv(design.T @ design)
            for name, rare in ("rare items fitted", ~known.resolved), ("all fitted", True):
                cases[name] = (
                    np.where(np.reshape(rare, (-1, 1)), fitted[:, :-1], known.components),
                    np.where(rare, fitted[:, -1], known.mean),
                )
            shares = known.resolved.mean(), known.resolved[rows.indices].mean()
            print("resolved: {:.1%} of the items, with {:.1%} of the entries".format(*shares))
        for name, (loadings, mean) in cases.items():

            def values_of(some, loadings=loadings, mean=mean, scores=scores[:users]):
                return scores[some] @ loadings.T + mean

            print(f"{name}: recall@{TOP} {recall(values_of, rows[:users], hidden):.4f}", flush=True)


if __name__ == "__main__":
    main()
