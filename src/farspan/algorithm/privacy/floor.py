"""What the coordinator makes of the floor that the sites' noise puts under the residuals."""

from collections.abc import Sequence

import numpy as np

from farspan.algorithm.columns import Columns
from farspan.algorithm.decision import Remedy
from farspan.algorithm.layout import Layout
from farspan.algorithm.ritz import Spectrum
from farspan.algorithm.stop import Verdict
from farspan.arrays import Array, reciprocal

# The noise's share of the variance, before shrinking: above the first, masks are worth their bytes,
# and above the second, low caps and averaging do better than the main loop.
_CHEAP, DEAR = 0.0015, 0.02
_BENT = 1.2  # shrinking moves a component towards directions that cost more than noise does
_LEAST_HEADROOM = 0.15
_PROBE_ERROR = 1.5  # the probes may show the floor's square this much too high
_PATIENCE, _MOST_ROUNDS = 8, 30
_TINY = 1e-100
_MOST_CAUTION = 2e-3  # the bias of `Floor.cautious`
_GRAM_MARGIN, _MOST_DROPPED = 1000, 0.03  # see `Floor.least_new`
_AVERAGING = 2  # under the floor, later rounds add about this many times the last gain
_STALLED = 0.05  # of what is missed: a round's gain


def headroom(values: Array, trace: float, columns: Columns) -> float:
    """How far the least of the values is above those that chance gives the rest, relatively.

    An error along such directions costs that much more than its residual shows.
    """
    spread = 1 / max(columns.effective_count(len(values)), 1) + 1 / columns.rows
    chance = max(trace - values.sum(), 0) * spread
    return float(max(1 - chance / (values.min() or _TINY), _LEAST_HEADROOM))


class Floor:
    """`variance` is that of all sites' noise on one value of X'Z, for a Z of unit length."""

    def __init__(self, variance: float, columns: Columns, layout: Layout) -> None:
        self._plain = variance * columns.used_count
        self._weighted = variance * columns.inverse_scale_squares
        self._columns = columns
        self._layout = layout

    @property
    def least_new(self) -> float:
        """The least new part of a basis vector, squared, that a noised Gram matrix can measure.

        Its noise is divided by that part, and would pass for variance.
        """
        noise = np.sqrt(self._layout.m * self._columns.private_sites) / self._columns.rows
        return float(min(_GRAM_MARGIN * noise, _MOST_DROPPED)) if self._plain else 0.0

    def cautious(self, scatter: Array) -> Array:
        """A noised Gram matrix, less a share of its diagonal that covers the noise's norm.

        A mix that cancels magnifies the noise, and now this even more, so it cannot seem strong.
        Blocks that are each new enough can still cancel together, more with every round.
        """
        if not self._plain:
            return scatter
        layout, columns = self._layout, self._columns
        each = 2 * np.sqrt(layout.m * columns.private_sites) / columns.rows
        share = min(2 * np.sqrt(layout.most_basis) * each, _MOST_CAUTION)
        lowered: Array = scatter - share * np.diag(np.diag(scatter))
        return lowered

    def removed_from(self, now: Spectrum) -> Spectrum:
        """With the residuals that more rounds can still remove."""

        def above(lengths: Array, floor: float) -> Array:
            squares = np.square(lengths) - _PROBE_ERROR * floor * reciprocal(now.values)
            return np.sqrt(squares.clip(0)) if floor else lengths

        return now._replace(
            residuals=above(now.residuals, self._plain),
            weighted_residuals=above(now.weighted_residuals, self._weighted),
        )

    def remedy(self, now: Spectrum) -> Remedy:
        """What to do about the noise of coded sums."""
        k, sites = self._layout.k, self._columns.private_sites
        share = self._plain * k / (now.values[:k].sum() or _TINY)
        if share > DEAR * max(sites - 1, 1):
            return "averaging"
        dear = share > _CHEAP * headroom(now.values[:k], self._columns.trace, self._columns)
        return "masks" if dear and sites > 2 else None

    def amend(self, verdict: Verdict, history: Sequence[Spectrum]) -> Verdict:
        """Go on while rounds pay under the floor, and stop once capped rows have stalled them."""
        if not self._plain or len(history) < 2:
            return verdict
        before, now = (each.values[: self._layout.k].sum() for each in history[-2:])
        gain, loss = 1 - before / (now or 1), self._layout.settings.loss
        if min(_AVERAGING * gain, self._share(history[-1])) > loss and len(history) <= _PATIENCE:
            # Every direction's steps then average the noise down, whatever its own residual.
            return Verdict(verdict.missed, "the variance is still rising", history[-1].values > 0)
        stalled = (missed := verdict.missed or 0) > loss and gain < _STALLED * missed
        if len(history) > (_PATIENCE if stalled else _MOST_ROUNDS):
            return verdict._replace(unmet=None)
        return verdict

    def cost(self, now: Spectrum, missed: float | None) -> float:
        """The share of the variance that the noise, and any stall, has kept from the result."""
        if not self._plain:
            return 0.0
        settings = self._layout.settings
        stall = max((missed or 0) - settings.loss, 0) if settings.rounds is None else 0
        room = headroom(now.values[: self._layout.k], self._columns.trace, self._columns)
        return _BENT * self._share(now) / room + stall

    def _share(self, now: Spectrum) -> float:
        values, residuals = now.values[: self._layout.k], now.residuals[: self._layout.k]
        lost = np.minimum(np.square(residuals) * values, _PROBE_ERROR * self._plain)
        return float(lost.sum() / (values.sum() or 1))
