"""The check of a result: what exact PCA would gain over it, measured on the rows as they are.

The sites sum the components' true variances, and two things that exact PCA would add:
- the residuals, of which random probes show the length without a pass;
- the `spikes`: long rows, and crowds of them, that the components do not touch.
A warm job's mean rests on its parent's, so the probes also show how far that is off.
"""

import math
from dataclasses import replace
from functools import partial
from typing import NamedTuple

import numpy as np

from farspan.algorithm.columns import Columns
from farspan.algorithm.job import Job
from farspan.algorithm.privacy import loaded, outsized, probing, spikes, trace
from farspan.algorithm.privacy.basis import Ritz
from farspan.algorithm.privacy.lines import SCOUTS, State
from farspan.algorithm.privacy.noise import count_noise, price_exposure, probes_exposure
from farspan.algorithm.privacy.report import BLUR, Asked, Report, reporter, sum_cover
from farspan.algorithm.privacy.scores import Scores
from farspan.algorithm.privacy.sizes import Guard
from farspan.algorithm.probes import fixed_probes
from farspan.algorithm.publish import Places
from farspan.algorithm.rows import Directions, Rows
from farspan.arrays import Array, reciprocal
from farspan.codec.exact import pack
from farspan.dataflow.blocks import Block, Deferred, inner
from farspan.dataflow.messages import Message, pooled
from farspan.dataflow.parts import total
from farspan.specs import COLD_ALLOWANCE

_PROBES = 124, 252  # in a large job and a small one; a length comes out within 6% and 4%
_MEAN_PROBES = 32  # the mean's squared error comes out within a quarter
_NEAREST = 32  # spares, with which spikes are compared
_SURE = 1.5  # times the probes' error, which is added, as understating is the worse fault
_SURE_IF_DEAR = 1.25  # more times the error that their noise makes
_NOISE_ADDED = 0.6  # of that, for the error that their noise makes, or cheap nights are refused
_MARKED = 0.64  # the squared cosine of a trend's probes with their signs
_FAR = 3  # deviations
_SLIGHT = 1 / 16  # a relative error
_MOST_PROBED = 2  # a square over what the probes show of it
_NEGLIGIBLE, _ROUGH = 0.003, 0.25  # residuals
# Variances that are further off than this make a job as dear as the default limit, or dearer.
_MOST_MISPLACED, _MISPLACED_COST = 0.25, 0.04
_MOST_ERROR = 1000  # relative, of a value that may be all noise
_MOST_NOISE = 0.5  # on the probes, over a residual's square
# A residual is taken to lie some way from eigenvalue k down to chance: less far, the more evenly
# the items share the variance, unless many passes have drawn out what lies near that eigenvalue.
_EVENNESS, _GAPS, _LEAST_HEADROOM = (0.3, 0.75), ((0.9, 0.45), (0.9, 0.62)), 0.15
_MANY_PASSES, _MOST_ENTRIES = 6, 0.5
_PLATEAU = 0.05, 0.1  # of eigenvalue k: how far below it the last spares lie on one, and off one
_STIRRED = 0.015, 0.025  # residuals: from which components may have slid off their peaks there
_DEAR = 0.01, 0.03  # costs. Below them, lone rows would make a job dear for nothing.
_NOISY, _MISJUDGED = (0.009, 0.011), 2  # costs from which `_ties` counts, and its deviations
_TIED = 0.003  # of the variance: what a spare may seem to add, within the bound's own slack
_NEAR_TIES = 0.6  # of a dear job's residuals: what they miss of a flat spectrum
# Where further passes would gain about this much, residuals point above that eigenvalue.
_UNSETTLED, _UNSETTLED_SHARE = 0.02, 0.6


class Price(NamedTuple):
    """In the scaled matrix's units."""

    values: Array  # each component's sum of squares
    residuals: Array  # relative to those; none if too few rows are there to hide among
    trace: float
    cost: float  # the share of exact PCA's variance that is missed
    misplaced: float  # the largest relative error that noise and hiding loud rows leave in a value
    resolved_entries: float  # their share
    removed: float  # the most that scaling rows down has surely taken from an item's sum
    unevenness: float  # of the weaker components: 1 if all sites share them, more as they do not


