"""What the jobs on one dataset have paid at one site. No I/O and no clock."""

import hashlib
import math
from datetime import date, timedelta

from msgspec import Struct, field, msgpack
from msgspec.structs import replace

from farspan.exposure.api import Bounded, Renewal, Spending
from farspan.exposure.earlier import Sample
from farspan.specs import Allowance, ModelSpec, SolverSettings

KEPT_BILLS = 64  # the repeat of an older job pays again
KEPT_JOBS = 4096  # a loss of older ones is judged by the sums alone
DIGEST_BYTES = 16
_ROUNDING = 1e-9  # of a sum
NO_DAY = date.max  # the rows of a dataset without a window never leave

ByDay = dict[date, float]
"""Amounts, by the last day that any of the rows that bore them can be of."""

ByJob = dict[bytes, tuple[date, float]]
"""Amounts with their last days, by the digest of the job's id. Oldest first."""


class Purpose(Struct, frozen=True):
    """What a job spends on."""

    model: str
    warm: bool
    identity: bytes  # the same for a repeat
    terms: bytes = b""  # the same while the site's limits are, and nobody has renewed them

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
        shape = model.k, model.weighting, model.row_bound
        facts = shape, settings, (model.name, start) if warm else None, snapshot
        return cls(model.name, warm, _digest(facts), _digest(terms))


class Bill(Struct):
    """A job, and its releases so far."""

    job: str
    purpose: Purpose
    allowance: Allowance
    passes: dict[bytes, float] = {}  # each release's exposure by its digest, free ones too
    charged: bool = False  # some release was not free
    mu_squared: float = 0.0  # of them all

    def has_spent(self, share: float) -> bool:
        """Of its usual allowance, under either limit."""
        usual, whole = self.allowance.usual, self.allowance.usual_mu_squared or math.inf
        return sum(self.passes.values()) > share * usual or self.mu_squared > share * whole


class Balance(Struct, frozen=True):
    """What counted at a site, of all that some jobs had spent."""

    counted: ByDay
    spent: float
    jobs: ByJob  # the recent part of `spent`


class Statement(Struct, frozen=True):
    """A site's own word on its books, which the other sites keep in case it loses those."""

    revision: int
    exposure: Balance
    mu_squared: Balance
    nights: float
    shared: bool
    renewal: Renewal | None
    began_us: int = 0  # the site's history, which a wipe begins anew; 0 if that is not known

    def follows(self, other: "Statement") -> bool:
        """A restored site may send an old one again."""
        own, theirs = ((each.revision, len(each.exposure.jobs)) for each in (self, other))
        return own >= theirs


class Witnessed(Struct, frozen=True):
    """All that jobs on a dataset may have added at any site. Every site sees every job."""

    exposure: ByDay
    window_days: int
    nights: float
    jobs: ByJob = {}  # the recent part of `exposure`
    mu_squared: ByDay = {}
    mu_squared_jobs: ByJob = {}
    complete: bool = False  # whether `mu_squared` is of all jobs
    statement: Statement | None = None  # the last one of the site that asks
    longest_days: int = 0  # the ledger's window at any payment, if it was longer than the dataset's

    @classmethod
    def of_job(cls, job: str, spent: Spending) -> "Witnessed":
        exposure = {_key(job): (spent.last_day, spent.exposure)}
        mu_squared = {_key(job): (spent.last_day, spent.mu_squared)}
        return cls({}, 0, 0.0, exposure, {}, mu_squared, spent.complete)


