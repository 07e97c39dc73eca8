"""The variances of a result's directions, and the total variance of the bounded rows.

One release has the rows' squared scores on each direction, and their squared distances from the
mean. Its caps lie beyond all rows that a histogram shows, so the sums need no correction.
If a few rows' spikes in some directions have raised the cap of all, the others are measured again.
journal/private-variances.md has the other ways that were tried.
"""

import math
from typing import NamedTuple

import numpy as np

from farspan.algorithm.privacy import bounded
from farspan.algorithm.privacy.gram import Ritz
from farspan.algorithm.privacy.histograms import Histogram, histograms
from farspan.algorithm.privacy.passes import Frame
from farspan.algorithm.privacy.strips import Strips
from farspan.arrays import Array
from farspan.dataflow.blocks import Block, mapped

_CAPS = 0.15  # of the usual exposure, for the histograms
_MOST_MU_SQUARED = 20  # of the release
_MOST_FOR_TRACE = 2  # the same, of the part that shows a row's length
# Shares of the release. The squared scores have the rest.
_TRACE = 0.25
_SCORES = 0.02
_CAPPED = 0.05
_PRECISION = 1e-3  # a variance's relative deviation, below which no spare exposure is spent
_HEADROOM = 1.15  # a cap, over the largest size that shows
_OWN_HEADROOM = 4  # the same for one component, whose histogram shows less of the tail
_TAIL = 2  # rows' worth, which such a cap takes from a usual tail
_RAISE = 256  # a factor on the caps, if a crowd lies beyond them
_UNEVEN = 8  # the range of the white scores' variances, from which they are scaled anew
_SPIKY = 64  # a cap over a usual row's size, from which some direction has spikes
_COARSE = 0.04  # a cap's share of every variance, from which such spikes drown the others
_MOST_TRIES = 5
_ONE_TRY = 0.8  # the most that a try takes of the exposure that is left
_KEPT = 0.8  # of a parent's variance: the least that a component's own cap must keep
_SURE = 3  # deviations, from which a difference is acted on
_COVERED = 4.5  # deviations, which a stated error covers
_LEAST_GAIN = 1 / 8  # of a night's difference from its parent, if noise may be all of that


class Budget(NamedTuple):
    """Exposures."""

    usual: float
    noisy: float  # if the usual one leaves much noise
    most: float  # of all tries together
    has_crowd: bool = False  # whether rows are known to lie beyond all that a histogram shows


class Variances(NamedTuple):
    """Sums of squares about the mean, in the products' units."""

    values: Array  # of the components, largest first, and then of the spares
    deviations: Array  # of the noise on those
    trace: float
    error: float | None  # the most that a component's is off, relatively
    trace_error: float | None  # the same


class _Sums(NamedTuple):
    """The first three have a number for each direction, and then one for the trace."""

    values: Array
    deviations: Array
    caps: Array  # the most that one row has added
    shift: Array  # the rows' mean scores
    is_cut: bool  # whether the caps have surely taken much from some rows


