"""Each site's truncated SVD of its own rows."""

from collections.abc import Awaitable, Callable
from functools import partial

import numpy as np

from farspan.algorithm.rounding import COARSE, EXACT
from farspan.algorithm.rows import Product, Rows
from farspan.algorithm.sample import HEAVY, Sample, is_thorough
from farspan.arrays import Array, reciprocal
from farspan.codec import matrices
from farspan.codec.exact import pack
from farspan.concurrency import both
from farspan.dataflow.blocks import Block, Deferred
from farspan.dataflow.messages import Message, note
from farspan.dataflow.parts import Parts
from farspan.dataflow.site import Address, Arrays

_NEGLIGIBLE = 1e-12  # share of the largest eigenvalue
_MOST_CANCELLING = 1e4  # in a whitening, beyond which its Gram matrix needs float64
_MOST_CHANCE = 100  # a row's squared length over the weak eigenvalues, for coarse products
_ITEMS_PER_DIRECTION, _GAIN_PER_PASS = 3000, 30  # that two passes cope with, and each further one
_LOCAL_ERROR = 0.2

Axes = Callable[[], Awaitable[tuple[Array, Array]]]


def local_passes(rows: Rows) -> int:
    """Passes over a site's rows that its truncated SVD makes.

    A random start holds the less of the answer, the more items share the variance. A local pass
    makes up for that at less cost than a round.
    """
    m = rows.layout.m
    if rows.layout.textbook:
        return 4
    passes, covered, items = 2, _ITEMS_PER_DIRECTION * m, rows.columns.effective_count(HEAVY * m)
    while covered < items:
        passes, covered = passes + 1, covered * _GAIN_PER_PASS
    return max(passes, 2 + is_thorough(rows))


def principal_axes(gram: Array, count: int) -> tuple[Array, Array]:
    """The top singular values of A, given A'A, and the mix that makes A's unit singular vectors.

    Both are zero beyond A's rank.
    """
    squares, axes = np.linalg.eigh(gram)
    squares, axes = squares[::-1][:count], axes[:, ::-1][:, :count]
    values = np.sqrt(np.where(squares > _NEGLIGIBLE * abs(squares[0]), squares, 0))
    return values, axes * reciprocal(values)


async def local_svd(sample: Sample, z: Block, known: list[Block]) -> tuple[Block, list[Block]]:
    """Shifted subspace iteration from random scores, outside the `known` ones.

    Returns X'Z for orthonormal Z, a rotation of the right singular vectors times their values,
    scaled up to all the site's rows. Also what can be dropped once that has been sent.
    """
    rows, weight, _ = sample
    last = local_passes(rows) - 1
    known_axes = {precise: _whitened(rows, known, precise) for precise in (False, True)}
    spent: list[Block] = []
    for number in range(last + 1):
        mix, smallest = await _whitening(rows, number, known, known_axes, z)
        for block in spent:
            block.drop()
        if not number:  # the middle of the eigenvalues that chance gives this site
            level = smallest * (1 / max(rows.count, 1) + 1 / rows.columns.used_count)
            level *= not rows.layout.textbook
        coarse = rows.columns.trace / rows.columns.rows < _MOST_CHANCE * level
        precision = COARSE if coarse else EXACT
        white = rows.mixed([*known, z], mix, precision.mixing)
        factors = np.full(z.width, np.sqrt(weight) if number == last else 1.0)
        product = rows.loadings(f"local {number}", white, rows.count, precision, factors)
        spent = [z]
        if number < last:
            z = _iterate(rows, number, product, level)
    return product.strips, [z, product.scores]


def _whitened(rows: Rows, known: list[Block], precise: bool) -> Axes:
    """The mix that makes the `known` scores orthonormal, and their squares, for every pass."""
    name = f"known gram {precise}"
    gram = rows.gram(name, [], known, precise)

    def solve(own: Array) -> tuple[Array, Array]:
        return principal_axes(matrices.mirrored(own), len(own))[1], np.diag(own)

    async def make() -> tuple[Array, Array]:
        if not known:
            return np.zeros((0, 0)), np.zeros(0)
        return await rows.site.compute(solve, await gram())

    return lambda: rows.site.shared.run(("axes", name), make)


async def _whitening(
    rows: Rows, number: int, known: list[Block], known_axes: dict[bool, Axes], z: Block
) -> tuple[Array, float]:
    """The mix of [known, z] that is orthonormal and orthogonal to `known`.

    Also the least variance within z's span.
    """
    old = sum(block.width for block in known)
    grams = {p: rows.gram(f"local gram {number} {p}", known, [z], p) for p in known_axes}

    def solve(own: Array, axes: Array, squares: Array) -> tuple[Array, Array, bool]:
        across, own = np.hsplit(matrices.mirrored(own), [old])
        along = across @ axes
        values, mix = principal_axes(own - along @ along.T, z.width)
        mix = np.vstack([-axes @ (along.T @ mix), mix])
        terms = np.r_[squares, np.diag(own)] @ np.square(mix)
        return mix, np.square(values[-1:]), not values[-1] or terms.max() > _MOST_CANCELLING

    async def make() -> bytes:
        for precise, gram in grams.items():
            own, axes = await both(gram(), known_axes[precise]())
            mix, smallest, cancels = await rows.site.compute(solve, own, *axes)
            if not cancels:
                break
        return pack(mix, smallest, compress=False)

    message = await note(rows.site, "whitening", number, make)
    mix, (smallest,) = message.arrays(("f8", old + z.width, z.width), ("f8", 1))
    return mix, float(smallest)


def _iterate(rows: Rows, number: int, product: Product, level: float) -> Block:
    """The scores X (X'Z) - level Z, which amplify what stands above the level and no more."""
    site, code, width = rows.site, rows.code, product.strips.width

    def encode(strip: int, make: Deferred) -> Arrays:
        a = make()
        return [np.frombuffer(code.encode(strip, a, _LOCAL_ERROR * code.lengths(strip, a)), "u1")]

    async def at_holder(strip: int) -> Arrays:
        return await site.compute(encode, strip, await product.strips.part(strip))

    async def decode(strip: int) -> Deferred:
        coded.begin()  # the product asks for one range of strips at a time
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
    plain = rows.directions(f"iterate {number}", width, decode, reused=False).scores
    return Block(width, shifted, drop)
