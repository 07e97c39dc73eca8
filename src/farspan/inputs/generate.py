"""Seeded rows of users and items at any size. Any run of any site's rows can be made on its own.

Each user has two tastes, which differ in how common they are from site to site. A taste likes one
item out of every few, and some of a user's picks follow it while the rest follow popularity. Tastes
weaken gradually, so the spectrum has no gap. A value counts the picks of its item, up to 3,
or is 1. Real values come from dense factors instead, and then picks follow no taste.
Rows come from integer hashing and basic arithmetic, so they are the same on every machine.
"""

import bisect
import math
from collections.abc import Iterator
from dataclasses import dataclass
from functools import lru_cache
from typing import Any, Literal, NamedTuple

import numpy as np
import scipy.sparse as sp

from farspan.errors import BadInput
from farspan.inputs.factors import factor_values
from farspan.kernels.jit import Array, inlined, kernel
from farspan.kernels.scramble import scramble
from farspan.specs import MAX_COLUMNS

PLANTED_ITEMS = 16

_PICKS_PER_SORT = 1 << 15  # stays in cache
_MOST_PICKS = 3
_FLAT_RANKS = 32  # Zipf popularity is 1 / (rank + this)
_STRONGEST_FOCUS, _FOCUS_DECAY = 0.8, 1.5  # the share of picks that follow a taste
_TRIAL_PICKS = 1 << 21  # enough to measure how many picks are repeats


