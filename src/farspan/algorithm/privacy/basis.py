"""Rayleigh-Ritz on noised Gram matrices, whose caps are higher than a pass's.

The basis is made orthonormal before the noise is added, so no mix can cancel and magnify it.
"""

from collections.abc import Awaitable, Callable, Sequence
from functools import partial
from typing import NamedTuple

import numpy as np

from farspan.algorithm.privacy import gram as grams
from farspan.algorithm.privacy import shrink, sizes
from farspan.algorithm.privacy.noise import GRAM_SHARE, Trail
from farspan.algorithm.privacy.scores import Scores
from farspan.algorithm.privacy.sizes import Guard
from farspan.algorithm.ritz import orthonormal
from farspan.algorithm.rows import Directions, Rows
from farspan.arrays import Array, reciprocal
from farspan.codec import matrices
from farspan.codec.exact import pack
from farspan.concurrency import together
from farspan.dataflow.blocks import Block, Deferred, cached, gram_rows, mixed, parts_of, stored
from farspan.dataflow.messages import Message, note, pooled
from farspan.dataflow.parts import Parts, total
from farspan.dataflow.site import Arrays

_SURE = 3.5  # deviations
_NIGHTLY = 1.2  # times the noise's variance, for which a night allows: its directions are good
_DRIFT = 0.005  # of eigenvalue k: about how far a night moves a direction's value
_NEGLIGIBLE = 1e-6  # in a mix; a diagonal one needs no product
_FLOAT32_RANGE = 1e3  # of eigenvalues


class Ritz(NamedTuple):
    """The best directions, [basis] @ mix, in the order of their sums of squares."""

    values: Array
    mix: Array
    centre: Array  # the mean score, which is not zero since the items' means are noised
    gain: float  # over the directions before, as a share of the components' variance
    doubt: float  # the gain's deviation
    noise: float  # about that of a weak value


class Basis(NamedTuple):
    """Blocks B of directions, B'B, and this site's Z'Z with a column of ones before Z."""

    blocks: Sequence[Directions] = ()
    overlap: Array = np.zeros((0, 0))
    scatter: Array = np.zeros((1, 1))

    def strips(self, mix: Array) -> Block:
        """B @ mix."""
        return mixed([block.strips for block in self.blocks], mix)

    def scores(self, mix: Array, centre: Array) -> Scores:
        """Z @ mix - centre."""
        both = np.vstack([-centre, mix])
        squares = abs((self.scatter @ both * both).sum(axis=0))
        return Scores([block.scores for block in self.blocks], mix, centre, squares)

    async def restarted(self, rows: Rows, name: str, kept: Array) -> tuple["Basis", Array]:
        """One orthonormal block that spans B @ kept, and `kept` as a mix of it.

        Each shard's new scores take the place of its old ones.
        """
        site, old = rows.site, [block.scores for block in self.blocks]
        axes = (await site.compute(self.axes, kept))[:, : kept.shape[1]]

        async def replace(shard: int) -> Arrays:
            z = await site.compute(await mixed(old, axes).part(shard))
            for block in old:
                block.drop([shard])
            return [z]

        scores = stored(
            Parts(site, f"scores of {name}", rows.shard_holders, replace), axes.shape[1]
        )
        block = Directions(cached(site, name, rows.split.holders, self.strips(axes)), scores)
        both = np.pad(axes, ((1, 0), (1, 0)))
        both[0, 0] = 1
        basis = Basis([block], axes.T @ self.overlap @ axes, both.T @ self.scatter @ both)
        mix = axes.T @ self.overlap @ kept
        return basis, mix * (abs(mix) > _NEGLIGIBLE)

    def axes(self, first: Array) -> Array:
        """An orthonormal mix of all of B that begins with the span of `first`, in its order."""
        scale = reciprocal(np.sqrt(np.diag(self.overlap)))
        unit = scale[:, None] * orthonormal(self.overlap * scale * scale[:, None], precise=False)
        axes: Array = unit @ np.linalg.qr(unit.T @ self.overlap @ first, mode="complete")[0]
        return axes


async def extended(
    rows: Rows,
    guard: Guard,
    round: int,
    basis: Basis,
    new: Directions,
    values: Array,
    extra: Callable[[], Awaitable[Array]],
) -> tuple[Basis, Array, Array]:
    """With one more block. Also a digest of it and the policies, and a sum that rides along."""
    columns = rows.columns
    site, width, precise = rows.site, new.strips.width, values[0] > _FLOAT32_RANGE * values[-1]

    def of_strip(strip: int, old: list[Deferred], make: Deferred) -> Array:
        a = make()
        numbers = np.array([strip, columns.rows, columns.private_sites, columns.masking_sites])
        digest = sizes.digest(numbers, a, columns.centre(strip))
        return np.append(gram_rows(old, [lambda: a], precise), digest)

    async def term(strip: int) -> Deferred:
        old = await parts_of([block.strips for block in basis.blocks], strip)
        work = partial(of_strip, strip, old, await new.strips.part(strip))
        return await site.alike(("overlap", round, strip), work)

    async def ones(shard: int) -> Deferred:
        return partial(np.ones, (len((await guard.sizes(shard))[0]), 1), rows.float_type)

    async def make() -> bytes:
        return pack(*await together([scatter(), overlap(), extra()]), compress=False)

    def grown(old: Array, new_rows: Array) -> Array:
        own = matrices.mirrored(new_rows)
        return np.block([[old, own[:, : len(old)].T], [own]])

    old, size = [Block(1, ones), *(b.scores for b in basis.blocks)], len(basis.overlap) + width
    scatter = rows.gram(f"scatter {round}", old, [new.scores], precise)
    overlap = total(site, f"overlap {round}", rows.own_strips, term)
    forms = ("f8", width, size + 1), ("f8", width * size + sizes.DIGEST_WORDS), ("f8", 1)
    scatter_rows, flat, rider = (await note(site, "pass", round, make)).arrays(*forms)
    overlap_rows, digest = flat[: width * size].reshape(width, size), flat[width * size :]
    both = grown(basis.overlap, overlap_rows), grown(basis.scatter, scatter_rows)
    return Basis([*basis.blocks, new], *both), digest, rider


