"""Averages the passes of a job whose faint items stand out of the noise of no single pass.

Each pass shows the rows' scatter times its directions. Those change from round to round, so the
average is turned along with them. journal/spending-the-exposure.md has what this gains.
"""

import math

import numpy as np

from farspan.algorithm.privacy import denoise
from farspan.algorithm.privacy.strips import Strips
from farspan.algorithm.privacy.sums import Loadings
from farspan.arrays import Array
from farspan.dataflow.blocks import Block, mapped, mixed_from_cache


class Evidence:
    """`sizes` are what each column would have along its direction, if that were an eigenvector."""

    def __init__(self, strips: Strips) -> None:
        self._strips, self._lines, self._noise = strips, list[Block](), math.inf
        self._turn, self.sizes = np.zeros((0, 0)), np.zeros(0)

    async def guided(self, lines: Block, sizes: Array, counted: float, sent: Loadings) -> Block:
        """About the signal, with the `lines` of a pass that `counted` that share of the rows."""
        strips, old, noise = self._strips, self._lines, sent.noise / counted
        share = 1 / (1 + np.square(noise / self._noise))  # of the new pass, by its precision
        mixes = [(1 - share) * self._turn * sizes for _ in old]
        mix = np.vstack([*mixes, np.eye(lines.width) * share / counted])
        both = strips.kept(mixed_from_cache(strips.site, [*old, lines], mix))
        await strips.made(both)
        self.drop()
        self._lines, self._turn, self.sizes = [both], np.diag(1 / sizes), sizes
        self._noise = noise * math.sqrt(share)
        factor = self._noise / sent.noise
        deviations = mapped(1, lambda _, own: own * factor, sent.deviations)
        return await denoise.guided(strips, both, deviations)

    def turn(self, mix: Array) -> None:
        """To new directions, which have that `mix` of the old ones, and then of others."""
        self._turn = self._turn @ mix[: self._turn.shape[1]]

    def drop(self) -> None:
        """Frees what is cached."""
        for block in self._lines:
            block.drop()