@dataclass(frozen=True)
class Recipe:
    """What to generate.

    With "zipf" popularity, items and row lengths are heavy-tailed, and repeated picks leave rows
    a little shorter than `row_length`. With "equal", rows have about `row_length` entries, and all
    items are about as popular, which makes the loadings dense.

    With "binary" values, rows have `row_length` entries on average under both popularities, at any
    fill. With "real" ones too, and `tastes` is the number of factors.
    """

    rows: int
    columns: int
    row_length: float = 100
    popularity: Literal["zipf", "equal"] = "zipf"
    sites: int = 6
    seed: int = 0
    tastes: int = 400
    planted: int = 0  # strong known directions; see `planted_directions`
    unevenness: float = 3  # the first site's rows over the last site's
    shuffled: bool = True  # else item ids are in order of popularity
    values: Literal["counts", "binary", "real"] = "counts"

    def __post_init__(self) -> None:
        bounds = {
            "rows": (0, 1 << 40),
            "columns": (2, MAX_COLUMNS),
            "row_length": (1, self.columns),
            "sites": (1, 1 << 10),
            "seed": (0, (1 << 63) - 1),
            "tastes": (1, 1 << 20),
            "planted": (0, 0 if self.values == "real" else self.columns // self.planted_items),
            "unevenness": (1, 1 << 20),
        }
        for name, (low, high) in bounds.items():
            if not low <= getattr(self, name) <= high:
                raise BadInput(f"{name} is {getattr(self, name)}, outside {low} to {high}")
        if self.popularity not in ("zipf", "equal"):
            raise BadInput(f"popularity is {self.popularity!r}, not 'zipf' or 'equal'")
        if self.values not in ("counts", "binary", "real"):
            raise BadInput(f"values is {self.values!r}, not 'counts', 'binary' or 'real'")

    @property
    def planted_items(self) -> int:
        """The size of a planted direction. Among long rows, a small one would not stand out."""
        return (
            PLANTED_ITEMS if self.values == "counts" else PLANTED_ITEMS + int(self.row_length / 8)
        )

    def site_rows(self, site: int) -> int:
        """How many of the rows a site has."""
        if not 0 <= site < self.sites:
            raise BadInput(f"site is {site}, outside 0 to {self.sites - 1}")
        shares = np.cumsum(1 / np.linspace(1, self.unevenness, self.sites))
        ends = np.r_[0, np.rint(shares / shares[-1] * self.rows)]
        return int(ends[site + 1] - ends[site])


class _Plan(NamedTuple):
    """A recipe in the form that the compiled loops take."""

    seed: int
    site: int
    sites: int
    columns: int
    tastes: int
    planted: int
    planted_items: int
    item_bits: int
    zipf: bool
    picks: float  # a row's, on average
    group: int  # a taste likes one item out of this many
    shuffle: int  # item = rank * shuffle % columns
    focus: float  # the strongest taste's
    flat_ranks: int
    rank_octaves: float
    taste_octaves: float


def matrix(recipe: Recipe, site: int, start: int = 0, stop: int | None = None) -> sp.csr_array:
    """A site's rows from `start` up to `stop` (by default all), as float32 with sorted indices."""
    plan, count = _plan(recipe, site), recipe.site_rows(site)
    stop = count if stop is None else stop
    if not 0 <= start <= stop <= count:
        raise BadInput(f"rows {start} to {stop} are outside the {count} of site {site}")
    picks = np.empty(stop - start, np.int64)
    _count_picks(plan, start, picks)
    indptr, indices, values = _rows(plan, start, picks, recipe.values == "counts")
    if recipe.values == "real":
        values = factor_values(
            recipe.seed, site, recipe.sites, recipe.tastes, start, indptr, indices
        )
    return sp.csr_array((values, indices, indptr), (len(picks), recipe.columns))


def _rows(plan: _Plan, start: int, picks: Array, counted: bool) -> tuple[Array, Array, Array]:
    """CSR arrays of the rows from `start` on, which make this many picks each."""
    indptr = np.zeros(len(picks) + 1, np.int64)
    most = picks + 2 * plan.planted_items * plan.planted
    # Pages past the entries are never touched, and are given back below.
    indices = np.empty(most.sum(), np.int32)
    values = np.empty(len(indices) * counted, np.float32)
    entries, step = 0, min(1 + int(_PICKS_PER_SORT / plan.picks), 1 << 32 - plan.item_bits)
    for low in range(0, len(picks), step):
        keys = np.empty(most[low : low + step].sum(), np.uint32)
        keys = keys[: _pick(plan, start + low, picks[low : low + step], keys)]
        keys.sort()
        lengths = indptr[low + 1 : low + 1 + step]
        if counted:
            entries += _merge(keys, plan.item_bits, lengths, indices[entries:], values[entries:])
        else:
            entries += _drop_repeats(keys, plan.item_bits, lengths, indices[entries:])
    indices.resize(entries, refcheck=False)
    values.resize(entries * counted, refcheck=False)
    indptr = np.cumsum(indptr, dtype=np.int32 if entries < 2**31 else np.int64)
    return indptr, indices, values if counted else np.ones(entries, np.float32)


def chunks(
    recipe: Recipe, site: int, entries: int = 2_000_000
) -> Iterator[tuple[int, sp.csr_array]]:
    """A site's rows in runs of about `entries` entries, each after the number of its first row."""
    count, step = recipe.site_rows(site), max(1, int(entries / recipe.row_length))
    for start in range(0, count, step):
        yield start, matrix(recipe, site, start, min(count, start + step))


def planted_directions(recipe: Recipe) -> sp.csr_array:
    """The (planted, columns) unit vectors that the leading components must span.

    Each is a set of otherwise rare items that a few percent of all users pick together.
    """
    ranks = recipe.columns - 1 - np.arange(recipe.planted * recipe.planted_items)
    items = ranks * _plan(recipe, 0).shuffle % recipe.columns
    values = np.full(len(items), 1 / math.sqrt(recipe.planted_items))
    indptr = np.arange(recipe.planted + 1) * recipe.planted_items
    return sp.csr_array((values, items, indptr), (recipe.planted, recipe.columns))


def _plan(recipe: Recipe, site: int) -> _Plan:
    plan = _first_plan(recipe, site)
    return plan if recipe.values == "counts" else plan._replace(picks=_picks_for_length(recipe))


def _first_plan(recipe: Recipe, site: int) -> _Plan:
    columns, zipf = recipe.columns, recipe.popularity == "zipf"
    fill = recipe.row_length / columns
    group = max(2, min(_FLAT_RANKS if zipf else recipe.tastes // 2, int(1 / (4 * fill))))
    # Extra picks make up for the repeats among all picks, and among those that follow a taste.
    repeats = 0 if zipf else fill / 2 + fill * group * _STRONGEST_FOCUS**2 / (4 + 4 * _FOCUS_DECAY)
    shuffle = int(columns * 0.618) | 1 if recipe.shuffled else 1
    while math.gcd(shuffle, columns) != 1:
        shuffle += 1
    # No item can be in more than every row, so long rows need a longer flat head.
    flat_ranks = _FLAT_RANKS + (0 if recipe.values == "counts" else int(recipe.row_length / 2))
    return _Plan(
        seed=int(recipe.seed),
        site=int(site),
        sites=int(recipe.sites),
        columns=int(columns),
        tastes=int(recipe.tastes),
        planted=int(recipe.planted),
        planted_items=recipe.planted_items,
        item_bits=int(columns - 1).bit_length(),
        zipf=zipf,
        picks=float(recipe.row_length * (1 + repeats)),
        group=group,
        shuffle=shuffle,
        focus=0.0 if recipe.values == "real" else _STRONGEST_FOCUS,
        flat_ranks=flat_ranks,
        rank_octaves=_octaves(columns, flat_ranks),
        taste_octaves=_octaves(recipe.tastes, _FLAT_RANKS),
    )


@lru_cache(16)
def _picks_for_length(recipe: Recipe) -> float:
    """The picks that leave `row_length` entries a row on average, once repeats are dropped.

    Trial rows show how many entries each number of picks gives.
    """
    plan = _first_plan(recipe, 0)._replace(planted=0)
    planted = recipe.planted_items * sum(map(_planted_share, range(recipe.planted)))
    picks, entries = [0], [0.0]

    def entries_from(count: float) -> float:
        while picks[-1] <= count and picks[-1] < 2 * recipe.columns:
            picks.append(max(2 * picks[-1], 1 + int(recipe.row_length / 8)))
            trial = np.full(min(1 + _TRIAL_PICKS // picks[-1], 256), picks[-1])
            indptr, _, _ = _rows(plan._replace(picks=float(picks[-1])), 0, trial, False)
            entries.append(int(indptr[-1]) / len(trial))
        if (at := bisect.bisect(picks, count)) == len(picks):
            return entries[-1]
        share = (count - picks[at - 1]) / (picks[at] - picks[at - 1])
        return entries[at - 1] + share * (entries[at] - entries[at - 1])

    grid = [((u + 0.5) / 16, (v + 0.5) / 256) for u in range(16) for v in range(256)]
    factors = [_length_factor(plan.zipf, u, v) for u, v in grid]
    mean = float(recipe.row_length)
    for _ in range(6):
        found = math.fsum(entries_from(mean * factor) for factor in factors) / len(factors)
        mean *= max(1, recipe.row_length - planted) / found
    return mean


def _octaves(count: int, flat_ranks: int) -> float:
    """The inverse of the power in `_zipf`, at `count` ranks."""
    fraction, exponent = math.frexp(1 + count / flat_ranks)
    return exponent - 2 + math.sqrt(6 * fraction - 2)


@inlined
def _uniform(bits: int) -> float:
    return (bits & 0xFFFFFFFFFF) * 2.0**-40


@kernel
def _row_seed(plan: _Plan, row: int) -> Any:
    return scramble(scramble(plan.seed) ^ plan.site << 40 ^ row)


@inlined
def _zipf(u: float, octaves: float, count: int, flat_ranks: int) -> int:
    """A rank below `count`. A parabola stands in for the power of two within each octave."""
    whole = int(u * octaves)
    part = u * octaves - whole
    power = (1 << whole) * (1 + part * (2 + part) / 3)
    return min(int(flat_ranks * (power - 1)), count - 1)


@kernel
def _length_factor(zipf: bool, u: float, v: float) -> float:
    """A row's picks over the average, from two uniform numbers."""
    return (0.1 + 1.8 * u) / (2 * math.sqrt(v + 1e-4)) if zipf else 0.75 + u / 2


@kernel
def _planted_share(direction: int) -> float:
    return 0.16 / (4 + direction)


@kernel
def _count_picks(plan: _Plan, start: int, picks: Array) -> None:
    for index in range(len(picks)):
        seed = _row_seed(plan, start + index)
        u, v = _uniform(scramble(seed - 1)), _uniform(scramble(seed - 2))
        factor = _length_factor(plan.zipf, u, v)
        picks[index] = max(1, int(plan.picks * factor + _uniform(scramble(seed - 3))))


@kernel
def _taste(plan: _Plan, bits: int) -> tuple[int, float]:
    """A taste and its focus. A third of the time it is one of those at home at this site."""
    u = _uniform(bits)
    taste = (
        _zipf(u, plan.taste_octaves, plan.tastes, _FLAT_RANKS)
        if plan.zipf
        else int(u * plan.tastes)
    )
    if (bits >> 40 & 0xFFFF) % 3 == 0:
        taste = (taste - taste % plan.sites + plan.site) % plan.tastes
    return taste, plan.focus / (1 + _FOCUS_DECAY * taste / plan.tastes)


@inlined
def _remainder(value: int, divisor: int) -> int:
    """value % divisor, without the integer division that vector units lack."""
    return value - int((value + 0.5) / divisor) * divisor


@kernel
def _follow(plan: _Plan, seed: int, taste: int, focus: float, row_key: int, keys: Array) -> None:
    """Fill `keys` with one taste's picks."""
    # Each run of `group` tastes shares out the items of every group among itself.
    salt, turn = scramble(plan.seed + taste // plan.group), taste % plan.group
    for draw in range(len(keys)):
        bits = scramble(seed + draw)
        u = _uniform(bits)
        rank = (
            _zipf(u, plan.rank_octaves, plan.columns, plan.flat_ranks)
            if plan.zipf
            else int(u * plan.columns)
        )
        first = rank - _remainder(rank, plan.group)
        place = turn + ((scramble(salt + first) & 0xFFFFFFFF) * plan.group >> 32)
        liked = first + (place - plan.group if place >= plan.group else place)
        follows = ((bits >> 40 & 0xFFFF) < focus * 0x10000) & (liked < plan.columns)
        keys[draw] = row_key | _remainder((liked if follows else rank) * plan.shuffle, plan.columns)


@kernel
def _pick(plan: _Plan, start: int, picks: Array, keys: Array) -> int:
    """Fill `keys` with row << item_bits | item for each pick. Returns their number."""
    count = 0
    for index in range(len(picks)):
        seed = _row_seed(plan, start + index)
        for half in range(2):
            taste, focus = _taste(plan, scramble(seed - 4 - half))
            own = keys[count : count + (picks[index] + half) // 2]
            _follow(plan, seed + (half << 32), taste, focus, index << plan.item_bits, own)
            count += len(own)
        for direction in range(plan.planted):
            if _uniform(scramble(seed - 6 - direction)) < _planted_share(direction):
                for twice in range(2 * plan.planted_items):
                    rank = plan.columns - 1 - direction * plan.planted_items - twice // 2
                    keys[count] = index << plan.item_bits | rank * plan.shuffle % plan.columns
                    count += 1
    return count


@kernel
def _merge(keys: Array, item_bits: int, row_entries: Array, indices: Array, values: Array) -> int:
    """Turn sorted keys into entries, and add up each row's. Returns their number."""
    count, previous = 0, -1
    for key in keys:
        if key == previous:
            values[count - 1] = min(values[count - 1] + 1, _MOST_PICKS)
        else:
            indices[np.uint64(count)], values[np.uint64(count)] = key & (1 << item_bits) - 1, 1
            row_entries[np.uint64(key >> item_bits)] += 1
            count, previous = count + 1, key
    return count


@kernel
def _drop_repeats(keys: Array, item_bits: int, row_entries: Array, indices: Array) -> int:
    """Like `_merge` without values. No branch depends on a key, as repeats come at random."""
    count, start = 0, 0
    for row in range(len(row_entries)):
        stop = int(np.searchsorted(keys, row + 1 << item_bits))
        first, previous = count, -1
        for key in keys[start:stop]:
            indices[np.uint64(count)] = key & (1 << item_bits) - 1
            count += key != previous
            previous = key
        row_entries[row], start = count - first, stop
    return count
