"""Runs a private job under the default limits, and checks each of its figures in float64."""

import copy
import time
from dataclasses import dataclass, field

import numpy as np
import scipy.sparse as sp
from scipy.linalg import eigh

from farspan.errors import Refused
from farspan.report.exact import Pooled, bounded, exact_pca
from farspan.specs import MAX_PRIVACY_COST, MIN_RELIABILITY, Forecast, SolverSettings
from farspan.weighting import item_weights, weigh

CHEAP = MAX_PRIVACY_COST / 2  # a job that truly costs less should not be refused
DENSE_COLUMNS = 2500
WORST_MEAN = 6  # times `mean_noise`. Noise alone takes no item that far.
FEWEST_RATINGS = 20  # over which errors are averaged, as a single cosine is largely chance


@dataclass
class Verdict:
    missed: float = 0.0  # of the variance of exact PCA of the bounded rows
    reported: float = 0.0
    refusal: str = ""  # under the default `max_privacy_cost`
    refused_for: float = 0.0  # the exposure that it had spent by then
    forecast: Forecast | None = None  # of a first job
    cpu_s: float = 0.0
    figures: dict[str, float | None] = field(default_factory=dict)  # None: the job states none
    words: str = ""
    faults: list[str] = field(default_factory=list)

    def __str__(self):
        refused = ", refused" + f" for {self.refused_for:.2f}" * bool(self.refused_for)
        refused, cpu = refused * bool(self.refusal), f", {self.cpu_s:.1f} CPU s" * bool(self.cpu_s)
        figures = f"missed {self.missed:.3%}, reported {self.reported:.3%}{refused}"
        return f"{figures}, {self.words}{cpu} {' '.join(self.faults).upper()}"


def exact(sites, k):
    """The best k variances, and their components as columns."""
    x = sp.vstack(sites, "csr").astype(float)
    if x.shape[1] > DENSE_COLUMNS:
        used, components = np.flatnonzero(np.bincount(x.indices)), np.zeros((x.shape[1], k))
        truth = exact_pca([x[:, used]], k)
        components[used] = truth.components.T
        return truth.variances[:k], components
    (rows, columns), mean = x.shape, x.mean(axis=0)
    covariance = ((x.T @ x).toarray() - rows * np.outer(mean, mean)) / (rows - 1)
    values, vectors = eigh(covariance, subset_by_index=(columns - k, columns - 1))
    return values[::-1], vectors[:, ::-1]


def captured(sites, w):
    """The variance in the span of the columns of `w`, and that along each."""
    z = Pooled(sites, True).scores(w)
    scatter = z.T @ z / (len(z) - 1)
    return np.sum(np.linalg.pinv(w.T @ w, 1e-10, hermitian=True) * scatter), scatter.diagonal()


def cosines(w, best):
    """Each item's, with its exact loadings."""
    left, _, right = np.linalg.svd(w.T @ best)
    lengths = np.linalg.norm(w, axis=1) * np.linalg.norm(best, axis=1)
    return (w @ left @ right * best).sum(axis=1) / np.maximum(lengths, 1e-300)


def misrating(ratings, true):
    """By how much the ratings over the least one are too high, and all too low, on average.

    The least rating claims nothing, so it cannot be too high, and must not dilute those that are.
    """
    errors, claims = ratings - true, ratings > np.float32(MIN_RELIABILITY)
    over, under = (a.sum() / max(len(a), FEWEST_RATINGS) for a in (errors[claims], -errors))
    return max(over, 0), max(under, 0)


def relative_error(stated, true):
    """As the manual defines it: the larger over the smaller, less 1."""
    return np.maximum(stated, true) / np.maximum(np.minimum(stated, true), 1e-300) - 1


def is_outside(error, bound):
    return bound is not None and error > bound


def weighted(sites, weighting, result):
    own = weighting.counts_items
    weights = item_weights(result.idf, result.solution.rows, weighting) if own else None
    values = (weigh(x.indptr, x.indices, x.data, weighting, weights) for x in sites)
    return [
        sp.csr_array((v, x.indices, x.indptr), x.shape) for v, x in zip(values, sites, strict=True)
    ]


