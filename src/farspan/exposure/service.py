"""The exposure books in the site log."""

import asyncio
from collections.abc import Awaitable, Callable
from datetime import date, timedelta
from functools import partial
from typing import NamedTuple

from aiohttp import web
from msgspec import Struct
from msgspec.structs import replace

from farspan.errors import NotReady, Refused, Unavailable
from farspan.exposure import pacing
from farspan.exposure.api import Renewal, Standing
from farspan.exposure.books import (
    NO_DAY,
    Bill,
    Books,
    ByDay,
    Purpose,
    Window,
    Witnessed,
    borne,
    meet,
)
from farspan.exposure.sampling import sample_of
from farspan.exposure.twins import Sample
from farspan.failpoints import failpoint
from farspan.rows import erasures
from farspan.rows.expiry import day_of
from farspan.rows.service import RowService
from farspan.rows.state import Bar
from farspan.sitelog.host import Host
from farspan.sitelog.table import Entry
from farspan.specs import Allowance, Cut, ModelSpec, SolverSettings
from farspan.transport.http import caller, json_response, path_name

RETRY_S = 1.0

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
    twins: dict[str, ByDay] = {}  # what those had paid


class Recover(Struct, tag=True):
    dataset: str
    seen: Witnessed
    lost: bool = True  # whether this site has lost its past, and so must pay
    ahead_days: int = 0


class Meet(Struct, tag=True):
    dataset: str
    sample: Sample


class Forget(Struct, tag=True):
    """Take erased rows out of a sample."""

    dataset: str
    number: int
    marks: list[bytes]


Command = Pay | Renew | Recover | Meet | Forget


def _apply(state: dict[str, Books], command: Command, entry: Entry) -> None:
    books = state.get(command.dataset, Books())
    match command:
        case Pay(name, bill, digest, exposure, limit, window, last_day, kept, repeat, by_job):
            beside = borne(state, name, window)[0].spent(window) - books.spent(window)
            books.pay(bill, digest, exposure, limit, window, last_day, kept, repeat, by_job, beside)
        case Renew(_, paid, by, twins):
            books.renew(paid, Renewal(by, entry.time_us))
            books.excused |= twins
        case Recover(_, seen, True, ahead_days):
            books.recover(seen, ahead_days)
        case Recover(_, seen):
            books.hear(seen)
        case Meet(name, sample):
            state[name] = books
            meet(state, name, sample)
        case Forget(_, number, marks):
            books.samples = [s.without(marks) if s.number == number else s for s in books.samples]
    state[command.dataset] = books


