"""How large a site's rows are. Bounds are quantiles on a ladder, which one row seldom moves."""

import hashlib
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
from farspan.kernels.lengths import peaks, squared_lengths

_STEPS, _OCTAVES = 8, 512  # of the ladder: in each octave, and in all
RUNGS = _STEPS * _OCTAVES
_ROOTS = np.cumprod(np.r_[0.5, np.full(_STEPS - 1, np.sqrt(np.sqrt(np.sqrt(2.0))))])

USUAL_VALUES = 0.99  # the quantile of the rows' amplitudes that the moments' noise covers
_WHOLE = 0.999  # of the rows
COMPANY = 8  # the fewest rows above a bound
MOST_VALUE = 2  # times the unit of that noise; a row with a larger value is scaled down
_PEAK = 3  # times a row's amplitude: the most that one of its values may be
_LONG = 0.99
DIGEST_WORDS = 16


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


def accompanied(counts: Array, share: float) -> float:
    """`quantile`, but below the `COMPANY` of the largest."""
    return quantile(counts, min(share, 1 - COMPANY / max(counts.sum(), COMPANY + 1)))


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
    peaks: Array  # the largest magnitudes
    factors: Array  # by which its values were scaled down
    digest: Array  # of the whole shard

    @property
    def amplitudes(self) -> Array:
        """The root mean square of each row's entries, or more if one of them stands out."""
        means = self.lengths * reciprocal(np.sqrt(self.entries.astype(np.float64)))
        return np.asarray(np.maximum(means, self.peaks / _PEAK))

    @property
    def unknowns(self) -> Array:
        """How many entries of its amplitude would make each row as long."""
        return np.asarray(np.square(self.lengths * reciprocal(self.amplitudes)))

    def of_rows(self, span: slice) -> "RowSizes":
        """Those of some rows."""
        return RowSizes(*(each[span] for each in self[:-1]), self.digest)  # type: ignore[call-arg]

    def scaled(self, scale: float) -> "RowSizes":
        """With all values multiplied."""
        return self._replace(lengths=self.lengths * scale, peaks=self.peaks * scale)

    @staticmethod
    def of(indptr: Array, indices: Array, values: Array, factors: Array | None) -> "RowSizes":
        """Those of CSR rows."""
        lengths = np.sqrt(squared_lengths(indptr, values))
        factors = np.ones(len(lengths)) if factors is None else factors
        entries = np.diff(indptr).astype(np.int64)
        fields = entries, indices.astype(np.int32, copy=False), _shortest(values), factors
        return RowSizes(lengths, entries, peaks(indptr, values), factors, digest(*fields))


def bounded(rows: Shard, most_value: float | None) -> tuple[Shard, Array | None]:
    """The rows, scaled down so that none has a larger value, and their factors."""
    if most_value is None:
        return rows, None
    factors = weights(peaks(rows.indptr, rows.values), most_value)
    return rows._replace(values=rows.values * np.repeat(factors, np.diff(rows.indptr))), factors


class Survey(NamedTuple):
    """Histograms of a site's `RowSizes`, and a digest of its rows."""

    amplitudes: Array
    lengths: Array
    entries: Array
    peaks: Array
    digest: Array

    @property
    def usual_amplitude(self) -> float:
        """What the moments' noise must cover. It is up to doubled, to leave more rows whole."""
        usual = quantile(self.amplitudes, USUAL_VALUES)
        return min(max(accompanied(self.peaks, _WHOLE) / MOST_VALUE, usual), 2 * usual)

    @property
    def unit(self) -> float:
        """That as a power of two, or 0. The noise of the moments shows it."""
        fraction, exponent = np.frexp(self.usual_amplitude)
        return float(np.ldexp(np.sign(fraction), exponent - (fraction == 0.5)))

    @property
    def value_bound(self) -> float | None:
        """What to scale rows down to, if any need it. No noise that fits the others hides them."""
        most = MOST_VALUE * self.unit
        return most if quantile(self.peaks, 1) > most else None


class Guard(NamedTuple):
    """What a site knows about its own rows, as the products see them, in a private job."""

    sizes: Parts  # each shard's `RowSizes`
    survey: Survey
    idle: Callable[[], object] = lambda: None  # starts work that can fill a wait for the links

    @property
    def long(self) -> float:
        """The entries in a row, above which more count as more exposure."""
        return quantile(self.survey.entries, _LONG) or 1

    def exposures(self, own: RowSizes, scores: Array, longer: float = 1) -> Array:
        """The length of the line that each row would add to an item. Long rows count more.

        They do so from `longer` times the entries of a `long` one.
        """
        entries = (own.entries / (longer * self.long)).clip(1)
        return np.asarray(row_lengths(scores) * own.amplitudes * np.sqrt(entries))


async def survey(site: Site, number: int, sizes: Parts) -> Survey:
    """The job's survey of that number."""

    async def term(shard: int) -> Deferred:
        return partial(_surveyed, RowSizes(*await sizes(shard)))

    sums = total(site, f"survey {number}", sizes.units, term)
    message = await note(site, "survey", number, partial(_packed, sums))
    (numbers,) = message.arrays(("f8", 4 * RUNGS + DIGEST_WORDS))
    return Survey(*np.split(numbers, RUNGS * np.arange(1, 5)))


def _surveyed(sizes: RowSizes) -> Array:
    counts = map(histogram, (sizes.amplitudes, sizes.lengths, sizes.entries, sizes.peaks))
    return np.concatenate([*counts, sizes.digest])


async def _packed(sums: Callable[[], Awaitable[Array]]) -> bytes:
    return pack(await sums())
