"""Uses a batch that is sent again to replace what the site has lost of it."""

import logging
from contextlib import suppress

from farspan.errors import Unavailable
from farspan.rows.api import Receipt
from farspan.rows.commands.batches import Resent
from farspan.rows.commands.upkeep import Recopied
from farspan.rows.segments.pages import Bytes
from farspan.rows.storage.store import Store
from farspan.rows.table import losses

logger = logging.getLogger(__name__)


async def take_again(store: Store, receipt: Receipt, content: Bytes) -> None:
    """Store a batch's content wherever a lost file needs it."""
    state, digest = store.state, receipt.digest
    ledger = state.ledger(receipt.dataset)
    lost = losses.unreadable(state, ledger.segments, store.host.log.live())
    groups = losses.groups(state, ledger, lost) if lost else []
    parts = (name for name, part in ledger.segments.items() if part.first_us == receipt.time_us)
    for name in [name for name in parts if state.files[name].digest == digest]:
        await restore(store, name, content)
    for files, receipts, _ in groups:
        if receipt in (receipts or ()):
            file = await store.save(content, digest)
            resent = Resent(receipt.dataset, receipt.batch_id, file, files[0], revised=True)
            await store.table.propose(resent)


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
