"""Pools the sites' moments, a band of columns at a time. A private site's leave only here."""

from collections.abc import Awaitable, Callable
from functools import partial
from typing import NamedTuple

import numpy as np

from farspan.algorithm import moments
from farspan.algorithm.columns import Columns, decode_band
from farspan.algorithm.job import Job, Source
from farspan.algorithm.privacy import mean, noise
from farspan.algorithm.privacy.sizes import Survey
from farspan.arrays import Array
from farspan.codec.exact import pack
from farspan.codec.multiples import narrowest
from farspan.dataflow.messages import Channel, Message, exchange, expect
from farspan.dataflow.parts import Parts, on_every_node
from farspan.dataflow.site import Arrays, Site
from farspan.kernels.tally import Tally
from farspan.weighting import inverse_frequency

_AWAITED_BANDS = 64


class Pooled(NamedTuple):
    """The result, and the messages that it came from."""

    columns: Columns
    own: Channel
    means: Channel
    own_counts: Parts  # the site's exact ones, by band. They never leave it.


class Pooling:
    """`tallies` are the shards', `size` is the site's (rows, entries), and a private site must
    pass its `survey`.
    """

    def __init__(self, site: Site, job: Job, source: Source) -> None:
        self._site = site
        self._job = job
        self._layout = job.layout
        self._source = source
        self._bands = job.split(site, job.layout.bands)
        expect(site, "fill" if job.model.weighting.idf else "moments", 0, self._bands)

    async def moments(
        self, job: Job, round: int, tallies: Parts, size: Array, survey: Survey | None
    ) -> Pooled:
        """Every column's mean and spread, with the noise that `job` allows for."""
        layout, kinds = self._layout, ("moments", "mean")

        async def combine(_: int, sizes: Array, joint: Tally) -> bytes:
            return await self._site.compute(moments.pack_mean, sizes, joint, layout.settings.centre)

        own, means, counts = await self._pool(job, kinds, round, tallies, size, combine, survey)
        bands = await self._all_bands(means, partial(decode_band, layout=layout))
        return Pooled(await self._site.compute(Columns, bands, layout), own, means, counts)

    async def idf(self, tallies: Parts, size: Array, survey: Survey | None) -> Array:
        """Every column's inverse frequency."""

        def weights(rows: int, noises: Array, seen: Array, old: Array | None) -> bytes:
            counts = mean.counts(rows, noises, seen, old) if noises.any() else seen
            return pack(inverse_frequency(counts, rows))

        async def combine(band: int, sizes: Array, joint: Tally) -> bytes:
            rows, noises, old = int(sizes[:, 0].sum()), sizes[:, 4], None
            if self._layout.inherited and noises.any():
                old = await self._parent_idf(self._layout.band(band))
            return await self._site.compute(weights, rows, noises, joint.entries, old)

        def decode(message: Message) -> Arrays:
            return message.arrays(("f4", self._band_items(message.address.part)))

        _, answers, _ = await self._pool(
            self._job, ("fill", "idf"), 0, tallies, size, combine, survey
        )
        return np.concatenate([idf for (idf,) in await self._all_bands(answers, decode)])

    def shares(self, pooled: Pooled) -> Parts:
        """The site's part of each item's entries, by strip."""
        site, layout, name = self._site, self._layout, "shares from a band"
        _, own, means, _ = pooled

        def divide(tally: Message, joint: Message) -> Arrays:
            items = self._band_items(joint.address.part)
            counts = moments.unpack_tally(tally, items)[1].entries
            return [(counts / moments.unpack_mean(joint, items)[-2].clip(1)).astype(np.float32)]

        async def of_band(band: int) -> Arrays:
            return await site.compute(
                divide, await own.read(band, site.name), await means.read(band)
            )

        async def from_band(strip: int) -> Arrays:
            band, start = divmod(layout.span(strip).start, layout.band_width)
            return [(await bands(band))[0][start : start + layout.strip_width]]

        async def of_strip(strip: int) -> Arrays:
            holder = bands.holders[layout.span(strip).start // layout.band_width]
            return await site.ask(holder, name, strip)

        bands = Parts(site, "shares of bands", self._bands.holders, of_band)
        site.define(name, from_band)
        return Parts(site, "shares", self._job.split(site, layout.strips).holders, of_strip)

    async def _pool(
        self,
        job: Job,
        kinds: tuple[str, str],
        round: int,
        tallies: Parts,
        size: Array,
        combine: Callable[[int, Array, Tally], Awaitable[bytes]],
        survey: Survey | None,
    ) -> tuple[Channel, Channel, Parts]:
        """Have each band's owner `combine` the sites' sizes and their joint tally."""
        site, layout = self._site, self._layout
        size = np.r_[size, job.policy != "open", job.policy == "masked"]
        assert survey or job.policy == "open"
        if job.allowance.usual:  # some site is private, and an open one is its witness
            await noise.pay_for_tally(job, self._source, survey, kinds[0])

        async def tally(band: int) -> Tally:
            return await site.compute(moments.site_tally, await by_node(band))

        async def counted(band: int) -> Arrays:
            return [narrowest((await tally(band)).entries)]

        def encode(band: int, own: Tally) -> bytes:
            if survey:
                return noise.pack_tally(job, survey, kinds[0], own, layout.band(band), size)
            return moments.pack_tally(own, size, kinds[0] == "fill")

        async def on_this_node(band: int) -> Arrays:
            parts = zip(tallies.units, await tallies.local(), strict=True)
            own = {shard: part[1:] for shard, part in parts}
            return await site.compute(moments.band_part, own, band, layout.band(band))

        async def send(band: int) -> bytes:
            own = await tally(band)
            if kinds[0] == "moments" and job.allowance.usual and band in counts.missing():
                await counts.put(band, [narrowest(own.entries)])
            return await site.compute(encode, band, own)

        async def answer(band: int, messages: list[Message]) -> bytes:
            items = self._band_items(band)
            return await combine(band, *await site.compute(moments.pool, messages, items))

        by_node = on_every_node(site, f"{kinds[0]} {round} by node", on_this_node)
        counts = Parts(site, f"counts of {kinds[0]} {round}", self._bands.holders, counted)
        return *exchange(site, kinds, round, self._bands, send, answer), counts

    async def _parent_idf(self, span: slice) -> Array | None:
        """It may end early. A strip at a time, since the loadings come with it."""
        width, found = self._layout.strip_width, []
        for start in range(span.start, span.stop, width):
            idf = (await self._source.parent(slice(start, min(start + width, span.stop)))).idf
            if idf is None:
                return None
            found.append(idf)
        return np.concatenate(found)

    def _band_items(self, band: int) -> int:
        span = self._layout.band(band)
        return int(span.stop - span.start)

    def _all_bands(
        self, channel: Channel, decode: Callable[[Message], Arrays]
    ) -> Awaitable[list[Arrays]]:
        async def one(band: int) -> Arrays:
            return await self._site.compute(decode, await channel.read(band))

        return self._site.each(range(self._layout.bands), one, _AWAITED_BANDS)
