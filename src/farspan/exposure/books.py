"""One dataset's exposure at one site: what each job has paid. No I/O and no clock."""

import hashlib
import math
from bisect import bisect
from collections.abc import Mapping
from datetime import date, timedelta
from itertools import accumulate
from typing import NamedTuple

from msgspec import Struct, msgpack
from msgspec.structs import replace

from farspan.errors import Refused
from farspan.exposure.api import Renewal
from farspan.exposure.twins import Sample, with_sample
from farspan.specs import Allowance, ModelSpec, SolverSettings

KEPT_BILLS = 64  # the repeat of an older job pays again
KEPT_JOBS = 4096  # a loss of older ones is judged by the sums alone
DIGEST_BYTES = 16
SLACK = 1 + 1e-9  # for the rounding of sums
NIGHT_US = 36 * 3600 * 10**6  # with time to spare
NO_DAY = date.max  # the rows of a dataset without a window never leave

ByDay = dict[date, float]
"""Exposure, by the last day that any of the rows that bore it can be of."""

ByJob = dict[bytes, tuple[date, float]]
"""Exposure with its last day, by the digest of the job's id. Oldest first."""


class Window(NamedTuple):
    """A job reads its own day, and `days` before it."""

    today: date
    days: int


class Purpose(Struct, frozen=True):
    """What a job spends on."""

    model: str
    warm: bool
    identity: bytes  # the same for a repeat
    terms: bytes = b""  # the same while the site's limit is, and nobody has renewed it

    @classmethod
    def of(
        cls,
        model: ModelSpec,
        settings: SolverSettings,
        start: int | None,
        snapshot: object,
        terms: object = None,
    ) -> "Purpose":
        """`start` is the version that a warm job starts from. `snapshot` changes with the rows."""
        warm = start is not None
        settings = replace(settings, max_privacy_cost=None)
        facts = model.k, model.weighting, settings, (model.name, start) if warm else None, snapshot
        return cls(model.name, warm, _digest(facts), _digest(terms))


class Bill(Struct):
    """A job, and its passes so far."""

    job: str
    purpose: Purpose
    allowance: Allowance
    passes: dict[bytes, float] = {}  # by digest, free ones too
    charged: bool = False  # some pass was not free


class Witnessed(Struct, frozen=True):
    """All that jobs on a dataset may have added at any site. Every site sees every job."""

    exposure: ByDay
    window_days: int
    nights: float
    jobs: ByJob = {}  # the recent part of `exposure`


