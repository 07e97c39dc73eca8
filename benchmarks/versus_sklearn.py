"""Times `farspan fit` and scikit-learn's sparse PCA in turn, and checks both answers.

    python benchmarks/versus_sklearn.py [-k 64] [--popularity equal] [OPTIONS OF fit.py]

scikit-learn gets the rows already pooled, in float32, and all cores. Its ARPACK runs at the loosest
of a few tolerances that meets the accuracy contract, and runs that miss it are not counted.
"""

import sys
import time

import numpy as np
import scipy.sparse
from fit import exact_answer, option_parser, run_once, site_files
from sklearn.decomposition import PCA

from farspan.report.accuracy import check

TOLERANCES = (1.0, 0.3, 0.2, 0.1, 0.01)


def run_sklearn(pooled, truth, k, tolerances):
    """Returns the seconds. Removes from `tolerances` those that prove too loose."""
    while tolerances:
        pca = PCA(k, svd_solver="arpack", tol=tolerances[0], random_state=0)
        started = time.perf_counter()
        pca.fit(pooled)
        seconds = time.perf_counter() - started
        accuracy = check([pooled], pca.components_, pca.explained_variance_, truth.mean, truth)
        print(f"{seconds:.2f} s for scikit-learn at tol={pca.tol}; {accuracy}", flush=True)
        if accuracy.passes:
            return seconds
        del tolerances[0]
    sys.exit("scikit-learn missed the accuracy contract at every tolerance")


def main():
    parser = option_parser(__doc__)
    parser.set_defaults(rows=400e3, columns=100e3, row_length=100)
    parser.add_argument("--tolerances", type=float, nargs="+", default=TOLERANCES)
    options = parser.parse_args()
    files = site_files(options)
    matrices = [scipy.sparse.load_npz(file) for file in files]
    pooled = scipy.sparse.vstack(matrices, format="csr", dtype=np.float32)
    truth = exact_answer(files, matrices, options.k)
    print(f"{pooled.shape[0]:,} x {pooled.shape[1]:,}, {pooled.nnz:,} entries", flush=True)

    theirs, ours, tolerances = [], [], sorted(options.tolerances, reverse=True)
    for _ in range(options.repeats):
        theirs.append(run_sklearn(pooled, truth, options.k, tolerances))
        seconds, right = run_once(files, options)
        if not right:
            sys.exit("a result missed the accuracy contract")
        ours.append(seconds)
    print(
        f"medians: scikit-learn {np.median(theirs):.2f} s, farspan {np.median(ours):.2f} s, "
        f"{np.median(theirs) / np.median(ours):.2f} times as fast"
    )


if __name__ == "__main__":
    main()
