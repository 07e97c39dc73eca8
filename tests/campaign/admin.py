"""Each site's admin, who follows the manual when the site loses more than one disk."""

import time
from bisect import bisect_left
from collections.abc import Iterable, Iterator
from contextlib import contextmanager, suppress
from functools import partial

from farspan import Client
from farspan.client.operator import OperatorClient
from farspan.errors import Unavailable
from farspan.jobs.api import Resume, SiteChange
from farspan.rows.api import Receipt
from tests.campaign.data import History, make_rows
from tests.campaign.facts import Facts
from tests.campaign.patience import PAUSE_S, insist
from tests.campaign.record import Change, Disaster, FullLoad, Open, Put, Record
from tests.campaign.workload import Workload, unmended


def agree(clients: Iterable[Client], change: SiteChange) -> None:
    """Give each of these sites' consent, and wait until all have made the change."""
    operators = [OperatorClient(client.connection) for client in clients]
    for operator in operators:
        insist("a consent", partial(operator.consent, change))
    for operator in operators:
        insist("the change", lambda: [operator.wait_changed(change, PAUSE_S)])  # noqa: B023


class Admin:
    """Uses only the public clients."""

    def __init__(self, workload: Workload, record: Record, site: str) -> None:
        self._workload = workload
        self._record = record
        self._site = site
        self._client = workload.clients[site]
        self._operator = OperatorClient(self._client.connection)
        self._dataset = workload.setup.dataset

    @contextmanager
    def surviving(self, kind: str, reload: bool) -> Iterator[Disaster]:
        """The block destroys the disks. Before it, the loaders get an answer to every batch.

        It also waits until another site has heard of the last, since nobody else could know of it.
        """
        workload, site = self._workload, self._site
        with self._record.during(Disaster(site=site, kind=kind)) as disaster:
            self._put(workload.next_batch(site))  # which no backup has
            insist("its ledger", partial(workload.read_ledger, site))
            with workload.loaders_stopped(site):
                before = self._answer_every_batch(
                    Facts(self._record).receipts[site, workload.lives[site]]
                )
                last_us = max(receipt.time_us for receipt in before.values())
                insist("a mark at another site", lambda: max(self._told_us()) >= last_us)
                disaster.struck_s = time.monotonic()
                workload.lives[site] += 1
                yield disaster
                disaster.kept = self._survivors(list(before))
            self._settle(disaster, dict(list(before.items())[len(disaster.kept) :]), reload)
            self._mend({number: before[number] for number in disaster.kept})

    def change(self, change: SiteChange) -> None:
        """Have this site added, and make its first load, or have it retired."""
        workload, site = self._workload, self._site
        with self._record.during(Change(site=site, change=change)):
            workload.changes += 1
            workload.members = others = [each for each in workload.members if each != site]
            agree([workload.clients[each] for each in others], change)
            if change.action == "add":
                self._put(0)
                insist("its models", lambda: not self._operator.sites().catching_up_with)
                workload.nights.load(site)
                workload.members = [*others, site]

    def recover(self) -> None:
        """Make the site's log go on, if it does not by itself."""

        def led() -> bool:
            with suppress(Unavailable):
                return bool(self._operator.sites())
            self._operator.recover()
            return False

        insist("a leader", led)

    def _told_us(self) -> list[int]:
        return list(self._operator.sites().told_until_us.values())

    def _put(self, number: int) -> Receipt:
        put = partial(self._workload.put, self._site, number, replay=True)
        return insist(f"batch {number}", lambda: put().receipt)

    def _answer_every_batch(self, known: dict[int, Receipt]) -> dict[int, Receipt]:
        """The known receipts, and one for every other batch of the site's life, oldest first."""
        life = (self._site, self._workload.lives[self._site])
        sent = [put for put in self._record.of(Put) if (put.site, put.life) == life]
        receipts = {put.number: put.receipt for put in sent if put.receipt} | known
        for number in sorted({put.number for put in sent} - receipts.keys()):
            receipts[number] = self._put(number)
        return dict(sorted(receipts.items(), key=lambda pair: pair[1].time_us))

    def _survivors(self, numbers: list[int]) -> list[int]:
        """A log loses only its end. The last recalls check that."""

        def lost(number: int) -> bool:
            receipt = partial(self._client.rows.receipt, self._dataset, f"b{number}")
            return insist("a recall", lambda: [receipt()]) == [None]

        insist("its dataset", lambda: self._client.rows.dataset(self._dataset))
        return numbers[: bisect_left(numbers, True, key=lost)]

    def _settle(self, disaster: Disaster, lost: dict[int, Receipt], reload: bool) -> None:
        """Any loss is known once every site has heard of a new batch.

        Jobs need the first load, and a site does not go on without its erasures.
        """
        fresh_us = self._put(self._workload.next_batch(self._site)).time_us
        insist("marks at every site", lambda: min(self._told_us()) >= fresh_us)
        losses = insist("its losses", lambda: [self._operator.losses()])[0]
        unsettled = [each for each in losses if each.site == self._site and not each.settlement]
        disaster.found_us = [loss.found_us for loss in unsettled]
        for number, receipt in lost.items():
            if reload or number == 0 or receipt.op == "erase":
                self._put(number)
        if unsettled:
            word = Resume(rows="reloaded" if reload else "lost")
            insist("a settlement", partial(self._operator.resume, word))

    def _load_in_full(self, kept: dict[int, Receipt]) -> None:
        """Send the rows that the site's receipts add up to, so that versions must not change."""
        workload, site = self._workload, self._site
        with workload.loaders_stopped(site):
            batches = list(self._answer_every_batch(kept))
            load = FullLoad(site=site, batch_id=f"full{workload.next_batch(site)}", batches=batches)
            with self._record.during(load):
                self._send_full(load)

    def _send_full(self, load: FullLoad) -> None:
        seed, index = self._workload.setup.seed, self._workload.sites.index(self._site)
        history = History([make_rows(seed, index, number) for number in load.batches])
        batch = history.after(len(load.batches)).batch(self._site)
        put = partial(self._client.rows.put, self._dataset, load.batch_id, batch)
        insist("a full load", partial(put, full_from=load.batch_id))

    def _mend(self, kept: dict[int, Receipt]) -> None:
        """Send the batches of lost files, or else all rows, and wait for the latest versions."""
        setup = self._workload.setup

        def mended() -> bool:
            batches = self._client.rows.holdings(self._dataset).batches_to_send
            if batches is None:
                self._load_in_full(kept)
            loads = {
                load.batch_id: load for load in self._record.of(FullLoad) if load.site == self._site
            }
            for batch in batches or ():
                if batch in loads:
                    self._send_full(loads[batch])
                else:
                    self._put(int(batch[1:]))
            return not unmended(self._client, setup)

        self._workload.nights.load(self._site)
        insist("two copies of everything", mended)
        for name in (model.name for model in setup.models):
            opens = (o for o in self._record.of(Open) if (o.site, o.model) == (self._site, name))
            if latest := max((opened.version or 0 for opened in opens), default=0):
                newest = partial(self._client.versions.open, name, after=latest - 1)
                insist(f"version {latest} of {name}", newest)
