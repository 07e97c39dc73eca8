"""A private job's course: which passes, searches and checks it makes, and for how much exposure.

Every choice here rests on released values, so all sites make it alike. The job's limit on the cost
has no say in any, so the same job with a higher limit repeats its bits and pays nothing more.
"""

import math

import numpy as np

from farspan.algorithm.privacy import estimate, gram, lookout, price, variances
from farspan.algorithm.privacy.estimate import Estimate, Step
from farspan.algorithm.privacy.lookout import Probes, Sight
from farspan.algorithm.privacy.pace import Pace
from farspan.algorithm.privacy.passes import Dose, Frame, flatness
from farspan.algorithm.privacy.price import Price
from farspan.algorithm.privacy.strips import Strips
from farspan.arrays import Array
from farspan.dataflow.blocks import mixed
from farspan.specs import (
    MAX_PRIVACY_COST,
    Lookout,
    Solution,
)

# Shares of the usual exposure, in a first job and in a night.
_LOOK, _RITZ, _PRICE = (0.03, 0.12), (0.025, 0.12), (0.015, 0.14)
ENOUGH = 0.015  # for each of those in a night
_FORECAST, _SEARCH, _LEAST_LEFT = 0.01, 0.04, 0.1  # the same; the last is for the passes
_SPARE, _MOST_SEARCH = 0.3, 0.15  # of the spare exposure, for a search or further passes; in all
_CHECK_SPARE, _MOST_CHECK = (0.9, 0.2), 0.44  # the same for a check
_DOUBT = 2e-4, 8e-4  # about the cost, for which a check spends more

_OPENING = 2, 1  # passes before round 0
_FIRST_PASS = 0.03, 0.15  # of a first job's passes' exposure, and the same if noise is loud
_LOUD_FORECAST, _LOUD, _LOUD_SPARES = 0.01, 0.07, 2  # the first two are costs of the noise
# From this last value over the kth, Rayleigh-Ritz also takes in the two earlier passes' directions.
_FLAT, _GRAM = 0.75, 0.15  # the last is its share of a pass's exposure
_HORIZON = 10  # nights, over which a night's caps expect its noise to be averaged

_MOST_SEARCHES, _MOST_MENDS = 3, 2
_AUDIBLE = 0.3  # the most that a search's noise may cost its scouts
_ENTERING = 0.3  # of a direction: what scouts must bring near the components
_BENEATH = 0.75  # of the last spare: the variance that a trend may have had before it rose
_DISPLACED = 1.3  # of the same: a rise that may be of a direction that scouts have displaced
_DEARER = 1.5  # times its parent's cost, from which a night makes further passes


