"""Turns a site's snapshot into the matrix that the rounds multiply by."""

from collections.abc import Awaitable, Callable
from functools import partial
from typing import NamedTuple

import numpy as np

from farspan.algorithm import moments
from farspan.algorithm.by_column import ByColumn
from farspan.algorithm.columns import Columns
from farspan.algorithm.job import Job, Shard, Source
from farspan.algorithm.lasting import ByRow, Lasting, Long
from farspan.algorithm.layout import BUILD_BYTES_PER_ENTRY, Layout, shard_count
from farspan.algorithm.pooling import Pooling
from farspan.algorithm.privacy.sizes import RowSizes
from farspan.algorithm.rows import Rows
from farspan.arrays import Array
from farspan.codec.exact import pack
from farspan.concurrency import both
from farspan.dataflow.homes import at_home
from farspan.dataflow.messages import note
from farspan.dataflow.parts import Parts, on_every_node
from farspan.dataflow.site import Arrays, Site
from farspan.errors import BadInput, Refused
from farspan.kernels.products import lay_out
from farspan.kernels.rows import rewrite
from farspan.specs import LONG_ROW, Weighting
from farspan.weighting import weigh

PLAIN_OCTAVES = 30  # values whose scale is within this many of 1 are stored as they are
# A shard of ones takes 5 bytes an entry, and no other kind of task claims its half of the memory.
_LIGHTER_AS_ONES = 9
_LIGHTER_PATCHED = {False: 12, True: 6}  # by whether it has values


class Bounding(NamedTuple):
    """What a private job does to the weighted rows that it reads."""

    name: str
    apply: Callable[[Shard], Shard] | None  # None while it only measures them
    whole: float  # the length up to which it leaves rows of small integers as they are


class Reading(NamedTuple):
    """A site's shards, of which making one part makes all."""

    tallies: Parts  # each one's size and, in an open job, `moments.shard_part`
    tiles: Parts
    sizes: Parts  # a private job's `RowSizes`
    bounding: Bounding | None
    patch_all: Callable[[], Awaitable[None]]  # makes those that an earlier job has left tiles of


class Entries(NamedTuple):
    """A shard as it was read, and as the job is to multiply it."""

    read: Shard
    rows: Shard

    @property
    def ones(self) -> bool:
        """Whether its values take no memory."""
        return self.rows.values.strides == (0,) and len(self.rows.indices) > 0

    def sizes(self) -> RowSizes:
        """Its rows'."""
        return RowSizes.of(*self.read[1:])

    def size(self) -> Array:
        """Its rows and entries."""
        return np.array([len(self.rows.key_hashes), len(self.rows.indices)])

    def tally(self, layout: Layout) -> Arrays:
        """As by `moments.shard_part`."""
        return moments.shard_part(*self.rows[1:], layout.columns, layout.band_width)

    def laid_out(self, layout: Layout) -> Arrays:
        """Its tiles by row."""
        return _lay_out(*self.rows[1:], layout)


def _lay_out(indptr: Array, indices: Array, values: Array, layout: Layout) -> Arrays:
    values = np.asarray(values, np.float64 if layout.textbook else np.float32)
    return lay_out(indptr, indices, values, layout.columns, layout.strip_width)


