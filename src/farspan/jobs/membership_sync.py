"""Trades views of the federation with the other sites: members, consents and deletions."""

from farspan.failpoints import failpoint
from farspan.jobs.commands import HearView
from farspan.jobs.history import Mark
from farspan.jobs.membership import View
from farspan.jobs.site import CALL_TIMEOUT_S, SiteServices
from farspan.transport.api import Method

VIEW: Method[View, View] = Method("jobs.view", View, View)


class MembershipSync:
    """Runs on the leader."""

    def __init__(self, site: SiteServices) -> None:
        self._site = site
        site.border.serve(VIEW, self._answer)  # also to sites that are not members, so they know
        site.host.log.while_leader("jobs.drop_deleted", self._keep_dropping)

    def view(self) -> View:
        state = self._site.state
        return View(
            sites=tuple(self._site.sites),
            founded=state.membership.sites is not None,
            changes=state.membership.changes,
            consents=state.membership.consents,
            revision=Mark(state.history.epoch, state.membership.revised_us),
            first_versions=dict(state.first_versions),
            first_generations=self._site.rows.first_generations(),
        )

    async def trade(self, peer: str) -> None:
        view = await self._ready_view()
        answer = await self._site.border.call(peer, VIEW, view, timeout_s=CALL_TIMEOUT_S)
        await self._hear(peer, answer)

    async def _answer(self, peer: str, view: View) -> View:
        await self._hear(peer, view)
        return await self._ready_view()

    async def _hear(self, peer: str, view: View) -> None:
        site = self._site
        if peer in site.peers:
            failpoint("jobs.before_view")
            await site.propose(HearView(site.name, site.host.config.sites, peer, view))
            failpoint("jobs.after_view")
            known = site.rows.first_generations()
            for dataset, first_generation in view.first_generations.items():
                if first_generation > known.get(dataset, 0):
                    await site.rows.delete(dataset, first_generation)

    async def _ready_view(self) -> View:
        """A site that shows a retirement must already know the datasets' new owner."""
        site, view = self._site, self.view()
        for owner in {dataset.owner for dataset in site.rows.datasets()}:
            if (heir := site.state.membership.successor(owner)) != owner:
                await site.rows.transfer(owner, heir)
        return view

    async def _keep_dropping(self) -> None:
        site = self._site

        def deleted() -> list[tuple[str, int]]:
            firsts = site.state.first_versions.items()
            return [each for each in firsts if site.versions.has_any_before(*each)]

        while True:
            await site.host.log.until(deleted)
            for model, first_version in deleted():
                await site.versions.drop_before(model, first_version)
