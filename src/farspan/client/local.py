"""A version that is whole in this process's memory, and so needs no site."""

from collections.abc import Iterator
from typing import Any, Self

import numpy as np
from numpy.typing import NDArray

from farspan.client.versions import PinnedVersion
from farspan.versions.api import Manifest
from farspan.versions.block import Block


class LocalVersion:
    """Reads like a `PinnedVersion`."""

    def __init__(self, manifest: Manifest, whole: Block, mean_products: list[float]) -> None:
        self.manifest = manifest
        self.whole = whole
        self.mean_products = mean_products

    @classmethod
    def of(cls, pinned: PinnedVersion) -> Self:
        """Download every block."""
        whole = empty_block(pinned.manifest)
        for start, block in pinned.blocks():
            for target, part in zip(whole, block, strict=True):
                if target is not None:
                    target[start : start + len(block.mean)] = part
        return cls(pinned.manifest, whole, pinned.mean_products)

    def blocks(self) -> Iterator[tuple[int, Block]]:
        """Every block in order, each with its first item."""
        width = self.manifest.solution.strip_width
        for start in range(0, len(self.whole.mean), width):
            yield start, self.items(slice(start, start + width))

    def items(self, items: NDArray[Any] | slice) -> Block:
        """The parameters of the given columns, in that order."""
        components, mean, idf = self.whole
        return Block(components[items], mean[items], None if idf is None else idf[items])

    def release(self) -> None:
        """There is no lease to end."""


def empty_block(manifest: Manifest) -> Block:
    """Room for the parameters of all of a version's items."""
    columns, k = manifest.solution.columns, manifest.solution.k
    idf = np.empty(columns, np.float32) if manifest.model.weighting.idf else None
    return Block(np.empty((columns, k), np.float32), np.empty(columns, np.float32), idf)
