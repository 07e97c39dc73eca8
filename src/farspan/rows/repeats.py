"""Finds the loads without an id that an admin may be repeating on the site's own advice.

Such a run is meant to fill a gap. Taken for a new load, it would undo the loads since the first.
"""

from collections.abc import Collection

from farspan.rows import dating, losses, readmission
from farspan.rows.api import LoadRequest
from farspan.rows.state import CLOSE_US, Ledger, State


def in_doubt(
    state: State,
    ledger: Ledger,
    request: LoadRequest,
    live: Collection[str],
    loss: tuple[int, int] | None,
    now_us: int,
) -> tuple[str, ...]:
    """Those with the same lines. `loss` has the time of day and the stamp between which it lies."""
    same = None, request.op, request.day, request.content
    runs = [e for e in ledger.loads.values() if (e.name, e.op, e.day, e.content) == same]
    if not runs:
        return ()
    lost = losses.unreadable(state, ledger.segments, live)
    asked = (lost and losses.batches_to_send(state, ledger, lost)) or []
    ids = {each.rpartition(":")[0] for each in [*asked, *readmission.batches_to_repeat(ledger)]}
    if loss:  # a load ends a little after its last batch
        after_us = dating.aged_until(ledger, loss[0] - CLOSE_US, now_us)
        ids |= {
            each.id for each in runs if each.finished and after_us < each.progress.last_us < loss[1]
        }
    return tuple(each.id for each in runs if each.id in ids)
