"""Runs private jobs, and compares what each version says with exact PCA of its bounded rows.

A case is a function that is given a `Trial`, and runs jobs by calling that.
"""

import time
import traceback
from functools import cached_property
from unittest.mock import patch

import numpy as np
import scipy.sparse as sp

from farspan.algorithm.layout import Layout
from farspan.errors import Refused
from farspan.report.exact import Pooled, bounded, exact_pca
from farspan.sim.chain import Chain
from farspan.sim.inprocess import NIGHTLY_ALLOWANCE, fit
from farspan.specs import COLD_ALLOWANCE, MAX_PRIVACY_COST, MIN_RELIABILITY, Allowance
from farspan.weighting import item_weights, weigh
from tests.algorithm.sweep import spread
from tests.privacy.rows import ANY_COST, counts_of

NOTHING_SPARE = Allowance(NIGHTLY_ALLOWANCE.usual, NIGHTLY_ALLOWANCE.usual)
SHORT_WINDOW = Allowance(0.037, 0.5)  # a night of about 150

# The most that these figures of a `Version` may be, in any job. A case can add other limits.
PROMISES = {
    "understated": 1,
    "unforeseen": 1,
    "refused": 1,
    "variance_error": 1,
    "total_variance_error": 1,
    "worst_mean": 6,
    "usual_mean": 1.5,
    "skew": 1e-3,
    "disorder": 1e-6,
    "overspent": 1,
}
# These hold for any rows and noise. The others are estimates, which a rare draw may break.
CERTAIN = {"error", "variance_error", "total_variance_error", "skew", "disorder", "overspent"}


def rms(values):
    return float(np.sqrt(np.square(values).mean()))


def apart(a, b):
    """By how much the larger exceeds the smaller, relatively."""
    return np.abs(a - b) / np.maximum(np.minimum(a, b), 1e-300)


