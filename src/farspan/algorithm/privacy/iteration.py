"""The loop for dear noise: subspace iteration on masked sums, averaged once it has settled.

Only the total of the sites' products can be seen, so each private site adds just a share of the
noise. Rows are capped anew in each pass, which leaves no fixed matrix for Rayleigh-Ritz over
several blocks. No Gram matrix crosses: every site works out the next W from the totals.
"""

from collections.abc import Awaitable, Callable
from functools import partial
from itertools import count
from typing import NamedTuple

import numpy as np

from farspan.algorithm.job import Source
from farspan.algorithm.local_svd import local_passes
from farspan.algorithm.privacy import noise, shrink, sizes
from farspan.algorithm.privacy.agreement import Agreement, agree, grid, noise_share, total_deviation
from farspan.algorithm.privacy.guard import Guard
from farspan.algorithm.privacy.sizes import RowSizes, over_shards
from farspan.algorithm.probes import random_bytes
from farspan.algorithm.publish import Components
from farspan.algorithm.rounding import EXACT, Precision
from farspan.algorithm.rows import Directions, Rows
from farspan.arrays import Array, reciprocal
from farspan.codec.exact import pack
from farspan.dataflow.blocks import Block, Deferred, cached, inner, mixed
from farspan.dataflow.messages import note
from farspan.dataflow.parts import Parts, total
from farspan.dataflow.site import Arrays
from farspan.kernels.products import Narrow, narrow
from farspan.specs import Quality
from farspan.sums.masked import Terms, masked_total

# The shares of rows that a cap may leave whole. A low cap makes the most of each row against the
# noise, and a high one biases less. So a cap is as high as the noise's share of W allows.
_UNCAPPED = 0.25, 0.9, 0.99
_AFFORDABLE = np.inf, 0.08, 0.002
_LONG = 0.99  # the quantile of a row's entries, above which more entries count as more exposure
_AVERAGED_COLD, _AVERAGED_WARM = 5, 3  # passes
_MOST_PASSES = 24  # before averaging
_PROGRESS = 0.9  # of the last pass's move, or of its share of noise
_QUIET = 0.005  # a share of noise that a shift may raise
_PRECISION = Precision("int8", 12)  # capped scores are far shorter than their bound
# A warm job makes only one pass if its noise is this loud, and explains how far the parent moves.
_LOUD, _USUAL_MOVE, _NUDGE = 0.05, 3, 0.25
_SHIFT = 0.45  # of the last spare's value; taking it off doubles the rate on a flat spectrum


class Pass(NamedTuple):
    """What all sites know after a pass."""

    w: Block  # orthonormal, in the order of the values
    values: Array  # of the capped rows
    noise_share: float  # of the first k directions, by their values, if shrunk mildly
    moved: float  # the same share, of what lies outside the last W
    lines: Block | None = None  # the average product, turned as `w` is
    fresh: Array | None = None  # the variance of its fresh noise in each column
    overlap: Array | None = None  # the last W's transpose times `w`


async def iterate(
    rows: Rows, guard: Guard, source: Source, check: Callable[[float], None]
) -> Components:
    """`check` gets the noise's share of W, once that has settled."""
    layout, fixed = rows.layout, rows.layout.settings.rounds
    opening = 1 if layout.inherited else local_passes(rows) + 1
    enough = _AVERAGED_WARM if layout.inherited else _AVERAGED_COLD
    now = Pass(_first(rows, source), np.ones(layout.m), np.inf, 1.0)
    level, averaged, history, spent = 0, 0, list[float](), list[Block]()
    source.begin("local SVD")
    for number in count():
        if number >= opening:
            source.begin("round", number - opening + 1)
        units = np.sqrt(now.values / now.values[0])
        z = _directions(rows, f"pass {number}", now.w).scores
        measure = _measure(rows, guard, number, z, units)
        agreed = await agree(rows, guard, number, measure, _UNCAPPED)()
        if number >= opening - 1 and averaged <= 1:
            level = max(level, _level(now.noise_share, agreed.caps, level))
        cap = float(agreed.caps[level])
        product = _product(rows, guard, number, now.w, z, units, agreed, cap)
        quiet = averaged > 0 and now.noise_share < layout.settings.loss / 4
        last = averaged == enough or quiet if fixed is None else number + 1 == opening + fixed
        nightly = number == 0 and layout.inherited > 0 and fixed is None
        before, strength = now, shrink.MILD if last or nightly else shrink.STRICT
        now = await _next(rows, number, now, product, units * cap, max(averaged, 1), strength)
        for block in [z, product, *spent]:
            block.drop()
        spent = [before.w, *filter(None, [before.lines])]

        if number + 1 >= opening:
            history.append(float(now.values[: layout.k].sum()))
        if nightly and now.noise_share > _LOUD and now.moved < _USUAL_MOVE * now.noise_share:
            now, last = _nudged(before.w, now, layout.k), True
            history *= 2
        if last:
            break
        settled = number >= opening and _settled(before, now, layout.settings.loss)
        if averaged or settled or number >= _MOST_PASSES:
            averaged += 1
        if averaged > 1:
            check(now.noise_share)
    w = mixed([now.w], np.eye(now.w.width, layout.k))
    residuals = [float(np.sqrt(max(now.moved, 0)))] * layout.k
    quality = Quality(missed_estimate=0.0, residuals=residuals, history=history)
    return Components(w, now.values[: layout.k], quality, _directions(rows, "result", w).scores)


