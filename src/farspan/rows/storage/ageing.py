"""Decides what has grown old: history, erased rows, and days that have left their window.

Deleting cannot be undone. So it goes by most of the site's clocks, and then asks the other sites.
A day also waits for evidence that no wall clock gives.
"""

from collections import defaultdict
from datetime import date
from functools import partial
from typing import NamedTuple

from farspan.concurrency import Backoff
from farspan.rows.commands.upkeep import Forget
from farspan.rows.expiry import last_expired, passed_by_loads_us
from farspan.rows.state import Ledger
from farspan.rows.storage.store import Store
from farspan.rows.table import dating, retention
from farspan.rows.timing import Timing
from farspan.sitelog.clock import OtherSites

LEAST_NEW_BYTES = 2**20  # worth a full compaction
# Shares of an erasure's time. A ripe one ends earlier cuts. One that is due takes the ripe ones
# along, so that a stream of erasures causes a few rewrites a day, and not one each.
ERASURE_RIPE = 0.5
ERASURE_DUE = 0.75
LONGEST_PAUSE_TICKS = 300  # between two questions to sites that withhold their word

Sizes = dict[int, int]  # the bytes of segments, by their last stamp


class Due(NamedTuple):
    forget: Forget | None
    expired: date | None


class Ageing:
    """Runs on the leader. Only an erasure goes ahead while a site is silent."""

    def __init__(self, store: Store, timing: Timing) -> None:
        self._store = store
        self._timing = timing
        self._withheld: dict[str, tuple[object, Backoff]] = {}  # by dataset, with erasures' stamps

    async def due(self, dataset: str) -> Due:
        clock, tick_s = self._store.host.clock, self._timing.tick_s
        now_us = (await clock.read()).least_us
        due_at = partial(self._due_at, dataset, now_us)
        sizes = self._bytes_by_stamp(dataset)
        at_any_time, wanted = (due_at(OtherSites(us, us, us), sizes) for us in (0, now_us))
        goal = wanted.forget or self._store.state.ledger(dataset)
        erased = goal.erased_us, goal.barred_us
        asked, backoff = self._withheld.pop(dataset, (None, Backoff(0)))
        if wanted == at_any_time:
            return wanted
        if asked != erased:
            backoff = Backoff(tick_s, LONGEST_PAUSE_TICKS * tick_s)
        granted = at_any_time
        if backoff.due:
            backoff.note_try()
            await self._store.reserves.release_where_full()  # a call is first paid for in the log
            word = await clock.ask_other_sites()
            times = OtherSites(*(min(now_us, us) for us in word))
            granted = due_at(times, self._bytes_by_stamp(dataset))
        if granted != wanted:
            self._withheld[dataset] = erased, backoff
        return granted

    def _bytes_by_stamp(self, dataset: str) -> Sizes:
        state, sizes = self._store.state, defaultdict[int, int](int)
        for file, s in state.ledger(dataset).segments.items():
            sizes[s.last_us] += state.files[file].size_bytes * (s.stop - s.start) // s.slots
        return sizes

    def _due_at(self, dataset: str, own_us: int, times: OtherSites, sizes: Sizes) -> Due:
        state = self._store.state
        ledger = state.ledger(dataset)
        passed_us = max(times.passed_us, passed_by_loads_us(ledger))
        expired = last_expired(state, ledger, min(times.needed_from_us, passed_us))
        return Due(self._history_to_forget(ledger, own_us, times, sizes), expired)

    def _history_to_forget(
        self, ledger: Ledger, own_us: int, times: OtherSites, sizes: Sizes
    ) -> Forget | None:
        """Fold when an erasure is due, a full load or correction is old, or history has grown."""
        state, now_us = self._store.state, times.now_us
        erased_us = ledger.erased_us
        pending = [purge for purge in ledger.purges.values() if purge.time_us > erased_us]
        ripe_us = max((p.time_us for p in pending if p.has_used(ERASURE_RIPE, now_us)), default=0)
        barred_us = max(ripe_us, ledger.barred_us)
        if any(purge.has_used(ERASURE_DUE, now_us) for purge in pending):
            erased_us = ripe_us
        wait_s = self._timing.history_s * (2 if state.pins else 1)  # jobs go first, for a while
        until_us = dating.aged_until(ledger, times.needed_from_us - int(wait_s * 1e6), own_us)
        old = {last_us: size for last_us, size in sizes.items() if last_us <= until_us}
        new_bytes = sum(size for last_us, size in old.items() if last_us > ledger.horizon_us)
        grown = new_bytes >= max(LEAST_NEW_BYTES, sum(old.values()) // 3)
        ends_us = [load.time_us for load in retention.unfinished(ledger)]
        ends_us += [each.from_us for each in ledger.retired]
        ends_us = [end_us for end_us in ends_us if ledger.horizon_us < end_us <= until_us]
        if erased_us == ledger.erased_us and not grown and not ends_us:
            bar = Forget(ledger.dataset.name, 0, erased_us, barred_us, spares_additions=True)
            return bar if barred_us > ledger.barred_us else None
        horizon_us = max([0, *ends_us, *old])
        return Forget(ledger.dataset.name, horizon_us, erased_us, barred_us, spares_additions=True)
