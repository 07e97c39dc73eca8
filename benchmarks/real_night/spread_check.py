"""The check of check.py, spread over many machines, in two reads of the rows.

Each process makes as many rows again as it can, and holds some items of every direction. A search
on a sample of the rows looks for components that are missing altogether. The first read gives the
mean, and an even sample of the components' scores and residuals. The second scores those residuals
and what the search found. They only propose directions, so float32 will do for them. All scores are
float64 on all rows, so the Ritz values are lower bounds. Up to four nights share each read.
"""

from concurrent.futures import ThreadPoolExecutor
from functools import partial
from itertools import islice, pairwise
from typing import NamedTuple

import numba
import numpy as np

from farspan.kernels.jit import aligned
from farspan.kernels.vectors import converted, load_lanes, multiply_add, prefetch_to_l2, store

from .check import MAX_MEAN_ERROR, OPEN_LIMITS, Finding, ritz_figures

PANEL = 16  # directions, which fill a line of the cache as float32
FOUND = 4  # directions of each night's search, which share one panel
RUN_ENTRIES = 40_000_000  # at a time, on each core
RUN_ROWS = 2**11  # at most, so that their scores stay in the cache
SLAB = 2**13  # items, whose entries are sorted in the cache
ITEMS_AT_ONCE = 2**13  # of the components, in float64
SEARCH_STEPS = 6
SEARCH_ROWS = 200_000  # at least
WEIGHTS = np.log1p(np.arange(256.0))


class Claim(NamedTuple):
    """What a night has published, for this process's items."""

    night: int
    components: np.ndarray  # (items, k)
    mean: np.ndarray
    variances: np.ndarray
    total_variance: float
    rows: int
    entries: int
    row_bound: float = np.inf
    limits: dict[str, float] | None = None  # of a private job, as by `private_limits`


class Run(NamedTuple):
    """Some users' entries over all days, by item."""

    users: int
    starts: np.ndarray  # of each item's entries
    entries: np.ndarray  # the user << 16 | the day << 8 | the count


class Window(NamedTuple):
    """Some users' rows as one night sees them."""

    weights: np.ndarray  # of an entry, by its lower half
    factors: np.ndarray  # a column, which brings each row within the bound
    tally: np.ndarray  # the rows' sum of squares, and their entries


class Product(NamedTuple):
    """The first two are over this process's items, and the scores are those of its rows."""

    image: np.ndarray  # the covariance times the directions
    mean: np.ndarray
    scores: np.ndarray


class Rows:
    """All sites' rows. Directions are columns, over this process's items."""

    def __init__(self, workload, peers, threads):
        self.peers, self.count = peers, workload.recipe.rows
        self.bounds = {}  # of each night's rows
        self._workload, self._threads, self._columns = workload, threads, workload.recipe.columns
        share = workload.recipe.rows / (peers.count * threads * 4)
        self._runs = workload.runs(
            int(max(1, min(RUN_ENTRIES / workload.recipe.row_length, RUN_ROWS, share)))
        )
        self._taken = []  # the runs that this process had in the last products

    def inner(self, a, b):
        terms = (a[span].T.astype(float) @ b[span] for span in _pieces(len(a)))
        return self.peers.sum(sum(terms, np.zeros((a.shape[1], b.shape[1]))))

    def products(self, directions, every=1):
        """A `Product` for each night's panel, from every so many runs."""
        panels = {night: self._panel(own) for night, own in directions.items()}
        sums = {night: _zeros(self._columns) for night in panels}
        totals = {night: np.zeros(self._columns) for night in panels}
        scores = {night: [_zeros(0, np.float64)] for night in panels}
        edges = np.linspace(0, self._columns, self._threads + 1).astype(int)

        def forward(run):
            windows = {night: self._window(run, night) for night in panels}
            return run, {n: (own, _scores(run, own, panels[n])) for n, own in windows.items()}

        def backward(scored, items):
            for run, by_night in scored:
                for night, ((weights, factors, _), z) in by_night.items():
                    own = (z * factors).astype(np.float32), factors.ravel(), sums[night]
                    _add_loadings(*run[1:], weights, *items, *own, totals[night])

        runs, self._taken = self.peers.dealt(self._runs[::every]), []
        with ThreadPoolExecutor(self._threads) as pool:
            while turn := list(islice(runs, self._threads)):
                self._taken += turn
                scored = list(pool.map(lambda run: forward(self._made(run)), turn))
                list(pool.map(partial(backward, scored), pairwise(edges)))
                for night, own in scores.items():
                    own += [by_night[night][1] for _, by_night in scored]
                scored.clear()
        panels.clear()
        found = {}
        for night in directions:
            z = np.vstack(scores[night])
            rows, along = self.peers.sum(len(z)), self.peers.sum(z.sum(axis=0))
            mean = self.peers.own_part_of_sum(totals.pop(night)) / rows
            scatter = self.peers.own_part_of_sum(sums.pop(night))
            found[night] = Product((scatter - np.outer(mean, along)) / (rows - 1), mean, z)
        return found

    def scores(self, shared, directions):
        """For each night: the scores on the `shared` panel and its own, and all rows' tally.

        They are those of the same rows as in the last products.
        """
        shared = self._panel(shared)
        panels = {night: self._panel(own) for night, own in directions.items()}

        def of_run(run):
            run, found = self._made(run), {}
            for night, own in panels.items():
                window = self._window(run, night)
                z = np.hstack([_scores(run, window, panel) for panel in (shared, own)])
                found[night] = z, window.tally
            return found

        with ThreadPoolExecutor(self._threads) as pool:
            found = [dict.fromkeys(panels, (np.empty((0, 2 * PANEL)), np.zeros(2)))]
            found += pool.map(of_run, self._taken)
        by_night = {night: zip(*(each[night] for each in found), strict=True) for night in panels}
        return {n: (np.vstack(z), self.peers.sum(sum(own))) for n, (z, own) in by_night.items()}

    def _made(self, run):
        rows, days, counts = self._workload.dated(run[0], users := range(*run[1:]))
        return Run(len(users), *_by_item(rows.indptr, rows.indices, days, counts, self._columns))

    def _window(self, run, night):
        weights = np.zeros((256, 256))
        weights[night : self._workload.new_day(night) + 1] = WEIGHTS
        squares, entries = _sizes(run.entries, weights.ravel(), run.users)
        factors = 1 / (np.sqrt(squares) / self.bounds[night]).clip(1)
        tally = np.array([squares @ np.square(factors), entries])
        return Window(weights.ravel(), factors[:, None], tally)

    def _panel(self, own_part):
        return self.peers.gather(own_part, _zeros(self._columns))


