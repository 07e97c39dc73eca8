"""How large a site's rows are. Bounds are quantiles on a ladder, which one row seldom moves."""

from collections.abc import Awaitable, Callable
from functools import partial
from typing import NamedTuple

import numpy as np

from farspan.algorithm.job import Shard
from farspan.arrays import Array, reciprocal
from farspan.codec.exact import pack
from farspan.dataflow.blocks import Deferred
from farspan.dataflow.messages import note
from farspan.dataflow.parts import Parts, total
from farspan.dataflow.site import Site
from farspan.kernels.lengths import measure

_STEPS, _OCTAVES = 8, 512  # of the ladder: in each octave, and in all
RUNGS = _STEPS * _OCTAVES
_ROOTS = np.cumprod(np.r_[0.5, np.full(_STEPS - 1, np.sqrt(np.sqrt(np.sqrt(2.0))))])

_USUAL_VALUES = 0.99  # the quantile of the rows' amplitudes that the moments' noise covers
_MOST_AMPLITUDE = 2  # times that; a row above it is scaled down


def rung(size: Array | float) -> Array:
    """The lowest rung of the ladder that is at least as high as each positive size."""
    fraction, exponent = np.frexp(size)
    rungs: Array = _STEPS * exponent + np.searchsorted(_ROOTS, fraction) + RUNGS // 2
    return rungs.clip(0, RUNGS - 1)


def height(rungs: Array | int) -> Array:
    """The size that each rung stands for."""
    exponent, step = np.divmod(np.subtract(rungs, RUNGS // 2), _STEPS)
    sizes: Array = np.ldexp(_ROOTS[step], exponent.astype(np.int32))
    return sizes


def histogram(sizes: Array) -> Array:
    """How many of the positive sizes each rung has."""
    return np.bincount(rung(sizes[sizes > 0]), minlength=RUNGS)


def quantile(counts: Array, share: float) -> float:
    """The lowest rung's height that covers a share of a histogram, or 0 if that is empty."""
    below = np.cumsum(counts)
    return float(height(int(np.searchsorted(below, share * below[-1])))) if below[-1] else 0.0


def weights(sizes: Array, most: float) -> Array:
    """The factors that bring all sizes down to `most` or less."""
    factors: Array = np.divide(most, sizes, out=np.ones_like(sizes), where=sizes > most)
    return factors


def row_lengths(a: Array) -> Array:
    """The float64 length of each row."""
    lengths: Array = np.sqrt(np.square(a).sum(axis=1, dtype=np.float64))
    return lengths


class RowSizes(NamedTuple):
    """For each row of a shard, as the products see it."""

    lengths: Array
    entries: Array
    factors: Array  # by which its values were scaled down
    checksums: Array

    @property
    def amplitudes(self) -> Array:
        """The root mean square of each row's entries."""
        amplitudes: Array = self.lengths * reciprocal(np.sqrt(self.entries.astype(np.float64)))
        return amplitudes

    @staticmethod
    def of(indptr: Array, indices: Array, values: Array, factors: Array | None) -> "RowSizes":
        """Those of CSR rows."""
        squares, checksums = measure(indptr, indices, values)
        factors = np.ones(len(squares)) if factors is None else factors
        return RowSizes(np.sqrt(squares), np.diff(indptr), factors, checksums)


def checksum(own: RowSizes, scores: Array) -> Array:
    """One number that follows a shard's scores, also if they only change their signs or order."""
    by_row = (scores * np.arange(1, 1 + scores.shape[1], dtype="f4")).sum(axis=1, dtype=np.float64)
    summed: Array = (by_row * (1 + own.checksums / 2.0**64)).sum(keepdims=True)
    return summed


def bounded(rows: Shard, most_amplitude: float | None) -> tuple[Shard, Array | None]:
    """The rows with none above that amplitude, and their factors."""
    if most_amplitude is None:
        return rows, None
    factors = weights(RowSizes.of(*rows[1:], None).amplitudes, most_amplitude)
    return rows._replace(values=rows.values * np.repeat(factors, np.diff(rows.indptr))), factors


class Survey(NamedTuple):
    """Histograms of a site's `RowSizes`, and a digest of its rows."""

    amplitudes: Array
    lengths: Array
    entries: Array
    digest: Array

    @property
    def usual_amplitude(self) -> float:
        """What the moments' noise must cover."""
        return quantile(self.amplitudes, _USUAL_VALUES)

    @property
    def amplitude_bound(self) -> float | None:
        """What to scale rows down to, if any need it. No noise that fits the others hides them."""
        most = _MOST_AMPLITUDE * self.usual_amplitude
        return most if quantile(self.amplitudes, 1) > most else None


def over_shards(
    site: Site, name: str, sizes: Parts, *blocks: Callable[[int], Awaitable[Deferred]]
) -> Callable[[Callable[..., Array]], Callable[[], Awaitable[Array]]]:
    """Makes the site's sum of `term(a shard's RowSizes, its part of each block)`."""

    def summed(term: Callable[..., Array]) -> Callable[[], Awaitable[Array]]:
        async def fetch(shard: int) -> Deferred:
            own, parts = RowSizes(*await sizes(shard)), [await part(shard) for part in blocks]
            return lambda: term(own, *(make() for make in parts))

        return total(site, name, sizes.units, fetch)

    return summed


async def survey(site: Site, number: int, sizes: Parts) -> Survey:
    """The job's survey of that number. It does not depend on how the rows are sharded."""
    sums = over_shards(site, f"survey {number}", sizes)(_surveyed)
    message = await note(site, "survey", number, partial(_packed, sums))
    (numbers,) = message.arrays(("f8", 3 * RUNGS + 4))
    return Survey(*np.split(numbers, [RUNGS, 2 * RUNGS, 3 * RUNGS]))


def _surveyed(sizes: RowSizes) -> Array:
    digest = sizes.checksums.view(np.uint16).reshape(-1, 4).sum(axis=0, dtype=np.int64)
    counts = map(histogram, (sizes.amplitudes, sizes.lengths, sizes.entries))
    return np.concatenate([*counts, digest])


async def _packed(sums: Callable[[], Awaitable[Array]]) -> bytes:
    return pack(await sums())
