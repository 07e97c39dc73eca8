"""Enforces a site's limits over all datasets that share a budget. No I/O and no clock."""

import math
from collections import defaultdict
from collections.abc import Iterable
from dataclasses import dataclass
from datetime import date
from functools import cached_property
from typing import NamedTuple

from msgspec.structs import replace

from farspan.accountant import DELTA, epsilon_of
from farspan.errors import Refused
from farspan.exposure.api import Renewal
from farspan.exposure.books import DIGEST_BYTES, KEPT_BILLS, NO_DAY, Bill, Books
from farspan.specs import Guarantee

SLACK = 1 + 1e-9  # for the rounding of sums
NIGHT_US = 36 * 3600 * 10**6  # with time to spare


class Window(NamedTuple):
    """A job reads its own day, and `days` before it."""

    today: date
    days: int


class Limit(NamedTuple):
    """On the sum of mu squared for a `whole` row, or else on exposure."""

    most: float
    whole: bool = False
    kept: float = 0.0  # for nights, which the job at hand may not take


@dataclass(frozen=True)
class Ledger:
    """As a job on `dataset` finds it.

    Without a `window`, the other datasets' windows are those of their last jobs, up to `today`.
    So one clock that leaps refunds nothing.

    The same day's rows may be in all of the ledger's datasets. So a new payment lasts for the
    `longest_days` that any of their windows has. One from before this dataset was declared counts
    against it too, unless that is older than the `first_day` of which it has rows.
    """

    site: dict[str, Books]
    dataset: str
    window: Window | None = None
    today: date = date.min
    time_us: int = 0
    longest_days: int = 0
    first_day: date = NO_DAY

    @cached_property
    def own(self) -> Books:
        return self.site.get(self.dataset) or Books.new()

    @cached_property
    def members(self) -> dict[str, Books]:
        """The site's shared books, or else the dataset's own with its twins', and theirs."""
        alike = {n: books for n, books in self.site.items() if books.shared == self.own.shared}
        if self.own.shared:
            return {self.dataset: self.own} | dict(sorted(alike.items()))
        linked = defaultdict[str, set[str]](set)
        for name, books in alike.items():
            for twin in filter(alike.__contains__, books.twins):
                linked[name].add(twin)
                linked[twin].add(name)
        names, seen = [self.dataset], {self.dataset}
        for name in names:
            names += sorted(linked[name] - seen)
            seen |= linked[name]
        return {name: alike[name] for name in names}

    @property
    def renewal(self) -> Renewal | None:
        renewals = filter(None, (books.renewal for books in self.members.values()))
        return max(renewals, key=lambda each: each.time_us, default=None)

    def owed(self, whole: bool = False, only: str | None = None) -> dict[float, float]:
        """What counts today, by the number of further days for which it does."""
        owed = defaultdict[float, float](float)
        for name in [only] if only else self.members:
            books = self.members[name]
            account, excused = (
                (books.whole, {}) if whole else (books, self.own.excused.get(name, {}))
            )
            today = min(self.today, max(books.paid.keys() - {NO_DAY}, default=NO_DAY))
            today = self.window.today if self.window else today
            days: float = books.window_days
            if name == self.dataset:  # declaring a shorter window ends nothing early
                days = max(days, self.window.days) if self.window else math.inf
            for day, paid in account.paid.items():
                reread = self.window.days if self.window and day >= self.first_day else 0
                longest = max(days, books.longest_days.get(day, 0), reread)
                lasts = math.inf if day == NO_DAY else (day - today).days + longest
                if lasts >= 0:
                    forgiven = max(account.forgiven.get(day, 0.0), excused.get(day, -math.inf))
                    owed[lasts] += paid - forgiven
        return owed

    def spent(self, whole: bool = False, only: str | None = None) -> float:
        """The most that a row in the windows can have borne since the last renewal."""
        return math.fsum(self.owed(whole, only).values())

    def total(self) -> Guarantee:
        """Of all jobs ever, for a user who had the same row in each."""
        books = self.members.values()
        paid = math.fsum(amount for each in books for amount in each.whole.paid.values())
        complete = all(each.complete and not each.exposed for each in books)
        return Guarantee(epsilon_of(paid), DELTA, complete)

    def nightly_jobs(self, model: str) -> int:
        """Into how many parts a night's pace is cut, to give this model's."""
        nightly = sum(
            abs(books.met_us - self.time_us) < NIGHT_US and any(b.purpose.warm for b in books.bills)
            for name, books in self.members.items()
            if name != self.dataset
        )
        return (1 + nightly) * (1 + self.own.models_beside(model))

    def pay(
        self,
        bill: Bill,
        digest: bytes,
        exposure: float,
        mu_squared: float,
        limits: list[Limit],
        last_day: date = NO_DAY,
        repeat: bool = False,
        by_job: bool = True,
    ) -> None:
        """Add a release to a job's bill, or raise `Refused` and change nothing.

        A site whose policy is open has no `limits`, and only witnesses the release.
        `repeat` says that every site has had the same job before.
        """
        books, digest = self.own, digest[:DIGEST_BYTES]
        same = (b for b in books.bills if (b.job, b.purpose) == (bill.job, bill.purpose))
        bill = (known := next(same, None)) or replace(bill, passes={})
        if digest in bill.passes:
            return
        free = any(other.passes.get(digest) == exposure for other in books.bills)
        if limits:
            _check_allowance(bill, exposure, mu_squared)
        for limit in [] if free else limits:
            amount = mu_squared if limit.whole else exposure
            if self.spent(limit.whole) + amount > limit.most * SLACK - limit.kept:
                raise self.used_up(limit, bill.purpose.warm)
        if not free and not bill.charged:
            books.nights += bill.purpose.warm / (1 + books.models_beside(bill.purpose.model))
            bill.charged = True
        for account, amount in (books, exposure), (books.whole, mu_squared):
            if limits and not free:
                account.owe(last_day, amount)
            if not (free and repeat):
                account.witness(bill.job if by_job else None, last_day, amount)
        bill.passes[digest] = exposure
        bill.mu_squared += mu_squared
        books.window_days = max(books.window_days, self.window.days if self.window else 0)
        if self.window and self.longest_days > books.longest_days.get(last_day, books.window_days):
            books.longest_days[last_day] = self.longest_days
        books.met_us = self.time_us or books.met_us
        if known is None:
            books.bills = [*books.bills[1 - KEPT_BILLS :], bill]
        self.site[self.dataset] = books

    def used_up(self, limit: Limit, warm: bool) -> Refused:
        """The refusal of a job that the ledger has no room for."""
        spent = f"{self.spent():.3g} of {limit.most:g}"
        if limit.whole:
            spent = f"epsilon {epsilon_of(self.spent(True)):.3g} of {epsilon_of(limit.most):g}"
        kept = "" if warm else ", with the rest reserved for nightly jobs"
        wait = "Wait until days leave the window, or have" if self.window else "Have"
        apart = ""
        if others := self.others():
            kept += f", counting the jobs on {', '.join(others)}"
            apart = ". If it has none of those datasets' users, see `farspan exposure separate`"
        return Refused(
            f"the dataset's exposure budget has no room for this job: {spent} is spent{kept}. "
            f"Further jobs could reveal more about single rows. {wait} the site's admin accept "
            f"that risk with `farspan exposure renew`{apart}"
        )

    def others(self) -> tuple[str, ...]:
        """The other datasets whose jobs still count."""
        others = sorted(self.members.keys() - {self.dataset})
        return tuple(name for name in others if self.spent(only=name) + self.spent(True, name) > 0)


def weakest(totals: Iterable[Guarantee]) -> Guarantee | None:
    """What holds for a row at any of some sites."""
    if not (each := list(totals)):
        return None
    return Guarantee(max(t.epsilon for t in each), DELTA, all(t.complete for t in each))


def _check_allowance(bill: Bill, exposure: float, mu_squared: float) -> None:
    allowance = bill.allowance
    for name, amount, before, most in (
        ("exposure", exposure, math.fsum(bill.passes.values()), allowance.most),
        ("mu squared", mu_squared, bill.mu_squared, allowance.most_mu_squared or 1e100),
    ):
        if not 0 <= amount <= most * SLACK - before:
            raise Refused(
                f"a message with {name} {amount:.3g} would take the job over the "
                f"{most:.3g} that it may spend of the exposure budget"
            )
