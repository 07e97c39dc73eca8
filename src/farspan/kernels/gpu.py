"""The products of crowded shards on a GPU. Thin shards stay on the CPU: see journal/gpu.md.

A shard is copied to the card when it is first used, and stays for as long as its arrays live. If
the card has no room, the part that each call needs streams from the host.
"""

from collections.abc import Iterable, Iterator, Sequence
from contextlib import contextmanager
from typing import TypeVar

import numpy as np

from farspan.errors import Unavailable
from farspan.kernels import compact
from farspan.kernels.card import Card
from farspan.kernels.device import Device, Terms
from farspan.kernels.gpu_operands import PIECE_BYTES, Copies, Dense, Line, Runs, bytes_on_card
from farspan.kernels.jit import Array
from farspan.kernels.narrow import SLAB, Narrow, fixed_type
from farspan.kernels.runs import Crowded, part_of, slabs_of

_SPARE_SHARE = 0.25  # of the card's memory, for dense sides, sums and streamed parts
_BATCH_BYTES, _BATCH_SHARDS = 1 << 27, 1 << 12  # that one call has on the card for one launch
_CACHED_BYTES = 1 << 26  # of the dense side that blocks sweep together, in the L2 cache
_THREADS, _PANEL_PIECES = 256, 16  # of a block, and of those for each target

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
        self, shards: Sequence[tuple[Crowded, Array]], first: int, w: Narrow
    ) -> None:
        if self.trouble:
            return super()._add_crowded_scores(shards, first, w)
        slabs = slice(first // SLAB, slabs_of(first + len(w.scale)))

        def on_card(shard: Crowded, z: Array) -> tuple[tuple[Runs, int, Array], int]:
            if kept := self._kept(shard, SLAB):
                return (kept, slabs.start, z), z.nbytes
            part = part_of(shard, SLAB, slabs, slice(0, len(z)))
            return (Runs(self._card, part, SLAB), 0, z), z.nbytes + bytes_on_card(part)

        with self._watched():
            dense = self._directions.get(w, lambda: Dense(self._card, w))
            for batch in _batches(on_card(shard, z) for shard, z in shards):
                self._add_scores(batch, dense)
        return None

    def _add_scores(self, batch: list[tuple[Runs, int, Array]], dense: Dense) -> None:
        """A row's slabs are added in their order, so their launches follow one another."""
        card, zs = self._card, [z for _, _, z in batch]
        *tops, rows = np.cumsum([0, *map(len, zs)]).tolist()
        row_bytes, most = zs[0][0].nbytes, max(map(len, zs))
        sums = card.empty(rows * row_bytes)
        for z, top in zip(zs, tops, strict=True):
            card.write(sums.ptr + top * row_bytes, z)
        lines = [runs.line(dense, at, top) for (runs, at, _), top in zip(batch, tops, strict=True)]
        step = max(1, _CACHED_BYTES // (SLAB * dense.row_bytes))
        for low in range(0, slabs_of(dense.sources), step):
            self._launch("scores", dense, lines, 1, (low, low + step), (0, most), 0, sums.ptr)
        for z, top in zip(zs, tops, strict=True):
            card.read(sums.ptr + top * row_bytes, z)

    def _crowded_loadings(self, shards: Sequence[tuple[Crowded, Narrow]]) -> Terms:
        if self.trouble:
            return super()._crowded_loadings(shards)
        card, width, fixed = self._card, int(shards[0][0].shape[2]), fixed_type(shards[0][1].values)
        block = min(width, SLAB)
        with self._watched():
            held = [(shard, self._kept(shard, block), Dense(card, z)) for shard, z in shards]
        kept = list(_batches((runs.line(z), 0) for _, runs, z in held if runs))
        tables = [np.array(lines, np.int64) for lines in kept]
        streamed = [(shard, z) for shard, runs, z in held if not runs]
        tallest = max(z.sources for _, _, z in held)

        def of_strip(strip: int, inverse: Array) -> Iterator[list[Array]]:
            like, first, count = held[0][2], strip * width, len(inverse)
            group = max(1, _CACHED_BYTES // max(1, tallest * like.row_bytes))
            total = np.empty((count, like.m), fixed)

            def add(lines: Array | list[Line], low: int) -> None:
                spans = (0, slabs_of(tallest)), (low, count)
                self._launch("loadings", like, lines, group, *spans, factors.ptr, sums.ptr)

            def on_card(shard: Crowded, z: Dense) -> tuple[tuple[Runs, Dense], int]:
                part = part_of(shard, block, slice(None), slice(first, first + count))
                return (Runs(card, part, block), z), bytes_on_card(part)

            with self._watched():
                factors, sums = card.copy_of(inverse), card.zeros(total.nbytes)
                for table in tables:
                    add(table, first)
                for batch in _batches(on_card(shard, z) for shard, z in streamed):
                    add([runs.line(z) for runs, z in batch], 0)
                card.read(sums.ptr, total)
            yield compact.of(total, like.m)

        return of_strip

    def _launch(
        self,
        product: str,
        like: Dense,
        lines: Array | list[Line],
        group: int,
        slabs: tuple[int, int],
        targets: tuple[int, int],
        inverse: int,
        sums: int,
    ) -> None:
        """`multiply` of crowded.cu. `targets` are the first one and their number."""
        table, pieces = (
            self._card.copy_of(np.asarray(lines, np.int64)),
            like.row_bytes // PIECE_BYTES,
        )
        panels = -(-pieces // _PANEL_PIECES)
        across = -(-pieces // panels)
        down = _THREADS // across
        grid = -(-targets[1] // down), panels, -(-len(lines) // group)
        words = table.ptr, len(lines), group, *slabs, *targets, like.m, pieces, inverse, sums
        self._card.run(f"{product}_{like.dtype}", grid, (across, down), *words)

    def _kept(self, shard: Crowded, block: int) -> Runs | None:
        """The first to come stay. Every pass reads all shards, so a swap would gain nothing."""

        def copy() -> Runs | None:
            fits = self._card.free_bytes() - bytes_on_card(shard) > self._spare_bytes
            return Runs(self._card, shard, block) if fits else None

        return self._shards.get(shard, copy)

    @contextmanager
    def _watched(self) -> Iterator[None]:
        try:
            yield
        except (RuntimeError, MemoryError) as error:
            self.name, self.trouble = "cpu", self.trouble or str(error) or repr(error)
            self._shards.clear()
            raise Unavailable(f"a GPU failed, so its node goes on without: {error}") from error


def _batches(sized: Iterable[tuple[T, int]]) -> Iterator[list[T]]:
    """Lists of the items, each of which ends as soon as it is full."""
    batch: list[T] = []
    total_bytes = 0
    for item, size_bytes in sized:
        batch.append(item)
        total_bytes += size_bytes
        if total_bytes >= _BATCH_BYTES or len(batch) == _BATCH_SHARDS:
            yield batch
            batch, total_bytes = [], 0
    if batch:
        yield batch