class Version:
    """A job's result, with its true errors. It also has the result's own fields."""

    def __init__(self, sites, result, settings, allowance):
        self.result, self._settings, self._allowance = result, settings, allowance
        self.quality, self._w = result.solution.quality, result.components.T.astype(float)
        self.rows = bounded(sites, result.solution.row_bound)
        self._x = Pooled(self.rows, settings.centre)
        self._truth = exact_pca(self.rows, result.solution.k, settings.centre)
        self._image = self._x.loadings(self._x.scores(self._w)) / (self._x.rows - 1)
        self.variances = (self._w * self._image).sum(axis=0)
        self.stated = np.array(result.solution.explained_variance)
        self._total = spread(self.rows, self._truth.mean) / (self._x.rows - 1)
        self._varies = self._total > 1e-20 * self._truth.mean @ self._truth.mean
        self._real = (self.variances > 1e-10 * self._truth.variances[0]) & self._varies
        self.mean_errors = result.mean - self._truth.mean
        self.published = result.reliability > 0

    def __getattr__(self, name):
        return getattr(self.result, name)

    def __str__(self):
        quality, bound = self.quality, self.quality.variance_error
        return (
            f"missed {self.missed:.3%}, stated {self.seen_cost:.3%} + "
            f"{quality.unseen_cost or 0:.3%}, variance {self.variance:.1%} "
            f"(stated {bound and f'{bound:.1%}'}), {self.solution.rounds} rounds, "
            f"exposure {quality.exposure:.3g}, {self.published.mean():.0%} published"
        )

    @cached_property
    def missed(self):
        inverse = np.linalg.pinv(self._w.T @ self._w, 1e-10, hermitian=True)
        best = self._truth.variances[:-1].sum()
        return 1 - np.sum(inverse * (self._w.T @ self._image)) / best if self._varies else 0.0

    @property
    def cost(self):
        """As it counts against `max_privacy_cost`."""
        return self.quality.privacy_cost

    @property
    def seen_cost(self):
        return self.cost - (self.quality.unseen_cost or 0)

    @property
    def understated(self):
        """The miss over its documented bound, even without what the job could not rule out."""
        return self.missed / (self._settings.loss + 1.25 * self.seen_cost + 1e-3)

    @property
    def unforeseen(self):
        """The same, if the bound includes what the job could not rule out."""
        bound = self._settings.loss + 1.25 * self.seen_cost + 1e-3
        return self.missed / (bound + (self.quality.unseen_cost or 0))

    @property
    def overstated(self):
        return self.seen_cost / (2 * self.missed + 1e-3)

    @property
    def refused(self):
        """Of a job that misses under half of the default limit: its cost over that limit."""
        least = self.forecast.least_cost if self.forecast else 0
        return max(self.cost, least) / MAX_PRIVACY_COST * (self.missed < MAX_PRIVACY_COST / 2)

    @property
    def variance(self):
        """The worst one's relative error."""
        return abs(self.stated[self._real] / self.variances[self._real] - 1).max(initial=0)

    @property
    def variance_error(self):
        """The true one over the stated one, like the three figures that follow."""
        worst = apart(self.stated, self.variances)[self._real].max(initial=0)
        return worst / (self.quality.variance_error or np.inf)

    @property
    def total_variance_error(self):
        return self.total / (self.quality.total_variance_error or np.inf)

    @property
    def worst_mean(self):
        return abs(self.mean_errors).max() / (self.quality.mean_noise or np.inf)

    @property
    def usual_mean(self):
        return rms(self.mean_errors) / (self.quality.mean_noise or np.inf)

    @property
    def stated_error(self):
        return self.quality.variance_error or np.inf

    @property
    def strong_variance(self):
        """As `variance`, either way round, and of at least a thousandth of their sum."""
        least = np.minimum(self.variances, self.stated).clip(1e-3 * self.variances.sum() + 1e-300)
        return (abs(self.stated - self.variances) / least).max() * self._varies

    @property
    def variances_sum(self):
        return abs(self.stated.sum() / self.variances.sum() - 1) if self._real.any() else 0.0

    @property
    def total(self):
        return abs(self.solution.total_variance / self._total - 1) if self._varies else 0.0

    @property
    def skew(self):
        """From orthonormal. With fewer resolved items than k, the last components are zero."""
        used = self._w.any(axis=0) | (self.stated > 0)
        return abs(self._w.T @ self._w - np.diag(used)).max()

    @property
    def disorder(self):
        """The variances descend, and add up to no more than the total."""
        over = max(
            np.diff(self.stated).max(initial=0), self.stated.sum() - self.solution.total_variance
        )
        return over / (self.solution.total_variance or 1)

    @property
    def exposure(self):
        return self.quality.exposure

    @property
    def epsilon(self):
        return self.solution.privacy.epsilon

    @property
    def overspent(self):
        return self.exposure / self._allowance.most

    @property
    def residual(self):
        """The worst stated one's relative error, where a residual of 1% counts as none."""
        told, real = np.array(self.quality.residuals), self._real
        if not len(told):
            return 0.0
        true = np.linalg.norm(self._image - self._w * self.variances, axis=0)[real]
        return apart(true / self.variances[real] + 0.01, told[real] + 0.01).max(initial=0)

    @cached_property
    def cosines(self):
        """Of each item's loadings with the exact ones, once those are turned to fit."""
        left, _, right = np.linalg.svd(self._w.T @ self._truth.components.T)
        exact = self._truth.components.T @ (left @ right).T
        lengths = np.linalg.norm(self._w, axis=1) * np.linalg.norm(exact, axis=1)
        return (self._w * exact).sum(axis=1) / lengths.clip(1e-30)

    @property
    def overrated(self):
        """On average, over 20 items or more. The least rating claims nothing."""
        claims = self.reliability > np.float32(MIN_RELIABILITY)
        return (self.reliability - self.cosines)[claims].sum() / max(claims.sum(), 20)

    @property
    def underrated(self):
        errors = (self.cosines - self.reliability)[self.published]
        return errors.sum() / max(len(errors), 20)

    @property
    def unused(self):
        """The items of no row that are rated over 0.6, over the most that noise excuses."""
        unused = counts_of(self.rows) == 0
        return np.count_nonzero(self.reliability[unused] > 0.6) / (2 + 0.02 * unused.sum())

    @property
    def resolved_entries(self):
        """The error of that figure."""
        mass, stated = sum(abs(x).sum(axis=0) for x in self.rows), self.quality.resolved_entries
        return 0.0 if stated is None else abs(stated - mass[self.published].sum() / mass.sum())

    def cost_of_bound(self, sites):
        """What exact PCA of the bounded rows misses of the true ones."""
        best = exact_pca(sites, self.solution.k).variances[:-1].sum()
        scores = Pooled(sites, True).scores(self._truth.components.T)
        return 1 - scores.var(axis=0, ddof=1).sum() / best

    def lacks(self, direction):
        return 1 - np.square(self.components @ direction).sum() / (direction @ direction)


