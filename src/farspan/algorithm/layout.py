"""How a job is divided into shards, strips and blocks, from its snapshot and settings alone."""

from dataclasses import dataclass, replace
from enum import IntEnum
from functools import cached_property

from farspan.specs import SolverSettings

SCOUTS = 4
BUILD_BYTES_PER_ENTRY = 24  # of memory, while a shard is laid out
_FOUND_SCOUTS, _WARM_SUMMARY = 8, 28
_PRODUCT_WIDTH = 32  # products cost as much as the next multiple of this
_SCALE_BYTES = 4  # follow an item's int8 values, and are best in the same cache line
_MOST_WIDENING = 128
_STRIP_BYTES = 8 * 2**20
_WIDEST_STRIP = 2**14  # that the kernels take
_MANY_STRIPS, _USUAL_STRIPS = 96, 32
_FEWEST_STRIPS, _FEW_COLUMNS = (8, 2), 2**13  # under that many columns, and from there on
_NARROWEST_BAND, _WIDEST_BAND, _USUAL_BANDS = 2**14, 2**16, 8
_PIECE_VALUES, _LEAST_PIECE_ROWS = 2**20, 2**12  # with fewer rows, a Gram matrix's term dominates
_SMALL_JOB_VALUES = 2**23
_EASY_EIGENPROBLEM, _MOST_BLOCKS = 1024, 8
_DEEPEST_BASIS = 3200  # unless three blocks are more; it bounds the coordinator's memory
_WIDEST_MERGE = 3072  # all sites' summaries side by side; their Gram matrix takes 75 MB


