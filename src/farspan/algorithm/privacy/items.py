"""What a private job knows of each item before its passes: released sums, and its parent's.

A night's sums are far noisier than a first job's. So it keeps its parent's figures, and moves each
as far as tonight's bear out.
"""

import math
from collections.abc import Awaitable, Callable
from functools import partial
from typing import NamedTuple

import numpy as np

from farspan.algorithm.job import Job, Source
from farspan.algorithm.parent import read_parent
from farspan.algorithm.privacy import bounded, shrink, state
from farspan.algorithm.privacy.release import Outlet, Route
from farspan.algorithm.privacy.survey import Survey
from farspan.arrays import Array, exp, reciprocal
from farspan.dataflow.parts import Parts
from farspan.dataflow.site import Arrays, Site
from farspan.weighting import inverse_frequency

_SHARES = (0.06, math.inf), (0.25, 0.02)  # as `Outlet.share` takes them: a first job's, a night's
_IDF_SHARE = 0.06
CHURN = 0.07  # of what chance gives a figure: the variance of its move in a night
_MEMORY = 16  # nights, over which a figure's noise averages out
_MOST_RECOUNT, _RECOUNT_SHARE = 0.18, 0.25  # its exposure, and its share of what a night may spare
_SURE, _FALLEN, _EMPTY = 5.5, 4, 3  # deviations: of one item among all, of a fall, and of no rows
_COUNTABLE = 1.5  # deviations. The fall of a smaller mass is mostly noise.
_RISEN = 0.8  # of an item's mass. Noise seldom takes that so far above the truth.
_OFF_CENTRE = 0.7  # the mean's share of the rows' squares, from which its columns are centred
_AWAITED_BANDS = 64

Sums = Callable[[str, tuple[float, float]], bounded.Sum]
"""`bounded.item_sums` of the site's rows, given a name and the bounds."""


class Items(NamedTuple):
    """In the rows' own units. An item's mass is the sum of the magnitudes of its values."""

    mean: Array
    mass: Array
    noise: float  # the deviation of tonight's sums
    doubts: Array  # the deviation of each mass
    news: Array  # how far each mass has risen
    learned: Array  # the mass from which an item's line was learned
    left: Array  # the share of that which it still has, if it has lost most, and else 1
    stated: Array  # whether the parent has kept its line
    full: Array  # the items whose means dwarf all else. Their masses are about those.
    surge: float  # the most that the masses' sure rises may add to one direction's squares
    recounted: float  # the exposure of a second count


class _Seen(NamedTuple):
    """Released sums."""

    sums: Array
    mass: Array
    noise: float

    def joined(self, other: "_Seen") -> "_Seen":
        share = self.noise**2 / (self.noise**2 + other.noise**2)
        sums, mass = (a + share * (b - a) for a, b in zip(self[:2], other[:2], strict=True))
        return _Seen(sums, mass, other.noise * math.sqrt(share))


async def _seen(
    outlet: Outlet, job: Job, kind: str, sums: bounded.Sum, exposure: float, centred: bool = False
) -> _Seen:
    site, bands = outlet.site, job.layout.bands
    released = await outlet.release(kind, sums, exposure, Route(job.split(site, bands)), True)

    async def of_band(band: int) -> Array:
        return await site.compute(await released.part(band))

    def signed(parts: list[Array]) -> _Seen:
        """The sums of negative values are left out if noise may be all that they have.

        Columns that have been `centred` surely have some.
        """
        above, below = np.concatenate(parts).T
        noise = math.sqrt(released.variances(0)[0, 0])
        if not centred and max(below.max(), below.sum() / math.sqrt(len(below))) < _SURE * noise:
            return _Seen(above, above, noise)
        return _Seen(above - below, above + below, noise * math.sqrt(2))

    return await site.compute(signed, await site.each(range(bands), of_band, _AWAITED_BANDS))


def _gains(seen: Array, old: Array, noise: float, usual_value: float, warm: bool) -> Array:
    """Items that had like sums show together how far theirs have moved."""
    known = warm * (noise * noise / _MEMORY + CHURN * usual_value * abs(old))
    groups = np.frexp(abs(old) / noise)[1].clip(-3, shrink.GROUPS - 5) + 4
    moved = shrink.shares(np.square(seen - old) / (known + noise * noise), groups * (old != 0))
    return shrink.gains(moved, known, noise * noise)


async def of_parent(site: Site, job: Job, source: Source, rows: int) -> list[Array]:
    """All items' mean, and `state.masses` for so many rows. A first job's are zero."""
    if not job.layout.inherited:
        return [np.zeros(job.columns)] * 3 + [np.zeros(job.columns, bool)]

    async def of_strip(strip: int) -> Arrays:
        old = await read_parent(site, job.layout, source, strip)
        return [old.mean, *await site.compute(state.masses, old, solution)]

    solution, strips = await source.parent_solution(), job.layout.strips
    each = Parts(site, "parent's masses", job.split(site, strips).holders, of_strip)
    mean, mass, learned, stated = map(
        np.concatenate, zip(*await site.each(range(strips), each), strict=True)
    )
    # New rows may lack the old items, so a line was learned from no more rows than it had.
    return [mean, mass * np.float64(rows), learned * np.float64(min(rows, solution.rows)), stated]


