"""Carries the datasets and models that this site declares to every other site."""

import asyncio
import logging
from collections.abc import Iterator

from msgspec.structs import replace

from farspan.concurrency import Backoff, race
from farspan.errors import Conflict, FarspanError, Forbidden, Unavailable
from farspan.jobs.agreement import excess_bytes
from farspan.jobs.api import Model, ModelStatus, Spread
from farspan.jobs.commands import Ask, Declare, Delivered, Measured
from farspan.jobs.protocol import Capacity
from farspan.jobs.runner import JobRunner
from farspan.jobs.site import CALL_TIMEOUT_S, RETRY_S, SiteServices
from farspan.jobs.state import Delivery, topic
from farspan.rows.api import Dataset
from farspan.transport.api import Method

PIECE_TIMEOUT_S = 60.0
WARM_S = 2.0

DATASET: Method[bytes, Dataset] = Method("jobs.dataset", bytes, Dataset)
"""The answer is the dataset that the site now has under that name."""
MODEL: Method[Model, Capacity | None] = Method("jobs.model", Model, Capacity | None)

logger = logging.getLogger(__name__)


class Declarations:
    """Sends nothing while every site has everything."""

    def __init__(self, site: SiteServices, runner: JobRunner) -> None:
        self._site = site
        self._runner = runner
        site.serve(DATASET, self._adopt_dataset)
        site.serve(MODEL, self._adopt_model)
        site.host.log.while_leader("jobs.declare", self._spread)

    def status(self, name: str) -> ModelStatus:
        """Which sites still lack the model, or the part of its dataset that this site declared."""
        model = self._site.state.model(name)
        spread = self._spread_of({("model", name), ("dataset", model.spec.dataset)})
        return ModelStatus(model, spread.pending_sites, spread.conflicts)

    def dataset_spread(self, name: str) -> Spread:
        """Which sites still lack some of the dataset's columns, if this site owns it."""
        return self._spread_of({("dataset", self._site.rows.dataset(name).name)})

    def _spread_of(self, mine: set[tuple[str, str]]) -> Spread:
        site = self._site
        pending = [peer for peer in site.peers if any(self._lacks(peer, *key) for key in mine)]
        conflicts = {
            peer: delivery.conflict
            for key in sorted(mine)
            for peer, delivery in site.deliveries(*key).items()
            if delivery.conflict
        }
        return Spread(pending, conflicts)

    def _delivery(self, kind: str, name: str, peer: str) -> Delivery | None:
        return self._site.deliveries(kind, name).get(peer)

    def _lacks(self, peer: str, kind: str, name: str) -> bool:
        site = self._site
        if site.identity(kind, name) is None:
            return False
        if (had := self._delivery(kind, name, peer)) is None:
            return True
        size = (
            site.state.models[name].revision if kind == "model" else site.rows.dataset(name).columns
        )
        return had.size < size and not had.conflict

    def _due(self, peer: str) -> Iterator[tuple[str, str]]:
        """The kind and name of each declaration that a site lacks, datasets first."""
        keys = [("dataset", each.name) for each in self._site.rows.datasets()]
        keys += [("model", name) for name in self._site.state.models]
        return (key for key in keys if self._lacks(peer, *key))

    def _sendable(self, peer: str) -> Iterator[tuple[str, str]]:
        """One that no day's limit has room for must not hold up the others."""
        for kind, name in self._due(peer):
            if kind == "model" or not excess_bytes(self._site, name, peer):
                yield kind, name

    async def _spread(self) -> None:
        async with asyncio.TaskGroup() as tasks:
            for peer in self._site.host.config.peers:
                tasks.create_task(self._spread_to(peer))

    async def _spread_to(self, peer: str) -> None:
        backoff = Backoff(RETRY_S)
        while True:
            await self._site.host.log.until(
                lambda: self._site.agrees(peer) and any(self._sendable(peer))
            )
            try:
                for kind, name in list(self._sendable(peer)):
                    if (own := self._site.identity(kind, name)) is None:
                        continue  # deleted meanwhile
                    before = self._site.rows.datasets()
                    delivery = await self._deliver(kind, name, peer, backoff)
                    if delivery.conflict and self._site.rows.datasets() != before:
                        continue  # it may no longer hold
                    delivery = replace(delivery, generation=own[0], id=own[1])
                    await self._site.propose(Delivered(topic(kind, name), peer, delivery))
                    backoff = Backoff(RETRY_S)
            except Unavailable:
                await backoff.wait(RETRY_S)

    async def _deliver(self, kind: str, name: str, peer: str, backoff: Backoff) -> Delivery:
        site, call = self._site, self._site.border.call
        try:
            if kind == "model":
                model = site.state.model(name)
                capacity = await call(peer, MODEL, model, timeout_s=CALL_TIMEOUT_S, backoff=backoff)
                if capacity:
                    await site.propose(Measured({peer: capacity}))
                return Delivery(model.revision)
            had = self._delivery(kind, name, peer)
            known, own = had.size if had else 0, site.rows.dataset(name)
            ledger = site.rows.store.state.ledger(name)
            stop = next((each.stop for each in ledger.pieces if each.stop > known), own.columns)
            digest = ledger.digest_at(stop)
            piece = await site.rows.export(name, known)
            await site.host.log.sync()  # a job may have been accepted just behind the widening
            await site.until(lambda: not self._would_outgrow_a_plan(name, peer))
            theirs = await call(peer, DATASET, piece, timeout_s=PIECE_TIMEOUT_S, backoff=backoff)
            if site.rows.store.state.ledger(name).digest_at(stop) != digest:
                raise Unavailable(f"dataset {name} has taken other pieces meanwhile")
            return await self._compare(own, theirs, stop)
        except Unavailable:
            raise
        except FarspanError as error:
            if type(error) is FarspanError:  # an unexpected error there is no verdict
                raise Unavailable(str(error)) from error
            logger.warning("site %s rejects %s %s: %s", peer, kind, name, error)
            return Delivery(0, str(error))

    def _would_outgrow_a_plan(self, dataset: str, peer: str) -> bool:
        """A site must not take rows with new columns before it has cut for a narrower plan."""
        site, deciders = self._site, self._runner.deciders
        return any(
            job.definition.dataset == dataset
            and peer not in job.definition.request.without
            and job.plan
            and job.plan.columns < site.rows.dataset(dataset).columns
            and not (job.definition.job in deciders and deciders[job.definition.job].joined(peer))
            for job in site.state.undecided(site.name)
        )

    async def _compare(self, own: Dataset, theirs: Dataset, stop: int) -> Delivery:
        """How much of the dataset a site is known to have, after a piece that ends at `stop`."""
        site, name = self._site, own.name
        if (theirs.id, theirs.owner) != (own.id, own.owner):
            if site.rows.store.state.deletion(name).covers(theirs):
                raise Unavailable(f"it has yet to hear that dataset {name} was deleted")
            now = await site.rows.catalogues.meet(theirs)
            if now and (now.id, now.owner) == (own.id, own.owner):
                raise Conflict(f"site {theirs.owner} has declared dataset {name} already")
            await site.propose(Ask(site.peers))
            raise Unavailable(f"dataset {name} has given way to an older declaration")
        # Its later columns may be other items, which only sending this site's will show.
        same = (
            site.rows.store.state.ledger(name).digest_at(theirs.columns) == theirs.catalogue_digest
        )
        return Delivery(theirs.columns if same else min(stop, theirs.columns))

    async def _adopt_dataset(self, peer: str, piece: bytes) -> Dataset:
        self._site.check_takes_declarations()
        return await self._site.rows.adopt(peer, piece)

    async def _adopt_model(self, peer: str, model: Model) -> Capacity | None:
        """Also connect to every site, so that the model's first job finds the links measured."""
        if model.home != peer:
            raise Forbidden(f"site {peer} cannot declare a model whose home is {model.home}")
        site = self._site
        site.check_takes_declarations()
        await site.propose(Declare(model))
        await race(site.border.warm(), asyncio.sleep(WARM_S))
        dataset = model.spec.dataset
        return site.capacity(dataset) if site.rows.has_dataset(dataset) else None
