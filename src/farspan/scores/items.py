"""A version as a node scores with it, in bounded memory.

A few numbers for each item stay in memory. Only resolved items have loadings, and those are
numbered from 0, by *place*. The first places' loadings stay too, as far as the budget goes, and
the others are read again, a panel at a time, for each part of the rows.
"""

import asyncio
import copy
import time
from collections.abc import AsyncIterator
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from farspan.concurrency import together_within
from farspan.heap import release_freed_memory
from farspan.kernels.jit import aligned
from farspan.kernels.rows import Renumbering
from farspan.parameters import Floats, Parameters
from farspan.scores.formulas import Formulas
from farspan.scores.picks import FIRST_RUN, Ranking
from farspan.scores.product import compile_product
from farspan.sitelog.host import Host
from farspan.versions.history import Held
from farspan.versions.reads import Reads

Places = NDArray[np.integer]

KEPT_SHARE, PANEL_SHARE = 4, 32  # of the node's memory budget
IDLE_S = 900.0  # after which a version's memory is given back
_BLOCKS_AT_ONCE = 2
_ITEM_BYTES = 46  # that stay beside its loadings
_RANKING_BYTES = 20  # of those, and so of a second ranking
_LEAST_PANEL = 4096  # places
_RAREST = 0.01  # of the items' typical mean; lower ones count as equally rare


class Facts(NamedTuple):
    """Of some items. The last three are only of the resolved ones."""

    weights: Floats  # empty if the model has none
    rarity: Floats  # minus the logarithm of the item's popularity
    resolved: NDArray[np.bool_]
    mean: Floats
    inverse_length: Floats  # see `Formulas.scaled`
    length: Floats  # of the loadings times the deviations
    pick_factors: Floats


