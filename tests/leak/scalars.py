"""Searches the fields that hold one number for each direction: sums, squares, caps and the like.

Over many jobs, sums add up to the sum of a site's rows. The others grow with some rows' squared
scores, so they add up to a matrix whose strongest directions would be those rows.
"""

import numpy as np

from tests.leak.search import standing_out

COLUMNS, STRONGEST = 16, 4  # of that matrix's sketch, and the directions that are tried


class Scalars:
    """For each field and site."""

    def __init__(self):
        self._sums, self._sketches, self._heard, self._signs = {}, {}, {}, None

    def add(self, fields):
        for name, (w, values, linear) in fields:
            self._heard[name] = self._heard.get(name, 1e-9) + np.square(w).sum(axis=1)[:, None]
            if linear:
                self._sums[name] = self._sums.get(name, 0) + w @ values.T.astype("f4")
                continue
            if self._signs is None:
                self._signs = np.random.default_rng(0).choice(
                    np.float32([-1, 1]), (len(w), COLUMNS)
                )
            news = _unusual(values).T[:, :, None] * (w.T @ self._signs)[:, None]
            sketch = w @ news.reshape(len(news), -1)
            self._sketches[name] = self._sketches.get(name, 0) + sketch
            self._sums[name] = self._sums.get(name, 0) + np.square(w) @ _unusual(values).T

    def vectors(self):
        """Over the items. Each is tried as it is, and over how well the directions cover each."""
        for name, heard in self._heard.items():
            for cover in 1, np.sqrt(heard), heard:
                yield from (self._sums[name] / cover).T[1:]
                if name in self._sketches:
                    sketches = (self._sketches[name] / cover).reshape(len(heard), -1, COLUMNS)
                    for sketch in sketches.swapaxes(0, 1)[1:]:
                        yield from np.linalg.svd(sketch, full_matrices=False)[0].T[:STRONGEST]

    def guesses(self, sizes):
        for vector in self.vectors():
            for signed in vector, -vector:
                order = np.argsort(-signed)
                yield standing_out(signed)
                yield from (order[:size].copy() for size in sizes)


def _unusual(values):
    """Each site's logarithms, without what is common to a site or to a direction."""
    logs = np.log(abs(values) + 1e-30)
    logs -= np.median(logs, axis=0)
    return (logs - logs.mean(axis=1, keepdims=True)).clip(-3, 3).astype("f4")
