"""The "caps" message: a site's proposal for a pass, made only from noised figures of its rows."""

from collections.abc import Awaitable, Callable
from typing import NamedTuple

import numpy as np

from farspan.algorithm.privacy import sizes
from farspan.algorithm.privacy.noise import Outlet
from farspan.algorithm.privacy.scores import Scores
from farspan.algorithm.privacy.sizes import Guard, RowSizes
from farspan.algorithm.rows import Rows
from farspan.arrays import Array
from farspan.codec.exact import pack
from farspan.dataflow.messages import Message, note, pooled
from farspan.dataflow.site import Site
from farspan.kernels.dense import column_squares
from farspan.keystream import KEY_BYTES, Key
from farspan.sums.masked import public_key

_QUANTILE, _TAILS, _KEPT = 0.12, 0.24, 0.4  # shares of the exposure; there are three quantiles
_OCTAVES, _FIRST = 16, 3  # of squared scores, from 2 ** _FIRST up, below which normal ones stay
_TAIL_SHARE = 0.5  # of a direction's variance, by the octaves' tops
_VOTES = 2  # the length to which one row's part of the tails' counts is bounded
_LEAST_KEPT = 0.02
_SURE = 2  # deviations, by which a direction must differ from the others


class Wish(NamedTuple):
    """What the noise allows, by figures that all sites know."""

    deviations: Array  # of the scores
    cap: float
    uncapped: tuple[float, float]  # the least and the most rows to leave whole
    tails: Array  # for each direction with heavy tails


def _octaves(squares: Array) -> Array:
    """For each direction, how many of the large squared scores lie in each octave."""
    row, direction = np.nonzero(squares >= 2**_FIRST)
    octave = (np.frexp(squares[row, direction])[1] - 1 - _FIRST).clip(0, _OCTAVES - 1)
    votes = sizes.weights(np.sqrt(np.bincount(row)), _VOTES)[row]
    return np.bincount(direction * _OCTAVES + octave, votes, squares.shape[1] * _OCTAVES)


def _tails(outlet: Outlet, counts: Array, rows: float) -> Array:
    """The score that is needed to cover most of each direction's variance."""
    deviation = _VOTES * outlet.deviation(_TAILS)
    counts = outlet.noised("tails", counts.reshape(-1, _OCTAVES), deviation)
    counts *= counts > _VOTES * outlet.company(_TAILS) * 4 / 3
    held = np.cumsum((counts * np.ldexp(2.0**_FIRST, np.arange(1, _OCTAVES + 1)))[:, ::-1], axis=1)
    enough = held >= _TAIL_SHARE * max(rows, 1)
    return np.asarray(np.sqrt(np.ldexp(2.0**_FIRST, enough.sum(axis=1))))


def _kept(outlet: Outlet, squares: Array, parts: Array) -> Array:
    """From the capped scores' mean squares. Noise may only make the steps shorter."""
    deviations = outlet.deviation(_KEPT) * parts * outlet.private
    kept = outlet.noised("kept", squares, deviations)
    usual = kept.mean() + np.sqrt(np.square(deviations).sum()) / len(kept)
    return np.asarray(usual.clip(kept - _SURE * deviations, kept + _SURE * deviations))


async def proposal(
    rows: Rows, guard: Guard, outlet: Outlet, number: int, scores: Scores, wish: Wish
) -> list[Array]:
    """The rungs of the caps, of what they keep and of their reach, and the site's weight.

    A site with too few rows counts as one, and proposes what suits normal scores.
    """
    site, width, white = rows.site, len(wish.tails), scores.over(wish.deviations)

    def measure(own: RowSizes, z: Array) -> Array:
        counts = sizes.histogram(guard.exposures(own, z))
        return np.concatenate([[len(z)], counts, _octaves(np.square(z))])

    async def level() -> bytes:
        counts = (await measured())[1 : 1 + sizes.RUNGS]
        least, most = (outlet.quantile("cap", _QUANTILE, counts, each) for each in wish.uncapped)
        return pack(np.array(min(max(wish.cap, least), most) * bool(least)))

    def left(own: RowSizes, z: Array) -> Array:
        return column_squares(z, np.sqrt(sizes.weights(guard.exposures(own, z), cap)))

    def propose(sums: Array, squares: Array) -> bytes:
        sampled, amplitude = sums[0], outlet.amplitude(_QUANTILE, guard.survey)
        tails = _tails(outlet, sums[1 + sizes.RUNGS :], sampled) * amplitude
        caps = np.minimum(tails, wish.tails).clip(cap)
        kept = _kept(outlet, squares / sampled, 2 * cap / (wish.deviations * sampled)) * caps / cap
        numbers = np.r_[caps, kept.clip(_LEAST_KEPT), min(1, float(np.median(tails / caps)))]
        return pack(sizes.rung(numbers), np.array(float(rows.count)))

    async def make() -> bytes:
        if cap:
            return await site.compute(propose, await measured(), await squared())
        normal = guard.survey.unit * np.sqrt(width * wish.uncapped[0])
        numbers = np.r_[np.full(width, normal), np.ones(width + 1)]
        return pack(sizes.rung(numbers), np.array(float(normal > 0)))

    measured = white.sample(site, f"exposures {number}", guard, measure)
    cap = float((await note(site, "cap", number, level)).arrays(("f8",))[0])
    squared = white.sample(site, f"capped squares {number}", guard, left)
    return (await note(site, "sizes", number, make)).arrays(("i8", 2 * width + 1), ("f8",))


async def exchanged(
    site: Site, round: int, width: int, own: Callable[[], Awaitable[list[Array]]], secret: Key
) -> list[Array]:
    """What is `agreed` from proposals for that many directions, and all sites' keys for masks."""

    async def send() -> bytes:
        return pack(*await own(), np.frombuffer(public_key(secret), np.uint8))

    async def answer(messages: list[Message]) -> bytes:
        forms = ("i8", 2 * width + 1), ("f8",), ("u1", KEY_BYTES)
        each, counts, keys = map(np.array, zip(*(m.arrays(*forms) for m in messages), strict=True))
        return pack(agreed(each, counts), keys)

    answered = await pooled(site, ("caps", "bound"), round, send, answer)
    return answered.arrays(("f8", 2 * width + 1), ("u1", len(site.sites), KEY_BYTES))


def agreed(rungs: Array, weights: Array) -> Array:
    """From each site's proposal: the median caps and reach, and what is kept of all rows."""
    width, heights = rungs.shape[1] // 2, sizes.height(rungs.clip(0, sizes.RUNGS - 1))
    if not (weights := weights.clip(0)).sum() > 0:
        return np.ones(rungs.shape[1])
    numbers: Array = np.quantile(heights, 0.5, axis=0, weights=weights, method="inverted_cdf")
    kept = (heights[:, width:-1] * weights[:, None]).sum(axis=0) / weights.sum()
    numbers[width:-1] = kept.clip(_LEAST_KEPT, 1)
    return numbers
