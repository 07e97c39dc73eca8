"""Where the products run. Every device gives the CPU's bits."""

from collections.abc import Callable, Iterator, Sequence
from itertools import chain

import numpy as np

from farspan.kernels import compact, crowded, thin
from farspan.kernels.jit import Array
from farspan.kernels.narrow import Narrow, fixed_type
from farspan.kernels.records import in_place
from farspan.kernels.runs import Crowded
from farspan.kernels.summing import Summing
from farspan.kernels.thin import Thin

Shard = Thin | Crowded
OfStrip = Callable[[int, Array], list[Array]]
"""A compact result, from a strip and a number for each of its items. Any thread may ask."""
Terms = Callable[[int, Array], Iterator[list[Array]]]
"""Like `OfStrip`, as terms that are yet to be added."""


class Device:
    """The CPU, unless a subclass takes the crowded shards elsewhere.

    The arguments are known to fit one another, and no result is empty.
    """

    def __init__(self, name: str = "cpu", trouble: str | None = None) -> None:
        self.name = name
        self.trouble = trouble  # why this is the CPU, though a GPU was asked for

    def add_scores(
        self, shards: Sequence[tuple[Shard, Array]], first: int, w: Narrow, summing: Summing
    ) -> None:
        """z += X[:, first : first + len(w)] @ w for each (X, z). Each sum goes on from z's."""
        w = in_place(w)
        if crowds := [(x, z) for x, z in shards if isinstance(x, Crowded)]:
            self._add_crowded_scores(crowds, first, w, summing)
        for x, z in shards:
            if isinstance(x, Thin):
                thin.add_scores(x, first, w, z)

    def loadings(self, shards: Sequence[tuple[Shard, Narrow]], exact: bool) -> OfStrip:
        """The compact sum of the rounded parts of X[:, strip].T @ z * inverse[:, None]."""
        thins = [(x, in_place(z)) for x, z in shards if isinstance(x, Thin)]
        crowds = [(x, in_place(z)) for x, z in shards if isinstance(x, Crowded)]
        kinds: list[Terms] = [thin.Loadings(thins, exact)] if thins else []
        kinds += [self._crowded_loadings(crowds, exact)] if crowds else []
        like = shards[0][1].values

        def of_strip(strip: int, inverse: Array) -> list[Array]:
            parts = (part for kind in kinds for part in kind(strip, inverse))
            first, second = next(parts), next(parts, None)
            if second is None:
                return first
            total = np.zeros((len(inverse), like.shape[1]), fixed_type(like, exact))
            for part in chain([first, second], parts):
                compact.add(total, part)
            return compact.of(total, like.shape[1])

        return of_strip

    def _add_crowded_scores(
        self, shards: Sequence[tuple[Crowded, Array]], first: int, w: Narrow, summing: Summing
    ) -> None:
        crowded.add_scores(shards, first, w, summing)

    def _crowded_loadings(self, shards: Sequence[tuple[Crowded, Narrow]], exact: bool) -> Terms:
        return crowded.Loadings(shards, exact)


CPU = Device()