def judge(chain, sites, k, raw=False, **how):
    """The chain's next night. A refused one runs again with its cost accepted, as if for free.

    With `raw`, the rows are ordinary, and so the bound itself must cost them little.
    """
    verdict, trial = Verdict(), copy.deepcopy(chain, {id(chain.last): chain.last})
    try:
        start = time.process_time()
        result = trial.night(sites, k, **how)
        vars(chain).update(vars(trial))
    except Refused as error:
        verdict.refusal, start = str(error), time.process_time()
        verdict.refused_for = trial.ledger.spent() - chain.ledger.spent()
        result = chain.night(sites, k, SolverSettings(max_privacy_cost=1), **how)
    verdict.cpu_s, verdict.forecast = time.process_time() - start, result.forecast
    verdict.figures["bits"] = result.bits_per_entry
    if "weighting" in how:
        sites = weighted(sites, how["weighting"], result)
    check(verdict, sites, result, raw)
    return verdict


def check(verdict, sites, result, raw):
    solution, w = result.solution, result.components.T.astype(float)
    quality, privacy, rows = solution.quality, solution.privacy, bounded(sites, solution.row_bound)
    (values, best), (held, along) = exact(rows, solution.k), captured(rows, w)
    verdict.missed, verdict.reported = 1 - held / values.sum(), quality.privacy_cost
    x, real = sp.vstack(rows, "csr").astype(float), along > 1e-10 * along.max()
    mean, variances = x.mean(axis=0), np.array(solution.explained_variance)
    total = (x.data @ x.data - x.shape[0] * (mean @ mean)) / (x.shape[0] - 1)
    variance_error = relative_error(variances[real], along[real]).max(initial=0)
    total_error = relative_error(solution.total_variance, total)
    shown, published = result.mean != 0, result.components.any(axis=0)
    mean_error = np.sqrt(np.square(result.mean - mean)[shown].sum() / max(shown.sum(), 1))
    worst_mean = np.abs(result.mean - mean).max()
    overrated, underrated = misrating(result.reliability[published], cosines(w, best)[published])
    verdict.figures |= {
        "rows": x.shape[0],
        "rounds": solution.rounds,
        "reads": solution.reads,
        "exposure": quality.exposure,
        "unseen_cost": quality.unseen_cost,
        "variance_error": variance_error,
        "variance_bound": quality.variance_error,
        "total_error": total_error,
        "total_bound": quality.total_variance_error,
        "worst_mean": worst_mean / quality.mean_noise if quality.mean_noise else None,
    }
    verdict.words = (
        f"exposure {quality.exposure:.3g}, {solution.rounds} rounds, "
        f"{published.mean():.0%} resolved, ratings {overrated:.2f} over, {underrated:.2f} under"
    )
    broken = {
        "understated": verdict.missed > SolverSettings().loss + 1.25 * verdict.reported + 1e-3,
        "refused": verdict.refusal and verdict.missed < CHEAP,
        "variance_error": is_outside(variance_error, quality.variance_error),
        "total_error": is_outside(total_error, quality.total_variance_error),
        "twofold_variance": np.any(((variances > 2 * along) | (along > 2 * variances))[real]),
        "mean_noise": mean_error > 1.5 * (quality.mean_noise or np.inf),
        "worst_mean": worst_mean > WORST_MEAN * (quality.mean_noise or np.inf),
        "total_variance": abs(solution.total_variance / total - 1) > 0.02 + verdict.reported,
        "overrated": overrated > 0.2,
        "underrated": underrated > 0.2,  # a loss of information, since a rating is cautious
        "unused_items": published[x.sum(axis=0) == 0].sum() > 0.02 * published.sum() + 1,
    }
    if privacy:
        lengths = np.sqrt(sp.vstack(sites, "csr").astype(float).power(2).sum(axis=1))
        share = (lengths > privacy.row_bound * (1 + 1e-12)).mean()  # unit rows may be at it
        verdict.words += (
            f", epsilon {privacy.epsilon:.4g}, bound {privacy.row_bound:.3g} on {share:.2%}"
        )
        slack = 0.25 * share + 0.005 + 100 / len(lengths)
        broken["bounded_share"] = abs(privacy.bounded_share - share) > slack
    if privacy and raw:
        cost = 1 - captured(sites, best)[0] / exact(sites, solution.k)[0].sum()
        verdict.words += f", which costs {cost:.3%}"
        broken["dear_bound"] = cost > 0.002
    verdict.faults = [name for name, found in broken.items() if found]
