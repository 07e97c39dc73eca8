"""Bits per entry, and whether they were saved at the expense of rare items.

    python benchmarks/tail.py [-k 64] [--data FILE.npz | --rows N --columns N --popularity equal]

One job runs on six sites, with the open policy unless `--policy private` is given. Its answer is
compared with exact PCA in two ways: recall@20 of entries held out from sampled rows, and each
item's loadings after the rotation that fits the two answers best. An exchange of directions at the
kth eigenvalue counts as error there.
"""

import argparse
import tempfile
from contextlib import contextmanager
from pathlib import Path

import numpy as np
import scipy.sparse
from fit import split

from farspan import Client
from farspan.inputs.generate import Recipe, matrix
from farspan.jobs.api import JobRequest
from farspan.report.accuracy import check, exact_pca
from farspan.rows.batch import Batch
from farspan.sim.federation import Federation
from farspan.specs import ModelSpec

NAME = "benchmark"
SITES = 6
BATCH_ROWS = 20_000
HELD_OUT_SHARE = 0.2
TOP = 20


def data_options(description):
    parser = argparse.ArgumentParser(description=description.splitlines()[0])
    parser.add_argument("-k", type=int, default=64)
    parser.add_argument("--data", type=Path, help="an npz file, in place of generated rows")
    parser.add_argument("--rows", type=float, default=40e3)
    parser.add_argument("--columns", type=float, default=100e3)
    parser.add_argument("--row-length", type=float, default=100)
    parser.add_argument("--popularity", choices=["zipf", "equal"], default="zipf")
    return parser


def site_rows(options):
    if options.data:
        return [scipy.sparse.csr_array(x, dtype=np.float32) for x in split(options.data)]
    shape = int(options.rows), int(options.columns), options.row_length, options.popularity
    return [matrix(Recipe(*shape), site) for site in range(SITES)]


class Sites:
    """A federation's clients, with one dataset and one model."""

    def __init__(self, federation, columns, k):
        self._clients = [Client(federation.connect(site)) for site in federation.sites]
        self._values = (SITES - 1) * columns * k
        self._batches = 0
        self._home = self._clients[0]
        self._home.rows.create_dataset(NAME, columns=columns)
        self._home.jobs.create_model(ModelSpec(name=NAME, dataset=NAME, k=k, max_privacy_cost=1))
        self._home.jobs.wait_declared(NAME)

    def put(self, site, keys, rows):
        for start in range(0, len(keys), BATCH_ROWS):
            part = slice(start, start + BATCH_ROWS)
            self._batches += 1
            batch = Batch.from_matrix(keys[part], rows[part])
            self._clients[site].rows.put(NAME, f"batch{self._batches}", batch)

    def fit(self, label, **request):
        """Run a job and print what it cost. Returns its status and its model."""
        jobs = self._home.jobs
        status = jobs.wait(jobs.submit(JobRequest(model=NAME, **request)).job)
        model = self._home.model(NAME, status.version)
        solution = model.manifest.solution
        print(
            f"{label}: {status.seconds:.1f} s, {solution.rounds} rounds, "
            f"{8 * status.wan_bytes / self._values:.1f} bits per entry, "
            f"estimates {solution.quality.missed_estimate:.4%} missed",
            flush=True,
        )
        return status, model


@contextmanager
def loaded(matrices, k, wan=None, policy="open"):
    with (
        tempfile.TemporaryDirectory() as folder,
        Federation(folder, SITES, wan=wan, policy=policy) as federation,
    ):
        sites = Sites(federation, matrices[0].shape[1], k)
        for site, rows in enumerate(matrices):
            sites.put(site, np.arange(rows.shape[0]), rows)
        yield sites


def hold_out(rows, count, rng):
    """The rows less some entries of `count` of them, and those rows' (kept, held out) entries."""
    users = np.sort(rng.permutation(rows.shape[0])[:count])
    held = rows.copy()
    sampled = np.isin(np.arange(rows.shape[0]), users).repeat(np.diff(rows.indptr))
    held.data *= sampled & (rng.random(rows.nnz) < HELD_OUT_SHARE)
    held.eliminate_zeros()
    kept = rows - held
    return kept, (kept[users], held[users])


def recall(components, mean, samples):
    """The mean share of a row's held-out entries that are among its best unseen items."""
    shares = []
    for kept, held in samples:
        scores = (kept @ components.T - components @ mean).astype(np.float32)
        for start in range(0, len(scores), 64):
            part = slice(start, start + 64)
            guess = scores[part] @ components + mean
            guess[kept[part].nonzero()] = -np.inf
            best = np.argpartition(guess, -TOP, axis=1)[:, -TOP:]
            for items, wanted in zip(best, held[part].tolil().rows, strict=True):
                if wanted:
                    shares.append(np.isin(wanted, items).mean())
    return np.mean(shares)


def loading_errors(components, exact):
    """Each item's distance from its exact loadings, over their length."""
    left, _, right = np.linalg.svd(exact @ components.T)
    off = np.linalg.norm((left @ right) @ components - exact, axis=0)
    return off / np.maximum(np.linalg.norm(exact, axis=0), 1e-30)


def main():
    parser = data_options(__doc__)
    parser.add_argument("--users", type=int, default=1000, help="sampled at each site for recall")
    parser.add_argument("--policy", choices=["open", "private"], default="open")
    options, rng = parser.parse_args(), np.random.default_rng(0)
    pairs = (hold_out(rows, options.users, rng) for rows in site_rows(options))
    matrices, samples = zip(*pairs, strict=True)
    with loaded(matrices, options.k, policy=options.policy) as sites:
        model = sites.fit("job")[1]
        components, variances, mean = model.components_, model.explained_variance_, model.mean_

    truth = exact_pca(matrices, options.k)
    print(check(matrices, components, variances, mean, truth))
    exact = truth.components.astype(np.float32)
    used = sum(np.bincount(x.indices, minlength=len(mean)) for x in matrices) > 0
    median, high = np.quantile(loading_errors(components, exact)[used], [0.5, 0.9])
    print(f"loadings: the median item is {median:.1%} off, and the 90th percentile {high:.1%}")
    ours, best = (recall(w, mean, samples) for w in (components, exact))
    print(f"recall@{TOP}: {ours:.4f}, against {best:.4f} for exact PCA ({ours / best - 1:+.2%})")


if __name__ == "__main__":
    main()
