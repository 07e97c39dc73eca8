"""Whatever tiles the nodes have kept, a night sends the messages of a twin that has none."""

import hashlib
from collections import Counter, defaultdict
from dataclasses import replace
from itertools import pairwise

import numpy as np
import pytest
import scipy.sparse as sp

from farspan.algorithm import grid, lasting
from farspan.algorithm.job import Job, Shard
from farspan.algorithm.solve import solve
from farspan.keystream import Key
from farspan.sim.inprocess import NIGHTLY_ALLOWANCE, _Source, fit
from farspan.specs import COLD_ALLOWANCE, Allowance, ModelSpec, SolverSettings
from tests.algorithm import crashes
from tests.algorithm.crashes import Storm

K, ROWS, SITES = 3, 200, ["site00", "site01"]
SETTINGS = SolverSettings(rounds=1, max_privacy_cost=1)


def long_rows(rng, rows, columns, top):
    """About 700 entries a row, with values up to `top`."""
    taste = rng.integers(4, size=(rows, 1))
    picked = rng.random((rows, columns)) < 400 / columns * (
        1 + 3 * (np.arange(columns) % 4 == taste)
    )
    return sp.csr_array(picked * rng.integers(1, top + 1, picked.shape).astype(np.float32))


def identities_of(rows):
    entries = (
        (key, rows.indices[start:stop], rows.values[start:stop].astype(float))
        for key, (start, stop) in zip(rows.key_hashes, pairwise(rows.indptr), strict=True)
    )
    digests = (hashlib.sha256(b"".join(a.tobytes() for a in row)).digest()[:8] for row in entries)
    return np.frombuffer(b"".join(digests), np.uint64)


class Shelves:
    """One node's `Lasting`."""

    last_shards = 0

    def __init__(self, site, source, tiles, counts):
        self._site, self._source, self._tiles, self._counts = site, source, tiles, counts

    def note_shards(self, count):
        pass

    async def identities(self, shard, count):
        return identities_of(await self._source.shard(shard, count))

    async def rows(self, shard, count, places):
        hashes, indptr, indices, values = await self._source.shard(shard, count)
        own = sp.csr_array((values, indices, indptr))[places]
        return Shard(hashes[places], own.indptr.astype("i8"), own.indices.astype("i4"), own.data)

    def known(self, order, shard):
        return self._tiles.get((order, shard), [None])[0]

    async def get(self, order, shard):
        return self._tiles.get((order, shard))

    def shards(self, order):
        return [shard for own, shard in self._tiles if own == order]

    async def put(self, order, shard, kept, name, tiles):
        self._tiles[order, shard] = kept, lasting.Crowded(*tiles)
        return await self._site.keep(name, shard, tiles)

    def forget(self, order, shard):
        self._tiles.pop((order, shard), None)

    def count(self, order, reused, _):
        self._counts[order] += reused


def changed(rng, x, columns, top):
    """Some rows are replaced, some get more entries, and the last ones come or go."""
    x = x[: x.shape[0] - rng.integers(10)].tolil()
    x.resize(x.shape[0] + rng.integers(10), columns)
    for keeps in 0, 1:
        places = rng.choice(x.shape[0], rng.choice([0, 4, 20]), replace=False)
        x[places] = long_rows(rng, len(places), columns, top).maximum(keeps * x[places])
    return sp.csr_array(x)


@pytest.mark.parametrize(
    ("seed", "policy", "tops"),
    [(0, "private", [1] * 4), (1, "private", [3, 9, 3, 3]), (2, "open", [1, 2, 200, 1])],
)
def test_nights_of_changes_and_losses_have_their_twins_bits(seed, policy, tops, monkeypatch):
    rng, columns, parent = np.random.default_rng(seed), 2500, None
    matrices = [long_rows(rng, ROWS, columns, tops[0]) for _ in SITES]
    tiles, counts = defaultdict(dict), Counter()

    def solve_with_tiles(node, job, source):
        return solve(node, job, source, Shelves(node, source, tiles[node.name, node.node], counts))

    monkeypatch.setattr(crashes, "solve", solve_with_tiles)
    monkeypatch.setattr(grid, "_cost", lambda count, *_: count != 1 + seed % 2)
    for night, top in enumerate(tops):
        twin = fit(
            matrices, K, SETTINGS, policy=policy, parent=parent, warm=bool(night), row_bound=999
        )
        usual = NIGHTLY_ALLOWANCE if night else COLD_ALLOWANCE
        job = Job(
            model=ModelSpec(name="model", dataset="rows", k=K, row_bound=999),
            settings=SETTINGS,
            columns=columns,
            policy=policy,
            secret=None,
            coordinator=SITES[0],
            shares=[1, 1],
            has_parent=bool(night),
            warm=bool(night),
            parent_version=night,
            allowance=Allowance(0, 0) if policy == "open" else usual,
        )
        jobs = {site: replace(job, secret=Key.for_rehearsal(0, site)) for site in SITES}
        sources = {site: _Source(x, parent) for site, x in zip(SITES, matrices, strict=True)}
        storm = (Storm if night > 1 else crashes.LostMessages)(f"{seed} {night}", night // 2, 300)
        storm.payloads = dict(twin.mail.payloads)
        assert storm.run(jobs, sources) == [twin.solution] * len(SITES)
        if night == 1:
            assert min(counts["row"], counts["column"] / 2) > 0.8 * ROWS * len(SITES)

        for own in tiles.values():  # as after an erasure
            for slot in [slot for slot in own if night > 1 and rng.random() < 0.3]:
                left = own[slot][0].identities
                own[slot] = lasting.within(*own[slot], left[left % np.uint64(50) > 0])
        columns += int(rng.choice([0, 3, 600])) if night else 0
        matrices, parent = [changed(rng, x, columns, top) for x in matrices], twin
