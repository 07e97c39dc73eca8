"""The statistics of all columns, which every node holds, and the scales derived from them."""

from collections.abc import Callable, Sequence
from functools import wraps

import numpy as np

from farspan.algorithm.layout import Layout
from farspan.algorithm.moments import OFF_CENTRE, UNUSED, unpack_mean
from farspan.arrays import Array
from farspan.dataflow.messages import Message
from farspan.errors import Refused
from farspan.kernels.jit import frozen

_MOST_KEPT_VALUES = 2**22
_MILDLY_FULL = 2**10  # the full columns' uncentred squares, over the kth largest spread
_BELOW_ALL_LEVELS = -2200  # that a float64 spread can have
_EVENNESS_16THS = 3  # rounding steps follow spread ** (3 / 8), so rare items get finer ones
_HIGHEST_LEVEL = 24  # relative to the median, above which steps get no coarser
_LOWEST_LEVEL = -80  # relative to the coarsest, below which steps get no finer

_ROOTS = np.cumprod(np.r_[1.0, np.full(15, np.sqrt(np.sqrt(np.sqrt(np.sqrt(2.0)))))])


def _power_of_two(sixteenths: Array) -> Array:
    power: Array = np.ldexp(_ROOTS[sixteenths & 15], (sixteenths >> 4).astype(np.int32))
    return power


def decode_band(message: Message, layout: Layout) -> list[Array]:
    """One band's "mean" message, in the form that `Columns` takes."""
    span = layout.band(message.address.part)
    sizes, spread, level, full, count, mean = unpack_mean(message, span.stop - span.start)
    mean /= max(int(sizes[0]), 1)
    count_bits = np.frexp(count)[1].astype(np.int8)
    levels, counts = np.unique(level[level != UNUSED], return_counts=True)
    full = full.astype(np.int64) + span.start
    return [sizes, spread, mean, level, full, count_bits, levels, counts]


def _joined(bands: Sequence[Array]) -> Array:
    return bands[0] if len(bands) == 1 else np.concatenate(bands)


def _kept(method: Callable[["Columns", int], Array]) -> Callable[["Columns", int], Array]:
    """Every message needs these again, which in a small job is a sixth of all numpy's calls.

    A wide job keeps those of the strips that it has worked on lately.
    """

    @wraps(method)
    def get(self: "Columns", strip: int) -> Array:
        if (found := self._kept.get((method, strip))) is None:
            if len(self._kept) * self._layout.strip_width > _MOST_KEPT_VALUES:
                self._kept.clear()
            found = self._kept[method, strip] = frozen(method(self, strip))
        return found

    return get


