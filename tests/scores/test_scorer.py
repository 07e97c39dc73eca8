"""A node's arithmetic against the reader's, also on versions that do not fit its memory."""

import asyncio
import tracemalloc
from types import SimpleNamespace

import msgspec
import numpy as np
import pytest
import scipy.sparse as sp

from farspan import Model
from farspan.client.items import LocalCatalogue
from farspan.client.local import LocalVersion
from farspan.errors import Unavailable
from farspan.parameters import Parameters
from farspan.rows.api import RowShard
from farspan.scores import anomaly
from farspan.scores.api import NO_PICK
from farspan.scores.items import Cache, Items
from farspan.scores.scorer import Scorer
from farspan.versions.block import mean_products
from tests.scores.support import TOLERANCE, check, check_picks
from tests.versions.support import manifest_for

WIDTH, STRIP = 30_000, 2048
ROOMY, TIGHT = 2**30, 2**20


async def inline(function, *arguments):
    return function(*arguments)


class Node:
    """Stands for a node's host and its reads of one made-up version."""

    def __init__(self, memory_bytes, resolved=None, skew=1.0, width=WIDTH, k=12, number=1):
        rng = np.random.default_rng(number)
        sizes = rng.permutation(np.arange(1.0, width + 1) ** -skew).astype("f4")
        reliability = None if resolved is None else (rng.random(width) < resolved).astype("f4")
        loadings = rng.standard_normal((width, k), "f4") * sizes[:, None]
        loadings *= 1 if reliability is None else reliability[:, None]
        whole = Parameters(loadings, sizes / 100, None, reliability)
        digests = [f"{number}-{index}" for index in range(-(-width // STRIP))]
        variance = np.geomspace(4, 1, k).tolist()
        manifest = manifest_for(number, whole, [], STRIP, explained_variance=variance)
        manifest = msgspec.structs.replace(manifest, digests=digests)
        self.version = LocalVersion(manifest, whole, mean_products(whole))
        self.model = Model(self.version, LocalCatalogue(None))
        self.held = SimpleNamespace(
            manifest=manifest, mean_products=mean_products(whole), holders=digests, node=self
        )
        self.config, self.io = SimpleNamespace(memory_bytes=memory_bytes), inline
        self.spawn, self.keep_running = asyncio.create_task, lambda name, loop: None

    async def block(self, held, index):
        return held.node.version.items(slice(index * STRIP, (index + 1) * STRIP)).packed()

    async def items(self, held, columns):
        return held.node.version.items(np.array(columns))

    def score(self, rows, method, *arguments, threads=3):
        async def main():
            await (items := Items(self, self, self.held)).load()
            shard = RowShard(np.zeros(rows.shape[0], "u8"), rows.indptr, rows.indices, rows.data)
            return await getattr(Scorer(items, shard, inline, threads), method)(*arguments)

        return asyncio.run(main())


def rows_of(count, length):
    rows = sp.random_array((count, WIDTH), density=length / WIDTH, rng=0, dtype="f4", format="csr")
    rows.data -= 0.2
    return rows


def check_all(model, rows, scores, picks):
    check({n: {"scores": own} for n, own in enumerate(scores)}, model, range(len(scores)), rows)
    some = [[x for x in own if x != NO_PICK] for own in picks[:20].tolist()]
    check_picks(some, model, rows[:20], picks.shape[1])


@pytest.mark.parametrize("memory_bytes", [ROOMY, TIGHT])
@pytest.mark.parametrize(
    ("resolved", "skew", "length"),
    [(None, 1, 3), (None, 0, 400), (0.6, 0.5, 20), (0.0002, 0, 20), (0, 1, 5)],
)
def test_a_node_scores_and_picks_as_a_reader_does(memory_bytes, resolved, skew, length):
    node, rows = Node(memory_bytes, resolved, skew), rows_of(900, length)
    scores, signals, picks = node.score(rows, "everything", 10)
    check_all(node.model, rows, scores, picks)
    check_all(node.model, rows[:30], *node.score(rows[:30], "few", 10, threads=1))
    np.testing.assert_array_equal(signals, node.score(rows, "signals"))
    short = np.diff(rows.indptr) <= 96  # of longer ones, it takes a sample
    wanted = node.model.fraud_score(rows)[short]
    np.testing.assert_allclose(signals[short, anomaly.FRAUD], wanted, atol=1e-4)


@pytest.mark.parametrize("memory_bytes", [ROOMY, TIGHT])
@pytest.mark.parametrize("k", [1, 12, 200, 300])
@pytest.mark.parametrize("dtype", ["f4", "f8"])
def test_long_rows_and_large_values_lose_no_digits(memory_bytes, k, dtype):
    """Like terms round alike, so their errors add up. The odd rows' terms cancel instead."""
    node, rng = Node(memory_bytes, skew=0, k=k), np.random.default_rng(k)
    node.version.whole.components[:] = rng.uniform(0.9, 1, k) / WIDTH**0.5
    dense = np.zeros((600, WIDTH), dtype)
    for row, own in enumerate(dense):
        places = np.sort(rng.choice(WIDTH, int(WIDTH ** rng.random()), replace=False))
        own[places] = 10 ** rng.uniform(-1, 4)
        own[places[len(places) // 2 :]] *= (-1) ** row
    rows = sp.csr_array(dense)
    exact, deviations = node.model.transform(rows), np.sqrt(node.model.explained_variance_)
    allowed = np.maximum(TOLERANCE * deviations, np.abs(exact) * 2.0**-23)
    assert (np.abs(node.score(rows, "everything", 0)[0] - exact) <= allowed).all()
    assert (np.abs(node.score(rows, "few", 0, threads=1)[0] - exact) <= allowed).all()


def test_a_version_beyond_the_budget_is_never_whole_in_memory():
    node, rows = Node(2**22, width=120_000, k=200, skew=0), rows_of(300, 20)
    node.score(rows, "everything", 5)  # compiles
    tracemalloc.start()
    node.score(rows, "everything", 5)
    peak_bytes = tracemalloc.get_traced_memory()[1]
    tracemalloc.stop()
    assert peak_bytes < node.version.whole.components.nbytes / 2


def test_versions_share_one_budget_and_a_failed_load_is_tried_again():
    nodes = [Node(2**25, number=number) for number in range(1, 6)]

    async def broken(held, index):
        raise Unavailable("its nodes are down")

    async def main():
        cache, working = Cache(nodes[0], nodes[0]), nodes[0].block
        nodes[0].block = broken
        with pytest.raises(Unavailable):
            await cache.get(nodes[0].held)
        nodes[0].block = working
        loaded = [await cache.get(node.held) for node in nodes]
        assert 2**22 < cache.size_bytes() < 2**23
        assert await cache.get(nodes[-2].held) is loaded[-2]
        assert await cache.get(nodes[0].held) is not loaded[0]

    asyncio.run(main())
