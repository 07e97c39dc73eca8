"""How the residuals' probes leave a site: as a pass does.

Together they are a compressed copy of every item's line, which a reader can solve for a few items.
Other rows hide nothing, as they may use few items or repeat in another job. So each row is capped,
the noise covers what an entry adds to all of the probes, and only the sites' total can be decoded.
That noise grows with their number, so a job shows only as many as its rows can bear.
"""

import math
from collections.abc import Sequence
from dataclasses import replace
from typing import NamedTuple

import numpy as np

from farspan.algorithm.columns import Columns
from farspan.algorithm.privacy import caps, dose, sizes
from farspan.algorithm.privacy.noise import Outlet
from farspan.algorithm.privacy.scores import Scores
from farspan.algorithm.privacy.sizes import Guard, RowSizes
from farspan.algorithm.rows import Rows
from farspan.arrays import Array
from farspan.sums.masked import Masks

_FEWEST = 32
_AFFORDABLE = 3e-4  # the deviation that the noise may give the cost
_CAP_SQUARED = 40  # about, for each component, in usual entries: it leaves most long rows whole
_WHOLE, _BEYOND = 0.98, 2  # the least share of rows under the cap, and its most over the eighth row
_QUANTILE, _VALUES = 0.02, 0.96  # shares of the exposure; there are two quantiles
# Where even the fewest probes would leave the cost to chance, spare exposure buys less noise.
_EASED, _LEAST_EASED = 2, 3.2  # the most that it is divided by, and the least sigma
_BIAS = (
    0.5  # about the cost that the cap adds, over the square of the variance's share that it takes
)
_MOST_SPARED = 4  # times the cap
_STEPS = 16  # of rounding, in one deviation of the noise


def _entry_parts(own: RowSizes, white: Array, shown: int) -> Array:
    """What an entry adds to each probe, with the row's values and scores as they were loaded.

    Exact PCA follows long rows. One with more entries than there are probes cannot be solved for
    even without noise, so it counts for less.
    """
    parts = sizes.row_lengths(white) * own.amplitudes / np.square(own.factors)
    return np.asarray(parts / (own.unknowns / shown).clip(1, _MOST_SPARED))


class Probing(NamedTuple):
    """What the sites have agreed on, with one site's outlet and masks."""

    shown: int  # how many probes leave
    cap: float
    scales: Array  # the deviations of the components' scores
    units: Array  # and of a private site's noise on each component's probes
    outlet: Outlet
    masks: Masks

    def weights(self, own: RowSizes, z: Array) -> Array:
        """The part of each row that is under the cap."""
        white = z / self.scales.astype(z.dtype)
        return sizes.weights(_entry_parts(own, white, self.shown), self.cap)

    def sent(self, probed: Array) -> Array:
        """A site's sums over its weighted rows, with noise and masks."""
        noised = self.outlet.noised("probed", probed[: self.shown], self.units) / self.units
        return self.masks.cover(0, np.rint(_STEPS * noised).astype(np.int64).view(np.uint64))

    def total(self, sent: Sequence[Array]) -> Array:
        """Of what all sites have sent."""
        return np.asarray(np.sum(sent, axis=0).view(np.int64) * (self.units / _STEPS))


async def _afforded(
    columns: Columns, values: Array, outlet: Outlet, most: int
) -> tuple[int, float, float, Outlet]:
    """The number of probes, the cap and one site's sigma, by figures that all sites know."""
    share, paid = dose.own_share(columns, True), outlet.deviation(_VALUES)
    slope = np.linalg.norm(values / (values - values.min() / 2)) / (values.sum() * columns.rows)
    each = max(columns.private_sites, 1) * share * math.sqrt(2) * slope / _AFFORDABLE
    usual = _CAP_SQUARED * len(values) * columns.trace / max(columns.entries, 1) or 1
    least = min(max(paid / _EASED, _LEAST_EASED), paid)
    wanted = float(np.clip((each * usual * math.sqrt(_FEWEST)) ** -0.5, least, paid))
    if (sigma := await outlet.afforded(_VALUES, wanted)) != wanted:
        outlet = replace(outlet, key=outlet.key.derive(sigma))  # other sums need other masks
    shown = int(np.clip((sigma * sigma * each * usual) ** -2, _FEWEST, most))
    return shown, float(each * math.sqrt(shown)) ** -0.5 / sigma, sigma * math.sqrt(share), outlet


def _cheapest(counts: Array, least: float, most: float, afforded: float) -> float:
    """Of four caps: the one whose noise and bias cost least, by a histogram of the rows' parts."""
    rungs = np.flatnonzero(counts)
    each = sizes.height(np.linspace(sizes.rung(least), sizes.rung(most), 4).astype(int))
    parts = np.minimum(sizes.height(rungs), most)
    taken = (
        (parts - each[:, None]).clip(0) @ (parts * counts[rungs]) / (parts * parts @ counts[rungs])
    )
    return float(each[np.argmin(_AFFORDABLE * np.square(each / afforded) + _BIAS * taken * taken)])


async def agree(
    rows: Rows, guard: Guard, outlet: Outlet, round: int, scores: Scores, values: Array, most: int
) -> Probing:
    """For components with those pooled sums of squares, and up to `most` probes.

    The outlet's key must depend on all that decides the site's sums.
    """
    shown, afforded, sigma, outlet = await _afforded(rows.columns, values, outlet, most)
    site, secret = rows.site, outlet.key.derive("masks")
    scales = np.sqrt(values / rows.columns.rows)

    def histogram(own: RowSizes, white: Array) -> Array:
        return sizes.histogram(_entry_parts(own, white, shown))

    async def proposal() -> list[Array]:
        """A site with too few rows counts as one."""
        counts = await counted()
        least, top = (outlet.quantile("cap", _QUANTILE, counts, share) for share in (_WHOLE, 1))
        cap = min(max(afforded, least), _BEYOND * top or afforded)
        cap = _cheapest(counts, cap, top, afforded) if cap < top else cap
        return [sizes.rung(np.array([cap])), np.array(float(rows.count if top else 1))]

    counted = scores.over(scales).sample(site, "parts of the probes", guard, histogram)
    (cap,), keys = await caps.exchanged(site, round, 0, proposal, secret)
    masks = Masks(secret, [key.tobytes() for key in keys], site.sites.index(site.name))
    return Probing(shown, cap, scales, sigma * math.sqrt(shown) * cap * scales, outlet, masks)
