"""Times `farspan fit` and the fastest pooled peer in turn, and checks both answers in float64.

    python benchmarks/versus_torch.py [--peer-python PATH] [OPTIONS OF fit.py] [-- OPTIONS OF FIT]

The peer is pooled_peer.py, whose Python needs `torch`. It gets the same cores, and the rows already
pooled. It runs at the fastest setting that captures 99.9% of the best variance, which only the
exact answer can tell it. farspan must keep the whole contract, by default as an open job without
caps on the links.
"""

import json
import os
import subprocess
import sys
import tempfile
from pathlib import Path

import numpy as np
import scipy.sparse
from fit import exact_answer, option_parser, run_once, site_files

from farspan.report.accuracy import check

LOSS = 1e-3
FLOAT32_MARGIN = 1e-6  # by which the peer's own sum of variances may be too high
PEER_ENVIRONMENT = {
    "OMP_NUM_THREADS": str(len(os.sched_getaffinity(0))),
    # PyTorch's threads and those of BLAS take turns, so neither may spin while it waits.
    "OMP_WAIT_POLICY": "passive",
    "OPENBLAS_THREAD_TIMEOUT": "12",
    # Freed blocks stay in the heap, which saves their page faults.
    "MALLOC_MMAP_MAX_": "0",
    "MALLOC_TRIM_THRESHOLD_": str(2**32),
}


def ask_peer(files, options, *arguments):
    script = Path(__file__).with_name("pooled_peer.py")
    command = map(str, [options.peer_python, script, *files, "-k", options.k, *arguments])
    environment = os.environ | PEER_ENVIRONMENT
    environment.pop("OPENBLAS_NUM_THREADS", None)
    return json.loads(subprocess.check_output(list(command), env=environment))


def run_peer(files, options, setting, matrices, truth):
    """Returns its seconds, and whether it captured enough."""
    with tempfile.TemporaryDirectory() as folder:
        out = Path(folder, "answer.npz")
        seconds = ask_peer(files, options, "--setting", *setting, "--out", out)
        with np.load(out) as answer:
            accuracy = check(matrices, answer["components"], answer["variances"], truth.mean, truth)
    print(f"{seconds:.2f} s for the peer, which {accuracy}", flush=True)
    return seconds, accuracy.missed <= LOSS


def main():
    parser = option_parser(__doc__)
    parser.add_argument("--peer-python", default=sys.executable, help="one that has torch")
    parser.set_defaults(rows=600e3, columns=300e3, row_length=100, values="binary")
    options = parser.parse_args()
    options.fit_options = options.fit_options or ["--wan", "none", "--policy", "open"]
    files = site_files(options)
    matrices = [scipy.sparse.load_npz(file) for file in files]
    truth = exact_answer(files, matrices, options.k)
    goal = (1 - LOSS + FLOAT32_MARGIN) * truth.variances[: options.k].sum()
    width, panel, steps = setting = ask_peer(files, options, "--goal", goal)
    print(
        f"{sum(matrix.nnz for matrix in matrices):,} entries. The peer takes {steps} steps of "
        f"{width} directions, {panel} at a time.",
        flush=True,
    )
    theirs, ours = [], []
    for _ in range(options.repeats):
        peer_s, enough = run_peer(files, options, setting, matrices, truth)
        seconds, right = run_once(files, options)
        if not (enough and right):
            sys.exit("a result was not accurate enough")
        theirs.append(peer_s)
        ours.append(seconds)
    print(
        f"medians: the peer {np.median(theirs):.2f} s, farspan {np.median(ours):.2f} s, "
        f"{np.median(theirs) / np.median(ours):.2f} times the peer's speed"
    )


if __name__ == "__main__":
    main()
