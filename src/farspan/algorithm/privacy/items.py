"""What a private job knows of each item before its passes: released sums, and its parent's.

An item's *mass* is the sum of the magnitudes of its values. A night's sums are far noisier than a
first job's, so it keeps running averages, and moves each as far as tonight's sums bear out.
"""

import math
from collections.abc import Awaitable, Callable
from typing import NamedTuple

import numpy as np

from farspan.algorithm.job import Job
from farspan.algorithm.matrix import Matrix
from farspan.algorithm.privacy import bounded
from farspan.algorithm.privacy.release import Outlet, Route
from farspan.algorithm.privacy.survey import Survey, sizes_of
from farspan.arrays import Array, exp, log
from farspan.concurrency import both
from farspan.dataflow.blocks import mapped
from farspan.weighting import inverse_frequency

_SHARES = (0.06, math.inf), (0.2, 0.02)  # as `Outlet.share` takes them: a first job's, a night's
_CUT_SHARES = 0.002, 0.03
_IDF_SHARE = 0.06
# The most that a first job's start plans for, so that a forecast spends little; and of what is left
_BEFORE_FORECAST, _ONE_OF_THOSE = 0.11, 0.6
_MOST_RECOUNT, _RECOUNT_SHARE = 0.18, 0.25  # its exposure, and its share of what a night may spare
_CHURN = 0.07  # of what chance gives a mass: the variance of its move in a night
_MEMORY = 16  # nights, over which a mass's noise averages out
_SURE, _CLEAR, _TOGETHER, _LIKELY = 5.5, 4.5, 3.5, 3  # deviations
_LEAVING = np.array([5e-4, 1 / 256, 1 / 64, 1 / 16, 1 / 4, 15 / 16])  # shares of items, in a night
_UNUSUAL = 0.002  # the chance of each but the first, among items of like mass
_DRIFT = 0.75  # the least share of their mass that such items keep together, if none leaves
_WORTH = 2, 0.001  # items, and a share of all: those that are worth a second count if they leave
_RISEN = 0.8  # of an item's mass. Noise seldom takes that so far above the truth.
_LENGTH_WEIGHT = 0.25  # beside a row's largest cut, which needs the finer measurement
_AWAITED_BANDS = 64


class Known(NamedTuple):
    """What a parent's `Items` say of tonight's number of rows. A first job's are zero."""

    mean: Array
    mass: Array
    held: Array
    noise: Array  # the deviation of a usual mass
    odds: Array
    stated: Array

    def times(self, units: Array) -> "Known":
        """With each item's figures multiplied by its unit."""
        return self._replace(**{name: getattr(self, name) * units for name in self._fields[:4]})


class Items(NamedTuple):
    """In the rows' own units. Errors are those of the mean times the rows."""

    mean: Array
    mass: Array
    held: Array  # about the most mass that it has had since it got its line
    doubts: Array  # the deviation of each mass
    rise: Array  # of tonight's mass over the parent's, with the sign of the mean's move
    rise_noise: Array  # the deviation of that on an ordinary night
    tonight: Array  # the masses without any averaging
    odds: Array  # that it has left all rows
    stated: Array  # whether it keeps its parent's line
    noise: float  # the deviation of tonight's sums
    blur: float  # as in `Counts`
    error: float  # the deviation of any one item's sum, with the most bias that it may have
    noise_square: float  # the expected square of the noise on all of the mean
    most_error: float  # the most that the length of its whole error may be


class Counts(NamedTuple):
    """How many rows have each item."""

    rows: Array
    noise: float  # a deviation
    blur: float  # the factor by which that is larger for rows beyond the job's breadth


class Counting(NamedTuple):
    """The rows as they are counted: with each item's values times its unit, which is 1 or less."""

    matrix: Matrix
    survey: Survey  # of those values
    units: Array
    row_bound: float  # of the rows whose mean is wanted


