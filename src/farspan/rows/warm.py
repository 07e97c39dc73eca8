"""Compiles the row kernels once, so that nodes load them from numba's cache."""

from farspan.rows import segment
from farspan.rows.batch import Batch
from farspan.rows.fingerprint import fingerprint
from farspan.rows.records import SLOTS


def compile_all() -> None:
    """Fill numba's cache."""
    for value in (1.0, 0.1):  # float32 and float64
        content = segment.from_batch(Batch(["key"], [0, 1], [0], [value])).content.tobytes()
        pages = segment.read_pages(lambda size, at: content[at : at + size], len(content), 0, SLOTS)  # noqa: B023
        fingerprint(segment.snapshot([segment.Run(pages, 0, SLOTS, 1)], 1, 1, ()))
