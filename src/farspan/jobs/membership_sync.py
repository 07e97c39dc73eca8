"""Trades views of the federation with the other sites: members, consents and deletions."""

import asyncio
import contextlib

from msgspec.structs import replace

from farspan.concurrency import together
from farspan.errors import FarspanError
from farspan.failpoints import failpoint
from farspan.jobs import replaced
from farspan.jobs.api import SiteChange
from farspan.jobs.commands import HearView
from farspan.jobs.history import Mark
from farspan.jobs.membership import View, added_with
from farspan.jobs.site import CALL_TIMEOUT_S, SiteServices
from farspan.jobs.state import drop_key
from farspan.jobs.tombstones import Tombstones, drop_versions
from farspan.transport.api import Method

VIEW: Method[View, View] = Method("jobs.view", View, View)
SHOW: Method[list[str], list[str]] = Method("jobs.show_view", list[str], list[str])
"""Has this site's leader trade views with those sites now. The answer names any that did not."""


class MembershipSync:
    """Runs on the leader."""

    def __init__(self, site: SiteServices) -> None:
        self._site = site
        site.border.serve(VIEW, self._answer)  # also to sites that are not members, so they know
        site.host.rpc.serve(SHOW, self._show)
        Tombstones(site)
        self._hearing = asyncio.Lock()

    def view(self) -> View:
        state = self._site.state
        view = View(
            sites=tuple(self._site.sites),
            founded=state.membership.sites is not None,
            changes=state.membership.changes,
            consents=state.membership.consents,
            closings={drop_key(each.dataset): each.id for each in self._site.own_closings()},
            revision=Mark(self._site.proven_epoch(), state.membership.revised_us),
            first_versions=dict(state.first_versions),
            first_generations=self._site.rows.first_generations(),
            deleted_models=dict(state.deleted_ids),
            deleted_datasets=self._site.rows.deleted_ids(),
            secure=self._site.host.config.policy == "secure",
        )
        return view if state.membership.heard else view.with_deletions()

    def doubted(self) -> tuple[SiteChange, ...]:
        """Its consents from before it started, until the other deciders have checked its past."""
        site, configured = self._site, self._site.host.config.sites
        membership, (since_us, _) = site.state.membership, site.started()

        def unchecked(change: SiteChange) -> bool:
            others = set(membership.deciders(change, configured)) - {site.name}
            return any(site.state.history.told_to(p).confirmed.time_us <= since_us for p in others)

        old = (consent.change for consent in membership.consents if consent.time_us <= since_us)
        return tuple(filter(unchecked, old))

    async def trade(self, peer: str) -> None:
        view = await self._ready_view()
        answer = await self._site.border.call(peer, VIEW, view, timeout_s=CALL_TIMEOUT_S)
        await self._hear(peer, answer)

    async def _show(self, peers: list[str]) -> list[str]:
        unaware = set(peers)

        async def show(peer: str) -> None:
            with contextlib.suppress(FarspanError):
                await self.trade(peer)
                unaware.remove(peer)

        await self._site.host.log.sync()
        await together(map(show, peers))
        return sorted(unaware)

    async def _answer(self, peer: str, view: View) -> View:
        if not replaced.is_outdated(self._site.state.history, peer):
            await self._hear(peer, view)
        return await self._ready_view()

    async def _hear(self, peer: str, view: View) -> None:
        site = self._site
        site.started()
        async with self._hearing:
            membership = site.state.membership
            founded = membership.sites is not None and site.name in site.sites
            member = peer in site.peers or self._was_added_unknown(peer, view)
            if not member or (founded and not view.knows(site.name)):
                return  # it has yet to hear of this site, or belongs to another federation
            if not (view.founded and peer in view.sites):
                view = view.with_deletions()
            joining = self._joining(view)
            if joining or not membership.heard:
                await self._leave_the_past(joining)
            failpoint("jobs.before_view")
            configured = site.host.config.sites
            hear = HearView(site.name, configured, peer, view, True, joining, self.doubted())
            await site.propose(replace(hear, patient=True))
            failpoint("jobs.after_view")

    def _was_added_unknown(self, peer: str, view: View) -> bool:
        """A restored site may know no present member. Its admin's repeated consent names one."""
        state = self._site.state
        adding = (own.change for own in state.membership.consents if own.change.action == "add")
        invited = state.history.open_loss() and any(peer in change.sites for change in adding)
        return bool(invited and added_with(peer, view.changes))

    def _joining(self, view: View) -> tuple[str, ...]:
        """This site and the others like it, while it is about to be added to the federation."""
        site, membership = self._site, self._site.state.membership
        if membership.sites is not None:
            members, waits = membership.sites, site.name not in {*site.sites, *membership.retired()}
        else:
            members = view.sites
            waits = view.founded and (not view.knows(site.name) or bool(self._added(view)))
        strangers = set(site.host.config.sites).difference(members)
        return tuple(sorted({*strangers, *self._added(view)})) if waits else ()

    def _added(self, view: View) -> tuple[str, ...]:
        return added_with(self._site.name, view.changes)

    async def _leave_the_past(self, joining: tuple[str, ...]) -> None:
        site = self._site
        await drop_versions(site)
        for name, model_id in site.versions.model_ids().items():
            if name not in site.state.models:
                await site.versions.drop_model(name, model_id)
        if site.rows.first_generations() or site.rows.deleted_ids():
            await site.rows.unlearn_deletions()
        if joining:
            await site.rows.set_apart(joining)

    async def _ready_view(self) -> View:
        """A site that shows a retirement must already know the datasets' new owner."""
        view = self.view()
        await self._site.hand_over()
        return view
