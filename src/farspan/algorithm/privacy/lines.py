"""The items' lines in both loops: where they start, and how far they can be trusted."""

from collections.abc import Awaitable, Callable
from functools import partial
from typing import NamedTuple

import numpy as np

from farspan.algorithm.parent import Packed, Parent
from farspan.algorithm.privacy import dose, mean, ratings
from farspan.algorithm.privacy.basis import Basis, Ritz, best, extended
from farspan.algorithm.privacy.noise import LEAST_COUNT_NOISE, LEAST_SIGMA, Trail
from farspan.algorithm.privacy.sizes import Guard
from farspan.algorithm.probes import random_bytes
from farspan.algorithm.rows import Directions, Rows
from farspan.arrays import Array, reciprocal
from farspan.codec.exact import pack
from farspan.dataflow.blocks import Block, Deferred, cached, parts_of
from farspan.dataflow.messages import note
from farspan.dataflow.parts import Parts, total
from farspan.dataflow.site import Arrays
from farspan.kernels.products import Narrow, narrow
from farspan.parameters import rows_of
from farspan.specs import MIN_RELIABILITY

SCOUTS = 3  # directions that each night starts anew
_CHURN = 0.03  # of what chance gives a line: the error that a night's new rows add
_STORED = 256  # times a kept line, as float16 would round a rare item's away
_EMPTY = 3  # deviations of its noise: a spread that no row need have given
_STANDING = 18  # times its errors: a line's large squares, which need no rows to vouch for them
_UNDENIABLE, _OWNING = 100, 1e-3  # the same for one loading, and the least sum of their squares
_DROWNED = 2  # times its noise: a value whose direction is arbitrary, and so is not rated
_NEARLY_ALL = 0.98
_EMPTY_COUNT = -0.288  # deviations: the mean of noise alone, below one
_FEW_ROWS = 0.068  # what a few rows add to that, under a first job's noise
_MOSTLY, _MANY_EMPTY, _FEW_ROWS_COSINE = 0.9, 8, 0.68
_COHERENT = 2  # times what usual items of its spread have: the most that a line holds
_HOPEFUL = 0.05  # a cosine
_LOW_CAPS = 0.72  # the cosine that the averaging loop's caps leave to a line without noise

Inherited = Callable[[slice], Awaitable[Parent]]
Vouched = Callable[[int], Array | bool]  # whether each of a strip's items is known to have rows


class State(NamedTuple):
    """After a pass."""

    basis: Basis
    ritz: Ritz
    errors: Block  # each line's expected variance about the truth
    trail: Trail
    history: list[float]  # the components' sum of squares after each round
    missed: float | None  # what more passes would gain
    sigma: float
    round: int  # of the last Gram matrix
    spares: Block | None = None  # to publish, in place of the weaker Ritz vectors
    precision: float = 0.0  # the sum over passes of one over the variance of a line's noise
    most: Block | None = None  # the highest cosine that an average bears out for each line
    distinct: float = 0.0  # or else, as by `ratings.distinct`


async def measured(
    rows: Rows, guard: Guard, trail: Trail, round: int, w: Block, sigma: float, turning: bool
) -> tuple[Basis, Ritz, Trail]:
    """Rayleigh-Ritz within some directions that only their holders have."""
    block, mix = spread_out(rows, f"directions {round}", w), np.eye(w.width)
    basis, digest, _ = await extended(rows, guard, round, Basis(), block, np.ones(1), nothing)
    trail = trail.after(digest)
    return basis, await best(rows, guard, trail, round, basis, mix, mix, sigma, turning), trail


