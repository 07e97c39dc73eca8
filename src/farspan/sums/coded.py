"""Each site sends the strip's owner only what a forecast of its part gets wrong.

The sites' parts of a residual stay large while their sum goes to zero, but they change little from
round to round. The forecast is linear, so an owner forecasts their sum as a whole.
"""

from collections.abc import Sequence
from functools import partial

import numpy as np

from farspan.arrays import Array
from farspan.dataflow.blocks import Arithmetic, Block, Deferred, cached, combine, parts_of
from farspan.dataflow.messages import Channel, Message, Split, exchange
from farspan.dataflow.site import Site
from farspan.sums.api import Finish, Forecast, Request, Shares
from farspan.sums.strips import StripCode

_COARSEST = 0.35  # of a site's own news: if all had the same faint news, all would drop it


class CodedSum:
    """`_sent` holds what this site has told the owners, and `_heard` what all have told it."""

    def __init__(self, site: Site, split: Split, code: StripCode, shares: Shares) -> None:
        self._site = site
        self._split = split
        self._code = code
        self._shares = shares
        self._sent: list[Block] = []
        self._heard: list[Block] = []

    def residual(self, request: Request, finish: Finish) -> Channel:
        site, code, width = self._site, self._code, request.products.width
        told, known = request.forecast
        how: Arithmetic = "int16" if request.rough else "plain"
        own = self._forecast(
            self._sent, request.basis, Forecast(told, known + request.expected), how
        )
        joint = self._forecast(self._heard, request.basis, request.forecast, how, shared=False)

        async def send(strip: int) -> bytes:
            product, forecast = await request.products.part(strip), await own.part(strip)

            def encode() -> bytes:
                news, sites = product(), len(site.sites)
                news -= forecast()
                error = request.errors(strip)
                own_error = _COARSEST * code.lengths(strip, news)
                return code.encode(
                    strip, news, own_error.clip(error / sites, error / np.sqrt(sites))
                )

            return await site.compute(encode)

        async def answer(strip: int, news: list[Message]) -> bytes:
            forecast = await joint.part(strip) if len(told) else lambda: None
            return await site.compute(lambda: finish(strip, code.add_up(news, width, forecast())))

        async def sent(strip: int) -> Deferred:
            return partial(code.decode, await up.read(strip, site.name), width)

        async def heard(strip: int) -> Deferred:
            return partial(code.add_up, await up.from_all(strip), width)

        up, down = exchange(site, ("residual", "step"), request.round, self._split, send, answer)
        self._sent = [*self._sent, Block(width, sent, up.drop)]
        self._heard = [*self._heard, Block(width, heard)]
        return down

    def restart(self, round: int, basis: Sequence[Block], forecast: Forecast) -> list[Block]:
        site, holders, replaced = self._site, self._split.holders, self._sent + self._heard
        own = self._forecast(self._sent, basis, forecast, "plain")
        joint = self._forecast(self._heard, basis, forecast, "plain", shared=False)
        self._sent = [cached(site, f"sent {round}", holders, own)]
        self._heard = [cached(site, f"heard {round}", holders, joint)]
        return replaced

    def _forecast(
        self,
        told: Sequence[Block],
        basis: Sequence[Block],
        forecast: Forecast,
        how: Arithmetic,
        shared: bool = True,
    ) -> Block:
        async def part(strip: int) -> Deferred:
            known, earlier = await parts_of(basis, strip), await parts_of(told, strip)
            shares = await self._shares(strip) if shared else None

            def work() -> Array:
                a = combine(known, forecast.known, how)
                if shares is not None:
                    a *= shares[:, None]
                if earlier:
                    a += combine(earlier, forecast.told, how)
                return a.astype(np.float32, copy=False)

            return work

        return Block(forecast.known.shape[1], part)