class Course:
    """One job. Call `forecast` first, unless it has a `parent` to go on from."""

    variances: variances.Variances  # by the last check

    def __init__(self, strips: Strips, parent: Solution | None) -> None:
        self.strips, self.outlet, self.job = strips, strips.outlet, strips.job
        self.warm, self.probes = parent is not None, Probes(strips)
        self.before = parent.quality.privacy_cost if parent else 0.0
        self.history: list[float] = []
        self.missed: float | None = None
        self.lookout: Lookout | None = parent.lookout if parent else None
        if self.lookout and self.lookout.strip_width != self.job.layout.strip_width:
            self.lookout = None
        if parent and parent.loud and self.before > _LOUD:
            strips.loud, strips.m = True, strips.k + len(parent.spare_variances or [])
        self.reserve = self._usual(_LOOK) + self._usual(_RITZ) + self._usual(_PRICE)

    @property
    def rounds(self) -> list[float]:
        """The components' sum of squares after the opening passes, and after each later one."""
        return self.history[_OPENING[self.warm] - 1 :]

    async def forecast(self) -> tuple[float, float]:
        """About the least and the most that the job will cost."""
        strips = self.strips
        least, most = await price.forecast(strips, self.probes, _FORECAST * self.outlet.usual)
        if least > _LOUD_FORECAST:  # each spare would add to the noise of all
            strips.loud, strips.m = True, min(strips.m, strips.k + _LOUD_SPARES)
        return least, most

    async def run(self) -> tuple[Estimate, Price]:
        """The result, with the components first, and its check."""
        strips, usual = self.strips, self.outlet.usual
        left = 0.999 * usual - self.outlet.planned + strips.items.recounted - self.reserve
        left = max(left, _LEAST_LEFT * usual)
        if self.warm:
            start = await estimate.inherited(strips)
            found = await self.passes(start, self.pace(left, left), False)
        else:
            left, loud = left - _SEARCH * usual, strips.loud
            pace = self.pace(left, _FIRST_PASS[loud] * left, _OPENING[False] - loud)
            found = await self.passes(await estimate.first(strips), pace, True)
        found, hidden = await self.searched(found)
        found, measured = await self.checked(found, hidden)
        for _ in range(_MOST_MENDS * self.warm):
            if not self.is_dearer(measured.cost):
                break
            more = _SPARE * self.spare
            found = await self.passes(found.floored(strips), self.pace(more, more / 4), True)
            boost = max(min(more / 4, _SPARE * self.spare) / self.reserve, 1)
            found, measured = await self.checked(found, hidden, boost)
        return found, measured

    def _usual(self, shares: tuple[float, float]) -> float:
        return self.outlet.share(shares[self.warm], ENOUGH if self.warm else math.inf)

    @property
    def spare(self) -> float:
        """The exposure that the job may still spend, beside its last check."""
        return max(0.999 * self.outlet.most - self.outlet.planned - self.reserve, 0)

    async def passes(self, old: Estimate, pace: Pace, turning: bool) -> Estimate:
        """As many as the pace calls for."""
        strips, k, earlier, useful = self.strips, self.strips.k, list[Frame](), turning
        while True:
            round = len(self.history) + 1 - _OPENING[self.warm]
            name = f"opening pass {len(self.history) + 1}"
            strips.source.begin(*(("round", round) if round > 0 else (name, None)))
            slack = 0 if self.job.layout.small else pace.moved / 4
            dose = Dose(pace.exposure, pace.horizon, k, slack=slack)
            step = await estimate.stepped(strips, old, dose, turning, pace.is_opening)
            flat = max(flatness(step.values, k) / 2, 1)
            last = pace.note(step.moved * flat, step.cost * flat, self.spare)
            strips.loud |= not self.warm and len(self.history) > 2 and step.cost > _LOUD
            self.history.append(float(step.values[:k].sum()))
            self.missed = pace.missed
            strips.source.converging(self.missed, [each / strips.trace for each in self.rounds])
            earlier = [old.frame, *earlier]
            slow = useful and pace.is_moving and step.values[-1] > _FLAT * step.values[k - 1]
            slow = bool(slow and not last and len(self.history) > 1)
            new = await estimate.settled(strips, step, last, base=old.frame if slow else None)
            if slow:
                faster = await estimate.accelerated(strips, new, earlier, _GRAM * pace.exposure)
                new, useful = faster or new, faster is not None
            for frame in earlier[slow:]:
                frame.drop()
            old, earlier = new, earlier[:slow]
            if last:
                return old

    def pace(self, exposure: float, first: float, opening: int = 0) -> Pace:
        """For passes that share an exposure. A night's are averaged with those of many others."""
        fixed = self.job.settings.rounds
        count = None if fixed is None else _OPENING[self.warm] + fixed
        horizon = max(exposure, _HORIZON * self.outlet.usual * self.warm)
        return Pace(self.outlet, self.job.settings.loss, exposure, first, horizon, opening, count)

    async def searched(self, old: Estimate) -> tuple[Estimate, Array]:
        """With any trends that scouts can find. Also the values of those that they cannot."""
        strips, k = self.strips, self.strips.k
        if strips.m == self.job.columns:
            return old, np.zeros(0)
        exposure = self._usual(_LOOK)
        if self.warm and strips.items.surge * strips.scale**2 > old.frame.values[k - 1]:
            exposure = max(exposure, min(_SPARE * self.spare, ENOUGH))
        sight, beneath = await self._look(old.frame, exposure), _BENEATH
        alarm = not self.lookout or sight.is_alarming(old.frame.values, k)
        for _ in range(_MOST_SEARCHES):
            if not alarm or not (exposure := self._search_exposure(old.frame)):
                break
            strips.source.begin("search")
            scouts = await lookout.search(strips, self.probes, old.frame, sight, exposure)
            beneath, merged = 0, await self._merged(old, scouts, exposure)
            if merged:
                old = await estimate.settled(strips, merged, True)
            sight = await self._look(old.frame, exposure)
            displaced = sight.rises < _DISPLACED * old.frame.values[-1]
            sight = sight._replace(rises=sight.rises * ~displaced)
            alarm = merged is not None and bool(sight.rises.any())
        rises = (sight.rises + beneath * old.frame.values[-1]) * (sight.rises > 0)
        rises *= self.lookout is not None
        hidden = np.maximum(rises, sight.crowds)
        if not self.lookout or (not beneath and rises[0] < old.frame.values[k - 1]):
            self.lookout = sight.now
        return old, hidden

    async def _look(self, frame: Frame, exposure: float) -> Sight:
        return await lookout.look(self.strips, self.probes, frame, self.lookout, exposure)

    def _search_exposure(self, frame: Frame) -> float:
        """Of each of its passes, or 0 if the job cannot afford one that would find anything."""
        strips, weakest = self.strips, frame.values[self.strips.k - 1 : self.strips.k]
        most = min(_SPARE * self.spare, _MOST_SEARCH) / (lookout.PASSES + 2)
        if self.job.settings.rounds is not None or not most:
            return 0.0
        cost = strips.noise_cost(strips.usual_noise(lookout.SCOUTS, most), weakest)[0]
        return most if cost < _AUDIBLE else 0.0

    async def _merged(self, old: Estimate, scouts: Estimate, exposure: float) -> Step | None:
        """The best directions of both, unless no scout comes near the components."""
        strips, k, m, (a, b) = self.strips, self.strips.k, self.strips.m, (old.frame, scouts.frame)
        mix = np.pad(a.mix, [(0, size) for size in b.mix.shape])
        mix[len(a.mix) :, m:] = b.mix
        both = Frame(a.strips + b.strips, a.scores + b.scores, mix, np.r_[a.values, b.values])
        found = await gram.ritz(strips, both, m, exposure)
        near = found.values >= (found.values[k - 1] + found.values[m - 1]) / 2
        if np.square(found.mix[m:, near]).sum() < _ENTERING:
            b.drop()
            return None
        values = estimate.floored(strips, found.values[:m], k)
        order = estimate.beside_noise(found.mix[:m, :m], a.values, values)
        order = np.vstack([order, np.pad(found.mix[m:, :m], ((0, 0), (0, 1)))])
        return Step(strips.kept(mixed([old.table, b.w], order)), values, 0, 0)

    async def checked(
        self, old: Estimate, hidden: Array, boost: float = 1
    ) -> tuple[Estimate, Price]:
        """With the best directions first. `boost` is a factor on the usual exposure."""
        strips = self.strips
        strips.source.begin("price")
        found = await gram.ritz(strips, old.frame, strips.m, boost * self._usual(_RITZ))
        exposure = boost * self._usual(_PRICE)
        most = min(exposure + _CHECK_SPARE[self.warm] * self.spare, _MOST_CHECK)
        doubt = max(_DOUBT[self.warm], self.before / 5)
        probing = price.Probing(exposure, max(most, exposure), doubt, self.before)
        self.variances = await variances.measured(
            strips, old.frame, found, variances.TOTALS * probing.most
        )
        trace = self.variances.trace
        measured = await price.price(strips, self.probes, old.frame, found, hidden, probing, trace)
        if self.job.settings.rounds is not None:  # the passes may have ended far from their goal
            measured = measured._replace(cost=min(measured.cost + (self.missed or 0), 1))
        return old.turned(strips, found.mix, self.variances.values), measured

    def is_dearer(self, cost: float) -> bool:
        """Whether a night has lost so much against its parent that it should spend more."""
        before, loss = self.before, self.job.settings.loss
        dear = cost > _DEARER * before + loss or before < MAX_PRIVACY_COST < cost
        worth = self.spare > self.outlet.usual and not self.strips.loud
        return dear and worth and self.job.settings.rounds is None
