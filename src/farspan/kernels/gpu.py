"""The products of crowded shards on a GPU. Thin shards stay on the CPU: see journal/gpu.md.

A shard is decoded and copied to the card when a product first uses it, and stays for as long as its
arrays live. If the card has no room, the part that each call needs streams from the host.
"""

from collections.abc import Iterable, Iterator, Sequence
from contextlib import contextmanager
from typing import TypeVar

import numpy as np

from farspan.errors import Unavailable
from farspan.kernels import compact
from farspan.kernels.card import Card
from farspan.kernels.device import Device, Terms
from farspan.kernels.gpu_operands import PIECE_BYTES, Copies, Dense, Runs, bytes_on_card
from farspan.kernels.jit import Array
from farspan.kernels.narrow import SLAB, Narrow, fixed_type
from farspan.kernels.runs import Crowded, part_of, slabs_of
from farspan.kernels.summing import Summing

_SPARE_SHARE = 0.25  # of the card's memory, for dense sides, sums and streamed parts
_BATCH_BYTES, _BATCH_SHARDS = 1 << 27, 1 << 12  # that one call has on the card for one launch
_CACHED_BYTES = 1 << 26  # of the dense side that blocks sweep together, in the L2 cache
_TASK_ENTRIES = 1 << 10  # about the most that one thread adds up for an item
_THREADS, _PANEL_PIECES = 256, 16  # of a block, and of those for each target
_COUNTERS = 64  # threads of a block that counts entries

T = TypeVar("T")