class Account(Struct):
    """Exposure, or mu squared. What is paid and what is witnessed only grow."""

    paid: ByDay = {}
    forgiven: ByDay = {}  # by renewals. It is negative on a day to which a charge has moved.
    witnessed: ByDay = {}
    unseen: ByDay = {}  # that others had witnessed beyond this site, as before it joined
    jobs: ByJob = {}  # the recent part of `witnessed`
    unseen_jobs: ByJob = {}  # as the others had witnessed them

    def owe(self, day: date, amount: float) -> None:
        _add(self.paid, day, amount)

    def witness(self, job: str | None, last_day: date, amount: float) -> None:
        _add(self.witnessed, last_day, amount)
        if job is not None:
            key = _key(job)
            day, before = self.jobs.get(key, (last_day, 0.0))
            self.jobs[key] = max(day, last_day), before + amount
            for oldest in list(self.jobs)[:-KEPT_JOBS]:
                del self.jobs[oldest]

    def forgive(self, paid: ByDay) -> None:
        for day, amount in paid.items():
            self.forgiven[day] = max(amount, self.forgiven.get(day, 0.0))

    def seen(self) -> tuple[ByDay, ByJob]:
        days = self.witnessed | self.unseen
        sums = {day: self.witnessed.get(day, 0.0) + self.unseen.get(day, 0.0) for day in days}
        return sums, self.unseen_jobs | _beyond(self.jobs, self.unseen_jobs)

    def redated(self, sums: ByDay, jobs: ByJob) -> tuple[ByDay, ByJob]:
        """Another site's record, with each job that this one knows under this one's day."""
        sums, jobs, own = dict(sums), dict(jobs), self.unseen_jobs | self.jobs
        for key, (day, amount) in jobs.items():
            if key in own and (own_day := own[key][0]) != day:
                _add(sums, own_day, moved := min(amount, sums.get(day, 0.0)))
                _add(sums, day, -moved)
                jobs[key] = own_day, amount
        return sums, jobs

    def hear(self, sums: ByDay, jobs: ByJob) -> None:
        for day, amount in sums.items():
            if (more := amount - self.witnessed.get(day, 0.0)) > self.unseen.get(day, 0.0):
                self.unseen[day] = more
        unseen = self.unseen_jobs | _beyond(jobs, self.seen()[1])
        self.unseen_jobs = dict(list(unseen.items())[-KEPT_JOBS:])

    def recover(self, sums: ByDay, jobs: ByJob, ahead_days: int) -> bool:
        """Whether any was forgotten. In the sums, what this site alone paid would hide a loss."""
        forgotten = ByDay()
        for key, (day, amount) in _beyond(jobs, self.jobs).items():
            more = amount - self.jobs.get(key, (day, 0.0))[1]
            _add(forgotten, day, more)
            _add(self.witnessed, day, more)
            self.jobs[key] = day, amount
        for day, amount in sums.items():
            if (more := amount - self.witnessed.get(day, 0.0)) > 0:
                _add(forgotten, day, more)
                self.witnessed[day] = amount
        for day, amount in forgotten.items():
            self.owe(_later(day, ahead_days), amount)
            if day in self.unseen:
                self.unseen[day] = max(self.unseen[day] - amount, 0.0)
        return bool(forgotten)

    def balance(self, with_unseen: bool) -> Balance:
        counted = {day: paid - self.forgiven.get(day, 0.0) for day, paid in self.paid.items()}
        sums, jobs = self.seen() if with_unseen else (self.witnessed, dict(self.jobs))
        spent = max(math.fsum(sums.values()), math.fsum(amount for _, amount in jobs.values()))
        return Balance({day: amount for day, amount in counted.items() if amount > 0}, spent, jobs)

    def resume_from(self, balance: Balance, ahead_days: int) -> bool:
        """Count only an earlier balance and the jobs since. Returns whether that is any less."""
        counted, unnamed = dict(balance.counted), math.fsum(self.witnessed.values()) - balance.spent
        for key, (day, amount) in _beyond(self.jobs, balance.jobs).items():
            more = amount - balance.jobs.get(key, (day, 0.0))[1]
            _add(counted, _later(day, ahead_days), more)
            unnamed -= more
        if unnamed > _ROUNDING * balance.spent:  # of jobs that are too old to be listed
            _add(counted, _later(max(self.witnessed), ahead_days), unnamed)
        if math.fsum(counted.values()) >= math.fsum(self.balance(False).counted.values()):
            return False
        for day in sorted(self.paid | counted):
            self.forgiven[day] = self.paid.setdefault(day, 0.0) - counted.get(day, 0.0)
        return True


