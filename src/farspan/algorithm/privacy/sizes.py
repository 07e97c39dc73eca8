"""How large a site's rows are. Bounds are quantiles on a ladder, which one row seldom moves."""

import hashlib
import math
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
from farspan.kernels.lengths import squared_lengths

_STEPS, _OCTAVES = 8, 512  # of the ladder: in each octave, and in all
RUNGS = _STEPS * _OCTAVES
_ROOTS = np.cumprod(np.r_[0.5, np.full(_STEPS - 1, np.sqrt(np.sqrt(np.sqrt(2.0))))])

_USUAL_VALUES = 0.99  # the quantile of the rows' amplitudes that the moments' noise covers
_MOST_AMPLITUDE = 2  # times that; a row above it is scaled down
_LONG = 0.99
_UNKNOWN_SCORES = 2  # times less noise hides a row whose scores must be guessed with its items
DIGEST_WORDS = 16
_TAIL_OCTAVES = 24  # of squared scores, from 1 up
_TAIL_SHARE, _TAIL_ROWS = 0.3, 8  # of a direction's variance, and the fewest rows that may hold it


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


def rounded_up(sizes: Array) -> Array:
    """To the ladder, but zero stays zero."""
    return np.where(sizes > 0, height(rung(sizes)), 0)


def histogram(sizes: Array) -> Array:
    """How many of the positive sizes each rung has."""
    return np.bincount(rung(sizes[sizes > 0]), minlength=RUNGS)


def quantile(counts: Array, share: float) -> float:
    """The lowest rung's height that covers a share of a histogram, or 0 if that is empty."""
    below = np.cumsum(counts)
    return float(height(int(np.searchsorted(below, share * below[-1])))) if below[-1] else 0.0


def octaves(squares: Array) -> Array:
    """For each column of a shard's squared scores, how many lie in each octave."""
    flat, width = squares.ravel(), squares.shape[1]
    large = np.flatnonzero(flat >= 2)
    places = large % width * _TAIL_OCTAVES + np.frexp(flat[large])[1].clip(0, _TAIL_OCTAVES - 1)
    counts = np.bincount(places, minlength=width * _TAIL_OCTAVES).reshape(width, -1)
    counts[:, 0] = len(flat) // width - counts.sum(axis=1)
    return counts


def tails(counts: Array) -> Array:
    """From `octaves`: the score that is needed to cover most of each direction's variance."""
    tops = np.ldexp(1.0, np.arange(_TAIL_OCTAVES))
    above, held = (np.cumsum(a[:, ::-1], axis=1)[:, ::-1] for a in (counts, counts * tops))
    enough = (above >= _TAIL_ROWS) & (held >= _TAIL_SHARE * held[:, :1])
    scores: Array = np.sqrt(np.ldexp(1.0, enough.sum(axis=1)))
    return scores


def digest(*arrays: Array) -> Array:
    """SHA-256, as words that can be added up over shards or strips."""
    hashed = hashlib.sha256()
    for array in arrays:
        hashed.update(f"{array.dtype} {array.shape}".encode())
        hashed.update(np.ascontiguousarray(array).data)
    return np.frombuffer(hashed.digest(), np.uint16).astype(np.int64)


def _shortest(values: Array) -> Array:
    """One form for equal values, however they are held."""
    if values.strides == (0,) or (values == values[:1]).all():
        return values[:1].astype(np.float64)
    with np.errstate(over="ignore"):
        short = values.astype(np.float32, copy=False)
    return short if np.array_equal(short, values) else values.astype(np.float64, copy=False)


def weights(sizes: Array, most: float) -> Array:
    """The factors that bring all sizes down to `most` or less."""
    factors: Array = np.divide(most, sizes, out=np.ones_like(sizes), where=sizes > most)
    return factors


def row_lengths(a: Array) -> Array:
    """The float64 length of each row."""
    lengths: Array = np.sqrt(np.einsum("ij,ij->i", a, a), dtype=np.float64)
    return lengths


class RowSizes(NamedTuple):
    """For each row of a shard, as the products see it."""

    lengths: Array
    entries: Array
    factors: Array  # by which its values were scaled down
    digest: Array  # of the whole shard

    @property
    def amplitudes(self) -> Array:
        """The root mean square of each row's entries."""
        amplitudes: Array = self.lengths * reciprocal(np.sqrt(self.entries.astype(np.float64)))
        return amplitudes

    def of_rows(self, span: slice) -> "RowSizes":
        """Those of some rows."""
        return RowSizes(self.lengths[span], self.entries[span], self.factors[span], self.digest)

    @staticmethod
    def of(indptr: Array, indices: Array, values: Array, factors: Array | None) -> "RowSizes":
        """Those of CSR rows."""
        lengths = np.sqrt(squared_lengths(indptr, values))
        factors = np.ones(len(lengths)) if factors is None else factors
        entries = np.diff(indptr).astype(np.int64)
        fields = entries, indices.astype(np.int32, copy=False), _shortest(values), factors
        return RowSizes(lengths, entries, factors, digest(*fields))


def bounded(rows: Shard, most_amplitude: float | None) -> tuple[Shard, Array | None]:
    """The rows with none above that amplitude, and their factors."""
    if most_amplitude is None:
        return rows, None
    entries = np.diff(rows.indptr)
    amplitudes = np.sqrt(squared_lengths(rows.indptr, rows.values) / entries.clip(1))
    factors = weights(amplitudes, most_amplitude)
    return rows._replace(values=rows.values * np.repeat(factors, entries)), factors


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
    def uncapped_amplitude(self) -> float:
        """What the noise must cover where rows have no caps, if it follows their mean scores.

        A long row's scores on new directions are as far above those as its length is. Nights of
        Gram matrices would add up to that row.
        """
        squares = self.lengths @ np.square(height(np.arange(RUNGS))) / max(self.lengths.sum(), 1)
        longest = quantile(self.lengths, 1) / (math.sqrt(squares) or 1)
        return max(self.usual_amplitude, quantile(self.amplitudes, 1) * longest / _UNKNOWN_SCORES)

    @property
    def amplitude_bound(self) -> float | None:
        """What to scale rows down to, if any need it. No noise that fits the others hides them."""
        most = _MOST_AMPLITUDE * self.usual_amplitude
        return most if quantile(self.amplitudes, 1) > most else None


class Guard(NamedTuple):
    """What a site knows about its own rows, as the products see them, in a private job."""

    sizes: Parts  # each shard's `RowSizes`
    survey: Survey
    idle: Callable[[], object] = lambda: None  # starts work that can fill a wait for the links

    @property
    def long(self) -> float:
        """The entries in a row, above which more count as more exposure."""
        return quantile(self.survey.entries, _LONG) or 1


async def survey(site: Site, number: int, sizes: Parts) -> Survey:
    """The job's survey of that number."""

    async def term(shard: int) -> Deferred:
        return partial(_surveyed, RowSizes(*await sizes(shard)))

    sums = total(site, f"survey {number}", sizes.units, term)
    message = await note(site, "survey", number, partial(_packed, sums))
    (numbers,) = message.arrays(("f8", 3 * RUNGS + DIGEST_WORDS))
    return Survey(*np.split(numbers, [RUNGS, 2 * RUNGS, 3 * RUNGS]))


def _surveyed(sizes: RowSizes) -> Array:
    counts = map(histogram, (sizes.amplitudes, sizes.lengths, sizes.entries))
    return np.concatenate([*counts, sizes.digest])


async def _packed(sums: Callable[[], Awaitable[Array]]) -> bytes:
    return pack(await sums())
