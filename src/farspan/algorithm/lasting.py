"""Tiles that stay on a node from job to job, and how a job patches them where rows have changed.

They are only a cache. Rows are matched by identities that follow their entries, and a patch gives
the very tiles that laying out would, so no bit depends on what a node has kept.
"""

import hashlib
from collections.abc import Awaitable, Callable, Sequence
from itertools import pairwise, starmap
from typing import Literal, NamedTuple, Protocol

import numpy as np

from farspan.algorithm import moments
from farspan.algorithm.job import Shard
from farspan.algorithm.layout import Layout
from farspan.algorithm.privacy.sizes import RowSizes, digest
from farspan.arrays import Array
from farspan.dataflow.site import Arrays, Site
from farspan.kernels import patch, runs
from farspan.kernels.jit import frozen
from farspan.kernels.lengths import peaks, squared_lengths
from farspan.kernels.patch import Fresh, Origin
from farspan.kernels.runs import Crowded
from farspan.kernels.values import shrink
from farspan.specs import LONG_ROW

_MOST_FRESH = 0.3  # of the rows; their entries take four bytes each on the way to the grid
_FACTS = np.dtype([("square", "f8"), ("entries", "i8"), ("peak", "f8"), ("digest", "V32")])

TileOrder = Literal["row", "column"]


class Kept(NamedTuple):
    """What a node knows of a shard's tiles in one order."""

    shards: int  # in all
    identities: Array
    weighted: bool  # whether they have values
    facts: Array = np.empty(0, _FACTS)  # by row: each row's
    strips: Sequence[int] = ()  # by column: those that they have


class Lasting(Protocol):
    """A node's tiles of the job's dataset and weighting, and the job's rows by identity."""

    last_shards: int  # the last job's number, or 0; the same at all nodes

    def note_shards(self, count: int) -> None:
        """Remember this job's number."""

    async def identities(self, shard: int, count: int) -> Array | None:
        """Each row's, unless two rows have one key hash."""

    async def rows(self, shard: int, count: int, places: Array) -> Shard:
        """Some rows of a shard that has identities."""

    def known(self, order: TileOrder, shard: int) -> Kept | None:
        """What an earlier job has left."""

    async def get(self, order: TileOrder, shard: int) -> tuple[Kept, Crowded] | None:
        """The same with the tiles, unless those turn out to be damaged."""

    def shards(self, order: TileOrder) -> list[int]:
        """Those that it has left anything of."""

    async def put(
        self, order: TileOrder, shard: int, kept: Kept, name: str, tiles: Arrays
    ) -> Arrays:
        """`Site.keep`, in place of the earlier tiles, and for later jobs unless dropped."""

    def forget(self, order: TileOrder, shard: int) -> None:
        """Give up a shard's tiles."""

    def count(self, order: TileOrder, reused: int, laid_out: int) -> None:
        """Tell the operator what became of some rows."""


class Change(NamedTuple):
    """A shard's rows, and by column the entries of those that its holder had to read."""

    shape: Array  # of the tiles by row
    weighted: Array
    identities: Array
    fresh: Array  # those rows' places
    starts: Array  # of each strip's keys
    keys: Array
    values: Array

    def of_strips(self, strips: Array) -> "Change":
        """With only those strips' entries, as far as there are such strips."""
        strips = strips[strips < len(self.starts) - 1]
        parts = [slice(0), *map(slice, self.starts[strips], self.starts[strips + 1])]
        keys, values = (np.concatenate([a[part] for part in parts]) for a in self[-2:])
        starts = np.r_[0, np.cumsum(np.diff(self.starts)[strips])]
        return self._replace(starts=starts, keys=keys, values=values)

    def origin(self, old: Kept, tiles: Crowded) -> Origin | None:
        """Old tiles with this change of their strips, if they have all the rows that it lacks."""
        places = _places(old.identities, self.identities)
        places[np.isin(places, self.fresh)] = -1
        whole = np.count_nonzero(places >= 0) + len(self.fresh) == len(self.identities)
        alike = old.weighted == self.weighted[0] and tiles.shape[2] == self.shape[2]
        if not (whole and alike and len(old.strips) == len(self.starts) - 1):
            return None
        parts = zip(old.strips, starmap(slice, pairwise(self.starts.tolist())), strict=True)
        gains = {strip: (self.keys[part], self.values[part]) for strip, part in parts}
        return Origin(tiles, old.strips, places, gains)