async def measured(
    strips: Strips, frame: Frame, found: Ritz, budget: Budget
) -> tuple[Ritz, Variances]:
    """The directions that were `found` in the frame, in their new order, and their variances."""
    n, k, expected = strips.n, strips.k, frame.values @ np.square(found.mix)
    frame = frame._replace(mix=frame.mix @ found.mix, values=np.maximum(expected, found.values))
    centre, peaks = await _loadings(strips, frame)
    end = strips.outlet.planned + budget.most
    *_, last = tries = await _tries(strips, frame, centre, budget)
    values, deviations = _best(tries)
    left = end - strips.outlet.planned
    chosen = _order(values[:-1], deviations[:-1], frame.values, k)[:k]
    if _has_spikes(tries, values, chosen, n) and left > budget.usual / 8:
        shift = min(tries, key=lambda each: each.deviations[chosen[-1]]).shift
        exposure = min(budget.noisy, _ONE_TRY * left)
        own, noise = await _capped_singly(strips, frame, chosen, shift, exposure)
        # Where a component's own cap has taken much, the spikes are part of its variance.
        margins = _SURE * deviations[chosen]
        least = _KEPT * expected[chosen] if strips.job.layout.inherited else margins
        least = np.maximum(least, values[chosen] - margins)
        better = (2 * noise < deviations[chosen]) & (own > least)
        values[chosen[better]], deviations[chosen[better]] = own[better], noise[better]
    mean = _length(np.delete(strips.items.mean, strips.items.full)) * strips.scale
    outside = math.sqrt(max(mean * mean - centre @ centre, 0))
    values, seen = (np.r_[a[:-1], a[-1] - n * outside * outside] for a in (values, last.values))
    if strips.job.layout.inherited:
        parent = await strips.source.parent_solution()
        trace = np.array([parent.total_variance * strips.scale * strips.scale * (n - 1)])
        values[:-1] = _blended(values[:-1], expected, deviations[:-1])
        values[-1:] = _blended(values[-1:], trace, deviations[-1:])
    live = np.r_[frame.mix.any(axis=0), True]
    values = np.maximum(values, deviations / 2) * live
    order = np.r_[_order(values[:-1], deviations[:-1], frame.values, k), -1]
    # No release shows one row, so the errors allow for a cell that is as large as the row bound.
    unseen = np.r_[peaks, 1] * np.square(strips.survey.row_bound * strips.scale)
    margins = _COVERED * last.deviations + np.maximum(unseen, last.caps)
    margins[-1] += 2 * _COVERED * strips.items.noise * strips.scale * outside
    margins[-1] += np.square(_length(strips.items.doubts) * strips.scale) / n  # the mean's error
    values, deviations, seen, margins = (
        (a * live)[order] for a in (values, deviations, seen, margins)
    )
    values = _consistent(values, deviations, k)
    errors = abs(values - seen) + (np.inf if last.is_cut else margins)
    stated = _relative(errors[:k], values[:k]), _relative(errors[-1:], values[-1:])
    result = Variances(values[:-1], deviations[:-1], float(values[-1]), *stated)
    return found.in_order(order[:-1]), result


async def _loadings(strips: Strips, frame: Frame) -> tuple[Array, Array]:
    """The mean's scores, and a little over each direction's largest squared loading."""

    def sums(strip: int, w: Array) -> Array:
        mean, powers = strips.rows.columns.centre(strip)[strips.places(strip)], w.astype(np.float64)
        for _ in range(4):
            powers = np.square(powers)
        return np.array([mean @ w, powers.sum(axis=0)])

    centre, powers = await strips.sum(sums, frame.w)
    return centre, np.sqrt(np.sqrt(np.sqrt(powers)))


async def _tries(strips: Strips, frame: Frame, centre: Array, budget: Budget) -> list[_Sums]:
    """It measures again if the caps were too low, or if some directions have drowned others."""
    outlet, headroom, shift = strips.outlet, _HEADROOM, np.zeros(len(centre))
    end, tries = outlet.planned + budget.most, list[_Sums]()
    components = np.flatnonzero(frame.mix[:, : strips.k].any(axis=0))
    headroom *= _RAISE if budget.has_crowd else 1
    starts_wide = budget.has_crowd and not strips.job.layout.inherited
    for _ in range(_MOST_TRIES):
        most = min(budget.noisy, _ONE_TRY * (end - outlet.planned))
        exposures = min(budget.usual, most), most
        was_cut = starts_wide or any(each.is_cut for each in tries)
        seen = await _released(strips, frame, centre, shift, headroom, was_cut, exposures)
        tries.append(seen)
        values, margins = seen.values[:-1].clip(0), _SURE * seen.deviations[:-1]
        is_drowned = 2 * np.count_nonzero((values < margins)[components]) > len(components)
        if budget.has_crowd and len(tries) == 1 and is_drowned:
            # Usual caps come first then, and this try overrules them where it surely differs.
            rest = budget._replace(most=end - outlet.planned, has_crowd=False)
            return [*await _tries(strips, frame, centre, rest), seen]
        low, high = ((values + sign * margins) / frame.values for sign in (-1, 1))
        is_uneven = (low.max() > _UNEVEN * high[components]).any()
        if not (seen.is_cut or is_uneven) or end - outlet.planned < budget.usual / 8:
            break
        headroom *= _RAISE if seen.is_cut else 1
        frame = frame._replace(values=(values + margins).clip(strips.least_value))
        shift = seen.shift
    return tries


