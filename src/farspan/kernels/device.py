"""Where the products run. Every device gives the CPU's bits."""

from collections.abc import Sequence
from functools import partial
from typing import Protocol

import numpy as np

from farspan.kernels import compact, crowded, thin
from farspan.kernels.jit import Array
from farspan.kernels.narrow import Narrow, fixed_type, read_only
from farspan.kernels.runs import Crowded
from farspan.kernels.thin import Thin

Shard = Thin | Crowded


class Device(Protocol):
    """The arguments are known to fit one another, and no result is empty."""

    name: str

    def scores(self, shard: Shard, w: Narrow, z: Array) -> None:
        """z = X @ w."""

    def loadings(
        self, shards: Sequence[tuple[Shard, Narrow]], strip: int, inverse: Array
    ) -> list[Array]:
        """The compact sum of the rounded parts of X[:, strip].T @ z * inverse[:, None]."""


class Cpu:
    name = "cpu"

    def scores(self, shard: Shard, w: Narrow, z: Array) -> None:
        if isinstance(shard, Crowded):
            crowded.scores(shard, read_only(w), z)
        else:
            thin.scores(shard, read_only(w), z)

    def loadings(
        self, shards: Sequence[tuple[Shard, Narrow]], strip: int, inverse: Array
    ) -> list[Array]:
        merged, crowds, parts = [], [], []
        for x, z in shards:
            if isinstance(x, Crowded):
                crowds.append((x, read_only(z)))
            elif thin.better_alone(x, z, strip, len(inverse)):
                parts.append(partial(thin.loadings, [(x, read_only(z))]))
            else:
                merged.append((x, read_only(z)))
        parts += [partial(thin.loadings, merged)] if merged else []
        parts += [partial(crowded.loadings, crowds)] if crowds else []
        if len(parts) == 1:
            return parts[0](strip, inverse)
        like = shards[0][1].values
        total = np.zeros((len(inverse), like.shape[1]), fixed_type(like))
        for part in parts:
            compact.add(total, part(strip, inverse))
        return compact.of(total, like.shape[1])


CPU = Cpu()
