"""The basis of a round, as blocks of equal width: [W, previous move, step].

The same functions serve a strip of W and a shard's scores, since the scores are linear in W.
Round 0 has only the step, round 1 has no previous move, and plain EM keeps only the step.
"""

from collections.abc import Sequence

import numpy as np

from farspan.solver.arrays import Array

_CHUNK_ROWS = 4096  # float32 sums run over at most this many rows


def advance(blocks: Sequence[Array], y: Array) -> tuple[Array, ...]:
    """The next (W, move), or just (W,), as the mix `y` (all blocks' columns, width) of a basis."""
    parts = np.split(y.astype(blocks[0].dtype), len(blocks))
    w = blocks[0] @ parts[0]
    if len(blocks) == 1:
        return (w,)
    move = blocks[1] @ parts[1]
    if len(blocks) == 3:
        move += blocks[2] @ parts[2]
    w += move
    return w, move


def inner(a: Array, others: Sequence[Array], precise: bool) -> Array:
    """a' [others], in float64. `precise` also does the products in float64."""
    dtype = np.float64 if precise else a.dtype
    products = [np.zeros((a.shape[1], other.shape[1])) for other in others]
    for start in range(0, len(a), _CHUNK_ROWS):
        rows = slice(start, start + _CHUNK_ROWS)
        left = a[rows].astype(dtype, copy=False)
        for product, other in zip(products, others, strict=True):
            product += left.T @ (left if other is a else other[rows].astype(dtype, copy=False))
    return np.hstack(products)


class Gram:
    """The Gram matrix of the basis, of which each round measures only the step's rows."""

    def __init__(self) -> None:
        self.matrix: Array = np.zeros((0, 0))

    def lengths(self, rows: Array) -> Array:
        """The length of every basis vector once `rows` are added."""
        old = rows.shape[1] - len(rows)
        squares = np.r_[np.diag(self.matrix)[:old], np.diag(rows[:, old:])]
        lengths: Array = np.sqrt(np.maximum(squares, 0))
        return lengths

    def extend(self, rows: Array) -> None:
        """Add the step's rows (width, all)."""
        old = rows.shape[1] - len(rows)
        self.matrix = np.block([[self.matrix[:old, :old], rows[:, :old].T], [rows]])

    def advance(self, y: Array) -> None:
        """Follow `advance` of the basis."""
        width = y.shape[1]
        if len(y) > width:
            y = np.hstack([y, np.vstack([np.zeros((width, width)), y[width:]])])
        self.matrix = y.T @ self.matrix @ y
