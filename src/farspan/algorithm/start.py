"""The start: each site's truncated SVD, and their merge through one Gram matrix."""

from collections.abc import Awaitable, Callable, Sequence
from dataclasses import replace
from functools import partial
from typing import NamedTuple

import numpy as np

from farspan.algorithm.job import Source
from farspan.algorithm.layout import Layout
from farspan.algorithm.ritz import PLAIN_PROBES
from farspan.algorithm.rounding import COARSE, EXACT, rounding
from farspan.algorithm.rows import Directions, Origin, Product, Rows
from farspan.arrays import Array, reciprocal
from farspan.codec import matrices
from farspan.codec.exact import pack
from farspan.codec.matrices import FULL_BITS, Rounded
from farspan.dataflow.blocks import Block, Deferred, combine, gram_rows, inner, mixed
from farspan.dataflow.messages import Channel, Message, exchange, note, whole
from farspan.dataflow.parts import Parts, total
from farspan.dataflow.site import Address, Arrays
from farspan.kernels.products import Narrow, narrow
from farspan.sums.strip_gram import StripGram

_NEGLIGIBLE = 1e-12  # share of the largest eigenvalue
_MOST_CANCELLING = 1e4  # in a whitening, beyond which its Gram matrix needs float64
_MOST_CHANCE = 100  # a row's squared length over the weak eigenvalues, for coarse products
_MERGE_BITS = {"fast": 11, "float32": 24, "textbook": FULL_BITS}
_FLOAT32_NULL = 1e-3  # of the largest singular value
_MERGE_PASSES = 8  # which leave the top k within 0.1% of an exact merge's
_EASY_MERGE = 700  # a smaller Gram matrix is decomposed exactly within 0.1 s
_EVEN_LENGTHS = 100  # float32 copes with summaries within this factor
_ITEMS_PER_DIRECTION, _GAIN_PER_PASS = 3000, 30  # that two passes cope with, and each further one
_FLAT, _FLAT_ROOM = 0.93, 2  # the last spare's eigenvalue and the room, over the kth, in the merge
_LOCAL_ERROR = 0.2
_TREND_NOISE = 2**-3  # keeps that scout alive when the mean stands still
_BYTE_RMS = 74


class Start(NamedTuple):
    """The first blocks of the basis. The scouts are its last columns."""

    basis: list[Directions]
    layout: Layout  # the job's, with more spares if the spectrum is flat
    room: float  # about the largest eigenvalue of a direction that every summary is blind to
    drop: Sequence[Block]  # once the basis has its scores


