"""A sum of which nobody learns more than the total.

Each pair of sites shares a key stream, which one adds to its part and the other subtracts. Parts
are integers on a common grid, and wrap around, so a masked part is uniformly random and the masks
cancel exactly. Every site takes part in every job, so none can drop out.
"""

from collections.abc import Awaitable, Callable, Sequence
from functools import partial
from typing import NamedTuple

import numpy as np
from cryptography.hazmat.primitives.asymmetric.x25519 import X25519PrivateKey, X25519PublicKey

from farspan.arrays import Array
from farspan.codec.exact import pack
from farspan.dataflow.blocks import Block, Deferred, mixed
from farspan.dataflow.messages import Channel, Message, Split, exchange
from farspan.dataflow.site import Site
from farspan.errors import Refused
from farspan.keystream import Key
from farspan.sums.api import Finish, Forecast, Request

MOST_STEPS = 2**15 - 2**7  # in a total, less room for the sites' rounding


def public_key(private: Key) -> bytes:
    """What a site tells the others before a sum."""
    return X25519PrivateKey.from_private_bytes(private.secret).public_key().public_bytes_raw()


class Masks:
    """A site's masks for one sum, given all sites' public keys in their order.

    A mask must never cover two different values. So each site must have another private key for
    each other value of its part, and every mask depends on all of the keys. `context` has whatever
    else the values depend on, and is the same at all sites.
    """

    def __init__(self, private: Key, public: Sequence[bytes], place: int, context: bytes) -> None:
        own, labels = X25519PrivateKey.from_private_bytes(private.secret), [*public, context]
        try:
            self._pairs = [
                (Key(own.exchange(X25519PublicKey.from_public_bytes(key))).derive(*labels), other)
                for other, key in enumerate(public)
                if other != place
            ]
        except ValueError as error:
            raise Refused(f"a site's key for masks is malformed: {error}") from error
        self._place = place

    def cover(self, strip: int, integers: Array) -> Array:
        """Add the masks to int16 values, in place."""
        for key, other in self._pairs:
            mask = key.derive(strip).integers(integers.shape, np.int16)
            (np.add if self._place < other else np.subtract)(integers, mask, out=integers)
        return integers


class Terms(NamedTuple):
    """Of one sum. Entry (i, j) of a strip is rounded to steps(strip)[i] * units[j].

    No value of the total may pass `MOST_STEPS` of its steps.
    """

    masks: Masks
    steps: Callable[[int], Array]
    units: Array


def masked_exchange(
    site: Site,
    kinds: tuple[str, str],
    round: int,
    split: Split,
    own: Block,
    terms: Callable[[], Awaitable[Terms]],
    answer: Callable[[int, Array], Awaitable[bytes]],
) -> tuple[Channel, Channel]:
    """Like `exchange`, where each strip's owner answers to the total, as int16 steps."""

    def encode(strip: int, make: Deferred, agreed: Terms) -> bytes:
        steps = make() / agreed.units.astype(np.float32) / agreed.steps(strip)[:, None]
        integers = np.rint(steps).astype(np.int64).astype(np.int16)
        return pack(agreed.masks.cover(strip, integers), compress=False)

    def add_up(items: int, messages: list[Message]) -> Array:
        total = np.zeros((items, own.width), np.int16)
        for message in messages:
            total += message.arrays(("i2", items, own.width))[0]
        return total

    async def send(strip: int) -> bytes:
        return await site.compute(encode, strip, await own.part(strip), await terms())

    async def combine(strip: int, messages: list[Message]) -> bytes:
        items = len((await terms()).steps(strip))
        return await answer(strip, await site.compute(add_up, items, messages))

    return exchange(site, kinds, round, split, send, combine)


def masked_total(site: Site, split: Split, round: int, own: Block, terms: Terms) -> Block:
    """The float32 sum of the sites' blocks over the units, at every site."""

    async def agreed() -> Terms:
        return terms

    def encode(total: Array) -> bytes:
        return pack(total << 1 ^ total >> 15)  # the sign goes last, which compresses better

    def decode(message: Message) -> Array:
        steps = terms.steps(message.address.part).astype(np.float32)
        (folded,) = message.arrays(("i2", len(steps), own.width))
        total: Array = (folded.view(np.uint16) >> 1).view(np.int16) ^ -(folded & 1)
        return np.asarray(total * steps[:, None])

    async def part(strip: int) -> Deferred:
        return partial(decode, await totals.read(strip))

    def drop() -> None:
        parts.drop()
        totals.drop()

    parts, totals = masked_exchange(
        site, ("masked", "total"), round, split, own, agreed, lambda _, t: site.compute(encode, t)
    )
    return Block(own.width, part, drop)


class MaskedSum:
    """The form of `Sum` that needs no forecast.

    `terms()` are those of the latest product. `refine` may improve a total, given in units.
    """

    def __init__(
        self,
        site: Site,
        split: Split,
        terms: Callable[[], Callable[[], Awaitable[Terms]]],
        refine: Callable[[Array], Array],
    ) -> None:
        self._site = site
        self._split = split
        self._terms = terms
        self._refine = refine
        self._last: Channel | None = None

    def residual(self, request: Request, finish: Finish) -> Channel:
        terms, expected = self._terms(), mixed(request.basis, request.expected)

        def work(strip: int, total: Array, agreed: Terms, take_off: Deferred) -> bytes:
            lines = self._refine(total * agreed.steps(strip).astype(np.float32)[:, None])
            lines *= agreed.units
            lines -= take_off()
            return finish(strip, lines)

        async def answer(strip: int, total: Array) -> bytes:
            parts = await terms(), await expected.part(strip)
            return await self._site.compute(work, strip, total, *parts)

        if self._last:
            self._last.drop()
        where = self._site, ("masked", "step"), request.round, self._split
        self._last, answers = masked_exchange(*where, request.products, terms, answer)
        return answers

    def restart(self, round: int, basis: Sequence[Block], forecast: Forecast) -> list[Block]:
        return []