def changes_of(name: str) -> str:
    """The name under which a holder caches the `Change` of its tiles of that name."""
    return f"changes of {name}"


class Long(NamedTuple):
    """A crowded shard of long rows, with ones or small whole values. Only such tiles last."""

    tiles: Crowded
    facts: Array

    @property
    def ones(self) -> bool:
        """Whether it has no other value."""
        return not len(self.tiles.values)

    def sizes(self) -> RowSizes:
        """Their digest is made of each row's."""
        lengths, entries = np.sqrt(self.facts["square"]), self.facts["entries"].copy()
        return RowSizes(lengths, entries, self.facts["peak"].copy(), digest(self.facts["digest"]))

    def size(self) -> Array:
        """Its rows and entries."""
        return np.array([len(self.facts), self.facts["entries"].sum()])

    def tally(self, layout: Layout) -> Arrays:
        """As by `moments.shard_part`."""
        return moments.part_of_sums(patch.column_sums(self.tiles), layout.band_width)

    def laid_out(self, layout: Layout) -> Arrays:
        """The tiles by row."""
        return self.tiles


class ByRow(NamedTuple):
    """Makes the `Long` ones among the shards, and caches their tiles under `name`."""

    site: Site
    layout: Layout
    lasting: Lasting | None
    name: str
    shards: int
    digests: bool  # whether the rows' are needed
    longest: float  # a shard with a longer row is not among them

    async def laid_out(self, shard: int, rows: Shard) -> Long | None:
        """From all of a shard's weighted rows."""
        if self.lasting:
            self.lasting.forget("row", shard)
        if not _suits(len(rows.key_hashes), self.layout.columns, len(rows.indices)):
            return None
        made = await self.site.compute(self._lay_out, rows)
        if made and self.lasting:
            identities = await self.lasting.identities(shard, self.shards)
            if identities is not None:
                return await self._keep(shard, made, identities, Fresh.none(), 0)
        return made

    def patchable(self, shards: list[int]) -> dict[int, Kept]:
        """Those of which an earlier job has left tiles."""
        found = {shard: self.lasting and self.lasting.known("row", shard) for shard in shards}
        return {shard: old for shard, old in found.items() if old}

    async def patched(
        self, shard: int, weighted: Callable[[Shard], Awaitable[Shard]]
    ) -> Long | None:
        """From an earlier job's tiles, if those have most of the rows."""
        lasting, found = self.lasting, self.lasting and await self.lasting.get("row", shard)
        if not lasting or not found or found[1].shape[1] > self.layout.columns:
            return None
        if (identities := await lasting.identities(shard, self.shards)) is None:
            return None
        places = _places(found[0].identities, identities)
        lacking = np.setdiff1d(np.arange(len(identities)), places)
        if len(lacking) >= _MOST_FRESH * len(identities):
            return None
        _, indptr, indices, values = await weighted(await lasting.rows(shard, self.shards, lacking))
        multiples = await self.site.compute(_multiples, values, found[0].weighted)
        if multiples is None:
            return None
        fresh = Fresh(lacking, indptr, indices, multiples)
        made = await self.site.compute(self._patch, *found, places, fresh, values)
        reused = len(identities) - len(lacking)
        return made and await self._keep(shard, made, identities, fresh, reused)

    def _lay_out(self, rows: Shard) -> Long | None:
        _, indptr, indices, values = rows
        shrunk = shrink(values)
        if shrunk.unit != 1 or shrunk.multiples.dtype != np.int8:
            return None
        facts = self._facts(indptr, indices, values, shrunk.multiples)
        if not self._is_short(facts):
            return None
        shape = np.array([len(indptr) - 1, self.layout.columns, self.layout.strip_width])
        tiles = runs.lay_out(shape, frozen(indptr, np.int64), frozen(indices, np.int32), shrunk)
        return Long(tiles, facts)

    def _is_short(self, facts: Array) -> bool:
        return bool(np.sqrt(facts["square"].max(initial=0)) <= self.longest)

    def _patch(
        self, old: Kept, tiles: Crowded, places: Array, fresh: Fresh, values: Array
    ) -> Long | None:
        """None if `_lay_out` would give the rows another form."""
        facts = np.empty(np.count_nonzero(places >= 0) + len(fresh.places), _FACTS)
        facts[places[places >= 0]] = old.facts[places >= 0]
        facts[fresh.places] = self._facts(fresh.indptr, fresh.indices, values, fresh.values)
        entries = int(facts["entries"].sum())
        if not (_suits(len(facts), self.layout.columns, entries) and self._is_short(facts)):
            return None
        tiles = patch.by_row(tiles, places, fresh, self.layout.columns, self.layout.strip_width)
        if old.weighted:
            first = tiles.values[(tiles.values != 0).argmax()]
            alike = np.count_nonzero(tiles.values == first) == entries
            if alike or not np.bitwise_or.reduce(tiles.values) & 1:
                return None
        return Long(tiles, facts)

    def _facts(self, indptr: Array, indices: Array, values: Array, multiples: Array) -> Array:
        facts, indices = np.zeros(len(indptr) - 1, _FACTS), frozen(indices, np.int32)
        facts["square"], facts["entries"] = squared_lengths(indptr, values), np.diff(indptr)
        facts["peak"] = peaks(indptr, values)
        for row, (start, stop) in enumerate(pairwise(indptr.tolist() * self.digests)):
            hashed = hashlib.sha256(indices[start:stop].data)
            hashed.update(multiples[start:stop].data)
            facts["digest"][row] = hashed.digest()
        return facts

    async def _keep(
        self, shard: int, made: Long, identities: Array, fresh: Fresh, reused: int
    ) -> Long:
        assert self.lasting
        shape, kept = made.tiles.shape, Kept(self.shards, identities, not made.ones, made.facts)
        entries = (await self.site.compute(fresh.by_column, shape))[2:]
        change = Change(shape, np.array([kept.weighted]), identities, fresh.places, *entries)
        await self.site.keep(changes_of(self.name), shard, change)
        tiles = await self.lasting.put("row", shard, kept, self.name, made.tiles)
        self.lasting.count("row", reused, len(identities) - reused)
        return made._replace(tiles=Crowded(*tiles))


