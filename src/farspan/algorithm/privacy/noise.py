"""A site's noise, and its payments for what that covers.

Noise is keyed by the site's secret and by a digest of all that decides the values under it. So a
repeat has the same bits and tells nothing new, and two different values never share a draw.
"""

import math
from dataclasses import dataclass, replace

import numpy as np
from msgspec import msgpack, structs

from farspan.algorithm import moments
from farspan.algorithm.job import Job, Source
from farspan.algorithm.privacy import sizes
from farspan.algorithm.privacy.sizes import COMPANY, Survey
from farspan.arrays import Array
from farspan.kernels.gaussian import add_gaussian
from farspan.kernels.tally import Tally
from farspan.keystream import Key, Label

LEAST_SIGMA = 1.5  # the deviation on each value of a product, over the most that one row may add
LEAST_COUNT_NOISE = 2 * LEAST_SIGMA
_MOMENTS_SHARE = 1 / 12  # of a job's usual exposure, and as much again for IDF
_TALLY_WEIGHT = 2.25  # an entry shows in a count, a sum and, under twice the noise, a square
GRAM_SHARE, CAPS_SHARE = 1 / 16, 1 / 50  # of a pass's exposure
_CHECKS_SHARE, _SHORTFALL_SHARE = 0.05, 0.002  # of a job's usual exposure; the first has the second
# A shortfall is two numbers and names no item, so its noise covers one entry. It grows with the
# paid noise once that is this many times as large.
_SHORTFALL_DILUTION = 200
_PROBES_SHARE, _MOST_FOR_PROBES = 0.15, 0.1  # of a job's usual exposure, and in all
_LOOKOUT_SHARE = 0.0005  # which the passes leave over
_SLIGHT = 1e-6  # of a field's exposure: no more than that is worth a payment
_SURE = 3  # deviations


