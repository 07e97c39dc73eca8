"""Times both sparse products on a GPU at 1% fill, and a whole job. All bits must be the CPU's.

    python -m benchmarks.gpu [--threads 8] [--shrink 1] [CASE ...]
    python -m benchmarks.gpu --job [--policy private]

The figures are billions of entries a second, as the worst and the best of three. "kernels" have
their operands on the card, as cuSPARSE does. The others start and end in the host's memory, with
calls like a node's. cuSPARSE gets its best algorithm, order and tile of sources. The roofline only
loads a random dense row for each entry, from the card's L2 cache.
"""

import argparse
import hashlib
import tempfile
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from functools import partial

import numpy as np
import scipy.sparse as sp

from benchmarks.cusparse import Cusparse
from benchmarks.jobs import load
from benchmarks.kernel import STRIP_WIDTH, matrix, random_narrow
from farspan.heap import keep_freed_memory
from farspan.inputs.generate import Recipe
from farspan.jobs.api import JobRequest
from farspan.kernels import products
from farspan.kernels.card import Card
from farspan.kernels.crowded import SHARING_ROWS
from farspan.kernels.device import CPU, Device
from farspan.kernels.gpu import Gpu
from farspan.kernels.records import Records
from farspan.sim.federation import Federation

CASES = {  # shards, rows of each, draws a row, Zipf or equal popularity
    "fill-1%-2400": (64, 2400, 1317, False),
    "fill-1%-1300": (120, 1300, 1317, False),
    "fill-1%-2400-zipf": (64, 2400, 1800, True),
}
COLUMNS, M, TILES = 1 << 17, 256, (1 << 12, 1 << 14, 1 << 16)

ROOFLINE = """
extern "C" __global__ void load_rows(const uint4* rows, i64 mask, i64 count, unsigned* out) {
  unsigned state = (blockIdx.x * blockDim.y + threadIdx.y) * 2654435761u, sum = 0;
#pragma unroll 8
  for (int i = 0; i < (int)count; i++) {
    state = state * 1664525u + 1013904223u;
    const uint4 row = __ldcg(rows + (state >> 12 & (unsigned)mask) * 16 + threadIdx.x);
    sum += row.x ^ row.y ^ row.z ^ row.w;
  }
  if (sum) *out = sum;
}
"""


class TimedCard(Card):
    """Adds up the time of its launches."""

    seconds = 0.0

    def source(self) -> str:
        return super().source() + ROOFLINE

    def run(self, name: str, grid: tuple[int, ...], block: tuple[int, ...], *words: int) -> None:
        start = time.perf_counter()
        super().run(name, grid, block, *words)
        self.seconds += time.perf_counter() - start


