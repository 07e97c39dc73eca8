"""How many rows have each item. That decides its line and its weight, and whether it has left.

Sums of values cannot decide those, since the largest values set their noise. A night's count is far
noisier than a first job's, so it keeps running averages, and moves each as far as it is borne out.
"""

import math
from collections.abc import Awaitable, Callable
from typing import Any, NamedTuple

import numpy as np

from farspan.algorithm.job import Job
from farspan.algorithm.privacy import bounded
from farspan.algorithm.privacy.release import Outlet, Route
from farspan.arrays import Array, exp, log
from farspan.banding import banded
from farspan.specs import Weighting
from farspan.weighting import inverse_frequency

CLEAR = 4.5  # deviations
FAINT = 0.08  # rows for each direction, under which no line of a large job rises above its noise
_ROUNDED = 1.02  # the most that rounding takes the noise's variance over the stated one
_SHARES = (0.06, math.inf), (0.2, 0.02)  # as `Outlet.share` takes them: a first job's, a night's
# The most that a first job's start plans for, so that a forecast spends little; and of what is left
_BEFORE_FORECAST, _ONE_OF_THOSE = 0.11, 0.6
_MOST_RECOUNT, _RECOUNT_SHARE = 0.18, 0.25  # its exposure, and its share of what a night may spare
_CHURN = 0.07  # of what chance gives a count: the variance of its move in a night
_MEMORY = 16  # nights, over which a count's noise averages out
_SURE, _TOGETHER, _LIKELY, _LAG = 5.5, 3.5, 3, 2  # deviations
_BEYOND_LIKELY = 0.00135  # the share of the noise
_LEAVING = np.array([5e-4, 1 / 256, 1 / 64, 1 / 16, 1 / 4, 15 / 16])  # shares of items, in a night
_UNUSUAL = 0.002  # the chance of each but the first, among items of like counts
_DRIFT = 0.75  # the least share of their rows that such items keep together, if none leaves
_WORTH = 2, 0.001  # items, and a share of all: those that are worth a second count if they leave
_RISEN = 0.8  # of an item's count. Noise seldom takes that so far above the truth.
_AWAITED_BANDS = 64


class Seen(NamedTuple):
    """Each item's released sums: of its values, and of their magnitudes."""

    sums: Array
    mass: Array
    noise: float  # a deviation
    blur: float  # the factor by which that is larger for rows beyond the job's breadth

    @banded
    def joined(self, other: "Seen") -> "Seen":
        """With another release of the same sums."""
        share = self.noise**2 / (self.noise**2 + other.noise**2)
        sums, mass = (a + share * (b - a) for a, b in zip(self[:2], other[:2], strict=True))
        return Seen(sums, mass, other.noise * math.sqrt(share), self.blur)


class Earlier(NamedTuple):
    """What a parent's `Counts` say of tonight's number of rows. A first job's are zero."""

    rows: Array
    held: Array
    noise: float  # the deviation of a usual count
    odds: Array
    stated: Array


class Counts(NamedTuple):
    """In rows."""

    rows: Array
    held: Array  # about the most that it has had since it got its line
    doubts: Array  # the deviation of each of the `rows`
    tonight: Array  # without any averaging
    noise: float  # the deviation of that
    blur: float  # as in `Seen`
    odds: Array  # that it has left all rows
    stated: Array  # whether it keeps its parent's line
    anew: Array  # whether all that earlier jobs knew of it is void
    present: Array  # false if it has just left
    settled: float  # the fewest rows for which a second count would give an item its line


class Release(NamedTuple):
    """Of the items' sums. They count rows if all entries have about that `value`."""

    kind: str
    sums: bounded.Sum
    exposure: float
    value: float = 1


Awaited = Callable[[], Awaitable[Seen]]


def usual_exposure(outlet: Outlet, job: Job) -> float:
    """For a count. A first job spends little before its forecast."""
    if job.layout.inherited:
        return outlet.share(*_SHARES[1])
    exposure, left = outlet.share(*_SHARES[0]), _BEFORE_FORECAST * outlet.usual - outlet.planned
    return min(exposure, max(_ONE_OF_THOSE * left, exposure / 10))


async def released(outlet: Outlet, job: Job, release: Release) -> Awaited:
    """Pays for the items' sums. Other releases may follow before they are awaited."""
    site, bands, (kind, sums, exposure, _) = outlet.site, job.layout.bands, release
    sent = await outlet.release(kind, sums, exposure, Route(job.split(site, bands)), True)
    blur = _blur(outlet, sums)

    async def of_band(band: int) -> Array:
        return await site.compute(await sent.part(band))

    def signed(parts: list[Array]) -> Seen:
        """The sums of negative values are left out if noise may be all that they have."""
        above, below = np.concatenate(parts).T
        noise = math.sqrt(sent.variances(0)[0, 0])
        if max(below.max(), below.sum() / math.sqrt(len(below))) < _SURE * noise:
            return Seen(above := above.copy(), above, noise, blur)
        return Seen(above - below, above + below, noise * math.sqrt(2), blur)

    async def seen() -> Seen:
        return await site.compute(signed, await site.each(range(bands), of_band, _AWAITED_BANDS))

    return seen