def _scores(run, window, panel):
    scores = _zeros(run.users, np.float64)
    _add_scores(*run[1:], window.weights, panel, scores)
    return scores * window.factors


def _pieces(items):
    return (slice(first, first + ITEMS_AT_ONCE) for first in range(0, items, ITEMS_AT_ONCE))


def check(rows, claims, seed):
    """A `Finding` for each claim."""
    assert len(claims) * FOUND <= PANEL, "too many nights at once"
    k, rows.bounds = len(claims[0].variances), {each.night: each.row_bound for each in claims}
    sample = np.isin(np.arange(k), np.linspace(0, k - 1, PANEL).round())
    found = _search(rows, claims, np.random.default_rng([seed, rows.peers.own]))
    products = rows.products({each.night: each.components[:, sample] for each in claims})
    steps = {
        night: _orthonormal(rows, products[night].image, components, own)
        for (night, components, *_), own in zip(claims, found, strict=True)
    }
    scored, findings = rows.scores(_side_by_side(found), steps), []
    for place, claim in enumerate(claims):
        (z, tally), product = scored[claim.night], products[claim.night]
        basis = np.c_[claim.components[:, sample], found[place], steps[claim.night]]
        z = np.c_[product.scores, z[:, place * FOUND :][:, :FOUND], z[:, PANEL:]]
        findings.append(_judge(rows, claim, sample, product, basis, z, tally))
    return findings


