"""Carries admins' rollbacks and promotions to every site, and fetches the versions they choose."""

from msgspec import Struct

from farspan.concurrency import Backoff, together
from farspan.errors import NotReady
from farspan.jobs import repair, replaced
from farspan.jobs.briefing import HEAR_MAJORITY
from farspan.jobs.commands import HoldChoices
from farspan.jobs.site import CALL_TIMEOUT_S, SiteServices
from farspan.jobs.telling import Teller
from farspan.specs import Name
from farspan.transport.api import Method
from farspan.versions.api import Choice, LocalChoice


class Standing(Struct, frozen=True):
    """A site's choices, by model, and the models whose chosen version it has yet to copy."""

    choices: dict[Name, Choice]
    awaited: list[Name]
    own: dict[Name, LocalChoice] = {}  # for its readers only
    kept: dict[Name, LocalChoice] = {}  # those of the site that it tells


TRADE: Method[Standing, Standing] = Method("jobs.choices", Standing, Standing)


def outweighs(site: SiteServices, model: str, choice: Choice) -> bool:
    own = site.versions.choices().get(model)
    return own is None or choice.weight > own.weight


class Choices:
    """Runs on the leader. Each site keeps the weightiest choice that it has heard of.

    A new leader trades once with every site, since its own may have gone back to a backup. After
    that it sends nothing until there is a new choice, or it has copied a chosen version.
    """

    def __init__(self, site: SiteServices) -> None:
        self._site = site
        site.versions.reads.peers = lambda: site.peers
        site.versions.reads.committed = self._committed
        site.versions.reads.check_choices = self._check_may_choose
        site.trade_choices = self._trade
        site.serve(TRADE, self._answer)
        site.host.log.while_leader("jobs.choices", self._run)

    async def _check_may_choose(self, model: str) -> None:
        """Only a site that cannot hear a majority chooses by the versions that it has."""
        site = self._site
        is_connected = await site.ask_leader(HEAR_MAJORITY, None)
        await site.host.log.sync()
        site.check_has_heard()
        if site.doubts_members() and any(site.state.held_choices.values()):
            site.state.check_caught_up()
        if is_connected and (missed := site.missed(model)):
            advice = "try again once it has, or choose at another site"
            raise NotReady(site.behind_words(model, missed, advice))

    async def _run(self) -> None:
        site = self._site
        copying = repair.keep_copying(site, self._missing, self._copy)
        await together([Teller(site, "its choices", self._news, self._trade).run(), copying])

    def _news(self, peer: str) -> object:
        """A site that has just got a model has yet to take the choices of it."""
        site = self._site
        if not site.agrees(peer):
            return None
        ids = {name: model.id for name, model in site.state.models.items()}
        due = bool(site.state.held_choices.get(peer)) and not self._doubts(peer)
        own = self._standing(peer), site.state.history.told_to(peer).confirmed.epoch
        return own, ids, list(site.state.apart), site.versions.model_ids(), due

    async def _trade(self, peer: str, backoff: Backoff | None = None) -> None:
        call, own = self._site.border.call, self._standing(peer)
        await self._hear(
            peer, await call(peer, TRADE, own, timeout_s=CALL_TIMEOUT_S, backoff=backoff)
        )

    async def _answer(self, peer: str, theirs: Standing) -> Standing:
        if replaced.is_outdated(self._site.state.history, peer):
            return self._standing(peer)
        return await self._hear(peer, theirs)

    async def _hear(self, peer: str, theirs: Standing) -> Standing:
        site, current, held = self._site, self._shared(theirs.choices), {}
        if self._doubts(peer):
            held = {m: choice for m, choice in current.items() if outweighs(site, m, choice)}
        if taken := {model: choice for model, choice in current.items() if model not in held}:
            await site.versions.hear_choices(peer, taken, theirs.awaited)
        own, kept = self._shared_local(theirs.own), self._shared_local(theirs.kept)
        known = self._standing(peer)
        if own.items() - known.kept.items() or kept.items() - known.own.items():
            await site.versions.hear_local_choices(peer, own, kept)
        if held != site.state.held_choices.get(peer, {}):
            await site.propose(HoldChoices(peer, held))
        return self._standing(peer)

    def _doubts(self, peer: str) -> bool:
        """Whether it may have been retired, and this site has forgotten that or not yet heard."""
        site = self._site
        restored = site.may_be_restored() or site.state.history.open_loss()
        unsure = restored and peer not in site.vouched()
        return bool(unsure or site.state.membership.would_retire(peer))

    def _standing(self, peer: str) -> Standing:
        versions = self._site.versions
        own, kept = (self._shared_local(versions.local_choices(of)) for of in (None, peer))
        return Standing(self._shared(versions.choices()), sorted(versions.awaited()), own, kept)

    def _shared_local(self, choices: dict[str, LocalChoice]) -> dict[str, LocalChoice]:
        shared = self._shared({model: local.choice for model, local in choices.items()})
        return {model: choices[model] for model in shared}

    def _shared(self, choices: dict[str, Choice]) -> dict[str, Choice]:
        """Those that are of the federation's models, and not of others of the same names."""
        state = self._site.state
        return {
            model: choice
            for model, choice in choices.items()
            if state.shares(model, choice.model_id)
            and choice.to >= state.models[model].first_version
        }

    def _committed(self, model: str) -> set[int]:
        state = self._site.state
        jobs = (job for job in state.closed.values() if job.committed and not state.deleted(job))
        return {job.definition.version for job in jobs if job.definition.model_name == model}

    async def _copy(self, model: str, choice: Choice) -> None:
        try:
            await repair.copy_version(self._site, model, choice.to, choice.job)
        except repair.Nowhere:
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