def offsets(outlet: Outlet, mean: Array, survey: Survey) -> Array:
    """Zeros, but for the means of any columns that make up most of every row, such as years."""
    square, length = np.square(mean, dtype=np.float64).sum(), outlet.entries / outlet.rows
    full = (4 * length * np.square(mean) > square) & (square > _OFF_CENTRE * survey.mean_square)
    return bounded.on_grid(np.where(full, mean, 0).astype("f8"), bounded.grid(survey.row_bound))


def _have_gone(seen: _Seen, old: Array) -> bool:
    """Whether one item has surely lost nearly all its rows, or more seem to than have doubled."""
    moves = (seen.mass - old) / seen.noise
    far = (abs(seen.mass - old) > 0.75 * old) & (old > _COUNTABLE * seen.noise)
    falls, rises = (np.count_nonzero((sign * moves > _EMPTY) & far) for sign in (-1, 1))
    return bool((moves[far] < -_SURE).any() or falls - rises > _EMPTY * math.sqrt(2 * rises + 1))


async def counted(
    outlet: Outlet, job: Job, survey: Survey, sums: Sums, old: list[Array], offsets: Array
) -> Items:
    """From `sums` of the rows less the `offsets`, which the `survey` is of too.

    `old` is as by `of_parent`. If some items have lost nearly all of theirs, a night
    counts again with spare exposure.
    """
    warm, more = job.layout.inherited > 0, 0.0
    own = sums(f"moments {outlet.planned}", (survey.row_bound, survey.value_bound))
    count = partial(_seen, outlet, job, "moments", own, centred=bool(offsets.any()))
    seen = await count(exposure := outlet.share(*_SHARES[warm]))
    most = min(_RECOUNT_SHARE * (outlet.most - outlet.usual), _MOST_RECOUNT)
    if most > 2 * exposure and await outlet.site.compute(_have_gone, seen, old[1]):
        seen = seen.joined(await count(more := most))
    return await outlet.site.compute(_items, outlet, job, survey, seen, old, offsets, more)


def _items(
    outlet: Outlet,
    job: Job,
    survey: Survey,
    seen: _Seen,
    old: list[Array],
    offsets: Array,
    recounted: float,
) -> Items:
    (old_mean, old_mass, learned, stated), warm = old, job.layout.inherited > 0
    old_sums = (old_mean - offsets) * outlet.rows * warm
    gains = partial(_gains, noise=seen.noise, usual_value=survey.usual_value, warm=warm)
    sums = old_sums + gains(seen.sums, old_sums) * (seen.sums - old_sums)
    gain = gains(seen.mass, old_mass) if warm else np.ones(job.columns)
    mass, doubts = old_mass + gain * (seen.mass - old_mass), np.sqrt(gain) * seen.noise
    fallen = learned - mass > np.maximum(_FALLEN * doubts, learned / 2)
    left = np.where(
        fallen & (learned > 0), mass * (mass > _EMPTY * doubts) * reciprocal(learned), 1
    )
    mean = (sums * (left > 0) / outlet.rows).clip(-survey.row_bound, survey.row_bound) + offsets
    mean *= job.settings.centre
    learned = np.maximum(learned * left, _RISEN * mass).clip(0)
    news = (mass - old_mass).clip(0)
    sure = news * (news > old_mass / 4) * (news > seen.noise)
    surge = float(np.square(sure).sum() * survey.value_bound / (sure.max() or 1))
    rest = learned, left, stated, np.flatnonzero(offsets), surge, recounted
    return Items(mean, mass * (left > 0), seen.noise, doubts, news, *rest)


async def idf(
    outlet: Outlet,
    job: Job,
    length: float,
    sums: Sums,
    of_parent: Callable[[], Awaitable[Array | None]],
) -> Array:
    """From `sums` of ones. A row with more entries than the square of `length` counts for less."""
    n, exposure = outlet.rows, _IDF_SHARE * outlet.usual
    counts, _, noise = await _seen(outlet, job, "fill", sums("fill", (length, 1)), exposure)
    old = await of_parent() if job.layout.inherited else None

    def weights() -> Array:
        if old is None:
            return inverse_frequency(counts.clip(min(noise, n), n), n)
        known = (1 + n) * exp(1 - np.nan_to_num(old.astype(np.float64)).clip(1, 64)) - 1
        least, known = max(known.min(), 1), np.pad(known.clip(0), (0, len(counts) - len(known)))
        blended = known + _gains(counts, known, noise, 1, True) * (counts - known)
        return inverse_frequency(blended.clip(min(least, n), n), n)

    return await outlet.site.compute(weights)
