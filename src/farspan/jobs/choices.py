"""Carries admins' rollbacks and promotions to every site, and fetches the versions they choose."""

import logging

from msgspec import Struct

from farspan.concurrency import Backoff, together
from farspan.errors import FarspanError
from farspan.jobs import repair
from farspan.jobs.site import CALL_TIMEOUT_S, LONGEST_PAUSE_S, RETRY_S, SiteServices
from farspan.specs import Name
from farspan.transport.api import Method
from farspan.versions.api import Choice


class Standing(Struct, frozen=True):
    """A site's choices, by model, and the models whose chosen version it has yet to copy."""

    choices: dict[Name, Choice]
    awaited: list[Name]


TRADE: Method[Standing, Standing] = Method("jobs.choices", Standing, Standing)

logger = logging.getLogger(__name__)


class Choices:
    """Runs on the leader. Each site keeps the weightiest choice that it has heard of.

    A new leader trades once with every site, since its own may have gone back to a backup. After
    that it sends nothing until there is a new choice, or it has copied a chosen version.
    """

    def __init__(self, site: SiteServices) -> None:
        self._site = site
        site.versions.reads.peers = lambda: site.peers
        site.versions.reads.committed = self._committed
        site.serve(TRADE, self._hear)
        site.host.log.while_leader("jobs.choices", self._run)

    async def _run(self) -> None:
        site = self._site
        copying = repair.keep_copying(site, self._missing, self._copy)
        await together([*map(self._keep_trading, site.host.config.peers), copying])

    async def _keep_trading(self, peer: str) -> None:
        site, backoff = self._site, Backoff(RETRY_S, LONGEST_PAUSE_S)
        traded: Standing | None = None

        def due() -> bool:
            return peer in site.peers and self._standing() != traded

        while True:
            await site.host.log.until(due)
            own = self._standing()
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

    async def _hear(self, peer: str, theirs: Standing) -> Standing:
        site = self._site
        first = site.state.first_versions
        choices = theirs.choices.items()
        if current := {m: choice for m, choice in choices if choice.to >= first.get(m, 1)}:
            await site.versions.hear_choices(peer, current, theirs.awaited)
        return self._standing()

    def _standing(self) -> Standing:
        return Standing(self._site.versions.choices(), sorted(self._site.versions.awaited()))

    def _committed(self, model: str) -> set[int]:
        state = self._site.state
        jobs = (job for job in state.closed.values() if job.committed and not state.deleted(job))
        return {job.definition.version for job in jobs if job.definition.model_name == model}

    async def _copy(self, model: str, choice: Choice) -> None:
        try:
            await repair.copy_version(self._site, model, choice.to)
        except repair._Nowhere:
            await self._site.versions.abandon(model, choice)

    def _missing(self) -> list[tuple[str, Choice]]:
        """But for those that an open job will publish, or that catching up may overtake."""
        state = self._site.state
        return [
            (model, choice)
            for model, choice in self._site.versions.awaited().items()
            if model in state.models
            and not (choice.job in state.open or state.unasked or model in state.wanted)
        ]
