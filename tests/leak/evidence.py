"""Turns many noised products into the best `Evidence` of a size that can be searched.

The observer is helped: it is told the sought rows' covariance, how the caps scaled them, and how
to take the centring off.
"""

from typing import NamedTuple

import numpy as np
from scipy.linalg import cholesky, eigh, solve_triangular

from farspan.algorithm.privacy.noise import FRESH, LAYERS
from tests.leak.search import Evidence

SEARCHED, KEPT, MOST_COLUMNS = 640, 1280, 3600
STALE = 3.0  # rows that were there all along count as lasting noise of this level


class Stack(NamedTuple):
    """Products side by side. `layers` names the draw of each layer of lasting noise."""

    w: np.ndarray  # what the lasting noise is a map of
    atoms: np.ndarray
    lines: np.ndarray
    scores: np.ndarray  # of the sought rows
    fresh: np.ndarray  # the covariance of the fresh noise
    layers: tuple

    def lasting_with(self, other):
        """The variance of the lasting noise that two stacks share."""
        same = [a == b and a is not None for a, b in zip(self.layers, other.layers, strict=True)]
        return np.square([*LAYERS, STALE]) @ same


def stack_of(seen, rows, sought, present, mean, layers):
    """One product of `rows`. The `sought` ones are among those if they are `present`."""
    z, shift = rows @ seen.w, mean @ seen.w
    exact = rows.T @ (z - shift) - np.outer(mean, (z - shift).sum(axis=0))
    gains, weights = seen.gains, np.ones((len(z), 1), np.float32)
    if gains is None:
        gains = (seen.lines * exact).sum(axis=0) / np.square(exact).sum(axis=0)
    gains, lines = gains.astype(np.float32), seen.lines
    if seen.masked:
        weights = 1 / np.linalg.norm((z - shift) * gains, axis=1, keepdims=True).clip(1)
    else:  # in units of its rounding and noise, on the rare items
        rare = np.argsort(-mean)[: np.count_nonzero(mean > 0)][len(mean) // 10 :]
        unit = np.sqrt(np.square(lines - exact * gains)[rare].mean(axis=0)) + 1e-30
        gains, lines, layers = gains / unit, lines / unit, (None,) * len(layers)
    centring = np.outer(mean, (weights * (z - shift)).sum(axis=0)) + (rows.T @ weights) * shift
    own = sought @ seen.w * gains
    if seen.masked:
        own /= np.sqrt(np.linalg.norm(own, axis=1, keepdims=True).clip(1))
    fresh = np.eye(len(gains), dtype=np.float32) * (FRESH**2 if seen.masked else 1)
    atoms, lines = seen.w * gains * present, (lines + centring * gains).astype(np.float32)
    return Stack(seen.w, atoms, lines, own * present, fresh, layers)


def condensed(stacks, width):
    """The mix of all columns whose noise is white, and in which the sought rows are loudest."""
    ends = np.cumsum([0, *(len(stack.fresh) for stack in stacks)])
    w, fresh = np.hstack([stack.w for stack in stacks]), np.zeros((ends[-1],) * 2, np.float32)
    noise = w.T @ w
    for one, rows in zip(stacks, map(slice, ends, ends[1:]), strict=True):
        fresh[rows, rows] = one.fresh
        for other, columns in zip(stacks, map(slice, ends, ends[1:]), strict=True):
            noise[rows, columns] *= one.lasting_with(other)
    root = cholesky((noise + fresh).astype(float), lower=True).astype(np.float32)
    scores = solve_triangular(root, np.hstack([s.scores for s in stacks]).T, lower=True)
    loudest = max(len(root) - width, 0), len(root) - 1
    mix = solve_triangular(root.T, eigh(scores @ scores.T, subset_by_index=loudest)[1])
    parts = (np.hstack(each) @ mix for each in list(zip(*stacks, strict=True))[1:4])
    return Stack(w @ mix, *parts, mix.T @ fresh @ mix, stacks[0].layers)


class Collection:
    """Condenses as it goes, among the stacks that share all their lasting noise."""

    def __init__(self):
        self._groups = {}

    def add(self, stack):
        group = self._groups.setdefault(stack.layers, [])
        group.append(stack)
        if sum(len(each.fresh) for each in group) > MOST_COLUMNS:
            group[:] = [condensed(group, KEPT)]

    def evidence(self, counts):
        groups = self._groups.values()
        stacks = [condensed(group, KEPT) for group in groups]
        best, items = condensed(stacks, SEARCHED), np.flatnonzero(counts > 0)
        covariance = best.scores.T.astype(float) @ best.scores / len(best.scores)
        counts = counts[items].astype(np.float32)
        return Evidence(items, counts, best.atoms[items], best.lines[items], covariance)


def of_model(components, variances, rows):
    """A published model is a product too: each component times its variance."""
    w, counts = components.T, (rows != 0).sum(axis=0)
    gains = np.asarray(variances, np.float32) * np.float32(rows.shape[0])
    gains /= np.median(abs(w * gains)[counts > 0], axis=0) + 1e-30
    atoms = w * gains / (np.asarray(variances, np.float32) * rows.shape[0] + 1e-30)
    z, items = rows @ atoms, np.flatnonzero(counts)
    covariance = z.T.astype(float) @ z / len(z)
    return Evidence(items, counts[items].astype("f4"), atoms[items], (w * gains)[items], covariance)
