"""Trends in rows of usual length, which show in no residual, nor in the mean if their signs cancel.

Each site finds its strongest directions outside the components, and tells only their variances.
Their sum over sites is far above what the pooled rows have there, as each site's lean to its own
rows. So a version keeps them from the last job that searched well, and a night goes by their rise.
"""

from functools import partial
from typing import NamedTuple

import numpy as np

from farspan.algorithm.job import Job, Source
from farspan.algorithm.privacy import dose, lines, noise, outside, sizes, spikes
from farspan.algorithm.privacy.noise import Trail
from farspan.algorithm.privacy.pace import Pace
from farspan.algorithm.privacy.price import Price, dearness
from farspan.algorithm.privacy.sizes import Guard
from farspan.algorithm.rounding import EXACT, Precision
from farspan.algorithm.rows import Rows
from farspan.arrays import Array
from farspan.codec.exact import pack
from farspan.dataflow.blocks import Block, Deferred, cached
from farspan.dataflow.messages import Message, pooled
from farspan.specs import Outside

_WIDTH, _STEPS = 28, 5  # directions, and products with them
_TOLD, _KEPT = 14, 3  # variances that leave a site, and that a version keeps
_WHOLE = 0.9  # of the rows. Longer ones are scaled down, and left to `spikes`.
# The figures name no item, so their noise is a part of the square of such a row. It grows with the
# paid noise once that is this large.
_COVER, _DILUTION = 0.25, 500
_LEFT = 0.25  # of a rise, after a hunt that has found its trend
_WORTH = 1.5  # times the job's loss: what trends may add before the job hunts for them
_RISEN, _ELSEWHERE = (
    1.08,
    0.3,
)  # of a site's figure: a rise, and what another site's trend has there
_CHANCE, _MASKED = 1.05, 1.5  # factors on the earlier sum, and on a rise, whose start that hides


class Watch(NamedTuple):
    """What a job has seen outside the components: its parent's at first, and then its own."""

    kept: Outside | None = None
    figures: Array = np.zeros((0, _TOLD))  # each site's
    unseen: float = 0.0  # the share of the variance that new trends may add
    hunting: bool = False

    @staticmethod
    async def of(
        rows: Rows, guard: Guard, job: Job, source: Source, trail: Trail, parent: lines.Inherited
    ) -> "Watch":
        """Looks outside a night's parent."""

        async def part(strip: int) -> Deferred:
            return partial(np.asarray, (await parent(rows.layout.span(strip))).components)

        old = await source.parent_solution()
        if old.outside is None or set(old.outside.sites) != set(rows.site.sites):
            return Watch()
        values = np.ldexp(old.explained_variance, 2 * rows.columns.exponent) * rows.columns.rows
        now = await _outside(rows, guard, job, trail, 0, Block(len(values), part))
        before = np.array([old.outside.sites[site] for site in rows.site.sites])
        unseen = _unseen(now[:, :_KEPT] / _weakest(values), before, values, False)
        affordable = Pace(job, rows.columns).hunt_exposure(_weakest(values)) > 0
        return Watch(old.outside, now, unseen, affordable and unseen > _WORTH * job.settings.loss)

    async def after(self, rows: Rows, guard: Guard, job: Job, state: lines.State) -> "Watch":
        """Once the passes have ended. The averaging loop cannot hunt, and keeps nothing."""
        k, old, sites = job.model.k, self.kept, rows.site.sites
        if dose.width(job) == job.columns:
            return Watch()
        if old and self.unseen <= _WORTH * job.settings.loss and not state.spares:
            return self
        w = state.basis.strips(state.ritz.mix[:, :k])
        w = cached(rows.site, "lookout's components", rows.split.holders, w)
        figures = await _outside(rows, guard, job, state.trail, 1, w)
        w.drop()
        if state.spares:
            return Watch(None, figures)
        values, spares = np.split(state.ritz.values, [k])
        now, spares = (
            a[..., :_KEPT] / _weakest(values) for a in (figures, np.pad(spares, (0, _KEPT)))
        )
        new = Outside(dict(zip(sites, now.tolist(), strict=True)), spares.tolist())
        if old is None:
            return Watch(new, figures)
        # What the spares have gained, the job knows of.
        shares = np.array(rows.columns.site_rows) / rows.columns.rows
        before = np.array([old.sites[site] for site in sites])
        before += np.outer(shares, (spares - old.spares).clip(0))
        unseen = _unseen(now, before, values, True)
        found = unseen <= max(job.settings.loss / 2, _LEFT * self.unseen * self.hunting)
        return Watch(new if found else old, figures, unseen)

    def cost(self, price: Price, rows: int) -> float:
        """With what lies outside. A dear job's weakest components may miss whole directions.

        A site's figures are lowered by the most that leaning to its own rows adds, and their sum
        by how far the sites differ along the components.
        """
        lean = max(price.trace - price.values.sum(), 0) / rows
        own = np.square((np.sqrt(self.figures.clip(0)) - np.sqrt(lean)).clip(0))
        others = own.sum(axis=0) / price.unevenness
        gain = spikes.gain(price.values, others, 0 * price.values) * dearness(price.cost)
        beyond = gain / (price.values.sum() + gain or 1)
        return float(min(price.cost + (1 - price.cost) * beyond + self.unseen, 1))


def _weakest(values: Array) -> float:
    return float(max(values.min(), 1e-9 * values.max()) or 1)


async def _outside(rows: Rows, guard: Guard, job: Job, trail: Trail, round: int, w: Block) -> Array:
    """Each site's largest sums of squares outside the orthonormal `w`."""
    site, cap = rows.site, sizes.accompanied(guard.survey.lengths, _WHOLE)
    own, digest = await _searched(rows, guard, round, w, cap)
    outlet = await trail.outlet("outside", noise.lookout_exposure(job), round, digest)

    async def send() -> bytes:
        cover = _COVER * cap * cap * max(outlet.sigma / _DILUTION, 1)
        return pack(outlet.noised("outside", own, cover).astype(np.float32))

    async def answer(messages: list[Message]) -> bytes:
        return pack(np.array([message.arrays(("f4", _TOLD))[0] for message in messages], "f8"))

    answered = await pooled(site, ("outside", "outsides"), round, send, answer)
    return answered.arrays(("f8", len(site.sites), _TOLD))[0]


def _unseen(now: Array, before: Array, values: Array, fair: bool) -> float:
    """The share of the variance that trends may add to the `values`.

    `now` and `before` are what `_outside` gave, over the last value. No trend is above their sum
    over sites. If it is to be `fair`, what has risen at one site alone is taken to live there.
    """
    weakest = np.sort(values)[:_KEPT].clip(_weakest(values)) / _weakest(values)
    risen = now > _RISEN * before
    most = np.where(risen | (risen.sum(axis=0) > 1) | (not fair), now, _ELSEWHERE * now).sum(axis=0)
    rises = _MASKED * (now - _CHANCE * before.clip(0)).sum(axis=0)
    gain = np.minimum(most[: len(weakest)] - weakest, rises[: len(weakest)]).clip(0).sum()
    return float(gain / (values.sum() / _weakest(values) + gain or 1))


async def _searched(rows: Rows, guard: Guard, round: int, w: Block, cap: float) -> list[Array]:
    """The site's own figures, and a digest of `w`."""
    precision = EXACT if rows.layout.textbook else Precision("int8", 12)
    search = outside.Search(rows, guard, w, lambda own: sizes.weights(own.lengths, cap), precision)
    values, digest = await search.run(f"lookout {round}", _WIDTH, _STEPS)
    return [values[:_TOLD], digest]
