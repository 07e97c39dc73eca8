"""Predicts a job's rounds and inter-site bytes. journal/job-planning.md has the errors."""

from dataclasses import replace
from typing import NamedTuple

import numpy as np
from msgspec import Struct, structs

from farspan.algorithm.layout import Layout, Slope
from farspan.algorithm.privacy.sample import thinning
from farspan.arrays import Array
from farspan.runtime.popularity import Popularity
from farspan.specs import LONG_ROW, SolverSettings
from farspan.versions.api import Manifest

_USUAL_PICKS, _USUAL_ROW = 100, 100  # entries in a column and in a row, where no rows were seen
_FLAT_EVENNESS = 0.9  # of the items, from which the spectrum is taken to be flat
_CALLS_BYTES = 30_000  # for each other site
_MASKED_BYTES, _MOST_MASKED = 3, 48  # per value, up and down; and passes

# Of an open job. Bits are for each value and exchange, up and down.
_EXACT_BITS = {"float32": 64.0, "textbook": 128.0}
_TEXTBOOK_ROUNDS = 30
# With a usual spectrum, and with a flat one. By `Layout.small`: a large job's rounds are coarser.
_COLD_ROUNDS = {True: (3.3, 6.0), False: (4.4, 7.0)}
_WARM_ROUNDS = 1.8, 3.3  # of any size; the last steps only some directions
_FAINT = 0.01  # of the mean square, below which an item takes no bits
_CODED_BITS = {True: 1.95, False: 1.25}  # for each bit above that, by `Layout.small`

# Of a secure job.
_SECURE_ROUNDS, _SECURE_STEPPED = (4, 3), (1.0, 0.3)  # and the directions in each: cold and warm
_SECURE_BITS = {"fast": 10, "float32": 56, "textbook": 160}  # beside those for the items' number
_SECURE_ITEM_BYTES, _SECURE_PAIR_BYTES, _RANGE_BYTES = 20, 30, 3000

# Of a private job. Its loudness is the noise at a sigma of 1, over what the components hold.
_PRIVATE_ROUNDS = (-6, -4.5, -3, -2), (5, 10, 12, 13)  # its logarithms, and a cold job's
PRIVATE_SCOUTS = 12, 5  # in each round's pass: without a search, and with one
_LARGE_ROUNDS, _SAMPLED_ROUNDS = 8, 4  # at most: of a large job, and after a sample
SEARCHED = 128  # random directions: after a sample, and before a night's first two rounds
_SAMPLED_PASSES = 1.1  # worth of bytes: the sample's, and what the first full pass has over others
_LEAST_HELD = 0.1  # by the components, of the variance of long rows
# For a value, up and down, and for each doubling of an item's entries: by `Layout.small`.
_MASKED_BITS = {True: (6.5, 0.8), False: (4, 0.5)}
_NOISED_BITS = 7
_LEAST_PICKS = 20, 0.08  # that an item of a large job needs to cross; and for each direction
_ITEM_BYTES, _PASS_BYTES = 5.5, 4000  # of the moments; and of a round's histograms, for each site
_PAIRS = 14, 5  # in a round's Gram matrices, over the square of its pass's width: cold and warm
_LARGE_PAIRS, _SEARCH_PAIRS = 7, 1.5  # the same in a large cold job, and in a search
_PAIR_BYTES = 0.5, 1  # for each site, which sends them to all: without masks, and with them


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
    slope: Slope = Slope.STEEP  # of an open job's spectrum
    secure: bool = False


class _Work(NamedTuple):
    rounds: float
    site_bytes: float  # for each other site
    crossing: float = 1.0
    slope: Slope = Slope.STEEP


def estimate(
    columns: int,
    k: int,
    sites: int,
    settings: SolverSettings,
    warm: bool = False,
    data: Data | None = None,
    secure: bool = False,
) -> Estimate:
    """All links' bytes, without retries. A flat spectrum can double them, unforeseen."""
    entries = _USUAL_PICKS * columns
    data = data or Data(entries / _USUAL_ROW, entries, Popularity.equal(columns))
    if private := data.private_sites > 0:
        work = _private(
            Layout(columns, k, settings), sites, warm, data._replace(masked=data.masked or secure)
        )
    elif secure:
        work = _secure(Layout(columns, k, settings, k * warm), sites, data)
    else:
        work = _open(Layout(columns, k, settings, k * warm), sites, data)
    sent = int((sites - 1) * (work.site_bytes + _CALLS_BYTES))
    return Estimate(
        sent, round(work.rounds), warm, private, float(work.crossing), work.slope, secure
    )


def _open(layout: Layout, sites: int, data: Data) -> _Work:
    items, picks = data.popularity.picked(data.entries)
    if flat := _evenness(items, picks) > _FLAT_EVENNESS:
        layout = replace(layout, spectrum=Slope.GENTLE)
    settings, width, warm = layout.settings, min(layout.columns, layout.width), layout.inherited
    rounds = (_WARM_ROUNDS if warm else _COLD_ROUNDS[layout.small])[flat]
    rounds = _TEXTBOOK_ROUNDS if layout.textbook else rounds
    rounds = rounds if settings.rounds is None else settings.rounds
    if settings.method in _EXACT_BITS:
        bits = layout.columns * _EXACT_BITS[settings.method] * (rounds + 1)
    else:
        bits = _CODED_BITS[layout.small] * _bits_above(items, picks, _FAINT) * max(rounds, 1)
    small = width * width * (24 * rounds + (0 if warm else 0.8 * sites * sites))
    return _Work(rounds, 4 * items.sum() + width * bits / 8 + small, slope=layout.spectrum)


