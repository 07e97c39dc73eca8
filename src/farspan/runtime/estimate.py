"""Predicts a job's rounds and inter-site bytes. journal/job-planning.md has the errors."""

from typing import NamedTuple

import numpy as np
from msgspec import Struct

from farspan.algorithm.layout import Layout
from farspan.arrays import Array
from farspan.runtime.popularity import Popularity
from farspan.specs import LONG_ROW, SolverSettings

_USUAL_PICKS, _USUAL_ROW = 100, 100  # entries in a column and in a row, where no rows were seen
_CALLS_BYTES = 30_000  # for each other site
_MASKED_BYTES, _MOST_MASKED = 3, 32  # per value, up and down; and passes

# Of an open job. Bits are for each value and exchange, up and down.
_EXACT_BITS = {"float32": 64.0, "textbook": 128.0}
_TEXTBOOK_ROUNDS = 30
_COLD_ROUNDS = (0.7, 1.0), (3.2, 5.0)  # some evennesses, and the rounds at each
_WARM_ROUNDS = 1.65  # the second steps only some directions
_FAINT = 0.01  # of the mean square, below which an item takes no bits
_CODED_BITS = {True: 1.95, False: 1.25}  # for each bit above that, by `Layout.small`

# Of a private job. Its loudness is the noise at a sigma of 1, over what the components hold.
_CLEAR, _AUDIBLE, _LOUD = 1.6e-4, 0.005, 0.05  # a search needs no masks, is made, or cannot help
_PRIVATE_ROUNDS, _LOUD_ROUNDS = ((0.55, 0.68, 1.0), (1.7, 4.5, 8.0)), 6.4
_DEAR, _DEAR_ROUNDS = (0.01, 0.2), 7  # a small job then spends most of its allowance
_LEAST_HELD = 0.1  # by the components, of the variance of long rows
_QUIET = 0.008  # a row's entries over a component's, below which nights take turns
_SEARCHES, _SEARCHED, _TURNS = 2, 28, 4  # a night's narrow passes, their directions, and turns
_OPENING = 2, 1  # passes before its rounds, cold and warm
_BULKY = 2**26  # values in a product
_CHEAP, _BULKY_CHEAP = 1e-5, (0.03, 0.002)  # loudnesses that need no masks; cold and warm
_MASK_BITS = 2.7, 0.8  # and for each doubling of an item's entries
_NOISED_BITS, _ANSWER_BITS = 0.8, (1.8, 0.9)
_LEAST_PICKS = 0.15  # for each direction and each site's noise, that an item needs to cross
# Where losing rare items is cheap, noise is raised.
_DROWNED, _CROWDED, _CROWDED_NOISE = 2, 2.5e-5, 4
_COUNTS_BLUR = 45, 470  # for one site: fewer picks are lost in the noise of the moments
_WORTH_SELECTING = 0.8  # of the items


class Data(NamedTuple):
    """What is known of all sites' rows before a job."""

    rows: float
    entries: float
    popularity: Popularity
    private_sites: int = 0
    masked: bool = False  # by policy


class Estimate(Struct, frozen=True):
    """What a typical job of this shape takes."""

    bytes: int
    rounds: int
    warm: bool = False
    private: bool = False
    crossing: float = 1.0  # the share of the items that its passes cover
    refined: float = 1.0  # and of the directions, in a night's first pass


class _Work(NamedTuple):
    rounds: float
    site_bytes: float  # for each other site
    crossing: float = 1.0
    refined: float = 1.0


def estimate(
    columns: int,
    k: int,
    sites: int,
    settings: SolverSettings,
    warm: bool = False,
    data: Data | None = None,
) -> Estimate:
    """All links' bytes, without retries. A flat spectrum can double them, unforeseen."""
    entries = _USUAL_PICKS * columns
    data = data or Data(entries / _USUAL_ROW, entries, Popularity.equal(columns))
    if private := data.private_sites > 0:
        work = _private(Layout(columns, k, settings), warm, data)
    else:
        work = _open(Layout(columns, k, settings, k * warm), sites, data)
    sent = int((sites - 1) * (work.site_bytes + _CALLS_BYTES))
    return Estimate(sent, round(work.rounds), warm, private, float(work.crossing), work.refined)


def _open(layout: Layout, sites: int, data: Data) -> _Work:
    settings, width, warm = layout.settings, min(layout.columns, layout.width), layout.inherited
    items, picks = data.popularity.picked(data.entries)
    rounds = _WARM_ROUNDS if warm else float(np.interp(_evenness(items, picks), *_COLD_ROUNDS))
    rounds = _TEXTBOOK_ROUNDS if layout.textbook else rounds
    rounds = rounds if settings.rounds is None else settings.rounds
    if settings.method in _EXACT_BITS:
        bits = layout.columns * _EXACT_BITS[settings.method] * (rounds + 1)
    else:
        bits = _CODED_BITS[layout.small] * _bits_above(items, picks, _FAINT) * max(rounds, 1)
    small = width * width * (24 * rounds + (0 if warm else 0.8 * sites * sites))
    return _Work(rounds, 4 * items.sum() + width * bits / 8 + small)


