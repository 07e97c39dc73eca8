"""Whether two users have an item. One user's name for it may be that user's whole row.

A *tag* is one byte: NOBODY, SEVERAL, or a hash of the only user. Two tags that differ show two
users. One is too short to tell who it is, so it can outlast an erasure.
"""

from datetime import date
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

NOBODY, SEVERAL = 0, 255
MARK = np.dtype("<u4")  # of a load's lines

Tags = NDArray[np.uint8]


class Holders(NamedTuple):
    """Who has a load's new items. `api.Names` describes the fields."""

    tags: Tags
    marks: NDArray[np.uint32]
    corrects: str | None = None
    full_days: tuple[date | None, ...] = ()


def tags_of(least: NDArray[np.uint64], most: NDArray[np.uint64]) -> Tags:
    """From the least and the greatest key hash of each item's users, which cross if it has none."""
    lone = least % np.uint64(SEVERAL - 1) + np.uint64(1)
    return np.select([least > most, least < most], [NOBODY, SEVERAL], lone.astype(int)).astype("u1")


def mark_of(checksum: str) -> int:
    return int(checksum[-2 * MARK.itemsize :] or "0", 16)


def joined(first: Tags, second: Tags) -> Tags:
    differ = (first != NOBODY) & (second != NOBODY) & (first != second)
    return np.where(differ, np.uint8(SEVERAL), np.maximum(first, second))