def random_bytes(shape: tuple[int, int], *seed: int) -> Array:
    """Seeded int8 noise."""
    words = np.random.PCG64(seed).random_raw(-(-shape[0] * shape[1] // 8))
    return words.view(np.int8)[: shape[0] * shape[1]].reshape(shape)


def random_directions(
    rows: Rows, name: str, width: int, key: int, weighted: bool = False
) -> Directions:
    """Seeded signs on the used items. `weighted` divides them by the items' scales."""
    dtype = np.dtype(np.float64 if rows.layout.textbook else np.int8)

    def make(strip: int) -> Narrow:
        scale = rows.columns.item_scale(strip)
        signs = random_bytes((len(scale), width), rows.layout.settings.seed, key, strip) >> 7 | 1
        scale = reciprocal(scale) if weighted else np.sign(scale)
        return Narrow(signs.astype(dtype, copy=False), scale)

    async def part(strip: int) -> partial[Narrow]:
        return partial(make, strip)

    return rows.rounded_directions(name, width, dtype, part)


def plain_probes(rows: Rows) -> Directions:
    """Random directions, whose products with a vector show its length."""
    return random_directions(rows, "plain probes", PLAIN_PROBES, key=2)


def local_passes(rows: Rows) -> int:
    """Passes over a site's rows that its truncated SVD makes.

    A random start holds the less of the answer, the more items share the variance. A local pass
    makes up for that at less cost than a round.
    """
    m = rows.layout.m
    if rows.layout.textbook:
        return 4
    passes, covered, items = 2, _ITEMS_PER_DIRECTION * m, rows.columns.effective_count(m)
    while covered < items:
        passes, covered = passes + 1, covered * _GAIN_PER_PASS
    return passes


def principal_axes(gram: Array, count: int) -> tuple[Array, Array]:
    """The top singular values of A, given A'A, and the mix that makes A's unit singular vectors.

    Both are zero beyond A's rank.
    """
    squares, axes = np.linalg.eigh(gram)
    squares, axes = squares[::-1][:count], axes[:, ::-1][:, :count]
    values = np.sqrt(np.where(squares > _NEGLIGIBLE * abs(squares[0]), squares, 0))
    return values, axes * reciprocal(values)


def _top_axes(gram: Array, count: int) -> tuple[Array, Array]:
    """About `principal_axes`, by subspace iteration in float32, in a third of the time.

    All sites wait for the merge, and its weakest directions are only spares.
    """
    short = (gram / gram.trace()).astype(np.float32)
    y = random_bytes((len(gram), count), 0).astype(np.float32)
    for _ in range(_MERGE_PASSES):
        y = combine([lambda: short], y)
        y = combine([partial(np.asarray, y)], principal_axes(inner(y, y, True), count)[1])
    y = y.astype(np.float64)
    values, mix = principal_axes(y.T @ (gram @ y), count)
    return values, y @ mix


async def begin(rows: Rows, source: Source) -> Start:
    """A warm job starts from its parent, and its local SVDs look only outside that."""
    source.begin("local SVD")
    parent = _parent(rows, source) if rows.layout.inherited else None
    summary, spent = await _local_svd(rows, [parent[0].scores] if parent else [])
    source.begin("merge")
    merged, layout, room = await _merge(rows, summary, parent[1] if parent else None)
    return Start([parent[0], merged] if parent else [merged], layout, room, spent)


def _parent(rows: Rows, source: Source) -> tuple[Directions, Parts]:
    """Its components, rounded, and for each strip also its mean."""
    site, layout = rows.site, rows.layout
    dtype = layout.exact_type or ("int8" if layout.settings.loss >= 1e-3 else "int16")

    async def read(strip: int) -> Arrays:
        span = layout.span(strip)
        w, mean = await source.parent(span)
        values, scale = await site.compute(narrow, w, dtype)
        await means.put(strip, [mean.copy()])
        return values, scale * rows.columns.used[span]

    async def read_mean(strip: int) -> Arrays:
        return [(await source.parent(layout.span(strip)))[1].copy()]

    async def part(strip: int) -> partial[Narrow]:
        return partial(Narrow, *await strips(strip))

    strips = Parts(site, "parent", rows.split.holders, read)
    means = Parts(site, "parent's mean", rows.split.holders, read_mean)
    return rows.rounded_directions("parent", layout.k, dtype, part), means


async def _local_svd(rows: Rows, known: list[Block]) -> tuple[Block, list[Block]]:
    """Shifted subspace iteration on the site's own rows, outside the `known` scores.

    Returns X'Z for orthonormal Z, a rotation of the right singular vectors times their values.
    Also what can be dropped once that has been sent.
    """
    rank, last = rows.layout.summary_rank(len(rows.site.sites)), local_passes(rows) - 1
    w, z = random_directions(rows, "local start", rank, key=0)
    spent: list[Block] = []
    for number in range(last + 1):
        mix, smallest = await _whitening(rows, number, known, z)
        for block in spent:
            block.drop()
        if not number:  # the middle of the eigenvalues that chance gives this site
            level = smallest * (1 / max(rows.count, 1) + 1 / rows.columns.used_count)
            level *= not rows.layout.textbook
        coarse = rows.columns.trace / rows.columns.rows < _MOST_CHANCE * level
        precision = COARSE if coarse else EXACT
        white = mixed([*known, z], mix, precision.mixing)
        origin = Origin([w], mix[-rank:]) if number == last else None
        product = rows.loadings(f"local {number}", white, rows.count, precision, origin=origin)
        spent = [z]
        if number < last:
            w, z = _iterate(rows, number, product, level)
    return product.strips, [z, product.scores]


async def _whitening(rows: Rows, number: int, known: list[Block], z: Block) -> tuple[Array, float]:
    """The mix of [known, z] that is orthonormal and orthogonal to `known`.

    Also the least variance within z's span.
    """
    blocks, old = [*known, z], sum(block.width for block in known)
    quick, precise = (rows.gram(f"local gram {number} {p}", [], blocks, p) for p in (False, True))

    def solve(gram: Array) -> tuple[Array, Array, bool]:
        gram, rest = matrices.mirrored(gram), np.eye(len(gram))[:, old:]
        if old:
            axes = principal_axes(gram[:old, :old], old)[1]
            rest[:old] = -axes @ (axes.T @ gram[:old, old:])
        values, axes = principal_axes(rest.T @ gram @ rest, z.width)
        terms = np.diag(gram) @ np.square(mix := rest @ axes)
        return mix, np.square(values[-1:]), not values[-1] or terms.max() > _MOST_CANCELLING

    async def make() -> bytes:
        mix, smallest, cancels = await rows.site.compute(solve, await quick())
        if cancels:
            mix, smallest, _ = await rows.site.compute(solve, await precise())
        return pack(mix, smallest, compress=False)

    message = await note(rows.site, "whitening", number, make)
    mix, (smallest,) = message.arrays(("f8", old + z.width, z.width), ("f8", 1))
    return mix, float(smallest)


def _iterate(rows: Rows, number: int, product: Product, level: float) -> Directions:
    """The scores X (X'Z) - level Z, which amplify what stands above the level and no more."""
    site, code, width = rows.site, rows.code, product.strips.width

    def encode(strip: int, make: Deferred) -> Arrays:
        a = make()
        return [np.frombuffer(code.encode(strip, a, _LOCAL_ERROR * code.lengths(strip, a)), "u1")]

    async def at_holder(strip: int) -> Arrays:
        return await site.compute(encode, strip, await product.strips.part(strip))

    async def decode(strip: int) -> Deferred:
        (data,) = await coded(strip)
        message = Message(Address("iterate", number, strip, site.name), data.tobytes())
        return partial(code.decode, message, width)

    def shift(scores: Deferred, earlier: Deferred) -> Array:
        z = earlier()
        z *= -level
        z += scores()
        return z

    async def shifted(shard: int) -> Deferred:
        return partial(shift, await plain.part(shard), await product.scores.part(shard))

    def drop() -> None:
        for cached in (coded, plain, product.scores):
            cached.drop()

    coded = Parts(site, f"iterate {number}", rows.split.holders, at_holder)
    w, plain = rows.directions(f"iterate {number}", width, decode, reused=False)
    return Directions(w, Block(width, shifted, drop))


async def _merge(
    rows: Rows, summary: Block, old_means: Parts | None
) -> tuple[Directions, Layout, float]:
    """The top singular vectors of all sites' summaries side by side, and then the scouts."""
    site, layout, code, split = rows.site, rows.layout, rows.code, rows.split
    may_widen = not (layout.inherited or layout.textbook or rows.columns.private_sites)
    layouts = layout, replace(layout, flat=may_widen)
    side, errors = len(site.sites) * summary.width, rounding(layout)
    bits = _MERGE_BITS[layout.settings.method]

    def encode_summary(strip: int, make: Deferred) -> bytes:
        """Each vector is as exact as the weak ones, in absolute terms."""
        a = make()
        size = code.lengths(strip, a)
        weak = np.quantile(size[size > 0], 0.1, method="lower") if size.any() else 0
        return code.encode(strip, a, errors.summary * np.minimum(size, weak))

    async def send_summary(strip: int) -> bytes:
        return await site.compute(encode_summary, strip, await summary.part(strip))

    async def stack(strip: int) -> list[Deferred]:
        return [partial(code.decode, m, summary.width) for m in await summaries.from_all(strip)]

    async def term(strip: int) -> Deferred:
        return partial(gram_rows, [], await stack(strip), False)

    async def send_gram(_: int) -> bytes:
        return await site.compute(pack, *await gram.own())

    def solve(messages: list[Message]) -> bytes:
        joint = gram.add_up([message.arrays(*gram.forms) for message in messages])
        return _merged_mix(matrices.mirrored(joint), summary.width, layouts, bits)

    summaries = Channel(site, "summary", 0, split)
    summaries.send_to_owners(send_summary)
    summaries.prefetch()
    exponent = rows.columns.kth_spread_exponent() - bits - len(site.sites).bit_length()
    gram = StripGram(site, "merge", split, term, (side, side), exponent)
    kinds, coordinator = ("merge", "mix"), whole(site, rows.coordinator)
    _, answer = exchange(
        site, kinds, 0, coordinator, send_gram, lambda _, m: site.compute(solve, m)
    )
    ranks = range(layout.merged_rank, layouts[1].merged_rank + 1)
    *packed, room = (await answer.read(0)).arrays(*matrices.forms(side, ranks), ("f8",))
    mix = Rounded(*packed).value()
    layout = layouts[mix.shape[1] > layout.merged_rank]
    rank, width = layout.merged_rank, layout.merged_rank + layout.scouts
    room = room + np.ldexp(len(site.sites) * np.sqrt(summary.width), exponent)  # its rounding

    def encode_start(strip: int, parts: list[Deferred]) -> bytes:
        a = combine(parts, mix, "plain" if layout.exact_type else "int16")
        return code.encode(strip, a, errors.start * code.lengths(strip, a))

    async def send_start(strip: int) -> bytes:
        payload = await site.compute(encode_start, strip, await stack(strip))
        summaries.drop([strip])
        return payload

    def fill(strip: int, message: Message, scout: Deferred | None) -> Array:
        """Noise fills the scouts, and whatever the summaries' rank leaves empty."""
        columns, scale = rows.columns, rows.columns.item_scale(strip)
        a = np.empty((len(scale), width), rows.float_type)
        a[:, :rank] = code.decode(message, rank)
        size = 1 / (_BYTE_RMS * columns.item_scale_rms * np.sqrt(columns.used_count))
        noise = random_bytes((len(a), int(blank.sum())), layout.settings.seed, 1, strip)
        a[:, blank] = noise * (scale * size)[:, None]
        if scout is not None:
            a[:, -1] = scout() + _TREND_NOISE * a[:, -1]
        return a

    async def start(strip: int) -> Deferred:
        return partial(fill, strip, await starts.read(strip), await trend(strip) if trend else None)

    trend = _trend(rows, old_means) if old_means else None
    blank = np.r_[~mix.any(axis=0), np.ones(layout.scouts, bool)]
    starts = Channel(site, "start", 0, split)
    starts.send_to_all(send_start, summaries)
    return rows.directions("start", width, start), layout, float(room)


def _merged_mix(gram: Array, each: int, layouts: tuple[Layout, Layout], bits: int) -> bytes:
    """The mix that gives the stack's top unit singular vectors, and the room to bury a direction.

    A direction that a summary lacks is weaker at that site than the summary's weakest. The
    second layout is for a spectrum that is flat, and of which the summaries hold little.
    """
    rank, wide = (layout.merged_rank for layout in layouts)
    lengths = np.sqrt(np.maximum(np.diag(gram), 0))
    even = lengths.max() < _EVEN_LENGTHS * lengths.min() and bits < FULL_BITS
    quick = even and len(gram) > max(_EASY_MERGE, 2 * wide)
    values, mix = (_top_axes if quick else principal_axes)(gram, wide)
    if layouts[0].exact_type == "float32":  # with no rounding noise, these would repeat the others
        mix *= values > _FLOAT32_NULL * values[0]
    spans = (slice(first, first + each) for first in range(0, len(gram), each))
    room = sum(max(np.linalg.eigvalsh(gram[span, span])[0], 0) for span in spans)
    if rank < wide == len(values):
        kth, last = np.square(values[[layouts[0].k - 1, rank - 1]])
        rank = wide if last > _FLAT * kth and room > _FLAT_ROOM * kth else rank
    mix = np.pad(mix, ((0, 0), (0, wide - len(values))))[:, :rank]
    rounded = matrices.rounded(mix, reciprocal(lengths), np.full(rank, 2.0**-bits))
    return pack(*rounded, np.array(room, np.float64))


def _trend(rows: Rows, old_means: Parts) -> Callable[[int], Awaitable[Deferred]]:
    """The direction of the mean's move since the parent version, where one scout starts.

    A trend too thin to show at any one site still moves the federation's mean.
    """
    columns = rows.columns

    def move(strip: int, old_mean: Array) -> Array:
        span = rows.layout.span(strip)
        scaled: Array = (columns.mean[span] - old_mean) * (columns.scale * np.sqrt(columns.rows))
        scaled[~columns.used[span]] = 0
        return scaled.clip(-1, 1)

    async def term(strip: int) -> Deferred:
        (old_mean,) = await old_means(strip)
        return lambda: np.square(move(strip, old_mean)).sum(keepdims=True)

    async def part(strip: int) -> Deferred:
        (old_mean,), length = await old_means(strip), np.sqrt(await square())
        return lambda: move(strip, old_mean) * reciprocal(length)

    square = total(rows.site, "trend", rows.own_strips, term)
    return part