class Books(Struct):
    """They go by the dataset's name, and outlive the dataset. The first three sums only grow."""

    paid: ByDay = {}
    forgiven: ByDay = {}  # by renewals
    witnessed: ByDay = {}
    unseen: ByDay = {}  # that others had witnessed beyond this site, as before it joined
    window_days: int = 0  # the longest that the dataset has had
    nights: float = 0.0  # that were paid for since the latest renewal
    bills: list[Bill] = []  # oldest first
    renewal: Renewal | None = None
    jobs: ByJob = {}  # the recent part of `witnessed`
    unseen_jobs: ByJob = {}  # as the others had witnessed them
    samples: list[Sample] = []  # of the jobs' rows, oldest first
    twins: dict[str, date] = {}  # whose samples have its present rows, with the first such's day
    excused: dict[str, ByDay] = {}  # by its renewals, of what other datasets had paid
    present: int = -1  # the sample that stands for the last job's rows
    met_us: int = 0  # that job's cutoff
    nightly_twins: int = 0  # that share the nights' pace; only `borne` sets it

    def owed(self) -> ByDay:
        """What no renewal has forgiven."""
        return {day: paid - self.forgiven.get(day, 0.0) for day, paid in self.paid.items()}

    def spent(self, window: Window | None) -> float:
        """The most that any row in the window has borne."""
        first = self.first_day(window) if window else date.min
        return math.fsum(amount for day, amount in self.owed().items() if day >= first)

    def first_day(self, window: Window) -> date:
        """Of the exposure that counts. Declaring a shorter window ends none early."""
        return window.today - timedelta(max(window.days, self.window_days))

    def models_beside(self, model: str) -> int:
        """How many other models have had a night since this one's last job."""
        others = set()
        for bill in reversed(self.bills):
            if bill.charged and bill.purpose.model == model:
                break
            if bill.charged and bill.purpose.warm:
                others.add(bill.purpose.model)
        else:
            return 0
        return len(others)

    def had_night_near(self, time_us: int) -> bool:
        return abs(self.met_us - time_us) < NIGHT_US and any(b.purpose.warm for b in self.bills)

    def pay(
        self,
        bill: Bill,
        digest: bytes,
        exposure: float,
        limit: float | None,
        window: Window | None = None,
        last_day: date = NO_DAY,
        kept: float = 0.0,
        repeat: bool = False,
        by_job: bool = True,
        beside: float = 0.0,
    ) -> None:
        """Add a pass to a job's bill, or raise `Refused` and change nothing.

        A site whose policy is open has no `limit`, and only witnesses the pass. It may not take
        what is `kept` of the limit. `repeat` says that every site has had the same job before.
        The same rows have borne more `beside`, under other names or days.
        """
        same = (b for b in self.bills if (b.job, b.purpose) == (bill.job, bill.purpose))
        known, digest = next(same, None), digest[:DIGEST_BYTES]
        bill = known or replace(bill, passes={})
        if digest in bill.passes:
            return
        free = any(other.passes.get(digest) == exposure for other in self.bills)
        if limit is not None:
            self._check(bill, exposure, math.inf if free else limit, kept, window, beside)
        if not free and not bill.charged:
            self.nights += bill.purpose.warm / (1 + self.models_beside(bill.purpose.model))
            bill.charged = True
        if not free and limit is not None:
            _add(self.paid, last_day, exposure)
        if not (free and repeat):
            _add(self.witnessed, last_day, exposure)
            if by_job:
                self._witness(bill.job, last_day, exposure)
        bill.passes[digest] = exposure
        self.window_days = max(self.window_days, window.days if window else 0)
        if known is None:
            self.bills = [*self.bills[1 - KEPT_BILLS :], bill]

    def _witness(self, job: str, last_day: date, exposure: float) -> None:
        key = hashlib.sha256(job.encode()).digest()[:DIGEST_BYTES]
        day, before = self.jobs.get(key, (last_day, 0.0))
        self.jobs[key] = max(day, last_day), before + exposure
        for oldest in list(self.jobs)[:-KEPT_JOBS]:
            del self.jobs[oldest]

    def _check(
        self,
        bill: Bill,
        exposure: float,
        limit: float,
        kept: float,
        window: Window | None,
        beside: float,
    ) -> None:
        if not 0 <= exposure <= bill.allowance.most * SLACK - math.fsum(bill.passes.values()):
            raise Refused(
                f"a pass of exposure {exposure:.3g} would take the job over the "
                f"{bill.allowance.most:.3g} that it may spend of the exposure budget"
            )
        if (spent := self.spent(window) + beside) + exposure > limit * SLACK - kept:
            raise used_up(bill.purpose.warm, spent, limit, window)

    def renew(self, paid: ByDay, renewal: Renewal) -> None:
        """Forgive what had been paid when the admin asked."""
        for day, amount in paid.items():
            self.forgiven[day] = max(amount, self.forgiven.get(day, 0.0))
        self.nights, self.renewal = 0.0, renewal

    def testify(self) -> Witnessed:
        days = self.witnessed | self.unseen
        exposure = {day: self.witnessed.get(day, 0.0) + self.unseen.get(day, 0.0) for day in days}
        jobs = self.unseen_jobs | _beyond(self.jobs, self.unseen_jobs)
        return Witnessed(exposure, self.window_days, self.nights, jobs)

    def hear(self, seen: Witnessed) -> None:
        """So that this site can testify to jobs from before its time. It pays nothing."""
        for day, amount in seen.exposure.items():
            if (more := amount - self.witnessed.get(day, 0.0)) > self.unseen.get(day, 0.0):
                self.unseen[day] = more
        unseen = self.unseen_jobs | _beyond(seen.jobs, self.testify().jobs)
        self.unseen_jobs = dict(list(unseen.items())[-KEPT_JOBS:])

    def recover(self, seen: Witnessed, ahead_days: int = 0) -> None:
        """After a loss: pay for whatever another site has witnessed and this one has forgotten.

        Job by job first: in the sums, what this site alone had paid would hide as much of the loss.
        This site's rows may have been `ahead_days` later than the witness's.
        """
        for key, (day, amount) in _beyond(seen.jobs, self.jobs).items():
            forgotten = amount - self.jobs.get(key, (day, 0.0))[1]
            self._owe(day, forgotten, seen.nights, ahead_days)
            _add(self.witnessed, day, forgotten)
            self.jobs[key] = day, amount
        for day, amount in seen.exposure.items():
            if (forgotten := amount - self.witnessed.get(day, 0.0)) > 0:
                self._owe(day, forgotten, seen.nights, ahead_days)
                self.witnessed[day] = amount
        self.window_days = max(self.window_days, seen.window_days)

    def _owe(self, day: date, forgotten: float, nights: float, ahead_days: int) -> None:
        _add(self.paid, day if day == NO_DAY else day + timedelta(ahead_days), forgotten)
        if day in self.unseen:
            self.unseen[day] = max(self.unseen[day] - forgotten, 0.0)
        self.nights = max(self.nights, nights)


