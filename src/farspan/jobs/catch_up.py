"""Fetches what the other sites know and this one has lost: datasets, models, jobs, versions."""

import asyncio
import contextlib
import logging

from msgspec.structs import replace

from farspan.concurrency import together, wait_at_most
from farspan.errors import Conflict, FarspanError, Forbidden, NotFound, NotReady, Unavailable
from farspan.exposure.books import Witnessed
from farspan.failpoints import failpoint
from farspan.jobs import repair, votes
from farspan.jobs.change_memory import ChangeMemory
from farspan.jobs.commands import Ask, CatchUp, Disown, Fetched, MakeUp, Recollect, Redeliver, Stall
from farspan.jobs.declarations import PIECE_TIMEOUT_S
from farspan.jobs.erasure_memory import ErasureMemory
from farspan.jobs.protocol import Directive, Inventory, VersionName
from farspan.jobs.recovery import STANDING, Standing
from farspan.jobs.site import LONGEST_PAUSE_S, RETRY_S, SiteServices
from farspan.jobs.state import Job
from farspan.rows.api import Dataset
from farspan.specs import Name
from farspan.transport.api import Method

JOBS_A_COMMAND = 100
NOT_YET = -1  # in place of `askings`, so that the site still counts as unasked

INVENTORY: Method[None, Inventory] = Method("jobs.inventory", None, Inventory)
PIECE: Method[tuple[str, int], bytes] = Method("jobs.dataset_piece", tuple[Name, int], bytes)
FINISHED: Method[set[str], list[Directive]] = Method("jobs.finished", set[Name], list[Directive])
"""A site's finished jobs, other than those named."""
EXPOSURE: Method[None, dict[str, Witnessed]] = Method("jobs.exposure", None, dict[Name, Witnessed])

logger = logging.getLogger(__name__)