class Items:
    """The first k components of one version. Call `load` before anything else."""

    def __init__(self, host: Host, reads: Reads, held: Held, k: int | None = None) -> None:
        self._host, self._reads, self._held = host, reads, held
        manifest = held.manifest.truncated(k := k or held.manifest.solution.k)
        self.solution, self.k, self.width = manifest.solution, k, manifest.solution.columns
        self.formulas = Formulas(manifest, [*held.mean_products[:k], held.mean_products[-1]])
        self._standardised: Items | None = None

    async def load(self) -> None:
        """Two passes, since only the first tells how many items are resolved."""

        async def facts_of(index: int) -> Facts:
            return await self._host.io(self._facts, await self._reads.block(self._held, index))

        slots, blocks = asyncio.Semaphore(_BLOCKS_AT_ONCE), range(len(self._held.holders))
        await self._host.io(self._join, await together_within(slots, facts_of, blocks))
        await self._host.io(compile_product, self.k)
        self.kept = await self._panel(0, self._places_within(KEPT_SHARE))
        await self._rank()

    async def standardised(self) -> "Items":
        """The same, but for the picks. It shares all but their factors and ranking."""
        if self._standardised is None:
            other, facts = copy.copy(self), self.facts
            factors = await self._host.io(
                self.formulas.standardised, facts.pick_factors, facts.length
            )
            other.facts = facts._replace(pick_factors=factors)
            await other._rank()
            self._standardised = other
        return self._standardised

    async def _rank(self) -> None:
        def ranking(facts: Facts) -> Ranking:
            length, mean = (
                facts.pick_factors * x for x in (facts.length, facts.mean[facts.resolved])
            )
            return Ranking.of(length, mean, self.k)

        self.ranking = await self._host.io(ranking, self.facts)
        self._head = await self._ranked(slice(FIRST_RUN))

    @property
    def size_bytes(self) -> int:
        """About what it keeps."""
        return self.bytes_with(len(self.kept)) + _RANKING_BYTES * self.width * bool(
            self._standardised
        )

    def bytes_with(self, places: int) -> int:
        return 4 * self.k * (places + FIRST_RUN) + _ITEM_BYTES * self.width

    @property
    def is_whole(self) -> bool:
        return len(self.kept) == len(self.columns)

    async def panels(self, only: Places | None = None) -> AsyncIterator[tuple[int, Floats]]:
        """The loadings of all places, or `only` some, in panels, each after its first position."""
        if only is not None:
            for first in range(0, len(only), _LEAST_PANEL):
                yield first, await self.loadings(only[first : first + _LEAST_PANEL])
            return
        yield 0, self.kept
        step = self._places_within(PANEL_SHARE)
        for first in range(len(self.kept), len(self.columns), step):
            yield first, await self._panel(first, first + step)

    async def loadings(self, places: Places) -> Floats:
        """(n, k), of places in any order."""
        away = np.flatnonzero(places >= len(self.kept))
        loadings = await self._host.io(self._of_kept, places)
        if len(away):
            items = await self._reads.items(self._held, self.columns[places[away]].tolist())
            loadings[away] = items.components[:, : self.k]
        return loadings

    async def ranked(self, run: slice) -> Floats:
        """The loadings of one of the ranking's runs, times their items' pick factors.

        The first run is all that most rows need.
        """
        return await self._ranked(run) if run.start else self._head

    def ranked_if_whole(self, run: slice) -> Floats:
        assert self.is_whole
        places = self.ranking.places[run]
        return self._for_picks(self._of_kept(places), places) if run.start else self._head

    async def _ranked(self, run: slice) -> Floats:
        places = self.ranking.places[run]
        return await self._host.io(self._for_picks, await self.loadings(places), places)

    def _for_picks(self, loadings: Floats, places: Places) -> Floats:
        loadings *= self.facts.pick_factors[places, None]
        return loadings

    def _of_kept(self, places: Places) -> Floats:
        return self.kept.take(places, 0, mode="clip")

    def _places_within(self, share: int) -> int:
        return max(_LEAST_PANEL, self._host.config.memory_bytes // share // (4 * self.k))

    def _facts(self, block: Parameters) -> Facts:
        formulas, loadings, resolved = self.formulas, block.components[:, : self.k], block.resolved
        weights, factors = formulas.weights(block.idf), formulas.pick_factors(block)
        weights = np.empty(0, np.float32) if weights is None else weights.copy()
        mean = block.mean.copy()  # a view would keep the whole block
        lengths = formulas.lengths(loadings)
        if self._held.manifest.settings.centre:
            popularity, total = np.abs(mean), formulas.mean_square
        else:  # the components then hold the mean
            popularity, total = np.zeros_like(mean), formulas.variance.sum()
            popularity[resolved] = lengths
        rarest = np.float32(_RAREST * (total / self.width) ** 0.5 or 1)
        rarity = -np.log((popularity + rarest) / (weights if len(weights) else 1))
        inverse_length = formulas.scaled(loadings, partial=True)[1]
        return Facts(weights, rarity, resolved, mean, inverse_length, lengths, factors)

    def _join(self, parts: list[Facts]) -> None:
        self.facts = facts = Facts._make(map(np.concatenate, zip(*parts, strict=True)))
        self.weights = facts.weights if len(facts.weights) else None
        self.columns = np.flatnonzero(facts.resolved).astype(np.int32)
        """Of each place."""
        self.places = None if facts.resolved.all() else Renumbering(self.columns, self.width)
        self._block_starts = np.cumsum([0, *(len(part.length) for part in parts)])

    async def _panel(self, first: int, stop: int) -> Floats:
        stop, starts = min(stop, len(self.columns)), self._block_starts
        values = aligned((stop - first) * self.k, np.float32).reshape(-1, self.k)

        async def fill(index: int) -> None:
            loadings = (await self._reads.block(self._held, index)).components
            low, high = max(first, starts[index]), min(stop, starts[index + 1])
            own = loadings[low - starts[index] : high - starts[index], : self.k]
            await self._host.io(np.copyto, values[low - first : high - first], own)

        blocks = np.flatnonzero(np.maximum(starts[:-1], first) < np.minimum(starts[1:], stop))
        await together_within(asyncio.Semaphore(_BLOCKS_AT_ONCE), fill, blocks.tolist())
        return values


class Cache:
    """The versions that were used lately, within one budget."""

    def __init__(self, host: Host, reads: Reads) -> None:
        self._host, self._reads = host, reads
        self._loads: dict[tuple[str, ...], asyncio.Task[Items]] = {}
        self._used_s: dict[tuple[str, ...], float] = {}
        self._loading, self._coming_bytes = asyncio.Lock(), 0
        host.keep_running("scores.forget", self._forget_idle)

    async def get(self, held: Held, k: int | None = None) -> Items:
        """A load goes on if its caller leaves, so that a repeated request gains from it."""
        manifest = held.manifest.truncated(k or held.manifest.solution.k)
        k = manifest.solution.k
        key = manifest.model_id, manifest.job, manifest.digests[0], str(k)
        if key not in self._loads:
            self._loads[key] = self._host.spawn(self._load(key, held, k))
        self._used_s[key] = time.monotonic()
        return await asyncio.shield(self._loads[key])

    def size_bytes(self) -> int:
        """What jobs must leave to it."""
        kept_bytes = sum(self._loads[key].result().size_bytes for key in self._loaded())
        return min(kept_bytes + self._coming_bytes, self._host.config.memory_bytes // KEPT_SHARE)

    async def _load(self, key: tuple[str, ...], held: Held, k: int) -> Items:
        items = Items(self._host, self._reads, held, k)
        try:
            async with self._loading:
                self._coming_bytes = items.bytes_with(items.width)
                self._make_room(self._coming_bytes)
                try:
                    await items.load()
                finally:
                    self._coming_bytes = 0
        except BaseException:
            self._drop(key)
            raise
        return items

    def _make_room(self, most_bytes: int) -> None:
        room_bytes = self._host.config.memory_bytes // KEPT_SHARE - most_bytes
        for key in sorted(self._loaded(), key=self._used_s.__getitem__, reverse=True):
            room_bytes -= self._loads[key].result().size_bytes
            if room_bytes < 0:
                self._drop(key)

    async def _forget_idle(self) -> None:
        while True:
            await asyncio.sleep(IDLE_S / 10)
            for key in self._loaded():
                if time.monotonic() > self._used_s.get(key, np.inf) + IDLE_S:
                    self._drop(key)
                    await self._host.io(release_freed_memory)

    def _loaded(self) -> list[tuple[str, ...]]:
        return [key for key, load in self._loads.items() if load.done()]

    def _drop(self, key: tuple[str, ...]) -> None:
        del self._loads[key], self._used_s[key]