class Origin(NamedTuple):
    """Of the components that are checked."""

    job: Job
    state: State
    blended: bool  # whether the mean rests on a parent's
    places: Places  # of their lines in each strip
    spares: Block | None  # the next best directions come first
    sums: trace.OwnSums
    resolved_entries: float  # this site's, exactly
    resolved_items: int


def probes_for(rows: Rows) -> Directions:
    """Random signs. They are the same in every job, so that jobs cannot add up to more of them."""
    return fixed_probes(rows, "probes", _PROBES[rows.layout.small])


async def price(
    rows: Rows, guard: Guard, origin: Origin, w: Block, scores: Scores, probes: Directions
) -> Price:
    """The same at every site."""
    job, state, blended, places, spares, *_ = origin
    site, columns, k, p = rows.site, rows.columns, w.width, probes.strips.width
    checked, pooled_values = _MEAN_PROBES * blended, state.ritz.values[:k]
    first_noise = count_noise(replace(job, allowance=COLD_ALLOWANCE))

    async def along_term(block: Block, width: int, strip: int) -> Deferred:
        make, signs = await block.part(strip), await probes.strips.part(strip)
        return lambda: inner(signs()[places(strip)], make()[:, :width])

    async def send() -> bytes:
        return pack(*await report())

    def appraise(reports: list[Report], along: Array, beside: Array) -> bytes:
        astray = _astray(reports, columns, first_noise) if checked else 0.0
        probed = agreed.total([report.probed for report in reports])
        known = along, beside, astray, state, origin.resolved_items
        centre = rows.layout.settings.centre
        values, residuals, *scalars = _appraised(reports, probed, columns, centre, *known)
        removed = sum(report.scalars[4] for report in reports)
        removed -= 2 * sum_cover(columns, outlet) * math.sqrt(columns.private_sites)
        return pack(
            values, residuals, np.array([*scalars, max(removed, 0), _unevenness(reports, columns)])
        )

    async def answer(messages: list[Message]) -> bytes:
        each = "f8", k
        forms = each, each, ("u8", agreed.shown, k), each, each, ("f8", 3), ("f8", 3), ("f8", 5)
        rest = ("f8", spikes.SPIKES), ("i1", spikes.SPIKES, p), ("f8", checked), ("f8", 1)
        reports = [Report(*m.arrays(*forms, *rest, ("f8", outsized.TOLD))) for m in messages]
        near = (
            await beside() if spares and any(r.spikes.any() for r in reports) else np.ones((p, 0))
        )
        return await site.compute(appraise, reports, (await along())[: agreed.shown], near)

    along = total(site, "probes along", rows.own_strips, partial(along_term, w, k))
    nearest = partial(along_term, spares or w, min(len(state.ritz.values) - k, _NEAREST))
    beside = total(site, "probes along the spares", rows.own_strips, nearest)
    outlet = await state.trail.outlet("variance", price_exposure(job), scores.mix, checked)
    scores = await loaded.on_components(rows, guard, w, places, scores)
    known = scores.mix, scores.centre, pooled_values, await along()
    for_probes = await state.trail.outlet("probes", probes_exposure(job), *known)
    agreed = await probing.agree(rows, guard, for_probes, state.round + 1, scores, pooled_values, p)
    probed = loaded.on_directions(rows, guard, "probes", probes)
    search = spikes.Search(rows, guard, w, places, scores, probed, along, probes.strips)
    inside = agreed.shown >= _PROBES[0]  # with fewer, no residual is reported
    own = origin.sums, origin.resolved_entries
    hidden = await outsized.searched(rows, guard, w, places, pooled_values)
    asked = Asked(pooled_values, state.ritz.noise, agreed, inside, checked, *own, hidden)
    report = reporter(search, outlet, asked)
    answered = await pooled(site, ("variance", "price"), 0, send, answer)
    values, residuals, scalars = answered.arrays(("f8", k), ("f8", range(0, k + 1, k)), ("f8", 6))
    return Price(values, residuals, *scalars.tolist())


