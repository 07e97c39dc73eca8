"""Loads a site's days from many machines at once, in batches by key hash, as `farspan ingest` does.

The nth generated row gets the key with the nth lowest hash, so each batch is a run of users.
"""

from concurrent.futures import ThreadPoolExecutor
from itertools import pairwise

import numpy as np
import scipy.sparse as sp

from farspan.rows.api import BUCKETS, LoadRequest
from farspan.rows.batch import Batch
from farspan.rows.segments.segment import buckets_of, hash_keys
from farspan.rows.texts import Texts
from real_night.loading import DATASET, date_of, drop_rows

BATCH_ENTRIES = {True: 8_500_000, False: 4_250_000}  # of ones or counts: half of what a batch holds
KEYS_AT_ONCE = 2**18


def spans_of(workload, joined):
    """The days of each load. If they are `joined`, those that every night sees share one."""
    lasting = range(workload.nights + 1, workload.history_days) if joined else ()
    starts = (day for day in range(workload.days + 1) if day not in lasting)
    return [range(*pair) for pair in pairwise(starts)]


def keys_by_bucket(users):
    """The users' numbers in the order of their buckets, and where each bucket begins."""
    pieces = np.split(np.arange(users), range(KEYS_AT_ONCE, users, KEYS_AT_ONCE))
    buckets = np.concatenate([buckets_of(hash_keys(Texts.of(piece))) for piece in pieces])
    keys = np.sort(buckets.astype(np.int64) * users + np.arange(users)) % users
    return keys, np.r_[0, np.bincount(buckets, minlength=BUCKETS).cumsum()]


class StagedDays:
    """One load for each span of days. Making this again finds the same loads."""

    def __init__(self, client, workload, site, today, joined):
        self._client, self._workload, self._site, self._today = client, workload, site, today
        self._spans = spans_of(workload, joined)
        self._steps = [*map(self._buckets_of_a_batch, self._spans)]

    def stage(self, part, parts, threads):
        """Sends what is missing of one range of buckets, and returns its entries."""
        keys, firsts = keys_by_bucket(self._workload.users(self._site))
        loads = [*map(self._begin, self._spans)]
        missing, short, long = [set(e.missing) for e in loads], min(self._steps), max(self._steps)

        def numbers(place, start):
            return range(start // self._steps[place], (start + long) // self._steps[place])

        def send(place, number, pieces):
            rows = sp.vstack(pieces, "csr") if pieces[1:] else pieces[0]
            active = np.flatnonzero(np.diff(rows.indptr))
            own = keys[firsts[number * self._steps[place]] + active]
            batch = Batch(own, np.r_[0, rows.indptr[active + 1]], rows.indices, rows.data)
            self._client.rows.stage_batch(DATASET, loads[place], number, batch)
            return batch.entries

        def send_from(start):
            if all(own.isdisjoint(numbers(place, start)) for place, own in enumerate(missing)):
                return 0
            waiting, entries = [[] for _ in loads], 0
            for low in range(start, start + long, short):
                run = self._site, int(firsts[low]), int(firsts[low + short])
                for place, rows in enumerate(self._workload.habits_by_span(self._spans, *run)):
                    waiting[place].append(rows)
                    if (low + short) % self._steps[place] == 0:
                        number, pieces = low // self._steps[place], waiting[place]
                        entries += send(place, number, pieces) if number in missing[place] else 0
                        pieces.clear()
            return entries

        starts = [s for s in range(0, BUCKETS, long) if (s + long // 2) * parts // BUCKETS == part]
        with ThreadPoolExecutor(threads) as pool:
            return sum(pool.map(send_from, starts))

    def commit(self, night):
        """The history, or a night's new day in place of its oldest one."""
        last = self._workload.new_day(night)
        spans = [span for span in self._spans if (last if night else 0) <= span.start <= last]
        loads = [self._client.rows.commit_load(DATASET, self._begin(span)) for span in spans]
        if missing := sum(len(load.missing) for load in loads if not load.committed):
            raise SystemExit(f"{missing} batches are missing; run `load` again")
        if night:
            drop_rows(self._client, self._site, self._workload, night, self._today)
        return loads

    def _buckets_of_a_batch(self, span):
        workload = self._workload
        entries = (
            workload.users(self._site) * workload.recipe.row_length * len(span) / workload.days
        )
        return BUCKETS >> int(entries / BATCH_ENTRIES[workload.ones]).bit_length()

    def _begin(self, span):
        day = date_of(self._workload, self._today, span[-1])
        request = LoadRequest(
            op="replace",
            content="0" * 16,
            bounds=[*range(0, BUCKETS + 1, self._buckets_of_a_batch(span))],
            columns=self._workload.recipe.columns,
            id=str(day),
            day=day,
        )
        return self._client.rows.begin_load(DATASET, request)