class Gpu(Device):
    """If the card fails, the calls under way raise Unavailable, and later ones use the CPU."""

    def __init__(self, card: Card, spare_share: float = _SPARE_SHARE) -> None:
        super().__init__(card.name)
        self._card = card
        self._spare_bytes = spare_share * card.total_bytes
        self._shards = Copies[Runs | None]()
        self._directions = Copies[Dense]()

    def _add_crowded_scores(
        self, shards: Sequence[tuple[Crowded, Array]], first: int, w: Narrow, summing: Summing
    ) -> None:
        if self.trouble:
            return super()._add_crowded_scores(shards, first, w, summing)

        def on_card(shard: Crowded, z: Array) -> tuple[tuple[Runs, int, Array], int]:
            if kept := self._kept(shard, turned=False):
                return (kept, first // SLAB, z), z.nbytes
            part = part_of(shard, slice(first, first + len(w.scale)))
            return (Runs(self._card, part, turned=False), 0, z), z.nbytes + bytes_on_card(part)

        with self._watched():
            dense = self._directions.get(w, lambda: Dense(self._card, w))
            for batch in _batches((on_card(shard, z) for shard, z in shards), _BATCH_BYTES):
                self._add_scores(batch, dense, summing)
        return None

    def _add_scores(
        self, batch: list[tuple[Runs, int, Array]], dense: Dense, summing: Summing
    ) -> None:
        """A row's slabs are added in their order, so their launches follow one another."""
        card, zs = self._card, [z for _, _, z in batch]
        *tops, rows = np.cumsum([0, *map(len, zs)]).tolist()
        row_bytes, most = zs[0][0].nbytes, min(SLAB, max(map(len, zs)))
        sums = card.empty(rows * row_bytes)
        for z, top in zip(zs, tops, strict=True):
            card.write(sums.ptr + top * row_bytes, z)
        lines = [
            (*line, *dense.fields(0), first_tile, top + slab * SLAB)
            for (runs, first_tile, _), top in zip(batch, tops, strict=True)
            for slab, line in enumerate(runs.lines())
        ]
        table, slabs = card.copy_of(np.array(lines, np.int64)), slabs_of(dense.sources)
        step = max(1, _CACHED_BYTES // (SLAB * dense.row_bytes))
        name = f"scores_{dense.dtype}_{summing.name.lower()}"
        for low in range(0, slabs, step):
            words = table.ptr, low, min(low + step, slabs), sums.ptr
            self._launch(name, dense, most, len(lines), *words)
        for z, top in zip(zs, tops, strict=True):
            card.read(sums.ptr + top * row_bytes, z)

    def _crowded_loadings(self, shards: Sequence[tuple[Crowded, Narrow]], exact: bool) -> Terms:
        if self.trouble:
            return super()._crowded_loadings(shards, exact)
        card, width = self._card, int(shards[0][0].shape[2])
        with self._watched():
            held = [(shard, self._kept(shard, turned=True), Dense(card, z)) for shard, z in shards]
        tables, like = _tables((runs, z) for _, runs, z in held if runs), held[0][2]
        name = "loadings_exact" if exact else f"loadings_{like.dtype}"

        def of_strip(strip: int, inverse: Array) -> Iterator[list[Array]]:
            first, count = strip * width, len(inverse)
            total = np.empty((count, like.m), fixed_type(shards[0][1].values, exact))

            def add(lines: Array, low: int) -> None:
                table, counted, entries = (
                    card.copy_of(lines),
                    card.empty(8 * count),
                    np.empty(count, np.int64),
                )
                words = table.ptr, len(lines), low, count, counted.ptr
                card.run("count_entries", (-(-count // _COUNTERS),), (_COUNTERS,), *words)
                card.read(counted.ptr, entries)
                listed = card.copy_of(tasks := _tasks(entries, len(lines)))
                words = table.ptr, listed.ptr, len(tasks), low, factors.ptr
                if len(tasks):
                    self._launch(name, like, len(tasks), 1, *words, sums.ptr)

            def on_card(shard: Crowded, z: Dense) -> tuple[tuple[Runs, Dense], int]:
                part = part_of(shard, slice(first, first + count))
                return (Runs(card, part, turned=True), z), bytes_on_card(part)

            with self._watched():
                factors, sums = card.copy_of(inverse), card.zeros(total.nbytes)
                for table in tables:
                    add(table, first)
                streamed = (on_card(shard, z) for shard, runs, z in held if not runs)
                for batch in _batches(streamed, _BATCH_BYTES):
                    for table in _tables(batch):
                        add(table, 0)
                card.read(sums.ptr, total)
            yield compact.of(total, like.m)

        return of_strip

    def _launch(self, name: str, like: Dense, targets: int, layers: int, *words: int) -> None:
        """A product of crowded.cu, with a thread for each piece of each target in each layer."""
        pieces = like.row_bytes // PIECE_BYTES
        panels = -(-pieces // _PANEL_PIECES)
        across = -(-pieces // panels)
        down = _THREADS // across
        grid = -(-targets // down), panels, layers
        self._card.run(name, grid, (across, down), like.m, pieces, *words)

    def _kept(self, shard: Crowded, turned: bool) -> Runs | None:
        """The first to come stay. Every pass reads all shards, so a swap would gain nothing."""

        def copy() -> Runs | None:
            fits = self._card.free_bytes() - bytes_on_card(shard) > self._spare_bytes
            return Runs(self._card, shard, turned) if fits else None

        return self._shards.get([shard.data], copy, (turned, shard.table.tobytes()))

    @contextmanager
    def _watched(self) -> Iterator[None]:
        try:
            yield
        except (RuntimeError, MemoryError) as error:
            self.name, self.trouble = "cpu", self.trouble or str(error) or repr(error)
            self._shards.clear()
            raise Unavailable(f"a GPU failed, so its node goes on without: {error}") from error


def _tables(shards: Iterable[tuple[Runs, Dense]]) -> list[Array]:
    """The lines of each launch of loadings, whose scores fit the card's cache."""
    lines = (
        ((*line, *z.fields(slab), 0, 0), min(SLAB, z.sources - slab * SLAB) * z.row_bytes)
        for runs, z in shards
        for slab, line in enumerate(runs.lines())
    )
    return [np.array(batch, np.int64) for batch in _batches(lines, _CACHED_BYTES)]


def _tasks(entries: Array, lines: int) -> Array:
    """Each `Task` of crowded.cu, from each item's entries.

    A popular item's lines are shared out, or the launch would wait for it. The longest tasks come
    first, which also puts those of like lengths in one warp.
    """
    shares = np.minimum(-(-entries // _TASK_ENTRIES), lines)
    order = np.argsort(-entries // shares.clip(1))
    items, counts = order.repeat(shares[order]), shares[order]
    share = np.arange(len(items)) - (counts.cumsum() - counts).repeat(counts)
    bounds = ((share + end) * lines // shares[items] for end in (0, 1))
    return np.column_stack([items, *bounds]).astype(np.int32)


def _batches(sized: Iterable[tuple[T, int]], most_bytes: int) -> Iterator[list[T]]:
    """Lists of the items, each of which ends as soon as it is full."""
    batch: list[T] = []
    total_bytes = 0
    for item, size_bytes in sized:
        batch.append(item)
        total_bytes += size_bytes
        if total_bytes >= most_bytes or len(batch) == _BATCH_SHARDS:
            yield batch
            batch, total_bytes = [], 0
    if batch:
        yield batch