class _Seen(NamedTuple):
    """Released sums."""

    sums: Array
    mass: Array
    noise: float

    def joined(self, other: "_Seen") -> "_Seen":
        share = self.noise**2 / (self.noise**2 + other.noise**2)
        sums, mass = (a + share * (b - a) for a, b in zip(self[:2], other[:2], strict=True))
        return _Seen(sums, mass, other.noise * math.sqrt(share))


async def counted(outlet: Outlet, job: Job, rows: Counting, old: Known, share: float) -> Items:
    """With that `share` of the usual exposure, or else with an ordinary one.

    If many items seem to have left or arrived, a night counts again with spare exposure. That does
    not read the rows again.
    """
    warm, survey, compute = job.layout.inherited > 0, rows.survey, outlet.site.compute
    name, usual = f"moments {outlet.planned}", _early(outlet, job, outlet.share(*_SHARES[warm]))
    exposure = share * outlet.usual or usual
    sums = bounded.item_sums(rows.matrix, name, (survey.row_bound, survey.value_bound))
    first = await _released(outlet, job, "moments", sums, exposure)
    seen, cut = await both(first(), _cut(outlet, name, rows, _CUT_SHARES[warm] * outlet.usual))
    old = old.times(rows.units)
    if seen.sums is seen.mass:  # no value is negative, so a negative mean is noise
        old = old._replace(mass=np.where(old.stated | (old.mean >= 0), old.mass, -abs(old.mass)))
    odds = await compute(_odds, survey, seen, old)
    more = min(_RECOUNT_SHARE * (outlet.most - outlet.usual), _MOST_RECOUNT)
    if warm and more > 2 * exposure and _needs_recount(seen, old, odds, more / exposure):
        seen = seen.joined(await (await _released(outlet, job, "moments", sums, more))())
        odds = await compute(_odds, survey, seen, old)
        outlet.usual += more
    return await compute(_items, outlet, job, rows, seen, old, odds, cut, _blur(outlet, sums))


async def row_counts(outlet: Outlet, job: Job, ones: bounded.Sum, share: float = 0) -> Counts:
    """From the items' sums of `ones`. The `share` is as in `counted`."""
    exposure = share * outlet.usual or _early(outlet, job, _IDF_SHARE * outlet.usual)
    seen = await (await _released(outlet, job, "fill", ones, exposure))()
    return Counts(seen.sums, seen.noise, _blur(outlet, ones))


def idf(counted: Counts, rows: int, old: Array | None) -> Array:
    """A night blends the counts with those that its parent's weights stand for."""
    counts, noise, _ = counted
    if old is None:
        return inverse_frequency(counts.clip(min(noise, rows), rows), rows)
    known = (1 + rows) * exp(1 - np.nan_to_num(old.astype(np.float64)).clip(1, 64)) - 1
    least, known = max(known.min(), 1), np.pad(known.clip(0), (0, len(counts) - len(known)))
    gains = _gains(counts, known, _variances(known, 0, noise, 1), noise)
    return inverse_frequency((known + gains * (counts - known)).clip(min(least, rows), rows), rows)


def _early(outlet: Outlet, job: Job, exposure: float) -> float:
    """A first job spends little before its forecast."""
    if job.layout.inherited:
        return exposure
    left = _BEFORE_FORECAST * outlet.usual - outlet.planned
    return min(exposure, max(_ONE_OF_THOSE * left, exposure / 10))


async def _released(
    outlet: Outlet, job: Job, kind: str, sums: bounded.Sum, exposure: float
) -> Callable[[], Awaitable[_Seen]]:
    """Pays for the items' sums. Other releases may follow before they are awaited."""
    site, bands = outlet.site, job.layout.bands
    released = await outlet.release(kind, sums, exposure, Route(job.split(site, bands)), True)

    async def of_band(band: int) -> Array:
        return await site.compute(await released.part(band))

    def signed(parts: list[Array]) -> _Seen:
        """The sums of negative values are left out if noise may be all that they have."""
        above, below = np.concatenate(parts).T
        noise = math.sqrt(released.variances(0)[0, 0])
        if max(below.max(), below.sum() / math.sqrt(len(below))) < _SURE * noise:
            return _Seen(above, above, noise)
        return _Seen(above - below, above + below, noise * math.sqrt(2))

    async def seen() -> _Seen:
        return await site.compute(signed, await site.each(range(bands), of_band, _AWAITED_BANDS))

    return seen


