"""Before a masked sum, the sites agree on one cap, and trade keys.

Each relies on the others' noise, so all must scale their rows and their noise alike.
"""

from collections.abc import Awaitable, Callable, Sequence
from functools import partial
from typing import NamedTuple

import numpy as np
from msgspec import msgpack
from msgspec.structs import replace

from farspan.algorithm.privacy import noise, sizes
from farspan.algorithm.privacy.guard import Guard
from farspan.algorithm.rows import Rows
from farspan.arrays import Array
from farspan.codec.exact import pack
from farspan.dataflow.messages import Channel, Message, exchange, whole
from farspan.keystream import KEY_BYTES, Key
from farspan.sums.masked import MOST_STEPS, Masks, public_key

_GRID = 0.5  # of a site's noise; rounding to it adds 2% to the variance
_MOST_NOISE = 16  # in a total, in caps


class Agreement(NamedTuple):
    """For one product."""

    caps: Array  # one for each share of rows to leave whole
    longest: float  # no column of the pooled scores is longer
    masks: Masks
    fresh: Key  # for this site's noise


def noise_share(rows: Rows) -> float:
    """Of the noise's deviation, at each private site. Any one site's peers add all of it."""
    return float(1 / np.sqrt(max(rows.columns.private_sites - 1, 1)))


def total_deviation(rows: Rows) -> float:
    """Of all sites' noise on one value, in caps and per unit of `noise.LEVEL`."""
    return float(noise_share(rows) * np.sqrt(rows.columns.private_sites))


def grid(rows: Rows, longest_in_caps: float, strip: int) -> Array:
    """Each item's step, in caps. A value is at most its item's length times the scores'."""
    most = 2 * rows.columns.length(strip) * longest_in_caps + _MOST_NOISE
    steps: Array = np.maximum(most / MOST_STEPS, _GRID * noise.LEVEL * noise_share(rows))
    return steps


def agree(
    rows: Rows,
    guard: Guard,
    number: int,
    measure: Callable[[], Awaitable[Array]],
    uncapped: Sequence[float],
) -> Callable[[], Awaitable[Agreement]]:
    """`measure` gives the exposures' histogram, the scores' checksum, and their sums of squares."""
    site, width = rows.site, len(uncapped) + 1

    async def keep(_: int) -> bytes:
        return pack(await measure())

    async def own() -> tuple[Array, Key]:
        message = await measured.read(0)
        (sums,) = message.arrays(("f8", range(sizes.RUNGS, 2 * sizes.RUNGS)))
        return sums, guard.noise.fresh("masks", number, sums, guard.noise.epoch, guard.private)

    async def send(_: int) -> bytes:
        sums, private = await own()
        counts, squares = sums[: sizes.RUNGS], sums[sizes.RUNGS + 1 :]
        caps = [sizes.quantile(counts, share) for share in uncapped]
        rungs = sizes.rung(np.r_[caps, np.sqrt(squares.max())])
        numbers = np.r_[rows.count * counts.any(), rungs].astype(np.int64)
        return pack(numbers, np.frombuffer(public_key(private), np.uint8))

    async def answer(_: int, messages: list[Message]) -> bytes:
        forms = ("i8", 1 + width), ("u1", KEY_BYTES)
        numbers, keys = map(np.array, zip(*(m.arrays(*forms) for m in messages), strict=True))
        numbers = numbers[numbers[:, 0] > 0]
        if not len(numbers):
            return pack(np.ones(width), keys)
        *caps, lengths = sizes.height(numbers[:, 1:].clip(0, sizes.RUNGS - 1)).T
        pooled = [
            np.quantile(each, max(share, 0.5) - 0.05, weights=numbers[:, 0], method="inverted_cdf")
            for each, share in zip(caps, uncapped, strict=True)
        ]
        return pack(np.r_[pooled, np.sqrt(np.square(lengths).sum())], keys)

    async def read() -> Agreement:
        forms = ("f8", width), ("u1", len(site.sites), KEY_BYTES)
        numbers, keys = (await answers.read(0)).arrays(*forms)
        private, public = (await own())[1], [key.tobytes() for key in keys]
        # With the same scores, other settings may still choose another cap or rounding.
        settings = msgpack.encode(replace(rows.layout.settings, seed=0, max_privacy_cost=None))
        masks = Masks(private, public, site.sites.index(site.name), settings)
        fresh = private.derive(*public, rows.layout.strip_width)
        return Agreement(numbers[:-1], float(numbers[-1]), masks, fresh)

    measured = Channel(site, "sizes", number, whole(site, site.name))
    measured.keep_at_site(keep)
    _, answers = exchange(
        site, ("caps", "bound"), number, whole(site, rows.coordinator), send, answer
    )
    return partial(site.shared.run, f"agreement {number}", read)
