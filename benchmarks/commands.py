"""Times the start-up of commands, and `transform` on few and many rows, against a running site.

python benchmarks/commands.py [--columns 200000] [--k 200]
"""

import argparse
import subprocess
import sys
import tempfile
import time
from functools import partial

import numpy as np
from readers import MODEL, commit, load

from farspan.inputs.generate import Recipe, matrix
from farspan.sim.federation import Federation


def show(label, work):
    seconds = []
    for _ in range(5):
        started = time.perf_counter()
        work()
        seconds.append(time.perf_counter() - started)
    print(f"{label:42} ms:", *(f"{1e3 * each:.0f}" for each in seconds), flush=True)


def main():
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("--columns", type=int, default=200_000)
    parser.add_argument("--k", type=int, default=200)
    options = parser.parse_args()
    with (
        tempfile.TemporaryDirectory() as folder,
        Federation(folder, 2, wan=None, policy="open") as federation,
    ):
        client, _ = load(federation, options.columns, options.k)
        commit(client, 0)
        profile = ["--profile", federation.profile(federation.sites[0])]
        for name, rest in (("--help", []), ("status", profile), ("job list", profile)):
            command = [sys.executable, "-m", "farspan.cli", *name.split(), *rest]
            show(f"farspan {name}", partial(subprocess.check_output, command))

        for count in (1, 1000, 100_000):
            rows = matrix(Recipe(count, options.columns, sites=1), 0)
            with client.model(MODEL) as model:  # its first call fetches the items
                show(f"transform {count} rows, {rows.nnz} entries", partial(model.transform, rows))
                w = model.components_.T.astype(np.float64)
                expected = rows[:1000] @ w - model.mean_ @ w
                np.testing.assert_allclose(model.transform(rows[:1000]), expected, atol=1e-4)


if __name__ == "__main__":
    main()
