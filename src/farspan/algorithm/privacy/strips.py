"""Chooses the items that a private job's passes send, and works on their matrices by strip."""

import copy
import math
from collections.abc import Callable
from functools import partial
from itertools import count
from typing import NamedTuple

import numpy as np

from farspan.accountant import FIRST_BREADTH
from farspan.algorithm.job import Job, Source
from farspan.algorithm.layout import Layout
from farspan.algorithm.privacy import bounded
from farspan.algorithm.privacy.counts import FAINT, Counts, usual_count
from farspan.algorithm.privacy.histograms import histograms
from farspan.algorithm.privacy.items import Items
from farspan.algorithm.privacy.release import Outlet
from farspan.algorithm.privacy.survey import Survey
from farspan.algorithm.rows import Rows
from farspan.arrays import Array
from farspan.banding import banded
from farspan.codec.exact import pack, unpack
from farspan.concurrency import together
from farspan.dataflow.blocks import Block, Deferred, cached, cached_if_room, mapped
from farspan.dataflow.messages import MAX_UNPACKED_BYTES, note
from farspan.dataflow.parts import Parts, total
from farspan.dataflow.site import Arrays
from farspan.kernels.jit import frozen
from farspan.kernels.products import Narrow, narrow, widen
from farspan.parameters import rows_of
from farspan.specs import SolverSettings

_SHAPE_SHARES = 0.01, 0.02  # of the usual exposure, in a first job and in a night
_SURE = 3  # deviations of its count or mass, from which an item of a large job may cross
_LIKELY = 2  # deviations
_LIGHTEST = 1 / 64  # of a usual entry's weight: the least that an item's cap follows
_POPULAR = 0.08, 0.5  # the share of items with larger caps, if lines or if whole rows set the noise
_BROAD = 0.99  # the quantile of the rows that passes should not scale down for their breadth
_WEIGHTY = 0.9  # the same of the entries, for which a job may spend more of its epsilon
_LONG = 0.98  # the quantile from which a row is long
_EIGHT_SHARDS = 2**19  # entries, from which a site surely has as many
_LEAST_REACH = 0.25  # of a usual row's


class Shape(NamedTuple):
    """What released histograms show of the rows, as the products see them."""

    breadth: float  # the most lines over which a row may spread its full cap
    reach: float  # a usual row's, as by `bounded.Lines.reach`
    long: float  # a length

    @property
    def least(self) -> float:
        """The least reach that any row counts for."""
        return _LEAST_REACH * self.reach


def _relative(weights: Array | None, rows: Array) -> Array:
    """Over their root mean square among the entries, of which the items have so many `rows`."""
    if weights is None or not (rows := rows.clip(0)).any():
        return np.broadcast_to(1.0, len(rows))
    square = (np.square(weights, dtype=np.float64) * rows).sum() / rows.sum()
    return np.asarray((weights / math.sqrt(square)).clip(_LIGHTEST), np.float64)


@banded
def _sizes(items: Items, weights: Array, value: float) -> Array:
    """The items' masses over their usual values. Counts tell them where noise hides them."""
    values = value * weights
    least, most = ((items.mass + each * items.doubts) / values for each in (-_LIKELY, _LIKELY))
    return np.asarray(items.counts.rows.clip(least, most).clip(0))


@banded
def _are_large(items: Items, value: float, directions: int) -> Array:
    """Whether each item's line may rise above the noise of a large job's passes."""
    counts, faint = items.counts, FAINT * directions
    least = np.where(counts.stated, faint / 4, np.maximum(_SURE * counts.doubts, faint))
    is_heavy = items.mass >= np.maximum(_SURE * items.doubts, faint * value)
    return np.asarray(is_heavy | (counts.rows >= least))


def _hidden(counts: Counts, own: Array, weights: Array) -> float:
    """The weighted count of a usual one of those items, if a second count would publish such."""
    rows = usual_count(seen := counts.tonight[own], counts.noise)
    if rows <= counts.settled:
        return 0.0
    return rows * float(np.average(np.square(weights[own]), weights=seen.clip(0)))


