"""Turns a site's snapshot into the matrix of clipped rows on which a private job works."""

import math
from collections.abc import Awaitable, Callable
from functools import partial

import numpy as np

from farspan.algorithm.columns import Columns
from farspan.algorithm.matrix import Matrix
from farspan.algorithm.privacy import bounded, counts, items, rare, state
from farspan.algorithm.privacy.centring import Centred, centre_of, centred
from farspan.algorithm.privacy.counts import Counts, Release
from farspan.algorithm.privacy.items import Items, Known
from farspan.algorithm.privacy.release import Outlet
from farspan.algorithm.privacy.strips import Strips
from farspan.algorithm.privacy.survey import (
    Survey,
    length_histogram,
    picked_bound,
    sizes_of,
    surveyed,
)
from farspan.algorithm.snapshot import Snapshot
from farspan.arrays import Array
from farspan.codec.exact import pack
from farspan.dataflow.blocks import Deferred, mapped
from farspan.dataflow.messages import note
from farspan.dataflow.parts import total
from farspan.dataflow.site import Arrays
from farspan.errors import Refused
from farspan.specs import Solution
from farspan.weighting import item_weights

_LONGEST = 2.0**16  # times the bound: what a row counts for in the site's own figures
_MOST_COUNTS = 3


class BoundedSnapshot(Snapshot):
    """Call `strips` once."""

    survey: Survey  # of the rows under the row bound
    centred: Centred
    _old: Known  # a night lets go of it once it has counted
    ones: Matrix  # in place of the rows' values
    counted: Callable[[float], Awaitable[Strips]]
    """The strips again, after a count with that share of the usual exposure. A night lacks it."""

    async def strips(self) -> Strips:
        """Makes the job's first releases."""
        site, job, source = self._site, self._job, self._source
        if not job.allowance.usual:
            raise Refused(f"site {site.name} is private, but the job has no exposure to spend")
        parent = await source.parent_solution() if job.layout.inherited else None
        bound = job.model.row_bound or (parent.row_bound if parent else None)
        raw, size = await self._read()
        source.begin("moments")
        self.ones, filled = raw.mapped("ones", np.ones_like), None
        matrix = self.ones if job.model.weighting.counts_items else self._valued(raw)
        outlet = await Outlet.open(site, job, source, size, await self._digest(matrix))
        idf = await self._parent_idf() if job.model.weighting.counts_items else None
        self._old = await state.known(site, job, source, outlet.rows, idf)
        if job.model.weighting.counts_items:
            filled = await self._filled(outlet, self._old)
            self._old = self._old.once_counted()
            own = await site.compute(counts.idf, filled, outlet.rows, job.model.weighting)
            await self._weigh_items(own, outlet.rows)
            if parent and idf is not None:
                self._old = await site.compute(self._reweighed, self._old, idf, parent.rows)
            matrix = self._valued(raw)
        matrix = self._weighted(matrix)
        self.survey = await self._survey(outlet, matrix, bound)
        if self.survey.shrunk < 1:
            self._old = await site.compute(self._old.times, np.array(self.survey.shrunk))
        counting = partial(self._strips, outlet, matrix, parent, int(size[0]))
        strips = await counting(filled, 0)
        if not parent:
            self.counted = partial(counting, filled if self.survey.is_even else strips.items.counts)
        return strips

    async def _strips(
        self,
        outlet: Outlet,
        matrix: Matrix,
        parent: Solution | None,
        count: int,
        filled: Counts | None,
        share: float,
    ) -> Strips:
        site, job, source = self._site, self._job, self._source
        self.centred, counted = await self._counted(outlet, matrix, parent, filled, share)
        if parent:
            del self._old
        _, about, survey, _ = self.centred
        support = await site.compute(rare.support, job, counted)
        exponent = -math.frexp(survey.row_bound)[1]
        known = outlet.site_rows, outlet.entries, exponent, counted.mean, counted.counts.rows
        columns = await site.compute(Columns.estimated, job.layout, *known)
        rows = await self._rows(columns, bounded.within(about, survey.row_bound), count, None)
        strips = await site.compute(Strips, rows, job, source, outlet, survey, counted, support)
        strips.define_lines()
        await self._note_bounds(matrix, count, int(share > 0))
        return strips

    async def _note_bounds(self, matrix: Matrix, rows: int, number: int) -> None:
        """After each count, since that may move the centre and the distance bound."""
        bound, (centre, about, survey, _) = self.survey.row_bound, self.centred
        long, far = await self._cut("bounded", number, matrix, bound), (0, 0.0)
        if centre.any():
            far = await self._cut("moved", number, about, survey.row_bound)
        await self._source.note_bounded(bound, rows, long, far)

    async def _survey(self, outlet: Outlet, matrix: Matrix, bound: float | None) -> Survey:
        """Under the model's or the parent's `bound`. The latter stays only while it fits."""
        old = await surveyed(outlet, matrix, bound) if bound else None
        if old and (self._job.model.row_bound or not (old.outgrown or old.oversized)):
            return old
        found = await length_histogram(outlet, "lengths", matrix.raw.units, sizes_of(matrix, 0, 1))
        picked = picked_bound(outlet, found)
        if old and picked <= old.row_bound and not (old.oversized and 2 * picked <= old.row_bound):
            return old
        new = await surveyed(outlet, matrix, picked)
        return new._replace(shrunk=min(picked / (bound or picked), 1))

    async def _counted(
        self,
        outlet: Outlet,
        matrix: Matrix,
        parent: Solution | None,
        filled: Counts | None,
        share: float,
    ) -> tuple[Centred, Items]:
        """From the parent's centre. It counts again if the mean then makes up most of the rows."""

        def moved(mean: Array, before: Array) -> tuple[Array, float]:
            centre = centre_of(outlet, mean + before if before.any() else mean, survey)
            return centre, np.square(centre - before).sum()

        site, job, survey, old = self._site, self._job, self.survey, self._old
        weakest = min(parent.explained_variance) * survey.shrunk**2 if parent else math.inf
        centre = await site.compute(centre_of, outlet, old.mean, survey)
        for number in range(1, _MOST_COUNTS + 1):
            spent, rows = outlet.planned, await centred(outlet, matrix, survey, centre, weakest)
            about = old._replace(mean=old.mean - centre) if centre.any() else old
            counted = await items.measured(outlet, job, rows.counting, about, share, filled)
            filled = counted.counts
            centre, distance = await site.compute(moved, counted.mean, centre)
            is_off = distance > rows.survey.mean_square / 2
            if not is_off or number == _MOST_COUNTS:
                break
            if rows.centre.any():
                rows.matrix.raw.drop()
            outlet.usual = min(outlet.usual + (outlet.planned - spent) * bool(parent), outlet.most)
        return rows, counted

    async def _digest(self, matrix: Matrix) -> Array:
        """Of the rows' content, since equal rows have equal tiles. It never leaves the site.

        The same read of the rows makes the matrix's sizes.
        """
        key, sizes = self._job.secret.derive("digest"), matrix.sizes

        def of_shard(shard: int, tiles: Arrays) -> Arrays:
            digest = np.frombuffer(key.derive(shard).digest(tiles), np.uint16).astype(np.float64)
            return [digest, *matrix.measure(None, tiles)]

        async def term(shard: int) -> Deferred:
            digest, *own = await matrix.walk(matrix.raw, shard, partial(of_shard, shard))
            await sizes.put(shard, own)
            return lambda: digest

        return await self._noted("digest", 0, matrix, term, 16)

    async def _cut(self, kind: str, number: int, matrix: Matrix, bound: float) -> tuple[int, float]:
        """The rows over that bound, and the share that it removes. They stay at the site."""
        lengths = sizes_of(matrix, 0, 1)

        def of_shard(make: Deferred) -> Array:
            squares = np.square((make() / bound).clip(0, _LONGEST))
            return np.array([(squares > 1).sum(), (squares - 1).clip(0).sum(), squares.sum()])

        async def term(shard: int) -> Deferred:
            return partial(of_shard, await lengths.part(shard))

        long, removed, whole = await self._noted(kind, number, matrix, term, 3)
        return int(long), float(removed / (whole or 1))

    async def _noted(
        self,
        kind: str,
        number: int,
        matrix: Matrix,
        term: Callable[[int], Awaitable[Deferred]],
        count: int,
    ) -> Array:
        """The site's sum of so many numbers from each shard, kept for later attempts."""

        async def make() -> bytes:
            return pack(await summed())

        summed = total(self._site, f"{kind} {number}", matrix.raw.units, term)
        return (await note(self._site, kind, number, make)).arrays(("f8", count))[0]

    async def _filled(self, outlet: Outlet, old: Known) -> Counts:
        """From rows of ones, which have a bound of their own."""
        job, ones = self._job, self.ones
        roots = mapped(1, lambda _, entries: np.sqrt(entries), sizes_of(ones, 2, 3))
        found = await length_histogram(outlet, "entries", ones.raw.units, roots)
        outlet.widen(found.quantile(0.5) ** 2)
        length = max(picked_bound(outlet, found), math.sqrt(outlet.breadth), 1)
        sums = bounded.item_sums(ones, "fill", (length, 1))
        release = Release("fill", sums, counts.usual_exposure(outlet, job))
        seen = await (await counts.released(outlet, job, release))()
        return (await counts.followed(outlet, job, release, seen, old.counts))[0]

    async def _parent_idf(self) -> Array | None:
        """It may end early. It is read a strip at a time, as the loadings come too."""
        source, layout = self._source, self._layout
        strips = range(layout.strips if layout.inherited else 0)
        found = [a for s in strips if (a := (await source.parent(layout.span(s))).idf) is not None]
        return np.concatenate(found) if found else None

    def _reweighed(self, old: Known, idf: Array, rows: int) -> Known:
        """With tonight's weights in place of the parent's, which had that `idf` and those rows."""
        assert self._weights is not None
        before = item_weights(np.nan_to_num(idf).clip(1, 64), rows, self._job.model.weighting)
        ratios = self._weights[: len(idf)] / before
        return old.times(np.pad(ratios, (0, len(self._weights) - len(idf)), constant_values=1))