def _evenness(items: Array, picks: Array) -> float:
    """1 if all items are alike, which tends to flatten the spectrum. About 0.55 for Zipf's law."""
    return float((items @ np.sqrt(picks)) ** 2 / (items.sum() * (items @ picks)))


def _bits_above(items: Array, squares: Array, share: float) -> float:
    """What a code takes whose errors are that share of all squares, spread as evenly as it can."""
    levels = np.geomspace(share * squares.min(), squares.max(), 200)
    errors = np.minimum(squares, levels[:, None]) @ items
    level = np.interp(share * (items @ squares), errors, levels)
    return float(items @ np.log2(1 + squares / level)) / 2


def _private(layout: Layout, warm: bool, data: Data) -> _Work:
    """It follows the choices of `algorithm/privacy`, with picks in place of the items' spreads."""
    width, rows = min(layout.columns, layout.width), max(data.rows, 1)
    items, picks = data.popularity.picked(data.entries)
    order = np.argsort(-picks)
    leading = np.diff(np.cumsum(items[order]).clip(max=width), prepend=0) @ picks[order]
    held = max(float(leading), _LEAST_HELD * data.entries * (data.entries > LONG_ROW * rows))
    loudness = 5 * width * width * items.sum() / (rows * held)
    opening, searched, refined = _OPENING[warm], searched_share(layout), 1.0
    if layout.settings.rounds is not None:
        rounds: float = layout.settings.rounds
        searched = 1
    elif warm:
        rounds = _SEARCHES * (loudness * searched < _AUDIBLE)
        if rounds and not layout.small and data.entries / rows < _QUIET * held / width:
            refined = searched + (1 - searched) / _TURNS
    elif layout.small and _DEAR[0] < loudness < _DEAR[1]:
        rounds = _DEAR_ROUNDS
    else:
        converging = float(np.interp(_evenness(items, picks), *_PRIVATE_ROUNDS))
        rounds = _LOUD_ROUNDS if loudness > _LOUD else converging

    items, picks = data.popularity.items, data.popularity.shares * data.entries  # unused ones too
    bulky = layout.columns * width > _BULKY and not data.masked
    least = _LEAST_PICKS * width * (data.private_sites if bulky else 1)
    if np.minimum(picks, _DROWNED * least) @ items < _CROWDED * rows * leading / width:
        least *= _CROWDED_NOISE
    telling = least > _COUNTS_BLUR[warm] * np.sqrt(data.private_sites) or (warm and bulky)
    if telling and items @ (picks >= least) < _WORTH_SELECTING * layout.columns:
        items = items * (picks >= least)
    cheap = _BULKY_CHEAP[warm] if items.sum() * width > _BULKY else _CHEAP
    masked = data.masked or (data.private_sites > 2 and loudness > cheap)
    coded = items.sum() * (_NOISED_BITS + _ANSWER_BITS[warm])
    masks = items @ (_MASK_BITS[0] + _MASK_BITS[1] * np.log2(picks + 8) + _ANSWER_BITS[warm])
    first = masks if masked else coded
    clear = warm and loudness * searched < _CLEAR and not (layout.small or data.masked)
    further = coded if clear else first
    passes = np.array([opening * refined, rounds * (searched if warm else 1)])
    sent = 5.5 * layout.columns + width * passes @ (np.array([first, further]) / 8 + 20 * width)
    return _Work(rounds, sent, min(items.sum() / layout.columns, 1), refined)


def searched_share(layout: Layout) -> float:
    """Of the directions, those that a private night's further rounds refine."""
    return min(_SEARCHED, layout.width - layout.k + 2, layout.width) / layout.width


def usual_rounds(settings: SolverSettings, warm: bool, private: bool) -> int:
    """For a job's progress."""
    if settings.rounds is not None:
        return settings.rounds
    if private:
        return 2 if warm else 5
    return _TEXTBOOK_ROUNDS if settings.method == "textbook" else 2 if warm else 4


def most_masked_bytes(columns: int, k: int, sites: int, settings: SolverSettings) -> int:
    """What a private job may come to if its noise is dear, which no site knows beforehand."""
    width = min(columns, Layout(columns, k, settings).width)
    return (sites - 1) * columns * width * _MASKED_BYTES * (_MOST_MASKED + (settings.rounds or 0))
