"""Times both sparse products on one core, beside scipy, and checks their answers.

python benchmarks/kernel.py [CASE ...]
"""

import argparse
import time
from collections.abc import Callable

import numpy as np
import scipy.sparse as sp

from farspan.heap import keep_freed_memory
from farspan.kernels import sparse

CASES = {  # rows, columns, entries a row, Zipf or equal popularity, strip width, m
    "fill-1%": (32768, 65536, 655, False, 16384, 254),
    "fill-1%-m84": (32768, 65536, 655, False, 16384, 84),
    "fill-1%-narrow": (8192, 49152, 492, False, 1024, 254),
    "zipf-1M": (32768, 1 << 20, 100, True, 16384, 254),
    "zipf-8M": (131072, 1 << 23, 100, True, 16384, 254),
    "zipf-40k-m84": (4096, 40960, 34, True, 1024, 84),
}
BLOCK_COLUMNS = 131072  # of W in memory at once; every block reuses the same array


def shard(rows: int, columns: int, length: int, zipf: bool) -> sp.csr_array:
    rng = np.random.default_rng(0)
    draws = rng.random(rows * length)
    ranks = 10 * (columns / 10 + 1) ** draws - 10 if zipf else draws * columns
    indices = rng.permutation(columns).astype(np.int32)[ranks.astype(np.int64) % columns]
    values = rng.random(len(indices), np.float32)
    x = sp.csr_array((values, indices, np.arange(rows + 1) * length), (rows, columns))
    x.sum_duplicates()
    return x


def best_seconds(*works: Callable[[], object]) -> list[float]:
    """The least of three alternating timings of each function, in CPU seconds."""
    seconds = np.empty((3, len(works)))
    for repeat, index in np.ndindex(seconds.shape):
        start = time.thread_time()
        works[index]()
        seconds[repeat, index] = time.thread_time() - start
    return seconds.min(axis=0).tolist()


def run(name: str) -> None:
    rows, columns, length, zipf, width, m = CASES[name]
    x, rng = shard(rows, columns, length, zipf), np.random.default_rng(1)
    block = min(columns, BLOCK_COLUMNS)
    w, z = (rng.standard_normal((n, m), np.float32) for n in (block, rows))
    scores, out = np.zeros_like(z), np.zeros((block, m), np.int32)
    item_scale, score_scale = np.ones(width, np.float32), np.full(m, 1024, np.float32)
    blocks = [x[:, start : start + block] for start in range(0, columns, block)]
    transposed = [sp.csr_array(part.T) for part in blocks]

    def lay_out() -> sparse.Tiles:
        return sparse.lay_out(x.indptr, x.indices, x.data, columns, width)

    def add_scores() -> None:
        for start in range(0, columns, block):
            sparse.add_scores(tiles, start // width, w, scores)

    def sum_loadings(keep: bool = False) -> None:
        for start in range(0, columns, width):
            items, sums = sparse.sum_loadings([(tiles, z)], start // width, item_scale, score_scale)
            if keep:
                out[start % block + items] += sums

    def with_scipy() -> None:
        for part, part_transposed in zip(blocks, transposed, strict=True):
            part @ w
            part_transposed @ z

    tiles = lay_out()
    add_scores()
    sum_loadings(keep=True)
    np.testing.assert_allclose(scores, sum(part @ w for part in blocks), atol=0.01)
    np.testing.assert_allclose(out / 1024, sum(part @ z for part in transposed), atol=0.05)

    laying, forward, back, scipy = best_seconds(lay_out, add_scores, sum_loadings, with_scipy)
    gflop = 2e-9 * x.nnz * m
    print(
        f"{name:15} {x.nnz / 1e6:5.1f}M entries  layout {x.nnz / laying / 1e6:4.0f}M/s  GFLOP/s:"
        f" scores {gflop / forward:4.1f}  loadings {gflop / back:4.1f}"
        f"  scipy {2 * gflop / scipy:4.1f}  ratio {scipy / (forward + back):4.1f}x"
    )


if __name__ == "__main__":
    keep_freed_memory()  # as a node does
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument(
        "cases", nargs="*", metavar="CASE", help=", ".join(CASES).replace("%", "%%")
    )
    for case in parser.parse_args().cases or CASES:
        run(case)
