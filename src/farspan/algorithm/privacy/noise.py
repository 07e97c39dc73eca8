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
from farspan.algorithm.privacy.sizes import Survey
from farspan.arrays import Array
from farspan.kernels.gaussian import add_gaussian
from farspan.kernels.tally import Tally
from farspan.keystream import Key, Label

LEAST_SIGMA = 1.5  # the deviation on each value of a product, over the most that one row may add
_MOMENTS_SHARE = 1 / 12  # of a job's usual exposure, and as much again for IDF
_TALLY_WEIGHT = 2.25  # an entry shows in a count, a sum and, under twice the noise, a square


def _normal(key: Key, shape: tuple[int, ...], first: int = 0) -> Array:
    """The key's standard normal values, from the `first` on, which is a multiple of 8."""
    values = np.zeros((math.prod(shape), 1), np.float32)
    add_gaussian(values, key.integers(values.shape, np.uint16, first // 8), np.ones(1))
    return values.reshape(shape).astype(np.float64)


def count_noise(job: Job) -> float:
    """In rows. Sums get as much times a usual value, and squares twice that times its square."""
    variance = _TALLY_WEIGHT / (job.allowance.usual * _MOMENTS_SHARE)
    return max(math.sqrt(variance), 2 * LEAST_SIGMA)


def tally_exposure(job: Job, kind: str) -> float:
    """Of the "moments", or of the counts for IDF, which are of the kind "fill"."""
    return (1 if kind == "fill" else _TALLY_WEIGHT) / count_noise(job) ** 2


def _tally_key(job: Job, survey: Survey, kind: str) -> Key:
    """Nights average their means, so a site whose rows stand still must draw anew too."""
    night = job.parent_version if job.layout.inherited else 0
    return job.secret.derive(kind, survey.digest, count_noise(job), night)


async def pay_for_tally(job: Job, source: Source, survey: Survey, kind: str) -> None:
    """Before `pack_tally`."""
    await source.pay(_tally_key(job, survey, kind).derive("paid").secret, tally_exposure(job, kind))


def pack_tally(job: Job, survey: Survey, kind: str, own: Tally, span: slice, size: Array) -> bytes:
    """A private site's moments of one band."""
    key, value = _tally_key(job, survey, kind), survey.usual_amplitude or 1.0
    deviation = count_noise(job) * bool(size[0])

    def noised(field: str, values: Array, times: int = 1) -> Array:
        """Rounding hides the last bits, in which the noise's own grid would show."""
        draws = _normal(key.derive(field), values.shape, span.start)
        return np.rint(values + times * deviation * draws)

    unit = float(np.ldexp(1.0, np.frexp(value)[1]))
    unit /= 1 + (unit == 2 * value)
    count = noised("count", own.entries).astype(np.int64)
    total = noised("sum", own.total / unit) * unit
    squares = noised("squares", moments.squares_of(own) / unit**2, 2) * unit**2
    return moments.pack_tally(Tally(count, total, squares), size, kind == "fill", unit, deviation)


@dataclass(frozen=True)
class Trail:
    """All that has decided a site's values so far, as a key, and what the job has spent."""

    key: Key
    private: bool
    spent: float

    @staticmethod
    def of(job: Job, survey: Survey, *public: Label) -> "Trail":
        """At the start of the passes. They ignore the seed, so another seed shows nothing new."""
        settings = msgpack.encode(structs.replace(job.settings, seed=0, max_privacy_cost=None))
        key = job.secret.derive("passes", survey.digest, settings, job.model.k, *public)
        spent = tally_exposure(job, "moments")
        spent += tally_exposure(job, "fill") * job.model.weighting.idf
        return Trail(key, job.policy != "open", spent)

    def after(self, *labels: Label) -> "Trail":
        """With more that the values depend on."""
        return replace(self, key=self.key.derive(*labels))

    async def paid(self, source: Source, sigma: float) -> "Trail":
        """With a pass at that noise. Open sites book it too, as witnesses."""
        key, exposure = self.key.derive("sigma", sigma), 1 / (sigma * sigma)
        await source.pay(key.derive("paid").secret, exposure)
        return Trail(key, self.private, self.spent + exposure)

    def noised(self, name: str, values: Array, deviations: Array | float) -> Array:
        """A small array with noise, if the site is private."""
        draws = _normal(self.key.derive(name, values, np.asarray(deviations)), values.shape)
        noised: Array = values + draws * deviations * self.private
        return noised
