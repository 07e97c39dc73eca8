"""The exposure books in the site log."""

from collections.abc import Awaitable, Callable
from datetime import date, timedelta
from functools import partial
from typing import NamedTuple

from aiohttp import web
from msgspec import Struct

from farspan.errors import Refused
from farspan.exposure import pacing
from farspan.exposure.api import Renewal, Standing
from farspan.exposure.books import NO_DAY, Bill, Books, ByDay, Purpose, Window, Witnessed
from farspan.failpoints import failpoint
from farspan.rows.expiry import day_of
from farspan.rows.service import RowService
from farspan.sitelog.host import Host
from farspan.sitelog.table import Entry
from farspan.specs import Allowance, Cut, ModelSpec, SolverSettings
from farspan.transport.http import caller, json_response, path_name

Payer = Callable[[bytes, float], Awaitable[None]]
"""Takes a pass's digest and its exposure."""


class Offer(NamedTuple):
    """A site's terms for a job."""

    allowance: Allowance | None  # None if the site is open
    repeated: Allowance | None  # what the same job had before, as far as this site can tell


class Pay(Struct, tag=True):
    """Pay for one pass."""

    dataset: str
    bill: Bill
    digest: bytes
    exposure: float
    limit: float | None
    window: Window | None
    last_day: date
    kept: float = 0.0
    repeat: bool = False
    by_job: bool = False  # earlier releases kept only sums


class Renew(Struct, tag=True):
    dataset: str
    paid: ByDay
    by: str


class Recover(Struct, tag=True):
    dataset: str
    seen: Witnessed
    lost: bool = True  # whether this site has lost its past, and so must pay


def _apply(state: dict[str, Books], command: Pay | Renew | Recover, entry: Entry) -> None:
    books = state.get(command.dataset, Books())
    match command:
        case Pay(_, bill, digest, exposure, limit, window, last_day, kept, repeat, by_job):
            books.pay(bill, digest, exposure, limit, window, last_day, kept, repeat, by_job)
        case Renew(_, paid, by):
            books.renew(paid, Renewal(by, entry.time_us))
        case Recover(_, seen, lost):
            (books.recover if lost else books.hear)(seen)
    state[command.dataset] = books


class Budget:
    """Any node can read it. A site whose policy is open has no limit, and witnesses the others."""

    def __init__(self, host: Host, rows: RowService) -> None:
        self._host = host
        self._rows = rows
        self._limit = host.config.exposure_limit
        self.enforced = host.config.policy != "open"
        self._table = host.log.table(
            "exposure", dict[str, Books], Pay | Renew | Recover, {}, _apply
        )
        host.api.route("POST", "/v1/datasets/{dataset}/exposure/renew", "admin", self._renew)

    def standing(self, dataset: str) -> Standing | None:
        """Today's, unless the site's policy is open."""
        if not self.enforced:
            return None
        return pacing.standing(self._books(dataset), dataset, self._limit, self._window(dataset))

    def offer(
        self,
        model: ModelSpec,
        settings: SolverSettings,
        start: int | None,
        cut: Cut,
        ahead: int = 0,
    ) -> Offer:
        """What a job may spend, by this site's books.

        `start` is the version that a warm job starts from. Raises `Refused` if there is no room,
        unless the job may be a free repeat.
        """
        books, purpose = self._books(model.dataset), self._purpose(model, settings, start, cut)
        repeated, window = pacing.repeated(books, purpose), self._window(model.dataset, cut)
        if not self.enforced:
            return Offer(None, repeated)
        try:
            return Offer(pacing.offer(books, self._limit, purpose, window, ahead), repeated)
        except Refused as error:
            if repeated:  # if it is none, its first new pass is refused
                return Offer(repeated, repeated)
            raise self._named(model.dataset, error) from None

    def payer(
        self,
        job: str,
        model: ModelSpec,
        settings: SolverSettings,
        start: int | None,
        cut: Cut,
        allowance: Allowance,
        repeat: bool = False,
    ) -> Payer:
        """Returns once a pass is paid for in the site log. Raises `Refused` if it may not be."""
        if self.enforced and not allowance.usual:
            raise Refused(
                f"site {self._host.config.site} has become private since the job was planned, so "
                "the job has no part of its exposure budget; submit it again"
            )
        bill = Bill(job, self._purpose(model, settings, start, cut), allowance)
        return partial(self._pay, bill, cut, repeat)

    async def _pay(
        self, bill: Bill, cut: Cut, repeat: bool, digest: bytes, exposure: float
    ) -> None:
        window, last_day = self._window(cut.dataset, cut), NO_DAY
        if window:  # a load may be dated ahead
            last_day = max([window.today, *self._rows.holdings(cut.dataset).days])
        limit = self._limit if self.enforced else None
        kept = 0.0
        if limit is not None and not bill.purpose.warm:
            kept = pacing.kept_for_nights(self._books(cut.dataset), limit, window)
        failpoint("exposure.before_pay")
        try:
            await self._table.propose(
                Pay(
                    cut.dataset,
                    bill,
                    digest,
                    float(exposure),
                    limit,
                    window,
                    last_day,
                    kept,
                    repeat,
                    by_job=True,
                )
            )
        except Refused as error:
            raise self._named(cut.dataset, error) from None
        failpoint("exposure.after_pay")

    async def testify(self) -> dict[str, Witnessed]:
        """For a site that has lost its own books, by dataset."""
        await self._host.log.sync()
        return {dataset: books.testify() for dataset, books in self._table.state.items()}

    async def recover(self, witnessed: dict[str, Witnessed], lost: bool = True) -> None:
        """Take in what another site has witnessed. After a loss, pay for what is new."""
        for dataset, seen in witnessed.items():
            await self._table.propose(Recover(dataset, seen, lost))

    def _books(self, dataset: str) -> Books:
        return self._table.state.get(dataset, Books())

    def _window(self, dataset: str, cut: Cut | None = None) -> Window | None:
        """A job's is that of its cut, so no clock ends exposure while its rows are still read."""
        days = self._rows.dataset(dataset).window_days
        if cut is None:
            return Window(day_of(self._host.now_us()), days) if days else None
        return Window(cut.first_day + timedelta(days), days) if days and cut.first_day else None

    def _purpose(
        self, model: ModelSpec, settings: SolverSettings, start: int | None, cut: Cut
    ) -> Purpose:
        """A renewal or another limit may allow more, so the next job is then no repeat."""
        name, config = model.dataset, self._host.config
        without = self._rows.store.state.ledger(name).quarantined(cut.cutoff_us)
        rows = cut.index, cut.columns, self._window(name, cut), sorted(without)
        site = config.policy, sorted(config.sites), self._host.log.arithmetic()
        return Purpose.of(
            model, settings, start, (rows, site, self._limit, self._books(name).renewal)
        )

    def _named(self, dataset: str, error: Refused) -> Refused:
        return Refused(f"site {self._host.config.site}, dataset {dataset}: {error}")

    async def _renew(self, request: web.Request) -> web.Response:
        name, admin = path_name(request, "dataset"), caller(request)
        await self._host.log.sync()
        self._rows.dataset(name)
        await self._table.propose(Renew(name, self._books(name).paid, f"{admin.name}@{admin.site}"))
        return json_response(self.standing(name))
