"""The "gram" message: a site's Gram matrix of bounded scores, with noise, and how it is read.

An entry adds its value times its item's line to its row's scores. So it changes the matrix by the
longest line times the row's part of a pass, or less. The noise follows that and the pass's. Its
share on each direction follows only figures that all sites know.
"""

import math
from collections.abc import Awaitable, Callable
from functools import partial
from typing import NamedTuple

import numpy as np

from farspan.algorithm.privacy import sizes
from farspan.algorithm.privacy.noise import GRAM_SHARE, Outlet
from farspan.algorithm.privacy.scores import Chunks, Scores
from farspan.algorithm.privacy.sizes import Guard, RowSizes
from farspan.algorithm.rows import Rows
from farspan.arrays import Array, reciprocal
from farspan.codec.exact import pack
from farspan.codec.matrices import mirrored
from farspan.codec.multiples import INTEGERS, narrowest
from farspan.dataflow.blocks import Block, Deferred, combine, inner
from farspan.dataflow.messages import Message, note
from farspan.dataflow.parts import total
from farspan.kernels.dense import column_squares

_STEPS = 4  # of rounding, in one deviation of the noise
_SHOWN = 2  # passes: about what the item with the longest line shows of a covered row
_QUANTILE = 0.125  # of the exposure, for each of two
_USUAL, _UNCAPPED = 0.9, 0.999  # the rows that the noise covers in full, and those left whole
_MOST_PART = 4  # times what the noise covers, for a row that others cover
_ALONE = 0.7  # of the site's variance along some direction: a row with more has no such cover
_LONG = 4  # times `Guard.long`: exact PCA follows long rows, so they are spared more than in a pass
_FEW_ROWS = 0.5  # the cap of a site without quantiles, over a row whose scores are all usual
_SUM_NOISE = 4  # times the matrix's, for a value of one unit
_STANDING = 3  # deviations of its noise, from which a site's mean score is taken off before the cap


class Asked(NamedTuple):
    """Orthonormal directions, and the site's scores on them."""

    w: Block
    scores: Scores
    sums: Array  # of those
    scatter: Array  # their Gram matrix, without caps
    values: Array  # the first directions' last pooled sums of squares, if there are any
    sought: int  # how many of the directions are to be kept


class Gram(NamedTuple):
    """What a site's message says. Each figure comes with the variance of its error."""

    matrix: Array
    variances: Array
    sums: Array
    sum_variance: float


def _deviations(squares: Array, line: float, m: int) -> Array:
    """Enough for one entry's part, and for a whole row's where its scores are usual."""
    variances = line * line * (squares + squares[:, None]) / 2 * (1 + np.eye(len(squares)))
    deviations: Array = np.sqrt(variances + 2 * np.sqrt(m) * squares * squares[:, None])
    return deviations


def read(message: Message, rank: int, m: int) -> Gram:
    """Of `rank` directions, among which `m` are sought."""
    lower, matrix = np.tri(rank, dtype=bool), np.zeros((rank, rank))
    forms = (INTEGERS, int(lower.sum())), ("f8", rank), ("f8", rank), ("f8", 2)
    steps, squares, sums, (line, sum_noise) = message.arrays(*forms)
    deviations = _deviations(squares, line, m)
    matrix[lower] = steps * deviations[lower] / _STEPS
    variances = np.square(deviations) * ((sum_noise > 0) + 1 / (12 * _STEPS**2))
    return Gram(mirrored(matrix), variances, sums, sum_noise * sum_noise)


