"""A private job from its first releases on: whether its result may be published, and as what."""

import math

import numpy as np

from farspan.accountant import DELTA, epsilon_of
from farspan.algorithm.privacy import bounded, forecast, quality, rare, schedule, state
from farspan.algorithm.privacy.far import FarRows, far_rows
from farspan.algorithm.privacy.snapshot import BoundedSnapshot
from farspan.algorithm.privacy.strips import Strips
from farspan.algorithm.publish import Components
from farspan.algorithm.rows import Rows
from farspan.arrays import Array
from farspan.dataflow.blocks import inner, mapped
from farspan.errors import Refused
from farspan.kernels.dense import picked
from farspan.specs import MAX_PRIVACY_COST, Privacy

_KEPT_IN_SPAN = 0.5  # of a parent's component
_FADED_EXPOSURE = 0.015
_REMEMBERED = 0.9  # of a parent's cost, so that one night's noise does not raise it for ever
_FEW_ITEMS = 4  # for each direction
_RECOUNTS = 0.06, 0.4  # of the exposure, for a second count: usually, and if items are that few
_NAMED = 5  # columns, in a refusal
_UNSEEN = (
    "rule out a stronger direction, or a few long rows that are alike",
    "tell every component's variance from zero",
)


async def solve(snapshot: BoundedSnapshot) -> tuple[Rows, Components]:
    """Refuses the job if its forecast or its measured cost is over the limit."""
    strips = await snapshot.strips()
    start, k, outlet = await state.inherited(strips), strips.k, strips.outlet
    is_few, length = await strips.site.compute(
        lambda: (_lacks_items(strips), rare.clearer_length(strips))
    )
    if counts_again := is_few or length:  # after the forecast, so that a refusal spends little
        await strips.measure()
        await strips.site.compute(forecast.before_passes, strips)
        share = _RECOUNTS[is_few]
        if length:
            strips = strips.under(await rare.widened(strips, snapshot.ones, length, share))
        else:
            strips = await snapshot.counted(share)
    rounds = await schedule.begun(strips, start)
    if not (start or counts_again):
        await strips.site.compute(forecast.before_passes, strips)
    centre = snapshot.centred.centre
    counts_far_rows = bool(centre.any()) and outlet.most_breadth < math.inf
    with outlet.keeping((outlet.most - outlet.usual) / 2 * counts_far_rows):
        found = _fitted(strips, await schedule.run(rounds, start))
    w = mapped(k, lambda _, own: own[:, :k], found.w)
    far = (
        await far_rows(snapshot, strips, w, found.values[:k], found.level)
        if centre.any()
        else FarRows()
    )
    if start:
        found = _with_parent(found, start.miss)
    cost = quality.costs(found, far)[0]
    forecast.refuse_if_dear(strips, cost, cost, _remedy(strips, found, far, centre))
    _refuse_if_unbounded(strips, found)

    along_parent = await _along_parent(strips, found) if strips.job.has_parent else None
    mass_noise, count_noise = await strips.site.compute(_usual_doubts, strips)
    privacy = Privacy(
        row_bound=snapshot.survey.row_bound,
        bounded_share=snapshot.survey.bounded_share,
        epsilon=epsilon_of(outlet.mu_squared),
        delta=DELTA,
        mu_squared=outlet.mu_squared,
        mass_noise=mass_noise,
        count_noise=count_noise,
        distance_bound=strips.survey.row_bound if centre.any() else None,
        centre=[(int(column), float(centre[column])) for column in np.flatnonzero(centre)],
        has_far_rows=far.lost > 0 and not far.possible,
        possible_far_rows=far.possible,
        possible_far_cost=far.possible_cost,
        outside_variance=found.ceiling / ((strips.n - 1) * strips.scale * strips.scale),
    )
    return strips.rows, Components(
        w,
        found.values[:k],
        await strips.site.compute(quality.stated, strips, found, far, centre),
        trace=quality.total(strips, found)[0],
        spares=state.spares(strips, found.w, privacy.row_bound),
        reliability=await quality.reliability(strips, found),
        places=strips.places,
        along_parent=along_parent,
        spare_values=found.values[k:],
        privacy=privacy,
        mean=await strips.site.compute(np.add, strips.items.mean, centre),
    )


def _usual_doubts(strips: Strips) -> list[float]:
    """Of the masses and of the counts, for each row."""
    return [float(np.median(own.doubts)) / strips.n for own in (strips.items, strips.items.counts)]


