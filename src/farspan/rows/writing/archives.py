"""Moves the traces of forgotten receipts into files, so that the site log's checkpoints stay small.

A file has a page for each bucket. A trace that a retry needs is put back into the table first.
"""

from collections.abc import Iterable

import numpy as np

from farspan.rows.commands.upkeep import Archive, Retrace
from farspan.rows.segments import pages
from farspan.rows.segments.pages import Bytes
from farspan.rows.segments.segment import digest_of
from farspan.rows.storage.store import Range, Store
from farspan.rows.table import forgotten, losses

FILE_TRACES = 2**20


async def archive_if_due(store: Store, dataset: str) -> None:
    ledger = store.state.ledger(dataset)
    if sum(map(len, ledger.forgotten.values())) < FILE_TRACES * forgotten.TRACE_BYTES:
        return
    place = ledger.dataset.generation, len(ledger.archives)
    buckets = [bytes(ledger.forgotten.get(number, b"")) for number in range(forgotten.BUCKETS)]
    content = await store.host.compute(_build, buckets)
    file = await store.save(content, await store.host.io(digest_of, content))
    await store.table.propose(Archive(dataset, *place, file, list(map(len, buckets))))


async def bring_back(store: Store, dataset: str, batch_ids: Iterable[str]) -> int:
    """Put these batches' traces into the table. Returns how many files have been searched."""
    ledger = store.state.ledger(dataset)
    files, generation = list(ledger.archives), ledger.dataset.generation
    lost = losses.unreadable(store.state, files, store.host.log.members())
    for batch_id in batch_ids if len(lost) < len(files) else ():
        if batch_id not in ledger.receipts and not forgotten.find(ledger, batch_id):
            bucket = forgotten.bucket_of(batch_id)
            ranges = [Range(file, bucket, bucket + 1) for file in files if file not in lost]
            buffers, _ = await store.read_pages(ranges, len(ranges) * pages.PAGE_BYTES)
            if trace := forgotten.among(b"".join(map(bytes, buffers)), batch_id):
                await store.table.propose(Retrace(dataset, generation, bucket, trace))
    return len(files)


def _build(buckets: list[bytes]) -> Bytes:
    head = bytes(4 * pages.head_words(len(buckets)))
    words = np.frombuffer(bytearray().join([head, *buckets]), np.uint32)
    offsets = np.cumsum([len(head), *map(len, buckets)]) // 4
    pages.write_head(words, np.arange(len(buckets) + 1), offsets, pages.VERSION)
    return words.view(np.uint8)
