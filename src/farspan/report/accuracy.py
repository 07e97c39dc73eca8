"""Checks a result against the accuracy contract, using exact PCA of the pooled rows."""

from collections.abc import Sequence
from typing import Any

import numpy as np
from msgspec import Struct
from numpy.typing import ArrayLike

from farspan.report.exact import Array, Pooled, Truth, bounded, exact_pca

__all__ = ["Accuracy", "Truth", "bounded", "check", "exact_pca"]

MAX_VARIANCE_ERROR = 0.02
MAX_ANGLE_DEGREES = 10.0
MAX_MEAN_ERROR = 2.0**-23
MAX_ORTHOGONALITY_ERROR = 1e-3
_UNDERSTATED = 1.25  # the most that privacy may cost, over what is reported
_CLEAR_GAP = 1.1  # a true component this far above eigenvalue k + 1 must be in the span
_ZERO_VARIANCE = 1e-10  # as a share of the first; float32 components cannot resolve less


class Accuracy(Struct, frozen=True, kw_only=True):
    """The worst case of each clause of the contract."""

    missed: float  # share of the best possible captured variance
    variance_error: float  # relative, of the reported variance or of the real one along the axis
    angle_degrees: float  # from a clearly separated true component to the returned span
    mean_error: float  # relative
    orthogonality_error: float  # largest entry of |W W' - I|
    passes: bool
    privacy_cost: float = 0.0  # that was allowed on top

    def __str__(self) -> str:
        if self.privacy_cost:
            return (
                f"{'is within' if self.passes else 'EXCEEDS'} its reported cost: {self.missed:.4%} "
                f"of the variance missed, orthonormal to {self.orthogonality_error:.1e}"
            )
        return (
            f"{'meets' if self.passes else 'MISSES'} the contract: "
            f"{self.missed:.4%} of the variance missed, worst component "
            f"{self.variance_error:.2%} off, worst angle {self.angle_degrees:.2f} degrees, mean "
            f"{self.mean_error:.1e} off, orthonormal to {self.orthogonality_error:.1e}"
        )


def check(
    matrices: Sequence[Any],
    components: ArrayLike,
    variances: ArrayLike,
    mean: ArrayLike,
    truth: Truth | None = None,
    *,
    centre: bool = True,
    loss: float = 1e-3,
    privacy_cost: float = 0.0,
    row_bound: float | None = None,
) -> Accuracy:
    """Judge `components` (k, D), `variances` (k,) and `mean` (D,) on the stacked `matrices`.

    Pass the `truth` from `exact_pca`, for this k or a larger one, to check several results.
    With a `privacy_cost`, only the captured variance is bound: noise moves the rest.
    With a private version's `row_bound`, the rows are `bounded`, and so must those of `truth` be.
    """
    w: Array = np.asarray(components, dtype=np.float64)
    k, matrices = len(w), bounded(matrices, row_bound)
    truth = truth or exact_pca(matrices, k, centre)
    x = Pooled(matrices, centre)
    best = truth.variances[:k]
    zero = max(_ZERO_VARIANCE * best[0], np.finfo(float).tiny)

    gram, z = w @ w.T, x.scores(w.T)
    scatter = z.T @ z / max(x.rows - 1, 1)
    inverse = np.linalg.pinv(np.nan_to_num(gram), 1e-10, hermitian=True)
    missed = (best.sum() - np.sum(inverse * scatter)) / max(best.sum(), zero)

    claims = np.stack([np.asarray(variances, dtype=np.float64), scatter.diagonal()])
    variance_error = np.max(np.abs(claims - best) / np.maximum(best, zero))

    clear = (best >= _CLEAR_GAP * truth.variances[k]) & (best > zero)
    overlap = truth.components[:k][clear] @ w.T
    cosine = np.sqrt(np.sum((overlap @ inverse) * overlap, axis=1).min(initial=1).clip(0))
    angle_degrees = np.degrees(np.arccos(cosine))

    # A mean that cancels to almost nothing is known only to float64's rounding of its terms.
    scale = np.maximum(np.abs(truth.mean), max(1e-7 * np.sqrt(best[0]), 1e-38))
    mean_error = np.max(np.abs(np.asarray(mean, dtype=np.float64) - truth.mean) / scale)

    real = best > zero
    orthogonality_error = np.abs(gram - np.eye(k))[real][:, real].max(initial=0)
    precise = (
        variance_error <= MAX_VARIANCE_ERROR
        and angle_degrees <= MAX_ANGLE_DEGREES
        and mean_error <= MAX_MEAN_ERROR
    )
    return Accuracy(
        missed=float(missed),
        variance_error=float(variance_error),
        angle_degrees=float(angle_degrees),
        mean_error=float(mean_error),
        orthogonality_error=float(orthogonality_error),
        passes=bool(
            abs(missed) <= loss + _UNDERSTATED * privacy_cost
            and (precise or privacy_cost)
            and orthogonality_error <= MAX_ORTHOGONALITY_ERROR
        ),
        privacy_cost=privacy_cost,
    )