async def resolve(
    rows: Rows, guard: Guard, state: State, parent: Inherited | None, counted: Vouched
) -> tuple[State, Block]:
    """Without the lines that are mostly noise. Also each item's reliability.

    Rayleigh-Ritz and rounding add noise that the errors do not know of, and that can be all of a
    faint line. So no line counts for more than the passes can have taught of it. The spares hold
    that much of the unresolved ones, so that later nights can add to them.
    """
    site, (basis, ritz, errors, trail, *_), k = rows.site, state, rows.layout.k
    w = cached(site, "last directions", rows.split.holders, basis.strips(ritz.mix))
    live = max(np.count_nonzero(ritz.values[:k] > _DROWNED * ritz.noise), 1)
    values = ritz.values[:live]

    def shares(strip: int, lines: Array, power: Array, doubt: Array, known: Array) -> Array:
        """The cosines, as fitted in journal/privacy-noise.md."""
        seen: Array = power * reciprocal(power + doubt)
        if state.spares:
            return _LOW_CAPS * seen
        taught = _most_signal(rows, strip, lines, _even(values)[0], doubt, known) * state.precision
        return np.asarray(np.minimum(seen, 1 - (1 - known) / (1 + (1 - known) * taught)))

    def rate(
        strip: int, old: Parent | None, make: Deferred, error: Deferred, *most: Deferred
    ) -> Array:
        """The cosines, and the part of each line to keep."""
        lines, known = make()[:, :live], _known(rows, strip, old) if old else np.zeros((1, 1))
        power, doubt = power_of(rows, lines, values if state.spares else _even(values)), error()
        share = shares(strip, lines, power, doubt, known)
        if (stray := _stray_errors(rows, strip, power, share, known)).any():
            share = shares(strip, lines, power, doubt := np.maximum(doubt, stray), known)
        vouched = ratings.vouched(rows.columns, rows.layout.span(strip), old)[:, None]
        seen, share = power * reciprocal(power + doubt), np.minimum(share, vouched)
        for each in most:  # only counts can bar an item of no row, and a night's are too noisy
            trusted = np.reshape(counted(strip), (-1, 1))
            share = np.minimum(share, np.maximum(each(), seen * state.distinct * trusted))
        kept = np.sqrt(share * (1 - seen) * reciprocal(seen * (1 - share)))
        share = np.maximum(share, _least_cosine(lines, doubt / (rows.columns.rows * values)))
        whole = (share >= MIN_RELIABILITY) | bool(state.spares)
        return np.hstack([share, np.where(whole, 1, kept)], dtype="f4")

    async def rating(strip: int) -> Deferred:
        old = await parent(rows.layout.span(strip)) if parent else None
        blocks = [w, errors, *([state.most] if state.most else [])]
        return partial(rate, strip, old, *await parts_of(blocks, strip))

    async def reliability_part(strip: int) -> Deferred:
        make = await rated.part(strip)
        return lambda: (own := make()[:, :1]) * (own >= np.float32(MIN_RELIABILITY))

    async def whole(strip: int) -> Deferred:
        make, (cosines, kept) = await w.part(strip), np.hsplit((await rated.part(strip))(), 2)
        return lambda: np.hstack([make()[:, k:], make()[:, :k] * (kept * _STORED), cosines])

    async def resolved(strip: int) -> Deferred:
        make, known = await w.part(strip), await reliability.part(strip)
        return lambda: make() * (known() > 0)

    rated = cached(site, "rated", rows.split.holders, Block(2, rating))
    reliability = Block(1, reliability_part)
    if await noted(rows, "unresolved", 0, [reliability], lambda a: (a == 0).sum(axis=0), 1) == 0:
        return state, reliability
    for block in basis.blocks:
        block.scores.drop()
    last = Block(w.width, resolved)
    # A lost part of `reliability` is made again later, so `ritz` must stay what it is.
    round, turning = state.round + 1, not state.spares
    kept, again, _ = await measured(rows, guard, trail, round, last, state.sigma, turning)
    spares = state.spares or (Block(w.width + 1, whole) if w.width > k else None)
    return state._replace(basis=kept, ritz=again, spares=spares), reliability