class Strips:
    """Units are those of the products. A block over the strips has the crossing items' lines."""

    shape: Shape

    def __init__(
        self,
        rows: Rows,
        job: Job,
        source: Source,
        outlet: Outlet,
        survey: Survey,
        items: Items,
        support: bounded.Support,
    ) -> None:
        self.rows, self.job, self.source, self.outlet = rows, job, source, outlet
        self.site, self.survey, self.items, self.support = rows.site, survey, items, support
        self.n, self.k, self.scale = outlet.rows, job.model.k, rows.columns.scale
        usual = Layout(job.columns, self.k, SolverSettings())
        self.m = usual.m if job.columns > usual.width else job.columns
        self.site_rows = np.array(outlet.site_rows)
        self._numbers, self._seeds = count(), count(outlet.seed())
        counted, value = items.counts, survey.usual_value
        weights = _relative(rows.matrix.item_factors, counted.rows * support.shown)
        sizes = _sizes(items, weights, value)
        crossing = support.shown & (job.layout.small or _are_large(items, value, self.m))
        crossing[np.argsort(-sizes, kind="stable")[: 4 * self.m]] = True
        self._places = self._by_strip(np.flatnonzero(crossing))
        self.published = crossing & support.shown
        """Whether each item may have loadings."""
        is_strict = outlet.most_breadth < FIRST_BREADTH
        popular = np.quantile(sizes[crossing], 1 - _POPULAR[is_strict])
        popular = max(popular, _SURE * min(items.doubts.min() / value, counted.doubts.min()))

        @banded
        def figures(
            sizes: Array, weights: Array, crossing: Array, shown: Array
        ) -> tuple[Array, ...]:
            scales = np.sqrt(np.sqrt((sizes / popular).clip(1)))
            scales *= np.sqrt(weights) if is_strict else weights  # or rare items set all noise
            spreads = sizes * np.square(weights * (value * self.scale))
            return spreads, np.where(crossing, scales, np.inf), sizes.clip(1) * shown

        self.spreads, self.scales, self.counts = figures(sizes, weights, crossing, self.published)
        """A count is about the rows that an item's mass is worth, or 0 if it is not published."""
        self.trace = outlet.entries * (survey.usual_value * self.scale) ** 2 or 1.0
        square = outlet.entries / outlet.rows * (value * self.scale) ** 2  # of a usual row
        self.hidden = _hidden(counted, ~self.published, weights) * square
        """The value of a direction on the unpublished items, if the same rows share them all."""
        self.centre_square = float(np.square(items.mean * self.scale).sum())
        self.least_value = 1e-12 * self.trace / job.columns
        self.farthest = survey.row_bound * self.scale
        """The length to which every row is held."""

    def under(self, support: bounded.Support) -> "Strips":
        """With other items. These strips are not used again."""
        known = self.rows, self.job, self.source, self.outlet, self.survey, self.items
        (strips := Strips(*known, support)).define_lines()
        return strips

    def define_lines(self) -> None:
        """Call it first. Their sizes share a read with any products that precede `measure`."""
        known = self.places, self.scales, self.support, self.survey.value_bound * self.scale
        self.lines = bounded.Lines(self.rows, f"at {self.outlet.planned}", *known)

    async def measure(self) -> None:
        """Call it once, before the first pass."""
        outlet = self.outlet

        def sizes(_: int, own: Array) -> Array:
            return np.column_stack([own[:, 0], own[:, 3], own[:, 2] / own[:, 3].clip(1e-300)])

        name, block = f"shape {outlet.planned}", mapped(3, sizes, self.lines.sizes)
        exposure = _SHAPE_SHARES[self.job.layout.inherited > 0] * outlet.usual
        lengths, peaks, roots = await histograms(outlet, name, self.shards, block, exposure)
        weighty = roots._replace(counts=roots.counts * np.square(roots.heights)).quantile(_WEIGHTY)
        outlet.widen(roots.quantile(0.5) ** 2, roots.quantile(_BROAD) ** 2, weighty * weighty)
        breadth, bound = max(outlet.breadth, 1), self.farthest
        reach = peaks.quantile(0.5, bound) * max(roots.quantile(0.5) / math.sqrt(breadth), 1)
        self.shape = Shape(breadth, reach, min(lengths.quantile(_LONG, bound), bound))

    def sample(self, rows: int, items: Array) -> "Strips":
        """One row in so many, which is 8 at most, and only those published items.

        A row's key decides whether it is in. A small site may lack the shards, and takes all rows.
        """
        some, outlet, site = copy.copy(self), self.outlet, self.site
        ones_in = np.where(np.array(outlet.site_entries) < _EIGHT_SHARDS, 1, rows)
        own = int(ones_in[site.sites.index(site.name)])
        some.rows = self.rows.sample(math.ceil(len(self.rows.shard_holders) / own))
        some.site_rows = self.site_rows // ones_in
        some.n = int(some.site_rows.sum())
        some._places = self._by_strip(items)
        some.published = np.zeros(len(self.counts), bool)
        some.published[items] = True
        some.counts, some.spreads = np.zeros((2, len(self.counts)))
        for part, whole in (some.counts, self.counts), (some.spreads, self.spreads):
            part[items] = whole[items] * (some.n / self.n)
        some.lines = self.lines.of(some.rows, some.places)
        return some

    @property
    def shards(self) -> list[int]:
        """This node's units of a block over the rows. Each is a piece of a shard."""
        return self.rows.pieces.units(self.rows.shards)

    def places(self, strip: int) -> Array:
        """A strip's crossing items, counted from its first."""
        return self._places[strip]

    def _by_strip(self, items: Array) -> list[Array]:
        layout = self.rows.layout
        ends = np.searchsorted(items, np.arange(1, layout.strips) * layout.strip_width)
        return np.split(frozen(items % layout.strip_width), ends)

    def of(self, vector: Array, strip: int) -> Array:
        """Their numbers, from those of all items."""
        return np.asarray(vector[self.rows.layout.span(strip)][self.places(strip)])

    def seed(self) -> int:
        """A new one, which all sites have alike.

        It waits for no later release, so one read of the rows can serve sums on either side of one.
        """
        return next(self._seeds)

    def name(self, what: str) -> str:
        """One that nothing else in the job has."""
        return f"{what} {next(self._numbers)}"

    def kept(self, block: Block) -> Block:
        """Cached at the strips' holders."""
        return cached(self.site, self.name("block"), self.rows.split.holders, block)

    def kept_by_row(self, block: Block) -> Block:
        """The same for a block over the rows."""
        holders = self.rows.pieces.holders(self.rows.shard_holders)
        return cached(self.site, self.name("block"), holders, block)

    def kept_if_room(self, block: Block) -> Block:
        """The same, but never on disk. What it is made of must stay until it is dropped."""
        return cached_if_room(self.site, self.name("block"), self.rows.layout.strips, block, True)

    async def sum(self, term: Callable[..., Array], *blocks: Block) -> Array:
        """Of `term(strip, each block's part)` over the strips, kept for later attempts."""

        async def make() -> bytes:
            return await self.site.compute(partial(pack, await summed(), compress=False))

        number, terms = next(self._numbers), mapped(0, term, *blocks)
        summed = total(self.site, f"sum {number}", self.rows.own_strips, terms.part)
        return unpack((await note(self.site, "sum", number, make)).payload, MAX_UNPACKED_BYTES)[0]

    async def made(self, w: Block, scores: Block | None = None) -> None:
        """Waits until kept blocks are, so that what they are made of can be dropped."""

        async def make() -> bytes:
            await together(each() for each in sums)
            return pack()

        sums = [
            total(self.site, self.name("made"), units, mapped(0, lambda *_: np.zeros(1), own).part)
            for units, own in ((self.rows.own_strips, w), (self.shards, scores))
            if own
        ]
        await note(self.site, "sum", next(self._numbers), make)

    def multiplied(self, w: Block, fine: bool) -> tuple[Block, Block]:
        """Directions as they are rounded for a product, and the rows' scores on those."""
        site, name, dtype = self.site, self.name("directions"), np.int16 if fine else np.int8

        def rounded(strip: int, make: Deferred) -> Arrays:
            """Most lines may be zero, and every node fetches all of them."""
            values, own = narrow(make(), dtype)
            scale = np.zeros(self.rows.layout.items(strip), np.float32)
            scale[self.places(strip)] = own
            return values[own != 0], scale

        async def at_holder(strip: int) -> Arrays:
            return await site.compute(rounded, strip, await w.part(strip))

        async def whole(strip: int) -> Callable[[], Narrow]:
            values, scale = await parts(strip)
            return lambda: Narrow(rows_of(values, scale != 0), scale)

        async def crossing(strip: int) -> Deferred:
            (values, scale), places = await parts(strip), self.places(strip)
            return lambda: widen(Narrow(rows_of(values, scale != 0, places), scale[places]))

        parts = Parts(site, name, self.rows.split.holders, at_holder)
        scores = self.rows.rounded_directions(name, w.width, dtype, whole).scores
        return Block(w.width, crossing, parts.drop), scores

    def ones(self) -> Block:
        """A column of them, over the shards."""
        return mapped(1, lambda _, sizes: np.ones((len(sizes), 1)), self.lines.sizes)

    def constant(self, part: Callable[[int], Array], width: int) -> Block:
        """A block that any node can make."""

        async def deferred(strip: int) -> Deferred:
            return partial(part, strip)

        return Block(width, deferred)
