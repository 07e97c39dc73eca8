"""What a site stores of a dataset, how safely, and how far its erasures have come."""

from collections import Counter

from farspan.rows.api import Erasure, Holdings, Seal
from farspan.rows.state import Ledger, Purge
from farspan.rows.storage.store import Store
from farspan.rows.table import losses


def holdings_of(store: Store, ledger: Ledger) -> Holdings:
    """Staged files do not count, since their loader can send them again."""
    state, log, name = store.state, store.host.log, ledger.dataset.name
    live = set(log.live())
    pieces = [*(piece.file for piece in ledger.pieces), *ledger.awaited_files()]
    files = [state.files[file] for file in [*ledger.segments, *pieces]]
    traces = (state.files[file] for file in ledger.archives)  # no job needs a lost one
    files += [file for file in traces if file.intact_on(live)]
    placed = Counter(tuple(f.intact_on(live) if f.damaged else f.copies) for f in files)
    holders = [(live.intersection(nodes), count) for nodes, count in placed.items()]
    is_safe, unreadable = log.placement().is_safe, sum(n for nodes, n in holders if not nodes)
    lost = losses.unreadable(state, ledger.segments, live) if unreadable else []
    wanted, enough = losses.to_send(state, ledger, lost)
    loads = [each.load for each in wanted if each.load]
    loads += losses.corrections_of(ledger, losses.needless(state, ledger, lost))
    return Holdings(
        ledger.dataset,
        batches=len(ledger.receipts),
        last_receipt_index=next((r.index for r in reversed(ledger.receipts.values())), 0),
        segments=len(ledger.segments),
        stored_bytes=sum(file.size_bytes for file in files),
        short_of_copies=sum(count for nodes, count in holders if not is_safe(nodes)),
        unreadable=unreadable,
        history_from_us=ledger.horizon_us,
        seals=[Seal(name, *seal) for seal in ledger.seals.items() if ledger.is_sealed(seal[0])],
        erasures=[_progress(store, *purge) for purge in ledger.purges.items()],
        batches_to_send=[each.batch_id for each in wanted if not each.load] if enough else None,
        days=sorted(filter(None, ledger.days())),
        lost_awaited=len(losses.unreadable(state, ledger.awaited_files(), live)),
        unreadable_days=sorted(filter(None, {ledger.segments[file].day for file in lost})),
        loads_to_send=list(dict.fromkeys(loads)) if enough else [],
        replaying=state.replaying,
    )


def overdue_erasures(store: Store) -> dict[str, list[Erasure]]:
    """By the name of their dataset, which may have been deleted since."""
    state, found = store.state, dict[str, list[Erasure]]()
    held = ((name, ledger.purges) for name, ledger in state.ledgers.items())
    for name, purges in (*state.deleted_purges.items(), *held):
        erasures = (_progress(store, *purge) for purge in purges.items())
        if overdue := [each for each in erasures if each.overdue]:
            found.setdefault(name, []).extend(overdue)
    return found


def _progress(store: Store, batch_id: str, purge: Purge) -> Erasure:
    """A member that has never started has no rows, so it makes no erasure overdue."""
    log, swept, rewritten = store.host.log, store.state.swept, purge.rewritten_index > 0
    waiting_for = [node for node in log.members() if swept.get(node, 0) < purge.rewritten_index]
    stored = not rewritten or any(map(log.has_joined, waiting_for))
    overdue = stored and purge.deadline_us < store.host.clock.now_us()
    return Erasure(
        batch_id, purge.rows, purge.deadline_us, rewritten, waiting_for, purge.found, overdue
    )