def _settled(before: Pass, now: Pass, loss: float) -> bool:
    """Whether only noise still moves W, so that averaging should begin."""
    moving = loss / 4 < now.moved < _PROGRESS * before.moved
    return not moving and now.noise_share > _PROGRESS * before.noise_share


def _nudged(first: Block, now: Pass, k: int) -> Pass:
    """The parent, moved part of the way to what one pass made of it.

    So the nights average each other's noise, and each shows little that the last did not.
    """
    assert now.overlap is not None
    left, cosines, right = np.linalg.svd(now.overlap[:k, :k])
    lengths = np.sqrt(1 - 2 * _NUDGE * (1 - _NUDGE) * (1 - cosines))
    old, new = (1 - _NUDGE) * left / lengths @ left.T, _NUDGE * right.T / lengths @ left.T
    spares = np.zeros((first.width - k, k))
    return now._replace(w=mixed([first, now.w], np.vstack([old, spares, new, spares])))


def _first(rows: Rows, source: Source) -> Block:
    """The parent, if any, and then signs that favour the heavy items.

    They ignore the job's seed, so that a repeat with another seed shows nothing new.
    """
    layout, columns = rows.layout, rows.columns

    def fill(strip: int, parent: Array | None) -> Array:
        signs = random_bytes((layout.items(strip), layout.m), strip) >> 7 | 1
        w: Array = signs * (columns.length(strip) / np.sqrt(columns.trace or 1))[:, None]
        if parent is not None:
            w[:, : layout.k] = parent
        return w.astype(np.float32)

    async def part(strip: int) -> Deferred:
        parent = (await source.parent(layout.span(strip)))[0] if layout.inherited else None
        return partial(fill, strip, parent)

    return cached(rows.site, "first directions", rows.split.holders, Block(layout.m, part))


def _directions(rows: Rows, name: str, w: Block) -> Directions:
    """Let every node multiply by strips that only their holders have."""
    dtype = np.float64 if rows.layout.textbook else np.int8

    async def at_holder(strip: int) -> Arrays:
        make, used = await w.part(strip), rows.columns.used[rows.layout.span(strip)]
        values, scale = await rows.site.compute(lambda: narrow(make(), dtype))
        return values, scale * used

    async def part(strip: int) -> partial[Narrow]:
        return partial(Narrow, *await rounded(strip))

    def drop() -> None:
        rounded.drop()
        directions.drop()

    rounded = Parts(rows.site, f"rounded {name}", rows.split.holders, at_holder)
    directions = rows.rounded_directions(name, w.width, dtype, part)
    return directions._replace(scores=directions.scores._replace(drop=drop))


def _exposures(guard: Guard, own: RowSizes, white: Array) -> Array:
    """The length of the line that each row would add to one of its items. Long rows count more."""
    entries = own.entries / (sizes.quantile(guard.survey.entries, _LONG) or 1)
    exposures: Array = sizes.row_lengths(white) * own.amplitudes * np.sqrt(entries.clip(1))
    return exposures


def _measure(
    rows: Rows, guard: Guard, number: int, z: Block, units: Array
) -> Callable[[], Awaitable[Array]]:
    """What `agree` needs."""

    def term(own: RowSizes, scores: Array) -> Array:
        white = scores / units.astype(np.float32)
        squares = np.square(white).sum(axis=0, dtype=np.float64)
        counts = sizes.histogram(_exposures(guard, own, white))
        return np.concatenate([counts, sizes.checksum(own, white), squares])

    return over_shards(rows.site, f"exposures {number}", guard.sizes, z.part)(term)


def _level(share: float, caps: Array, level: int) -> int:
    """The highest of `_UNCAPPED` whose noise would be affordable."""
    shares = share * np.square(caps / caps[level])
    shares[1] = min(shares[1], share)  # the signal grows with that cap too
    return int(np.flatnonzero(shares <= _AFFORDABLE)[-1])


