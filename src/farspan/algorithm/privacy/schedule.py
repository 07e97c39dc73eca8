"""From which directions a private job starts, how many rounds it makes, and what each may spend.

Every decision rests on released sums, so all sites make it alike. The job's limit on the cost has
no say in any, so the same job with a higher limit repeats its bits and pays nothing more.
"""

from typing import NamedTuple

import numpy as np

from farspan.accountant import MOST_MU_SQUARED
from farspan.algorithm.privacy import denoise, forecast
from farspan.algorithm.privacy.basis import beside, random_directions
from farspan.algorithm.privacy.rivals import exposure_to_see
from farspan.algorithm.privacy.rounds import Dose, Rounds
from farspan.algorithm.privacy.sample import SAMPLED_DOSES
from farspan.algorithm.privacy.start import guessed, sampled
from farspan.algorithm.privacy.state import Inherited
from farspan.algorithm.privacy.strips import Strips
from farspan.algorithm.privacy.sums import Pool, Variances
from farspan.arrays import Array
from farspan.dataflow.blocks import Block
from farspan.specs import MAX_PRIVACY_COST

_COLD, _WARM = np.array([0.1, 0.05]), np.array([0.24, 0.27])  # of a dose: to choose, and to check
_LEAST_CARE = 0.4
_MOST_DOSE = 0.5  # so that the noise on a line of any pass is 1.5 caps or more
_FIRST_DOSE = 1 / 115  # of a cold job's exposure for its rounds
_FURTHER = 0.03  # the least dose of a night's second round
_GROWTH = 2.2, 1.5  # of each dose over the last: in a large job, whose passes are dear, and else
_SEARCHING = 0.6  # the same where passes are fine enough, and rounds only search the outside
_LEAST_ROUNDS, _MOST_ROUNDS, _FORECAST_ROUND, _LOOK_EVERY = 4, 40, 3, 3
_SAMPLED, _FULL_ROUNDS = 0.25, 4  # a sample's share of the exposure, and the usual rounds after it
_SLOWING = 1 / 3  # about what a round gains of what the last one did
_SEARCHED = 128  # random directions
_BEARABLE = 7e-3  # the stated miss from which a job spends more than is usual
_OVERSTATED = 2.5  # about the stated miss over the true one, where noise is all that is left
_FLOORED = 1.05  # the rounds' values over their measured sum, from which noise has set many
_LEAP = 0.02  # a round's gain, after which a cold job does not stop
_DOUBTS = 3  # times its doubt: how far a check may overstate the miss
_RECHECK = 4  # times the last check's exposure
_DEARER = 1.25  # times its parent's: the same for a night whose parent's cost had to be accepted
_SEARCH = 0.2  # of what a night has for its round
_MOST_LOOK = 0.12  # the exposure that a look may take if it must
_LEAD, _LED_ROUNDS = 2e-3, 3  # what a lead may add to the miss, for a night to follow it so far
_PLANNED = 0.94  # of the usual exposure. The rest is for the looks that large data needs.
_VARIANCES, _TOTAL, _LEFT = (0.05, 0.08), 0.01, 0.01  # of the exposure, for after the rounds
_VAGUE_TOTAL = 0.01  # the deviation from which the total is measured as closely as the variances


class Found(NamedTuple):
    """Values are sums of squares of the products' scores. Directions that are lacking are zero."""

    w: Block  # the components and then the spares
    values: Array
    low: Array  # these two bound the components' values
    high: Array
    residuals: Array | None  # if noise lets them be measured
    miss: float
    unseen: float
    total: float  # of the rows' squared distances from the released mean
    total_deviation: float
    history: list[float]  # the components' values at the start, and after each round
    gain: float  # the share that the last round added
    ceiling: float = 0.0  # on the values outside the spares
    unbounded: float = 0.0  # as in `Variances`
    level: float = 0.0  # as in `Check`