class Books(Account):
    """They go by the dataset's name, and outlive the dataset. Their own account is of exposure.

    The defaults are those of an earlier release's books. `new` gives this one's.
    """

    whole: Account = field(default_factory=Account)  # of mu squared, for a whole row
    complete: bool = False  # every job on the dataset is in `whole`
    exposed: bool = False  # some job has had this site's rows without its noise
    shared: bool = False  # they are part of the site's ledger
    window_days: int = 0  # the longest that the dataset has had
    nights: float = 0.0  # that were paid for since the latest renewal
    bills: list[Bill] = []  # oldest first
    renewal: Renewal | None = None
    met_us: int = 0  # the last job's cutoff
    bounded: dict[str, Bounded] = {}  # by model, in its last job that came so far
    longest_days: dict[date, int] = {}  # the ledger's window at a day's payments, if it was longer
    revision: int = 0  # how often an admin has renewed, separated or shared them
    statements: dict[str, Statement] = {}  # of other sites, by name
    # From earlier releases:
    twins: dict[str, date] = {}  # datasets that had the same rows, and so share its ledger
    excused: dict[str, ByDay] = {}  # by its renewals, of what those had paid
    samples: list[Sample] = []  # only until the site log has been read to its end

    @classmethod
    def new(cls) -> "Books":
        return cls(complete=True, shared=True)

    def models_beside(self, model: str) -> int:
        """How many other models have had a night since this one's last job."""
        others = set[str]()
        for bill in reversed(self.bills):
            if bill.charged and bill.purpose.model == model:
                return len(others)
            if bill.charged and bill.purpose.warm:
                others.add(bill.purpose.model)
        return 0

    def running_models(self) -> int:
        """How many have had a job within the last round of nights. A forecast is no job."""
        models, nightly = set[str](), set[str]()
        for bill in reversed(self.bills):
            name, warm = bill.purpose.model, bill.purpose.warm
            if warm and bill.charged and name in nightly:
                break
            if bill.charged and (warm or bill.has_spent(0.5)):
                models.add(name)
                nightly |= {name} if warm else set()
        return len(models)

    def spending(self, job: str, day: date) -> Spending:
        """As this site has witnessed it. If that is nothing, it is of the given day."""
        day, exposure = self.jobs.get(_key(job), (day, 0.0))
        _, mu_squared = self.whole.jobs.get(_key(job), (day, 0.0))
        return Spending(exposure, mu_squared, day)

    def testify(self, to_site: str = "") -> Witnessed:
        (sums, jobs), whole, kept = self.seen(), self.whole.seen(), self.statements.get(to_site)
        seen = Witnessed(sums, self.window_days, self.nights, jobs, *whole, self.complete, kept)
        return replace(seen, longest_days=max(self.longest_days.values(), default=0))

    def statement(self, with_unseen: bool) -> Statement:
        """`with_unseen` vouches that the site took no part in the jobs that it only heard of."""
        balances = self.balance(with_unseen), self.whole.balance(with_unseen)
        return Statement(self.revision, *balances, self.nights, self.shared, self.renewal)

    def keep(self, site: str, statement: Statement) -> None:
        if statement.follows(self.statements.get(site, statement)):
            self.statements[site] = statement

    def on_own_days(self, seen: Witnessed) -> Witnessed:
        """Each site dates a job by its own last rows, so the same job may be under two days."""
        sums, jobs = self.redated(seen.exposure, seen.jobs)
        whole = self.whole.redated(seen.mu_squared, seen.mu_squared_jobs)
        return replace(
            seen, exposure=sums, jobs=jobs, mu_squared=whole[0], mu_squared_jobs=whole[1]
        )

    def learn(self, seen: Witnessed, lost: bool, ahead_days: int = 0) -> None:
        """Take in what another site has witnessed, so as to testify to it too.

        A site that has `lost` its past also pays for what it has forgotten. Its rows may have been
        `ahead_days` later than the witness's.
        """
        if not lost:
            self.hear(seen.exposure, seen.jobs)
            self.whole.hear(seen.mu_squared, seen.mu_squared_jobs)
            self._prolong(self.unseen.keys() - self.paid, seen.longest_days)
            return
        paid = dict(self.paid)
        if self.recover(seen.exposure, seen.jobs, ahead_days):
            self.nights = max(self.nights, seen.nights)
        self.whole.recover(seen.mu_squared, seen.mu_squared_jobs, ahead_days)
        self.window_days = max(self.window_days, seen.window_days)
        self.complete &= seen.complete
        if seen.statement:
            self.take_back(seen.statement, ahead_days)
        self._prolong({day for day, _ in self.paid.items() - paid.items()}, seen.longest_days)

    def _prolong(self, days: set[date], window_days: int) -> None:
        for day in sorted(days):
            if window_days > self.longest_days.get(day, self.window_days):
                self.longest_days[day] = window_days

    def take_back(self, own: Statement, ahead_days: int = 0) -> None:
        """Once the site has paid for all that it forgot: forgive what had ceased to count."""
        if self.resume_from(own.exposure, ahead_days):
            self.nights = min(self.nights, own.nights)
        self.whole.resume_from(own.mu_squared, ahead_days)
        if own.revision >= self.revision:
            self.revision, self.shared = own.revision, own.shared
            self.renewal = own.renewal or self.renewal


def _key(job: str) -> bytes:
    return hashlib.sha256(job.encode()).digest()[:DIGEST_BYTES]


def _digest(facts: object) -> bytes:
    return hashlib.sha256(msgpack.encode(facts)).digest()[:DIGEST_BYTES]


def _beyond(jobs: ByJob, known: ByJob) -> ByJob:
    """The jobs that have more than is known."""
    return {key: job for key, job in jobs.items() if key not in known or job[1] > known[key][1]}


def _later(day: date, days: int) -> date:
    return day if day == NO_DAY else day + timedelta(days)


def _add(sums: ByDay, day: date, amount: float) -> None:
    sums[day] = sums.get(day, 0.0) + amount
