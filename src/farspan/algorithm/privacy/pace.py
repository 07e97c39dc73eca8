"""Which directions the next pass refines, at what noise, and when the passes end.

A quiet night of a large job refines only some components, in turns. They share the night's exposure
among fewer, so over some nights each learns as much, for a part of the products and the bytes.
"""

import math
from typing import NamedTuple

import numpy as np

from farspan.algorithm.columns import Columns
from farspan.algorithm.job import Job
from farspan.algorithm.privacy import dose
from farspan.algorithm.privacy.basis import Ritz
from farspan.algorithm.privacy.noise import GRAM_SHARE, overhead, with_sketches
from farspan.arrays import Array
from farspan.specs import MAX_PRIVACY_COST

_COLD_PASSES, _OPENING = 8, 2  # that a first job plans for, and of those, before round 0
_SEARCH_SHARE = 0.1  # of a night's exposure, for each search
_SEARCH_COST = _SEARCH_SHARE + GRAM_SHARE  # with its Gram matrix
_TOO_LOUD = 3  # noise before shrinking, at which a search would find nothing
_LOUD_SEARCH = 0.5  # and from which a large job's search is worth the bytes of masks
_FURTHER_SHARE = 0.15  # of what is left, for a pass beyond the usual exposure
_RATES = 0.3, 0.8  # the least and most that a pass gains of what the last one did
_WORTH = 0.03, 0.4  # of the noise's cost: the gain for which a pass is made, if thorough or not
_NEAR_THE_LIMIT = 0.35 * MAX_PRIVACY_COST  # a cost of noise, at which all costs come near that
_REACH = 3  # a spare may rise by this many times its last rise
_CLEAR = 1e-3  # of eigenvalue k: noise that cannot hide a rise
_MOST_PASSES = 40
_HUNTS, _HUNT_SHARE = 6, 0.6  # narrow passes for a trend, and their share of the spare exposure
_HUNT_NOISE = 0.03, 1.0  # before shrinking: what they aim at, and the most at which they succeed
_STALENESS = 0.06  # of what chance gives a component: what waiting costs, at 2% of new rows a night


class Turn(NamedTuple):
    """One pass."""

    wanted: Array  # the directions' places
    sigma: float
    components: int  # how many of the first are components in their turn; a search has none
    masked: bool


