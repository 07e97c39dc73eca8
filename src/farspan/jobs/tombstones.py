"""Obeys the deletions that other sites' views show, however late this site hears of them."""

import asyncio

from farspan.errors import Unavailable
from farspan.jobs.agreement import check_wanted
from farspan.jobs.commands import Forfeit, Obey
from farspan.jobs.membership import View
from farspan.jobs.site import RETRY_S, SiteServices
from farspan.rows.api import Dataset
from farspan.rows.commands import datasets

KEPT_LOADS = 1000  # ids, of those that a recovering site has put into a deleted dataset


def _stale_versions(site: SiteServices) -> list[tuple[str, str, int | None]]:
    """The name and id of each deleted model that has versions here, and if some stay, the first."""
    state, stale = site.state, list[tuple[str, str, int | None]]()
    for name, model_id in site.versions.model_ids().items():
        model, first_version = state.models.get(name), state.first_versions.get(name, 1)
        if model.id != model_id if model else model_id in state.deleted_ids.get(name, ()):
            stale.append((name, model_id, None))
        elif not model_id and site.versions.has_any_before(name, first_version):
            stale.append((name, model_id, first_version))
    return stale


async def drop_versions(site: SiteServices) -> None:
    for name, model_id, first_version in _stale_versions(site):
        if first_version is None:
            await site.versions.drop_model(name, model_id)
        else:
            await site.versions.drop_before(name, first_version)


class Tombstones:
    """Runs on the leader."""

    def __init__(self, site: SiteServices) -> None:
        self._site = site
        site.host.log.while_leader("jobs.drop_deleted", self._run)
        site.rows.check_wanted = lambda dataset: check_wanted(site, dataset)

    async def _run(self) -> None:
        site = self._site
        while True:
            await site.host.log.until(lambda: self._news() or _stale_versions(site))
            for view in filter(self._deletes_models, self._trusted()):
                await site.propose(Obey(view.deleted_models, view.first_versions))
            await drop_versions(site)
            due = {each for view in self._trusted() for each in self._new_datasets(view)}
            try:
                for each in sorted(due):
                    await self._obey(*each)
            except Unavailable:
                await asyncio.sleep(RETRY_S)

    async def _obey(self, name: str, dataset_id: str, first_generation: int) -> None:
        rows = self._site.rows
        delete = datasets.Delete(name, first_generation, True, dataset_id, keeps_bars=True)
        await rows.store.reserves.release_where_full()
        ledger = rows.store.state.ledgers.get(name)
        if ledger and not ledger.apart and delete.covers(ledger.dataset):
            await self._report_unless_agreed(ledger.dataset)
        await rows.store.table.propose(delete)

    async def _report_unless_agreed(self, dataset: Dataset) -> None:
        """A site that was restored to before its agreement may have taken new rows since."""
        site = self._site
        if site.state.history.open_loss():
            ledger, back_us = site.rows.store.state.ledger(dataset.name), site.back_since_us()
            receipts = (r for r in ledger.receipts.values() if r.time_us > back_us)
            taken = (r.load or r.batch_id for r in receipts if r.op != "erase")
            loads = tuple(dict.fromkeys(taken))[:KEPT_LOADS]
            new = (each for each in ledger.quarantines if each.from_us > back_us)
            quarantines = tuple(each for each in new if not each.until_us)[:KEPT_LOADS]
            if loads or quarantines:
                await site.propose(Forfeit(site.name, dataset.name, True, loads, quarantines))
        elif not site.state.closing(dataset) and site.rows.last_change_us(dataset.name):
            await site.propose(Forfeit(site.name, dataset.name))

    def _trusted(self) -> list[View]:
        """The views that may delete."""
        return [self._site.state.membership.heard[peer] for peer in self._site.vouched()]

    def _news(self) -> bool:
        """Whether a view has a deletion that this site has yet to obey."""
        return any(self._deletes_models(v) or self._new_datasets(v) for v in self._trusted())

    def _deletes_models(self, view: View) -> bool:
        state, ids = self._site.state, view.deleted_models.items()
        firsts = [each for each in view.first_versions.items() if each[0] not in state.apart]
        by_id = any(set(each).difference(state.deleted_ids.get(name, ())) for name, each in ids)
        return by_id or any(first > state.first_versions.get(name, 1) for name, first in firsts)

    def _new_datasets(self, view: View) -> list[tuple[str, str, int]]:
        """Names, each with an id, or if that is empty, with the first generation that stays."""
        known = self._site.rows.store.state.deletion
        return [
            (name, dataset_id, 0)
            for name, ids in view.deleted_datasets.items()
            for dataset_id in ids
            if dataset_id not in known(name).ids
        ] + [
            (name, "", first)
            for name, first in view.first_generations.items()
            if first > known(name).first_generation
        ]