async def _cut(outlet: Outlet, name: str, rows: Counting, exposure: float) -> Array:
    """The most that clipping takes from one item's sum and from all, over the deviations."""
    survey, bound, unit = rows.survey, rows.row_bound, rows.units.min()
    weights = np.array([1, _LENGTH_WEIGHT]) / (bound * math.hypot(1, _LENGTH_WEIGHT))

    def cuts(_: int, sizes: Array) -> Array:
        """No value loses a larger share of itself than the row's largest one."""
        lengths, peaks = sizes.T
        whole, factors = (own / lengths.clip(own) for own in (bound, survey.row_bound))
        lost = whole - np.minimum(factors, survey.value_bound / peaks.clip(survey.value_bound))
        return np.asarray((sizes[:, ::-1] * (lost / unit)[:, None]).clip(0, bound) * weights)

    parts = mapped(2, cuts, sizes_of(rows.matrix, 0, 2))
    sums = bounded.vectors(outlet.site, f"cut of {name}", rows.matrix.raw.units, parts)
    (found,), deviation, _ = await outlet.small("variance", sums, exposure)
    return np.asarray([found.clip(0) / weights, deviation / weights])


def _blur(outlet: Outlet, sums: bounded.Sum) -> float:
    """A site's epsilon protects rare items by itself, so the noise that it adds does not count."""
    if outlet.count_breadth == outlet.most_breadth:
        return 1.0
    return max(sums.bound / sums.line_bound / math.sqrt(outlet.count_breadth), 1.0)


def _variances(old: Array, doubts: Array | float, noise: float, usual_value: float) -> Array:
    """Of tonight's true masses about a parent's."""
    least = noise * noise / _MEMORY
    return np.asarray(np.maximum(np.square(doubts), least) + _CHURN * usual_value * abs(old))


def _gains(seen: Array, old: Array, variances: Array, noise: float) -> Array:
    """A Kalman filter's. They rise for an item that has clearly moved, alone or with its like."""
    whole = variances + noise * noise
    squares = np.square(seen - old) / whole
    groups = (np.frexp(abs(old) / noise)[1].clip(-3) + 4) * (old != 0)
    sizes = np.bincount(groups).clip(1)
    means = np.bincount(groups, np.minimum(squares, _CLEAR**2)) / sizes
    means = np.where(means > 1 + _CLEAR * (np.sqrt(2 * sizes) + _CLEAR) / sizes, means, 1)
    moves = np.where(squares > _CLEAR**2, squares, means[groups])
    return np.asarray(1 - noise * noise / (whole * moves))


def _odds(survey: Survey, seen: _Seen, old: Known) -> Array:
    """That each item has left all rows. Every night multiplies them by its likelihood ratio.

    Items of like mass show together what share of them has left tonight. At even odds, an item
    loses its line, unless tonight's mass shows that it has only faded.
    """
    odds, own = np.zeros(len(old.held)), old.stated & (old.held > 0)
    if not own.any():
        return odds
    before, mass = np.maximum(old.mass, old.held)[own], seen.mass[own]
    variances = seen.noise**2 + _variances(before, old.noise[own], seen.noise, survey.usual_value)
    groups = np.unique(np.frexp(before)[1], return_inverse=True)[1]
    before *= (np.bincount(groups, mass) / np.bincount(groups, before)).clip(_DRIFT, 1)[groups]
    ratios = exp((before * (before / 2 - mass) / variances).clip(-40, 40))
    fits = np.array([np.bincount(groups, log(1 - each + each * ratios)) for each in _LEAVING])
    weights = exp((fits - fits.max(axis=0)).clip(-200))
    weights[1:] *= _UNUSUAL
    left, stayed = np.zeros((2, len(mass)))
    for share, weight in zip(_LEAVING, weights, strict=True):
        given = (old.odds[own] + share) / (1 - share) * ratios
        left += weight[groups] * given / (1 + given)
        stayed += weight[groups] / (1 + given)
    odds[own] = left / stayed
    return odds


