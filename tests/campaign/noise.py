"""How far noise may take a private version's means and variances, whatever errors it states."""

import numpy as np

from farspan.specs import COLD_ALLOWANCE, Quality

# Under noise these two miss a few rows. The twin, which has the same noise, does not.
NOISY_VARIANCE_TOLERANCE = 0.01
VARIANCE_NOISE = 8  # at most, over the largest row's share of one, at an exposure of 1
SUM_TOLERANCE = 0.03  # of the variances
LITTLE_EXPOSURE = 0.1
ROUGH_SUM_TOLERANCE = 0.1  # in a job with less than that
SITE_SUM_NOISE = 24  # the deviation of one site's part of a column's sum: 3 rows, in units of 8


def rms(values: np.ndarray) -> float:
    return float(np.sqrt(np.square(values).mean()))


def scale(allowance: float, rows: int) -> float:
    """From a sum's noise under a first job's allowance, to a mean's under this one."""
    return (COLD_ALLOWANCE.usual / allowance) ** 0.5 / rows


def on_mean(sites: int, scale: float, inherited: np.ndarray | None) -> float:
    """Over all items, the error is at most the job's noise. A warm job's is also at most what its
    parent's mean would have had, with a twentieth of that noise."""
    own = SITE_SUM_NOISE * sites**0.5 * scale
    return own if inherited is None else min(own, np.hypot(rms(inherited), own / 20))


def mean_fits(mean: np.ndarray, true: np.ndarray, usual_error: float) -> bool:
    return rms(mean - true) <= 1.1 * usual_error  # chance moves it by 1%


def variances_fit(stated: np.ndarray, scores: np.ndarray, quality: Quality) -> bool:
    """Each is within its stated error, and within what the job's exposure allows."""
    true = scores.var(axis=0, ddof=1)
    shares = np.square(scores - scores.mean(axis=0))[:, true > 0] / (len(scores) * true[true > 0])
    noise = VARIANCE_NOISE * np.linalg.norm(shares, axis=1).max() / quality.exposure**0.5
    each = min(max(noise, NOISY_VARIANCE_TOLERANCE), quality.variance_error or np.inf)
    together = max(noise * np.linalg.norm(true) / (true.sum() or 1), NOISY_VARIANCE_TOLERANCE)
    rough = quality.exposure < LITTLE_EXPOSURE
    together = min(together, ROUGH_SUM_TOLERANCE if rough else SUM_TOLERANCE)
    return np.allclose(stated, true, each) and np.isclose(stated.sum(), true.sum(), together)
