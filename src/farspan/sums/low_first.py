"""A masked sum that sends the high bits only of the lines that need them.

A masked integer is random, so it cannot be compressed, and must be as wide as its total may be.
Most totals are far smaller than that. So each site first sends the low bits, and checksums of the
other bits of each line. Checksums are linear, so the owner sees which lines' totals have wrapped
around, and asks for their high bits. That takes one more round trip.

All that a site sends follows from its masked integers, so nobody learns more than from those.
journal/low-bits-first.md has the figures.
"""

from collections.abc import Awaitable, Callable
from typing import NamedTuple

import numpy as np

from farspan.arrays import Array
from farspan.codec.exact import pack
from farspan.dataflow.blocks import Deferred
from farspan.dataflow.messages import Channel, Message, Split, exchange
from farspan.dataflow.parts import Parts
from farspan.dataflow.site import Arrays, Site
from farspan.kernels import fields
from farspan.keystream import KEY_BYTES, Key
from farspan.sums.masked import Masks, signed

# A line with one wrapped value fails every checksum, and one with more passes each with a chance of
# 2^-15. The widest job has about 2^30 lines in all its rounds.
_CHECKSUMS, _CHECK_BITS = 3, 16


class Bits(NamedTuple):
    """Of a part's totals: what each line or column likely needs, and the most for each value."""

    likely: Array
    most: Array


class Owned(NamedTuple):
    """What an owner needs. Totals are taken less the `centre`, and `finish` makes the answer."""

    centre: Array | int
    finish: Callable[[Array], bytes]


class Words:
    """How one part is coded. The lowest few bits of each masked integer are `dropped`."""

    def __init__(self, bits: Bits, round: int, part: int, dropped: int = 0) -> None:
        self._part, self._dropped = part, dropped
        self._most = bits.most.astype(np.uint8, copy=False)
        self._low = np.minimum(bits.likely.astype(np.uint8, copy=False), self._most)
        self._high = self._most - self._low
        low, high = (bits.max(axis=1, initial=0) for bits in (self._low, self._high))
        checks = np.minimum(high.clip(_CHECK_BITS), 64 - dropped - low) * (high > 0)
        self._checks = np.repeat(checks[:, None], _CHECKSUMS, axis=1)
        self._masked_bits = int(max(self._most.max(initial=0), (low + checks).max(initial=0)))
        self._check_type = np.min_scalar_type((1 << int(checks.max(initial=_CHECK_BITS))) - 1)
        public = Key(bytes(KEY_BYTES)).derive(round, part)
        self._factors = public.integers((_CHECKSUMS, self._low.shape[1]), self._check_type) | 1

    def split(self, masks: Masks, integers: Array) -> tuple[bytes, Array]:
        """A site's first message, and the bits that it holds back."""
        words = masks.hidden(self._part, integers, self._masked_bits, self._dropped)
        high = words >> self._low
        low = fields.packed(words, self._low), fields.packed(self._sums(high), self._checks)
        narrow = np.min_scalar_type((1 << int(self._high.max(initial=0))) - 1)
        return pack(*low, compress=False), high.astype(narrow)

    def wrapped(self, lows: list[Message], centre: Array | int) -> bytes:
        """The owner's first answer: the lines whose low bits do not add up to their totals."""
        low, checks = self._added(lows, self._low, self._checks)
        low -= centre
        high = signed(low, self._low)  # that the sites have in all, if nothing has wrapped
        high -= low
        high >>= self._low
        misses = self._sums(high).astype(np.int64) - checks
        return pack(np.packbits(signed(misses, self._checks).any(axis=1)))

    def rest(self, held: Array, wrapped: Message) -> bytes:
        """A site's second message."""
        lines = self._lines(wrapped)
        return pack(fields.packed(held[lines], self._high[lines]), compress=False)

    def total(
        self, lows: list[Message], wrapped: Message, highs: list[Message], centre: Array | int
    ) -> Array:
        """Less the centre, as int64."""
        lines, (low, _) = self._lines(wrapped), self._added(lows, self._low, self._checks)
        low[lines] += self._added(highs, self._high[lines])[0] << self._low[lines]
        return signed(low - centre, np.where(lines[:, None], self._most, self._low))

    def _sums(self, high: Array) -> Array:
        return np.asarray(np.einsum("ij,cj->ic", high.astype(self._check_type), self._factors))

    def _lines(self, wrapped: Message) -> Array:
        (flags,) = wrapped.arrays(("u1", -(-len(self._low) // 8)))
        return np.unpackbits(flags, count=len(self._low)).view(bool)

    @staticmethod
    def _added(messages: list[Message], *bits: Array) -> list[Array]:
        forms = [("u1", fields.size_bytes(own)) for own in bits]
        each = zip(*(message.arrays(*forms) for message in messages), strict=True)
        return [fields.added(list(parts), own) for parts, own in zip(each, bits, strict=True)]


def exchange_low_first(
    site: Site,
    round: int,
    split: Split,
    masks: Masks,
    integers: Callable[[int], Awaitable[Deferred]],
    bits: Callable[[int], Awaitable[Callable[[], Bits]]],
    owned: Callable[[int], Awaitable[Callable[[], Owned]]],
    dropped: int = 0,
) -> Channel:
    """An `exchange` of this site's `integers`. Returns the owners' answers."""

    async def words_of(part: int) -> Callable[[], Words]:
        make = await bits(part)
        return lambda: Words(make(), round, part, dropped)

    async def halves_of(part: int) -> Arrays:
        make, words = await integers(part), await words_of(part)
        low, held = await site.compute(lambda: words().split(masks, make()))
        return [np.frombuffer(low, np.uint8), held]

    async def send_low(part: int) -> bytes:
        return (await halves(part))[0].tobytes()

    async def answer_low(part: int, messages: list[Message]) -> bytes:
        words, own = await words_of(part), await owned(part)
        return await site.compute(lambda: words().wrapped(messages, own().centre))

    async def send_high(part: int) -> bytes:
        message = await wrapped.read(part)
        (_, held), words = await halves(part), await words_of(part)
        halves.drop([part])
        if split.owners[part] != site.name:
            lows.drop([part])
        return await site.compute(lambda: words().rest(held, message))

    async def answer_high(part: int, messages: list[Message]) -> bytes:
        def finish() -> bytes:
            centre, finish = own()
            return finish(words().total(*firsts, messages, centre))

        firsts = await lows.from_all(part), await wrapped.read(part)
        words, own = await words_of(part), await owned(part)
        for channel in lows, wrapped, highs:
            channel.drop([part])
        return await site.compute(finish)

    halves = Parts(site, f"halves of masked {round}", split.holders, halves_of)
    lows, wrapped = exchange(site, ("masked", "wrapped"), round, split, send_low, answer_low)
    highs, answers = exchange(site, ("high", "step"), round, split, send_high, answer_high)
    return answers
