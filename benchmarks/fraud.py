"""How well `fraud_score` tells held-out real users from random-item users of the same lengths.

python benchmarks/fraud.py ROWS.npz [--k 64] [--policy open]
"""

import argparse
import subprocess
import sys
import tempfile
from pathlib import Path

import numpy as np
import scipy.sparse
from sklearn.metrics import roc_auc_score

from farspan import Model


def fit(rows, k, policy):
    with tempfile.TemporaryDirectory() as name:
        files = [Path(name, f"site{i}.npz") for i in range(2)]
        for i, file in enumerate(files):
            scipy.sparse.save_npz(file, rows[i::2])
        options = ["-k", str(k), "--wan", "none", "--threads", "1", "--policy", policy]
        options += ["--max-privacy-cost", "1"]
        command = [sys.executable, "-m", "farspan.cli", "fit", *options, "--out", name, *files]
        subprocess.run(command, check=True, stdout=subprocess.DEVNULL)
        return Model.load(name)


def with_random_items(real, chances, rng):
    lengths = np.diff(real.indptr)
    columns = [rng.choice(real.shape[1], length, replace=False, p=chances) for length in lengths]
    return scipy.sparse.csr_array((real.data, np.concatenate(columns), real.indptr), real.shape)


def main():
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("rows")
    parser.add_argument("--k", type=int, default=64)
    parser.add_argument("--policy", default="open")
    options = parser.parse_args()
    rng, rows = (
        np.random.default_rng(1),
        scipy.sparse.csr_array(scipy.sparse.load_npz(options.rows)),
    )
    rows = rows[rng.permutation(rows.shape[0])]
    real, training = rows[: rows.shape[0] // 10], rows[rows.shape[0] // 10 :]
    model = fit(training, options.k, options.policy)
    counts = np.bincount(training.indices, minlength=rows.shape[1])
    fakes = [with_random_items(real, chances, rng) for chances in (None, counts / counts.sum())]
    for method in (model.fraud_score, model.reconstruction_error, model.t_squared):
        scores, labels = method(real), np.repeat([0, 1], real.shape[0])
        uniform, popular = (roc_auc_score(labels, np.r_[scores, method(fake)]) for fake in fakes)
        print(
            f"{method.__name__:21} AUC {uniform:.3f} for uniform items, {popular:.3f} for popular; "
            f"correlation with length {np.corrcoef(scores, np.diff(real.indptr))[0, 1]:.3f}"
        )


if __name__ == "__main__":
    main()