class CatchingUp:
    """Runs on the leader, and is idle unless the jobs table says that something is missing."""

    def __init__(self, site: SiteServices, erasures: ErasureMemory, changes: ChangeMemory) -> None:
        self._site = site
        self._erasures = erasures
        self._changes = changes
        self._copying = asyncio.Lock()  # so that only one site sends each catalogue
        self._partly_heard: set[str] = set()  # sites of which it has left out some declarations
        site.copy_items = self._copy_items
        site.serve(STANDING, self._standing)
        site.serve(INVENTORY, self._inventory)
        site.serve(EXPOSURE, lambda peer, _request: site.engine.budget.testify(peer))
        site.serve(FINISHED, self._finished)
        site.serve(PIECE, lambda _peer, request: site.rows.export(*request))
        site.host.log.while_leader("jobs.catch_up", self._run)

    async def _run(self) -> None:
        site = self._site
        copying = repair.keep_copying(site, lambda: list(site.state.wanted.items()), self._fetch)
        sparing = repair.keep_copying(site, self._kept_once, self._fetch_spare)
        if site.state.unasked and site.state.history.open_loss():  # an earlier leader may have
            self._partly_heard.update(set(site.peers).difference(site.state.unasked))
        asking = map(self._keep_asking, site.host.config.peers)
        await together([*asking, copying, sparing, self._keep_completing()])

    async def _keep_completing(self) -> None:
        site = self._site
        while True:
            await site.host.log.until(lambda: self._partly_heard and not site.doubts_members())
            heard = set(self._partly_heard)
            if again := heard.intersection(site.peers):
                await site.propose(Ask(sorted(again.union(site.state.unasked))))
            self._partly_heard -= heard

    async def _keep_asking(self, peer: str) -> None:
        site, pause_s = self._site, RETRY_S

        def due() -> bool:
            checked = site.state.history.has_checked(peer)
            behind = peer in site.state.unasked or bool(site.state.backlog.due_from(peer))
            return behind and site.agrees(peer) and checked

        while True:
            await site.host.log.until(due)
            heard = site.state.history.heard_from(peer)
            try:
                await self._ask(peer)
                pause_s = RETRY_S
            except FarspanError as error:
                logger.warning("cannot catch up with site %s yet: %s", peer, error)
                await self._stall_if_cut_off()
                news = site.host.log.until(lambda: site.state.history.heard_from(peer) != heard)  # noqa: B023
                await wait_at_most(news, pause_s := min(2 * pause_s, LONGEST_PAUSE_S))

    async def _stall_if_cut_off(self) -> None:
        """For each model of which only sites that are away could tell it more."""
        site, backlog = self._site, self._site.state.backlog
        reached = [peer for peer in site.peers if peer not in site.unreachable()]
        for model in list(site.state.models):
            if (number := backlog.unheard(model, site.peers)) and not backlog.unheard(
                model, reached
            ):
                await self._stall(model, number)

    async def _stall(self, model: str, number: int) -> None:
        backlog = self._site.state.backlog
        if self._site.missed(model) and number > backlog.stalled.get(model, 0):
            await self._site.propose(Stall(model, number))

    async def _standing_of(self, peer: str) -> Standing:
        """After a loss, the answer of a site that may yet get its own past back does not count.

        Empty sites do not wait for each other, since none of them could then resume.
        """
        site, remembered = self._site, self._site.state.history.heard_from(peer).mark
        standing = await site.border.call(peer, STANDING, None)
        if site.state.history.open_loss():
            if not standing.told.explains(remembered):
                raise NotReady("it has yet to find that it has lost its own past")
            if standing.empty and not site.is_empty():
                raise NotReady("it was wiped, and has yet to be restored or to resume")
        return standing

    async def _standing(self, peer: str, _request: None) -> Standing:
        site = self._site
        await site.host.log.sync()
        site.check_not_in_doubt()
        history = site.state.history
        behind = site.state.wanted or (site.state.unasked and not site.versions.model_ids())
        return Standing(history.told_to(peer), bool(history.open_loss() or behind), site.is_empty())

    async def _ask(self, peer: str) -> None:
        site, askings = self._site, self._site.state.askings
        missed = site.state.backlog.due_from(peer)
        await site.hand_over()
        standing = await self._standing_of(peer)
        inventory = await site.border.call(peer, INVENTORY, None)
        if site.doubts_members() and (proven := await self._proven(peer, inventory)) != inventory:
            inventory = proven
            self._partly_heard.add(peer)
        for dataset in inventory.datasets:
            for step in (self._copy_dataset, self._align):
                try:
                    async with self._copying:
                        await step(peer, dataset)
                except (Conflict, Forbidden) as error:  # its owner's next declaration reports this
                    logger.warning("site %s has another dataset %s: %s", peer, dataset.name, error)
        if site.state.history.losses:
            await self._erasures.recall(peer, standing.recovering)
        if site.state.history.losses and peer in site.state.unasked:
            await self._changes.recall(peer)
        witnessed = await site.border.call(peer, EXPOSURE, None)
        for name, seen in witnessed.items():
            if seen.statement and site.state.history.disowns(seen.statement.began_us):
                witnessed[name] = replace(seen, statement=None)
        await site.engine.budget.recover(witnessed, bool(site.state.history.open_loss()))
        jobs = (site.state.open | site.state.closed).items()
        known = {name for name, job in jobs if not self._may_have_committed(job)}
        finished = await site.border.call(peer, FINISHED, known, timeout_s=PIECE_TIMEOUT_S)
        failpoint("jobs.before_catch_up")
        for first in range(0, len(finished), JOBS_A_COMMAND):
            await site.propose(Recollect(finished[first : first + JOBS_A_COMMAND], True, True))
        await self._complete_accounts()
        # The choices come before any version, which might otherwise become the latest.
        models = replace(inventory, latest={}, kept={})
        await site.propose(CatchUp(peer, models, NOT_YET, site.name, True))
        await site.trade_choices(peer)
        await site.propose(CatchUp(peer, inventory, askings, site.name, True, whole=True))
        if missed:
            kept = {model: max(each).number for model, each in inventory.kept.items() if each}
            await site.propose(MakeUp(peer, missed, kept))
        failpoint("jobs.after_catch_up")

    async def _copy_items(self, peer: str, name: str) -> None:
        for dataset in (await self._site.border.call(peer, INVENTORY, None)).datasets:
            if dataset.name == name:
                async with self._copying:
                    await self._copy_dataset(peer, dataset)

    async def _proven(self, peer: str, inventory: Inventory) -> Inventory:
        """What no retired site can have added: this site's own, and what the versions rest on."""
        site, columns = self._site, dict[str, int]()
        models = [
            m for m in inventory.models if m.home == site.name or m.spec.name in inventory.latest
        ]
        for model in models:
            if latest := inventory.latest.get(name := model.spec.name):
                manifest = await site.border.call(
                    peer, repair.MANIFEST, (name, latest.number, model.id)
                )
                dataset = model.spec.dataset
                columns[dataset] = max(manifest.solution.columns, columns.get(dataset, 0))
        datasets = [
            d if d.owner == site.name else replace(d, columns=min(d.columns, columns[d.name]))
            for d in inventory.datasets
            if d.owner == site.name or d.name in columns
        ]
        return replace(inventory, models=models, datasets=datasets)

    def _may_have_committed(self, job: Job) -> bool:
        """It, or a later home's job of its id, with no word of that to come to this site."""
        forgotten = job.presumed and job.outcome and job.definition.home != self._site.name
        outvoted = not job.plan and votes.is_deposed(self._site.state, job.definition)
        return not job.committed and bool(
            forgotten or outvoted or self._site.state.is_homeless(job)
        )

    async def _copy_dataset(self, peer: str, dataset: Dataset) -> None:
        site = self._site
        same = (d for d in site.rows.datasets() if (d.name, d.id) == (dataset.name, dataset.id))
        columns = -1 if dataset.name in site.rows.apart() else next((d.columns for d in same), -1)
        while columns < dataset.columns:
            request = (dataset.name, max(0, columns))
            piece = await site.border.call(peer, PIECE, request, timeout_s=PIECE_TIMEOUT_S)
            now = await site.rows.adopt(dataset.owner, piece)
            if now.id != dataset.id:
                raise Conflict(f"this site has the one that site {now.owner} declared")
            before, columns = columns, now.columns
            if columns == max(0, before) < dataset.columns:
                raise Conflict(f"its columns from {before} on do not fit this site's")

    async def _align(self, peer: str, theirs: Dataset) -> None:
        """An owner that lost its past may have declared the same items again, in other pieces.

        It takes another site's only once, since a third may have taken the new ones.
        """
        site, name = self._site, theirs.name
        own = site.identity("dataset", name)
        if not (own and own[1] == theirs.id and site.state.history.open_loss()):
            return
        if name in site.state.retaken:
            return
        ledger = site.rows.store.state.ledger(name)
        if ledger.recut_us <= site.state.history.losses[-1].found_us:  # else a crash came between
            named = theirs.catalogue_digest and ledger.dataset.catalogue_digest
            if not named or ledger.digest_at(theirs.columns) == theirs.catalogue_digest:
                return
            await self._take_pieces(peer, theirs)
            failpoint("jobs.after_recut")
        await site.propose(Disown("dataset", name, site.peers))

    async def _take_pieces(self, peer: str, theirs: Dataset) -> None:
        site, columns = self._site, 0
        while columns < theirs.columns:
            request = (theirs.name, columns)
            piece = await site.border.call(peer, PIECE, request, timeout_s=PIECE_TIMEOUT_S)
            before, columns = columns, await site.rows.catalogues.align(peer, piece)
            if columns <= before:
                raise Conflict("it has changed meanwhile")

    async def _fetch(self, model: str, version: VersionName) -> None:
        site = self._site
        ours = site.state.shares(model, site.versions.model_ids().get(model, ""))
        try:
            if not ours or site.versions.lacks(model, version.number):
                await repair.copy_version(site, model, version.number, version.job)
        except repair.Nowhere:  # it was retired meanwhile, so a later one is the latest
            await site.propose(Ask(site.peers))
        except Unavailable:
            await self._stall(model, version.number)
            raise
        await self._complete_accounts()
        await site.propose(Fetched(model, version, offered=True))

    async def _complete_accounts(self) -> None:
        """A version may have been copied before its job had an account."""
        site = self._site
        for manifest in [each for model in site.state.models for each in site.versions.kept(model)]:
            job = site.state.closed.get(manifest.job) if manifest.seconds is None else None
            if job and job.committed and job.definition.version == manifest.version and job.account:
                with contextlib.suppress(NotFound):  # it was retired meanwhile
                    await site.versions.amend(replace(manifest, **job.account.figures()))

    def _kept_once(self) -> list[tuple[str, VersionName]]:
        """Readers still get older versions, so two sites must have them. The latest go first."""
        state = self._site.state
        unsure = any(state.held_choices.get(peer) for peer in self._site.peers)
        models = () if state.unasked or state.wanted or unsure else state.offered
        return [(model, version) for model in models for version in state.kept_once(model)]

    async def _fetch_spare(self, model: str, version: VersionName) -> None:
        site = self._site
        newer = sum(each.version > version.number for each in site.versions.kept(model))
        if newer < site.host.config.keep_versions:
            with contextlib.suppress(repair.Nowhere):  # it was retired meanwhile
                if not site.versions.published(model, version.number):
                    await repair.copy_version(site, model, version.number, version.job)
        await site.propose(Fetched(model, version))

    async def _finished(self, peer: str, known: set[str]) -> list[Directive]:
        jobs = (self._site.state.closed | self._site.state.open).items()
        return [job.directive(peer) for name, job in jobs if job.account and name not in known]

    async def _inventory(self, peer: str, _request: None) -> Inventory:
        site = self._site
        await site.propose(Redeliver(peer))
        await site.hand_over()
        state, versions = site.state, site.versions
        models = {name: model for name, model in state.models.items() if name not in state.apart}
        numbered = sorted((state.numbers.keys() | models.keys()).difference(state.apart))
        return Inventory(
            datasets=[d for d in site.rows.datasets() if d.name not in site.rows.apart()],
            models=list(models.values()),
            numbers={m: max(state.highest_number(m), versions.highest(m)) for m in numbered},
            latest={
                model: VersionName(manifest.version, manifest.job)
                for model in models
                if (manifest := versions.manifest(model, versions.common_latest(model) or 0))
                and manifest.model_id == models[model].id
            },
            kept={
                name: [
                    VersionName(each.version, each.job)
                    for each in versions.kept(name)
                    if each.model_id == model.id
                ]
                for name, model in models.items()
            },
        )
