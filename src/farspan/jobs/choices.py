"""Carries admins' rollbacks and promotions to every site, and fetches the versions they choose."""

import logging
from functools import partial

from farspan.concurrency import Backoff, together
from farspan.errors import FarspanError
from farspan.jobs import repair
from farspan.jobs.site import CALL_TIMEOUT_S, LONGEST_PAUSE_S, RETRY_S, SiteServices
from farspan.specs import Name
from farspan.transport.api import Method
from farspan.versions.api import Choice

ByModel = dict[Name, Choice]
TRADE: Method[ByModel, ByModel] = Method("jobs.choices", ByModel, ByModel)

logger = logging.getLogger(__name__)


class Choices:
    """Runs on the leader. Each site keeps the weightiest choice that it has heard of.

    A new leader trades once with every site, since its own may have gone back to a backup. After
    that it sends nothing until there is a new choice.
    """

    def __init__(self, site: SiteServices) -> None:
        self._site = site
        site.versions.reads.peers = lambda: site.peers
        site.serve(TRADE, self._hear)
        site.host.log.while_leader("jobs.choices", self._run)

    async def _run(self) -> None:
        site = self._site
        copying = repair.keep_copying(site, self._missing, partial(repair.copy_version, site))
        await together([*map(self._keep_trading, site.host.config.peers), copying])

    async def _keep_trading(self, peer: str) -> None:
        site, backoff = self._site, Backoff(RETRY_S, LONGEST_PAUSE_S)
        traded: ByModel | None = None

        def due() -> bool:
            return peer in site.peers and site.versions.choices() != traded

        while True:
            await site.host.log.until(due)
            own = site.versions.choices()
            try:
                theirs = await site.border.call(
                    peer, TRADE, own, timeout_s=CALL_TIMEOUT_S, backoff=backoff
                )
                await self._hear(peer, theirs)
            except FarspanError as error:
                logger.debug("site %s has not traded its choices of versions: %s", peer, error)
                await backoff.wait(RETRY_S)
            else:
                traded, backoff = own, Backoff(RETRY_S, LONGEST_PAUSE_S)

    async def _hear(self, peer: str, theirs: ByModel) -> ByModel:
        site = self._site
        first = site.state.first_versions
        if current := {m: choice for m, choice in theirs.items() if choice.to >= first.get(m, 1)}:
            await site.versions.hear_choices(peer, current)
        return site.versions.choices()

    def _missing(self) -> list[tuple[str, int]]:
        """But for those that an open job will publish, or that catching up may overtake."""
        state = self._site.state
        return [
            (model, choice.to)
            for model, choice in self._site.versions.awaited().items()
            if model in state.models
            and not (choice.job in state.open or state.unasked or model in state.wanted)
        ]
