"""Finds what the cap of every pass hides: items of a few large values, and crowds of broad rows.

The rows' Gram matrix on the probes holds a blurred figure for each item's sum of squares. That
names a few suspects, and one small release measures them without a cap.
"""

from typing import NamedTuple

import numpy as np

from farspan.algorithm.privacy import estimate, variances
from farspan.algorithm.privacy.lookout import PROBES, Probes
from farspan.algorithm.privacy.passes import Frame
from farspan.algorithm.privacy.strips import Strips
from farspan.arrays import Array
from farspan.dataflow.blocks import combine, mapped

_SUSPECTS = 32
_LEAST_OUTSIDE = 0.3  # of an item's direction. Dividing by less would magnify the blur too much.
_MOST_MU_SQUARED = 2  # of their squares, in which a row of one large value would show its item
_BROAD = 3  # times a usual row's entries
_PROBED_LENGTH = 1.15  # the most that the probes are likely to show of a row, over its length
_STANDING = 1.5  # times the farthest that chance has taken an eigenvalue the other way
_SURE = 2.5  # deviations


class Suspects(NamedTuple):
    """The directions of some items outside a frame, with their measured sums of squares."""

    frame: Frame
    least: Array  # that those may be

    def likely(self, spare: float) -> Array:
        """Noise has picked the largest, so they count in full only if they surely top a `spare`."""
        return np.where(self.least > spare, self.frame.values, self.least)

    def may_enter(self, component: float, spare: float, is_even: bool) -> bool:
        """Whether one surely tops the weakest `spare`, or seems to top the weakest `component`.

        If nearly every value `is_even`, the caps hide little, and a merge would mostly add noise.
        """
        sure = self.least.max()
        if is_even:
            return bool(sure > component)
        return bool(sure > spare or (sure > spare / 2 and self.frame.values.max() > component))


async def suspects(
    strips: Strips, probes: Probes, frame: Frame, gram: Array, exposure: float
) -> Suspects:
    """`gram` is that of the rows' scores on the probes, outside the frame."""
    layout, apart = strips.rows.layout, gram - np.diag(gram.diagonal())

    def widest(strip: int, signs: Array, w: Array) -> Array:
        """The strip's best figures and their items, counted from 1, in a line of its own."""
        signs = signs.astype(np.float32)
        squares = (combine([lambda: signs], apart) * signs).sum(axis=1)
        squares /= (1 - np.square(w).sum(axis=1)).clip(_LEAST_OUTSIDE)
        best = np.argsort(-squares, kind="stable")[:_SUSPECTS]
        items = layout.span(strip).start + strips.places(strip)[best]
        found = np.zeros((2, layout.strips, _SUSPECTS))
        found[:, strip, : len(best)] = squares[best], items + 1
        return found.reshape(2, -1)

    def directions(strip: int) -> Array:
        own = layout.span(strip).start + strips.places(strip)
        return np.asarray(own[:, None] == items, np.float32)

    squares, numbers = await strips.sum(widest, probes.w, frame.w)
    items = numbers[np.argsort(-squares, kind="stable")[:_SUSPECTS]] - 1
    w = strips.constant(directions, _SUSPECTS)
    own, _ = await estimate.framed(strips, w, np.ones(_SUSPECTS), frame)
    exposure = min(exposure, _MOST_MU_SQUARED / strips.outlet.breadth)
    values, deviation = await variances.squares(strips, own.z, exposure)
    values = values * own.mix.any(axis=0)
    return Suspects(own._replace(values=values), values - _SURE * deviation)


async def crowds(strips: Strips, probes: Probes, frame: Frame, exposure: float) -> Array:
    """About the most that rows of very many items add to some directions outside.

    Copies of such a row count for little in a pass. Without all other rows' blur, they stand out.
    """
    least = _BROAD * strips.outlet.entries / strips.n

    def broad(_: int, scores: Array, sizes: Array) -> Array:
        return np.asarray(scores * (np.square(sizes[:, :1]) > least * np.square(sizes[:, 1:2])))

    scores = mapped(PROBES, broad, await probes.outside(frame), strips.lines.sizes)
    gram, _ = await probes.gram(scores, _PROBED_LENGTH * strips.shape.longest, exposure)
    values = np.linalg.eigvalsh(gram)
    values -= np.median(values)
    return np.asarray(np.square(_PROBED_LENGTH) * values[values > -_STANDING * values[0]])