def dearness(cost: float) -> float:
    """How far a job of that cost is charged for what it cannot rule out, but seldom has."""
    return float(np.interp(cost, _DEAR, (0, 1)))


def _unevenness(reports: list[Report], columns: Columns) -> float:
    """As in `Price`."""
    rows = np.array(columns.site_rows).clip(1)[:, None]
    each = np.array([report.squares for report in reports]).clip(0)
    crowded = (np.square(each) / rows).sum(axis=0) * columns.rows * reciprocal(each.sum(axis=0))
    weakest = np.argsort(each.sum(axis=0), kind="stable")[: (each.shape[1] + 1) // 2]
    return max(float(crowded[weakest].sum() / (each[:, weakest].sum() or 1)), 1)


def _astray(reports: list[Report], columns: Columns, first_noise: float) -> float:
    """The mean's squared error, over all rows, beyond twice what a first job's noise leaves."""
    variance = sum(float(report.offset_variance[0]) for report in reports)
    offsets = np.sum([report.offsets for report in reports], axis=0)
    square = np.square(offsets).mean()
    square -= variance * (1 + 2 * math.sqrt(2 / len(offsets)))
    first = first_noise * columns.sum_noise * columns.scale / columns.count_noise
    usual = 2 * first * first * columns.private_sites * columns.used_count
    return max(float(square) - usual, 0) / columns.rows


def _effective(columns: Columns, k: int, resolved: int, entries: float) -> float:
    """How many items share the variance. A night's noise makes all of a wide catalogue seem to.

    But if the `resolved` items have most `entries`, there cannot be many more than those.
    """
    effective, most = columns.effective_count(k), resolved / (entries * entries or 1)
    uneven = entries >= _MOST_ENTRIES and most < _EVENNESS[0] * columns.used_count < effective
    return max(most if uneven else effective, 1)


def _unbounded_spares(values: Array, bounded: Ritz) -> Array:
    """Their values, if bounding took as much of them as of any component."""
    own, spares = np.split(bounded.values, [len(values)])
    most = (values / (own + _FAR * bounded.noise)).max()
    return np.asarray(spares * max(most, 1))


def _on_plateau(values: Array, k: int, gap: float) -> float:
    """That gap, or less if even the last spares tie with component k: residuals then do too."""
    if len(values) <= k + SCOUTS + 1:
        return gap
    depth = values[k - 1] - values[-2 - SCOUTS]
    return min(
        gap, float(np.interp(depth / values[k - 1], _PLATEAU, (_PLATEAU[0] * values[k - 1], gap)))
    )


def _clear_spares(ritz: Ritz, k: int) -> Array:
    spares = ritz.values[k:-SCOUTS]
    return spares[spares > _FAR * ritz.noise]


def _ties(values: Array, ritz: Ritz, gaps: Array, squares: Array, priced: float) -> float:
    """What more the components may lack, if the Gram matrices' noise has misjudged near ties.

    A wrong choice among those shows in no residual. So each spare may be stronger than it seems,
    beyond the trends that are `priced`, and each residual may lie that much nearer.
    """
    k, doubt = len(values), _MISJUDGED * ritz.noise
    rivals = (_clear_spares(ritz, k) + doubt) * max(values.sum() / (ritz.values[:k].sum() or 1), 1)
    near, far = (np.sqrt(a * a / 4 + squares) - a / 2 for a in ((gaps - doubt).clip(0), gaps))
    return max(spikes.gain(values, rivals, 0 * values) - priced, 0) + float((near - far).sum())


def _outside(probed: Array, along: Array) -> tuple[Array, int, Array]:
    """The residuals' probes outside the components, their degrees of freedom, and whole squares.

    What lies inside is a turn among the components, which loses no variance.
    """
    p, k = along.shape
    if p < _PROBES[0]:  # the sites have taken that out
        return probed, p, np.square(probed).mean(axis=0)
    own = (along * probed).sum(axis=0) * reciprocal(np.square(along).sum(axis=0))
    probed = probed - along * own
    squares = np.square(probed).sum(axis=0) / (p - 1)
    if 2 * k > p:
        return probed, p - 1, squares
    axes = np.linalg.qr(along)[0]
    return probed - axes @ (axes.T @ probed), p - k, squares


def _couplings(trend: Array, probed: Array, squares: Array) -> Array:
    """The residuals' parts along a trend, by the probes of both, beyond what chance gives."""
    trend = trend * math.sqrt(np.count_nonzero(trend) / (trend @ trend or 1))
    seen = trend @ probed / (trend @ trend or 1)
    chance = np.square(probed - trend[:, None] * seen).mean(axis=0) / (trend @ trend or 1)
    return np.asarray(np.sqrt(((seen * seen - chance) / _MARKED).clip(0, squares)))


def _appraised(
    reports: list[Report],
    probed: Array,
    columns: Columns,
    centre: bool,
    along: Array,
    beside: Array,
    astray: float,
    state: State,
    resolved: int,
) -> tuple[Array, Array, float, float, float, float]:
    """The fields of `Price`. `along` and `beside` are the components' and the spares' probes."""
    joint, n = (
        Report(*(np.sum(field, axis=0) for field in zip(*reports, strict=True))),
        columns.rows,
    )
    values = (joint.squares - centre * np.square(joint.sums) / n).clip(0) * along.any(axis=0)
    sites = zip(reports, columns.site_rows, strict=True)
    between = sum(r.sums @ r.sums / count for r, count in sites if count)
    between -= joint.sums @ joint.sums / n
    whole = joint.spread[0]
    if centre:
        whole = trace.joined(trace.Spread(*joint.spread[:2]), joint.spread[2], between, columns)
    noise, above = np.sqrt(joint.scalars[1]), values.sum() - whole
    if whole > 0 and noise > _FAR * np.sqrt(joint.spread[2]) and 0 < above < _FAR * noise:
        values *= whole / values.sum()  # the total is far better known than they are
    whole = max(whole, values.sum())

    # The values have loud rows in full and the probes do not, so the probes show their own.
    (probed, free, lengths), loud = _outside(probed, along), np.square(joint.loud)
    signed = np.square(probed).sum(axis=0) / free - joint.variances + loud
    squares = np.maximum(signed, loud)
    others, couplings = np.zeros(0), np.zeros(len(values))
    if (found := np.concatenate([r.spikes for r in reports])).any():
        marks = np.concatenate([r.marks for r in reports])
        own = np.array([r.spread[:2].sum() for r in reports]).clip(0)
        chances = (whole - values.sum()) / columns.used_count * own / (own.sum() or 1)
        others, strongest = spikes.joined(
            found, marks, beside, whole / n, chances, columns.used_count
        )
        couplings = _couplings(strongest[: len(along)], probed, squares)
    least = max(values.min(), 1e-6 * values.max())
    entries = float(np.clip(joint.scalars[2] / max(columns.entries, 1), 0, 1))
    effective = _effective(columns, len(values), resolved, entries)
    chance = (whole - values.sum()) * (1 / effective + 1 / n)
    headroom = max(least - chance, _LEAST_HEADROOM * least)
    settled, missed = state.missed is not None and state.round >= _MANY_PASSES, state.missed or 0
    way = np.interp(effective / columns.used_count, _EVENNESS, _GAPS[settled])
    scaled = joint.scalars[3] > _SLIGHT * whole
    rivals = _unbounded_spares(values, state.ritz) if scaled else np.zeros(0)
    usual, stirred = headroom * way, float(np.sqrt(np.median(squares)) / (least or 1))
    tied = _on_plateau(state.ritz.values, len(values), usual) if settled else usual
    usual = np.interp(stirred, _STIRRED, (usual, tied))
    gaps = np.maximum(values - least, 0) + np.clip(least - rivals.max(initial=0), 0, usual)
    slopes = 2 * reciprocal(gaps + np.sqrt(gaps * gaps + 4 * squares))
    errors = squares - np.square(couplings) + _NOISE_ADDED * joint.variances
    errors *= slopes * math.sqrt(2 / free)
    gain = max(max(slopes @ signed, slopes @ loud) - slopes @ np.square(couplings), 0)
    gain += _SURE * np.sqrt(errors @ errors)
    # Noise that dwarfs the residuals also flattens the slopes, so a dear job allows for all of it.
    blurs = slopes * joint.variances * math.sqrt(2 / free)
    blurred = _SURE_IF_DEAR * np.sqrt(blurs @ blurs) * dearness(gain / (values.sum() + gain or 1))
    # Rough components that hardly top chance touch the true ones too little to show how strong.
    rough = min(squares.sum() / (_ROUGH**2 * (values @ values) or 1), 1)
    gain *= 1 + rough * min(chance / (values.mean() or 1), 1)
    # Noisy Gram matrices mix in near ties, which hardly shows in a residual.
    gain *= 1 + _NEAR_TIES * min(chance / (least or 1), 1) * dearness(gain / (values.sum() or 1))
    # A trend that clearly displaces the weakest component leaves nothing of that one to mend.
    added = _SURE * errors * errors / (np.sqrt(errors @ errors) or 1)
    mended = (slopes * (signed - np.square(couplings)) + added)[values.argmin()].clip(0)
    displaced = np.clip(others.max(initial=0) - values.min() - mended, 0, mended)
    trends = spikes.gain(values, others, couplings)
    spares = _unbounded_spares(values, state.ritz)[:-SCOUTS]
    figures = np.array([r.outsized for r in reports])
    covers = np.sqrt([r.spread[2] for r in reports])
    hidden = outsized.gain(values, spares, figures, covers, joint.loud) - slopes @ loud
    gain += max(trends, hidden) - displaced
    gain += spikes.gain(values / (1 + max(joint.misplaced[0], 0)), rivals, np.zeros(len(values)))
    gain += blurred + _UNSETTLED_SHARE * missed * missed / (missed + _UNSETTLED) * values.sum()
    # A component whose value the noise had raised is now seen to lie under a spare.
    topped = spikes.gain(values, _clear_spares(state.ritz, len(values)), 0 * values)
    topped = max(topped - max(trends, hidden) - _TIED * values.sum(), 0)
    gain += topped
    noisy = float(np.interp(gain / (values.sum() + gain or 1), _NOISY, (0, 1)))
    gain += noisy * _ties(values, state.ritz, gaps, signed.clip(0), max(trends, hidden) + topped)
    doubt = 2 * noise
    captured, gain = values.sum() - doubt, min(gain, _MOST_PROBED * joint.scalars[0])
    cost = min(1, (gain + astray) / (captured + gain)) if captured > 0 else 1.0
    squares = (lengths - joint.variances).clip(0) + loud
    clear = (joint.variances <= _MOST_NOISE * squares).all() and len(along) >= _PROBES[0]
    clear &= loud.sum() <= _SLIGHT * squares.min() + _NEGLIGIBLE**2 * least * least
    # The mean's error shows in the probes as far as the scores do not sum to zero.
    astray_rows = max(joint.scalars[0] - (whole - values.sum()), 0) / n
    clear &= (centre * np.square(joint.sums) * astray_rows <= _MOST_NOISE * squares).all()
    noised = state.ritz.values[: len(values)]  # each value's noise follows that
    clear &= (values >= 2 * doubt * noised / np.linalg.norm(noised))[along.any(axis=0)].all()
    inflation = (noised * reciprocal(values)).max().clip(1, _MOST_ERROR)
    misplaced, unsure = joint.misplaced[0] + joint.misplaced[1] * inflation, joint.misplaced[2]
    dear = misplaced - _FAR * math.sqrt(unsure) > _MOST_MISPLACED
    cost = max(cost, min(misplaced * _MISPLACED_COST, 1) * dear)
    misplaced = max(misplaced, 0) * (1 + _FAR * BLUR) + 2 * math.sqrt(unsure)
    blur = 1.5 * doubt * noised / np.linalg.norm(noised) * along.any(axis=0)  # three deviations
    misplaced += float((blur * reciprocal(np.maximum(values - blur, blur / _MOST_ERROR))).max())
    residuals = (np.sqrt(squares) * reciprocal(values))[: len(values) * clear]
    return values, residuals, whole, cost, misplaced, entries