def _product(
    rows: Rows,
    guard: Guard,
    number: int,
    w: Block,
    z: Block,
    units: Array,
    agreed: Agreement,
    cap: float,
) -> Block:
    """The sum of the sites' capped, noised products, over each column's unit and the cap."""
    site, columns, share = rows.site, rows.columns, np.full(w.width, noise_share(rows))

    def cap_rows(own: RowSizes, make: Deferred) -> Array:
        white = make() / units.astype(np.float32)
        factors = sizes.weights(_exposures(guard, own, white), cap) / agreed.longest
        white *= factors.astype(np.float32)[:, None]
        return white

    async def capped(shard: int) -> Deferred:
        return partial(cap_rows, RowSizes(*await guard.sizes(shard)), await z.part(shard))

    async def make_table() -> Array:
        return await site.compute(noise.table_of, [await folded()])

    def add_noise(strip: int, make: Deferred, table: Array | None) -> Array:
        lines = make().astype(np.float32, copy=False)
        if table is not None:
            key = agreed.fresh.derive(cap)
            guard.noise.on_lines(lines, rows.layout.span(strip), key, table, share)
        return lines

    async def noised(strip: int) -> Deferred:
        table = await site.shared.run(f"table {number}", make_table) if guard.private else None
        return partial(add_noise, strip, await exact.strips.part(strip), table)

    def drop() -> None:
        exact.scores.drop()
        summed.drop()
        site.shared.forget(f"table {number}")

    name, factors = f"pass {number}", np.full(w.width, agreed.longest / cap)
    precision = EXACT if rows.layout.textbook else _PRECISION
    exact = rows.loadings(name, Block(w.width, capped), columns.rows, precision, factors)
    folded = guard.noise.folded(site, name, rows.layout, rows.own_strips, w)
    terms = Terms(agreed.masks, partial(grid, rows, agreed.longest / cap), np.ones(w.width))
    summed = masked_total(site, rows.split, number, Block(w.width, noised), terms)
    return summed._replace(drop=drop)


async def _next(
    rows: Rows,
    number: int,
    last: Pass,
    product: Block,
    units: Array,
    averaged: int,
    strength: shrink.Strength,
) -> Pass:
    """Average the product in, shrink it, and make it orthonormal, in its Ritz values' order."""
    site, m, k, part = rows.site, rows.layout.m, rows.layout.k, 1 / averaged
    scales = units.astype(np.float32)
    variances = np.square(units * total_deviation(rows))
    fresh = np.square(part * noise.FRESH) * variances
    if averaged > 1:
        assert last.fresh is not None
        fresh += np.square(1 - part) * last.fresh
    deviations = np.sqrt(fresh + np.square(noise.LASTING) * variances).astype(np.float32)

    shift = _SHIFT * last.values[-1] * (last.noise_share < _QUIET and averaged == 1)

    def blend(new: Deferred, old: Deferred | None) -> Array:
        lines: Array = new() * (scales * np.float32(part))
        return lines if old is None else lines + np.float32(1 - part) * old()

    async def average(strip: int) -> Deferred:
        old = await last.lines.part(strip) if last.lines and averaged > 1 else None
        return partial(blend, await product.part(strip), old)

    def shrunk(w: Deferred, make: Deferred) -> Array:
        a = make() * shrink.gains(make() / deviations, strength)
        return a - np.float32(shift) * w() if shift else a

    def measure(w: Deferred, make: Deferred) -> Array:
        a, gains = shrunk(w, make), shrink.gains(make() / deviations)
        kept = np.square(gains).sum(axis=0, dtype=np.float64) * np.square(deviations, dtype="f8")
        return np.vstack([inner(w(), make()), inner(w(), a), inner(a, a, precise=True), kept])

    async def term(strip: int) -> Deferred:
        return partial(measure, await last.w.part(strip), await lines.part(strip))

    async def shrunk_part(strip: int) -> Deferred:
        w, make = await last.w.part(strip), await lines.part(strip)
        return partial(shrunk, w, make)

    async def solve() -> bytes:
        return pack(*await site.compute(_solve, await sums(), k), compress=False)

    lines = cached(site, f"lines {number}", rows.split.holders, Block(m, average))
    sums = total(site, f"measures {number}", rows.own_strips, term)
    solved = await note(site, "pass", number, solve)
    overlap, mix, turn, values, shares = solved.arrays(
        ("f8", m, m), ("f8", m, m), ("f8", m, m), ("f8", m), ("f8", 2)
    )
    w = cached(
        site, f"directions {number}", rows.split.holders, mixed([Block(m, shrunk_part)], mix)
    )
    turned = mixed([lines], turn)._replace(drop=lines.drop)
    return Pass(
        w,
        values + shift,
        float(shares[0]),
        float(shares[1]),
        turned,
        fresh @ np.square(turn),
        overlap,
    )


def _solve(sums: Array, k: int) -> tuple[Array, ...]:
    """The overlap, the mix of the shrunk lines, the nearest rotation, values and shares."""
    (ritz, along, gram), kept = np.split(sums[:-1], 3), sums[-1]
    axes = np.linalg.eigh(ritz + ritz.T)[1][:, ::-1]
    gram = axes.T @ gram @ axes
    root = np.linalg.cholesky(gram + np.diag(1e-10 * gram.diagonal() + 1e-14 * gram.max()))
    mix, values = axes @ np.linalg.inv(root).T, root.diagonal()
    left, _, right = np.linalg.svd(overlap := along @ mix)
    weights = values[:k] * reciprocal(np.array(values[:k].sum()))
    shares = kept @ np.square(mix[:, :k])
    share = (shares / (1 + shares)) @ weights
    moved = (1 - np.square(overlap[:, :k]).sum(axis=0)).mean()
    return overlap, mix, left @ right, values, np.array([share, moved])
