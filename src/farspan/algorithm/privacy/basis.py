"""Rayleigh-Ritz on noised Gram matrices of the rows as they are, with no caps.

The basis is made orthonormal before the noise is added, so no mix can cancel and magnify it.
"""

from collections.abc import Awaitable, Callable, Sequence
from functools import partial
from typing import NamedTuple

import numpy as np

from farspan.algorithm.privacy import shrink, sizes
from farspan.algorithm.privacy.noise import Trail
from farspan.algorithm.privacy.scores import Scores
from farspan.algorithm.privacy.sizes import Guard
from farspan.algorithm.ritz import orthonormal
from farspan.algorithm.rows import Directions, Rows
from farspan.arrays import Array, reciprocal
from farspan.codec import matrices
from farspan.codec.exact import pack
from farspan.codec.multiples import INTEGERS, narrowest
from farspan.concurrency import together
from farspan.dataflow.blocks import Block, Deferred, cached, gram_rows, mixed, parts_of, stored
from farspan.dataflow.messages import Message, note, pooled
from farspan.dataflow.parts import Parts, total
from farspan.dataflow.site import Arrays

_STEPS = 4  # of rounding, in one deviation of the noise
_SURE = 3.5  # deviations
_DRIFT = 0.005  # of eigenvalue k: about how far a night moves a direction's value
_FEW_ROWS = 64  # whose own squares would show in the noise's level
_DILUTION = 2  # an average item shows this many times less in a Gram matrix than in a pass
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
    grams = grown(basis.overlap, overlap_rows), grown(basis.scatter, scatter_rows)
    return Basis([*basis.blocks, new], *grams), digest, rider


def _deviations(squares: Array, line: float, m: int) -> Array:
    """Of a Gram matrix's noise, from the mean squared scores and a product's own noise.

    That is what the product would have on these directions, and enough to cover one row's part.
    """
    variances = line * line * (squares + squares[:, None]) / 2
    deviations: Array = np.sqrt(variances + 2 * np.sqrt(m) * squares * squares[:, None])
    return deviations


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
) -> Ritz:
    """The best directions in the basis. Only what stands above the noise moves them from `guess`.

    They are never measurably worse than those `before`. Without `turning`, they are only sorted.
    """
    site, k, m, count = rows.site, rows.layout.k, guess.shape[1], max(rows.count, 1)
    axes = await site.compute(basis.axes, np.hstack([guess, before]))
    rank, lower = axes.shape[1], np.tri(axes.shape[1], dtype=bool)

    def report() -> bytes:
        gram, sums = axes.T @ basis.scatter[1:, 1:] @ axes, basis.scatter[0, 1:] @ axes
        squares = abs(np.diag(gram)) / count
        squares = sizes.rounded_up(squares + squares.sum() / max(rank, 1) * (count < _FEW_ROWS))
        share = min(1, _DILUTION * rank / rows.columns.used_count)
        line = sigma * guard.survey.uncapped_amplitude * np.sqrt(m * share)
        units = (gram * reciprocal(_deviations(squares, line, m)))[lower]
        steps = np.rint(_STEPS * trail.noised("gram", units, 1)).astype(np.int64)
        sums = trail.noised("sums", sums, sigma * np.sqrt(m * squares)).astype(np.float32)
        return pack(narrowest(steps), squares, sums, np.array([line, trail.private]))

    def decide(messages: list[Message]) -> bytes:
        (gram, variances), (sums, doubts) = np.zeros((2, rank, rank)), np.zeros((2, rank))
        for message in messages:
            forms = (INTEGERS, int(lower.sum())), ("f8", rank), ("f4", rank), ("f8", 2)
            steps, squares, own, (line, private) = message.arrays(*forms)
            deviations = _deviations(squares, line, m)
            gram[lower] += steps * deviations[lower] / _STEPS
            variances += np.square(deviations) * (private + 1 / (12 * _STEPS**2))
            sums += own * rows.layout.settings.centre
            doubts += sigma * sigma * m * squares * private
        gram += np.tril(gram, -1).T - np.outer(sums, sums) / rows.columns.rows
        # Along the means' noise, the mean score dwarfs the rest, and so does its own noise's part.
        centring = np.outer(np.square(sums / rows.columns.rows), doubts)
        variances += (centring + centring.T) * (1 + np.eye(rank))
        gram = gram if turning else np.diag(np.diag(gram))
        values, turn, gain = _decide(gram, variances, axes.T @ basis.overlap @ before, k)
        centre = sums @ turn / rows.columns.rows
        return pack(values, turn.astype(np.float32), centre, gain)

    owner = None if rows.layout.small else rows.decider
    answer = await pooled(
        site,
        ("gram", "ritz"),
        round,
        lambda: site.compute(report),
        lambda m: site.compute(decide, m),
        owner,
    )
    forms = ("f8", m), ("f4", rank, m), ("f8", m), ("f8", 3)
    values, turn, centre, numbers = answer.arrays(*forms)
    return Ritz(values, await site.compute(np.matmul, axes, turn), centre, *numbers.tolist())


def _decide(gram: Array, variances: Array, before: Array, k: int) -> tuple[Array, Array, Array]:
    """The values, their axes, and the gain with its deviation. All axes are orthonormal.

    The first k axes have won all earlier comparisons. So the noisier this one is, the more another
    must beat them by, or each pass would swap some at random.
    """
    m, rank = before.shape[1], len(gram)
    if not variances.any():
        return np.ones(m), np.eye(rank, m), np.zeros(3)
    variances = np.maximum(variances, 1e-24 * variances.max())
    shrunk, weakest = shrink.symmetric(gram, variances, m), np.diag(gram)[:k].argmin()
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