def _refuse_if_unbounded(strips: Strips, found: schedule.Found) -> None:
    """A variance without a bound is published only by a model that accepts more than is usual."""
    if found.unbounded and strips.job.max_privacy_cost <= MAX_PRIVACY_COST:
        count = np.count_nonzero((found.low <= 0) & (found.high > 0))
        raise Refused(
            f"the noise leaves {count} of the {strips.k} variances without a bound, as it cannot "
            "tell them from zero. Lower k, or rescale any columns of far larger values than the "
            f"rest. Or accept such variances with --max-privacy-cost {2 * MAX_PRIVACY_COST:g}, "
            f"on this job or with `farspan model set {strips.job.model.name}`"
        )


def _with_parent(found: schedule.Found, before: float) -> schedule.Found:
    """What a parent was seen to miss is still missed, but for what tonight's rounds have gained.

    That holds as far as tonight's check allows it: by what noise may hide, or by its own error.
    """
    kept = min(max(before - found.miss, 0), found.unseen)
    gain = max(1 - found.history[0] / (found.history[-1] or 1), 0)
    least = min(_REMEMBERED * before - gain, max(2 * found.miss, MAX_PRIVACY_COST / 2))
    return found._replace(miss=max(found.miss + kept, least), unseen=found.unseen - kept)


def _lacks_items(strips: Strips) -> bool:
    """Whether a first count has shown few items, and noise hides most of the entries."""
    shown, job = strips.items.counts.rows[strips.published].sum(), strips.job
    is_few = np.count_nonzero(strips.published) < min(_FEW_ITEMS * strips.m, job.columns / 2)
    return bool(is_few and shown < strips.outlet.entries / 2 and not job.layout.inherited)


def _fitted(strips: Strips, found: schedule.Found) -> schedule.Found:
    """Noise may have taken the components' values over the total, or out of their order."""
    k, values = strips.k, found.values.copy()
    room, slack = max(quality.total(strips, found)[0] - found.low.sum(), 0), values[:k] - found.low
    if slack.sum() > room:
        values[:k] = found.low + slack * (room / slack.sum())
    order = np.argsort(-values[:k], kind="stable")
    whole = np.r_[order, k : found.w.width]
    each = {name: getattr(found, name)[order] for name in ("low", "high")}
    if found.residuals is not None:
        each["residuals"] = found.residuals[order]
    w = mapped(len(whole), lambda _, own: picked(own, whole), found.w)
    return found._replace(w=w, values=values[whole], **each)


async def _along_parent(strips: Strips, found: schedule.Found) -> Array:
    """The most that the parent's components may have. If they have faded, it is measured."""
    outlet, values = strips.outlet, found.values
    old = state.directions(strips, (await strips.source.parent_solution()).k)
    along = await strips.sum(lambda _, w, old: inner(w, old), found.w, old)
    most = (values - values[-1]) @ np.square(along) + values[-1]
    exposure, cap = min(outlet.left / 2, _FADED_EXPOSURE), strips.farthest**2
    if np.square(along).sum(axis=0).min() > _KEPT_IN_SPAN:
        return np.asarray(most)
    outlet.follow(along)  # a cold job's noise does not follow its parent otherwise
    parts = mapped(
        old.width, lambda _, z: np.square(z, dtype="f8") / cap, strips.multiplied(old, False)[1]
    )
    sums = bounded.vectors(strips.site, "along the parent", strips.shards, parts)
    (squares,), deviation, _ = await outlet.small("variance", sums, exposure)
    return np.asarray(np.minimum(most, (squares + 2 * deviation) * cap))


def _remedy(strips: Strips, found: schedule.Found, far: FarRows, centre: Array) -> str:
    """What makes the job dear, and what may lower its cost."""
    causes = []
    if far.cost + far.possible_cost > found.miss / 10:
        full = np.flatnonzero(centre)
        columns = ", ".join(map(str, full[:_NAMED])) + ", ..." * (len(full) > _NAMED)
        causes.append(
            f"{'Noise may hide rows that' if far.possible else 'Some rows'} lie much further from "
            "the mean than the rest, and the row bound does not clip them, because columns with "
            f"large means ({columns}, counted from 0) make every row long. Subtract those columns' "
            "typical values before loading" + ", or remove such rows" * (not far.possible)
        )
    elif (unseen := max(found.unseen, found.unbounded)) > found.miss / 10:
        causes.append(
            f"Of that cost, {unseen:.2%} is what the noise may hide: the job had too little "
            f"budget to {_UNSEEN[unseen > found.unseen]}. A smaller k, a lower --row-bound, "
            "--values log1p or a higher exposure_limit at every site lowers that"
        )
    else:
        causes.append(forecast.cause(strips))
    if strips.job.layout.inherited:
        causes.append("If the rows have changed much, a job with --cold may cost less")
    return ". ".join(causes)
