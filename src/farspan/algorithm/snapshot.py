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
from farspan.algorithm.privacy import counting, sizes
from farspan.algorithm.privacy.sizes import Guard, RowSizes, Survey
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

_PLAIN_OCTAVES = 30  # values whose scale is within this many of 1 are stored as they are
# A shard of ones takes 5 bytes an entry, and no other kind of task claims its half of the memory.
_LIGHTER_AS_ONES = 9
_LIGHTER_PATCHED = {False: 12, True: 6}  # by whether it has values


class Entries(NamedTuple):
    """A shard as it was read, with the factors by which its rows were scaled down."""

    rows: Shard
    factors: Array | None

    @property
    def ones(self) -> bool:
        """Whether its values take no memory."""
        return self.rows.values.strides == (0,) and len(self.rows.indices) > 0

    def sizes(self) -> RowSizes:
        """Its rows'."""
        return RowSizes.of(*self.rows[1:], self.factors)

    def tally(self, layout: Layout) -> Arrays:
        """Its size, and `moments.shard_part`."""
        part = moments.shard_part(*self.rows[1:], layout.columns, layout.band_width)
        return [np.array([len(self.rows.key_hashes), len(self.rows.indices)]), *part]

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
        self._pooling = Pooling(site, job, source)
        self.idf: Array | None = None
        self.counted: counting.Counted | None = None  # if any site is private
        self._private = job.policy != "open"
        self._most_value: float | None = None
        self._sizes: Parts  # of the rows as last read
        self._patch_all: Callable[[], Awaitable[None]]

    async def load(self) -> Rows:
        """Agree with the other sites on every column's mean and spread."""
        site, layout = self._site, self._layout
        # The number of shards follows from the exact size, which only reading them shows.
        guess = shard_count(*self._source.size_bound, layout.columns)
        if self._lasting and guess == 2 * self._lasting.last_shards:  # the bound has replaced rows
            guess //= 2
        weighted = not self._job.model.weighting.idf
        tallies, tiles = self._read(guess, weighted)
        size = await self._size(tallies)
        count = shard_count(int(size[0]), int(size[1]), layout.columns)
        if self._lasting:
            self._lasting.note_shards(count)
        self._source.begin("moments")
        if not weighted:
            if self._private and count != guess:  # the survey's digest, and so the noise, follow it
                tallies.drop()
                tiles.drop()
                tallies, tiles = self._read(count, weighted)
            self.idf = await self._pooling.idf(tallies, size, await self._survey(0))
        if count != guess or not weighted:
            tallies.drop()
            tiles.drop()
            tallies, tiles = self._read(count, weighted=True)

        survey = await self._survey(1)
        if survey and survey.value_bound:
            tallies.drop()
            tiles.drop()
            self._most_value = survey.value_bound
            tallies, tiles = self._read(count, weighted=True)

        if self._lasting and 2 * size[1] < LONG_ROW * size[0]:  # which saves a call for each shard
            for shard in self._lasting.shards("column"):
                self._lasting.forget("column", shard)
            self._lasting = None
        by_column = ByColumn(site, tiles, self._lasting)
        by_column.start()
        pooled, self.counted = await counting.count(
            site, self._job, self._source, self._pooling, tallies, size, survey
        )
        columns = pooled.columns
        tallies.drop()
        if columns.rows < 2:
            raise Refused(f"the snapshot has {columns.rows} rows, and a variance needs 2 or more")

        plain = abs(columns.exponent) <= _PLAIN_OCTAVES and not len(columns.full)
        if layout.textbook or not plain:
            by_column.keep_only(())
            tiles.drop()
            tiles = Parts(
                site,
                "centred tiles",
                tiles.holders,
                partial(self._centred, columns, count),
                2 * self._task_bytes(count),
            )
            by_column = ByColumn(site, tiles, None)
        scale = columns.scale if plain and not layout.textbook else 1.0
        shares = self._pooling.shares(pooled)
        return await Rows.of(
            site, self._job, columns, int(size[0]), tiles, scale, shares, by_column
        )

    async def guard(self, rows: Rows) -> Guard:
        """After `load`, if any site is private."""
        site, columns, count = self._site, rows.columns, len(rows.shard_holders)

        async def make(shard: int) -> Arrays:
            own = RowSizes(*await self._sizes(shard))
            if not len(columns.full):
                return own.scaled(columns.scale)
            entries = await self.weighted(shard, count)
            return await site.compute(lambda: RowSizes.of(*centred(entries, columns), own.factors))

        scaled = Parts(site, "scaled sizes", rows.shard_holders, make, 2 * self._task_bytes(count))
        return Guard(scaled, await sizes.survey(site, 2, scaled))

    async def weighted(self, shard: int, count: int) -> Shard:
        """A shard's matrix entries."""
        rows = await self._weigh(await self._source.shard(shard, count))
        return (await self._site.compute(sizes.bounded, rows, self._most_value))[0]

    async def _survey(self, number: int) -> Survey | None:
        return await sizes.survey(self._site, number, self._sizes) if self._private else None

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

    def _read(self, count: int, weighted: bool) -> tuple[Parts, Parts]:
        """Each shard's size and `moments.shard_part`, and its tiles. Making one makes both."""
        site, layout = self._site, self._layout
        most = self._most_value  # as it is now, even for a part that is made again later
        name = f"{count} {weighted} {most}"
        by_row = ByRow(site, layout, self._lasting, f"tiles {name}", count, self._private)

        async def entries(shard: int) -> Entries:
            rows = await self._source.shard(shard, count)
            rows = await self._weigh(rows) if weighted else rows
            return Entries(*await site.compute(sizes.bounded, rows, most))

        async def read(shard: int) -> Entries | Long:
            if most is not None or not weighted:
                return await entries(shard)
            if patched := await by_row.patched(shard, self._weigh):
                return patched
            whole = await entries(shard)
            return await by_row.laid_out(shard, whole.rows) or whole

        async def make_sizes(shard: int) -> Arrays:
            """An open site keeps no digests of its rows. It needs them beside private sites."""
            return await site.compute((await (read if self._private else entries)(shard)).sizes)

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
            if old := by_row.patchable(tallies.missing()):
                lighter = _LIGHTER_PATCHED[any(kept.weighted for kept in old.values())]
                await site.each(old, patch, site.fitting(self._task_bytes(count) // lighter))

        async def tally_of(shard: int, rows: Entries | Long) -> Arrays:
            async def measure() -> Arrays:
                if self._private and shard in own_sizes.missing():
                    await own_sizes.put(shard, await site.compute(rows.sizes))
                return await site.compute(rows.tally, layout)

            async def arrange() -> None:
                if weighted and shard in tiles.missing():
                    await tiles.put(shard, await site.compute(rows.laid_out, layout))

            return (await both(measure(), arrange()))[0]

        async def make_tiles(shard: int) -> Arrays:
            return await site.compute((await read(shard)).laid_out, layout)

        holders = at_home(site.place(range(count)), site.members)
        self._sizes = own_sizes = Parts(
            site, f"sizes {name}", holders, make_sizes, self._task_bytes(count)
        )
        tiles = Parts(site, by_row.name, holders, make_tiles, self._task_bytes(count))
        tallies = Parts(site, f"tallies {name}", holders, make_tally, self._task_bytes(count))
        if self._lasting:
            for shard in set(self._lasting.shards("row")).difference(tiles.units):
                self._lasting.forget("row", shard)
        self._patch_all = patch_all
        return tallies, tiles

    def _task_bytes(self, count: int) -> int:
        return BUILD_BYTES_PER_ENTRY * self._source.size_bound[1] // count

    async def _centred(self, columns: Columns, count: int, shard: int) -> Arrays:
        rows = await self.weighted(shard, count)
        return await self._site.compute(lambda: _lay_out(*centred(rows, columns), self._layout))

    async def _size(self, tallies: Parts) -> Array:
        """The site's (rows, entries)."""

        async def on_this_node(_: int) -> Arrays:
            await self._patch_all()
            return [part[0] for part in await tallies.local()]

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
