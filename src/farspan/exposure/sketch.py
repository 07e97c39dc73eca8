"""Sums a job's rows up in a few bytes, by which the ledger knows them again under later days.

It is a SimHash (Charikar, 2002). Each row has a random vector that follows from its key and its
entries, and the sketch has the signs of their sum. So it holds no single row's hash, and the share
of signs in which two sketches differ is the angle between the two sets of rows, over pi.
"""

import hashlib
import math

import numpy as np

from farspan.rows.api import RowShard

READ_ENTRIES = 2**20  # about the most that are read for one
_ROWS = 1024  # those with the lowest key hashes, so that all sketches are of the same users
_BITS = 4096  # the cosine then has a deviation of 0.025
_ALIKE = 1 / 4  # the least cosine; some short rows are the same in any two windows


def sketch_of(shard: RowShard) -> bytes:
    """Empty if no row has an entry. Values count by their ratios, since a window adds days up."""
    filled, total = np.flatnonzero(np.diff(shard.indptr))[:_ROWS], np.zeros(_BITS)
    for row in filled:
        own = slice(*shard.indptr[row : row + 2])
        values = shard.values[own].astype(np.float64)
        ratios = (values / abs(values).max()).astype("<f2")
        parts = shard.key_hashes[row], shard.indices[own].astype("<i4"), ratios
        hashed = hashlib.shake_128(b"".join(part.tobytes() for part in parts))
        total += np.frombuffer(hashed.digest(_BITS), np.int8) + 0.5
    return np.packbits(total > 0).tobytes() if len(filled) else b""


def are_alike(one: bytes, other: bytes) -> bool:
    """Whether a good part of the rows are the same in both."""
    differing = (int.from_bytes(one) ^ int.from_bytes(other)).bit_count()
    return bool(one and other) and math.cos(math.pi * differing / _BITS) >= _ALIKE
