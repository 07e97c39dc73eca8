"""Compiles the row kernels once, so that nodes load them from numba's cache."""

import numpy as np

from farspan.kernels.jit import frozen
from farspan.rows.batch import Batch
from farspan.rows.segments import pages, records, segment
from farspan.rows.segments.records import SLOTS
from farspan.rows.segments.unpacking import shard_of
from farspan.rows.segments.versions import versions_at


def compile_all() -> None:
    """Fill numba's cache."""
    pages.read([("", 0, SLOTS)])
    for value in (1.0, 0.1):  # float32 and float64
        batch = Batch.decode(Batch(["key"], [0, 1], [0], [value]).encode())
        words = segment.from_batch(batch).content.view(np.uint32)
        run = segment.Run(pages.head_words(1), len(words), 0, SLOTS, 1, day=1)
    versions = versions_at(segment.Runs([words], [run]), 1)
    shard_of(versions, 1)
    versions.fingerprints(np.uint64(0))
    records.count(frozen(words), run.begin, run.end)
