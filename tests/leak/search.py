"""Searches for rows in what an observer has seen. No search sees the rows; each yields item sets.

An item's line is the sum of the scores of the rows that have it, and a row's scores are the sum of
its items' atoms. So the items of one row have lines that share a part, and that part is a sparse
sum of atoms.
"""

from dataclasses import dataclass
from functools import cached_property

import numpy as np
import scipy.sparse as sp
from scipy.linalg import cholesky
from scipy.linalg.lapack import dtrtri
from scipy.special import expit

LONGEST_GUESS = 1200
SET_SIZES = (2, 3, 4, 5, 6, 8, 10, 12, 15, 19, 24, 30, 38, 48, 60, 75, 95, 120, 150, 190, 240)
CANDIDATES = 300  # items that one sparse solve chooses among
CHUNK = 512  # sets that are matched against all items at once


@dataclass
class Evidence:
    """All passes side by side, mixed so that the lines' noise is white with variance 1."""

    items: np.ndarray  # that the sought rows have
    counts: np.ndarray  # of those rows that have each
    atoms: np.ndarray  # (items, columns)
    lines: np.ndarray  # (items, columns)
    covariance: np.ndarray  # of one row's scores

    @cached_property
    def white(self):
        """Makes the scores white, but for directions in which noise drowns them."""
        spread, axes = np.linalg.eigh(self.covariance)
        noise = 1 / np.median(self.counts)
        kept = spread > max(min(noise, np.quantile(spread, 0.9)) / 10, 1e-11 * spread[-1])
        return (axes[:, kept] / np.sqrt(spread[kept] + noise)).astype(np.float32)

    @cached_property
    def white_lines(self):
        return self.lines @ self.white

    @cached_property
    def lengths(self):
        return np.linalg.norm(self.white_lines, axis=1) + 1e-20

    @cached_property
    def unit_lines(self):
        return self.white_lines / self.lengths[:, None]

    def starts(self, count):
        """The rarest items, and some whose lines are long for their counts."""
        rng = np.random.default_rng(0)
        rare = np.lexsort((rng.random(len(self.counts)), self.counts))
        loud = np.argsort(-self.lengths / self.counts**0.75)
        chosen = rare[: count // 2], loud[: count // 8], rng.permutation(loud[: 4 * count])
        return np.unique(np.concatenate([part[: count // 2] for part in chosen]))


def as_matrix(sets, width):
    ends = np.cumsum([0, *map(len, sets)])
    items = np.concatenate([np.zeros(0, int), *sets])
    return sp.csr_array((np.ones(len(items), np.float32), items, ends), (len(sets), width))


def distinct(sets):
    return list({items.tobytes(): items for items in map(np.sort, sets)}.values())


def largest(vector, count):
    """The places of the largest values, in descending order."""
    top = np.argpartition(-vector, min(count, len(vector)) - 1)[:count]
    return top[np.argsort(-vector[top])]


def standing_out(vector):
    """The items above the steepest drop among a vector's largest values."""
    size = vector[order := largest(vector, LONGEST_GUESS)]
    drop = size[:-1] / np.maximum(size[1:], 0.02 * size[0] + 1e-30)
    return order[: np.argmax(drop * (size[:-1] > 0.15 * size[0])) + 1]


def matches(sets, left, right):
    """For each set, the sum of its rows of `left` times every row of `right`."""
    for first in range(0, len(sets), CHUNK):
        yield from as_matrix(sets[first : first + CHUNK], len(left)) @ left @ right.T


def by_growing(evidence, starts):
    """Grow sets of items whose lines point one way, then seek sets that explain their own lines."""
    unit, seeds = evidence.unit_lines, []
    sets = list(evidence.starts(starts)[:, None])
    for size in SET_SIZES:
        grown = []
        for items, cosine in zip(sets, matches(sets, unit, unit), strict=True):
            cosine[items] -= size > 3  # an item is no evidence for itself
            grown.append(largest(cosine, size))
        sets = distinct(grown)
        seeds += sets if size in (5, 19, 60) else []
        yield from sets
    sets, left = seeds, unit
    for turn in range(5):
        settled = []
        for items, fit in zip(sets, matches(sets, left, evidence.white_lines), strict=True):
            cosine = fit / evidence.lengths
            strong = (fit > 0.55 * np.median(fit[items])) & (cosine > 0.2 * cosine.max())
            settled.append(np.flatnonzero(strong))
            if turn in (0, 4):
                yield standing_out(fit)
        sets = distinct(items for items in settled if 1 < len(items) < 3000)
        left = evidence.atoms @ evidence.white
        yield from sets


def inverse_root(matrix):
    """The triangle r for which r' r is the inverse of a positive definite matrix."""
    return dtrtri(cholesky(matrix.T, lower=True, overwrite_a=True), lower=True, overwrite_c=True)[0]


def chances(gram, match, log_odds, spread):
    """How likely each atom is to be in a sum, with an amount near 1: expectation propagation."""
    precision, pull = np.full(len(match), 6.0), np.full(len(match), 0.6)
    for _ in range(10):
        root = inverse_root(gram + np.diag(precision))
        variance = np.einsum("ij,ij->j", root, root)
        rest = np.maximum(1 / variance - precision, 1e-6)  # each amount without its own prior
        centre = (root.T @ (root @ (match + pull)) / variance - pull) / rest
        gain = centre**2 * rest - (centre - 1) ** 2 / (1 / rest + spread) - np.log1p(spread * rest)
        chance = expit(log_odds + gain / 2)
        doubt = 1 / (rest + 1 / spread)
        amount = (centre * rest + 1 / spread) * doubt
        mean = chance * amount
        variance = np.maximum(chance * (doubt + amount**2) - mean**2, 1e-5)
        wanted = np.clip(1 / variance - rest, 0.5, 1e5)
        middle = ((mean * (wanted + rest) - centre * rest) / wanted + pull / precision) / 2
        precision = 2 / (1 / wanted + 1 / precision)
        pull = middle * precision
    return chance


def by_solving(evidence, starts):
    """Solve an item's line for the items of its rows. Two such unions may share just one row."""
    counts, unit = evidence.counts, evidence.unit_lines
    spread, axes = np.linalg.eigh(evidence.atoms.T.astype(float) @ evidence.atoms / len(counts))
    axes = (axes / np.sqrt(1 + 0.05 * spread.clip(0))).astype(np.float32)
    atoms, unions = evidence.atoms @ axes, {}

    def union(item):
        if item not in unions:
            near = largest(unit @ unit[item] * counts**0.45, CANDIDATES)
            log_odds = np.log(15 * np.sqrt(counts[item]) / (10 + np.arange(len(near))))
            amounts = 0.3 * np.minimum(counts[near], counts[item]) - 0.1
            own, line = atoms[near].astype(float), evidence.lines[item] @ axes
            likely = chances(own @ own.T, own @ line, log_odds, amounts) > 0.7
            unions[item] = np.union1d(near[likely], [item])
        return unions[item]

    for item in evidence.starts(starts // 4):
        yield (found := union(item))
        others = found[found != item]
        for other in others[np.argsort(counts[others])[: 2 * (counts[item] > 1)]]:
            yield union(other)
            yield np.intersect1d(found, union(other))
            yield np.union1d(np.setdiff1d(found, union(other)), [item])


def by_span(evidence, starts):
    """Where rows are few, the lines span them, and they are the sparse vectors of that span."""
    left, values, _ = np.linalg.svd(evidence.white_lines, full_matrices=False)
    basis = left[:, values > 1e-3 * values[0]]
    vectors = basis[evidence.starts(starts // 2)] @ basis.T
    for _ in range(6):
        vectors /= abs(vectors).max(axis=1, keepdims=True) + 1e-30
        vectors = vectors * abs(vectors) @ basis @ basis.T
    for _ in range(4):
        yield from (sets := distinct(standing_out(abs(vector)) for vector in vectors))
        vectors = matches(sets, basis, basis)


def search(evidence, starts=1500):
    """Every search's guesses, as sets of columns."""
    searches = by_growing, by_solving, by_span
    return distinct(evidence.items[items] for by in searches for items in by(evidence, starts))