def meet(site: dict[str, Books], dataset: str, sample: Sample) -> None:
    """Before a job: find the datasets, its own too, that have shown its rows."""
    own = site.setdefault(dataset, Books())
    own.samples, own.twins, own.met_us = with_sample(own.samples, sample), {}, sample.cutoff_us
    own.present = next((s.number for s in own.samples if sample.rows and s.stands_for(sample)), -1)
    for name, books in site.items():
        if days := [each.last_day for each in books.samples if each.is_twin(sample)]:
            own.twins[name] = min(days)
            books.twins.setdefault(dataset, sample.last_day)  # for its jobs under way


def borne(
    site: Mapping[str, Books], dataset: str, window: Window | None
) -> tuple[Books, list[str]]:
    """A dataset's books with the most that any of its rows has borne, and who adds to them."""
    own = site.get(dataset, Books())
    first = own.first_day(window) if window else date.min
    parts = {name: _part(site[name], own, name, window) for name in sorted(own.twins)}
    owed, sharing = parts.pop(dataset, None) or own.owed(), []
    if any(amount > 0 for day, amount in own.owed().items() if day < first and day not in owed):
        sharing.append(dataset)
    sums = {n: math.fsum(a for day, a in part.items() if day >= first) for n, part in parts.items()}
    others = [name for name in sums if sums[name] > 0]
    if len(others) > 1 and (
        rows := next((s for s in own.samples if s.number == own.present), None)
    ):
        groups = rows.groups({name: site[name].samples for name in others})
        others = max(groups, key=lambda names: sum(sums[n] for n in names), default=others)
    for name in others:
        for day, amount in parts[name].items():
            _add(owed, day, amount)
    nightly = sum(site[name].had_night_near(own.met_us) for name in others)
    return replace(own, paid=owed, forgiven={}, nightly_twins=nightly), sharing + others


def _part(twin: Books, own: Books, name: str, window: Window | None) -> ByDay:
    """Rows that are still there when all of their days have left the window keep their exposure."""
    since, excused, owed = own.twins[name], own.excused.get(name, {}), ByDay()
    stayed = since < (own.first_day(window) if window else NO_DAY)
    kept_from = since - timedelta(twin.window_days) if stayed else NO_DAY
    kept = ByDay()
    for day, paid in twin.paid.items():
        amount = paid - max(twin.forgiven.get(day, 0.0), excused.get(day, 0.0))
        (kept if day >= kept_from else owed)[day] = amount
    if kept:  # a row that passed through another dataset's window bore only that many days
        there_days = (max(kept) - twin.twins.get(name, max(kept))).days
        passed = twin is not own and there_days <= twin.window_days > 0
        owed[NO_DAY] = _dearest(kept, twin.window_days) if passed else math.fsum(kept.values())
    return owed


def _dearest(amounts: ByDay, days: int) -> float:
    """The most that was paid on a day and so many after it."""
    dates = sorted(amounts)
    sums, numbers = (
        [0.0, *accumulate(map(amounts.__getitem__, dates))],
        [d.toordinal() for d in dates],
    )
    return max(sums[bisect(numbers, day + days)] - sums[at] for at, day in enumerate(numbers))


def used_up(warm: bool, spent: float, limit: float, window: Window | None) -> Refused:
    """The refusal of a job that the budget has no room for."""
    kept = "" if warm else ", with the rest kept for warm nights"
    wait = "Wait until days leave the window, or have" if window else "Have"
    return Refused(
        f"the dataset's exposure budget has no room for this job: {spent:.3g} of {limit:g} is "
        f"spent{kept}. More passes over the same rows could give some away. {wait} the site's "
        "admin accept that with `farspan exposure renew`"
    )


def _digest(facts: object) -> bytes:
    return hashlib.sha256(msgpack.encode(facts)).digest()[:DIGEST_BYTES]


def _beyond(jobs: ByJob, known: ByJob) -> ByJob:
    """The jobs that have more exposure than is known."""
    return {key: job for key, job in jobs.items() if key not in known or job[1] > known[key][1]}


def _add(sums: ByDay, day: date, amount: float) -> None:
    sums[day] = sums.get(day, 0.0) + amount
