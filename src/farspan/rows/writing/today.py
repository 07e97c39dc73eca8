"""Which day it is, for judging the day of a load."""

from contextlib import suppress
from datetime import date, timedelta

from farspan.errors import BadInput, NotReady, Unavailable
from farspan.rows.expiry import day_of
from farspan.rows.storage.store import Store
from farspan.transport.api import Method

LARGEST_LAG_DAYS = 366  # that a site's clocks are believed to have
ASK_TIMEOUT_S = 8.0

NEEDED_FROM: Method[None, int] = Method("rows.needed_from", None, int)


class Today:
    def __init__(self, store: Store) -> None:
        self._store = store
        self._host = store.host
        self._host.rpc.serve(NEEDED_FROM, self._ask_other_sites)

    async def for_load(
        self, dataset: str, day: date | None, lasts_us: int = 0
    ) -> tuple[date, date]:
        """The earliest and the latest that it can be. Raises if the load's day lies ahead.

        A reading of the site's clocks that is up to `lasts_us` old may serve.
        """
        now = await self._host.clock.exact(lasts_us)
        earliest, latest, site = day_of(now.least_us), day_of(now.most_us), self._host.config.site
        if day and day > latest + timedelta(1):  # it is tomorrow in some time zones
            cause = f"the load's day is {day}, but today is {latest} (UTC)"
            if day > latest + timedelta(LARGEST_LAG_DAYS):
                raise BadInput(cause)
            raise NotReady(f"{cause} by the clocks of site {site}; are they behind?")
        ledger = self._store.state.ledgers.get(dataset)
        if day and (not ledger or day < (ledger.first_day(earliest) or day)):
            earliest = min(earliest, day_of(await self._needed_from_us(now.least_us)))
        return earliest, latest

    async def _needed_from_us(self, now_us: int) -> int:
        """A day is too old only if it is so for every site's clocks and every unfinished job.

        While a site is silent, this one's time counts without any recent leap forward.
        """
        host, needed_us = self._host, 0
        with suppress(Unavailable):
            if leader := host.log.leader:
                needed_us = await host.rpc.call(leader, NEEDED_FROM, None, ASK_TIMEOUT_S)
        return min(now_us, needed_us or now_us - host.clock.leapt_us())

    async def _ask_other_sites(self, _request: None) -> int:
        return (await self._host.clock.ask_other_sites()).needed_from_us