async def followed(
    outlet: Outlet, job: Job, first: Release, seen: Seen, old: Earlier
) -> tuple[Counts, Seen]:
    """From what the `first` release has `seen`. Also returns all that was seen in the end.

    If many items seem to have left or arrived, a night counts again with spare exposure. That does
    not read the rows again.
    """
    compute, warm = outlet.site.compute, job.layout.inherited > 0

    def in_rows(seen: Seen) -> Seen:
        rows = seen.mass if first.value == 1 else seen.mass / first.value
        return Seen(rows, rows, seen.noise / first.value, seen.blur)

    odds = await compute(_odds, own := await compute(in_rows, seen), old)
    more = min(_RECOUNT_SHARE * (outlet.most - outlet.usual), _MOST_RECOUNT)
    may_recount = warm and more > 2 * first.exposure
    settled = CLEAR * own.noise * math.sqrt(first.exposure / _MOST_RECOUNT)
    settled = max(settled, FAINT * job.layout.m * (not job.layout.small))
    known = own, old, odds, more / first.exposure, settled
    if may_recount and await compute(_needs_recount, *known):
        del own, known
        again = await released(outlet, job, first._replace(exposure=more))
        seen = await compute(seen.joined, await again())
        odds = await compute(_odds, own := await compute(in_rows, seen), old)
        outlet.usual += more
    return await compute(_counts, own, old, odds, warm, settled), seen


@banded
def idf(counts: Counts, rows: int, weighting: Weighting) -> Array:
    """No item is weighed by a count far from tonight's, or by one that noise could have made.

    An item power turns too low a count into variance. So there the floor is tonight's noise, under
    which a rise does not show, and not the lower noise of the running average.
    """
    lag = _LAG * counts.noise
    floor = counts.noise if weighting.powers[1] else counts.doubts
    near = counts.rows.clip(counts.tonight - lag, counts.tonight + lag)
    return inverse_frequency(np.maximum(near, floor).clip(0, rows), rows)


def usual_count(seen: Array, noise: float) -> float:
    """The least that a usual entry's item has, among items that are too faint to show one by one.

    That is the sum of their counts' squares over that of their counts, or 0 if noise hides either.
    """
    total, size = float(seen.sum()), len(seen)
    if total <= CLEAR * noise * math.sqrt(size):
        return 0.0
    chance = noise * noise * (_ROUNDED * size + _LIKELY * math.sqrt(2 * size))
    return max(float(np.square(seen).sum()) - chance, 0) / total


def variances(old: Array, doubts: Array | float, noise: float, usual_value: float = 1) -> Array:
    """Of tonight's true sums about a parent's."""
    least = noise * noise / _MEMORY
    return np.asarray(np.maximum(np.square(doubts), least) + _CHURN * usual_value * abs(old))


def gains(
    seen: Array,
    old: Array,
    doubts: Array | float,
    noise: float,
    usual_value: float = 1,
    *,
    of: Array | None = None,
) -> Array:
    """A Kalman filter's. They rise for an item that has clearly moved, alone or with its like.

    The `variances` are those `of` other sums, if any are given.
    """

    def sized(seen: Array, old: Array, of: Array, doubts: Array | float) -> tuple[Array, ...]:
        whole = variances(of, doubts, noise, usual_value) + noise * noise
        groups = (np.frexp(abs(old) / noise)[1].clip(-3) + 4) * (old != 0)
        return whole, np.square(seen - old) / whole, groups

    @banded
    def census(*given: Any) -> tuple[Array, Array]:
        _, squares, groups = sized(*given)
        return groups.astype(np.intp), np.minimum(squares, CLEAR**2)

    @banded
    def found(*given: Any) -> Array:
        whole, squares, groups = sized(*given)
        moves = np.where(squares > CLEAR**2, squares, means[groups])
        return np.asarray(1 - noise * noise / (whole * moves))

    groups, squares = census(*(given := (seen, old, old if of is None else of, doubts)))
    sizes = np.bincount(groups).clip(1)
    means = np.bincount(groups, squares) / sizes
    means = np.where(means > 1 + CLEAR * (np.sqrt(2 * sizes) + CLEAR) / sizes, means, 1)
    del groups, squares
    return found(*given)