def _secure(layout: Layout, sites: int, data: Data) -> _Work:
    """A masked value takes the bits of its column's length over its step."""
    layout = replace(layout, spectrum=Slope.GENTLE)
    used = data.popularity.picked(data.entries)[0].sum()
    settings, width, warm = layout.settings, min(layout.columns, layout.width), layout.inherited > 0
    rounds = usual_rounds(settings, warm, False, True)
    bits = _SECURE_BITS[settings.method] + np.log2(max(used, 1) * sites) / 2 * (not layout.textbook)
    stepped = width * rounds * _SECURE_STEPPED[warm]
    small = _SECURE_ITEM_BYTES * layout.columns + _RANGE_BYTES * sites * (rounds + 5)
    sent = small + stepped * (used * bits / 8 + _SECURE_PAIR_BYTES * width)
    return _Work(rounds, sent, slope=layout.spectrum)


def _evenness(items: Array, picks: Array) -> float:
    """1 if all items are alike, which tends to flatten the spectrum. About 0.55 for Zipf's law."""
    return float((items @ np.sqrt(picks)) ** 2 / (items.sum() * (items @ picks)))


def _bits_above(items: Array, squares: Array, share: float) -> float:
    """What a code takes whose errors are that share of all squares, spread as evenly as it can."""
    levels = np.geomspace(share * squares.min(), squares.max(), 200)
    errors = np.minimum(squares, levels[:, None]) @ items
    level = np.interp(share * (items @ squares), errors, levels)
    return float(items @ np.log2(1 + squares / level)) / 2


def _private(layout: Layout, sites: int, warm: bool, data: Data) -> _Work:
    """It follows the choices of `algorithm/privacy`, with picks in place of the items' masses."""
    width, rows = min(layout.columns, layout.m), max(data.rows, 1)
    items, picks = data.popularity.picked(data.entries)
    order = np.argsort(-picks, kind="stable")
    leading = np.diff(np.cumsum(items[order]).clip(max=width), prepend=0) @ picks[order]
    held = max(float(leading), _LEAST_HELD * data.entries * (data.entries > LONG_ROW * rows))
    loudness = 5 * width * width * items.sum() / (rows * held)
    rounds = passes = 1.0 if warm else float(np.interp(np.log10(loudness), *_PRIVATE_ROUNDS))
    sampled = not warm and thinning(layout, rows, data.entries) > 1
    searches = warm or sampled
    if (fixed := layout.settings.rounds) is not None:
        rounds, passes = fixed, fixed + 2 - searches
    elif sampled or not layout.small:
        rounds = passes = min(rounds, _SAMPLED_ROUNDS if sampled else _LARGE_ROUNDS)
    passes += _SAMPLED_PASSES * sampled
    passed = min(layout.columns, width + PRIVATE_SCOUTS[searches])

    items, picks = data.popularity.items, data.popularity.shares * data.entries  # unused ones too
    if not layout.small:
        items = items * (picks >= max(_LEAST_PICKS[0], _LEAST_PICKS[1] * width))
    bits = _NOISED_BITS * items.sum()
    if masked := data.masked or data.private_sites > 2:
        least, doubling = _MASKED_BITS[layout.small]
        bits = items @ (least + doubling * np.log2(picks + 8))
    pairs = passes * (_PAIRS[warm] if warm or layout.small else _LARGE_PAIRS) * passed * passed
    pairs += searches * _SEARCH_PAIRS * min(layout.columns, SEARCHED) ** 2
    small = sites * (passes * _PASS_BYTES + _PAIR_BYTES[masked] * pairs)
    sent = _ITEM_BYTES * layout.columns + passes * passed * bits / 8 + small
    return _Work(rounds, sent, min(items.sum() / layout.columns, 1))


def usual_rounds(settings: SolverSettings, warm: bool, private: bool, secure: bool = False) -> int:
    """For a job's progress."""
    if settings.rounds is not None:
        return settings.rounds
    if private:
        return 1 if warm else 11
    if settings.method == "textbook":
        return _TEXTBOOK_ROUNDS
    return _SECURE_ROUNDS[warm] if secure else 2 if warm else 4


def last_like(kept: list[Manifest], settings: SolverSettings, warm: bool) -> Manifest | None:
    """The newest of a model's versions that a job like this one made."""
    alike = (old for old in kept if old.warm == warm and are_alike(old.settings, settings))
    return max(alike, key=lambda old: old.version, default=None)


def are_alike(*settings: SolverSettings) -> bool:
    """Whether they ask for the same work."""
    return len({structs.replace(each, seed=0, max_privacy_cost=None) for each in settings}) == 1


def most_masked_bytes(columns: int, k: int, sites: int, settings: SolverSettings) -> int:
    """What a private job may come to if its noise is dear, which no site knows beforehand."""
    width = min(columns, Layout(columns, k, settings).width)
    round_bytes = width * (
        columns * _MASKED_BYTES + width * _PAIRS[False] * _PAIR_BYTES[True] * sites
    )
    return (sites - 1) * round_bytes * (_MOST_MASKED + (settings.rounds or 0))
