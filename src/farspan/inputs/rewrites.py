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
SAMPLE = 2**17  # entries of all writes together


def check_written_once(sources: Sequence[Source]) -> None:
    """Raise BadInput if, in the folders that two writes share, one has most entries of the other.

    Values do not count, since the second write may have corrected them.
    """
    parts = [(name, each) for each in sources if (name := re.fullmatch(ARROW_PART, each.name))]
    writes_in = Counter(folder for folder, _ in {name.groups() for name, _ in parts})
    if not (parts := [(name, each) for name, each in parts if writes_in[name["folder"]] > 1]):
        return
    from scipy.sparse import csr_array

    def counts(of: Hashes) -> csr_array:
        return csr_array((np.ones(len(of)), (writes[at], np.unique(of, return_inverse=True)[1])))

    _, folders = np.unique([name["folder"] for name, _ in parts], return_inverse=True)
    ids, writes = np.unique([name["write"] for name, _ in parts], return_inverse=True)
    hashes, at = _sample([each for _, each in parts], scramble(folders))
    once = np.unique(hashes + scramble(writes[at]), return_index=True)[1]
    hashes, at = hashes[once], at[once]
    if not len(at):
        return
    entries, sizes = counts(hashes), counts(folders[at].astype(np.uint64))
    mostly_in = 2 * (entries @ entries.T) > sizes @ sizes.sign().T
    for one, other in zip(*mostly_in.nonzero(), strict=True):
        if one != other:
            example = next(each.name for name, each in parts if name["write"] == ids[one])
            raise BadInput(
                f"the write of {example} and that of the files {ids[other]}-*.parquet have mostly "
                "the same users and items, so they may be one export that would count twice; "
                "remove the older write's files, or if both should count, pass --trust-files"
            )


def _sample(sources: Sequence[Source], salts: Hashes) -> Hashes:
    """The entries' hashes up to one limit for all, and below them the position of their source."""
    held, count, limit = [np.empty((2, 0), np.uint64)], 0, 2**64 - 1
    for at, source in enumerate(sources):
        for hashes in _hashes(source, salts[at]):
            own = np.unique(hashes[hashes <= limit])
            held.append(np.stack([own, np.full_like(own, at)]))
            count += len(own)
            while count > SAMPLE:
                limit, sample = limit // 2, np.hstack(held)
                held = [sample[:, sample[0] <= limit]]
                count = held[0].shape[1]
    return np.hstack(held)


def _hashes(source: Source, salt: np.uint64) -> Iterator[Hashes]:
    for entries in source.read():
        hashes = np.full(len(entries.keys), salt)
        for ids in entries.keys, entries.items:
            hashes = scramble(hashes + hash_texts(as_texts(ids.cast(pa.large_string()))))
        yield hashes if entries.days is None else scramble(hashes + entries.days.astype(np.uint64))