class Trial:
    """One draw of the noise for one case. `faults` has the words for each broken limit."""

    def __init__(self, secret):
        self.secret, self.faults, self.versions, self.cpu_s = secret, {}, [], 0.0

    def __call__(self, sites, k, parent=None, *, limits=None, large=False, chain=None, **how):
        """A job, which is warm if it has a parent. With a `Chain`, it is that one's next night."""
        settings, start = how.pop("settings", ANY_COST), time.process_time()
        how = {"policy": "private", "secret": self.secret} | how
        with patch.object(Layout, "small", False if large else Layout.small):
            if chain:
                result, allowance = chain.night(sites, k, settings, **how), Allowance(0, np.inf)
            else:
                allowance = how.get("allowance") or (
                    NIGHTLY_ALLOWANCE if parent else COLD_ALLOWANCE
                )
                start_from = {"parent": getattr(parent, "result", parent), "warm": bool(parent)}
                result = fit(sites, k, settings, **start_from | how)
        self.cpu_s += time.process_time() - start
        if weighting := how.get("weighting"):
            sites = [weighted(sp.csr_array(x), weighting, result) for x in sites]
        self.versions.append(version := Version(sites, result, settings, allowance))
        self.limit(version, **PROMISES | (limits or {}))
        return version

    def limit(self, version, **limits):
        for name, most in limits.items():
            self.at_most(name, getattr(version, name), most)

    def at_most(self, name, value, most):
        if not value <= most:
            self._fault(name, f"{value:.3g} > {most:.3g}")

    def at_least(self, name, value, least):
        if not value >= least:
            self._fault(name, f"{value:.3g} < {least:.3g}")

    def _fault(self, name, words):
        last = self.versions[-1] if self.versions else ""
        self.faults.setdefault(name, f"{words} in job {len(self.versions)}: {last}")

    def run(self, case):
        try:
            case(self)
        except Refused as refusal:
            self._fault("refused outright", str(refusal))
        except Exception:
            self._fault("error", traceback.format_exc(-3))
        return self


def weighted(x, weighting, result):
    own = result.idf is not None
    weights = item_weights(result.idf, result.solution.rows, weighting) if own else None
    return sp.csr_array(
        (weigh(x.indptr, x.indices, x.data, weighting, weights), x.indices, x.indptr), x.shape
    )


def series(k, nights, first=None, later=None, last=None, chain=None, **how):
    """The case of a cold job and its warm nights. `nights` makes the sites' rows for each.

    `how` is for all jobs, and `first` and `later` are for the cold and the warm ones. `last` has
    more limits for the last one. With the arguments of a `Chain`, that gives the allowances.
    """

    def case(job):
        version, ledger = None, Chain(**chain) if chain is not None else None
        for sites in nights():
            own = (later if version else first) or {}
            version = job(sites, k, version, chain=ledger, **how | own)
        job.limit(version, **last or {})

    return case


def steady(k, rows, nights=0, **how):
    """The same, on rows that do not change."""
    return series(k, lambda: [rows()] * (1 + nights), **how)
