"""Marks guesses against the real rows."""

from typing import NamedTuple

import numpy as np
from scipy.stats import hypergeom

from tests.leak.search import CHUNK, as_matrix

PURITY = 0.9  # of a guess, for it to count as part of one row
NEAR = 0.75  # and for it to be a near miss, of which there are enough to show a trend
SHORT = 5  # a guess of fewer items is often somebody's row by chance
UNLIKELY = 1e-3  # a p-value, under which more short rows came back than chance explains


class Marks(NamedTuple):
    """Counts of rows. A guess is *solo* if no other row has half of it, and else *shared*."""

    solo_whole: int = 0
    solo_half: int = 0  # over half of the row; this includes the whole ones
    shared_whole: int = 0
    shared_half: int = 0
    short: tuple = ()  # the numbers of whole rows of 2 to 4 items, which no other row has all of
    solo_near: int = 0  # that have most of a solo guess, however little of the row that is
    fragment: tuple[int, int] = (0, 0)  # the most items of a row in a solo guess, and its length
    rebuilt: tuple = ()  # the first few solo rows, each with its length and its items found

    def __str__(self):
        counts = self._replace(short=len(self.short))[:6]
        return (
            "solo {} whole, {} over half; shared {} whole, {} over half; {} short; {} near; "
            "largest fragment {} of {}".format(*counts, *self.fragment)
        )


def mark(guesses, rows, *groups):
    """The `Marks` of each group, which is a mask over all `rows`."""
    rows = (rows != 0).astype(np.float32)
    lengths, by_item = np.diff(rows.indptr), rows.T.tocsr()
    guesses = [items for items in guesses if 2 <= len(items) <= rows.shape[1] / 2]
    hits = [np.zeros((5, 0), int)]
    for first in range(0, len(guesses), CHUNK):
        chunk = as_matrix(guesses[first : first + CHUNK], rows.shape[1])
        shared = (chunk @ by_item).tocoo()
        guess, row, count = shared.row, shared.col, shared.data.astype(int)
        size = np.diff(chunk.indptr)[guess]
        halves = np.bincount(guess[2 * count > size], minlength=CHUNK)[guess]
        holders = np.bincount(guess[count >= PURITY * size], minlength=CHUNK)[guess]
        hits.append(np.array([row, count, size, halves, holders])[:, count >= NEAR * size])
    row, count, size, halves, holders = np.hstack(hits)
    whole, half = (count == size) & (count == lengths[row]), 2 * count > lengths[row]
    pure, near = count >= PURITY * size, (count >= SHORT) & (halves == 1)
    solo, shared = pure & near, pure & (count >= SHORT) & (halves > 1)
    short = pure & (count < SHORT) & (holders == 1)
    kinds = solo & whole, solo & half, shared & whole, shared & half, short & whole, near

    def of(group):
        own = group[row]
        fragments = zip(count[own & solo].tolist(), lengths[row[own & solo]].tolist(), strict=True)
        on = own & solo & half
        found = dict(sorted(zip(row[on].tolist(), count[on].tolist(), strict=True)))
        rebuilt = tuple((r, int(lengths[r]), items) for r, items in found.items())[:8]
        *long, short, near = (np.unique(row[own & kind]).tolist() for kind in kinds)
        fragment = max(fragments, default=(0, 0))
        return Marks(*map(len, long), tuple(short), len(near), fragment, rebuilt)

    return [of(group) for group in groups]


def is_short(rows):
    lengths = (rows != 0).sum(axis=1)
    return (lengths >= 2) & (lengths < SHORT)


class ShortRows(NamedTuple):
    """Of the short rows that were sought, and of those held out: how many came back, and of all."""

    sought: tuple[int, int]
    held: tuple[int, int]
    p_value: float  # of so many sought ones, if taking part makes no difference


def against_chance(guessed, rows, sought, held):
    """Fisher's test of the `guessed` short rows. A coin must have parted `held` from `sought`.

    A row counts once, since one of popular items is guessed in draw after draw, in or out.
    """
    guessed, short = np.isin(np.arange(len(sought)), guessed), is_short(rows)
    (own, owns), (other, others) = (
        (int((guessed & group).sum()), int((short & group).sum())) for group in (sought, held)
    )
    p_value = hypergeom.sf(own - 1, owns + others, owns, own + other) if own else 1
    return ShortRows((own, owns), (other, others), float(p_value))
