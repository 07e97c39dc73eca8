"""Searches the small sums of many jobs, which each show the rows on some directions."""

import numpy as np

from tests.leak.search import Evidence, distinct, largest, search, standing_out

SIZES = 5, 6, 8, 10, 14, 20, 30, 50, 100
PATTERNS = 4  # from each end of a matrix's spectrum


def patterns(left, matrix, right):
    """Vectors over the items, in which the items of a row that stood out would be the largest."""
    if left is right:
        yield (left @ matrix * left).sum(axis=1)
        axes = np.linalg.eigh(matrix)[1]
        yield from (left @ np.hstack([axes[:, :PATTERNS], axes[:, -PATTERNS:]])).T
    else:
        lefts, _, rights = np.linalg.svd(matrix, full_matrices=False)
        yield np.square(left @ matrix).sum(axis=1)
        yield from (left @ lefts[:, :PATTERNS]).T
        yield from (right @ rights[:PATTERNS].T).T


class Sensed:
    """Each sum's patterns, and the product with the last directions that the probes add up to."""

    def __init__(self):
        self._guesses, self._w, self._lines = [], None, None

    def add(self, heard):
        for each in (each for each in heard if each.sides):
            (left, right), matrix = each.sides, each.matrix.astype("f4")
            self.add_patterns(patterns(left, matrix, right))
            if left is not right and right.any():  # a starved job has no directions
                earlier = 0 if self._w is None else self._lines @ (self._w.T @ right)
                self._w, self._lines = right, earlier + left @ matrix / each.variance**0.5

    def add_patterns(self, vectors):
        for signed in (sign * vector for vector in vectors for sign in (1, -1)):
            self._guesses += [standing_out(signed), *(largest(signed, n) for n in SIZES)]
        self._guesses = distinct(self._guesses)

    def guesses(self, rows, starts):
        """The observer is told the `rows`' counts and covariance."""
        counts = (rows != 0).sum(axis=0)
        items = np.flatnonzero(counts * self._w.any(axis=1))
        unit = np.median(abs(self._lines[items]), axis=0) + 1e-30
        atoms, lines = self._w / unit, self._lines / unit
        scores = rows @ atoms
        covariance = scores.T.astype(float) @ scores / len(scores)
        evidence = Evidence(
            items, counts[items].astype("f4"), atoms[items], lines[items], covariance
        )
        return distinct([*self._guesses, *search(evidence, starts)])