async def best(
    rows: Rows,
    guard: Guard,
    trail: Trail,
    round: int,
    basis: Basis,
    guess: Array,
    before: Array,
    sigma: float,
    turning: bool = True,
    known: Array = np.zeros(0),  # noqa: B008
) -> Ritz:
    """The best directions in the basis. Only what stands above the noise moves them from `guess`.

    They are never measurably worse than those `before`. Without `turning`, they are only sorted.
    `known` are the last values of those directions, if they have any.
    """
    site, k, m = rows.site, rows.layout.k, guess.shape[1]
    axes = await site.compute(basis.axes, np.hstack([guess, before]))
    rank, own = axes.shape[1], basis.scatter[0, 1:] @ axes
    outlet = await trail.outlet("gram", GRAM_SHARE / (sigma * sigma), round, axes, known)
    scatter = await site.compute(lambda: axes.T @ basis.scatter[1:, 1:] @ axes)
    scores = basis.scores(axes, np.zeros(rank))
    asked = grams.Asked(basis.strips(axes), scores, own, scatter, known, m)
    report = await grams.reporter(rows, guard, outlet, round, asked)

    def decide(messages: list[Message]) -> bytes:
        each = (grams.read(message, rank, m) for message in messages)
        gram, variances, sums, doubt = (np.sum(field, axis=0) for field in zip(*each, strict=True))
        sums *= rows.layout.settings.centre
        gram -= np.outer(sums, sums) / rows.columns.rows
        # Along the means' noise, the mean score dwarfs the rest, and so does its own noise's part.
        centring = np.square(sums / rows.columns.rows) * doubt
        variances += (centring + centring[:, None]) * (1 + np.eye(rank))
        gram = gram if turning else np.diag(np.diag(gram))
        caution = _NIGHTLY if rows.layout.inherited else 1
        values, turn, gain = _decide(gram, variances, axes.T @ basis.overlap @ before, k, caution)
        centre = sums @ turn
        centre *= (abs(centre) > _SURE * np.sqrt(doubt)) / rows.columns.rows  # or it is noise
        return pack(values, turn.astype(np.float32), centre, gain)

    owner = None if rows.layout.small else rows.decider
    answer = await pooled(
        site,
        ("gram", "ritz"),
        round,
        report,
        lambda m: site.compute(decide, m),
        owner,
    )
    forms = ("f8", m), ("f4", rank, m), ("f8", m), ("f8", 3)
    values, turn, centre, numbers = answer.arrays(*forms)
    return Ritz(values, await site.compute(np.matmul, axes, turn), centre, *numbers.tolist())


def _decide(
    gram: Array, variances: Array, before: Array, k: int, caution: float
) -> tuple[Array, Array, Array]:
    """The values, their axes, and the gain with its deviation. All axes are orthonormal.

    The first k axes have won all earlier comparisons. So the noisier this one is, the more another
    must beat them by, or each pass would swap some at random.
    """
    m, rank = before.shape[1], len(gram)
    if not variances.any():
        return np.ones(m), np.eye(rank, m), np.zeros(3)
    variances = np.maximum(variances, 1e-24 * variances.max())
    shrunk, weakest = shrink.symmetric(gram, caution * variances, m), np.diag(gram)[:k].argmin()
    doubts = np.sqrt(np.diag(variances) + variances[weakest, weakest]) * (np.arange(rank) >= k)
    margins = _SURE * doubts**2 * reciprocal(doubts + _SURE * _DRIFT * abs(gram[weakest, weakest]))
    values, turn = (a[..., ::-1][..., :m] for a in np.linalg.eigh(shrunk - np.diag(margins)))
    values = np.minimum.accumulate(values + margins @ np.square(turn))
    lacking = 0, m - len(values)
    values, turn = np.pad(values, lacking), np.pad(turn, ((0, 0), lacking))
    change = turn[:, :k] @ turn[:, :k].T - before[:, :k] @ before[:, :k].T
    gain, doubt = (gram * change).sum(), np.sqrt(2 * (variances * change * change).sum())
    if gain < -2 * doubt and rank > m:
        values, turn, gain = ((gram @ before) * before).sum(axis=0), before, 0.0
    noise = np.sqrt(np.median(np.diag(variances)[:m]))
    values = np.maximum(values, max(noise, 1e-12 * values.max()))
    return values, turn, np.r_[np.array([gain, doubt]) / values[:k].sum(), noise]