class Snapshot:
    """Call `load` once. A shard is read once, unless its values must be centred or rescaled."""

    def __init__(
        self, site: Site, job: Job, source: Source, lasting: Lasting | None = None
    ) -> None:
        self._site = site
        self._job = job
        self._layout = job.layout
        self._source = source
        self._lasting = None if job.model.weighting.idf or job.layout.textbook else lasting
        self.idf: Array | None = None
        self._last_bounding: Bounding | None = None

    async def load(self) -> Rows:
        """Agree with the other sites on every column's mean and spread, in an open job."""
        pooling, weighted = Pooling(self._site, self._job), not self._job.model.weighting.idf
        read, size, count = await self._first(weighted, None)
        self._source.begin("moments")
        if not weighted:
            self.idf = await pooling.idf(read.tallies, size)
        if count != len(read.tiles.holders) or not weighted:
            read = self._again(read, count, True, None)
        self._keep_only_long_rows(size)
        by_column = ByColumn(self._site, read.tiles, self._lasting)
        by_column.start()
        pooled = await pooling.moments(read.tallies, size)
        read.tallies.drop()
        if (rows := pooled.columns.rows) < 2:
            raise Refused(f"the snapshot has {rows} rows, and a variance needs 2 or more")
        return await self._rows(pooled.columns, read, by_column, size[0], pooling.shares(pooled))

    async def weighted(self, shard: int, count: int) -> Shard:
        """A shard's matrix entries."""
        rows = await self._weigh(await self._source.shard(shard, count))
        apply = self._last_bounding and self._last_bounding.apply
        return await self._site.compute(apply, rows) if apply else rows

    async def _first(self, weighted: bool, bounding: Bounding | None) -> tuple[Reading, Array, int]:
        """Also the site's (rows, entries), and the number of shards that follows from those."""
        guess = shard_count(*self._source.size_bound, self._layout.columns)
        if self._lasting and guess == 2 * self._lasting.last_shards:  # the bound has replaced rows
            guess //= 2
        read = self._read(guess, weighted, bounding)
        size = await self._size(read)
        count = shard_count(int(size[0]), int(size[1]), self._layout.columns)
        if self._lasting:
            self._lasting.note_shards(count)
        return read, size, count

    def _again(
        self, old: Reading, count: int, weighted: bool, bounding: Bounding | None
    ) -> Reading:
        old.tallies.drop()
        old.tiles.drop()
        return self._read(count, weighted, bounding)

    def _keep_only_long_rows(self, size: Array) -> None:
        """Which saves a call for each shard of short ones."""
        if self._lasting and 2 * size[1] < LONG_ROW * size[0]:
            for shard in self._lasting.shards("column"):
                self._lasting.forget("column", shard)
            self._lasting = None

    async def _rows(
        self, columns: Columns, read: Reading, by_column: ByColumn, rows: int, shares: Parts | None
    ) -> Rows:
        site, layout, tiles, count = self._site, self._layout, read.tiles, len(read.tiles.holders)
        plain = abs(columns.exponent) <= PLAIN_OCTAVES and not len(columns.full)
        if layout.textbook or not plain:
            by_column.keep_only(())
            tiles.drop()
            centred = partial(self._centred, columns, count)
            tiles = Parts(
                site,
                "centred tiles",
                tiles.holders,
                centred,
                2 * self._task_bytes(count),
                bulk=True,
            )
            by_column = ByColumn(site, tiles, None)
        scale = columns.scale if plain and not layout.textbook else 1.0
        return await Rows.of(site, self._job, columns, int(rows), tiles, scale, shares, by_column)

    async def _weigh(self, rows: Shard) -> Shard:
        try:
            values = await self._site.compute(weigh, *rows[1:], self._job.model.weighting, self.idf)
        except BadInput as error:
            row = np.searchsorted(rows.indptr, (rows.values < 0).argmax(), "right") - 1
            await self._source.blame(int(rows.key_hashes[row]), str(error))
            raise Refused(
                f"site {self._site.name}: {error}. That site's admin can see the row with "
                f"`farspan rows blocking {self._job.model.dataset}`, and load it again, erase it "
                "or quarantine it"
            ) from error
        return rows._replace(values=values)

    def _read(self, count: int, weighted: bool, bounding: Bounding | None) -> Reading:
        site, layout, self._last_bounding = self._site, self._layout, bounding
        name = f"{count} {weighted} {bounding and bounding.name}"
        whole = bounding.whole if bounding else np.inf
        final = weighted and (not bounding or bounding.apply is not None)
        by_row = ByRow(site, layout, self._lasting, f"tiles {name}", count, bool(bounding), whole)

        async def read(shard: int) -> Entries | Long:
            if final and (patched := await by_row.patched(shard, self._weigh)):
                return patched
            rows = await self._source.shard(shard, count)
            rows = await self._weigh(rows) if weighted else rows
            if final and (long := await by_row.laid_out(shard, rows)):
                return long
            apply = bounding and bounding.apply
            return Entries(rows, await site.compute(apply, rows) if apply else rows)

        async def make_sizes(shard: int) -> Arrays:
            return await site.compute((await read(shard)).sizes)

        async def make_tally(shard: int) -> Arrays:
            rows = await read(shard)
            if rows.ones and (not weighted or self._job.model.weighting == Weighting()):
                tallies.lower_task_bytes(self._task_bytes(count) // _LIGHTER_AS_ONES)
            return await tally_of(shard, rows)

        async def patch(shard: int) -> None:
            if patched := await by_row.patched(shard, self._weigh):
                await tallies.put(shard, await tally_of(shard, patched))

        async def patch_all() -> None:
            """More shards fit into memory at once than if they were read."""
            if final and (old := by_row.patchable(tallies.missing())):
                lighter = _LIGHTER_PATCHED[any(kept.weighted for kept in old.values())]
                await site.each(old, patch, site.fitting(self._task_bytes(count) // lighter))

        async def tally_of(shard: int, rows: Entries | Long) -> Arrays:
            async def measure() -> Arrays:
                if not bounding:
                    return [rows.size(), *await site.compute(rows.tally, layout)]
                if shard in sizes.missing():
                    await sizes.put(shard, await site.compute(rows.sizes))
                return [rows.size()]

            async def arrange() -> None:
                if final and shard in tiles.missing():
                    await tiles.put(shard, await site.compute(rows.laid_out, layout))

            return (await both(measure(), arrange()))[0]

        async def make_tiles(shard: int) -> Arrays:
            return await site.compute((await read(shard)).laid_out, layout)

        holders = at_home(site.place(range(count)), site.members)
        task_bytes = self._task_bytes(count)
        sizes = Parts(site, f"sizes {name}", holders, make_sizes, task_bytes)
        tiles = Parts(site, by_row.name, holders, make_tiles, task_bytes, bulk=True)
        tallies = Parts(site, f"tallies {name}", holders, make_tally, task_bytes, bulk=True)
        if self._lasting:
            for shard in set(self._lasting.shards("row")).difference(tiles.units):
                self._lasting.forget("row", shard)
        return Reading(tallies, tiles, sizes, bounding, patch_all)

    def _task_bytes(self, count: int) -> int:
        return BUILD_BYTES_PER_ENTRY * self._source.size_bound[1] // count

    async def _centred(self, columns: Columns, count: int, shard: int) -> Arrays:
        rows = await self.weighted(shard, count)
        return await self._site.compute(lambda: _lay_out(*centred(rows, columns), self._layout))

    async def _size(self, read: Reading) -> Array:
        """The site's (rows, entries)."""

        async def on_this_node(_: int) -> Arrays:
            await read.patch_all()
            return [size for (size,) in await read.tallies.local(lambda part: [part[0][:]])]

        async def count() -> bytes:
            return pack(np.sum([size for own in await by_node(0) for size in own], axis=0))

        by_node = on_every_node(self._site, "sizes", on_this_node)
        return (await note(self._site, "size", 0, count)).arrays(("i8", 2))[0]


def centred(rows: Shard, columns: Columns) -> tuple[Array, Array, Array]:
    """The scaled float64 CSR rows, without the unused columns and with the full ones centred."""
    unused = np.flatnonzero(~columns.used[rows.indices])
    return rewrite(
        rows[1:], unused, columns.full, columns.mean[columns.full], columns.scale, np.float64
    )