def _needs_recount(seen: _Seen, old: Known, odds: Array, times: float) -> bool:
    """With so many `times` the exposure. Items that even that would not settle have no say."""
    telling = old.stated & (old.mass > _CLEAR * seen.noise / math.sqrt(times))
    has_leavers = (telling & (odds > 1)).sum() > _WORTH[0] + _WORTH[1] * telling.sum()
    telling = old.stated & (old.mass > _TOGETHER * seen.noise / math.sqrt(times))  # in a group
    octaves = np.frexp(old.mass[telling])[1]
    sums = (np.ones(len(octaves)), old.mass[telling], seen.mass[telling])
    count, before, now = (np.bincount(octaves - octaves.min(initial=0), each) for each in sums)
    has_fall = (now < _DRIFT * before) & (before < _CLEAR * seen.noise * count)  # of faint items
    has_fall &= (count > _WORTH[0]) & (before - now > _TOGETHER * seen.noise * np.sqrt(count))
    moves = ((seen.mass - old.mass) / seen.noise)[old.mass < seen.noise]
    rises = np.count_nonzero((moves > _LIKELY) & (moves < 2 * _LIKELY))
    falls = np.count_nonzero(moves < -_LIKELY)  # noise alone makes as many of these
    return bool(has_leavers or has_fall.any() or rises - falls > _CLEAR * math.sqrt(rises + falls))


def _items(
    outlet: Outlet,
    job: Job,
    rows: Counting,
    seen: _Seen,
    old: Known,
    odds: Array,
    cut: Array,
    blur: float,
) -> Items:
    warm, units, noise = job.layout.inherited > 0, rows.units, seen.noise
    variances = _variances(old.mass, old.noise, noise, rows.survey.usual_value)
    anew = (odds > 1) | (not warm)
    gains = np.maximum(_gains(seen.mass, old.mass, variances, noise), anew)
    present = (odds <= 1) | (seen.mass > _CLEAR * noise)
    mass = (old.mass + gains * (seen.mass - old.mass)) * present
    old_sums = old.mean * outlet.rows
    of_mean = np.maximum(gains * warm, _gains(seen.sums, old_sums, variances, noise)) * present
    sums = (old_sums + of_mean * (seen.sums - old_sums)) * present
    lags, noises, worst = (sums - seen.sums) / units, noise / units, float(noise / units.min())
    length = math.sqrt(np.square(noises).sum()) + _CLEAR * worst + math.sqrt(np.square(lags).sum())
    mean = (sums / outlet.rows / units).clip(-rows.row_bound, rows.row_bound)
    return Items(
        mean=mean * job.settings.centre,
        mass=mass / units,
        held=np.maximum(old.held * ~anew, _RISEN * mass).clip(0) / units,
        doubts=np.sqrt(gains) * noises,
        rise=np.copysign((seen.mass - old.mass).clip(0), seen.sums - old_sums) * warm / units,
        rise_noise=np.sqrt(variances + noise * noise) / units,
        tonight=seen.mass / units,
        odds=odds * ~anew,
        stated=old.stated & ~anew,
        noise=worst,
        blur=blur,
        error=math.hypot(worst, abs(lags).max() + cut[0, 0], cut[1, 0]),
        noise_square=float(np.square(of_mean * noises).sum()),
        most_error=length + cut[0, 1] + _CLEAR * cut[1, 1],
    )
