"""How popular a dataset's items are, as far as one site may tell the others."""

import math
from typing import NamedTuple

import numpy as np

from farspan.arrays import Array
from farspan.rows.service import RowService
from farspan.rows.state import FOREVER_US
from farspan.sitelog.host import Host
from farspan.specs import Cut

SHARD_ENTRIES = 2**21
MOST_SAMPLED = 2**24  # entries
_RARE = 32  # picks, below which chance blurs an item's count
_RATES = 2 ** np.arange(-8, 5.5, 0.5)  # the expected picks that rare items may have
_STEPS = 200
_FLAT_RANKS = 32  # a usual item's popularity is 1 / (rank + this)


class Popularity(NamedTuple):
    """Classes of like items."""

    shares: Array  # of all entries, for one item of each class
    items: Array  # in each class

    @classmethod
    def equal(cls, columns: int) -> "Popularity":
        return cls(np.array([1 / columns]), np.array([float(columns)]))

    @classmethod
    def usual(cls, columns: int) -> "Popularity":
        """By Zipf's law, which most catalogues follow."""
        ends = np.unique(np.rint(np.geomspace(1, columns, 64)))
        items = np.diff(ends, prepend=0)
        rates = 1 / (ends - items / 2 + _FLAT_RANKS)
        return cls(rates / (rates @ items), items)

    @classmethod
    def of(cls, picks: Array) -> "Popularity":
        """From each item's picks in a sample. The rare ones are fitted as a Poisson mixture."""
        seen = np.bincount(np.minimum(picks, _RARE), minlength=_RARE + 1)[:_RARE]
        times = np.arange(_RARE)[:, None]
        chances = np.exp(times * np.log(_RATES) - _RATES - np.log(times.clip(1)).cumsum(axis=0))
        rare = np.full(len(_RATES), seen.sum() / len(_RATES))
        for _ in range(_STEPS):
            rare *= (seen / np.maximum(chances @ rare, 1e-300)) @ chances
        common = picks[picks >= _RARE]
        classes = (2 * np.log2(common)).astype(int)
        items, sums = np.bincount(classes), np.bincount(classes, common)
        rates, items = np.r_[_RATES, sums / items.clip(1)], np.r_[rare, items]
        kept = items > 1e-3
        return cls(rates[kept] / (rates @ items), items[kept])

    def picked(self, entries: float) -> tuple[Array, Array]:
        """Among so many entries: each class's items that have any, and their mean count."""
        expected = self.shares * max(entries, 1)
        used = -np.expm1(-expected)
        return self.items * used, expected / used


async def shareable(host: Host, rows: RowService, dataset: str) -> Popularity:
    """For a byte estimate, which other sites see exactly. A private site therefore reads no row.

    An open one reads about two entries for each column.
    """
    columns, (_, entries) = rows.dataset(dataset).columns, rows.size_bound(dataset)
    if host.config.policy != "open":
        return Popularity.usual(max(columns, 1))
    shards = 2 ** math.ceil(math.log2(max(entries / SHARD_ENTRIES, 1)))
    wanted = math.ceil(min(2 * columns, MOST_SAMPLED) / SHARD_ENTRIES)
    cut, picks = Cut(dataset, 0, FOREVER_US, columns), np.zeros(columns, np.int32)
    for index in range(min(wanted, shards)):
        shard = await rows.shard(cut, index, shards)
        await host.compute(np.add.at, picks, shard.indices, 1)
    if not picks.any():
        return Popularity.equal(max(columns, 1))
    return await host.compute(Popularity.of, picks)
