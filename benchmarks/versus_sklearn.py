"""Times the whole `farspan fit` command and a scikit-learn script in turn, and checks farspan.

    python benchmarks/versus_sklearn.py --data gowalla.npz [OPTIONS OF fit.py] [-- --workers 6]

Both start Python, read the six sites' files, and save the components. A first turn, in which
kernels may compile, is shown but not counted.
"""

import json
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import numpy as np
from fit import judge, option_parser, site_files

PEER = """
import sys, numpy, scipy.sparse, sklearn.decomposition
k, out, *files = sys.argv[1:]
rows = scipy.sparse.vstack([scipy.sparse.load_npz(file) for file in files], format="csr")
numpy.save(f"{out}/peer.npy", sklearn.decomposition.PCA(int(k)).fit(rows).components_)
"""


def timed(*command):
    started = time.perf_counter()
    subprocess.run(list(map(str, command)), check=True, capture_output=True)
    return time.perf_counter() - started


def main():
    options = option_parser(__doc__).parse_args()
    files, turns = site_files(options), []
    with tempfile.TemporaryDirectory() as out:
        ours = [options.python, "-m", "farspan.cli", "fit", "-k", options.k, "--out", out]
        for _ in range(1 + options.repeats):
            peer_s = timed(sys.executable, "-c", PEER, options.k, out, *files)
            turns.append((peer_s, timed(*ours, *options.fit_options, *files)))
            print("scikit-learn {:.2f} s, farspan {:.2f} s".format(*turns[-1]), flush=True)
        accuracy = judge(files, Path(out), json.loads(Path(out, "manifest.json").read_text()))
    print(f"farspan {accuracy}")
    print("medians: scikit-learn {:.2f} s, farspan {:.2f} s".format(*np.median(turns[1:], axis=0)))
    sys.exit(0 if accuracy.passes else "the result missed the accuracy contract")


if __name__ == "__main__":
    main()
