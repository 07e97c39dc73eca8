"""A job's moments, and what a private one makes of them beside its parent's."""

from collections.abc import Awaitable, Callable
from typing import NamedTuple

import numpy as np

from farspan.algorithm.columns import Columns
from farspan.algorithm.job import Job, Source
from farspan.algorithm.layout import Layout
from farspan.algorithm.parent import as_stored
from farspan.algorithm.pooling import Pooled, Pooling
from farspan.algorithm.privacy import departures, mean, noise
from farspan.algorithm.privacy.sizes import Survey
from farspan.algorithm.privacy.slow_counts import SlowCounts
from farspan.arrays import Array
from farspan.dataflow.parts import Parts
from farspan.dataflow.site import Site


class Counted(NamedTuple):
    """Beside a private job's columns."""

    counts: Array  # as in `Packed`, by tonight's moments and the parent; 0 unless it has rows
    variance: float | None  # that of a night's `SlowCounts`
    left: Array  # as by `departures.left`, of the rows that the parent knew each item from
    recounted: float  # the exposure of the moments, if they were sent a second time
    shortfall: departures.Shortfall
    share: float  # the site's, of the rows
    unexplained: float  # of tonight's shortfall. It is carried on, so that small rises add up.

    def vouched(self, layout: Layout, items: Array | None, strip: int) -> Array | bool:
        """A `lines.Vouched`, of those items or all. A first job's ratings allow for its counts."""
        span = layout.span(strip)
        return self.variance is None or self.counts[span if items is None else items[span], 0] > 0

    async def kept(self, items: Array | None) -> Callable[[], Awaitable[float]]:
        """`Solution.shortfall`, for a version that keeps those items' counts, or else all."""
        counts = self.counts[:, -1]
        if items is not None:
            counts = np.zeros_like(counts)
            counts[items] = self.counts[items, -1]
        summed = await self.shortfall.of(1, counts, self.share)

        async def figure() -> float:
            return float((await summed())[0]) - self.unexplained

        return figure


async def count(
    site: Site,
    job: Job,
    source: Source,
    pooling: Pooling,
    tallies: Parts,
    size: Array,
    survey: Survey | None,
) -> tuple[Pooled, Counted | None]:
    """The columns have the mean to publish. The last three are as `Pooling` takes them."""
    pooled = await pooling.moments(job, 0, tallies, size, survey)
    columns, own_rows = pooled.columns, int(size[0])
    if columns.rows < 2 or not columns.private_sites:
        return pooled, None

    shortfall = departures.Shortfall(site, job, source, survey, pooled.own_counts)
    old, before, finer, left, unexplained = None, None, None, np.ones(job.columns, np.float32), 0.0
    slow = None
    if job.layout.inherited:
        parent, (old, kept, rated) = (
            await source.parent_solution(),
            await mean.of_parent(site, job, source),
        )
        before = kept[:, -1]
        share = min(own_rows, (parent.site_rows or {}).get(site.name, 0)) / parent.rows
        tonight = await shortfall.of(0, before, share)
        unexplained, sure = departures.rise(job, columns, parent.shortfall, await tonight())
        if parent.shortfall is None:  # it had no noise, and kept no counts
            before = abs(old) * (parent.rows * columns.count_noise / (columns.sum_noise or 1))
        if finer := await mean.recount(site, job, columns, old, sure):
            pooled = await pooling.moments(finer, 1, tallies, size, survey)
            columns = pooled.columns
        looked, growth = finer is not None or mean.is_fine(job), columns.rows / parent.rows
        left = await site.compute(
            departures.left, columns, before * min(growth, 1), sure and looked
        )
        slow = await site.compute(SlowCounts.of, kept, rated, parent.count_variance)
        slow = await site.compute(slow.after, columns, growth)
        left *= await site.compute(slow.left, columns)
        old, unexplained = old * left, unexplained * (not looked)
        before = None if looked else before * growth * left
    if job.settings.centre and columns.sum_noise:
        columns.mean = await mean.estimate(site, job, columns, old)
    counts = await site.compute(_counts, columns, before)
    counts = await site.compute(slow.beside, counts, left) if slow else counts[:, None]
    recounted = noise.tally_exposure(finer, "moments") if finer else 0.0
    rest = left, recounted, shortfall, own_rows / columns.rows, unexplained
    return pooled, Counted(counts, slow.variance if slow else None, *rest)


def _counts(columns: Columns, before: Array | None) -> Array:
    """Those that stand out of their noise, as a version keeps them."""
    counts, deviation = columns.counts, columns.count_noise
    if before is not None:
        counts = mean.blended(counts, deviation, before, before == 0)
        deviation = noise.LEAST_COUNT_NOISE * np.sqrt(columns.private_sites)
    return as_stored(np.where(counts > departures.EMPTY * deviation, counts, 0))