def _stray_errors(rows: Rows, strip: int, power: Array, share: Array, known: Array) -> Array:
    """Zeros, unless items without a sign of rows are rated higher than a few rows could make them.

    Their lines are then what the start, rounding and Rayleigh-Ritz have left in all lines. These
    errors leave nearly all of them unresolved.
    """
    counts = rows.columns.counts[rows.layout.span(strip), None] / rows.columns.count_noise
    empty = (counts < 1) & (known < MIN_RELIABILITY) & (power > 0)
    if not empty.any() or np.quantile(share[empty], _MOSTLY) < _FEW_ROWS_COSINE:
        return np.zeros(1)
    first = LEAST_COUNT_NOISE * np.sqrt(rows.columns.private_sites)
    most = _EMPTY_COUNT + _FEW_ROWS * first / rows.columns.count_noise + 2 / np.sqrt(empty.sum())
    if counts[empty].mean() > most:  # they do have a few rows
        return np.zeros(1)
    enough = np.quantile(power[empty], _NEARLY_ALL) * (1 / MIN_RELIABILITY - 1)
    return np.asarray(enough * ((counts < _EMPTY) | (empty.sum() >= _MANY_EMPTY)))


def _least_cosine(lines: Array, variances: Array) -> Array:
    """From the loadings that stand far out of their errors, which the others must not cancel.

    No line is longer than 1, so an item that owns a component has little in the rest. One that
    holds a fair part of a component's variance is published in any case.
    """
    squares = np.square(lines, dtype=np.float64)
    sure = (squares * (squares > _UNDENIABLE * variances)).sum(axis=1, keepdims=True)
    return np.asarray(np.where(sure > _OWNING, sure.clip(ratings.JUST_RESOLVED, 1), 0))


def _most_signal(
    rows: Rows, strip: int, lines: Array, value: float, errors: Array, known: Array
) -> Array:
    """The mean square that each true line may have.

    Unless a line is `known` or stands out of its errors, that grows with its spread's square.
    """
    columns, squares = rows.columns, np.square(lines, dtype=np.float64)
    peak = np.square(squares).sum(axis=1) * reciprocal(squares.sum(axis=1)) * columns.rows * value
    (spreads, counts), spread = columns.spreads(), _sure_spread(rows, strip)
    every = counts @ np.square(np.minimum(spreads, columns.kth_spread()))
    usual = spread + _COHERENT * np.square(spread) * columns.rows * value / (every or 1)
    standing, whole = (peak[:, None] - _STANDING * errors).clip(0), errors + peak[:, None]
    return np.asarray(np.minimum(whole, usual + standing + known * whole))


def _sure_spread(rows: Rows, strip: int) -> Array:
    """Less what the moments' noise may have added: (items, 1). Counts show small ones best."""
    columns = rows.columns
    count = columns.counts[rows.layout.span(strip)] - columns.count_noise / 2
    spread = np.square(columns.length(strip)) - _EMPTY * columns.spread_noise
    counted = count.astype(np.float64) * columns.trace / max(columns.entries, 1)
    return np.asarray(np.maximum(spread, counted).clip(0)[:, None])


def unresolved(old: Parent, m: int) -> Parent:
    """The parent as it was before `resolve`, if it kept that: spares, components and cosines.

    Its ratings may be lower than those cosines, for faults of its components that no line can mend.
    If it resolved all items, its spares end in what `discount.beside` has put there.
    """
    spares, known, k = old.spares, old.reliability, old.components.shape[1]
    if spares.shape[1] == m - k + 1 and np.array_equal(spares[:, -1] <= -1, known > 0):
        taken = (-1 - spares[:, -1].astype(np.float32)).clip(0)
        return old._replace(reliability=known + taken, spares=spares[:, :-1])
    if m == k or spares.shape[1] != m + 1 or ((known - spares[:, m]) * known > 1e-3).any():
        return old
    w, cosines = spares[:, m - k : m].astype(np.float32), spares[:, m].astype(np.float32)
    return Parent(w / _STORED, old.mean, cosines, spares[:, : m - k])


def is_averaged(old: Parent) -> bool:
    """Whether the parent's spares are an average of products, beside a column of its variance."""
    k = old.components.shape[1]
    return old.spares.shape[1] == k + 1 and bool((old.spares[:, k] >= 0).all())


