"""However a node divides X'Z among threads, batches and sweeps, the sums are the same."""

import asyncio

import numpy as np
import pytest

from farspan.algorithm import backward
from farspan.algorithm.backward import Backward, Cell, Share
from farspan.algorithm.by_column import ByColumn
from farspan.dataflow.local import LocalSite, Mail
from farspan.dataflow.parts import Parts
from farspan.dataflow.site import bytes_of, nothing
from farspan.kernels import products
from farspan.kernels.products import Narrow
from farspan.runtime.memory import Memory
from farspan.runtime.scratch import Scratch
from farspan.runtime.scratch_site import ScratchSite
from farspan.sim import inprocess
from farspan.specs import SolverSettings, Weighting
from tests.engine.harness import split, tastes

SHARDS, ROWS, STRIPS, WIDTH = 6, 800, 20, 4096
STEP = np.full(WIDTH, 0.01, np.float32)


class Node(ScratchSite, LocalSite):
    def __init__(self, folder, memory):
        super().__init__("a", ["a"], Mail(), None, memory.tasks, memory.work_bytes)
        self._scratch, self._job, self._memory = Scratch(folder / "scratch"), "", memory


@pytest.fixture(scope="module")
def pairs():
    def pair(seed):
        x = tastes(ROWS, STRIPS * WIDTH, 2000, seed=seed)
        tiles = products.lay_out(x.indptr, x.indices, x.data, STRIPS * WIDTH, WIDTH)
        z = np.random.default_rng(seed).standard_normal((ROWS, 5), np.float32)
        return products.transposed(tiles), products.narrow(z, "int8")

    return list(map(pair, range(SHARDS)))


def dense(sums):
    products.add_loadings(total := np.zeros((WIDTH, 5), np.int32), sums)
    return total


@pytest.mark.parametrize("tasks", [1, 9])
@pytest.mark.parametrize("kept_bytes", [0, 2**23, 2**30], ids=["on disk", "mixed", "in memory"])
def test_each_strip_gets_its_sums_for_about_one_read(
    tmp_path, monkeypatch, pairs, kept_bytes, tasks
):
    monkeypatch.setattr(backward, "_ENTRIES_OF_A_THREAD", 1)
    strips, loads = list(range(STRIPS)), np.r_[30.0, np.ones(STRIPS - 1)]

    async def main():
        site = Node(tmp_path, Memory(tasks, 2**23, kept_bytes))

        async def tiles_of(shard):
            return pairs[shard][0]

        async def scores_of(shard):
            return pairs[shard][1]

        async def cells():
            await tiles.local(nothing)
            return [Cell(strips, tiles.here, lambda shard: site.peek("tiles", shard))]

        async def steps():
            return lambda _: STEP

        tiles = Parts(site, "tiles", [site.node] * SHARDS, tiles_of, bulk=True)
        z = Parts(site, "z", [site.node] * SHARDS, scores_of)
        share = Share(list(range(SHARDS)), cells, loads)
        sums = Backward(site, "sums", share, z, lambda part: Narrow(*part), steps)
        found = await sums.of(strips[::2]) + await sums.of(strips[1::2])
        read_bytes = site._scratch.files.read_bytes
        return found + await sums.of([0]), read_bytes

    found, read_bytes = asyncio.run(main())
    for strip, own in zip([*strips[::2], *strips[1::2], 0], found, strict=True):
        expected = dense(products.loadings(pairs, strip, STEP))
        assert expected.any() and np.array_equal(dense(own), expected)
    assert read_bytes < 1.5 * sum(bytes_of(tiles) for tiles, _ in pairs)
    assert bool(read_bytes) == (kept_bytes < 2**30)


def test_one_copy_of_crowded_shards_serves_both_products(monkeypatch):
    def fit():
        return inprocess.fit(sites, 3, SolverSettings(rounds=1), weighting=log1p)

    log1p = Weighting(values="log1p")
    sites = split(tastes(6000, 4 * WIDTH, 600), [0.5] * 2)
    with monkeypatch.context() as patch:
        patch.setattr(ByColumn, "_in_place", lambda *_: None)
        with_copies = fit()
    monkeypatch.delattr(products, "transposed")
    assert fit().mail.payloads == with_copies.mail.payloads
