"""Finds the loads without an id that an admin may be repeating on the site's own advice.

Such a run is meant to fill a gap. Taken for a new load, it would undo the loads since the first.
"""

from collections.abc import Collection

from farspan.rows import dating, losses, readmission
from farspan.rows.api import LoadRequest
from farspan.rows.commands.loads import Repeats
from farspan.rows.state import CLOSE_US, Ledger
from farspan.rows.store import Store


def find(
    store: Store, ledger: Ledger, request: LoadRequest, loss: tuple[int, int] | None, now_us: int
) -> Repeats:
    """`loss` has the time of day and the stamp between which an unsettled one lies."""
    same, log = (None, request.op, request.day, request.content), store.host.log
    runs = [e for e in ledger.loads.values() if (e.name, e.op, e.day, e.content) == same]
    if not runs:
        return Repeats()

    def to_send(nodes: Collection[str]) -> list[str]:
        lost = losses.unreadable(store.state, ledger.segments, nodes)
        return (losses.batches_to_send(store.state, ledger, lost) or []) if lost else []

    def loads_of(batch_ids: list[str]) -> tuple[str, ...]:
        ids = {each.rpartition(":")[0] for each in batch_ids}
        return tuple(each.id for each in runs if each.id in ids)

    doubted = loads_of(to_send(log.live()))  # a node that is only down may come back
    if loss:  # a load ends a little after its last batch
        after_us = dating.aged_until(ledger, loss[0] - CLOSE_US, now_us)
        doubted += tuple(
            e.id for e in runs if e.finished and after_us < e.progress.last_us < loss[1]
        )
    wanted = loads_of(to_send(log.members()) + readmission.batches_to_repeat(ledger))
    return Repeats(wanted, doubted)
