"""Sorts hashes several times as fast as numpy's stable sort does."""

from typing import TypeVar

import numpy as np
from numpy.typing import NDArray

Hashes = NDArray[np.uint64]
Integer = TypeVar("Integer", bound=np.integer)


def by_hash(hashes: Hashes) -> tuple[NDArray[np.intp], Hashes]:
    """Their stable order, and the hashes in it.

    Only a sort of plain numbers uses vectors, so each place rides in its hash's lowest bits.
    """
    low = np.uint64(2 ** len(hashes).bit_length() - 1)
    marked = hashes & ~low
    marked |= np.arange(len(hashes), dtype=np.uint64)
    marked.sort()
    marked &= low
    ascending = hashes.take(order := marked.view(np.intp))
    if (ascending[1:] < ascending[:-1]).any():  # some differ only in those bits
        nearly = np.argsort(ascending, kind="stable")
        return order.take(nearly), ascending.take(nearly)
    return order, ascending


def distinct(numbers: NDArray[Integer]) -> NDArray[Integer]:
    """Ascending. `np.unique` goes through a hash table, which takes 1.7 s for a million."""
    ascending = np.sort(numbers)
    return np.delete(ascending, np.flatnonzero(ascending[1:] == ascending[:-1]))