def _whitened(
    strips: Strips, frame: Frame, centre: Array, shift: Array, units: Array
) -> tuple[Block, Block]:
    """The rows' scores in those `units`, and their two sizes."""
    white, projection = (
        mapped(len(units), lambda _, z: (z - shift) / units, frame.z),
        centre + shift,
    )

    def sizes(_: int, z: Array, lengths: Array) -> Array:
        """The length of a row's squares, and its squared distance from the mean's projection."""
        along = (z * (units * projection)).sum(axis=1)
        distances = np.square(lengths[:, 0]) - 2 * along - projection @ projection
        return np.column_stack([bounded.row_lengths(z * z), distances])

    return white, mapped(2, sizes, white, strips.lines.sizes)


async def _released(
    strips: Strips,
    frame: Frame,
    centre: Array,
    shift: Array,
    headroom: float,
    was_cut: bool,
    exposures: tuple[float, float],
) -> _Sums:
    """One try, for an exposure between those two. The `shift` is about the rows' mean scores."""
    outlet, n, name = strips.outlet, strips.n, strips.name("variances")
    (least, most), units, width = exposures, np.sqrt(frame.values / n), len(frame.values)
    white, sized = _whitened(strips, frame, centre, shift, units)

    def parts(_: int, z: Array, sizes: Array) -> Array:
        """Each of the four has a length of at most 1, before its weight."""
        over = np.maximum(sizes, caps)
        squares, distance = z * z / over[:, :1], sizes[:, 1] / over[:, 1]
        scores, lost = z / np.sqrt(over[:, :1] * math.sqrt(width)), 1 - (caps / over).min(axis=1)
        return np.asarray(np.column_stack([squares, distance, scores, lost]) * weights)

    end = outlet.planned + most
    squares, distances = await histograms(outlet, name, strips.shards, sized, _CAPS * most, 48)
    farthest = np.square((strips.survey.row_bound + _length(strips.items.mean)) * strips.scale)
    highest = farthest / np.square(units.min())
    caps = np.array([_cap(squares, headroom, highest), _cap(distances, headroom, farthest)])
    if was_cut:  # no direction's cap needs raising beyond the row bound
        units = np.minimum(units, math.sqrt(farthest / caps[0]))
        white, sized = _whitened(strips, frame, centre, shift, units)
    needed = np.square(caps[0] / (_PRECISION * n)) * outlet.crowding() / outlet.breadth
    exposure = float(
        min(max(needed, least), end - outlet.planned, _MOST_MU_SQUARED / outlet.breadth)
    )
    shares = [min(_TRACE, _MOST_FOR_TRACE / (exposure * outlet.breadth)), _SCORES, _CAPPED]
    weights = np.sqrt(np.repeat([1 - sum(shares), *shares], [width, 1, width, 1]))
    block = mapped(len(weights), parts, white, sized)
    sums = bounded.vectors(strips.site, f"sums of {name}", strips.shards, block)
    (total,), deviation, _ = await outlet.small("variance", sums, exposure)

    each = np.r_[caps[0] * units * units, caps[1]]
    factors = np.r_[each, np.sqrt(each[:-1] * math.sqrt(width)) / n, 1] / weights
    values, means, (lost,) = np.split(total * factors, [width + 1, -1])
    noise, blur, (doubt,) = np.split(deviation * factors, [width + 1, -1])
    means, blur = (a * strips.job.settings.centre for a in (means, blur))
    # The mean's error adds its square to those of the scores.
    excess = n * (means * means - blur * blur)
    unsure = np.square(2 * n * blur * np.maximum(abs(means), blur))
    deviations = np.sqrt(noise * noise + np.r_[unsure, unsure.sum()])
    is_cut = bool(lost > _TAIL + _SURE * doubt)
    return _Sums(values - np.r_[excess, excess.sum()], deviations, each, shift + means, is_cut)


def _has_spikes(tries: list[_Sums], values: Array, chosen: Array, n: int) -> bool:
    """Whether all caps were far beyond a usual row, and a large share of each `chosen` value."""
    caps = np.min([each.caps[:-1] for each in tries], axis=0)
    share = max(_COARSE, _SPIKY * math.sqrt(len(caps)) / n)
    return bool(share < 1 and (caps[chosen] > share * values[chosen]).all())


