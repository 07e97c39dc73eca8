"""Turns a site's snapshot into a private job's bounded matrix."""

import math
from collections.abc import Awaitable, Callable
from functools import partial

import numpy as np

from farspan.algorithm.columns import Columns
from farspan.algorithm.matrix import Matrix
from farspan.algorithm.privacy import bounded, items, rare
from farspan.algorithm.privacy.bounded import Entries
from farspan.algorithm.privacy.items import Items
from farspan.algorithm.privacy.release import Outlet
from farspan.algorithm.privacy.sizes import RowSizes
from farspan.algorithm.privacy.strips import Strips
from farspan.algorithm.privacy.survey import Survey, longest, picked_bound, surveyed
from farspan.algorithm.snapshot import Snapshot
from farspan.arrays import Array
from farspan.codec.exact import pack
from farspan.dataflow.blocks import Block, Deferred, cached
from farspan.dataflow.messages import note
from farspan.dataflow.parts import Parts, total
from farspan.dataflow.site import Arrays
from farspan.errors import Refused
from farspan.kernels.lengths import peaks, squared_lengths
from farspan.kernels.rows import rewrite

_LONGEST = 2.0**16  # times the bound: what a row counts for in the site's own figures
_DWARFED = (
    1 / 8
)  # other values over the centred ones, under which those are counted in larger units

Read = Callable[[int], Awaitable[Callable[[], Entries]]]


def _bounded(row_bound: float, rows: Entries) -> Entries:
    indptr, indices, values = rows
    values = bounded.within(indptr, values, row_bound)
    return indptr, indices, bounded.on_grid(values, bounded.grid(row_bound))


def _centred(make: Callable[[], Entries], offsets: Array, factor: float) -> Entries:
    """Less the `offsets`. The columns that have one are then multiplied by the `factor`."""
    full = np.flatnonzero(offsets)
    indptr, indices, values = rewrite(make(), full[:0], full, offsets[full], 1.0, np.float64)
    return indptr, indices, np.where(offsets[indices] != 0, values * factor, values)


def _measured(make: Callable[[], Entries]) -> Array:
    indptr, _, values = make()
    return np.column_stack([np.sqrt(squared_lengths(indptr, values)), peaks(indptr, values)])


def _sizes(sizes: Parts, *measures: Callable[[RowSizes], Array]) -> Block:
    async def part(shard: int) -> Deferred:
        own = RowSizes(*await sizes(shard))
        return lambda: np.column_stack([measure(own) for measure in measures])

    return Block(len(measures), part)


def _shards(matrix: Matrix) -> tuple[list[str], int]:
    return matrix.raw.holders, matrix.task_bytes


