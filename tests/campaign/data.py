"""The campaign's rows, and what a site must hold after any series of batches.

Values are small integers, so sums are exact. Column s is non-zero in every row of the s-th site
and in no other, so a version's mean tells whether that site took part.

An erased key stays out. So that a long campaign keeps its rows, each batch brings new users,
called guests, and erasures take only those. Every guest is in a later batch too.
"""

from collections.abc import Sequence
from functools import cache
from typing import NamedTuple

import numpy as np
from scipy import sparse

from farspan.rows.batch import Batch, Op
from farspan.specs import LONG_ROW, MAX_SITES

COLUMNS = 4096
KEYS = 4400  # at each site, beside the guests
FIRST_ROWS = 4000
BATCH_ROWS = 40
GUESTS, STAY = 4, 10  # of each batch; an erasure takes those of so many batches before it
DAY_ROWS = 200
ROW_LENGTH = 50
TASTES = 48
TASTE_WIDTH = 120


class Rows(NamedTuple):
    op: Op
    keys: np.ndarray
    matrix: sparse.csr_array

    def batch(self, site: str) -> Batch:
        keys = [f"{key_prefix(site)}{key}" for key in self.keys]
        return Batch.from_matrix(keys, self.matrix, self.op)


def key_prefix(site: str) -> str:
    return f"person-of-{site}-"


def make_rows(seed: int, site: int, number: int, forged: bool = False) -> Rows:
    """A site's batch. Number 0 is its first load."""
    random = np.random.default_rng([seed, site, number, forged])
    op: Op = random.choice(["replace", "add", "erase"], p=[0.7, 0.2, 0.1]) if number else "replace"
    if op == "erase":
        keys = _guests(number - STAY - forged, number - forged)
        return Rows("erase", keys, sparse.csr_array((len(keys), COLUMNS)))
    regulars = random.choice(KEYS, BATCH_ROWS if number else FIRST_ROWS, replace=False)
    earlier = _guests(number - STAY, number - STAY + 1 if number else 0)
    keys = np.concatenate([regulars, earlier, _guests(number, number + 1)])
    return Rows(str(op), keys, draw(random, site, len(keys)))


def _guests(start: int, stop: int) -> np.ndarray:
    """The keys of those who first come in these batches."""
    return KEYS + np.arange((start + STAY) * GUESTS, (stop + STAY) * GUESTS)


@cache
def make_day(seed: int, site: int, number: int) -> Rows:
    """A batch of the window, whose users are in no other. Nodes keep such long rows' tiles."""
    random = np.random.default_rng([seed, site, number, DAY_ROWS])
    rows = draw(random, site, DAY_ROWS).toarray()
    more = (random.random(rows.shape) < 1.1 * LONG_ROW / COLUMNS) & (rows == 0)
    more[:, :MAX_SITES] = False
    rows[more] = random.integers(1, 4, more.sum())
    return Rows("replace", number * DAY_ROWS + np.arange(DAY_ROWS), sparse.csr_array(rows))


def draw(random: np.random.Generator, site: int, count: int) -> sparse.csr_array:
    tastes = (TASTES * random.random((count, 1)) ** 1.5).astype(int) + site
    liked = tastes * 67 + random.integers(TASTE_WIDTH, size=(count, ROW_LENGTH))
    other = random.integers(COLUMNS, size=liked.shape)
    items = np.where(random.random(liked.shape) < 0.7, liked, other)
    columns = MAX_SITES + items % (COLUMNS - MAX_SITES)
    values = random.integers(1, 4, size=liked.shape)
    columns[:, 0], values[:, 0] = site, 1
    entries = (values.ravel().astype(float), (np.arange(count).repeat(ROW_LENGTH), columns.ravel()))
    return sparse.csr_array(entries, shape=(count, COLUMNS))


class History:
    """One site's batches, in the order in which they took effect."""

    def __init__(self, batches: Sequence[Rows]) -> None:
        self._pieces = sparse.vstack([rows.matrix for rows in batches], format="csr")
        self._keys = np.concatenate([rows.keys for rows in batches])
        self._ops = np.concatenate([np.full(len(rows.keys), rows.op[0]) for rows in batches])
        self._ends = np.cumsum([0, *(len(rows.keys) for rows in batches)])

    def after(self, count: int) -> Rows:
        """The site's rows after its first `count` batches."""
        end = self._ends[count]
        keys, ops, order = self._keys[:end], self._ops[:end], np.arange(end)
        last_reset = np.zeros(self._keys.max() + 1, int)
        np.maximum.at(last_reset, keys[ops == "r"], order[ops == "r"])
        pieces = order[(order >= last_reset[keys]) & ~np.isin(keys, keys[ops == "e"])]
        present, rows = np.unique(keys[pieces], return_inverse=True)
        shape = (len(present), self._pieces.shape[0])
        summing = sparse.csr_array((np.ones(len(pieces)), (rows, pieces)), shape=shape)
        return Rows("replace", present, summing @ self._pieces)