async def _scales(rows: Rows, round: int, w: Block, values: Array) -> tuple[Array, float]:
    """Each direction's likely mean squared score, and the longest line of any item.

    The first directions had those `values`. None has less than it would if no items went together.
    """

    def of_strip(strip: int, make: Deferred) -> Array:
        lines = make()
        chance = column_squares(lines, rows.columns.length(strip))
        return np.concatenate([chance, sizes.histogram(sizes.row_lengths(lines))])

    async def term(strip: int) -> Deferred:
        return partial(of_strip, strip, await w.part(strip))

    async def make() -> bytes:
        chance, lengths = np.split(await sums(), [w.width])
        known = np.full(w.width, values.min() if len(values) else 0)
        known[: len(values)] = values[: w.width]
        squares = sizes.rounded_up(np.maximum(chance, known) / rows.columns.rows)
        return pack(squares, np.array(sizes.quantile(lengths, 1)))

    sums = total(rows.site, f"chance {round}", rows.own_strips, term)
    squares, longest = (await note(rows.site, "chance", round, make)).arrays(
        ("f8", w.width), ("f8",)
    )
    return squares, float(longest)


async def reporter(
    rows: Rows, guard: Guard, outlet: Outlet, round: int, asked: Asked
) -> Callable[[], Awaitable[bytes]]:
    """Makes the message. Call it at all nodes."""
    (w, scores, exact, scatter, values, m), site, count = asked, rows.site, rows.count
    rank, unit = w.width, guard.survey.unit
    squares, longest = await _scales(rows, round, w, values)
    noise = outlet.sigma * math.sqrt(GRAM_SHARE / _SHOWN) * longest
    sum_noise = _SUM_NOISE * noise * unit * outlet.private
    sums = outlet.noised("sums", exact, sum_noise)
    centre = sums * (abs(sums) > _STANDING * sum_noise) / max(count, 1)
    scales = np.sqrt(np.where(squares > 0, squares, 1))
    white = scores._replace(centre=centre).over(scales)

    def exposures(own: RowSizes, z: Array) -> Array:
        return sizes.histogram(guard.exposures(own, z, _LONG))

    async def levels() -> tuple[float, float]:
        """The part that the noise covers, and the cap. Only the first leaves."""
        counts = await sampled()
        usual, top = (outlet.quantile("cap", _QUANTILE, counts, q) for q in (_USUAL, _UNCAPPED))
        if not usual:
            return _FEW_ROWS * unit * math.sqrt(rank), _FEW_ROWS * unit * math.sqrt(rank)
        covered = max(usual, top / _MOST_PART)
        return covered, min(
            max(sizes.accompanied(counts, _UNCAPPED), covered), _MOST_PART * covered
        )

    def whitening() -> Array:
        """Takes a row's scores to a vector whose square is its largest share of any variance."""
        along = np.outer(centre, exact - count * centre / 2)
        variances, axes = np.linalg.eigh((scatter - along - along.T) / scales / scales[:, None])
        return np.asarray(axes / np.sqrt(variances.clip(0) + 1))

    def capped(covered: float, cap: float, chunks: Callable[[], Chunks]) -> Array:
        gram = np.zeros((rank, rank))
        for _, own, z in chunks():
            if outlet.private:
                parts = guard.exposures(own, z, _LONG)
                weights, over = sizes.weights(parts, cap), np.flatnonzero(parts > covered)
                if len(over):
                    shares = np.square(
                        sizes.row_lengths(combine([partial(np.asarray, z[over])], even))
                    )
                    alone = over[shares > _ALONE]
                    weights[alone] = covered / parts[alone]
                z *= np.sqrt(weights).astype(z.dtype)[:, None]
            gram += inner(z, z)
        return mirrored(gram)

    async def term(shard: int) -> Deferred:
        return partial(capped, *await levels(), await white.chunks(guard, shard))

    def encode(gram: Array, covered: float) -> bytes:
        along, line = np.outer(centre, sums - count * centre / 2), noise * covered
        gram = gram * scales * scales[:, None] + along + along.T
        units = (gram * reciprocal(_deviations(squares, line, m)))[np.tri(rank, dtype=bool)]
        steps = np.rint(_STEPS * outlet.noised("gram", units, 1)).astype(np.int64)
        return pack(narrowest(steps), squares, sums, np.array([line, sum_noise]))

    async def report() -> bytes:
        return await site.compute(encode, await summed(), (await levels())[0])

    even = await site.compute(whitening)
    sampled = white.sample(site, f"exposures of gram {round}", guard, exposures)
    summed = total(site, f"capped gram {round}", guard.sizes.units, term)
    return report
