"""Rows of a Gram matrix over all strips, of which each site measures those that it owns."""

from collections.abc import Awaitable, Callable, Sequence

import numpy as np

from farspan.arrays import Array
from farspan.codec.matrices import fold, unfold
from farspan.dataflow.blocks import Deferred
from farspan.dataflow.limbs import LIMB_BITS, from_limbs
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
        self._shape = shape
        self._exponent = exponent - len(split.owners).bit_length() // 2
        self.form: Form = ("u8", 2, *shape)

        async def rounded(strip: int) -> Deferred:
            make = await term(strip)
            return lambda: np.rint(make() * np.ldexp(1.0, -self._exponent)) * 2.0**-LIMB_BITS

        here = [
            s for s, place in enumerate(zip(*split, strict=True)) if place == (site.node, site.name)
        ]
        self._limbs = total_limbs(site, name, here, rounded, limbs=2)

    async def own(self) -> Array:
        """This site's part, as an array of `form`."""
        rows, columns = self._shape
        limbs = await self._limbs() + np.zeros((2, rows, columns), np.int64)
        return await self._site.compute(lambda: fold(np.tril(limbs, columns - rows)))

    def add_up(self, parts: Sequence[Array]) -> Array:
        """The sum of all sites' parts."""
        limbs = sum(map(unfold, parts[1:]), unfold(parts[0]))
        total: Array = from_limbs(limbs) * np.ldexp(1.0, self._exponent + LIMB_BITS)
        return total
