"""Checks a published answer against the accuracy contract, without computing exact PCA.

The mean, and each component's variance and residual, are exact. Block Lanczos from random
directions then searches outside the components, for any that they lack altogether. The best
variances come from block Krylov steps on the components and what the search found. Ritz values
never exceed eigenvalues, so the miss is a lower bound, which rises to the true miss with the steps.
"""

from dataclasses import dataclass
from typing import NamedTuple

import numpy as np

LOSS = 1e-3
MAX_VARIANCE_ERROR = 0.02
MAX_ANGLE_DEGREES = 10
CLEAR_GAP = 1.1  # a true component this far above eigenvalue k + 1 must be in the span
MAX_MEAN_ERROR = 2.0**-23
MAX_ORTHOGONALITY_ERROR = 1e-3
MAX_TOTAL_ERROR = 1e-5  # of an open job's total variance
UNDERSTATED = 1.25  # a private job may miss this many times its cost,
PRIVATE_SLACK = 1e-3  # and this much more
MEAN_NOISE_SLACK = 1.5
MAX_VARIANCE_FACTOR = 2  # either way, in a private job, even if it states no error
ZERO_VARIANCE = 1e-10  # over the first
RANDOM_DIRECTIONS = 32
OPEN_LIMITS = {
    "missed": LOSS,
    "stated_variance": MAX_VARIANCE_ERROR,
    "variance": MAX_VARIANCE_ERROR,
    "angle": MAX_ANGLE_DEGREES,
    "total_variance": MAX_TOTAL_ERROR,
    "mean": MAX_MEAN_ERROR,
    "orthogonality": MAX_ORTHOGONALITY_ERROR,
}


class Effort(NamedTuple):
    components: int | None = None  # an even sample of so many; the miss is then an estimate
    steps: int = 2  # from the components
    random_steps: int = 10


class Answer(NamedTuple):
    """What a version publishes. A stated error is None if the version makes no claim."""

    components: np.ndarray
    variances: np.ndarray
    mean: np.ndarray
    total_variance: float
    private: bool = False
    privacy_cost: float = 0.0
    variance_error: float | None = None
    total_variance_error: float | None = None
    mean_noise: float | None = None


@dataclass
class Finding:
    """Each figure is the worst of its kind. One that has a limit must keep it."""

    figures: dict[str, float]
    limits: dict[str, float]

    @property
    def faults(self):
        return [
            f"{name} {self.figures[name]:.3g} > {limit:.3g}"
            for name, limit in self.limits.items()
            if not self.figures[name] <= limit
        ]


class Subspace:
    """A growing orthonormal basis, as rows, and the covariance within it."""

    def __init__(self, covariance, barred, room):
        """It stays orthogonal to each of the orthonormal blocks in `barred`."""
        self._covariance, self._barred, self._size = covariance, barred, 0
        self._basis, self._small = np.empty((room, covariance.columns)), np.zeros((room, room))

    def add(self, block, image):
        """Takes new orthonormal rows, and their product with the covariance."""
        new = slice(self._size, self._size + len(block))
        self._basis[new], self._size = block, new.stop
        self._small[new, : new.stop] = image @ self._basis[: new.stop].T

    def grow(self, block, steps):
        """Adds what is new in `block`, then in its product with the covariance, and so on."""
        for _ in range(steps):
            floor = 1e-20 * np.einsum("ij,ij->i", block, block).max(initial=0)
            for least in floor, 0.25:  # twice, since the first leaves its rounding errors
                for known in *self._barred, self._basis[: self._size]:
                    block = block - (block @ known.T) @ known if len(known) else block
                block = _whitening(block, least) @ block
            if not len(block):
                return
            image = self._covariance(block)
            self.add(block, image)
            block = image

    def ritz(self):
        """The values, largest first, and their vectors' coordinates as columns."""
        values, vectors = np.linalg.eigh(self._small[: self._size, : self._size])
        return values[::-1], vectors[:, ::-1]

    def strongest(self, count):
        return self.ritz()[1][:, :count].T @ self._basis[: self._size]


def _whitening(block, least):
    """The matrix that makes the rows orthonormal, without directions of a square under `least`."""
    squares, axes = np.linalg.eigh(block @ block.T)
    real = squares > max(least, 1e-13 * squares.max(initial=0))
    return (axes[:, real] / np.sqrt(squares[real])).T


