"""What a private job knows of each item's values before its passes: its mean and its mass.

An item's *mass* is the sum of the magnitudes of its values. Both are running averages, as in
`counts`. Where all values are alike, the masses count the rows too, which saves a release.
"""

import math
from typing import Any, NamedTuple

import numpy as np

from farspan.algorithm.job import Job
from farspan.algorithm.matrix import Matrix
from farspan.algorithm.privacy import bounded, counts
from farspan.algorithm.privacy.counts import CLEAR, Awaited, Counts, Earlier, Release, Seen
from farspan.algorithm.privacy.release import Outlet
from farspan.algorithm.privacy.survey import Survey, sizes_of
from farspan.arrays import Array
from farspan.banding import banded
from farspan.concurrency import both
from farspan.dataflow.blocks import mapped

_CUT_SHARES = 0.002, 0.03
_BESIDE_COUNTS = 0.5  # of a count's exposure, for a night's masses if they decide nothing
_NEARLY_ALL = 0.975  # of the entries. A version states their shares about that closely.
_LENGTH_WEIGHT = 0.25  # beside a row's largest cut, which needs the finer measurement


class Known(NamedTuple):
    """What a parent's `Items` say of tonight's number of rows. A first job's are zero."""

    mean: Array
    mass: Array
    noise: Array  # the deviation of a usual mass
    held: Array  # as a mass, if the parent has kept no counts
    counts: Earlier
    is_counted: Array  # whether those have the item's rows

    def times(self, units: Array) -> "Known":
        """With each item's figures multiplied by its unit."""
        if (units == 1).all():
            return self
        own = (name for name in self._fields[:4] if getattr(self, name).any())
        return self._replace(**{name: getattr(self, name) * units for name in own})

    def once_counted(self) -> "Known":
        """Without what only tonight's count needs."""
        none = np.broadcast_to(0.0, len(self.mean))
        return self._replace(
            held=none, counts=self.counts._replace(rows=none, held=none, odds=none)
        )

    def in_rows(self, value: float) -> Earlier:
        """An item without a count has its mass to go by, as if all entries had that `value`."""

        @banded
        def either(is_counted: Array, count: Array, mass: Array) -> Array:
            return np.where(is_counted, count, mass / value)

        def chosen(count: Array, mass: Array) -> Array:
            differs = ~self.is_counted & ((mass != 0) | (count != 0))
            return either(self.is_counted, count, mass) if differs.any() else count

        return self.counts._replace(
            rows=chosen(self.counts.rows, self.mass),
            held=chosen(self.counts.held, self.held),
            noise=self.counts.noise or float(np.median(self.noise)) / value,
        )


class Items(NamedTuple):
    """In the rows' own units. Errors are those of the mean times the rows."""

    mean: Array
    mass: Array
    doubts: Array  # the deviation of each mass
    rise: Array  # of tonight's mass over the parent's, with the sign of the mean's move
    rise_noise: Array  # the deviation of that on an ordinary night; both are 0 in a first job
    noise: float  # the deviation of tonight's sums
    error: float  # the deviation of any one item's sum, with the most bias that it may have
    noise_square: float  # the expected square of the noise on all of the mean
    most_error: float  # the most that the length of its whole error may be
    counts: Counts


class Counting(NamedTuple):
    """The rows as they are counted: with each item's values times its unit, which is 1 or less."""

    matrix: Matrix
    survey: Survey  # of those values
    units: Array
    row_bound: float  # of the rows whose mean is wanted
    is_plain: bool = False  # whether no centre or row's factor has changed the values


class _Moved(NamedTuple):
    gains: Array
    of_mean: Array  # the gains of the sums
    old_sums: Array
    sums: Array


