"""Times `recommend` with and without an index, on users that neither the fit nor the tuning saw.

python -m benchmarks.recommend [--popularity zipf|equal] [--columns 1000000] [--k 200]
"""

import argparse
import time

import numpy as np

from farspan.inputs.generate import Recipe, matrix
from tests.client.support import fitted

N, SAMPLE, EXACT_USERS, USERS = 20, 1000, 2000, 50_000


def timed(work, *arguments):
    started = time.perf_counter()
    return work(*arguments), time.perf_counter() - started


def compare(model, users):
    index, seconds = timed(model.index, users[:SAMPLE], N)
    print(f"built in {seconds:.0f} s: {index.probes} lists a row, sample recall {index.recall:.3f}")
    for _ in range(3):
        exact, exact_s = timed(model.recommend, users[SAMPLE : SAMPLE + EXACT_USERS], N)
        found, index_s = timed(index.recommend, users[SAMPLE:])
        pairs = zip(exact, found, strict=False)
        recall = np.mean([len(dict(a).keys() & dict(b).keys()) / N for a, b in pairs])
        slow, fast = len(exact) / exact_s, len(found) / index_s
        print(
            f"users a second: exact {slow:,.0f}, index {fast:,.0f} ({fast / slow:.0f}x); "
            f"recall@{N} {recall:.3f}",
            flush=True,
        )


def main():
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("--popularity", choices=["zipf", "equal"], default="zipf")
    parser.add_argument("--rows", type=int, default=1_000_000)
    parser.add_argument("--columns", type=int, default=1_000_000)
    parser.add_argument("--k", type=int, default=200)
    options = parser.parse_args()
    total = options.rows + SAMPLE + USERS
    recipe = Recipe(total, options.columns, popularity=options.popularity, sites=1)
    model = fitted(matrix(recipe, 0, 0, options.rows), options.k)
    compare(model, matrix(recipe, 0, options.rows))


if __name__ == "__main__":
    main()