class Case:
    """Shards and dense sides. Each product returns its result as a list of arrays."""

    def __init__(self, name: str, shrink: int, pool: ThreadPoolExecutor) -> None:
        count, rows, length, zipf = CASES[name]
        make = partial(matrix, rows=rows, columns=COLUMNS, length=length, zipf=zipf, kind="binary")
        self.xs = list(pool.map(make, range(count // shrink)))
        self.entries = sum(x.nnz for x in self.xs)
        self._w, self._z = random_narrow(COLUMNS, M, "int8"), random_narrow(rows, M, "int8")
        self._by_row = list(pool.map(self._lay_out, self.xs))
        by_column = pool.map(products.transposed, self._by_row)
        self._pairs = [(tiles, self._z) for tiles in by_column]

    @staticmethod
    def _lay_out(x: sp.csr_array) -> products.Tiles:
        return products.lay_out(x.indptr, x.indices, x.data, COLUMNS, STRIP_WIDTH)

    def scores(self, device: Device, each: Callable = map) -> list[np.ndarray]:
        w, rows = Records(*(array[:] for array in self._w)), len(self._z.scale)  # new to the card
        pairs = [(tiles, np.zeros((rows, M), np.float32)) for tiles in self._by_row]
        step = len(pairs) if each is map else SHARING_ROWS // rows
        groups = [pairs[low : low + step] for low in range(0, len(pairs), step)]
        list(each(lambda group: products.add_scores(group, 0, w, device), groups))
        return [z for _, z in pairs]

    def loadings(self, device: Device, each: Callable = map) -> list[np.ndarray]:
        of_strip = products.prepare_loadings(self._pairs, device)
        grid = np.full(STRIP_WIDTH, 1 / 16, np.float32)
        parts = each(lambda strip: of_strip(strip, grid), range(COLUMNS // STRIP_WIDTH))
        return [array for part in parts for array in part]


def roofline(card: TimedCard, shrink: int) -> float:
    rows, blocks, count, best = 1 << 14, 16384 // shrink, 1024, 0.0
    panel, out = card.zeros(rows * M), card.empty(4)
    for _ in range(4):
        card.seconds = 0
        card.run("load_rows", (blocks,), (16, 16), panel.ptr, rows - 1, count, out.ptr)
        best = max(best, blocks * 16 * count / card.seconds)
    return best


def fastest_cusparse(card: Card, xs: list[sp.csr_array]) -> list[float]:
    """For scores and loadings. A tile's rate leaves out adding the tiles up."""
    x, library, best = sp.vstack(xs, "csr"), Cusparse(card), []
    for name, tile in ("scores", lambda n: x[:, :n]), ("loadings", lambda n: x[:n].T.tocsr()):
        rates = {(form, n): r for n in TILES for form, r in library.rates(tile(n), M).items()}
        form, sources = fastest = max(rates, key=rates.__getitem__)
        print(f"  cuSPARSE {name} {rates[fastest] / 1e9:.2f}: {form}, tiles of {sources}")
        best.append(rates[fastest])
    return best


def time_products(name: str, options: argparse.Namespace, card: TimedCard) -> None:
    with ThreadPoolExecutor(options.threads) as pool:
        case, kept = Case(name, options.shrink, pool), Gpu(card)
        works = case.scores, case.loadings
        expected = [work(CPU, pool.map) for work in works]
        ways = {
            "kernels": (kept, map),
            "GPU": (kept, pool.map),
            "GPU, streamed": (Gpu(card, spare_share=1), pool.map),
            "CPU": (CPU, pool.map),
        }
        seconds = np.empty((4, len(ways), 2))  # the first turn copies the shards
        for turn, way, product in np.ndindex(seconds.shape):
            device, each = list(ways.values())[way]
            card.seconds, start = 0, time.perf_counter()
            result = works[product](device, each)
            seconds[turn, way, product] = time.perf_counter() - start if way else card.seconds
            if not all(map(np.array_equal, result, expected[product])):
                raise SystemExit(f"{list(ways)[way]}: {works[product].__name__} have other bits")
    fill = case.entries / COLUMNS / sum(x.shape[0] for x in case.xs)
    print(f"{name}: {case.entries:.3g} entries, {fill:.2%} fill, the CPU's bits")
    rates = case.entries / np.dstack([seconds, seconds.mean(axis=2)])[1:]
    for way, own in zip(ways, rates.swapaxes(0, 1) / 1e9, strict=True):
        spans = zip(("scores", "loadings", "both"), own.min(axis=0), own.max(axis=0), strict=True)
        print(f"  {way:14}", *(f"{what} {low:5.2f} to {high:5.2f} " for what, low, high in spans))
    ours, top = np.median(rates[:, 0], axis=0), roofline(card, options.shrink)
    print(f"  roofline {top / 1e9:.2f}; the kernels reach", *(f"{r / top:.0%}" for r in ours))
    theirs = fastest_cusparse(card, case.xs)
    ratios = ours / [*theirs, 2 / sum(1 / rate for rate in theirs)]
    print("  the kernels against cuSPARSE:", *(f"{ratio:.2f}x" for ratio in ratios), flush=True)


def time_jobs(options: argparse.Namespace) -> None:
    """On two sites of three nodes, which share the machine and its GPU."""
    rows, columns = 200_000 // options.shrink, 65_536 // min(options.shrink, 8)
    recipe, hashes = Recipe(rows, columns, columns / 100, sites=2, values="binary"), set()
    mixed = {"nodes": {"n1": {"device": "gpu"}}}
    for kind, settings in ("CPU", {}), ("GPU", {"device": "gpu"}), ("mixed", mixed):
        own = dict.fromkeys("ab", settings | {"rehearsal_seed": 0})
        with (
            tempfile.TemporaryDirectory() as folder,
            Federation(folder, list(own), wan=None, policy=options.policy, overrides=own) as sites,
        ):
            home = load(sites, recipe, options.k)
            status = home.jobs.wait(home.jobs.submit(JobRequest(model="m")).job)
            manifest = home.model("m", status.version).manifest
            hashes.add(digest := hashlib.sha256("".join(manifest.digests).encode()).hexdigest())
            healths = [sites.health(site, node) for site in own for node in sites.nodes(site)]
            if troubles := {health.device_trouble for health in healths} - {None}:
                raise SystemExit(f"a node did without its GPU: {troubles}")
            gpus = sum(health.device != "cpu" for health in healths)
            took = f"{status.seconds:.2f} s, {manifest.solution.rounds} rounds"
            print(f"{kind:6}{gpus} GPU nodes, {took}, hash {digest[:16]}", flush=True)
    if len(hashes) > 1:
        raise SystemExit("the jobs' results differ")


if __name__ == "__main__":
    keep_freed_memory()  # as a node does
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--threads", type=int, default=8)
    parser.add_argument("--shrink", type=int, default=1, help="divides the rows")
    parser.add_argument("--job", action="store_true")
    parser.add_argument("--k", type=int, default=200)
    parser.add_argument("--policy", choices=["open", "private"], default="open")
    parser.add_argument(
        "cases", nargs="*", metavar="CASE", help=", ".join(CASES).replace("%", "%%")
    )
    options = parser.parse_args()
    if options.job:
        time_jobs(options)
    else:
        card = TimedCard()
        print(card.name)
        for name in options.cases or CASES:
            time_products(name, options, card)
