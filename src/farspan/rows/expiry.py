"""Finds the days that have left a dataset's window for good."""

from datetime import date, timedelta

from farspan.rows.state import Ledger, State

GRACE_DAYS = 1  # for a job whose cutoff lies before midnight


def day_of(time_us: int) -> date:
    """In UTC."""
    return date(1970, 1, 1) + timedelta(microseconds=time_us)


def start_us(day: date) -> int:
    """In UTC."""
    return (day - day_of(0)) // timedelta(microseconds=1)


def last_expired(state: State, ledger: Ledger, now_us: int) -> date | None:
    """The latest stored day that neither a cut nor a job from this time on can use."""
    first_day = ledger.first_day(day_of(now_us) - timedelta(GRACE_DAYS))
    if first_day is None:
        return None
    cuts = [cut for cut in state.pins.values() if cut.dataset == ledger.dataset.name]
    first_day = min([first_day, *(cut.first_day for cut in cuts if cut.first_day)])
    return max((day for day in ledger.days() if day and day < first_day), default=None)


def has_left(ledger: Ledger, first_day: date, now_us: int) -> bool:
    """Whether a day with rows, from `first_day` on, is before the window of that time."""
    start = ledger.first_day(day_of(now_us)) or first_day
    return any(day and first_day <= day < start for day in (*ledger.days(), ledger.expired))


def passed_by_loads_us(ledger: Ledger) -> int:
    """A time at which just the days expire that a window's worth of newer ones have followed.

    Days are counted, since a loader whose clock has leapt too may have misdated the newest.
    """
    days = sorted(filter(None, ledger.days()))
    kept = (ledger.dataset.window_days or 0) + GRACE_DAYS + 1
    return start_us(days[-kept - 1] + timedelta(kept)) if len(days) > kept else 0


def expired_early(ledger: Ledger, now_us: int) -> date | None:
    """The first day of the present window, if a leap of all sites' clocks has made it expire."""
    first_day = ledger.first_day(day_of(now_us))
    return first_day if ledger.has_expired(first_day) else None


def not_reloaded(ledger: Ledger, first_day: date) -> list[date]:
    """The days from `first_day` on that had rows, and have none now."""
    loaded = {receipt.day for receipt in ledger.receipts.values()}
    loaded |= {date.fromordinal(day) for day in ledger.writers if day}
    return sorted(day for day in loaded - ledger.days() if day and day >= first_day)
