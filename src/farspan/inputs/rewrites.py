"""Tells an export that was written again from one that was appended to.

pandas and pyarrow draw new file names for each write of a partitioned table, and leave the earlier
files in place. So only the lines tell: a second write of one export has most of them again.
"""

import re
from collections import Counter
from collections.abc import Iterator, Sequence

import numpy as np
import pyarrow as pa

from farspan.errors import BadInput
from farspan.inputs.entries import Source
from farspan.inputs.ids import Hashes, as_texts, hash_texts, scramble

ARROW_PART = r"(?P<folder>.*/|)(?P<write>[\da-f]{32})-\d+\.parquet"
SAMPLE = 256  # entries of each write

Write = list[tuple[Source, int]]  # its files, each with the number of its folder


def check_written_once(sources: Sequence[Source]) -> None:
    """Raise BadInput if one write has most entries of another, in the same folders.

    Values do not count, since the second write may have corrected them.
    """
    if not (writes := _sharing_folders(sources)):
        return
    samples = list(map(_sample, writes))
    sizes = np.array(list(map(len, samples)))
    sought, places = np.unique(np.concatenate(samples), return_inverse=True)
    owners = np.arange(len(writes)).repeat(sizes)
    for write in writes:
        found = np.zeros(len(sought), bool)
        for hashes in _entries(write) if len(sought) else ():
            at = sought.searchsorted(hashes).clip(max=len(sought) - 1)
            found[at[sought[at] == hashes]] = True
        for other in np.flatnonzero(2 * np.bincount(owners, found[places], len(writes)) > sizes):
            if writes[other] is not write:
                raise BadInput(
                    f"the write of {write[0][0].name} has most users and items of the write of "
                    f"{writes[other][0][0].name}, so they may be one export that would count "
                    "twice; remove the older write's files, or to sum both, pass --trust-files"
                )


def _sharing_folders(sources: Sequence[Source]) -> list[Write]:
    writes, folders = dict[str, Write](), dict[str, int]()
    for source in sources:
        if name := re.fullmatch(ARROW_PART, source.name):
            folder = folders.setdefault(name["folder"], len(folders))
            writes.setdefault(name["write"], []).append((source, folder))
    counts = Counter(folder for write in writes.values() for folder in {at for _, at in write})
    return [write for write in writes.values() if any(counts[at] > 1 for _, at in write)]


def _sample(write: Write) -> Hashes:
    least = np.empty(0, np.uint64)
    for hashes in _entries(write):
        least = np.union1d(least, hashes)[:SAMPLE].copy()
    return least


def _entries(write: Write) -> Iterator[Hashes]:
    for source, folder in write:
        yield from _hashes(source, scramble(np.array([folder]))[0])


def _hashes(source: Source, salt: np.uint64) -> Iterator[Hashes]:
    for entries in source.read():
        hashes = np.full(len(entries.keys), salt)
        for ids in entries.keys, entries.items:
            hashes = scramble(hashes + hash_texts(as_texts(ids.cast(pa.large_string()))))
        yield hashes if entries.days is None else scramble(hashes + entries.days.astype(np.uint64))
