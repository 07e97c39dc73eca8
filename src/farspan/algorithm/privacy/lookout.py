"""Trends outside the directions, which show in no residual.

The rows' Gram matrix on some fixed random probes shows any strong direction outside, as one large
eigenvalue. All weaker ones blur that, but they change little in a night. So a version keeps the
matrix of the last job that searched, and a night goes by what has risen since. The eigenvectors
tell where scouts should start. Long rows have a matrix of their own, as they need far more noise.
"""

import math
from typing import NamedTuple

import numpy as np

from farspan.algorithm.privacy import bounded, estimate
from farspan.algorithm.privacy.estimate import Estimate
from farspan.algorithm.privacy.passes import Dose, Frame
from farspan.algorithm.privacy.strips import Strips
from farspan.algorithm.probes import fixed_probes
from farspan.arrays import Array, reciprocal
from farspan.dataflow.blocks import Block, inner, mapped, mixed
from farspan.specs import Lookout

PROBES, SCOUTS = 60, 8
_MOST_MU_SQUARED = 10  # of a matrix, in which a row of one large value would show its item
_PROBED_LENGTH = 1.15  # the most that the probes are likely to show of a row, over its length
_EDGE = 2.25  # deviations of a matrix's other eigenvalues, beyond which one stands out
_RISEN, _BLURRED = (0.1, 0.25), 0.8  # of the weakest component: a rise, and the blur that hides one
_SCOUT_BIAS = 10.0  # as `passes.BIAS`. A trend in a few long rows needs high caps.
PASSES, _FORGOTTEN, _HOPELESS = 4, 2, 0.5  # of a search; the last is of the weakest component


class Probes:
    """Random signs over the root of their number, the same in every job."""

    def __init__(self, strips: Strips) -> None:
        self._strips = strips
        signs = fixed_probes(strips.rows, "probes", PROBES)
        self.w = mapped(PROBES, lambda s, a: a[strips.places(s)] / PROBES**0.5, signs.strips)
        self.scores = signs.scores

    async def outside(self, frame: Frame) -> Block:
        """The scores of what each row has outside the frame."""
        along = await self._strips.sum(lambda _, w, p: inner(w, p.astype("f4")), frame.w, self.w)
        mix = np.vstack([np.eye(PROBES) / PROBES**0.5, -frame.mix @ along])
        return mixed([self.scores, *frame.scores], mix)

    async def gram(self, scores: Block, length: float, exposure: float) -> tuple[Array, float]:
        """Of scores up to that length, and the deviation of its noise."""
        strips, outlet = self._strips, self._strips.outlet
        sums = bounded.squares(strips.site, strips.name("sketch"), strips.shards, scores, length)
        exposure = min(exposure, _MOST_MU_SQUARED / outlet.breadth)
        packed, deviation, _ = await outlet.small("variance", sums, exposure)
        return bounded.triangle(packed), deviation / math.sqrt(2)


class Sight(NamedTuple):
    """What lies outside a frame."""

    now: Lookout
    rises: Array  # the sums of squares that some directions have gained, from the largest down
    crowds: Array  # those that long rows have along some directions
    starts: Array  # mixes of the probes that lean towards all those
    blurred: float  # a rise that other changes may hide

    def is_alarming(self, values: Array, k: int) -> bool:
        """Whether a direction outside a frame of those values may now be among its first k."""
        weakest = values[k - 1]
        gap = np.clip(weakest - values[-1], _RISEN[0] * weakest, _RISEN[1] * weakest)
        return bool(self.rises[0] > gap or self.blurred > _BLURRED * weakest)


def _spikes(matrix: Array) -> tuple[Array, Array, float]:
    """The strengths and eigenvectors of what stands out of a random matrix, and the rest's blur."""
    values, vectors = (a[..., ::-1] for a in np.linalg.eigh(matrix))
    values = values - np.median(values)
    blur = 1.24 * float(np.median(abs(values)))  # of a semicircle, whose radius is twice that
    top = values[:SCOUTS]
    strengths = (top + np.sqrt((top * top - 4 * blur * blur).clip(0))) / 2
    return strengths * (top > _EDGE * blur), vectors, blur


async def look(
    strips: Strips, probes: Probes, frame: Frame, old: Lookout | None, exposure: float
) -> Sight:
    """`old` is what the last search left, if these probes can be compared with it."""
    unit, places = strips.n * strips.scale**2, np.tril_indices(PROBES)
    long = old.long * strips.scale if old else strips.shape.long

    def beyond(_: int, scores: Array) -> Array:
        squares = np.square(bounded.row_lengths(scores))
        return np.asarray(scores * np.sqrt(1 - long * long / squares.clip(long * long))[:, None])

    outside = await probes.outside(frame)
    longest = _PROBED_LENGTH * strips.shape.longest
    usual, noise = await probes.gram(outside, long, exposure * (0.6 if old else 0.25))
    rest, _ = await probes.gram(
        mapped(PROBES, beyond, outside), longest, exposure * (0.4 if old else 0.75)
    )
    squares = np.array([usual[places], rest[places]]) / (unit * strips.survey.row_bound**2)
    kept = squares.astype("<f4").tobytes()
    now = Lookout(
        long / strips.scale, strips.survey.row_bound, strips.rows.layout.strip_width, kept
    )
    crowds = _spikes(rest)[0]
    if old:
        before = np.frombuffer(old.squares, "<f4").reshape(2, -1, 1) * (unit * old.unit**2)
        earlier = [bounded.triangle(each) for each in before]
        growth = float(np.clip(np.trace(usual) / (np.trace(earlier[0]) or 1), 0.5, 2))
        usual, rest = usual - growth * earlier[0], rest - growth * earlier[1]
    found = [_spikes(each) for each in (usual, rest, usual + rest)]
    rises = np.max([strengths for strengths, *_ in found], axis=0)
    starts = np.hstack([vectors[:, :3] for _, vectors, _ in found[:2]])
    blurred = 2 * math.sqrt(max(found[0][2] ** 2 - 3 * PROBES * noise * noise, 0))
    return Sight(now, rises, crowds, starts, blurred)


async def search(
    strips: Strips, probes: Probes, frame: Frame, sight: Sight, exposure: float
) -> Estimate:
    """Scouts, after some narrow passes outside the frame, each of that exposure."""
    items, width = strips.items, min(SCOUTS, strips.job.columns - strips.m)
    news = items.news * reciprocal(np.sqrt(np.square(items.news).sum(keepdims=True)))

    def start(strip: int, signs: Array) -> Array:
        """Two follow the items whose masses have risen."""
        risen = strips.of(news, strip)[:, None]
        both = np.hstack([risen, risen * signs[:, :1]])
        return np.hstack([signs @ sight.starts, both], dtype=np.float32)[:, :width]

    scouts = await estimate.fresh(strips, mapped(width, start, probes.w), frame)
    least = _HOPELESS * frame.values[strips.k - 1]
    for number in range(PASSES):
        scouts = scouts._replace(
            frame=scouts.frame._replace(values=scouts.frame.values.clip(least))
        )
        dose = Dose(exposure, 2 * exposure, width, _SCOUT_BIAS, 0.02)
        step = await estimate.stepped(strips, scouts, dose, True, number < _FORGOTTEN)
        scouts = await estimate.settled(strips, step, False, frame)
        if number >= 2 and step.values[0] < least:
            break
    return scouts