def _normal(key: Key, shape: tuple[int, ...], first: int = 0) -> Array:
    """The key's standard normal values, from the `first` on, which is a multiple of 8."""
    values = np.zeros((math.prod(shape), 1), np.float32)
    add_gaussian(values, key.integers(values.shape, np.uint16, first // 8), np.ones(1))
    return values.reshape(shape).astype(np.float64)


def count_noise(job: Job) -> float:
    """In rows. Sums get as much times a usual value, and squares twice that times its square."""
    variance = _TALLY_WEIGHT / (job.allowance.usual * _MOMENTS_SHARE)
    return max(math.sqrt(variance), LEAST_COUNT_NOISE)


def tally_exposure(job: Job, kind: str) -> float:
    """Of the "moments", or of the counts for IDF, which are of the kind "fill"."""
    return (1 if kind == "fill" else _TALLY_WEIGHT) / count_noise(job) ** 2


def _tally_key(job: Job, survey: Survey | None, kind: str) -> Key:
    """Nights average their means, so a site whose rows stand still must draw anew too."""
    night = job.parent_version if job.layout.inherited else 0
    return job.secret.derive(kind, survey.digest if survey else "open", count_noise(job), night)


async def pay_for_tally(job: Job, source: Source, survey: Survey | None, kind: str) -> None:
    """Before `pack_tally`. An open site, which has no survey, books it as a witness."""
    await source.pay(_tally_key(job, survey, kind).derive("paid").secret, tally_exposure(job, kind))


def pack_tally(job: Job, survey: Survey, kind: str, own: Tally, span: slice, size: Array) -> bytes:
    """A private site's moments of one band."""
    key, unit = _tally_key(job, survey, kind), survey.unit or 1.0
    deviation = count_noise(job) * bool(size[0])

    def noised(field: str, values: Array, times: int = 1) -> Array:
        """Rounding hides the last bits, in which the noise's own grid would show."""
        draws = _normal(key.derive(field), values.shape, span.start)
        return np.rint(values + times * deviation * draws)

    count = noised("count", own.entries).astype(np.int64)
    total = noised("sum", own.total / unit) * unit
    squares = noised("squares", moments.squares_of(own) / unit**2, 2) * unit**2
    return moments.pack_tally(Tally(count, total, squares), size, kind == "fill", unit, deviation)


def lookout_exposure(job: Job) -> float:
    """Of each "outside" message. A night may send two."""
    return _LOOKOUT_SHARE * job.allowance.usual / 2


def price_exposure(job: Job) -> float:
    """Of the "variance" message, but for its probes."""
    return (_CHECKS_SHARE - _SHORTFALL_SHARE) * job.allowance.usual


def probes_exposure(job: Job) -> float:
    """Of those."""
    return min(_PROBES_SHARE * job.allowance.usual, _MOST_FOR_PROBES)


def _shortfall_exposure(job: Job) -> float:
    """Of each "shortfall" message. A night sends two."""
    return _SHORTFALL_SHARE * job.allowance.usual / (2 if job.layout.inherited else 1)


def shortfall_sigma(job: Job) -> float:
    """Their noise, over an entry's part."""
    return max(1 / math.sqrt(_shortfall_exposure(job)) / _SHORTFALL_DILUTION, LEAST_SIGMA)


async def shortfall_outlet(
    job: Job, source: Source, survey: Survey | None, *labels: Label
) -> "Outlet":
    """Pays for one. `labels` are what else its figure depends on."""
    key = _tally_key(job, survey, "shortfall").derive(shortfall_sigma(job), *labels)
    await source.pay(key.derive("paid").secret, _shortfall_exposure(job))
    return Outlet(key, survey is not None, shortfall_sigma(job))


def overhead(job: Job) -> float:
    """What a job spends beside its passes and their Gram matrices."""
    idf = job.model.weighting.idf * tally_exposure(job, "fill")
    checks = _CHECKS_SHARE * job.allowance.usual + probes_exposure(job)
    return tally_exposure(job, "moments") + idf + checks


def with_sketches(passes: int, grams: int = 1) -> float:
    """The exposure of passes with their caps and Gram matrices, and `grams` more, at sigma = 1."""
    return passes * (1 + CAPS_SHARE + GRAM_SHARE) + grams * GRAM_SHARE


@dataclass(frozen=True)
class Outlet:
    """The only way out for a small message's figures. `Trail.outlet` has paid for it.

    The message's fields take shares of that exposure, which add up to 1 or less.
    """

    key: Key
    private: bool
    sigma: float
    trail: "Trail | None" = None  # that paid for it

    async def afforded(self, share: float, deviation: float) -> float:
        """Pays to lower a field's `deviation` to that, or as far as the job's allowance goes."""
        assert self.trail is not None
        usual, trail = self.deviation(share), self.trail.after("more")
        wanted, spare = 1 / deviation / deviation - 1 / usual / usual, trail.most - trail.spent
        if (more := min(wanted, spare)) < _SLIGHT / usual / usual:
            return usual
        await trail.paid(trail.source, 1 / math.sqrt(more))
        return deviation if wanted <= spare else 1 / math.sqrt(more + 1 / usual / usual)

    def deviation(self, share: float) -> float:
        """Of a field's noise, over the most that one row may add to it."""
        return self.sigma / math.sqrt(share)

    def noised(self, name: str, values: Array, deviations: Array | float) -> Array:
        """A small array with noise, if the site is private."""
        draws = _normal(self.key.derive(name, values, np.asarray(deviations)), values.shape)
        noised: Array = values + draws * deviations * self.private
        return noised

    def company(self, share: float) -> float:
        """The fewest rows that a count with that share can vouch for."""
        return COMPANY + _SURE * self.deviation(share) * self.private

    def quantile(self, name: str, share: float, counts: Array, covered: float) -> float:
        """`sizes.quantile` at a noised rank, never among the top rows. Too few rows give 0."""
        rows, company = float(counts.sum()), self.company(share)
        own = replace(self, key=self.key.derive(counts, covered))
        above = own.noised(
            name,
            np.array([max((1 - covered) * rows, COMPANY + self.deviation(share))]),
            self.deviation(share),
        )
        rank = rows - max(above[0], COMPANY)
        return sizes.quantile(counts, rank / rows) if rank >= company else 0.0

    def amplitude(self, share: float, survey: Survey) -> float:
        """`Survey.usual_amplitude`, as far as it may leave."""
        return (
            self.quantile("amplitude", share, survey.amplitudes, sizes.USUAL_VALUES) or survey.unit
        )


@dataclass(frozen=True)
class Trail:
    """All that has decided a site's values so far, as a key, and what the job has spent."""

    key: Key
    private: bool
    source: Source
    booked: dict[bytes | str, float]  # all of a job's trails share it; names are kinds of message
    most: float  # that the job may spend

    @staticmethod
    def of(job: Job, source: Source, survey: Survey, recounted: float, *public: Label) -> "Trail":
        """At the start of the passes. They ignore the seed, so another seed shows nothing new."""
        settings = msgpack.encode(structs.replace(job.settings, seed=0, max_privacy_cost=None))
        key = job.secret.derive("passes", survey.digest, settings, job.model.k, *public)
        booked: dict[bytes | str, float] = {
            "variance": price_exposure(job),
            "probes": probes_exposure(job),
        }
        booked["moments"] = overhead(job) - sum(booked.values()) + recounted
        return Trail(key, job.policy != "open", source, booked, job.allowance.most)

    @property
    def spent(self) -> float:
        """With what is kept for the price."""
        return math.fsum(self.booked.values())

    def after(self, *labels: Label) -> "Trail":
        """With more that the values depend on."""
        return replace(self, key=self.key.derive(*labels))

    async def paid(self, source: Source, sigma: float) -> "Trail":
        """With a pass at that noise. Open sites book it too, as witnesses."""
        key, exposure = self.key.derive("sigma", sigma), 1 / (sigma * sigma)
        await source.pay(digest := key.derive("paid").secret, exposure)
        self.booked[digest] = exposure
        return replace(self, key=key)

    async def outlet(self, kind: str, exposure: float, *labels: Label) -> Outlet:
        """Pays for a small message. `labels` are what else its figures depend on."""
        sigma = max(1 / math.sqrt(exposure), LEAST_SIGMA)
        paid = await self.after(kind, *labels).paid(self.source, sigma)
        self.booked.pop(kind, None)
        return Outlet(paid.key, self.private, sigma, paid)
