"""Times the layout and both sparse products, and checks their answers.

    python benchmarks/kernel.py [--cores 4] [--values counts] [--dense int16] [CASE ...]

With several cores, each runs every case at once, so that they share the memory's bandwidth.
The figures are millions of entries a second for one core, as the worst and the best of three.
The roofline of crowded shards only loads each entry's dense row, from a panel in the L2 cache.
"""

import argparse
import multiprocessing
import time
from collections.abc import Callable
from functools import partial
from threading import Barrier

import numpy as np
import scipy.sparse as sp

from farspan.heap import keep_freed_memory
from farspan.kernels import products
from farspan.kernels.crowded import PANEL_BYTES
from farspan.kernels.jit import aligned, kernel
from farspan.kernels.narrow import SLAB, real_type
from farspan.kernels.records import Records, record_bytes
from farspan.kernels.vectors import load_lanes, store

CASES = {  # shards, rows of each, columns, entries a row, Zipf or equal popularity, m
    "fill-1%": (1, 32768, 65536, 655, False, 254),
    "fill-1%-m84": (1, 32768, 65536, 655, False, 84),
    "fill-1%-m29": (1, 32768, 65536, 655, False, 29),
    "fill-1%-1300": (32, 1300, 1 << 18, 2621, False, 254),
    "fill-1%-2400": (16, 2400, 1 << 18, 2621, False, 254),
    "fill-1%-2400-m66": (16, 2400, 1 << 18, 2621, False, 66),
    "fill-1%-2400-zipf": (16, 2400, 1 << 18, 4500, True, 254),
    "true-size": (1, 2400, 1 << 23, 83886, False, 254),
    "zipf-100k-m84": (8, 32768, 100_000, 100, True, 84),
    "equal-100k-m84": (8, 32768, 100_000, 100, False, 84),
    "zipf-1M": (4, 32768, 1 << 20, 100, True, 254),
    "zipf-1M-m29": (4, 32768, 1 << 20, 100, True, 29),
    "zipf-8M": (8, 65536, 1 << 23, 100, True, 254),
    "equal-8M": (8, 65536, 1 << 23, 100, False, 254),
}
STRIP_WIDTH = 16384


def matrix(seed: int, rows: int, columns: int, length: int, zipf: bool, kind: str) -> sp.csr_array:
    rng = np.random.default_rng([1, seed])
    names = np.random.default_rng(0).permutation(columns).astype(np.int32)
    draws = rng.random((rows, length), np.float32)
    ranks = 10 * (columns / 10 + 1) ** draws - 10 if zipf else draws * columns
    indices = np.sort(names[ranks.astype(np.int32) % columns], axis=1)
    new = np.diff(indices, axis=1, prepend=np.int32(-1)) > 0
    indices, indptr = indices[new], np.r_[0, new.sum(axis=1).cumsum()].astype(np.int32)
    values = np.broadcast_to(np.float32(1), len(indices))
    if kind != "binary":
        values = rng.standard_exponential(len(indices), np.float32)
    return sp.csr_array(
        (np.ceil(values) if kind == "counts" else values, indices, indptr), (rows, columns)
    )


def random_narrow(rows: int, m: int, dtype: str) -> products.Narrow:
    """Rows of unlike sizes. A long one repeats, which saves time but no memory traffic."""
    rng = np.random.default_rng(rows)
    a = rng.standard_normal((min(rows, 65536), m)) * rng.lognormal(0, 0.5, (min(rows, 65536), 1))
    values, scale = products.narrow(a, dtype)
    size = record_bytes(m, dtype)
    memory = aligned(rows * size, np.uint8).reshape(rows, size)
    records = Records.over(memory, np.empty(rows, np.float32), m, dtype)
    for low in range(0, rows, 65536):
        records.put(low, products.Narrow(values[: rows - low], scale[: rows - low]))
    return records


