"""A sum of which nobody learns more than the total.

Each pair of sites shares a key stream, which one adds to its part and the other subtracts. Parts
are integers on a common grid, and wrap around, so a masked part is uniformly random and the masks
cancel exactly. Every site takes part in every job, so none can drop out.
"""

from collections.abc import Awaitable, Callable, Sequence

import numpy as np
from cryptography.hazmat.primitives.asymmetric.x25519 import X25519PrivateKey, X25519PublicKey

from farspan.arrays import Array
from farspan.codec.exact import pack
from farspan.dataflow.blocks import Block, Deferred
from farspan.dataflow.messages import Channel, Message, Split, exchange
from farspan.dataflow.site import Site
from farspan.errors import Refused
from farspan.keystream import Key

MOST_BITS = 16


def public_key(private: Key) -> bytes:
    """What a site tells the others before a sum."""
    return X25519PrivateKey.from_private_bytes(private.secret).public_key().public_bytes_raw()


class Masks:
    """A site's masks for one sum, given all sites' public keys in their order.

    A mask must never cover two different values. So each site must have another private key for
    each other value of its part, and every mask depends on all of the keys.
    """

    def __init__(self, private: Key, public: Sequence[bytes], place: int) -> None:
        own = X25519PrivateKey.from_private_bytes(private.secret)
        try:
            self._pairs = [
                (Key(own.exchange(X25519PublicKey.from_public_bytes(key))).derive(*public), other)
                for other, key in enumerate(public)
                if other != place
            ]
        except ValueError as error:
            raise Refused(f"a site's key for masks is malformed: {error}") from error
        self._place = place

    def cover(self, strip: int, integers: Array) -> Array:
        """Add the masks to unsigned integers, in place."""
        for key, other in self._pairs:
            mask = key.derive(strip).integers(integers.shape, integers.dtype)
            (np.add if self._place < other else np.subtract)(integers, mask, out=integers)
        return integers


def _planes(bits: Array) -> tuple[Array, list[int]]:
    """The lines from the widest down, and how many of them have each bit."""
    return np.argsort(-bits, kind="stable"), [int((bits > bit).sum()) for bit in range(bits.max())]


def packed(integers: Array, bits: Array) -> Array:
    """The low `bits[i]` bits of each uint16 in line i, one plane after another."""
    order, counts = _planes(bits)
    lines = integers[order]
    halves = lines.astype(np.uint8), (lines[: sum(counts[8:9])] >> 8).astype(np.uint8)
    planes = (halves[bit // 8][:count] & 1 << bit % 8 for bit, count in enumerate(counts))
    return np.concatenate([np.packbits(plane) for plane in planes])


def unpacked(message: Message, bits: Array, width: int) -> Array:
    """The inverse of `packed`."""
    order, counts = _planes(bits)
    ends = np.cumsum([-(-count * width // 8) for count in counts])
    planes = np.split(message.arrays(("u1", int(ends[-1])))[0], ends[:-1])
    halves, integers = (
        np.zeros((2, len(bits) * width), np.uint8),
        np.empty((len(bits), width), "u2"),
    )
    for bit, (count, plane) in enumerate(zip(counts, planes, strict=True)):
        own = np.unpackbits(plane, count=count * width)
        halves[bit // 8, : len(own)] |= own * np.uint8(1 << bit % 8)
    integers[order] = (halves[0] + halves[1] * np.uint16(256)).reshape(-1, width)
    return integers


def masked_exchange(
    site: Site,
    kinds: tuple[str, str],
    round: int,
    split: Split,
    own: Block,
    masks: Masks,
    grid: Callable[[int], tuple[Array, Array]],
    answer: Callable[[int, Array], Awaitable[bytes]],
) -> tuple[Channel, Channel]:
    """Like `exchange`, where each strip's owner answers to the float32 total.

    `grid(strip)` is each line's step and bits. A total that needs more bits wraps around.
    """

    def encode(strip: int, make: Deferred) -> bytes:
        steps, bits = grid(strip)
        integers = np.rint(make() / steps.astype(np.float32)[:, None]).astype(np.int64)
        return pack(packed(masks.cover(strip, integers.astype(np.uint16)), bits), compress=False)

    def add_up(strip: int, messages: list[Message]) -> Array:
        steps, bits = grid(strip)
        total = np.zeros((len(bits), own.width), np.uint16)
        for message in messages:
            total += unpacked(message, bits, own.width)
        spare = (MOST_BITS - bits).astype(np.int16)[:, None]
        signed = total.view(np.int16) << spare >> spare
        return np.asarray(signed * steps.astype(np.float32)[:, None])

    async def send(strip: int) -> bytes:
        return await site.compute(encode, strip, await own.part(strip))

    async def combine(strip: int, messages: list[Message]) -> bytes:
        return await answer(strip, await site.compute(add_up, strip, messages))

    return exchange(site, kinds, round, split, send, combine)
