"""Seeded random directions, which every node can make for itself."""

from collections.abc import Callable
from functools import partial

import numpy as np

from farspan.algorithm.layout import Layout
from farspan.algorithm.ritz import PLAIN_PROBES
from farspan.algorithm.rows import Directions, Rows
from farspan.arrays import Array, reciprocal
from farspan.kernels.products import Narrow, narrow


def random_bytes(shape: tuple[int, int], *seed: int) -> Array:
    """Seeded int8 noise."""
    words = np.random.PCG64(seed).random_raw(-(-shape[0] * shape[1] // 8))
    return words.view(np.int8)[: shape[0] * shape[1]].reshape(shape)


def job_bytes(layout: Layout, width: int, key: int, strip: int) -> Array:
    """One strip of a job's noise. A warm job's is not its parent's, which may have fitted that."""
    night = layout.parent_version * bool(layout.inherited)
    return random_bytes((layout.items(strip), width), layout.settings.seed, key, strip, night)


def random_directions(
    rows: Rows, name: str, width: int, key: int, weighted: bool = False
) -> Directions:
    """Seeded signs on the used items. `weighted` divides them by the items' scales."""
    dtype = np.dtype(np.float64 if rows.layout.textbook else np.int8)

    def make(strip: int) -> Narrow:
        scale = rows.columns.item_scale(strip)
        signs = job_bytes(rows.layout, width, key, strip) >> 7 | 1
        if weighted:  # `narrow` gives scales that crowded tiles can multiply in integers
            return narrow(signs * reciprocal(scale)[:, None], dtype)
        return Narrow(signs.astype(dtype, copy=False), np.sign(scale))

    async def part(strip: int) -> Callable[[], Narrow]:
        return await rows.site.alike((name, strip), partial(make, strip))

    return rows.rounded_directions(name, width, dtype, part)


def plain_probes(rows: Rows) -> Directions:
    """Random directions, whose products with a vector show its length."""
    return random_directions(rows, "plain probes", PLAIN_PROBES, key=2)


def fixed_probes(rows: Rows, name: str, width: int) -> Directions:
    """Random signs, which are the same in every job with strips of that width."""
    dtype = np.dtype(np.float64 if rows.layout.textbook else np.int8)

    def make(strip: int) -> Narrow:
        used = rows.columns.used[rows.layout.span(strip)]
        signs = random_bytes((len(used), width), 2, strip) >> 7 | 1
        return Narrow(signs.astype(dtype, copy=False), used.astype(np.float32))

    async def part(strip: int) -> partial[Narrow]:
        return partial(make, strip)

    return rows.rounded_directions(name, width, dtype, part, backward=False)
