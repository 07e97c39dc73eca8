"""A private job from its first releases on: whether its result may be published, and as what."""

import numpy as np

from farspan.accountant import DELTA, epsilon_of
from farspan.algorithm.parent import read_parent
from farspan.algorithm.privacy import ceilings, check, decay, forecast, state, variances
from farspan.algorithm.privacy.course import ENOUGH, Course
from farspan.algorithm.privacy.estimate import Estimate
from farspan.algorithm.privacy.passes import Frame
from farspan.algorithm.privacy.price import Price
from farspan.algorithm.privacy.strips import Strips
from farspan.algorithm.publish import Components
from farspan.arrays import Array
from farspan.dataflow.blocks import Block, Deferred, mapped
from farspan.specs import Privacy, Quality

_KEPT_IN_FRAME = 0.5  # of a direction
_NAMED = 5  # columns, in a refusal


async def solve(strips: Strips) -> Components:
    """Refuses the job if its forecast or its measured cost is over the limit, or if it decayed."""
    source, warm = strips.source, strips.job.layout.inherited > 0
    await strips.measure()
    with strips.outlet.keeping(check.share(strips)):
        course = Course(strips, await source.parent_solution() if warm else None)
        found, measured = await course.run()
    hidden = await check.hidden(
        strips, course.probes, found.frame, course.outside.level, measured.cost
    )
    more = (1 - measured.cost) * _share(hidden.gain, found.frame.values[: strips.k])
    remedy = _remedy(strips, more > measured.cost)
    measured = measured._replace(cost=measured.cost + more)
    forecast.refuse_if_dear(strips, measured.cost, measured.cost, remedy)
    if not warm:
        found = decay.without_noise(found, course.variances, measured.cost)
    components = await _components(course, found, measured, hidden)
    await decay.refuse_if_decayed(strips, found.frame, course.variances, measured.cost)
    return components


def _share(gain: float, values: Array) -> float:
    """What components with those values miss, if exact PCA has that `gain` over them."""
    gain = max(gain, 0)
    return gain / (gain + float(values.sum()) or 1)


def _remedy(strips: Strips, is_hidden: bool) -> str:
    """What may lower a job's cost, given whether most of that `is_hidden` from the solver."""
    causes, full = [], strips.items.full
    if is_hidden and len(full):
        columns = ", ".join(map(str, full[:_NAMED])) + ", ..." * (len(full) > _NAMED)
        causes.append(
            "Some rows lie much further from the mean than the rest, and the row bound does not "
            f"clip them, because columns with large means ({columns}, counted from 0) make every "
            "row long. Subtract those columns' typical values before loading, or remove such rows"
        )
    elif is_hidden:
        causes.append(
            "Some rows have large values in items that seem too rare to get loadings. A model "
            "with --values log1p gives those less weight"
        )
    if strips.job.layout.inherited:
        causes.append("If the rows have changed much, a job with --cold may cost less")
    return "".join(f". {each}" for each in causes)


async def _components(
    course: Course, found: Estimate, measured: Price, hidden: check.Hidden
) -> Components:
    strips, outlet, job = course.strips, course.outlet, course.job
    n, k, items, survey, frame = strips.n, strips.k, strips.items, strips.survey, found.frame
    values, unseen = frame.values, max(course.watch.unseen, hidden.unseen)
    learned = items.learned * strips.support.shown
    assert found.ratings

    def kept(strip: int, table: Array) -> Array:
        masses = np.column_stack([strips.of(a, strip) for a in (items.mass, learned)])
        bound = survey.row_bound
        return state.packed(
            table, k, masses / (n * bound), strips.of(items.odds, strip), bound * strips.scale
        )

    def ratings(strip: int, own: Array) -> Array:
        whole = np.zeros((job.layout.items(strip), 1), np.float32)
        whole[strips.places(strip)] = own
        return whole

    def resolved(strip: int, own: Array) -> Array:
        mass = strips.of(items.tonight, strip) / (n * survey.row_bound)
        return np.array([np.count_nonzero(own), mass @ (own[:, 0] > 0)])

    along_parent = await _along_parent(course, found.frame) if job.has_parent else None
    sum_error = await check.sum_error(strips, hidden.farthest) if job.settings.centre else 0.0
    count, mass = await strips.sum(resolved, found.ratings)
    w = strips.kept(frame.w)
    rated = found.ratings, _earlier_ratings(course)
    checked = await ceilings.lowered(strips, course.probes, w, values, *rated, measured)
    history = np.array(course.rounds)
    quality = Quality(
        missed_estimate=course.missed,
        residuals=measured.residuals.tolist(),
        history=(history / history[-1] * values[:k].sum() / (course.variances.trace or 1)).tolist(),
        privacy_cost=measured.cost,
        unseen_cost=_share(unseen - float(values[:k].min()), values[:k]),
        exposure=outlet.exposure,
        resolved_items=float(count / job.columns),
        resolved_entries=float(np.clip(mass * n * survey.row_bound / (items.total or 1), 0, 1)),
        variance_error=course.variances.error,
        total_variance_error=course.variances.trace_error,
        mean_noise=sum_error / n,
    )
    epsilon = epsilon_of(outlet.mu_squared)
    privacy = Privacy(
        row_bound=survey.row_bound,
        bounded_share=survey.bounded_share,
        epsilon=epsilon,
        delta=DELTA,
        mu_squared=outlet.mu_squared,
        mass_noise=items.kept_noise / n,
    )
    return Components(
        mapped(k, lambda _, own: own[:, :k], w),
        values[:k],
        quality,
        trace=course.variances.trace,
        spares=mapped(strips.m + 4, kept, found.table),
        reliability=mapped(1, ratings, checked),
        places=strips.places,
        along_parent=along_parent,
        spare_values=values[k:],
        privacy=privacy,
        lookout=course.watch.left(values),
        loud=strips.loud,
    )


def _earlier_ratings(course: Course) -> Block:
    """Those of a quiet night's parent. Any other job has zeros."""
    strips = course.strips

    async def of_parent(strip: int) -> Deferred:
        packed = await read_parent(strips.site, strips.job.layout, strips.source, strip)
        return lambda: np.nan_to_num(packed.reliability[strips.places(strip), None])

    if course.is_quiet:
        return Block(1, of_parent)
    return strips.constant(lambda strip: np.zeros((len(strips.places(strip)), 1)), 1)


async def _along_parent(course: Course, frame: Frame) -> Array:
    """The most that the parent's components may have. If they have faded, it is measured."""
    strips, outlet = course.strips, course.outlet
    width = (await strips.source.parent_solution()).k

    async def old(strip: int) -> Deferred:
        packed = await read_parent(strips.site, strips.job.layout, strips.source, strip)
        return lambda: np.nan_to_num(packed.loadings(strips.places(strip))).clip(-1, 1)

    along = await frame.inner(strips, Block(width, old))
    most = (frame.values - frame.values[-1]) @ np.square(along) + frame.values[-1]
    exposure = min((outlet.most - outlet.planned) / 2, ENOUGH)
    if np.square(along).sum(axis=0).min() > _KEPT_IN_FRAME or exposure <= 0:
        return np.asarray(most)
    outlet.follow(along)  # a cold job's noise does not follow its parent otherwise
    _, scores = strips.multiplied(Block(width, old), False)
    sums, deviation = await variances.squares(strips, scores, exposure)
    return np.asarray(np.minimum(most, sums + 2 * deviation))
