"""Private jobs in this process, each with the allowance that a site's ledger would offer it."""

from collections.abc import Sequence
from datetime import date, timedelta
from functools import partial
from typing import Any

from farspan.config import EXPOSURE_LIMIT
from farspan.exposure import pacing
from farspan.exposure.books import NO_DAY, Bill, Books, Purpose
from farspan.exposure.ledger import Ledger, Window
from farspan.sim import inprocess
from farspan.specs import SolverSettings


class Chain:
    """One dataset at sites that all have the same limits. `last` is the latest version."""

    def __init__(
        self, window_days: int = 0, limit: float = EXPOSURE_LIMIT, epsilon: float | None = None
    ) -> None:
        self.limits, self.window_days = pacing.limits_of(limit, epsilon), window_days
        self.today, self.jobs = date(2025, 1, 1), 0
        self.last: inprocess.Result | None = None
        self._books: dict[str, Books] = {}

    @property
    def ledger(self) -> Ledger:
        window = Window(self.today, self.window_days) if self.window_days else None
        return Ledger(self._books, "rows", window)

    def night(self, matrices: Sequence[Any], k: int, *args: Any, **how: Any) -> inprocess.Result:
        """The next day's job, which starts from the last one's version."""
        self.today += timedelta(1)
        self.last = self.job(matrices, k, *args, parent=self.last, warm=bool(self.last), **how)
        return self.last

    def job(
        self, matrices: Sequence[Any], k: int, settings: SolverSettings | None = None, **how: Any
    ) -> inprocess.Result:
        """As `inprocess.fit`. Raises `Refused` if the ledger has no room."""
        self.jobs += 1
        purpose = Purpose(f"k{k}", bool(how.get("warm")), b"")
        bill = Bill(str(self.jobs), purpose, pacing.offer(self.ledger, self.limits, purpose))
        day = self.today if self.window_days else NO_DAY
        pay = partial(self.ledger.pay, bill, limits=self.limits, last_day=day)
        how.setdefault("policy", "private")
        return inprocess.fit(matrices, k, settings, allowance=bill.allowance, ledger=pay, **how)
