"""Tells a site what it has missed: the homes that have moved, and the versions made without it."""

from collections.abc import Iterable
from contextlib import suppress

from msgspec import Struct

from farspan.concurrency import Backoff, race, together
from farspan.errors import FarspanError
from farspan.jobs import votes
from farspan.jobs.api import Model
from farspan.jobs.commands import HearHome, HearMissed, HearNumbers
from farspan.jobs.protocol import Count, Missed
from farspan.jobs.reach import REACH_TIMEOUT_S
from farspan.jobs.site import CALL_TIMEOUT_S, SiteServices
from farspan.jobs.telling import Teller
from farspan.rows.commands.datasets import NoteMerged
from farspan.specs import Name
from farspan.transport.api import Method


class News(Struct, frozen=True):
    """About one model."""

    model: Model
    number: Count  # the highest that any job of it has had
    missed: Missed | None


class Brief(Struct, frozen=True):
    news: list[News]
    numbers: dict[Name, Count]  # the highest that jobs without some site gave to deleted models
    ids: dict[Name, tuple[str, ...]]  # by dataset: those of equal declarations that have merged


BRIEF: Method[Brief, None] = Method("jobs.brief", Brief, None)
BRIEF_ME: Method[None, None] = Method("jobs.brief_me", None, None)
HEAR_MAJORITY: Method[None, bool] = Method("jobs.hear_majority", None, bool)
"""Whether enough sites have just told this one what it has missed."""


class Briefing:
    """Runs on the leader. It sends nothing unless a job has run without some site."""

    def __init__(self, site: SiteServices) -> None:
        self._site = site
        teller = Teller(site, "what it has missed", self._changes, self._tell)
        site.brief = teller.tell_if_due
        site.serve(BRIEF, self._hear)
        site.serve(BRIEF_ME, lambda peer, _request: teller.tell_if_due(peer))
        site.host.rpc.serve(HEAR_MAJORITY, self._hear_majority)
        site.host.log.while_leader("jobs.brief", teller.run)

    async def _hear_majority(self, _: None) -> bool:
        site, heard = self._site, list[str]()

        async def ask(peer: str) -> None:
            with suppress(FarspanError):
                await site.border.call(peer, BRIEF_ME, None, timeout_s=REACH_TIMEOUT_S)
                heard.append(peer)
                site.changed.fire()

        def is_enough() -> bool:
            return votes.is_majority(len(heard) + 1, len(site.sites))

        await race(together(map(ask, site.peers)), site.until(is_enough))
        return is_enough()

    def _missed(self, peer: str) -> dict[Model, Missed | None]:
        site, found = self._site, {}
        for name, model in site.state.models.items():
            lacking = [
                Missed(each.version, each.seconds is not None)
                for each in site.versions.kept(name)
                if peer in each.absent_sites and each.model_id == model.id
            ]
            if lacking or model.term:
                found[model] = max(lacking, default=None)
        return found

    def _numbers(self) -> dict[str, int]:
        state = self._site.state
        cast = state.votes.items()
        return {name: vote.number for name, vote in cast if not state.shares(name, vote.model_id)}

    def _ids(self, models: Iterable[Model]) -> dict[str, tuple[str, ...]]:
        """A missed version may name a declaration that has given way to the other site's since."""
        ledgers = self._site.rows.store.state.ledgers
        used = filter(None, (ledgers.get(model.spec.dataset) for model in models))
        return {e.dataset.name: (e.dataset.id, *e.former_ids) for e in used if e.former_ids}

    def _changes(self, peer: str) -> object:
        """A setback of the other site may have lost what it heard."""
        site, missed, numbers = self._site, self._missed(peer), self._numbers()
        if not ((missed or numbers) and site.agrees(peer)):
            return None
        return missed, numbers, self._ids(missed), site.state.history.heard_from(peer).setbacks

    async def _tell(self, peer: str, backoff: Backoff) -> None:
        site, numbers, missed = self._site, self._site.state.numbers, self._missed(peer)
        news = [News(model, numbers.get(model.spec.name, 0), n) for model, n in missed.items()]
        brief = Brief(news, self._numbers(), self._ids(missed))
        await site.border.call(peer, BRIEF, brief, timeout_s=CALL_TIMEOUT_S, backoff=backoff)

    async def _hear(self, peer: str, brief: Brief) -> None:
        """First what stops readers, since a later home's number says nothing to them."""
        site = self._site
        if missed := {each.model.spec.name: each.missed for each in brief.news if each.missed}:
            await site.propose(HearMissed(peer, missed))
        for each in brief.news:
            await site.propose(HearHome(each.model, each.number))
        if brief.numbers:
            await site.propose(HearNumbers(brief.numbers))
        for name, ids in brief.ids.items():
            await site.rows.store.table.propose(NoteMerged(name, ids))
