"""Keeps the privacy budget in the site log, and serves the requests that change it."""

import asyncio
import math
from collections.abc import Awaitable, Callable
from datetime import date, timedelta
from functools import partial
from typing import NamedTuple

from aiohttp import web
from msgspec.structs import replace

from farspan.errors import Refused
from farspan.exposure import pacing
from farspan.exposure.api import Bounded, Spending, Standing
from farspan.exposure.books import NO_DAY, Bill, Books, Purpose, Statement, Witnessed
from farspan.exposure.commands import Assign, Command, Expose, Note, Pay, Recover, Renew, apply
from farspan.exposure.earlier import Forget
from farspan.exposure.ledger import Ledger, Limit, Window
from farspan.failpoints import failpoint
from farspan.rows.expiry import day_of
from farspan.rows.service import RowService
from farspan.sitelog.host import Host
from farspan.specs import NOISY, Allowance, Cut, ModelSpec, SolverSettings
from farspan.transport.http import caller, json_response, path_name

Payer = Callable[[bytes, float, float], Awaitable[None]]
"""Takes a release's digest, its exposure, and its mu squared for a whole row."""


class Offer(NamedTuple):
    """A site's terms for a job."""

    allowance: Allowance | None  # None if the site adds no noise
    repeated: Allowance | None  # what the same job had before, as far as this site can tell


