"""What every node knows about all columns, and the scales that follow from that."""

from collections.abc import Callable, Sequence
from functools import wraps

import numpy as np

from farspan.algorithm.layout import Layout
from farspan.algorithm.moments import UNUSED, unpack_mean
from farspan.arrays import Array
from farspan.dataflow.messages import Message
from farspan.errors import Refused
from farspan.kernels.jit import frozen

_MOST_KEPT_COLUMNS = 2**20
_FIRST_SPREAD = 4.5  # in squared values: about what one site's noise gives an item in a first job
_SURE = 6  # deviations of its noise, above which a spread is the rows' own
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
    count_bits = np.frexp(np.maximum(count, spread[1] / 2))[1].astype(np.int8)
    levels, counts = np.unique(level[level != UNUSED], return_counts=True)
    full = full.astype(np.int64) + span.start
    return [sizes, spread, mean, level, full, count_bits, count.astype(np.float32), levels, counts]


def _kept(method: Callable[["Columns", int], Array]) -> Callable[["Columns", int], Array]:
    """Every message needs these again, which in a small job is a sixth of all numpy's calls."""

    @wraps(method)
    def get(self: "Columns", strip: int) -> Array:
        if len(self.level) > _MOST_KEPT_COLUMNS:
            return method(self, strip)
        if (method, strip) not in self._kept:
            self._kept[method, strip] = frozen(method(self, strip))
        return self._kept[method, strip]

    return get


class Columns:
    """The rounds see the values times 2 ** `exponent`, so that no column's spread is over 1.

    The `full` columns, whose means dwarf their deviations, are centred in the stored entries. All
    others are centred by rank-one corrections.
    """

    def __init__(self, bands: Sequence[Sequence[Array]], layout: Layout) -> None:
        sizes, *fields, levels, level_counts = zip(*bands, strict=True)
        spreads, self.mean, self.level, full, *counted = map(np.concatenate, fields)
        self.noised_mean = self.mean  # a private job replaces `mean` before its first product
        self.count_bits, self.counts = counted  # under noise, a count may be negative
        self._layout = layout
        self._kept: dict[object, Array] = {}
        self.rows, self.entries, self.smallest_site_rows = map(int, sizes[0][:3])
        self.private_sites, self.masking_sites = map(int, sizes[0][3:5])
        self.site_rows: list[int] = sizes[0][5:].tolist()
        self.total_spread = float(spreads[::3].sum())
        self.count_noise, self.sum_noise = spreads[1:3].tolist()  # deviations, for one item
        self.used: Array = self.level != UNUSED
        self.full: Array = full[self.used[full]]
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
        self.trace = min(float(np.ldexp(self.total_spread, 2 * self.exponent)), self._most_trace())

    def _most_trace(self) -> float:
        """Noise gives every item a spread, and a night's would outweigh the rows' many times.

        The rules that size the passes were fitted with a first job's share of that.
        """
        if not self.count_noise:
            return np.inf
        spreads, counts = self.spreads()
        sure = spreads * (spreads > _SURE * self.spread_noise) @ counts
        first = _FIRST_SPREAD * np.sqrt(self.private_sites) * self.used_count
        value = self.sum_noise * self.scale / self.count_noise  # that the noise covers
        return float(max(self.entries * value * value, sure) + first * value * value)

    def of(self, items: Array, layout: Layout) -> "Columns":
        """Some ascending items, numbered afresh. If the widest is among them, the scale stays."""
        level = self.level[items]
        levels, counts = np.unique(level[level != UNUSED], return_counts=True)
        left_out = np.square(self._by_level(self._lengths, np.delete(self.level, items)))
        kept = np.square(self._by_level(self._lengths, level)).sum()
        share = kept / (kept + left_out.sum() or 1)
        spread = np.array([self.total_spread * share, self.count_noise, self.sum_noise])
        sizes = self.rows, self.entries, self.smallest_site_rows
        full = np.flatnonzero(np.isin(items, self.full))
        counted = self.count_bits[items], self.counts[items]
        fields = self.mean[items], level, full, *counted, levels, counts
        policies = self.private_sites, self.masking_sites
        own = Columns([[np.array([*sizes, *policies, *self.site_rows]), spread, *fields]], layout)
        own.noised_mean = self.noised_mean[items]
        return own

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

    def implicit_mean(self) -> Array:
        """Every strip's `centre`."""
        return np.concatenate([self.centre(strip) for strip in range(self._layout.strips)])

    def widest(self, count: int) -> Array:
        """The columns with the largest spreads, from the largest down."""
        return np.argsort(~self.level, kind="stable")[:count]

    def spreads(self) -> tuple[Array, Array]:
        """The scaled spreads that used columns have, or a little more, and how many have each."""
        return np.square(self._by_level(self._lengths, self._levels)), self._counts

    def kth_spread(self, k: int | None = None) -> float:
        """The kth largest of those, or the least if there are fewer."""
        spreads, counts = self.spreads()
        place = int(np.searchsorted(np.cumsum(counts[::-1]), k or self._layout.k))
        return float(spreads[::-1][min(place, len(counts) - 1)]) if len(counts) else 0.0

    @property
    def spread_noise(self) -> float:
        """The deviation of the noise on a scaled spread."""
        return float(2 * np.square(self.sum_noise * self.scale) / (self.count_noise or 1))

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