@kernel
def load_rows(panel: np.ndarray, sources: np.ndarray, count: int) -> None:
    total = load_lanes(panel, 0, PANEL_BYTES)
    for _ in range(count // len(sources)):
        for source in sources:
            total = total + load_lanes(panel, source * PANEL_BYTES, PANEL_BYTES)
    store(panel, 0, total)


def timings(works: list[Callable[[], object]], start_line: Barrier) -> np.ndarray:
    """Three alternating timings of each function, in seconds."""
    seconds = np.empty((3, len(works)))
    for repeat, index in np.ndindex(seconds.shape):
        start_line.wait(timeout=600)
        start = time.perf_counter()
        works[index]()
        seconds[repeat, index] = time.perf_counter() - start
    return seconds


def run(name: str, options: argparse.Namespace, start_line: Barrier) -> tuple[np.ndarray, float]:
    """The rates of the layout, the roofline and both products, and the bytes of an entry."""
    count, rows, columns, length, zipf, m = CASES[name]
    xs = [matrix(seed, rows, columns, length, zipf, options.values) for seed in range(count)]
    w = random_narrow(columns, m, options.dense)
    zs = [random_narrow(rows, m, options.dense) for _ in xs]
    grid, real = np.full(columns, 1 / 256, np.float32), real_type(w.values)

    def lay_out() -> tuple[list[products.Tiles], list[products.Tiles]]:
        rows = [products.lay_out(x.indptr, x.indices, x.data, columns, STRIP_WIDTH) for x in xs]
        return rows, [products.transposed(tiles) for tiles in rows]

    by_row, by_column = lay_out()
    pairs = list(zip(by_column, zs, strict=True))

    def scores() -> None:
        products.add_scores([(tiles, np.zeros((rows, m), real)) for tiles in by_row], 0, w)

    def loadings() -> None:
        of_strip = products.prepare_loadings(pairs)
        for low in range(0, columns, STRIP_WIDTH):
            of_strip(low // STRIP_WIDTH, grid[low : low + STRIP_WIDTH])

    some = xs[0][:3].astype(float)
    used = np.unique(some.indices)
    expected = some[:, used] @ products.widen(products.Narrow(w.values[used], w.scale[used]))
    np.testing.assert_allclose(
        products.scores(by_row[0], w)[:3], expected, atol=1e-4 * expected.std()
    )
    total = np.zeros((STRIP_WIDTH, m), np.int32 if options.dense.startswith("int") else np.int64)
    products.add_loadings(total, products.loadings(pairs, 0, grid[:STRIP_WIDTH]))
    parts = (
        x[:, :STRIP_WIDTH].T.astype(float) @ products.widen(z) for x, z in zip(xs, zs, strict=True)
    )
    roundings = count * -(-rows // SLAB)
    np.testing.assert_allclose(total, 256 * sum(parts), rtol=1e-5, atol=roundings / 2 + 1)

    entries = sum(x.nnz for x in xs)
    size_bytes = sum(array.nbytes for tiles in by_row + by_column for array in tiles)
    panel, sources = aligned(2**21, np.uint8, 2**21), np.random.default_rng(0).permutation(SLAB)
    panel.fill(0)
    load_rows(panel, sources, 0)
    loads = partial(load_rows, panel, sources, entries * -(-m * w.values.itemsize // PANEL_BYTES))
    seconds = timings([lay_out, loads, scores, loadings], start_line)
    return entries / 1e6 / seconds, size_bytes / entries


if __name__ == "__main__":
    keep_freed_memory()  # as a node does
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--cores", type=int, default=1)
    parser.add_argument("--values", choices=["binary", "counts", "real"], default="binary")
    parser.add_argument("--dense", choices=["int8", "int16", "float32", "float64"], default="int8")
    parser.add_argument(
        "cases", nargs="*", metavar="CASE", help=", ".join(CASES).replace("%", "%%")
    )
    options = parser.parse_args()
    with multiprocessing.Manager() as manager, multiprocessing.Pool(options.cores) as pool:
        for case in options.cases or CASES:
            tasks = [(case, options, manager.Barrier(options.cores))] * options.cores
            results, sizes = zip(*pool.starmap(run, tasks, 1), strict=True)
            rates = np.mean(results, axis=0)
            rates = np.c_[rates, 2 / (1 / rates[:, 2] + 1 / rates[:, 3])]
            names = "layout", "roofline", "scores", "loadings", "both"
            spans = zip(names, rates.min(axis=0), rates.max(axis=0), strict=True)
            text = "  ".join(f"{name} {low:4.0f} to {high:4.0f}" for name, low, high in spans)
            print(f"{case:18} {text}  {sizes[0]:.2f} bytes an entry", flush=True)
