"""Files that may lack lines, but have the bytes of a sound export. They may drop no user."""

from collections.abc import Iterator, Sequence
from itertools import pairwise

import numpy as np

from farspan.client.rows import RowsClient
from farspan.errors import BadInput
from farspan.inputs.entries import Source
from farspan.inputs.ids import key_hashes
from farspan.inputs.staging import Staged
from farspan.rows.api import BUCKETS, KeyRange, Load

PAGE_KEYS = 2**15


def doubt_about(sources: Sequence[Source]) -> str | None:
    """Ask once they have been read."""
    return min(sources[0].doubts, default=None) if sources else None


def check_drops_nobody(
    client: RowsClient, dataset: str, trial: Load, staged: Staged, doubt: str
) -> None:
    """Raise BadInput if the load would drop or take back the row of a user that it lacks."""
    if trial.committed or not (trial.full or trial.corrects):
        return
    if any(client.lacks_rows(dataset, keys) for keys in _key_ranges(trial, staged)):
        raise BadInput(
            f"this load would drop stored rows, and {doubt}; copy it again, or if it is whole, "
            "pass --trust-files"
        )


def _key_ranges(load: Load, staged: Staged) -> Iterator[KeyRange]:
    for number, (first, last) in enumerate(pairwise([0, *staged.bounds[1:-1], BUCKETS])):
        hashes = np.unique(key_hashes(staged.batch(number).keys))
        buckets = hashes // np.uint64(2**64 // BUCKETS)
        for start, stop in pairwise(sorted({first, *buckets[PAGE_KEYS::PAGE_KEYS].tolist(), last})):
            own = hashes[buckets.searchsorted(start) : buckets.searchsorted(stop)]
            yield KeyRange(
                hashes=own.tolist(),
                buckets=(start, stop),
                day=load.day,
                load=None if load.full else load.id,
            )
