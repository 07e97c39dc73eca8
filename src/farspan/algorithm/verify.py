"""The final check of every job, made on the components exactly as they will be published.

The rounds know their directions only through the basis's Gram matrices, whose errors can grow in a
linear combination. This check does not use those matrices. It measures the components and their
scores directly, and multiplies by the rows only if the rounds cannot supply the scores.
"""

import dataclasses
from functools import partial

import numpy as np
from msgspec.structs import replace

from farspan.algorithm.job import Job, Source
from farspan.algorithm.probes import fixed_probes
from farspan.algorithm.publish import FLOAT32_RANGE, Components
from farspan.algorithm.ritz import NULL, ORTHOGONAL, orthogonality_error
from farspan.algorithm.rows import Rows
from farspan.algorithm.start import parent_directions
from farspan.arrays import Array, reciprocal
from farspan.codec.exact import pack
from farspan.dataflow.blocks import Block, Deferred, cached, inner, parts_of
from farspan.dataflow.messages import note
from farspan.dataflow.parts import total
from farspan.dataflow.site import Arrays
from farspan.errors import Refused
from farspan.kernels.dense import column_squares
from farspan.specs import SKETCH_PROBES
from farspan.sums.floats import Wire

_MATCHING = 0.01  # of a variance
_ZERO = 2 * NULL  # of the first variance


async def verified(rows: Rows, job: Job, source: Source, found: Components) -> Components:
    """With cached float32 strips and, under `open`, their own figures. Refuses a wrong result.

    A private job's check has measured its variances afresh, and nothing more may cross.
    """
    site, values = rows.site, found.values

    async def rounded(strip: int) -> Deferred:
        make = await found.strips.part(strip)
        return await site.alike(("components", strip), lambda: make().astype("f4", copy=False))

    async def term(strip: int) -> Deferred:
        make = await w.part(strip)
        return await site.alike(("overlap", strip), lambda: _overlap(make()))

    async def skew() -> bytes:
        gram = np.tril(lower := await overlap()) + np.tril(lower, -1).T
        return pack(np.array(orthogonality_error(lower, values > 0)), gram.astype(np.float32))

    w = cached(site, "components", rows.split.holders, Block(len(values), rounded))
    overlap = total(site, "overlap of components", rows.own_strips, term)
    error, gram = (await note(site, "skew", 0, skew)).arrays(("f8",), ("f4", *2 * values.shape))
    found = found._replace(gram=gram)
    if not error <= ORTHOGONAL:
        raise _wrong(f"its components are orthonormal only to {error:.2g}")
    trace = rows.columns.trace if found.trace is None else found.trace
    if not (values.min() >= 0 and values.sum() <= (1 + _MATCHING) * trace):
        raise _wrong("its variances do not fit the total variance")
    if job.is_private:
        return found._replace(strips=w)

    layout = dataclasses.replace(rows.layout, inherited=len(values))
    unmeasured = job.has_parent and found.along_parent is None
    old = [parent_directions(rows, layout, source, "old axes").scores] if unmeasured else []
    squares, residuals, sketch = await _measured(rows, found._replace(strips=w), old)
    measured, along_parent = squares[0], squares[1] if old else found.along_parent
    if not (close := abs(measured - values) <= _MATCHING * values + _ZERO * values[0]).all():
        raise _wrong(f"component {close.argmin() + 1} lacks the variance that the rounds gave it")
    values = np.minimum.accumulate(measured * (values > 0))
    quality = replace(found.quality, residuals=(residuals * (values > 0)).tolist())
    found = found._replace(along_parent=along_parent, sketch=sketch)
    return found._replace(strips=w, values=values, quality=quality)


def _overlap(w: Array) -> Array:
    return inner(a := np.nan_to_num(w, nan=2).clip(-2, 2), a, precise=True)


async def _measured(rows: Rows, found: Components, others: list[Block]) -> list[Array]:
    """Sums of squares over all sites' rows, a row for `found` and each of the `others` (scores).

    Also the components' relative residuals, and `Components.sketch`.
    """
    site, w, k, height = rows.site, found.strips, len(found.values), 1 + len(others)
    precise = found.values[0] > FLOAT32_RANGE * found.values[-1]
    probes = found.probes or fixed_probes(rows, "last probes", SKETCH_PROBES)
    scores = found.scores or rows.scores_of("components", w, precise)
    p, lower = SKETCH_PROBES, np.tril_indices(SKETCH_PROBES)

    def sums(probed: Deferred, *parts: Deferred) -> Array:
        each = [part() for part in parts]
        squares = [column_squares(z, np.ones(len(z))) for z in each]
        z = probed()
        return np.concatenate([*squares, inner(z, each[0]).ravel(), inner(z, z)[lower]])

    async def of_shard(shard: int) -> Deferred:
        return partial(sums, *await parts_of([probes.scores, scores, *others], shard))

    async def of_strip(strip: int) -> Deferred:
        signs, make = await probes.strips.part(strip), await w.part(strip)
        return lambda: inner(signs(), make(), precise)

    async def addends(_: int) -> Arrays:
        flat, scatter = np.split(await summed(), [(height + p) * k])
        squares, probed = np.split(flat.reshape(-1, k), [height])
        return squares, probed - await along() * squares[0], scatter

    async def answer(_: int, totals: list[Array]) -> bytes:
        squares, probed, triangle = totals
        scatter = np.zeros((p, p))
        scatter[lower] = scatter.T[lower] = triangle / (rows.columns.trace or 1)
        sketch = np.hstack([scatter, np.broadcast_to(await along(), (p, k))]).astype(np.float32)
        residuals = np.sqrt(np.square(probed).mean(axis=0)) * reciprocal(squares[0])
        return pack(squares, residuals, sketch)

    read_bytes = rows.score_bytes(probes.scores, scores, scores, *others)  # one is being mixed
    summed = total(site, "squares of components", rows.tiles.units, of_shard, read_bytes=read_bytes)
    along = total(site, "probes along components", rows.own_strips, of_strip)
    wire = Wire(("f8", height, k), ("f4", p, k), ("f4", len(lower[0])))
    _, answers = rows.sums.total(("variance", "price"), 0, addends, lambda _: wire, answer)
    answered = await answers.read(0)
    for block in scores, probes.scores, *others:
        block.drop()
    return answered.arrays(("f8", height, k), ("f8", k), ("f4", p, p + k))


def _wrong(fault: str) -> Refused:
    return Refused(
        f"the result failed its last check: {fault}. The rows' scales may differ by more than the "
        "arithmetic can resolve; rescale the largest columns, use a weighting such as log1p, or "
        "ask for fewer components"
    )
