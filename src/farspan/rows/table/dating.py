"""Relates times of day to a dataset's stamps, which follow the leader's clock and so only order.

Each stamp carries the site's time. One whose date lies ahead was made while that was unknown, or
during a leap.
"""

from bisect import bisect_right
from itertools import islice, takewhile

from msgspec import Struct

from farspan.rows.state import CLOSE_US, Ledger, Stamp
from farspan.steady import DRIFT_PARTS, Moment

LOG_OFF_US = 1_000_000
READING_US = 250_000  # how far off a moment by steady clocks may be, besides their drift


class Cutoff(Struct, frozen=True, array_like=True):
    """A time by the site's clocks, which has come."""

    time_us: int
    now_us: int
    moment: Moment  # the same by steady clocks, for changes without a true date

    def is_before(self, stamp: Stamp) -> bool:
        """Whether the change is known to be later."""
        if _is_dated(stamp, self.now_us):
            return stamp.date_us > self.time_us
        return stamp.proposed.follows(self.moment)

    def is_surely_before(self, stamp: Stamp) -> bool:
        """And steady clocks do not put that date down to a leap of the whole site."""
        slack_us = READING_US + 3 * (self.now_us - self.time_us) // DRIFT_PARTS
        clock, proposed_us = stamp.proposed.clock, stamp.proposed.us
        leapt = clock in self.moment and proposed_us < self.moment[clock] - slack_us
        return self.is_before(stamp) and not leapt


def place(ledger: Ledger, cutoff: Cutoff, logged_us: int) -> int:
    """The stamp up to which a cut has just the changes before the cutoff.

    It is the cutoff itself if the log's time is right. It is not ahead of `logged_us`, which would
    push later receipts past the next job's cutoff.
    """
    stamps, time_us = ledger.stamps, cutoff.time_us
    # A change that is logged after a late one was acknowledged late, however early it was sent.
    early = takewhile(lambda stamp: not cutoff.is_surely_before(stamp), stamps)
    dated = (at for at, stamp in enumerate(early) if _is_dated(stamp, cutoff.now_us))
    taken = max((at + 1 for at in dated if stamps[at].date_us <= time_us), default=0)
    while taken < len(stamps) and not cutoff.is_before(stamps[taken]):
        taken += 1
    least_us = stamps[taken - 1].time_us if taken else 0
    if any(stamp.time_us == time_us for stamp in stamps):  # it was copied from a receipt
        least_us = max(least_us, time_us)
    if taken == len(stamps):
        return max(least_us, min(time_us, logged_us))
    first = stamps[taken]
    if taken and first.time_us - first.date_us > LOG_OFF_US:  # stamps may have been thinned out
        time_us = first.before_us
    return max(least_us, min(time_us, first.time_us - 1))


def aged_until(ledger: Ledger, until_us: int, now_us: int) -> int:
    """A stamp up to which every change was made by `until_us`."""
    stamps = ledger.stamps
    aged_us = min(until_us, stamps[0].before_us) if stamps else until_us
    folded = bisect_right(stamps, ledger.horizon_us, key=lambda stamp: stamp.time_us)
    for stamp in islice(stamps, max(0, folded - 1), None):
        if stamp.date_us <= until_us:
            aged_us = stamp.time_us
        elif _is_dated(stamp, now_us):
            break
    return aged_us


def _is_dated(stamp: Stamp, now_us: int) -> bool:
    return stamp.date_us <= now_us + CLOSE_US