class Budget:
    """Any node can read it. A site that adds no noise has no limit, and witnesses the others."""

    def __init__(self, host: Host, rows: RowService) -> None:
        self._host, self._rows, config = host, rows, host.config
        self.enforced = config.policy in NOISY
        self.limits = pacing.limits_of(config.exposure_limit, config.epsilon) * self.enforced
        self._table = host.log.table("exposure", dict[str, Books], Command, {}, apply)
        self.spread: Callable[[], Awaitable[None]] = lambda: asyncio.sleep(0)
        """Gives the other sites a moment to take this one's `statements`."""
        self.check_current: Callable[[], None] = lambda: None
        """Raises while a statement that the site has lost could undo an admin's command."""
        host.log.while_leader("exposure.forget", self._forget_samples)
        path = "/v1/datasets/{dataset}/exposure/"
        host.api.route("POST", path + "renew", "admin", self._renew)
        host.api.route("POST", path + "separate", "admin", partial(self._assign, False))
        host.api.route("POST", path + "share", "admin", partial(self._assign, True))

    def standing(self, dataset: str) -> Standing | None:
        """Today's, unless the site adds no noise."""
        return pacing.standing(self._ledger(dataset), self.limits) if self.enforced else None

    def sharing(self, dataset: str) -> set[str]:
        """The datasets of its ledger, also those that have had no job yet."""
        site = dict.fromkeys(self._rows.store.state.ledgers, Books.new()) | self._table.state
        return set(Ledger(site, dataset).members)

    def offer(
        self,
        model: ModelSpec,
        settings: SolverSettings,
        start: int | None,
        cut: Cut,
        ahead: int = 0,
        asked: Allowance | None = None,
        restart: bool = False,
        absent: tuple[str, ...] = (),
    ) -> Offer:
        """What a job may spend, by this site's ledger.

        `start` is the version that a warm job starts from. Raises `Refused` if there is no room,
        unless the job may be a free repeat.
        """
        ledger = self._ledger(cut.dataset, cut)
        purpose = self._purpose(model, settings, start, cut, absent)
        repeated = pacing.repeated(ledger.own, purpose, asked)
        if not self.enforced:
            return Offer(None, repeated)
        try:
            return Offer(pacing.offer(ledger, self.limits, purpose, ahead, restart), repeated)
        except Refused as error:
            if repeated:  # if it is none, its first new release is refused
                return Offer(repeated, repeated)
            raise self._named(cut, error) from None

    def payer(
        self,
        job: str,
        model: ModelSpec,
        settings: SolverSettings,
        start: int | None,
        cut: Cut,
        allowance: Allowance,
        repeat: bool = False,
        restart: bool = False,
        absent: tuple[str, ...] = (),
    ) -> Payer:
        """Returns once a release is paid for in the site log. Raises `Refused` if it may not be."""
        if self.enforced and not allowance.usual:
            raise Refused(
                f"site {self._host.config.site} has become private since the job was planned, so "
                "the job has no allowance from its exposure budget; submit it again"
            )
        now = self._purpose(model, settings, start, cut, absent)  # a renewal may change its terms
        begun = [b.purpose for b in self._ledger(cut.dataset, cut).own.bills if b.job == job]
        bill = Bill(job, next((p for p in begun if p.identity == now.identity), now), allowance)
        return partial(self._pay, bill, cut, repeat, restart)

    async def _pay(
        self,
        bill: Bill,
        cut: Cut,
        repeat: bool,
        restart: bool,
        digest: bytes,
        exposure: float,
        mu_squared: float,
    ) -> None:
        ledger = self._ledger(cut.dataset, cut)
        window, days = ledger.window, self._rows.days(cut.dataset)
        limits = self.limits
        if not (bill.purpose.warm or restart):
            limits = [pacing.with_nights_kept(ledger, limit) for limit in limits]
        command = Pay(
            cut.dataset,
            bill,
            digest,
            float(exposure),
            window,
            last_day=max([window.today, *days]) if window else NO_DAY,  # a load may be dated ahead
            repeat=repeat,
            by_job=True,
            mu_squared=float(mu_squared),
            limits=limits,
            today=ledger.today,
            time_us=ledger.time_us,
            longest_days=ledger.longest_days,
            first_day=ledger.first_day,
        )
        failpoint("exposure.before_pay")
        try:
            await self._table.propose(command)
        except Refused as error:
            raise self._named(cut, error) from None
        failpoint("exposure.after_pay")

    def snapshot(
        self, model: ModelSpec, settings: SolverSettings, start: int | None, cut: Cut
    ) -> bytes:
        """The same only in a repeat of the job. A rehearsal's bits depend on the rows alone.

        The site's keys follow from it, so it may hold only what the site log has fixed for the job.
        """
        if self._host.config.rehearsal_seed is not None:
            return b""
        return Purpose.of(model, settings, start, self._rows_in(cut)).identity

    async def expose(self, dataset: str, allowance: Allowance) -> None:
        """Before a job sends anything. A later policy's total epsilon cannot be complete."""
        books, at_all_sites = self._table.state.get(dataset, Books.new()), not allowance.usual
        if not self.enforced and (not books.exposed or (at_all_sites and books.complete)):
            await self._table.propose(Expose(dataset, at_all_sites))

    def check_limits(self, leader: str, limits: list[Limit]) -> None:
        """The leader pays by its own file, which must not undo what this node's says."""
        given = {limit.whole: limit.most for limit in limits}
        if any(given.get(own.whole, math.inf) > own.most for own in self.limits):
            config = self._host.config
            raise Refused(
                f"site {config.site}: node {config.node} has a stricter `epsilon` or "
                f"`exposure_limit` than node {leader}, which leads. Give all of that site's nodes "
                "the same settings and restart them, then submit again"
            )

    async def note(self, model: ModelSpec, bounded: Bounded) -> None:
        await self._table.propose(Note(model.dataset, model.name, bounded))

    def bounded(self, model: ModelSpec) -> Bounded | None:
        """As `note` was last told."""
        return self._table.state.get(model.dataset, Books()).bounded.get(model.name)

    def spending(self, dataset: str, job: str, day: date) -> Spending:
        """As in `Books.spending`."""
        return self._table.state.get(dataset, Books()).spending(job, day)

    async def testify(self, to_site: str = "") -> dict[str, Witnessed]:
        """For a site that has lost its own books, by dataset."""
        await self._host.log.sync()
        return {dataset: books.testify(to_site) for dataset, books in self._table.state.items()}

    def editions(self) -> dict[str, object]:
        """By dataset: changes with whatever the other sites cannot work out from its jobs."""
        return {
            dataset: (books.revision, len(books.unseen_jobs))
            for dataset, books in self._table.state.items()
            if books.revision or books.renewal or books.unseen or not books.shared
        }

    def statements(self, with_unseen: bool) -> dict[str, Statement]:
        """By dataset, as in `Books.statement`."""
        return {name: self._table.state[name].statement(with_unseen) for name in self.editions()}

    async def keep(self, site: str, statements: dict[str, Statement]) -> None:
        """Keep another site's statements, which `testify` gives back to it."""
        for dataset, statement in statements.items():
            none, kept = Witnessed({}, 0, 0.0), {site: statement}
            await self._table.propose(Recover(dataset, none, False, shared=True, statements=kept))

    async def recover(self, witnessed: dict[str, Witnessed], lost: bool = True) -> None:
        """Take in what another site has witnessed. After a loss, pay for what is new."""
        for dataset, seen in witnessed.items():
            if lost:  # the witness may keep apart what shares a ledger here
                longest_days = max(seen.longest_days, self._longest_days(dataset))
                seen = replace(seen, longest_days=longest_days)
            command = Recover(dataset, seen, lost, ahead_days=1, shared=True, redated=True)
            await self._table.propose(command)

    async def _forget_samples(self) -> None:
        for dataset in [name for name, books in self._table.state.items() if books.samples]:
            await self._table.propose(Forget(dataset))
        await asyncio.Event().wait()  # a leader's duties last as long as its term

    def _ledger(self, dataset: str, cut: Cut | None = None) -> Ledger:
        """A job's window is that of its cut, so no clock ends exposure while its rows are read."""
        days, time_us = self._rows.dataset(dataset).window_days, self._host.now_us()
        today: date | None = day_of(time_us)
        if cut is not None:
            today, time_us = cut.first_day and cut.first_day + timedelta(days or 0), cut.time_us
        window = Window(today, days) if days and today else None
        reach = self._longest_days(dataset), min(self._rows.days(dataset), default=NO_DAY)
        return Ledger(self._table.state, dataset, window, day_of(time_us), time_us, *reach)

    def _longest_days(self, dataset: str) -> int:
        """Of the windows of its ledger's datasets."""
        ledgers = self._rows.store.state.ledgers
        declared = self.sharing(dataset) & ledgers.keys()
        return max((ledgers[name].dataset.window_days or 0 for name in declared), default=0)

    def _purpose(
        self,
        model: ModelSpec,
        settings: SolverSettings,
        start: int | None,
        cut: Cut,
        absent: tuple[str, ...],
    ) -> Purpose:
        """A job among other sites has other noise, so it is no repeat."""
        ledger = self._ledger(model.dataset, cut)
        site = self._host.config.policy, self._host.log.arithmetic(), *absent
        terms = self.limits, ledger.renewal, ledger.own.shared
        return Purpose.of(model, settings, start, (self._rows_in(cut), site), terms)

    def _rows_in(self, cut: Cut) -> object:
        """Tells a cut's rows from any others, at a node whose log has come as far as the cut."""
        without = self._rows.store.state.ledger(cut.dataset).quarantined(cut.cutoff_us)
        return cut.index, cut.columns, cut.first_day, sorted(without)

    def _named(self, cut: Cut, error: Refused) -> Refused:
        return Refused(f"site {self._host.config.site}, dataset {cut.dataset}: {error}")

    async def _renew(self, request: web.Request) -> web.Response:
        name, admin = path_name(request, "dataset"), caller(request)
        await self._host.log.sync()
        self.check_current()
        for member, books in self._ledger(name).members.items():
            by = f"{admin.name}@{admin.site}"
            await self._table.propose(Renew(member, books.paid, by, books.whole.paid))
        await self.spread()
        return json_response(self.standing(name))

    async def _assign(self, shared: bool, request: web.Request) -> web.Response:
        await self._host.log.sync()
        name = self._rows.dataset(path_name(request, "dataset")).name
        self.check_current()
        await self._table.propose(Assign(name, shared))
        await self.spread()
        return json_response(self.standing(name))