def _power_of_two_from(x: float) -> int:
    return 1 << max(0, -int(-x // 1) - 1).bit_length()


def shard_count(rows: int, entries: int, columns: int) -> int:
    """Enough shards to fit memory and keep cores busy, but few enough to keep them dense."""
    to_fit = max(rows / 2**16, entries / max(2**23, 24 * columns))
    to_share = max(min(entries / 2**22, rows / 2**11), min(8, entries / 2**16))
    return _power_of_two_from(max(to_fit, to_share))


class Slope(IntEnum):
    """Of the spectrum around eigenvalue k. The flatter it is, the more spares it calls for."""

    STEEP = 0
    GENTLE = 1
    FLAT = 2


@dataclass(frozen=True)
class Layout:
    """The widths of a job's matrices, and its strips of columns."""

    columns: int
    k: int
    settings: SolverSettings
    inherited: int = 0  # leading directions of the start: the parent's components and spares
    parent_version: int = 0  # so that each night draws other random directions
    spectrum: Slope = Slope.STEEP  # as the merge has shown it
    merges: bool = True  # whether the start comes from the sites' summaries, or else from noise

    @property
    def textbook(self) -> bool:
        """Whether this is plain EM in float64, with everything through the coordinator."""
        return self.settings.method == "textbook"

    @property
    def exact_type(self) -> str | None:
        """The floats that large messages are sent as, unless they are rounded."""
        return {"fast": None, "float32": "float32", "textbook": "float64"}[self.settings.method]

    @property
    def small(self) -> bool:
        """Whether a round's latency costs far more than its bytes."""
        return self.columns * self.k <= _SMALL_JOB_VALUES

    @property
    def flat(self) -> bool:
        """Whether the spares are about as many as the components, or more."""
        return self.spectrum is Slope.FLAT

    @property
    def m(self) -> int:
        """The directions that the rounds refine: k and some spares."""
        if self.textbook:
            return self.k
        spares = max(8, self.k // 4)
        spares += min((0, 3 * spares // 2, self.k + spares + SCOUTS)[self.spectrum], _MOST_WIDENING)
        width = self.k + spares + SCOUTS
        padded = width if self.flat else width + _SCALE_BYTES  # a flat job needs every spare
        overs = padded % _PRODUCT_WIDTH, width % _PRODUCT_WIDTH, 0
        return min(self.columns, self.k + spares - next(o for o in overs if o <= spares // 4))

    @property
    def found_scouts(self) -> int:
        """A warm job's scouts that start from the merge of what lies outside the parent."""
        return _FOUND_SCOUTS if self.inherited and self.merges else 0

    @property
    def random_scouts(self) -> int:
        """Those that start from noise, and look for what the merge cannot see."""
        if self.textbook:
            return 0
        # A small job's bytes are cheap, and a warm one's rounds are mostly a search.
        own = SCOUTS * (1 if not self.small else 3 if self.inherited else 2)
        return own + (_FOUND_SCOUTS if self.inherited and not self.merges else 0)

    @property
    def scouts(self) -> int:
        """Directions that climb on their own, however weak they are at first."""
        return self.found_scouts + self.random_scouts

    @property
    def width(self) -> int:
        """The columns of W."""
        return self.m + self.scouts

    @property
    def most_basis(self) -> int:
        """The columns that the basis may reach. A deeper one slows each round."""
        return min(_MOST_BLOCKS * self.width, max(3 * self.width, _DEEPEST_BASIS))

    @property
    def most_span(self) -> int:
        """The directions of the basis that Rayleigh-Ritz may search, while all sites wait."""
        return max(3 * self.width, _EASY_EIGENPROBLEM)

    @property
    def most_last_span(self) -> int:
        """The same in a last round, where only the eigenproblem's memory counts."""
        return max(self.most_span, _WIDEST_MERGE)

    @property
    def merged_rank(self) -> int:
        """The directions of the start that come from the merge."""
        return self.m - self.inherited + self.found_scouts

    def widenings(self) -> list["Layout"]:
        """This layout for each shape of spectrum."""
        return [replace(self, spectrum=shape) for shape in Slope]

    def summary_rank(self, sites: int) -> int:
        """The directions that each site contributes to the merge."""
        rank = max(self.merged_rank, min(_WARM_SUMMARY, self.columns) if self.inherited else 0)
        return min(rank, max(_WIDEST_MERGE, 2 * rank) // sites)

    @cached_property
    def strip_width(self) -> int:
        """Columns in a strip, a power of two."""
        if self.spectrum or self.inherited:  # which are known only after the strips are in use
            return replace(self, spectrum=Slope.STEEP, inherited=0).strip_width
        fitting = min(_WIDEST_STRIP, _STRIP_BYTES // (4 * self.width))
        if self.columns > _MANY_STRIPS * fitting:  # their calls would cost more than their memory
            fitting = min(_WIDEST_STRIP, 2 * fitting)
        # More strips share out better, but each costs some thirty calls a round at every site.
        fewest = _FEWEST_STRIPS[self.columns >= _FEW_COLUMNS]
        worth_its_calls = min(_STRIP_BYTES // (8 * self.width), self.columns // fewest)
        widest = min(fitting, max(self.columns // _USUAL_STRIPS, worth_its_calls))
        return 1 << max(512, widest).bit_length() - 1

    @property
    def strips(self) -> int:
        """The number of strips."""
        return -(-self.columns // self.strip_width)

    def items(self, strip: int) -> int:
        """The number of a strip's columns."""
        return min(self.strip_width, self.columns - strip * self.strip_width)

    def span(self, strip: int) -> slice:
        """A strip's columns."""
        return slice(strip * self.strip_width, strip * self.strip_width + self.items(strip))

    @property
    def piece_rows(self) -> int:
        """About the most rows whose scores one task of a private job works on."""
        return max(_LEAST_PIECE_ROWS, _PIECE_VALUES // self.width)

    @property
    def band_width(self) -> int:
        """Columns in a band: whole strips, whose moments travel together."""
        usual = _power_of_two_from(self.columns / _USUAL_BANDS)
        return min(max(usual, _NARROWEST_BAND, self.strip_width), _WIDEST_BAND)

    @property
    def bands(self) -> int:
        """The number of bands."""
        return -(-self.columns // self.band_width)

    def band(self, band: int) -> slice:
        """A band's columns."""
        return slice(band * self.band_width, min((band + 1) * self.band_width, self.columns))


def deal(count: int, weights: list[int]) -> list[int]:
    """Give each of `count` units to one of the weights, interleaved and in proportion."""
    owed, takers, total = [0] * len(weights), [], sum(weights)
    for _ in range(count):
        owed = [have + weight for have, weight in zip(owed, weights, strict=True)]
        takers.append(owed.index(max(owed)))
        owed[takers[-1]] -= total
    return takers
