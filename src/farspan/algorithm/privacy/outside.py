"""A site's strongest directions outside the components, by shifted subspace iteration.

The directions never leave the site.
"""

from collections.abc import Callable
from functools import partial
from typing import NamedTuple

import numpy as np

from farspan.algorithm.local_svd import principal_axes
from farspan.algorithm.privacy import lines, loaded, sizes
from farspan.algorithm.privacy.sizes import Guard, RowSizes
from farspan.algorithm.probes import fixed_probes
from farspan.algorithm.rounding import Precision
from farspan.algorithm.rows import Rows
from farspan.arrays import Array, reciprocal
from farspan.codec.exact import pack
from farspan.codec.matrices import mirrored
from farspan.dataflow.blocks import Block, Deferred, combine, inner, mixed
from farspan.dataflow.messages import note
from farspan.dataflow.parts import total


class Search(NamedTuple):
    """Outside the orthonormal `w`."""

    rows: Rows
    guard: Guard
    w: Block
    factors: Callable[[RowSizes], Array]  # on each bounded row, of 1 or less
    precision: Precision

    async def run(self, name: str, width: int, steps: int) -> list[Array]:
        """The largest sums of squares or a little less, and a digest of `w`."""
        rows, guard, w, earlier, shift = self.rows, self.guard, self.w, None, 0.0
        found = fixed_probes(rows, f"start of {name}", width)
        for step in range(steps):
            z = loaded.on_directions(rows, guard, f"{name} {step}", found)
            weights, lacking = await self._whitened(name, step, z, earlier, shift)
            product = rows.loadings(f"{name} {step}", weights, max(rows.count, 1), self.precision)
            strips = loaded.product(rows, product.strips, lacking)
            size = (w.width + width) * width + sizes.DIGEST_WORDS
            sums = await lines.noted(rows, name, step, [w, strips], _overlaps, size)
            flat, digest = np.split(sums, [-sizes.DIGEST_WORDS])
            along, gram = np.split(flat.reshape(-1, width), [w.width])
            values = np.linalg.eigvalsh(mirrored(gram) - along.T @ along)[::-1].clip(0)
            found.drop()
            if earlier:
                earlier.drop()
            earlier, shift = product.scores, values[-1] / 2
            rest = mixed([strips, w], np.vstack([np.eye(width), -along]))
            found = lines.spread_out(rows, f"{name} {step}", rest)
        product.scores.drop()
        return [values, digest]

    async def _whitened(
        self, name: str, step: int, z: Block, earlier: Block | None, shift: float
    ) -> tuple[Block, Array]:
        """The next weights: the scaled rows' shifted scores, made orthonormal and scaled again.

        With them come their sums as `loaded.product` needs them.
        """
        rows, guard, width = self.rows, self.guard, z.width

        def shifted(factors: Array, scores: Deferred, old: Deferred | None) -> Array:
            new = scores() * factors
            new = new - old() * (shift * reciprocal(factors)) if old else new
            return np.asarray(new, rows.float_type)

        async def parts(shard: int) -> tuple[Array, Array, Deferred]:
            own = RowSizes(*await guard.sizes(shard))
            factors, old = self.factors(own)[:, None], earlier and await earlier.part(shard)
            make = partial(shifted, factors, await z.part(shard), old)
            return factors, factors * (1 - own.factors[:, None]), make

        def sums(lacking: Array, make: Deferred) -> Array:
            scores = make()
            return np.vstack([inner(a, scores, precise=True) for a in (scores, lacking)])

        async def term(shard: int) -> Deferred:
            return partial(sums, *(await parts(shard))[1:])

        async def solve() -> bytes:
            gram, lacking = np.split(await summed(), [width])
            mix = principal_axes(mirrored(gram), width)[1]
            return pack(mix, lacking[0] @ mix, compress=False)

        async def part(shard: int) -> Deferred:
            factors, _, make = await parts(shard)
            return lambda: combine([make], mix) * factors.astype(rows.float_type)

        summed = total(rows.site, f"gram of {name} {step}", guard.sizes.units, term)
        solved = await note(rows.site, f"mix of {name}", step, solve)
        mix, lacking = solved.arrays(("f8", width, width), ("f8", width))
        return Block(width, part), lacking


def _overlaps(w: Array, found: Array) -> Array:
    both = inner(w, found, precise=True), inner(found, found, precise=True)
    return np.append(np.vstack(both), sizes.digest(w))