class Columns:
    """The rounds see the values times 2 ** `exponent`, so that no column's spread is over 1.

    The `full` columns, whose means dwarf their deviations, are centred in the stored entries. All
    others are centred by rank-one corrections.
    """

    def __init__(self, bands: Sequence[Sequence[Array]], layout: Layout) -> None:
        sizes, *fields, levels, level_counts = zip(*bands, strict=True)
        spreads, self.mean, self.level, full, self.count_bits = map(_joined, fields)
        self._layout = layout
        self._kept: dict[object, Array] = {}
        self.rows, self.entries, self.smallest_site_rows = map(int, sizes[0][:3])
        self.site_rows: list[int] = sizes[0][3:].tolist()
        self.total_spread = float(spreads.sum())
        self.used: Array = self.level != UNUSED
        self.full: Array = full[self.used[full]]
        self._spared = False
        places = np.concatenate(levels).astype(np.intp) - UNUSED
        counts = np.bincount(places, np.concatenate(level_counts)).astype(np.int64)
        self._levels: Array = np.flatnonzero(counts) + UNUSED
        self._counts: Array = counts[counts > 0]
        self.used_count = int(counts.sum())
        top = median = 0
        if self.used_count:
            top = int(self._levels[-1])
            median = int(self._levels[np.searchsorted(self._counts.cumsum(), self.used_count / 2)])
        self.exponent = -top // 4
        self.scale = float(np.ldexp(1.0, self.exponent))

        every = np.arange(_BELOW_ALL_LEVELS, top + 1)
        steps = np.clip(every - min(top, median + _HIGHEST_LEVEL), _LOWEST_LEVEL, 0)
        self._item_scales = _power_of_two(steps * _EVENNESS_16THS).astype(np.float32)
        self._lengths = _power_of_two(4 * every + 16 * self.exponent)
        self._item_scales[0] = self._lengths[0] = 0
        squares = np.square(self._by_level(self._item_scales, self._levels), dtype=np.float64)
        self.item_scale_rms = float(np.sqrt((squares * self._counts).sum() / (counts.sum() or 1)))
        self.trace = float(np.ldexp(self.total_spread, 2 * self.exponent))

    @staticmethod
    def estimated(
        layout: Layout,
        site_rows: list[int],
        entries: int,
        exponent: int,
        mean: Array,
        counts: Array,
    ) -> "Columns":
        """A private job's, which knows no spreads. All columns count as used, and as alike."""
        sizes = np.array([sum(site_rows), entries, min(site_rows), *site_rows])
        level = np.full(layout.columns, -4 * exponent, np.int16)
        bits = np.frexp(counts.clip(0, sizes[0]))[1].astype(np.int8)
        fields = np.zeros(1), mean, level, sizes[:0], bits, level[:1], np.array([layout.columns])
        return Columns([[sizes, *fields]], layout)

    def spare_mild_centring(self) -> None:
        """Count no column as full, if their means cost the products only a few of float32's bits.

        Such are items that almost every row has. Call this before anything else.
        """
        if len(self.full):
            squares = self.rows * np.square(self.mean[self.full] * self.scale).sum()
            if squares <= np.ldexp(_MILDLY_FULL, self.kth_spread_exponent()):
                self._spared, self.full = True, self.full[:0]

    def _by_level(self, table: Array, levels: Array) -> Array:
        """Unused columns get the table's first entry."""
        return table.take(np.subtract(levels, _BELOW_ALL_LEVELS, dtype=np.intp), mode="clip")

    @_kept
    def centre(self, strip: int) -> Array:
        """The part of the scaled mean that the stored entries leave implicit."""
        span = self._layout.span(strip)
        centre: Array = np.where(self.used[span], self.mean[span] * self.scale, 0)
        centre[
            self.full[slice(*np.searchsorted(self.full, [span.start, span.stop]))] - span.start
        ] = 0
        return centre

    @_kept
    def item_scale(self, strip: int) -> Array:
        """The float32 size of each column's rounding steps, relative to the others'."""
        return self._by_level(self._item_scales, self.level[self._layout.span(strip)])

    def error_share(self, strip: int) -> float:
        """The part of a column's rounding error that falls on a strip."""
        return float(
            np.sqrt(np.count_nonzero(self.used[self._layout.span(strip)]) / self.used_count)
        )

    @_kept
    def length(self, strip: int) -> Array:
        """The length of each scaled, centred column, or a little more. It is 0 if unused."""
        return self._by_level(self._lengths, self.level[self._layout.span(strip)])

    def stored_length(self, strip: int) -> Array:
        """`length`, or more if the mean that a column keeps in its entries is past `OFF_CENTRE`."""
        if not self._spared:
            return self.length(strip)
        least = abs(self.centre(strip)) * np.sqrt(self.rows / OFF_CENTRE)
        return np.asarray(np.maximum(self.length(strip), least))

    def entry_size(self, strip: int) -> Array:
        """About the root mean square of each column's scaled entries."""
        counts = np.ldexp(1.0, self.count_bits[self._layout.span(strip)])
        size: Array = self.length(strip) / np.sqrt(counts)
        return size

    def excess_spread(self, strip: int) -> Array:
        """About how far each scaled column's spread is above twice the average, or else 0."""
        spread = np.square(self.length(strip)) / 1.2  # the middle of its level
        excess: Array = np.maximum(spread - 2 * self.trace / max(self.used_count, 1), 0)
        return excess.astype(np.float32)

    def effective_count(self, skipped: int) -> float:
        """About how many equal columns would vary as the used ones do, but for the largest few."""
        kept = np.minimum(self._counts.cumsum(), max(self.used_count - skipped, 0))
        counts = np.diff(kept, prepend=0)
        if not counts.any():
            return 0.0
        levels, counts = self._levels[counts > 0], counts[counts > 0]
        spread = _power_of_two(8 * (levels - levels[-1]))
        return float(np.square((counts * spread).sum()) / (counts * spread * spread).sum())

    def _top_levels(self) -> Array:
        k = self._layout.k
        return np.repeat(self._levels, np.minimum(self._counts, k))[-k:]

    def kth_spread_exponent(self) -> int:
        """About the logarithm to base 2 of the kth largest scaled spread of a column."""
        return int(self._top_levels()[0]) // 2 + 2 * self.exponent

    def check_range(self, octaves: int) -> None:
        """Refuse columns whose scales differ by more than the arithmetic can resolve."""
        k, levels = self._layout.k, self._top_levels()
        if len(levels) and levels[-1] - levels[0] > 2 * octaves:
            raise Refused(
                f"the variance of column {int(self.level.argmax())} is about "
                f"2^{(levels[-1] - levels[0]) // 2} times that of columns that the top {k} "
                f"components need, and the limit is 2^{octaves}; rescale that column, use a "
                "weighting such as log1p, or ask for fewer components"
            )