def _search(rows, claims, rng):
    """Block Lanczos outside each night's components. Returns their strongest directions.

    It takes the first night's rows for all of them.
    """
    every, night = max(1, rows.count // SEARCH_ROWS), claims[0].night
    latest = [rng.standard_normal((len(claim.mean), FOUND)) for claim in claims]
    blocks, images = [[] for _ in claims], []
    for _ in range(SEARCH_STEPS):
        for claim, own, block in zip(claims, blocks, latest, strict=True):
            own.append(_orthonormal(rows, block, claim.components, *own))
        image = rows.products({night: _side_by_side([own[-1] for own in blocks])}, every)[night][0]
        images.append(latest := np.hsplit(image, PANEL // FOUND)[: len(claims)])
    found = []
    for claim, own, *own_images in zip(claims, blocks, *images, strict=True):
        vectors = np.linalg.eigh(rows.inner(basis := np.hstack(own), np.hstack(own_images)))[1]
        found.append(_orthonormal(rows, basis @ vectors[:, -FOUND:], claim.components))
    return found


def _side_by_side(blocks):
    return np.pad(np.hstack(blocks), [(0, 0), (0, PANEL - FOUND * len(blocks))])


def _orthonormal(rows, block, *barred):
    """Rounded to float32, which is how it will be multiplied."""
    block = block.astype(float)
    for _ in range(2):  # since the first leaves its rounding errors
        for known in barred:
            along = rows.inner(known, block)
            for span in _pieces(len(block)):
                block[span] -= known[span] @ along
        squares, axes = np.linalg.eigh(rows.inner(block, block))
        block = block @ (axes / np.sqrt(squares))
    return block.astype(np.float32)


def _judge(rows, claim, sample, product, basis, z, tally):
    """`basis` has the sampled components, what the search found, and the residuals."""
    stated, mean, z = claim.variances, product.mean, z - rows.peers.sum(z.sum(axis=0)) / rows.count
    assert rows.peers.sum(len(z)) == rows.count
    within, searched = rows.inner(z, z) / (rows.count - 1), PANEL + FOUND
    along = within.diagonal()[:PANEL]
    residuals = product.image - basis[:, :PANEL] * along
    mix = np.linalg.inv(np.linalg.cholesky(rows.inner(basis, basis)))
    small = mix @ within @ mix.T
    values, vectors = (each[..., ::-1] for each in np.linalg.eigh(small))
    before = np.linalg.eigvalsh(small[:searched, :searched])[::-1][:PANEL]
    ritz = small.diagonal()[:PANEL].sum(), values, vectors[:PANEL], before
    figures = ritz_figures(stated, np.ones(len(stated), bool), sample, along, *ritz)

    squares, entries = tally
    total = (squares - rows.count * rows.peers.sum(mean @ mean)) / (rows.count - 1)
    gram = rows.inner(claim.components, claim.components)
    off, shown = np.abs(claim.mean - mean), claim.mean != 0
    figures |= {
        "residual": (np.sqrt(rows.inner(residuals, residuals).diagonal()) / along).max(),
        "orthogonality": np.abs(gram - np.eye(len(gram))).max(),
        "total_variance": abs(claim.total_variance / total - 1),
        "strongest_found": within.diagonal()[PANEL:searched].max() / stated[-1],
    }
    if limits := claim.limits:
        square, count = rows.peers.sum([np.square(off[shown]).sum(), shown.sum()])
        figures["mean"] = np.sqrt(square / max(count, 1))
    else:
        figures["means_off"] = rows.peers.sum((off > MAX_MEAN_ERROR * np.abs(mean)).sum())
        figures["rows_off"] = abs(claim.rows - rows.count)
        figures["entries_off"] = abs(claim.entries - entries)
        limits = {name: limit for name, limit in OPEN_LIMITS.items() if name in figures}
        limits |= {name: 0 for name in figures if name.endswith("_off")}
    return Finding({name: float(figure) for name, figure in figures.items()}, limits)


def _zeros(items, dtype=np.float32):
    panel = aligned(items * PANEL, dtype).reshape(items, PANEL)
    panel.fill(0)
    return panel


@numba.njit(nogil=True, cache=True)
def _by_item(indptr, indices, days, counts, columns):
    """A counting sort, one slab at a time."""
    starts, entries = np.zeros(columns + 1, np.uint32), np.empty(len(indices), np.uint32)
    places, ends = indptr[:-1].astype(np.uint64), indptr[1:].astype(np.uint64)
    stops, one = places.copy(), np.uint64(1)
    for first in range(0, columns, SLAB):
        sizes, stop = np.zeros(SLAB, np.uint32), min(first + SLAB, columns)
        for row in range(len(places)):
            at, coming = places[row], np.int64(places[min(row + 2, len(places) - 1)])
            for ahead in range(0, 96, 16):
                prefetch_to_l2(indices, coming + ahead)
                prefetch_to_l2(days, coming + ahead)
                prefetch_to_l2(counts, coming + ahead)
            while at < ends[row] and indices[at] < stop:
                sizes[np.uint64(indices[at] - first)] += 1
                at += one
            stops[row] = at
        for item in range(first, stop):
            starts[item + 1] = starts[item] + sizes[item - first]
            sizes[item - first] = starts[item]
        for row in range(len(places)):
            for at in range(places[row], stops[row]):
                item = np.uint64(indices[at] - first)
                entries[sizes[item]] = row << 16 | np.int64(days[at]) << 8 | counts[at]
                sizes[item] += 1
        places[:] = stops
    return starts, entries


@numba.njit(nogil=True, cache=True)
def _sizes(entries, weights, users):
    """Each user's sum of squares, and the number of entries that have a weight."""
    squares, count = np.zeros(users), 0
    for entry in entries:
        weight = weights[np.uint16(entry)]
        squares[entry >> 16] += weight * weight
        count += weight > 0
    return squares, count


@numba.njit(nogil=True, cache=True)
def _add_scores(starts, entries, weights, panel, scores):
    for item in range(len(panel)):
        line = converted(load_lanes(panel, item * PANEL, PANEL), scores)
        for at in range(starts[item], starts[item + 1]):
            weight, user = weights[np.uint16(entries[at])], np.int64(entries[at] >> 16) * PANEL
            store(scores, user, multiply_add(weight, line, load_lanes(scores, user, PANEL)))


@numba.njit(nogil=True, cache=True)
def _add_loadings(starts, entries, weights, low, high, scores, factors, sums, totals):
    """For the items from `low` to `high`."""
    for item in range(low, high):
        line, total = load_lanes(sums, item * PANEL, PANEL), 0.0
        for at in range(starts[item], starts[item + 1]):
            weight, user = weights[np.uint16(entries[at])], np.int64(entries[at] >> 16) * PANEL
            line = multiply_add(np.float32(weight), load_lanes(scores, user, PANEL), line)
            total += weight * factors[entries[at] >> 16]
        store(sums, item * PANEL, line)
        totals[item] += total