class BoundedSnapshot(Snapshot):
    """Call `strips` once."""

    async def strips(self) -> Strips:
        """Makes the job's first releases."""
        site, job, source = self._site, self._job, self._source
        if not job.allowance.usual:
            raise Refused(f"site {site.name} is private, but the job has no exposure to spend")
        parent = await source.parent_solution() if job.layout.inherited else None
        bound = job.model.row_bound or (parent.row_bound if parent else None)
        raw, size = await self._read()
        source.begin("moments")
        matrix = raw if job.model.weighting.idf else self._weighted(raw)
        sizes = self._row_sizes(matrix)
        outlet = await Outlet.open(site, job, source, size, await self._digest(sizes))
        if job.model.weighting.idf:
            self.idf = await self._idf(outlet, raw, sizes)
            sizes = self._row_sizes(matrix := self._weighted(raw))

        shards, lengths = sizes.units, _sizes(sizes, lambda own: own.lengths)
        both = _sizes(sizes, lambda own: own.lengths, lambda own: own.peaks)
        survey = bound and await surveyed(outlet, shards, both, bound)
        if not survey or (survey.outgrown and not job.model.row_bound):
            bound = await picked_bound(outlet, "lengths", shards, lengths)
            survey = await surveyed(outlet, shards, both, bound)
        await self._note_bounded(shards, lengths, survey.row_bound, int(size[0]))

        exponent = -math.frexp(survey.row_bound)[1]
        ones = self._ones(raw)
        matrix = matrix.rewritten("bounded", partial(_bounded, survey.row_bound), releases=False)
        survey, counted = await self._counted(outlet, survey, matrix.entries, _shards(matrix))
        support = await rare.support(outlet, job, survey, counted, ones)
        raw.free(shards)
        counts = counted.mass / survey.usual_value
        known = outlet.site_rows, outlet.entries, exponent, counted.mean, counts, counted.full
        columns = await site.compute(Columns.estimated, job.layout, *known)
        rows = await self._rows(columns, matrix, int(size[0]), None)
        return await site.compute(Strips, rows, job, source, outlet, survey, counted, support)

    async def _counted(
        self, outlet: Outlet, survey: Survey, entries: Read, shards: tuple[list[str], int]
    ) -> tuple[Survey, Items]:
        """A column such as years would set the noise of all, so its mean is taken off first.

        One such as incomes still would, and so is also scaled down for the count.
        """
        site, job, none = self._site, self._job, np.zeros(self._job.columns)
        old = await items.of_parent(site, job, self._source, outlet.rows)
        sums = partial(bounded.item_sums, site, job.layout, entries, shards)
        offsets = await site.compute(items.offsets, outlet, old[0], survey)
        if not offsets.any():
            counted = await items.counted(outlet, job, survey, sums, old, none)
            if not job.layout.inherited:
                offsets = await site.compute(items.offsets, outlet, counted.mean, survey)
            if not offsets.any():
                return survey, counted
        full, bound = np.flatnonzero(offsets), survey.row_bound
        own = [shard for shard, node in enumerate(shards[0]) if node == site.node]

        async def centred(factor: float, shard: int) -> Callable[[], Entries]:
            return partial(_centred, await entries(shard), offsets, factor)

        async def survey_of(factor: float) -> Survey:
            async def part(shard: int) -> Deferred:
                return partial(_measured, await centred(factor, shard))

            sizes = cached(site, f"centred sizes {factor}", shards[0], Block(2, part))
            return await surveyed(outlet, own, sizes, await longest(outlet, own, sizes, bound))

        about, others = await survey_of(1), await survey_of(0)
        factor = math.ldexp(1, math.frexp(others.value_bound / about.value_bound)[1] - 1)
        factor = factor if factor < _DWARFED else 1
        scaled = about if factor == 1 else about.beside(others, factor)
        units = np.where(offsets != 0, factor, 1.0)
        sums = partial(bounded.item_sums, site, job.layout, partial(centred, factor), shards)
        counted = await items.counted(outlet, job, scaled, sums, old.times(units), offsets * units)
        counted = counted.over(units)
        counted.mean[full] = bounded.on_grid(counted.mean[full], bounded.grid(survey.row_bound))
        return about._replace(row_bound=bound, bounded_share=survey.bounded_share), counted

    def _row_sizes(self, matrix: Matrix) -> Parts:
        async def of_shard(shard: int) -> Arrays:
            make = await matrix.entries(shard)
            return await self._site.compute(lambda: RowSizes.of(*make()))

        name = f"row sizes of {matrix.name}"
        return Parts(self._site, name, matrix.raw.holders, of_shard, matrix.task_bytes)

    async def _digest(self, sizes: Parts) -> Array:
        async def term(shard: int) -> Deferred:
            return partial(np.asarray, RowSizes(*await sizes(shard)).digest)

        async def make() -> bytes:
            return pack(await summed())

        summed = total(self._site, "digest", sizes.units, term)
        return (await note(self._site, "digest", 0, make)).arrays(("f8", 16))[0]

    async def _note_bounded(
        self, shards: list[int], lengths: Block, bound: float, rows: int
    ) -> None:
        """Exact figures, for the site's own status alone."""

        def of_shard(make: Deferred) -> Array:
            squares = np.square((make() / bound).clip(0, _LONGEST))
            return np.array([(squares > 1).sum(), (squares - 1).clip(0).sum(), squares.sum()])

        async def term(shard: int) -> Deferred:
            return partial(of_shard, await lengths.part(shard))

        async def make() -> bytes:
            return pack(await summed())

        summed = total(self._site, "bounded", shards, term)
        long, removed, whole = (await note(self._site, "bounded", 0, make)).arrays(("f8", 3))[0]
        await self._source.note_bounded(bound, rows, int(long), float(removed / (whole or 1)))

    def _ones(self, raw: Matrix) -> items.Sums:
        """Of the rows with every value set to 1."""
        ones = raw.mapped("ones", np.ones_like).entries
        return partial(bounded.item_sums, self._site, self._layout, ones, _shards(raw))

    async def _idf(self, outlet: Outlet, raw: Matrix, sizes: Parts) -> Array:
        """From rows of ones, which have a bound of their own."""
        source, layout = self._source, self._layout

        async def of_parent() -> Array | None:
            """It may end early. A strip at a time, since the loadings come with it."""
            found = [(await source.parent(layout.span(s))).idf for s in range(layout.strips)]
            return None if found[0] is None else np.concatenate([a for a in found if a is not None])

        roots = _sizes(sizes, lambda own: np.sqrt(own.entries))
        length = await picked_bound(outlet, "entries", sizes.units, roots)
        return await items.idf(outlet, self._job, max(length, 1), self._ones(raw), of_parent)