def hopeful(old: Packed, m: int) -> Array:
    """Whether the parent has learned enough of each item's line to go on with it."""
    known = old.reliability >= np.float32(MIN_RELIABILITY)
    if old.spares.shape[1] == m + 1:
        known |= rows_of(old.spares[:, m], old.spared) >= _HOPEFUL
    return np.asarray(known)


def spread_out(rows: Rows, name: str, w: Block) -> Directions:
    """Let every node multiply by strips that only their holders have."""
    dtype = np.float64 if rows.layout.textbook else np.int8

    async def at_holder(strip: int) -> Arrays:
        make, used = await w.part(strip), rows.columns.used[rows.layout.span(strip)]
        return await rows.site.compute(without_zeros, make, used)

    def without_zeros(make: Deferred, used: Array) -> Arrays:
        """Most lines may be unresolved, and every node fetches all of them."""
        values, scale = narrow(make(), dtype)
        return values[scale * used != 0], scale * used

    async def part(strip: int) -> Callable[[], Narrow]:
        values, scale = await rounded(strip)
        return lambda: Narrow(rows_of(values, scale != 0), scale)

    rounded = Parts(rows.site, f"rounded {name}", rows.split.holders, at_holder)
    strips, scores = rows.rounded_directions(name, w.width, dtype, part)
    return Directions(strips._replace(drop=rounded.drop), scores)


