"""The endpoints on the federation's sites: their losses, and consents to change or omit them."""

from datetime import date, timedelta

from aiohttp import web
from msgspec.structs import replace

from farspan.concurrency import wait_at_most
from farspan.errors import BadInput, Conflict, NotReady
from farspan.exposure.books import Witnessed
from farspan.jobs import dropped, lost_changes, lost_erasures
from farspan.jobs.agreement import disputes
from farspan.jobs.api import AbsenceConsent, AbsenceRequest, Consent, Resume, SiteChange, Sites
from farspan.jobs.commands import (
    ConsentToAbsence,
    Forfeit,
    GiveConsent,
    Settle,
    Spare,
    WithdrawConsent,
)
from farspan.jobs.membership_sync import SHOW
from farspan.jobs.retiring import check_versions_are_spared
from farspan.jobs.site import SiteServices
from farspan.rows import expiry
from farspan.rows.commands.upkeep import Revive
from farspan.specs import Spec
from farspan.transport.http import caller, json_response, path_name, query, read_json
from farspan.versions.api import Loss, Settlement

CATCH_UP_WAIT_S = 10.0


class _ConsentQuery(Spec, frozen=True, kw_only=True):
    accept_loss: bool = False


class SiteRoutes:
    """Any node answers them."""

    def __init__(self, site: SiteServices) -> None:
        self._site = site
        route = site.host.api.route
        route("GET", "/v1/sites", "submitter", self._list_sites)
        route("POST", "/v1/sites/consent", "admin", self._consent)
        route("POST", "/v1/sites/withdraw", "admin", self._withdraw)
        route("PUT", "/v1/sites/{site}/absence", "admin", self._consent_to_absence)
        route("DELETE", "/v1/sites/{site}/absence", "admin", self._withdraw_from_absence)
        route("GET", "/v1/losses", "submitter", self._list_losses)
        route("POST", "/v1/resume", "admin", self._resume)

    def overview(self) -> Sites:
        """As this node knows it."""
        site, configured = self._site, self._site.host.config.sites
        membership, history = site.state.membership, site.state.history
        return Sites(
            members=site.sites,
            configured=configured,
            changes=list(membership.changes),
            pending=membership.pending(site.name, configured),
            unaware=[peer for peer in site.peers if not membership.agrees(peer)],
            catching_up_with=site.state.unasked,
            told_until_us={peer: history.told_to(peer).confirmed.time_us for peer in site.peers},
            disputes=list(disputes(site)),
            lost_erasures=list(lost_erasures.missing(site)),
            secure=site.secure_sites(),
            absence_consents=[
                consent
                for absent, consent in sorted(site.state.absence_consents.items())
                if absent in site.peers and consent.until_us > site.host.clock.now_us()
            ],
        )

    def losses(self) -> list[Loss]:
        """This site's, then those that the other sites have told it of."""
        history = self._site.state.history
        heard = (history.heard_from(peer).losses for peer in self._site.peers)
        return [*history.losses, *(loss for losses in heard for loss in losses)]

    async def _list_sites(self, _request: web.Request) -> web.Response:
        await self._site.host.log.sync()
        return json_response(self.overview())

    async def _consent(self, request: web.Request) -> web.Response:
        site, change = self._site, await self._read_change(request)
        configured = site.host.config.sites
        if change.action == "add" and (unknown := sorted(set(change.sites) - set(configured))):
            raise BadInput(
                f"this node's configuration lacks site {', '.join(unknown)}; add its nodes and its "
                "trust file, and run `farspan site restart` first"
            )
        if change.action == "retire" and (leaving := sorted(set(change.sites) & set(site.peers))):
            await site.propose(Spare(tuple(leaving)))
            if not query(request, _ConsentQuery).accept_loss:
                await check_versions_are_spared(site, leaving)
        await site.propose(GiveConsent(site.name, configured, Consent(change, who(request)), True))
        return json_response(self.overview())

    async def _withdraw(self, request: web.Request) -> web.Response:
        """A site that still has the consent could make the change, so all must have heard."""
        site, change = self._site, await self._read_change(request)
        await site.propose(WithdrawConsent(change))
        others = [peer for peer in site.peers if peer not in change.sites]
        unaware = await site.ask_leader(SHOW, others)
        await site.propose(WithdrawConsent(change))  # it raises if one has made the change
        if unaware:
            raise NotReady(
                f"the consent is withdrawn here, but site {', '.join(unaware)} has not heard so, "
                "and may still make the change; run this again once `farspan status` shows it"
            )
        return json_response(self.overview())

    async def _consent_to_absence(self, request: web.Request) -> web.Response:
        site, asked = self._site, await read_json(request, AbsenceRequest)
        absent = await self._read_absent(request)
        until_us = (await site.host.clock.read()).most_us + round(asked.for_s * 1e6)
        await site.propose(ConsentToAbsence(absent, AbsenceConsent(absent, who(request), until_us)))
        return json_response(self.overview())

    async def _withdraw_from_absence(self, request: web.Request) -> web.Response:
        await self._site.propose(ConsentToAbsence(await self._read_absent(request), None))
        return json_response(self.overview())

    async def _read_absent(self, request: web.Request) -> str:
        site, absent = self._site, path_name(request, "site")
        await site.host.log.sync()
        if absent not in site.peers:
            raise BadInput(f"{absent} is not one of the other sites: {', '.join(site.peers)}")
        return absent

    async def _read_change(self, request: web.Request) -> SiteChange:
        """In the one form in which every site must consent to it."""
        site, change = self._site, await read_json(request, SiteChange)
        await site.host.log.sync()
        change = replace(change, sites=tuple(sorted(set(change.sites))))
        if change.action == "add" and change.heir:
            raise BadInput("only a site that is retired has an heir")
        if change.action == "add" or change.heir:
            return change
        made = site.state.membership.retired().get(change.sites[0])
        first = next((each for each in site.sites if each not in change.sites), None)
        return replace(change, heir=made or first)

    async def _list_losses(self, _request: web.Request) -> web.Response:
        await self._site.host.log.sync()
        return json_response(self.losses())

    async def _resume(self, request: web.Request) -> web.Response:
        """News of another site's past, such as its resuming, makes this one catch up again."""
        site, resume = self._site, await read_json(request, Resume)
        await site.host.log.sync()
        await site.host.log.until(lambda: site.state.recovery.in_force)
        while True:
            known = site.state.askings, len(site.state.recovery.lost_changes)
            try:
                await self._settle(resume, who(request))
                return json_response(site.state.history.losses)
            except NotReady:
                await site.host.log.sync()
                if known == (site.state.askings, len(site.state.recovery.lost_changes)):
                    raise

    async def _settle(self, resume: Resume, admin: str) -> None:
        site = self._site
        caught_up = site.host.log.until(
            lambda: site.is_proven() and not (site.state.unasked or self._uncopied())
        )
        await wait_at_most(caught_up, CATCH_UP_WAIT_S)
        last_changes_us = {d.name: site.rows.last_change_us(d.name) for d in site.rows.datasets()}
        site.state.check_caught_up()
        if not site.is_proven():
            raise NotReady(site.unproven)
        askings, owed = site.state.askings, len(site.state.recovery.lost_changes)
        reloaded, erased, lacks = resume.rows == "reloaded", not resume.accept_lost_erasures, []
        listing = await lost_changes.listing(site, admin, reloaded, erased)
        missing, causes, carried, quarantines = listing
        if missing and erased:
            lacks.append(f"{'; '.join(each.cause for each in missing)}. {missing[0].advice}")
        if reloaded and (causes := [*dropped.not_back(site), *causes]):
            lacks.append(f"{'; '.join(causes[: lost_erasures.NAMED])}; or pass --accept-loss")
        if lacks:
            raise Conflict(" Also, ".join(lacks))
        if uncopied := self._uncopied():
            raise NotReady(
                f"site {site.name} is still copying {uncopied} from another site; run this again "
                "once `farspan version wait` returns"
            )
        settlement = Settlement(resume.rows, admin, resume.note, lost_erasures=bool(missing))
        first_days = await self._expired_early(resume)
        if first_days:  # in this order, a repeat finds the loss open, or the days revived
            await site.propose(Forfeit(site.name, refuses=False))
        for dataset, first_day in first_days.items():
            await site.rows.store.table.propose(Revive(dataset, first_day - timedelta(1)))
        for quarantine in quarantines:
            await site.rows.store.table.propose(quarantine)
        await self._note_unwitnessed_exposure()
        dormant = lost_erasures.dormant(site)
        settle = Settle(settlement, last_changes_us, askings=askings, dormant=dormant, files=True)
        await site.propose(replace(settle, changes=owed, carried=carried))

    async def _note_unwitnessed_exposure(self) -> None:
        """If every site has lost its past, the totals must say that they may lack some jobs."""
        site, budget = self._site, self._site.engine.budget
        if site.state.history.is_lost_with(site.peers, site.state.recovery.recovering):
            unknown = Witnessed({}, 0, 0.0, complete=False)
            await budget.recover({each.name: unknown for each in site.rows.datasets()})

    def _uncopied(self) -> str:
        """The latest versions that a site with a loss lacks, in words."""
        site = self._site
        models = site.state.models if site.state.history.open_loss() else ()
        return ", ".join(f"version {n} of model {m}" for m in models if (n := site.lacking(m)))

    async def _expired_early(self, resume: Resume) -> dict[str, date]:
        """By dataset, the first day of a window that has lost days to a leap of the clocks."""
        now_us, found = (await self._site.host.clock.read()).least_us, {}
        for name, ledger in self._site.rows.store.state.ledgers.items():
            if first_day := expiry.expired_early(ledger, now_us):
                found[name] = first_day
                if resume.rows == "reloaded" and (days := expiry.not_reloaded(ledger, first_day)):
                    raise Conflict(
                        f"dataset {name} still has no rows of {', '.join(map(str, days))}; load "
                        "them under new ids, since the old ones find their old receipts"
                    )
        return found


def who(request: web.Request) -> str:
    """The caller, as records name people."""
    return f"{caller(request).name}@{caller(request).site}"
