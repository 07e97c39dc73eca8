"""Searches the sketches of many jobs, which each show a site's rows on other directions.

The observer is told each site's sum of squares for every item.
"""

import numpy as np

from farspan.algorithm.privacy import spikes
from tests.leak.scalars import Scalars
from tests.leak.search import Evidence, distinct, largest, search, standing_out

FREE, ROWS = 2, 4  # columns of a fit: for the crowd's patterns, and for long rows
MARKS = 4  # directions, for each site
PENALTIES, STEPS = (0, 1), 80
SIZES = np.unique(np.geomspace(5, 2000, 40).astype(int))


class Sensed:
    """All that the sketches have shown, night after night."""

    def __init__(self, victim):
        self._victim, self._steps, self._last = victim, [], None
        self._w = self._lines = self._probed = self._probes = None
        self._heard, self._marks, self._scalars = 0, [], Scalars()
        self._spiked, self._last_probed, self._probe_lines, self._probe_heard = 0, None, 0, 1e-9

    def add(self, grams, probed, probes, fields):
        self._scalars.add(fields)
        w, values, deviations = max(grams, key=lambda gram: gram.w.shape[1])
        if w.shape[1] > (m := grams[0].w.shape[1]):
            self._steps.append((w[:, m:].copy(), values[:, m:, m:], deviations[:, m:, m:]))
        self._marks += [mark for mark in np.vstack(probed.marks) if mark.any()]
        marks = probed.marks * np.sqrt(probed.spikes.clip(0))[:, :, None]
        self._spiked += marks.swapaxes(1, 2) @ marks
        probed = probed._replace(
            values=np.pad(probed.values, ((0, probes.shape[1] - len(probed.values)), (0, 0)))
        )
        self._add_probed(probed)
        if self._w is None:
            self._w, self._lines, self._probed = probed.w, 0 * probed.w, 0 * probed.values
        if self._w.shape == probed.w.shape:  # else it is another model
            turn, self._w, self._probes = self._w.T @ probed.w, probed.w, probes
            self._lines, self._probed = self._lines @ turn, self._probed @ turn + probed.values
            for gram in grams:
                self._add_change(gram)

    def _add_change(self, gram):
        """What a Gram matrix adds to the last one is the product, seen from the new directions."""
        old, self._last = self._last or gram, gram
        turn = old.w.T @ gram.w
        new = gram.w - old.w @ turn
        change = gram.values[self._victim] - turn.T @ old.values[self._victim] @ turn
        self._lines += new @ (change @ (gram.w.T @ self._w))
        self._heard += np.square(new).sum(axis=1, keepdims=True)

    def _add_probed(self, probed):
        """In the same way, the probed products add up to the product with the probes."""
        old, self._last_probed = self._last_probed or probed, probed
        turn = old.w.T @ probed.w
        new = probed.w - old.w @ turn
        change = probed.values - old.values @ turn
        self._probe_lines += new @ change.T.astype("f4")
        self._probe_heard += np.square(new).sum(axis=1, keepdims=True)

    def by_lines(self, rows, starts):
        """The search of products, on those that the victim's sketches add up to."""
        yield from searched(rows, self._w, self._lines / (self._heard + 1e-9), starts)
        lines = self._probe_lines / self._probe_heard
        if (shown := lines.any(axis=0)).any():
            yield from searched(rows, self._probes[:, shown], lines[:, shown], starts)

    def by_marks(self, site, counts):
        """Sparse solves of the directions that a site's marks keep coming back to."""
        items = np.flatnonzero(counts)
        for mark in np.linalg.eigh(self._spiked[site])[1].T[-MARKS:]:
            for shown in (*spikes._MARKS[1:], len(mark)):
                for signed in mark[:shown], -mark[:shown]:
                    sets = pursued(self._probes[items, :shown], signed.astype("f4"))
                    yield from (items[each] for each in sets)

    def by_probes(self):
        """The items whose probes are most like a mark, or like the mean of the probed products."""
        marks = np.unique(np.array(self._marks, "f4"), axis=0)
        for each in [*marks[:: 1 + len(marks) // 500], *self._probed.T]:
            match = self._probes[:, : len(each)] @ each
            for signed in match, -match:
                yield standing_out(signed)
                yield from (largest(signed, size) for size in SIZES[:6])

    def by_fitting(self, site, squares):
        """The few nonnegative rows that best explain the Gram matrices of the steps."""
        if self._steps:
            steps = [(w, values[site], noise[site]) for w, values, noise in self._steps]
            for row in fitted(steps, squares.astype("f4")):
                order = np.argsort(-row)
                yield from (order[:size] for size in SIZES)

    def guesses(self, sites, starts):
        """`sites` has each one's rows, as its products see them."""
        found = [*self.by_lines(sites[self._victim], starts), *self.by_probes()]
        found += self._scalars.guesses(SIZES)
        for site, rows in enumerate(sites[1:], 1):
            found += self.by_fitting(site, rows.power(2).sum(axis=0))
            found += self.by_marks(site, (rows != 0).sum(axis=0))
        return distinct(found)


def searched(rows, w, lines, starts):
    """The search of `lines`, which may be the rows' product with `w`."""
    counts = (rows != 0).sum(axis=0)
    items = np.flatnonzero(counts * w.any(axis=1))
    unit = np.median(abs(lines[items]), axis=0) + 1e-30
    scores = rows @ (w / unit)
    fields = counts[items].astype("f4"), (w / unit)[items], (lines / unit)[items]
    return search(Evidence(items, *fields, scores.T.astype(float) @ scores / len(scores)), starts)


def pursued(atoms, target):
    """Ever larger sets of atoms that may add up to the target: orthogonal matching pursuit."""
    chosen, left = [], target
    for _ in range(len(target) // 4):
        chosen.append(np.argmax(atoms @ left))
        left = target - np.linalg.lstsq(atoms[chosen].T, target)[0] @ atoms[chosen]
        yield np.unique(chosen)


def fitted(steps, squares):
    """Rows L, from matrices w'(LL' + diag(squares))w + noise: projected gradients with momentum."""
    every = np.hstack([w for w, *_ in steps])
    heard = np.linalg.norm(every, axis=1, keepdims=True) + 1e-9
    every, ends = every / heard, np.cumsum([w.shape[1] for w, *_ in steps])[:-1]
    seen = [values - (w.T * squares) @ w for w, values, _ in steps]
    weights = [
        (1 - np.eye(len(each), dtype="f4")) / (np.square(noise) + np.median(np.square(each)))
        for each, (*_, noise) in zip(seen, steps, strict=True)
    ]

    def misfit(rows, penalty):
        loss, pulls = (penalty * rows).sum(), []
        for each, weight, z in zip(seen, weights, np.split(every.T @ rows, ends), strict=True):
            error = z @ z.T - each
            loss += (weight * error * error).sum() / 4
            pulls.append(weight * error @ z)
        return loss, every @ np.vstack(pulls) + penalty

    nonnegative, rate = np.arange(FREE + ROWS) >= FREE, 1e-4
    lowest = np.where(nonnegative, 0, -np.inf).astype("f4")
    rows = (
        np.random.default_rng(0).random((len(every), FREE + ROWS), "f4") - ~nonnegative / 2
    ) / 50
    rows = rows.astype("f4")
    for strength in PENALTIES:
        scores = zip(weights, np.split(every.T @ rows, ends), strict=True)
        noise = np.sqrt(
            sum((each @ np.square(z)).sum(axis=0) for each, z in scores) / every.shape[1]
        )
        ahead, best = rows, np.inf
        for _ in range(STEPS):
            loss, slope = misfit(ahead, strength * noise * nonnegative)
            if not loss < best * 1.001:
                ahead, best, rate = rows, np.inf, rate / 2
                continue
            new = np.maximum(ahead - rate * slope, lowest)
            ahead, rows, best, rate = new + 0.85 * (new - rows), new, loss, rate * 1.04
        yield from (rows / heard).T
        yield from -(rows / heard).T[:FREE]