async def measured(
    outlet: Outlet, job: Job, rows: Counting, old: Known, share: float, counted: Counts | None
) -> Items:
    """With that `share` of the usual exposure, or else with an ordinary one.

    Unless the items are `counted` already, their masses or a release of ones counts them.
    """
    warm, survey, compute = job.layout.inherited > 0, rows.survey, outlet.site.compute
    name, usual = f"moments {outlet.planned}", counts.usual_exposure(outlet, job)
    may_count = not counted and survey.is_even and rows.is_plain
    exposure = share * outlet.usual or usual * (_BESIDE_COUNTS if warm and not may_count else 1)
    bounds = survey.row_bound, survey.value_bound
    length = max(survey.row_bound / survey.usual_value, math.sqrt(outlet.breadth))

    async def filling(ones: bounded.Sum) -> tuple[Release, Awaited]:
        own = Release("fill", ones, counts.usual_exposure(outlet, job))
        return own, await counts.released(outlet, job, own)

    if counted or may_count:
        sums, ones = bounded.item_sums(rows.matrix, name, bounds), None
    else:
        sums, ones = bounded.sums_and_counts(rows.matrix, name, bounds, length)
    release = Release("moments", sums, exposure, survey.usual_value)
    values = await counts.released(outlet, job, release)
    fill = await filling(ones) if ones else None
    seen, cut = await both(values(), _cut(outlet, name, rows, _CUT_SHARES[warm] * outlet.usual))
    old = await compute(_in_units, old, rows.units, seen.sums is seen.mass)
    if may_count and not _has_all_entries(outlet, seen, survey.usual_value):
        fill = await filling(bounded.sums_and_counts(rows.matrix, f"{name} 2", bounds, length)[1])
    if fill:
        earlier = await compute(old.in_rows, survey.value_bound)
        counted = (await counts.followed(outlet, job, fill[0], await fill[1](), earlier))[0]
        del earlier
    elif not counted:
        earlier = await compute(old.in_rows, survey.usual_value)
        counted, seen = await counts.followed(outlet, job, release, seen, earlier)
        del earlier
    return await compute(_items, outlet, job, rows, seen, old, counted, cut)


def _in_units(old: Known, units: Array, are_positive: bool) -> Known:
    """If no value is negative, a negative mean is noise."""

    @banded
    def masses(old: Known) -> Array:
        return np.where(old.counts.stated | (old.mean >= 0), old.mass, -abs(old.mass))

    old = old.times(units)
    return old._replace(mass=masses(old)) if are_positive and not (old.mean >= 0).all() else old


def _has_all_entries(outlet: Outlet, seen: Seen, value: float) -> bool:
    """Whether masses count them, as they do not if some values are far under the usual one."""
    most = seen.mass.sum() + CLEAR * seen.noise * math.sqrt(len(seen.mass))
    return bool(most > _NEARLY_ALL * outlet.entries * value)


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


def _items(
    outlet: Outlet, job: Job, rows: Counting, seen: Seen, old: Known, counted: Counts, cut: Array
) -> Items:
    warm, noise, value = job.layout.inherited > 0, seen.noise, rows.survey.usual_value

    def moved(seen: Seen, old: Known, counted: Counts, gains: Array, of_mean: Array) -> _Moved:
        gains, old_sums = np.maximum(gains, counted.anew), old.mean * outlet.rows
        of_mean = np.maximum(gains * warm, of_mean)
        sums = (old_sums + of_mean * (seen.sums - old_sums)) * counted.present
        return _Moved(gains, of_mean * counted.present, old_sums, sums)

    @banded
    def lags(units: Array, seen: Seen, *given: Any) -> Array:
        return np.asarray(abs((moved(seen, *given).sums - seen.sums) / units))

    @banded
    def mean_noises(units: Array, *given: Any) -> Array:
        return np.asarray(np.square(moved(*given).of_mean * (noise / units)))

    @banded
    def vectors(units: Array, seen: Seen, old: Known, counted: Counts, *rest: Array) -> Any:
        gains, _, old_sums, sums = moved(seen, old, counted, *rest)
        mean = (sums / outlet.rows / units).clip(-rows.row_bound, rows.row_bound)
        mass = (old.mass + gains * (seen.mass - old.mass)) * counted.present
        found = mean * job.settings.centre, mass / units, np.sqrt(gains) * (noise / units)
        if not warm:
            return found
        rise = np.copysign((seen.mass - old.mass).clip(0), seen.sums - old_sums) / units
        variances = counts.variances(old.mass, old.noise, noise, value)
        return *found, rise, np.sqrt(variances + noise * noise) / units

    of_mean = counts.gains(seen.sums, old.mean * outlet.rows, old.noise, noise, value, of=old.mass)
    gains = counts.gains(seen.mass, old.mass, old.noise, noise, value)
    given, worst = (rows.units, seen, old, counted, gains, of_mean), float(noise / rows.units.min())
    length = math.sqrt(np.square(noise / rows.units).sum()) + CLEAR * worst
    most_lag = (own := lags(*given)).max()
    length += math.sqrt(np.square(own, out=own).sum())
    del own
    noise_square = float(mean_noises(*given).sum())
    mean, mass, doubts, *rises = vectors(*given)
    rise, rise_noise = rises or [np.broadcast_to(0.0, len(mean))] * 2
    return Items(
        mean=mean,
        mass=mass,
        doubts=doubts,
        rise=rise,
        rise_noise=rise_noise,
        noise=worst,
        error=math.hypot(worst, most_lag + cut[0, 0], cut[1, 0]),
        noise_square=noise_square,
        most_error=length + cut[0, 1] + CLEAR * cut[1, 1],
        counts=counted,
    )