async def begun(strips: Strips, start: Inherited | None) -> Rounds:
    """One read gives the rows' sizes, their probes, and their scores on any `start`.

    A night's scouts come from the items whose counts rose, and from a search of all rows.
    """
    rounds, items = Rounds(strips), strips.items

    def column(values: Array) -> Block:
        return strips.constant(
            lambda s: (strips.of(values, s) * strips.scale).astype("f4")[:, None], 1
        )

    if start and strips.published.any():
        strips.source.begin("search")
        risen = await denoise.shrunk(strips, column(items.rise), column(items.rise_noise))
        others = random_directions(strips, max(strips.m - start.w.width, 0) + _SEARCHED)
        await rounds.begin(beside(start.w, risen, others), start.values, start.miss)
    await strips.measure()
    return rounds


async def run(rounds: Rounds, start: Inherited | None) -> Found:
    """A cold job, unless it has `begun` with a `start`."""
    schedule, strips = _Schedule(rounds), rounds.strips
    await schedule.measure()
    if strips.published.any():
        with strips.outlet.keeping(schedule.kept):
            await (schedule.warm(start) if start else schedule.cold())
    return await schedule.found(start)


class _Schedule:
    def __init__(self, rounds: Rounds) -> None:
        strips = rounds.strips
        self._strips, self._outlet, self._rounds = strips, strips.outlet, rounds
        self._fixed, self._growth = strips.job.settings.rounds, _GROWTH[strips.job.layout.small]
        self._is_large = not strips.job.layout.small
        self._reserved = 0.0  # what a round must leave for the look after it
        self._care = 1.0  # on all but the pass. A large miss shows through much noise.
        self._for_variances = _VARIANCES[strips.job.layout.inherited > 0]
        self.kept = (self._for_variances + _LEFT) * self._outlet.usual

    async def measure(self) -> None:
        """Call it first."""
        self._total = await self._rounds.sums.squares(_TOTAL * self._outlet.usual)
        self._rounds.total = self._total[0]

    async def cold(self) -> None:
        """Early rounds can teach little, so they are on a sample, or else spend little."""
        strips, rounds = self._strips, self._rounds
        if found := await sampled(strips, min(_SAMPLED * self._usual_left, _MOST_DOSE)):
            doses, done = await self._after_sample(*found), len(SAMPLED_DOSES)
        else:
            await rounds.begin(*await guessed(strips), 1)
            doses, done = self._doses(), 0
        for number, dose in enumerate(doses, done + 1):
            if number == _LEAST_ROUNDS + 1 and not done and self._fixed is None and rounds.is_flat:
                await self._search(dose)
            await rounds.round(self._split(dose, _COLD))
            is_last = number == done + len(doses)
            if number == min(max(_FORECAST_ROUND, done + 1), done + len(doses)):
                await strips.site.compute(
                    forecast.announce, strips, rounds.values, rounds.checked.miss
                )
            may_stop = self._fixed is None and number >= _LEAST_ROUNDS
            if is_last or (may_stop and self._is_settled(dose)):
                await self._look()
                if self._is_settled(dose):
                    break
            elif may_stop and not rounds.is_loud and (number - _LEAST_ROUNDS) % _LOOK_EVERY == 0:
                await self._look(dose / 4)
        await self._improve(dose, _COLD, _BEARABLE)

    async def _after_sample(self, w: Block, values: Array) -> list[float]:
        """Searches for what the sample lacked, as a night does. Gives the doses of the rounds."""
        strips, rounds, self._is_large = self._strips, self._rounds, True
        strips.source.begin("search")
        await rounds.begin(beside(w, random_directions(strips, _SEARCHED)), values, 1)
        w.drop()
        count = _FULL_ROUNDS if self._fixed is None else self._fixed + 1
        await rounds.search(rounds.m, _SEARCH * min(self._usual_left / count, _MOST_DOSE) / 4)
        return count * [min(self._usual_left / count, _MOST_DOSE)]

    async def warm(self, start: Inherited) -> None:
        """One round serves, unless the rows have changed much."""
        strips, rounds = self._strips, self._rounds
        rounds.inherit(await self._ceiling())
        self._care = max(MAX_PRIVACY_COST / max(start.miss, MAX_PRIVACY_COST), _LEAST_CARE)
        if self._outlet.most < 2 * self._outlet.usual:  # so the last look needs some of the usual
            look = exposure_to_see(rounds.sums, start.values[: strips.k].min() / 2)
            self._reserved = min(2 * look, self._care * self._usual_left / 2)
        await rounds.search(rounds.m + 1, self._care * _SEARCH * self._usual_left)
        count, left = 1 + (self._fixed or 0), self._usual_left
        dose = min(left, max(left, self._spare / 2) / count, _MOST_DOSE)
        for _ in range(count):
            await rounds.round(self._split(dose, _WARM))
        await self._look()
        cost = start.miss + start.unseen
        bearable = _DEARER * cost if cost > MAX_PRIVACY_COST else _BEARABLE
        await self._improve(dose, _WARM, bearable)

    async def found(self, start: Inherited | None) -> Found:
        """The result, with its variances measured afresh."""
        strips, rounds, outlet = self._strips, self._rounds, self._outlet
        k, m, zeros = strips.k, strips.m, np.zeros(strips.k)
        strips.source.begin("variances")
        if not rounds.count:
            w = strips.constant(lambda strip: np.zeros((len(strips.places(strip)), m), "f4"), m)
            return Found(w, np.zeros(m), zeros, zeros, None, 1, 0, *self._total, [0.0], 0)

        z, last, likely = rounds.basis.columns(0, min(k, rounds.m)).z, rounds.checked, None
        is_noise = rounds.values[: z.width].sum() > _FLOORED * rounds.history[-1]
        if start and rounds.history[0] and not is_noise:  # less what the rounds' caps took
            likely = rounds.values[: z.width] * start.values[:k].sum() / rounds.history[0]
        exposure = min(self._for_variances * max(outlet.usual, outlet.planned), 0.9 * outlet.left)
        measured = await self._variances(z, exposure, likely)
        values, low, high = (np.pad(each, (0, k - z.width)) for each in measured)
        total = await self._closer_total(min(exposure, outlet.left / 2))
        values = np.r_[values, np.pad(rounds.values[: rounds.m], (0, m - rounds.m))[k:]]
        w = strips.kept((await rounds.basis.columns(0, rounds.m).times(np.eye(rounds.m, m))).w)
        await strips.made(w)
        rounds.basis.drop()
        history = rounds.history if self._fixed is None else rounds.history[-self._fixed - 1 :]
        hidden = last.beside(np.zeros(0), strips.hidden).unseen
        costs = last.residuals, last.miss, max(last.unseen, hidden)
        found = Found(w, values, low, high, *costs, *total, history, rounds.choice.gain)
        return found._replace(
            ceiling=rounds.ceiling, unbounded=measured.unbounded, level=last.level
        )

    async def _variances(self, z: Block, exposure: float, likely: Array | None) -> Variances:
        """They are measured more closely while some that matter have no lower bound."""
        rounds, outlet, loss = self._rounds, self._outlet, self._strips.job.settings.loss
        while True:
            found = await rounds.sums.variances(z, rounds.scale(z.width), exposure, likely)
            exposure *= _RECHECK
            can_pay = exposure < min(outlet.left / 2, MOST_MU_SQUARED / outlet.breadth)
            if found.unbounded <= loss or rounds.is_loud or not can_pay:
                return found

    async def _closer_total(self, exposure: float) -> tuple[float, float]:
        """And its deviation. Its error is in every share of the variance that a version states."""
        total, deviation = self._total
        if deviation <= _VAGUE_TOTAL * total or exposure < _TOTAL * self._outlet.usual:
            return self._total
        pool = Pool()
        pool.add(*self._total)
        deviation = pool.add(*await self._rounds.sums.squares(exposure))
        return float(pool.mean), deviation

    async def _improve(self, dose: float, shares: Array, bearable: float) -> None:
        """Further rounds, while the result may miss more than that and the allowance lasts.

        If the check's own noise is all that makes it seem so, a closer check is enough. A night
        searches again before its second round, and after any that gained much.
        """
        rounds, is_warm = self._rounds, shares is _WARM
        for _ in range(0 if self._fixed is not None else _MOST_ROUNDS - rounds.count):
            last, before = rounds.checked, dose
            growth = self._growth if rounds.measured > bearable / 2 else _SEARCHING
            wanted = min(max(dose * growth, _FURTHER), _MOST_DOSE, self._spare / 1.3)
            dose = min(wanted, (self._spare - self._reserved) / 1.3)
            worth = min(bearable, max(last.miss / 2, _BEARABLE))
            has_gained = rounds.choice.gain > (worth if is_warm else max(_LEAP, last.miss))
            has_gained |= is_warm and rounds.has_caught
            has_lead = is_warm and rounds.count < _LED_ROUNDS and rounds.lead > _LEAD
            mendable = last.miss - last.lost + min(last.unseen, bearable / 2)  # by more rounds
            excused = last.doubt * (is_warm and last.most <= MAX_PRIVACY_COST)  # a year is long
            is_vague = is_warm and 2 * last.doubt > bearable  # a shared residual would not show
            if mendable - excused <= bearable and not (has_gained or has_lead or is_vague):
                return
            doubt = last.doubt * _DOUBTS
            needs_round = has_gained or has_lead or mendable - doubt >= bearable
            only_checks = bearable < 4 * last.doubt and not (needs_round and dose >= before / 2)
            dose = wanted if only_checks else dose
            if dose < (2.5 * rounds.checked_with if only_checks else before / 2):
                return  # the next check would be too noisy to tell more
            split = self._split(dose, shares)
            if only_checks:
                await rounds.check(min(dose / 2, _RECHECK * rounds.checked_with), split.closer)
            else:
                if (has_gained or (is_warm and rounds.count == 1)) and not rounds.has_spikes:
                    await self._search(dose)
                await rounds.round(split)
                await self._look()

    async def _search(self, dose: float) -> None:
        """Before a round with that dose. It is a read."""
        first = len(self._rounds.values)
        await self._rounds.widen(random_directions(self._strips, _SEARCHED))
        await self._rounds.search(first, _SEARCH * dose)

    async def _ceiling(self) -> float:
        """On what lay outside the parent's spares. It falls with the total, but does not rise."""
        strips, old = self._strips, await self._strips.source.parent_solution()
        variance = (old.privacy and old.privacy.outside_variance) or 0
        share = self._total[0] / (old.total_variance or 1)
        return variance * min((old.rows - 1) * strips.scale * strips.scale, share)

    def _is_settled(self, dose: float) -> bool:
        """Whether a cold job may stop early: at its `loss`, or near it once rounds gain little."""
        loss, miss = self._strips.job.settings.loss, self._rounds.checked.miss
        is_full = self._rounds.count > 1 and dose > _MOST_DOSE / 2
        enough = _BEARABLE if self._is_large else _OVERSTATED * loss
        is_flat = is_full and _SLOWING * self._rounds.choice.gain < loss
        has_leapt = self._rounds.choice.gain > _LEAP  # caps may hide what a new component lacks
        return (miss < loss and not has_leapt) or (is_flat and miss < enough)

    async def _look(self, most: float = _MOST_LOOK) -> None:
        before, most = self._outlet.planned, min(most, _MOST_LOOK, self._spare / 1.5)
        most = max(most / (4 if self._rounds.is_loud else 1), self._outlet.left / 100)
        await self._rounds.look(most)
        self._reserved = 2 * (self._outlet.planned - before)

    def _split(self, dose: float, shares: Array) -> Dose:
        closer = dose / 8 if shares is _COLD else _MOST_LOOK / 4
        whole, closer = min(dose, 0.8 * self._spare), min(closer, max(self._spare - dose, 0) / 16)
        choose, check = (whole * self._care * shares).tolist()
        return Dose(whole - choose - check, choose, check, closer)

    def _doses(self) -> list[float]:
        """A cold job's, which grow."""
        whole, count = self._usual_left, _MOST_ROUNDS if self._fixed is None else self._fixed + 2
        first = min(_FIRST_DOSE * whole, _MOST_DOSE / 4)
        doses = np.cumprod(np.r_[first, np.full(count - 1, self._growth)]).clip(0, _MOST_DOSE)
        if self._fixed is None:
            doses = doses[: np.searchsorted(np.cumsum(doses), 0.9 * whole) + 1]
        return list((doses * (whole / doses.sum())).clip(0, _MOST_DOSE).tolist())

    @property
    def _spare(self) -> float:
        return max(self._outlet.left, 0)

    @property
    def _usual_left(self) -> float:
        """For the rounds. A job whose start took most of its usual exposure still makes some."""
        outlet = self._outlet
        left = _PLANNED * outlet.usual - self.kept - self._reserved - outlet.planned
        return min(max(left, outlet.usual / 4), 0.8 * outlet.left)
