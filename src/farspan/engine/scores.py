"""A node's side of the two products: its shards' scores, and their part of the loadings.

Round t's frame is the scores of (W, previous move) before that round's step. A shard that this
node has not followed from the start catches up by replaying the messages.
"""

import asyncio
from collections.abc import Awaitable, Callable, Iterator

import numpy as np

from farspan.concurrency import both, together, together_within
from farspan.engine.scratch import Arrays
from farspan.engine.shards import Shard, Shards
from farspan.engine.steps import Steps
from farspan.engine.tasks import Note, Task
from farspan.engine.workspace import Workspace
from farspan.kernels.dense import column_survey, split_by_size
from farspan.kernels.sparse import add_scores, sum_loadings
from farspan.solver.arrays import Array
from farspan.solver.exact import to_limbs
from farspan.solver.fixed import FixedPoint
from farspan.solver.frame import advance, inner
from farspan.solver.shield import hidden_gain
from farspan.solver.start import local_passes

_MOST_BLOCK_STRIPS = 12
_FEWEST_BLOCKS = 6  # so that multiplying overlaps with the arrival of later strips


class Scores:
    """The tasks that multiply by a node's rows."""

    def __init__(self, space: Workspace, shards: Shards, steps: Steps) -> None:
        self._space = space
        self._shards = shards
        self._steps = steps
        self._partial_slots = asyncio.Semaphore(space.fitting(4 * space.strip_bytes))

    async def gram(self, task: Task) -> Arrays:
        """The limbs of the new scores' rows of the site's Gram matrix, or if precise all rows."""
        space, number = self._space, task.round
        shards = await self._shards.laid_out()
        if task.local:
            await self._multiply("local scores", number, space.shards)
        else:
            await self._frames(number)
            await self._multiply("scores", number, space.shards)
        precise = task.local or not number or (await space.ritz(number - 1))[0].precise

        def rows_of(shard: int) -> Array:
            blocks = (
                self._space.need("local scores", number, shard)
                if task.local
                else self._basis(number, shard)
            )
            blocks = [block[: shards[shard].rows] for block in blocks]
            if precise:  # carried rows disagree with measured ones by float32's rounding
                blocks = [np.hstack(blocks)]
            return to_limbs(inner(blocks[-1], blocks, precise), 3)

        return [await space.total(space.shards, lambda shard: space.compute(rows_of, shard))]

    async def survey(self, task: Task) -> Arrays:
        """The shards, and for each one and each direction, what the driver must know of its scores.

        That is their sum, their sum of squares, the largest square, and its row and key hash.
        """
        shards, scores = await self._shards.laid_out(), await self._backward(task)

        def of_shard(shard: int) -> Arrays:
            z, keys = scores[shard], shards[shard].key_hashes
            if not len(z):
                z, keys = np.zeros((1, z.shape[1])), np.zeros(1, np.uint64)
            sums, squares, largest = column_survey(z)
            row, mostly_one = np.zeros(z.shape[1], np.int64), 2 * largest > squares
            row[mostly_one] = abs(z[:, mostly_one]).argmax(axis=0)
            return sums, squares, largest, row, keys[row]

        found = await together(self._space.compute(of_shard, shard) for shard in scores)
        return [np.array(list(scores)), *map(np.array, zip(*found, strict=True))]

    async def partial(self, task: Task) -> Arrays:
        """These shards' part of one strip of X'Z in fixed point: the items touched, and their rows.

        `task.arrays` holds the length of each column of Z at the site. For a probe it also holds
        (direction, shard, row) triples, and Z is those directions followed by those rows' axes.
        """
        space = self._space
        shards, scores = await self._shards.laid_out(), await self._backward(task)
        shape, span = await space.shape(), space.layout.span(task.part)
        if len(task.arrays) > 1:
            scores = await space.shared.run(
                ("probe", task.local, task.round),
                lambda: space.compute(_probe_scores, scores, task.arrays[1]),
            )
            space.shared.forget(("probe", False, task.round - 1))

        def multiply() -> Arrays:
            bound = shape.columns.length_bound(span)
            fixed = FixedPoint(bound, task.arrays[0], shape.dtype, task.bits)
            pairs = [(shards[shard].shown, z) for shard, z in scores.items()]
            part = sum_loadings(pairs, task.part, fixed.item_scale, fixed.score_scale)
            travels = space.assignment.strip_nodes[task.part] != space.node
            return split_by_size(*part) if task.bits and travels else part

        async with self._partial_slots:
            return await space.compute(multiply)

    async def variances(self, task: Task) -> Arrays:
        """The limbs of the final scores' sums of squares and the shield's gain; entries hidden."""
        shards = await self._shards.laid_out()
        await self._frames(task.round + 1)
        values = (await self._space.ritz(task.round))[0].values()[: self._space.layout.k]

        def of_shard(number: int) -> Array:
            shard, z = shards[number], self._space.need("frame", task.round + 1, number)[0]
            squares = np.square(z[: shard.rows])
            squares[shard.hidden_rows] = np.square(z[shard.hidden_rows] + z[shard.rows :])
            gain = hidden_gain(squares[shard.hidden_rows], shard.hidden_squares, values)
            return to_limbs(np.array([squares.sum(axis=0, dtype=np.float64), gain]), 4)

        sums = await self._space.total(shards, lambda shard: self._space.compute(of_shard, shard))
        return sums, np.sum([shard.hidden_entries for shard in shards.values()], axis=0)

    def _basis(self, round: int, shard: int) -> Arrays:
        carried = (
            self._space.need("frame", round, shard)
            if round and not self._space.layout.textbook
            else ()
        )
        return [*carried, *self._space.need("scores", round, shard)]

    async def _backward(self, task: Task) -> dict[int, Array]:
        """Each shard's Z for the product X'Z."""
        space, shards, number = self._space, await self._shards.laid_out(), task.round
        if not task.local:
            await self._frames(number + 1)
            return {
                s: self._space.need("frame", number + 1, s)[0][: shards[s].rows] for s in shards
            }

        held = {shard: space.get("white", number, shard) for shard in shards}

        async def whiten(shard: int) -> None:
            (z,), weights = self._space.need("local scores", number, shard), shards[shard].weights
            (mix,) = await space.note(Note.WHITENING, number)
            white = await space.compute(lambda: advance([z], mix)[0] * weights[:, None])
            held[shard] = await space.put("white", number, shard, [white])
            await space.drop("local scores", number, shard)

        async def make() -> dict[int, Array]:
            """Holds on to its arrays, which a later product may drop from scratch meanwhile."""
            behind = [shard for shard, arrays in held.items() if arrays is None]
            await self._multiply("local scores", number, behind)
            await self._each(behind, whiten)
            return {shard: arrays[0] for shard, arrays in held.items() if arrays}

        return await space.shared.run(("white", number), make)

    async def _frames(self, round: int) -> None:
        await self._space.shared.run(
            ("frames", round), lambda: self._catch_up(round, self._space.shards)
        )

    async def _catch_up(self, round: int, shards: list[int]) -> None:
        space = self._space
        behind = [shard for shard in shards if space.get("frame", round, shard) is None]
        if not round or not behind:
            return
        await self._catch_up(round - 1, behind)
        await self._multiply("scores", round - 1, behind)
        _, y = await space.ritz(round - 1)

        async def rotate(shard: int) -> None:
            frame = await space.compute(advance, self._basis(round - 1, shard), y)
            await space.put("frame", round, shard, frame)
            await space.drop("frame", round - 1, shard)
            await space.drop("scores", round - 1, shard)

        await self._each(behind, rotate)
        await space.drop_kinds("step", before_round=round - 1)

    async def _each(self, shards: list[int], work: Callable[[int], Awaitable[None]]) -> None:
        rows = max(shard.rows for shard in (await self._shards.laid_out()).values())
        slots = asyncio.Semaphore(self._space.fitting(3 * rows * self._space.row_bytes))
        await together_within(slots, work, shards)

    async def _multiply(self, kind: str, round: int, wanted: list[int]) -> None:
        """Put X times a step in scratch, for the wanted shards that lack it."""
        space, shards, local = self._space, await self._shards.laid_out(), kind == "local scores"
        wanted = [shard for shard in wanted if space.get(kind, round, shard) is None]
        for group in _groups(wanted, shards, space.share_bytes // space.row_bytes):
            scores = await self._product([shards[shard] for shard in group], round, local)
            await self._drop_passes(round if local else local_passes(space.layout))
            await together(
                space.put(kind, round, s, [z]) for s, z in zip(group, scores, strict=True)
            )

    async def _drop_passes(self, count: int) -> None:
        """Forget the local SVD's first passes, once the matrix that came of them has arrived."""
        await self._space.drop_kinds("white", "local", before_round=count)
        for number in range(count):
            self._space.shared.forget(("white", number))

    async def _product(self, group: list[Shard], round: int, local: bool) -> list[Array]:
        """Stream the step past the shards, decoding one block while multiplying another."""
        space, layout, shape = self._space, self._space.layout, await self._space.shape()
        width = layout.k if shape.narrow else layout.m if local else layout.width
        fits = space.share_bytes // (4 * space.strip_bytes)
        block_strips = max(1, min(fits, _MOST_BLOCK_STRIPS, -(-layout.strips // _FEWEST_BLOCKS)))
        heights = [shard.rows + (0 if local else len(shard.hidden_rows)) for shard in group]
        scores = [np.zeros((height, width), shape.dtype) for height in heights]
        shifts = np.zeros((layout.strips, width))

        async def decode(first: int) -> Array:
            span = layout.span(first, block_strips)
            block = np.empty((span.stop - span.start, width), shape.dtype)

            async def one(strip: int) -> None:
                out = block[(strip - first) * layout.strip_width :][: layout.strip_width]
                w = await (self._steps.local if local else self._steps.step)(round, strip, out)

                def place() -> None:
                    if w is not out:
                        out[:] = w
                    shifts[strip] = shape.columns.centre[layout.span(strip)].astype(w.dtype) @ w

                await space.compute(place)

            await together(map(one, range(first, min(first + block_strips, layout.strips))))
            return block

        def add(shard: Shard, z: Array, first: int, block: Array) -> None:
            add_scores(shard.shown, first, block, z[: shard.rows])
            if len(z) > shard.rows:
                add_scores(shard.hidden, first, block, z[shard.rows :])

        def centre(shard: Shard, z: Array) -> None:
            z[: shard.rows] -= shifts.sum(axis=0).astype(z.dtype)
            if local:
                z *= shard.weights[:, None]

        pairs = list(zip(group, scores, strict=True))
        block = await decode(0)
        for first in range(0, layout.strips, block_strips):
            adding = together(space.compute(add, *pair, first, block) for pair in pairs)
            if first + block_strips < layout.strips:
                _, block = await both(adding, decode(first + block_strips))
            else:
                await adding
        await together(space.compute(centre, *pair) for pair in pairs)
        return scores


def _groups(wanted: list[int], shards: dict[int, Shard], most_rows: int) -> Iterator[list[int]]:
    """Equal runs of shards whose scores fit in memory together."""
    fits = max(1, most_rows // max([1] + [shards[shard].rows for shard in wanted]))
    count = -(-len(wanted) // fits)
    return (wanted[first::count] for first in range(count))


def _probe_scores(scores: dict[int, Array], suspects: Array) -> dict[int, Array]:
    probes = {}
    for shard, z in scores.items():
        axes = np.zeros((len(z), len(suspects)), z.dtype)
        here = np.flatnonzero(suspects[:, 1] == shard)
        axes[suspects[here, 2], here] = 1
        probes[shard] = np.ascontiguousarray(np.hstack([z[:, suspects[:, 0]], axes]))
    return probes