def check(covariance, answer, effort, rng):
    """`covariance` multiplies rows of directions, and has a `mean` and a `total_variance`."""
    if not all(np.isfinite(part).all() for part in answer[:4]) or not answer.components.any():
        return Finding({"missed": 1.0}, {"missed": LOSS})
    figures = _spectrum(covariance, answer, effort, rng)
    figures["total_variance"] = abs(answer.total_variance / covariance.total_variance - 1)
    off = np.abs(answer.mean - covariance.mean)
    if answer.private:
        shown = answer.mean != 0
        figures["mean"] = np.sqrt(np.square(off[shown]).sum() / max(shown.sum(), 1))
        stated = answer.variance_error, answer.total_variance_error, answer.mean_noise
        limits = private_limits(answer.privacy_cost, *stated)
    else:
        figures["mean"] = (off / np.abs(covariance.mean).clip(1e-30)).max()
        limits = OPEN_LIMITS
    return Finding({name: float(figure) for name, figure in figures.items()}, limits)


def private_limits(privacy_cost, variance_error, total_variance_error, mean_noise):
    """From what a version states."""
    limits = {
        "missed": LOSS + UNDERSTATED * privacy_cost + PRIVATE_SLACK,
        "stated_variance": variance_error,
        "variance_factor": MAX_VARIANCE_FACTOR,
        "total_variance": total_variance_error,
        "mean": mean_noise and MEAN_NOISE_SLACK * mean_noise,
        "orthogonality": MAX_ORTHOGONALITY_ERROR,
    }
    return {name: limit for name, limit in limits.items() if limit is not None}


def _spectrum(covariance, answer, effort, rng):
    """The figures that need products. Components outside the sample count as they are stated."""
    k, published = len(answer.components), answer.components.any(axis=1) | (answer.variances > 0)
    components, stated = answer.components[published].astype(float), answer.variances[published]
    count = len(components)
    sample = np.zeros(count, bool)
    sample[np.linspace(count - 1, 0, min(effort.components or k, count)).round().astype(int)] = True
    w, others = components[sample], components[~sample]
    orthogonality = np.abs(components @ components.T - np.eye(count)).max()
    del components

    image = covariance(w)
    along = np.einsum("ij,ij->i", w, image)
    zero = ZERO_VARIANCE * along.max()
    residuals = np.linalg.norm(image - along[:, None] * w, axis=1) / along.clip(zero)

    mix = _whitening(w, ZERO_VARIANCE)
    w, image, others = mix @ w, mix @ image, _whitening(others, ZERO_VARIANCE) @ others
    values, vectors, before = _improved(covariance, w, image, others, effort, rng)
    ritz = values, vectors[: len(w)], before[: len(w)]
    figures = ritz_figures(stated, published, sample, along, np.vdot(w, image), *ritz)
    return figures | {"residual": residuals.max(), "orthogonality": orthogonality}


def ritz_figures(stated, published, sample, along, held, values, vectors, before):
    """The sampled components have the variances `along`, and their span has `held`.

    `vectors` are the Ritz vectors' coordinates in that span. The top `values` were `before` until
    the last steps. Other components gain the same share of their variance as their sampled
    neighbours, and not the same amount, since the first may be ten times as strong as the second.
    """
    k, zero, held = len(published), ZERO_VARIANCE * along.max(), held + stated[~sample].sum()
    shares, places = values[: len(before)] / before.clip(zero) - 1, np.flatnonzero(sample)
    shares = np.interp(np.flatnonzero(~sample), places[: len(before)], shares.clip(0))
    unsampled_gain = shares @ stated[~sample]
    best = np.sort(np.r_[values, stated[~sample], np.zeros(k + 1)])[::-1]
    clear = (values >= CLEAR_GAP * best[k]) & (values > zero)
    cosine = np.linalg.norm(vectors[:, clear], axis=0).min(initial=1)
    exact = best[:k][published][sample].clip(zero)
    ratios = stated[sample].clip(zero) / along.clip(zero)
    return {
        "missed": 1 - held / (best[:k].sum() + unsampled_gain),
        "stated_variance": np.abs(ratios - 1).max(),
        "variance_factor": max(ratios.max(), 1 / ratios.min()),
        "variance": max(
            np.abs(np.clip([along, stated[sample]], zero, None) / exact - 1).max(),
            float((best[:k][~published] > zero).any()),
        ),
        "angle": np.degrees(np.arccos(cosine)),
    }


def _improved(covariance, w, image, others, effort, rng):
    """Ritz pairs in a space that starts with `w`, and the values before its Krylov steps."""
    search = Subspace(covariance, [w, others], effort.random_steps * RANDOM_DIRECTIONS)
    search.grow(rng.standard_normal((RANDOM_DIRECTIONS, w.shape[1])), effort.random_steps)
    found = search.strongest(RANDOM_DIRECTIONS)
    del search

    images = np.r_[image, covariance(found)]
    space = Subspace(covariance, [others], (1 + effort.steps) * len(images))
    space.add(np.r_[w, found], images)
    before = space.ritz()[0]
    space.grow(images, effort.steps)
    return *space.ritz(), before