async def _capped_singly(
    strips: Strips, frame: Frame, chosen: Array, shift: Array, exposure: float
) -> tuple[Array, Array]:
    """The `chosen` sums of squares, each under a cap of its own, and their deviations."""
    outlet, shards, k, name = strips.outlet, strips.shards, strips.k, strips.name("own caps")
    units, farthest = frame.values[chosen] / strips.n, float(strips.n)
    white = mapped(k, lambda _, z: np.square(z - shift)[:, chosen] / units, frame.z)
    each = await histograms(outlet, name, shards, white, exposure / 2)
    caps = np.array([_cap(sizes, _OWN_HEADROOM, farthest) for sizes in each])
    capped = mapped(k, lambda _, squares: np.minimum(squares / caps, 1), white)
    lengths = mapped(1, lambda _, parts: bounded.row_lengths(parts)[:, None], capped)
    (sizes,) = await histograms(outlet, f"lengths of {name}", shards, lengths, exposure / 10)
    bound = max(_cap(sizes, _HEADROOM, math.sqrt(k)), 1)
    parts = mapped(k, lambda _, parts: parts / bound, capped)
    sums = bounded.vectors(strips.site, f"sums of {name}", shards, parts)
    exposure = min(0.4 * exposure, _MOST_MU_SQUARED / outlet.breadth)
    (total,), deviation, _ = await outlet.small("variance", sums, exposure)
    return total * bound * caps * units, deviation * bound * caps * units


def _cap(sizes: Histogram, headroom: float, highest: float) -> float:
    return min(headroom * max(sizes.highest(highest), sizes.tail_end(0, highest)), highest)


def _best(tries: list[_Sums]) -> tuple[Array, Array]:
    """Each value and its deviation by the least noisy try that no later one has refuted."""
    values, deviations = tries[0].values.copy(), tries[0].deviations.copy()
    for new, noise, *_ in tries[1:]:
        better = (noise < deviations) | (abs(new - values) > _COVERED * noise)
        values, deviations = np.where(better, new, values), np.where(better, noise, deviations)
    return values, deviations


def _blended(seen: Array, before: Array, deviations: Array) -> Array:
    """Tonight's values if they have moved, and else an average with those of earlier nights."""
    moves, count = (seen - before) / deviations, len(seen)
    together = abs(moves.sum()) / math.sqrt(count)
    scattered = math.sqrt(2 * np.square(moves).sum()) - math.sqrt(2 * count - 1)
    moved = (abs(moves) > _SURE) | (max(together, scattered) > _SURE)
    return np.where(moved, seen, before + _LEAST_GAIN * (seen - before))


def _order(values: Array, deviations: Array, expected: Array, k: int) -> Array:
    """The components, largest first, and then the spares. Only a sure lead upsets `expected`."""
    sure = values - _SURE * deviations * (expected < np.sort(expected)[-k])
    components, spares = np.split(np.argsort(-sure, kind="stable"), [k])
    return np.asarray(
        np.r_[components[np.argsort(-values[components], kind="stable")], np.sort(spares)]
    )


def _consistent(values: Array, deviations: Array, k: int) -> Array:
    """With a trace of at least the components' sum. The noisier of the two moves further."""
    captured, noise = values[:k].sum(), deviations[:k] @ deviations[:k]
    if captured <= values[-1]:
        return values
    both = captured + (values[-1] - captured) * noise / (noise + np.square(deviations[-1]))
    return np.asarray(np.r_[values[:-1] * (both / captured), both])


def _length(vector: Array) -> float:
    return math.sqrt(np.square(vector).sum())


def _relative(errors: Array, values: Array) -> float | None:
    """The largest error over the least that its value may truly be, unless that is zero."""
    errors, least = errors[values > 0], (values - errors)[values > 0]
    return float((errors / least).max()) if len(least) and (least > 0).all() else None


async def squares(strips: Strips, scores: Block, exposure: float) -> tuple[Array, float]:
    """The rows' sums of squares along some orthonormal directions, and their deviation."""
    cap = strips.shape.longest**2
    parts = mapped(scores.width, lambda _, z: np.square(z, dtype=np.float64) / cap, scores)
    sums = bounded.vectors(strips.site, strips.name("squares"), strips.shards, parts)
    (found,), deviation, _ = await strips.outlet.small("variance", sums, exposure)
    return found * cap, deviation * cap