def first_block(rows: Rows, m: int, parent: Inherited | None, hunting: bool = False) -> Block:
    """Random directions that favour the widest items, or else the parent's and some scouts.

    Unless the job may average, rare items get little but in scouts, as only noisy steps remove it.
    One of the first is the mean, near which the strongest component lies if rows differ in length.
    One scout follows the mean's move, which shows a trend that is too thin for any one site.
    A night that is `hunting` for a trend has scouts in place of all spares.
    """
    site, layout, columns = rows.site, rows.layout, rows.columns
    weakest = np.full(layout.k, columns.kth_spread() / 2 or 1)
    wide = parent is not None or dose.is_loud(columns, weakest)
    scouting = ((np.arange(m) >= m - SCOUTS - 1) | wide).astype(int)
    most, (spreads, counts) = columns.kth_spread(m) or 1, columns.spreads()
    least = 0 if wide else min(_EMPTY * columns.spread_noise, most / 4)

    def weights(spreads: Array) -> Array:
        shares = np.minimum(spreads / most, 1) * (spreads > least)
        return np.asarray(np.c_[shares * shares, np.sqrt(shares)])

    sizes = 0.5 / np.sqrt(np.maximum(counts @ np.square(weights(spreads)), 1))

    def random(strip: int, widest: Array, length: Array) -> Array:
        signs = random_bytes((layout.items(strip), m), strip, layout.inherited) >> 7 | 1
        each = (weights(np.square(columns.length(strip))) * sizes).astype(np.float32)
        w: Array = signs * each[:, scouting]
        own = np.flatnonzero(widest // layout.strip_width == strip)
        w[widest[own] % layout.strip_width, own] += 1
        if len(widest) > layout.k and m < layout.columns:
            w[:, -1] = w[:, -1] / 64 + columns.centre(strip) * (each[:, 1] > 0) * reciprocal(length)
        return w

    def moved(strip: int, old: Parent) -> Array:
        return mean.move(columns, layout.span(strip), strip, old.mean).standing

    def continued(strip: int, w: Array, old: Parent, length: Array) -> Array:
        # An average of products is far longer than directions, which would be rounded away.
        spares = old.spares[
            :, : 0 if hunting or is_averaged(old) else max(m - layout.k - SCOUTS, 0)
        ]
        known = np.hstack([old.components, spares])
        w[:, : known.shape[1]] = known + (w[:, : known.shape[1]] if m == layout.columns else 0)
        if m > known.shape[1]:
            w[:, -1] = w[:, -1] / 8 + moved(strip, old) * reciprocal(length)
        return w

    async def survey() -> tuple[Array, Array]:
        length = await site.compute(lambda: np.sqrt(np.square(columns.implicit_mean()).sum()))
        return await site.compute(columns.widest, m), length

    async def term(strip: int) -> Deferred:
        assert parent is not None
        old = await parent(layout.span(strip))
        return lambda: np.square(moved(strip, old)).sum(keepdims=True)

    async def part(strip: int) -> Deferred:
        if parent is None:
            return partial(random, strip, *await site.shared.run(f"widest {m}", survey))
        old, length = await parent(layout.span(strip)), np.sqrt(await square())
        return lambda: continued(strip, random(strip, np.zeros(0, int), length), old, length)

    if parent is not None:
        square = total(site, "mean's move", rows.own_strips, term)
    return Block(m, part)


def power_of(rows: Rows, w: Array, values: Array) -> Array:
    """The mean square of each line of the components: (items, 1)."""
    squares = np.square(w[:, : len(values)]) * (values / values[0]).astype(np.float32)
    return np.asarray(
        squares.mean(axis=1, keepdims=True, dtype="f8") * values[0] * rows.columns.rows
    )


def _even(values: Array) -> Array:
    """For `power_of`, where it stands for a cosine: in loadings, weak components count as much."""
    return np.full(len(values), 1 / (1 / values).mean())


def _known(rows: Rows, strip: int, old: Parent) -> Array:
    """The share of each line that is signal.

    An average's ratings do not show errors that it has inherited, so rows must vouch for them.
    """
    known = np.asarray(old.reliability * old.components.any(axis=1), np.float64)[:, None]
    if not is_averaged(old):
        return known
    columns = rows.columns
    first = (
        2 * LEAST_SIGMA * np.sqrt(columns.private_sites) * columns.sum_noise / columns.count_noise
    )
    counted = columns.counts[rows.layout.span(strip)] > (_EMPTY + 1) * columns.count_noise
    return np.asarray(known * (counted | (abs(old.mean) * columns.rows > _EMPTY * first))[:, None])


def inherited_errors(rows: Rows, basis: Basis, ritz: Ritz, parent: Inherited | None) -> Block:
    """What the parent's reliability implies. An unknown line is as chance would have it."""
    w, values = basis.strips(ritz.mix[:, : rows.layout.k]), _even(ritz.values[: rows.layout.k])

    def implied(strip: int, make: Deferred, old: Parent) -> Array:
        power, share = power_of(rows, make(), values), _known(rows, strip, old)
        chance = np.square(rows.columns.length(strip))[:, None]
        known = power * (reciprocal(share) - 1) + _CHURN * np.minimum(
            power, _sure_spread(rows, strip)
        )
        return np.where(power * share > 0, known, chance)

    async def part(strip: int) -> Deferred:
        if parent is None:
            return lambda: np.square(rows.columns.length(strip))[:, None]
        return partial(implied, strip, await w.part(strip), await parent(rows.layout.span(strip)))

    return Block(1, part)


def sum_of(
    rows: Rows, name: str, blocks: list[Block], term: Callable[..., Array]
) -> Callable[[], Awaitable[Array]]:
    """The sum over strips of `term(each block's part)`."""

    async def of_strip(strip: int) -> Deferred:
        parts = await parts_of(blocks, strip)
        return lambda: term(*(make() for make in parts))

    return total(rows.site, name, rows.own_strips, of_strip)


async def noted(
    rows: Rows, kind: str, round: int, blocks: list[Block], term: Callable[..., Array], size: int
) -> Array:
    """`sum_of` some numbers, kept for later attempts."""

    async def make() -> bytes:
        return pack(await sums(), compress=False)

    sums = sum_of(rows, f"{kind} sums {round}", blocks, term)
    return (await note(rows.site, kind, round, make)).arrays(("f8", size))[0]


async def nothing() -> Array:
    return np.zeros(1)
