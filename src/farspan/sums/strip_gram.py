"""Rows of a Gram matrix over all strips, of which each site measures those that it owns."""

from collections.abc import Awaitable, Callable, Iterable, Sequence

import numpy as np

from farspan.arrays import Array
from farspan.codec.matrices import fold, unfold
from farspan.dataflow.blocks import Deferred
from farspan.dataflow.limbs import LIMB_BITS
from farspan.dataflow.messages import Form, Split
from farspan.dataflow.parts import total_limbs
from farspan.dataflow.site import Site


class StripGram:
    """Ownership follows measured speeds, so the sum must not depend on it.

    Each strip's term is therefore rounded by itself, and the integers add exactly. The sum's error
    is about 2 ** `exponent`. Only what lies on and below the diagonal is kept.
    """

    def __init__(
        self,
        site: Site,
        name: str,
        split: Split,
        term: Callable[[int], Awaitable[Deferred]],
        shape: tuple[int, int],
        exponent: int,
    ) -> None:
        self._site = site
        self._exponent = exponent - len(split.owners).bit_length() // 2
        self._shape = shape
        self._count = count = int(self._below().sum())
        self.forms: list[Form] = [("u4", count), ("u8", range(0, count + 1, count))]
        here = [s for s, at in enumerate(zip(*split, strict=True)) if at == (site.node, site.name)]
        scale = float(np.ldexp(1.0, -self._exponent - LIMB_BITS))
        self._limbs = total_limbs(site, name, here, term, 2, scale, values=shape[0] * shape[1])

    def _below(self) -> Array:
        return np.tri(*self._shape, self._shape[1] - self._shape[0], dtype=bool)

    async def own(self) -> list[Array]:
        """This site's part, as arrays of `forms`: the low 32 bits, and the rest unless it is 0."""

        def split(limbs: Array) -> list[Array]:
            high, low = (np.broadcast_to(limb, self._shape)[self._below()] for limb in limbs)
            word = low.astype(np.int32).astype(np.int64)
            rest = (low - word >> 32) + (high << LIMB_BITS - 32)
            return [fold(word).astype(np.uint32), fold(rest if rest.any() else rest[:0])]

        limbs = await self._limbs()
        return await self._site.compute(split, limbs if len(limbs) == 2 else np.zeros(2, np.int64))

    def add_up(self, parts: Iterable[Sequence[Array]]) -> Array:
        """The sum of all sites' parts."""
        low, high = np.zeros((2, self._count), np.int64)
        for word, rest in parts:
            low += unfold(word.astype(np.uint64))
            high += unfold(rest) if len(rest) else 0
        total = np.zeros(self._shape)
        total[self._below()] = (high + (low >> 32)) * 2.0**32 + (low & 2**32 - 1)
        total *= np.ldexp(1.0, self._exponent)
        return total
