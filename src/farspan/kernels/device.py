"""Where the products run. Every device gives the CPU's bits."""

from collections.abc import Callable, Sequence
from itertools import chain
from typing import Protocol

import numpy as np

from farspan.kernels import compact, crowded, thin
from farspan.kernels.jit import Array
from farspan.kernels.narrow import Narrow, fixed_type
from farspan.kernels.records import in_place
from farspan.kernels.runs import Crowded
from farspan.kernels.thin import Thin

Shard = Thin | Crowded
OfStrip = Callable[[int, Array], list[Array]]
"""A compact result, from a strip and a number for each of its items. Any thread may ask."""


class Device(Protocol):
    """The arguments are known to fit one another, and no result is empty."""

    name: str

    def add_scores(self, shards: Sequence[tuple[Shard, Array]], first: int, w: Narrow) -> None:
        """z += X[:, first : first + len(w)] @ w for each (X, z). Each sum goes on from z's."""

    def loadings(self, shards: Sequence[tuple[Shard, Narrow]]) -> OfStrip:
        """The compact sum of the rounded parts of X[:, strip].T @ z * inverse[:, None]."""


class Cpu:
    name = "cpu"

    def add_scores(self, shards: Sequence[tuple[Shard, Array]], first: int, w: Narrow) -> None:
        w = in_place(w)
        if crowds := [(x, z) for x, z in shards if isinstance(x, Crowded)]:
            crowded.add_scores(crowds, first, w)
        for x, z in shards:
            if isinstance(x, Thin):
                thin.add_scores(x, first, w, z)

    def loadings(self, shards: Sequence[tuple[Shard, Narrow]]) -> OfStrip:
        thins = [(x, in_place(z)) for x, z in shards if isinstance(x, Thin)]
        crowds = [(x, in_place(z)) for x, z in shards if isinstance(x, Crowded)]
        kinds: list[thin.Loadings | crowded.Loadings] = [thin.Loadings(thins)] if thins else []
        kinds += [crowded.Loadings(crowds)] if crowds else []
        like = shards[0][1].values

        def of_strip(strip: int, inverse: Array) -> list[Array]:
            parts = (part for kind in kinds for part in kind(strip, inverse))
            first, second = next(parts), next(parts, None)
            if second is None:
                return first
            total = np.zeros((len(inverse), like.shape[1]), fixed_type(like))
            for part in chain([first, second], parts):
                compact.add(total, part)
            return compact.of(total, like.shape[1])

        return of_strip


CPU = Cpu()