class Budget:
    """Any node can read it. A site whose policy is open has no limit, and witnesses the others."""

    def __init__(self, host: Host, rows: RowService) -> None:
        self._host = host
        self._rows = rows
        self._limit = host.config.exposure_limit
        self.enforced = host.config.policy != "open"
        self._table = host.log.table("exposure", dict[str, Books], Command, {}, _apply)
        host.log.while_leader("exposure.forget", self._keep_forgetting)
        host.api.route("POST", "/v1/datasets/{dataset}/exposure/renew", "admin", self._renew)

    def standing(self, dataset: str) -> Standing | None:
        """Today's, unless the site's policy is open."""
        if not self.enforced:
            return None
        books, sharing = borne(self._table.state, dataset, window := self._window(dataset))
        standing = pacing.standing(books, dataset, self._limit, window)
        return replace(standing, shared_with=tuple(sharing))

    async def meet(self, cut: Cut) -> None:
        """Before a job's offer: learn under which names and days its rows have been shown."""
        if self.enforced:
            sample = await sample_of(self._rows, cut, self._last_day(cut))
            failpoint("exposure.before_meet")
            await self._table.propose(Meet(cut.dataset, sample))
            failpoint("exposure.after_meet")

    def offer(
        self,
        model: ModelSpec,
        settings: SolverSettings,
        start: int | None,
        cut: Cut,
        ahead: int = 0,
        asked: Allowance | None = None,
    ) -> Offer:
        """What a job may spend, by this site's books.

        `start` is the version that a warm job starts from. Raises `Refused` if there is no room,
        unless the job may be a free repeat.
        """
        books, purpose = self._borne(cut), self._purpose(model, settings, start, cut)
        repeated, window = pacing.repeated(books, purpose, asked), self._window(cut.dataset, cut)
        if not self.enforced:
            return Offer(None, repeated)
        try:
            return Offer(pacing.offer(books, self._limit, purpose, window, ahead), repeated)
        except Refused as error:
            if repeated:  # if it is none, its first new pass is refused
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
        window, last_day = self._window(cut.dataset, cut), self._last_day(cut)
        limit = self._limit if self.enforced else None
        kept = 0.0
        if limit is not None and not bill.purpose.warm:
            kept = pacing.kept_for_nights(self._borne(cut), limit, window)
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
            raise self._named(cut, error) from None
        failpoint("exposure.after_pay")

    async def testify(self) -> dict[str, Witnessed]:
        """For a site that has lost its own books, by dataset."""
        await self._host.log.sync()
        return {dataset: books.testify() for dataset, books in self._table.state.items()}

    async def recover(self, witnessed: dict[str, Witnessed], lost: bool = True) -> None:
        """Take in what another site has witnessed. After a loss, pay for what is new."""
        for dataset, seen in witnessed.items():
            await self._table.propose(Recover(dataset, seen, lost, ahead_days=1))

    async def _keep_forgetting(self) -> None:
        """No sample keeps a row that was erased after its cut."""
        done: dict[tuple[str, int], int] = {}  # by sample, the latest erasure that it lacks

        def due() -> list[tuple[str, Sample, list[Bar]]]:
            return [
                (name, sample, later)
                for name, books in self._table.state.items()
                if books.samples and (lists := self._erasures(name))
                for sample in books.samples
                if (later := _after(lists, done.get((name, sample.number), sample.cutoff_us)))
            ]

        while True:
            await self._host.log.until(due)
            try:
                for name, sample, later in due():
                    gone = erasures.barred(erasures.unpacked(own := sample.marks()), later, None)
                    if marks := [mark for mark, is_gone in zip(own, gone, strict=True) if is_gone]:
                        await self._table.propose(Forget(name, sample.number, marks))
                    done[name, sample.number] = max(each.time_us for each in later)
            except (Unavailable, NotReady):
                await asyncio.sleep(RETRY_S)

    def _erasures(self, dataset: str) -> list[list[Bar]]:
        """A deleted dataset has no erasures of its own, so all others' count."""
        ledgers = self._rows.store.state.ledgers
        own = [ledgers[dataset]] if dataset in ledgers else ledgers.values()
        return [ledger.bars for ledger in own if ledger.bars]

    def _borne(self, cut: Cut) -> Books:
        return borne(self._table.state, cut.dataset, self._window(cut.dataset, cut))[0]

    def _last_day(self, cut: Cut) -> date:
        """A load may be dated ahead."""
        window = self._window(cut.dataset, cut)
        return max([window.today, *self._rows.holdings(cut.dataset).days]) if window else NO_DAY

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
        name, config = model.dataset, self._host.config
        without = self._rows.store.state.ledger(name).quarantined(cut.cutoff_us)
        rows = cut.index, cut.columns, self._window(name, cut), sorted(without)
        site = config.policy, sorted(config.sites), self._host.log.arithmetic()
        terms = self._limit, self._books(name).renewal
        return Purpose.of(model, settings, start, (rows, site), terms)

    def _named(self, cut: Cut, error: Refused) -> Refused:
        name = cut.dataset
        if sharing := borne(self._table.state, name, self._window(name, cut))[1]:
            name += f", whose rows were also shown in {', '.join(sharing)}"
        return Refused(f"site {self._host.config.site}, dataset {name}: {error}")

    async def _renew(self, request: web.Request) -> web.Response:
        name, admin = path_name(request, "dataset"), caller(request)
        await self._host.log.sync()
        self._rows.dataset(name)
        books = self._books(name)
        twins = {twin: self._books(twin).paid for twin in books.twins if twin != name}
        await self._table.propose(Renew(name, books.paid, f"{admin.name}@{admin.site}", twins))
        return json_response(self.standing(name))


def _after(lists: list[list[Bar]], time_us: int) -> list[Bar]:
    """Each list is oldest first."""
    return [e for own in lists if own[-1].time_us > time_us for e in own if e.time_us > time_us]