def within(kept: Kept, tiles: Crowded, identities: Array) -> tuple[Kept, Crowded] | None:
    """Tiles of either order without the rows that are not among these, if any job can use them."""
    stay = np.isin(kept.identities, identities)
    if stay.all():
        return kept, tiles
    if stay.mean() <= 1 - _MOST_FRESH:
        return None
    places, (_, columns, width) = np.where(stay, np.cumsum(stay) - 1, -1), tiles.shape[:3].tolist()
    kept = kept._replace(identities=kept.identities[stay])
    if not kept.strips:
        tiles = patch.by_row(tiles, places, Fresh.none(), columns, width)
        return kept._replace(facts=kept.facts[stay]), tiles
    shape, strips = np.r_[len(kept.identities), tiles.shape[1:]], range(len(kept.strips))
    return kept, patch.by_column(shape, [Origin.of(tiles, strips, places, strips)])


def _suits(rows: int, columns: int, entries: int) -> bool:
    return entries >= LONG_ROW * rows and runs.suits(rows, columns, entries)


def _places(old: Array, new: Array) -> Array:
    """Where each old identity is among the new ones, or -1. Both are in the order of key hashes."""
    places = np.full(len(old), -1)
    _, own, found = np.intersect1d(old, new, return_indices=True)
    if (np.diff(found[np.argsort(own)]) > 0).all():
        places[own] = found
    return places


def _multiples(values: Array, weighted: bool) -> Array | None:
    """The values as tiles with or without values hold them, if those can."""
    if not weighted:
        return np.empty(0, np.int8) if moments.are_ones(values) else None
    return moments.small_integers(values)