class Pace:
    """It sees only what all sites know, so all decide alike. The job's limit has no say."""

    SEARCHES = 2  # a night's narrow passes
    SEARCHED = 28  # directions, which a product's narrowest form holds
    TURNS = 4  # nights, among which a large job shares out its components

    def __init__(self, job: Job, columns: Columns, hunting: bool = False) -> None:
        self._job, self._columns, self._warm = job, columns, job.layout.inherited > 0
        self._least = dose.least_sigma(columns, job)
        self.opening = 1 if self._warm else _OPENING
        fixed, left = job.settings.rounds, job.allowance.usual - overhead(job)
        planned = (1 if self._warm else _COLD_PASSES) if fixed is None else self.opening + fixed
        self.passes = planned
        self._exposure = 0.999 * left / with_sketches(planned, 2)
        self.sigma = max(1 / math.sqrt(self._exposure), self._least)
        self.missed: float | None = None
        self._gains: list[float] = []  # of the passes but for searches, as if over all components
        self._passes = self._searches = 0
        self._share, self._rising = 1.0, False  # the last pass's part of the components
        self._calm = False  # whether the spares clearly stood still
        self.quiet = False  # whether the components take turns
        self._gain = self._blur = 0.0
        self._hunts = _HUNTS * hunting  # that are yet to be made

    def hunt_exposure(self, weakest: float) -> float:
        """Of each pass in a hunt for a trend above that value, or 0 if that is too dear."""
        job, values = (
            self._job,
            np.full(self.SEARCHED, weakest)[: dose.width(self._job) - self._job.model.k + 2],
        )
        noise = dose.noise_share(self._columns, values, 1, True)
        most = (
            (job.allowance.most - job.allowance.usual) * _HUNT_SHARE / with_sketches(_HUNTS, _HUNTS)
        )
        if job.settings.rounds is not None or noise > _HUNT_NOISE[1] * most:
            return 0.0
        return min(max(noise / _HUNT_NOISE[0], self._exposure * _SEARCH_SHARE), most)

    def phase(self, number: int) -> tuple[str, int | None]:
        """Of a pass. As in the manifest, rounds are counted after the opening."""
        round = number - self.opening
        return ("round", round) if round > 0 else (f"opening pass {number}", None)

    def note(self, old: Ritz, new: Ritz, blur: float) -> None:
        """After a pass. `blur` is the share of the variance that its noise is expected to cost."""
        k, loss = self._job.model.k, self._job.settings.loss
        self._passes, self._blur, self._gain = self._passes + 1, blur, max(new.gain - new.doubt, 0)
        self._searches += not self._share
        if self._share:
            self._gains.append(max(new.gain, new.doubt, 1e-12) / self._share)
            rate = np.clip(self._gains[-1] / self._gains[-2:][0] * (len(self._gains) > 1), *_RATES)
            self.missed = float(self._gain * (rate / (1 - rate) + (1 / self._share - 1) / 2))
        harmless = new.values[k - 1] + loss / 2 * new.values[:k].sum()
        rises = (new.values - old.values - 2 * new.noise)[k:]
        self._rising = bool((new.values[k:] + _REACH * rises > harmless).any())
        self._calm = not self._rising and new.noise < _CLEAR * new.values[k - 1]

    def can_wait(self, values: Array, news: float = 0.0) -> bool:
        """Whether components may take turns, if a pass over all is expected to gain `news`."""
        chance = self._columns.trace / self._columns.rows / np.median(values)
        wide = self._warm and len(values) > self.SEARCHED and not self._job.layout.small
        return bool(
            wide
            and not self._hunts
            and max(_STALENESS * chance, news) < self._job.settings.loss / 2
        )

    def next(self, ritz: Ritz, moved: Array, spent: float) -> Turn | None:
        """`moved` is the share of each direction that the last pass changed."""
        job, k, m, fixed = self._job, self._job.model.k, len(moved), self._job.settings.rounds
        everything, spares = np.arange(m), np.arange(m)[max(k - 2, 0) :]
        spares = np.union1d(spares[: self.SEARCHED - 4], spares[-4:])
        searching = self._warm and fixed is None and m > k and self._audible(ritz.values[spares])
        planned = self._exposure * (1 - self.SEARCHES * _SEARCH_COST * searching)
        if self.quiet and searching and not self._passes:
            others = np.split(np.setdiff1d(everything, spares), [k - 2])
            night = job.parent_version % self.TURNS
            first, last = (np.array_split(a, self.TURNS)[night] for a in others)
            self._share = (len(first) + 2) / k
            self.sigma = dose.sigma_for(self._columns, job, ritz.values, planned, self._least)
            masked = dose.wants_masks(self._columns, job, ritz.values, self.sigma)
            return Turn(np.sort(np.r_[first, spares, last]), self.sigma, len(first) + 2, masked)
        if fixed is not None or not self._passes:
            done = fixed is not None and self._passes == self.opening + fixed
            return None if done else self._turn(ritz, everything, planned)

        within = spent + planned * with_sketches(1) <= job.allowance.usual
        further = (job.allowance.most - spent) * _FURTHER_SHARE
        exposure = planned if within else min(further, max(planned, further * self._surprised()))
        thorough = within and (job.layout.small or self._blur > _NEAR_THE_LIMIT)
        share = _WORTH[not thorough]
        worth = max(job.settings.loss / 2, share * self._blur)
        opening = self._passes <= self.opening and not self._warm
        if self._passes >= _MOST_PASSES or exposure < planned / 4:
            return None
        paying = within or self._gains[-1] > share * self._blur  # or it only averages noise
        if opening or (paying and (self.missed or 0) > worth * (1 + self.quiet)):
            self._hunts -= self._hunts > 0 and not within  # it serves for one
            return self._turn(ritz, everything, exposure)
        if self._hunts:
            self._hunts -= 1
            wanted = np.union1d(spares, np.flatnonzero(moved > 0.02))
            most = (job.allowance.most - spent) / 2
            exposure = min(self.hunt_exposure(ritz.values[k - 1]) or exposure, most)
            turn = self._turn(ritz, wanted, exposure, False)
            return turn._replace(masked=turn.masked or self._columns.private_sites > 2)
        if not self._share and self._gain > worth:
            return self._turn(ritz, np.union1d(spares, np.flatnonzero(moved > 0.02)), exposure)
        due = searching and self._searches < self.SEARCHES - (self.quiet and self._calm)
        if due or (self._rising and self._audible(ritz.values[spares])):
            share = self._exposure * _SEARCH_SHARE
            return self._turn(ritz, spares, share if due else min(exposure, 3 * share), False)
        return None

    def _surprised(self) -> bool:
        """Whether the rows have changed by much more than the noise hides."""
        return self._gain > max(3 * self._job.settings.loss, self._blur)

    def _audible(self, values: Array) -> bool:
        sigma = 1 / math.sqrt(self._exposure * _SEARCH_SHARE)
        return dose.noise_share(self._columns, values, sigma, True) < _TOO_LOUD

    def _turn(self, ritz: Ritz, wanted: Array, exposure: float, whole: bool = True) -> Turn:
        self._share = float(whole and len(wanted) == len(ritz.values))
        self.quiet &= not self._share
        columns, job, values = self._columns, self._job, ritz.values[wanted]
        sigma = dose.sigma_for(columns, job, values, exposure, self._least)
        self.sigma = sigma if self._share else self.sigma
        masked = dose.wants_masks(columns, job, values, sigma)
        if not whole and not job.layout.small and not columns.masking_sites:
            masked &= dose.noise_share(columns, values, sigma, False) > _LOUD_SEARCH
        return Turn(wanted, sigma, job.model.k * (len(wanted) == len(ritz.values)), masked)
