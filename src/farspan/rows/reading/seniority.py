"""Which of today's rows a cut had that can no longer be read."""

import numpy as np

from farspan.rows.reading.shards import Shards
from farspan.rows.segments.segment import stamped_in
from farspan.rows.segments.versions import Hashes
from farspan.rows.state import KEPT_RECEIPTS, Ledger
from farspan.rows.table import retention
from farspan.specs import Cut


async def saved_by(shards: Shards, then: Cut, now: Cut, index: int, count: int) -> Hashes:
    """The keys of a shard whose rows still have something that the earlier cut had."""
    parts, period = await shards.versions(now, index, count), [(0, then.cutoff_us)]
    old = [part.hashes[stamped_in(part.words, part.first_records(), period)] for part in parts]
    return np.concatenate(old)


def most_rewritten(ledger: Ledger, then: Cut, remaining: int, total: int) -> int:
    """A bound on the cut's rows that look new, since later changes have taken their place.

    The cut had at most `total` rows, and `remaining` ones are known to be among them.
    """
    receipts = [each for each in ledger.receipts.values() if each.op != "erase"]
    unaccounted = max(0, total - remaining)
    if len(ledger.receipts) >= KEPT_RECEIPTS:
        return unaccounted
    changed = {each.day for each in receipts if each.time_us > then.cutoff_us}
    starts_us = retention.starts_us(receipts, then.cutoff_us)
    saved = sum(
        each.rows
        for each in receipts
        if each.day in changed and starts_us[each.day] <= each.time_us <= then.cutoff_us
    )
    return min(unaccounted, saved if ledger.dataset.window_days else max(0, saved - remaining))
