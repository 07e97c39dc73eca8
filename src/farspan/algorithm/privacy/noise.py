"""The noise on what a site sends.

Each draw is keyed by the site's secret and by the values that it covers. So a repeated job has the
same bits and tells nothing new, and two different values never share their fresh noise.

Fresh noise averages away over many jobs. So there are three more layers, each a secret linear map
of the directions that a product is for. One is fixed for good. One is renewed every few versions,
against the difference of two runs of nights. One is renewed whenever the site's rows change.
"""

from collections.abc import Awaitable, Callable, Sequence
from dataclasses import dataclass

import numpy as np

from farspan.algorithm.layout import Layout
from farspan.arrays import Array, reciprocal
from farspan.dataflow.blocks import Block, Deferred
from farspan.dataflow.parts import total
from farspan.dataflow.site import Site
from farspan.kernels.hadamard import RUN, add_mixed, fold, hadamard
from farspan.kernels.tally import Tally
from farspan.keystream import Key, Label

# Each layer's deviation on one value of a product, over the longest line that one row may add.
# From one job, the leak search rebuilds rows at a fifth of this: see journal/privacy-noise.md.
FRESH, LAYERS = 0.75, (0.5, 0.3, 0.25)
LASTING = float(np.sqrt(np.square(LAYERS).sum()))
LEVEL = float(np.sqrt(FRESH * FRESH + LASTING * LASTING))
VERSIONS_PER_EPOCH = 8

COUNT_NOISE = 3.0  # in rows; sums and squares get as much, times a usual value or its square
BUCKETS = 4096  # the rank of the maps
_BYTE_RMS = float(np.sqrt((256**2 - 1) / 12))
_FOLD_UNIT = 2.0**-24


@dataclass(frozen=True)
class Noise:
    """One site's, for one snapshot."""

    secret: Key
    epoch: int
    digest: Array  # of the rows

    @property
    def _layers(self) -> list[Key]:
        labels = ("fixed", 0), ("slow", self.epoch), ("snapshot", self.digest)
        return [self.secret.derive(*label) for label in labels]

    def fresh(self, *covered: Label) -> Key:
        """The key for a value that the site's rows and `covered` determine."""
        return self.secret.derive("fresh", self.digest, *covered)

    def on_tally(self, tally: Tally, span: slice, rows: int, value: float) -> Tally:
        """Every item then seems to be in use. `value` is the size of the rows' entries."""
        if not rows:
            return tally
        items, value = len(tally.entries), value or 1.0

        def draw(field: str) -> Array:
            keys = (layer.derive(field) for layer in self._layers)
            layers = sum(key.normal(items, first=span.start) for key in keys)
            return np.asarray(layers * (COUNT_NOISE / np.sqrt(len(LAYERS))))

        count = np.rint(tally.entries + draw("count")).clip(1, rows)
        # Rounding hides the last bits, in which the noise's own grid would show.
        step = float(np.ldexp(1.0, np.frexp(value)[1] - 2))
        total = np.rint((tally.total + value * draw("sum")) / step) * step
        squares = tally.spread + tally.total * (tally.total / np.maximum(tally.entries, 1))
        spread = (squares - total * (total / count)) / (value * value) + 2 * draw("squares")
        spread = np.rint(spread).clip(COUNT_NOISE) * (value * value)
        return Tally(count.astype(np.int64), total, spread)

    def folded(
        self, site: Site, name: str, layout: Layout, strips: list[int], w: Block
    ) -> Callable[[], Awaitable[Array]]:
        """The first half of the maps, which mixes all of W's items. `strips` are this node's."""

        def work(strip: int, make: Deferred) -> Array:
            span, picks = layout.span(strip), []
            for run in range(span.start // BUCKETS, -(-span.stop // BUCKETS)):
                draws = self.secret.derive("fold", run).integers((BUCKETS,), np.uint64)
                picks.append(2 * np.argsort(draws) + (draws & np.uint64(1)).astype(np.int64))
            own = np.concatenate(picks)[span.start % BUCKETS :]
            return fold(make(), own, BUCKETS) / np.float32(_FOLD_UNIT)

        async def term(strip: int) -> Deferred:
            make = await w.part(strip)
            return lambda: work(strip, make)

        return total(site, f"fold of {name}", strips, term, limbs=1)

    def on_lines(self, lines: Array, span: slice, fresh: Key, table: Array, caps: Array) -> None:
        """Add noise to a strip of a float32 product. `caps` has each column's unit."""
        rows, first = len(lines) + -len(lines) % RUN, span.start // 8

        def by_item(key: Key) -> Array:
            return key.integers((rows,), np.int16, first)

        draws = fresh.derive(span.start).integers((rows, len(caps)), np.int8)
        picks = np.array([by_item(layer.derive("picks")) for layer in self._layers])
        signs = np.where(by_item(self.secret.derive("signs"))[: len(lines)] < 0, -1, 1)
        levels = np.array([FRESH / _BYTE_RMS, *LAYERS]) / np.sqrt(RUN)
        add_mixed(lines, draws, table, picks, levels, signs, caps)


def table_of(folds: Sequence[Array], mix: Array | None = None) -> Array:
    """What `on_lines` draws from, for the directions [folded ones] @ mix: unit noise in each."""
    table = np.hstack(folds).astype(np.float32)
    table = table if mix is None else table @ mix.astype(np.float32)
    hadamard(table)
    table *= reciprocal(np.sqrt(np.square(table, dtype=np.float64).mean(axis=0))).astype(np.float32)
    return table
