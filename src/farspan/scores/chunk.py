"""The array work for one thread's run of rows."""

from typing import NamedTuple

import numpy as np

from farspan.arrays import Array
from farspan.kernels.lengths import squared_lengths
from farspan.rows.texts import offsets_of
from farspan.scores import anomaly
from farspan.scores.formulas import Doubles, fraud_score
from farspan.scores.items import Items
from farspan.scores.product import Product

_ERROR = 5e-5  # of the least deviation; rounding the scores to float32 may add as much
_SAMPLE_STEP = 64  # a longer row gives one entry in so many


class Csr(NamedTuple):
    indptr: Array
    indices: Array  # ascending in each row
    values: Array

    def rows(self, start: int, stop: int) -> "Csr":
        entries = slice(self.indptr[start], self.indptr[stop])
        indptr = self.indptr[start : stop + 1] - entries.start
        return Csr(indptr, self.indices[entries], self.values[entries])

    def where(self, kept: Array) -> "Csr":
        return Csr(offsets_of(kept)[self.indptr], self.indices[kept], self.values[kept])

    def sums(self, terms: Array) -> Doubles:
        """Of one number for each entry, by row."""
        sums, some = np.zeros(len(self.indptr) - 1), np.flatnonzero(np.diff(self.indptr))
        sums[some] = np.add.reduceat(terms.astype(np.float32, copy=False), self.indptr[some])
        return sums

    def within(self, width: int) -> "Csr":
        """Without the items that are newer than the version."""
        return self if self.indices.max(initial=0) < width else self.where(self.indices < width)

    def sample(self) -> "Csr":
        """Some evenly spaced entries of each row, with only their values' signs."""
        lengths = np.diff(self.indptr)
        counts = np.minimum(lengths, np.maximum(anomaly.LEAST_SAMPLE, lengths // _SAMPLE_STEP))
        indptr = offsets_of(counts)
        steps = np.arange(indptr[-1], dtype=np.float64) - np.repeat(indptr[:-1], counts)
        steps *= np.repeat(lengths / np.maximum(counts, 1), counts)
        entries = np.repeat(self.indptr[:-1], counts) + steps.astype(np.int64)
        signs = np.sign(self.values[entries]).astype(np.float32)
        return Csr(indptr, self.indices[entries], signs)


def by_place(items: Items, rows: Csr) -> Csr:
    """Only the resolved items' entries."""
    return rows if items.places is None else Csr(*items.places.rows(*rows))


def weighted(items: Items, raw: Csr) -> Csr:
    """An entry that the weighting cannot take stops jobs, but must not stop everyone's scores."""
    if items.formulas.needs_positive and raw.values.min(initial=0) < 0:
        raw = raw.where(raw.values > 0)
    return raw._replace(values=items.formulas.weighted(*raw, items.weights))


class Scoring:
    """The scores of stored rows. A `narrow` product takes only the loadings of `used` places."""

    def __init__(self, items: Items, raw: Csr, narrow: bool = False) -> None:
        self._formulas = items.formulas
        rows = by_place(items, weighted(items, raw.within(items.width)))
        self.seen, self.used = (rows.indptr, rows.indices), None
        if narrow:
            self.used, indices = np.unique(rows.indices, return_inverse=True)
            rows = rows._replace(indices=indices)
        self.product = Product(rows, items.k, _ERROR * float(items.formulas.deviations.min()))

    def finish(self) -> Array:
        return self._formulas.scores(self.product.result).astype(np.float32, copy=False)


class Signalling:
    """The signals behind stored rows' anomalies. Those that are means need only a sample."""

    def __init__(self, items: Items, raw: Csr) -> None:
        self._items, lengths = items, np.maximum(np.diff(raw.indptr), 1)
        self._signals = signals = np.empty((len(lengths), len(anomaly.COLUMNS)))
        squares = squared_lengths(raw.indptr, raw.values) / lengths
        signals[:, anomaly.ITEMS] = np.log(lengths)
        signals[:, anomaly.VALUES] = np.log(np.where(squares > 0, squares, np.nan)) / 2
        raw = raw.within(items.width)  # the means are judged by the number of their terms
        signals[:, anomaly.LENGTH] = np.log(np.maximum(np.diff(raw.indptr), 1))
        sample = raw.sample()
        self._given = np.diff(sample.indptr)
        rarity = sample.sums(items.facts.rarity[sample.indices]) / np.maximum(self._given, 1)
        signals[:, anomaly.RARITY] = np.where(self._given > 0, rarity, np.nan)
        known = by_place(items, sample)
        known.values[:] *= items.facts.inverse_length[known.indices]
        self._known, self._own = np.diff(known.indptr), known.sums(known.values != 0)
        self.product = Product(known, items.k)

    def finish(self) -> Doubles:
        sums = self._items.formulas.scaled(self.product.result, partial=True)[0]
        counts = self._own, self._known, self._given
        self._signals[:, anomaly.FRAUD] = fraud_score(self._items.solution.quality, sums, *counts)
        return self._signals