def _blur(outlet: Outlet, sums: bounded.Sum) -> float:
    """A site's epsilon protects rare items by itself, so the noise that it adds does not count."""
    if outlet.count_breadth == outlet.most_breadth:
        return 1.0
    return max(sums.bound / sums.line_bound / math.sqrt(outlet.count_breadth), 1.0)


def _odds(seen: Seen, old: Earlier) -> Array:
    """That each item has left all rows. Every night multiplies them by its likelihood ratio.

    Items of like counts show together what share of them has left tonight. At even odds, an item
    loses its line, unless tonight's count shows that it has only faded.
    """
    odds, own = np.zeros(len(old.held)), old.stated & (old.held > 0)
    if not own.any():
        return odds
    before, now = np.maximum(old.rows, old.held)[own], seen.mass[own]
    spread = seen.noise**2 + variances(before, old.noise, seen.noise)
    groups = np.unique(np.frexp(before)[1], return_inverse=True)[1]
    before *= (np.bincount(groups, now) / np.bincount(groups, before)).clip(_DRIFT, 1)[groups]
    ratios = exp((before * (before / 2 - now) / spread).clip(-40, 40))
    fits = np.array([np.bincount(groups, log(1 - each + each * ratios)) for each in _LEAVING])
    weights = exp((fits - fits.max(axis=0)).clip(-200))
    weights[1:] *= _UNUSUAL
    left, stayed = np.zeros((2, len(now)))
    for share, weight in zip(_LEAVING, weights, strict=True):
        given = (old.odds[own] + share) / (1 - share) * ratios
        left += weight[groups] * given / (1 + given)
        stayed += weight[groups] / (1 + given)
    odds[own] = left / stayed
    return odds


def _needs_recount(seen: Seen, old: Earlier, odds: Array, times: float, settled: float) -> bool:
    """With so many `times` the exposure. Items that even that would not settle have no say."""
    telling = old.stated & (old.rows > CLEAR * seen.noise / math.sqrt(times))
    has_leavers = (telling & (odds > 1)).sum() > _WORTH[0] + _WORTH[1] * telling.sum()
    telling = old.stated & (old.rows > _TOGETHER * seen.noise / math.sqrt(times))  # in a group
    octaves = np.frexp(old.rows[telling])[1]
    sums = (np.ones(len(octaves)), old.rows[telling], seen.mass[telling])
    count, before, now = (np.bincount(octaves - octaves.min(initial=0), each) for each in sums)
    has_fall = (now < _DRIFT * before) & (before < CLEAR * seen.noise * count)  # of faint items
    has_fall &= (count > _WORTH[0]) & (before - now > _TOGETHER * seen.noise * np.sqrt(count))
    hidden = usual_count(seen.mass[~old.stated], seen.noise)
    is_hiding = hidden > max(settled, CLEAR * seen.noise / math.sqrt(times))
    return bool(has_leavers or has_fall.any() or is_hiding or _has_risers(seen, old))


def _has_risers(seen: Seen, old: Earlier) -> bool:
    """Whether more rare items seem to have risen, each too little to be sure of, than by chance."""
    if not len(moves := ((seen.mass - old.rows) / seen.noise)[old.rows < seen.noise]):
        return False
    moves -= np.median(moves, overwrite_input=True)  # a parent knows little of items without lines
    rises = np.count_nonzero((moves > _LIKELY) & (moves < 2 * _LIKELY))
    falls = int(np.count_nonzero(moves < -_LIKELY))  # noise alone makes as many of these
    return bool(rises - falls > CLEAR * math.sqrt(2 * max(falls, _BEYOND_LIKELY * len(moves), 1)))


def _counts(seen: Seen, old: Earlier, odds: Array, warm: bool, settled: float) -> Counts:
    """It changes the `odds`."""

    @banded
    def moved(
        now: Array, old: Earlier, own: Array, anew: Array, present: Array
    ) -> tuple[Array, ...]:
        own = np.maximum(own, anew)
        rows = (old.rows + own * (now - old.rows)) * present
        return rows, np.maximum(old.held * ~anew, _RISEN * rows).clip(0), np.sqrt(own) * noise

    now, noise, anew = seen.mass, seen.noise, (odds > 1) | (not warm)
    present = (odds <= 1) | (now > CLEAR * noise)
    rows, held, doubts = moved(now, old, gains(now, old.rows, old.noise, noise), anew, present)
    odds[anew & (odds != 0)] *= 0  # most pages of zeros have taken no memory yet
    stated = old.stated & ~anew
    return Counts(rows, held, doubts, now, noise, seen.blur, odds, stated, anew, present, settled)
