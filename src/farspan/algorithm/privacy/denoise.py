"""Tells signal from noise in released values. It only steers the rounds, and so may be wrong."""

import math

import numpy as np

from farspan.algorithm.privacy.bounded import row_lengths, times
from farspan.algorithm.privacy.strips import Strips
from farspan.arrays import Array, reciprocal
from farspan.dataflow.blocks import Block, combine, mapped
from farspan.kernels import shrinking

_GROUPS = 64  # of items, by the octave of their counts
# Squares of a value over its noise: the most that it counts for in its group, and the least from
# which it speaks for itself. A pass has far more values than a Gram matrix.
_IN_PASS, _IN_GRAM = (25, 20), (16, 12)
_GUIDES = 1000
_BY_CHANCE = 8  # about the square of pure noise along the guides that are most like it


async def shrunk(strips: Strips, column: Block, deviations: Block) -> Block:
    """`moves`, for lines of one value."""
    return await moves(strips, column, deviations, mapped(1, lambda _, a: np.ones_like(a), column))


async def moves(strips: Strips, lines: Block, deviations: Block, known: Block) -> Block:
    """About the signal in cached changes to `known` lines, whose noise has those `deviations`.

    Each value keeps the largest share that is borne out by the items of like counts, by its own
    line, or by itself. What lies along the known line is judged apart: an item that gains or loses
    rows keeps its kind, so that one value has much of the signal.
    """
    width, (most, outstanding) = lines.width, _IN_PASS

    def groups(strip: int) -> Array:
        octaves = np.frexp(strips.of(strips.counts, strip))[1].clip(0, _GROUPS - 1)
        return np.where(strips.of(strips.published, strip), octaves, -1)

    def census(strip: int, lines: Array, known: Array, deviations: Array) -> Array:
        own = groups(strip)
        squares = shrinking.census(lines, known, deviations[:, 0], own, _GROUPS, most)
        return np.column_stack([np.bincount(own[own >= 0], minlength=_GROUPS), squares])

    def shares(squares: Array) -> Array:
        excess = squares / sizes.clip(1) - 1
        excess = np.maximum(excess, excess.mean(axis=1, keepdims=True) / 2)
        excess = excess.clip(np.sqrt(0.5 / sizes.clip(1) / squares.shape[1]))
        return np.asarray(excess / (1 + excess), np.float32)

    def chance(values: int) -> float:
        """Few lines of noise have a larger mean square."""
        return 1 + 3 * math.sqrt(2 / values) + 12 / values

    def signal(strip: int, lines: Array, known: Array, deviations: Array) -> Array:
        limits = of_group, (chance(width), chance(1)), outstanding
        return shrinking.shrink(lines, known, deviations[:, 0], groups(strip), *limits)

    sizes, *squares = np.hsplit(await strips.sum(census, lines, known, deviations), [1, 1 + width])
    of_group = np.hstack([shares(each) for each in squares])
    return mapped(width, signal, lines, known, deviations)


async def guided(strips: Strips, lines: Block, deviations: Block) -> Block:
    """The same for whole loadings, each turned towards the popular items' lines that are like it.

    Items that go together have like lines, so those show which way a faint line's signal points.
    """
    layout, width, white = strips.rows.layout, lines.width, _white(lines, deviations)

    def popular() -> Array:
        return np.sort(np.argsort(-strips.counts * strips.published, kind="stable")[:_GUIDES])

    def own(strip: int) -> tuple[Array, Array]:
        """The strip's lines that are guides, and which guides they are."""
        items = strips.places(strip) + layout.span(strip).start
        return np.intersect1d(items, guiding, assume_unique=True, return_indices=True)[1:]

    def guides_in(strip: int, white: Array) -> Array:
        found, (lines, places) = np.zeros((len(guiding), width)), own(strip)
        found[places] = _unit(white[lines])
        return found

    def beyond(lines: Array, noise: float) -> Array:
        return times(lines, 1 - noise / np.square(row_lengths(lines)).clip(noise))

    def signal(strip: int, white: Array, deviations: Array) -> Array:
        likeness = combine([lambda: _unit(white)], guides.T, "int16")
        likeness[own(strip)] = 0
        for _ in range(2):
            likeness *= np.square(likeness)
        ways = _unit(combine([lambda: likeness], guides, "int16"))
        along = ways * (white * ways).sum(axis=1, keepdims=True)
        return times(beyond(along, _BY_CHANCE) + beyond(white - along, width), deviations[:, 0])

    guiding = await strips.site.compute(popular)
    guides = await strips.sum(guides_in, white)
    return mapped(width, signal, white, deviations)


def _unit(lines: Array) -> Array:
    return times(lines, reciprocal(row_lengths(lines)))


def _white(lines: Block, deviations: Block) -> Block:
    return mapped(lines.width, lambda _, a, b: a / b.astype(a.dtype), lines, deviations)


def ritz(
    matrix: Array, noise: Array, values: Array, sizes: Array, pulls: Array | None = None
) -> tuple[Array, Array]:
    """The eigenpairs of a noisy Gram matrix, the strongest first.

    It has blocks of those `sizes`, of which the first had those `values` before. All directions
    are taken to be uncorrelated, and those of a later block to be alike, but for what stands out
    of the `noise`: in a whole block, on a block's diagonal, or in one entry. Passes may have shown
    the first columns already, as `pulls`, over their values. Only news beyond that is then shrunk.
    """
    values, mix = np.linalg.eigh(_shrunk_news(matrix, noise, values, sizes, pulls))
    return values[::-1], mix[:, ::-1]


def _shrunk_news(
    matrix: Array, noise: Array, values: Array, sizes: Array, pulls: Array | None
) -> Array:
    """At a large k, the matrices that are alive here set a node's peak of memory."""
    (most, outstanding), known = _IN_GRAM, len(values)
    block = np.repeat(np.arange(len(sizes)), sizes)
    factor = np.median(matrix.diagonal()[:known] / values)
    usual = np.bincount(block, matrix.diagonal()) / np.bincount(block).clip(1)
    before = np.r_[values * factor, usual[block][known:]]
    place = np.arange(len(block)) - np.searchsorted(block, block)
    pairs = np.maximum.outer(block, block) * len(sizes) + np.minimum.outer(block, block)
    groups, news = 2 * pairs + (place == place[:, None]), matrix - np.diag(before)
    del pairs
    if pulls is not None:
        across = np.pad(pulls, ((0, 0), (0, len(pulls) - pulls.shape[1]))) * before
        news -= across + across.T
        del across
    squares, flat = np.square(news / noise), groups.ravel()
    counts = np.bincount(flat).clip(1)
    means = np.bincount(flat, squares.clip(0, most).ravel()) / counts - 2 / np.sqrt(counts)
    np.divide(outstanding, squares.clip(outstanding, out=squares), out=squares)
    news *= np.minimum((1 / means.clip(1))[groups], squares, out=squares)
    return np.asarray(np.subtract(matrix, news, out=news))
