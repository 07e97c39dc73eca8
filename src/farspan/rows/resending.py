"""Uses a batch that is sent again to replace what the site has lost of it."""

import logging
from contextlib import suppress

from farspan.errors import Unavailable
from farspan.rows import losses
from farspan.rows.commands.batches import Resent
from farspan.rows.commands.upkeep import Recopied
from farspan.rows.pages import Bytes
from farspan.rows.store import Store

logger = logging.getLogger(__name__)


async def take_again(
    store: Store, dataset: str, batch_id: str, content: Bytes, digest: str
) -> None:
    """Store a batch's content wherever a lost file needs it, whatever id it first came under.

    A batch with a receipt stands only for itself. Another with its content is asked for too, and
    that load's rerun would count as a new one if nothing were missing.
    """
    state = store.state
    ledger = state.ledger(dataset)
    lost = losses.unreadable(state, ledger.segments, store.host.log.live())
    if not lost and batch_id not in ledger.receipts:
        return
    own = ledger.receipts.get(batch_id)
    groups = losses.groups(state, ledger, lost) if lost else []
    parts = (n for n, part in ledger.segments.items() if not own or part.first_us == own.time_us)
    for name in [name for name in parts if state.files[name].digest == digest]:
        await restore(store, name, content)
    for files, receipts in groups:
        for receipt in receipts or ():
            if receipt.digest == digest and own in (None, receipt):
                file = await store.save(content, digest)
                await store.table.propose(Resent(dataset, receipt.batch_id, file, files[0]))


async def restore(store: Store, name: str, content: Bytes) -> None:
    """Write a file's content afresh, unless a copy proves to be intact."""
    if name not in store.state.files:
        return
    before, digest = dict(store.state.files[name].copies), store.state.files[name].digest
    with suppress(Unavailable):
        await store.check(name)
        return
    after = (await store.save(content, digest)).copies
    await store.table.propose(Recopied(name, before, after))
    await store.check(name)
    logger.warning("row file %s had no intact copy, and was stored again", name)
