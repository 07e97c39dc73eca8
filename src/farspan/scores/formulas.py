"""What a version makes of rows, the same for readers and for nodes.

Each side brings its own sparse product: scipy's for readers, which have no compiler, and the
kernels for nodes. All that comes before and after the product is here.
"""

from collections.abc import Sequence

import numpy as np
from numpy.typing import NDArray

from farspan.arrays import Array
from farspan.parameters import Floats, Parameters
from farspan.specs import Quality
from farspan.versions.api import Manifest
from farspan.weighting import item_divisors, item_weights, weigh

Doubles = NDArray[np.float64]

ZERO_VARIANCE = 1e-10  # as a share of the first component's
ROUNDING = 1e-5  # relative, of float32 sums
_NO_LOADINGS = 1e-10  # below this length, an item's loadings are rounding errors
_MOSTLY_RESOLVED = 0.9  # of all entries; below it, an unknown item is no sign of fraud
_ADDED_VARIANCE = 0.1  # of the items' mean one, so that no item's rounding or noise is blown up
_NO_PAIRS = 0.5  # the mean correlation that is assumed for a row of fewer than two items


class Formulas:
    """The small part of one version. `mean_products` are those of `versions.api.Opened`."""

    def __init__(self, manifest: Manifest, mean_products: Sequence[float]) -> None:
        self.variance: Doubles = np.array(manifest.solution.explained_variance, np.float64)
        self.mean_scores: Doubles = np.array(mean_products[:-1])
        self.mean_square = mean_products[-1]
        self._weighting, self._rows = manifest.model.weighting, manifest.solution.rows
        self.needs_positive = self._weighting.values == "log1p"
        self._width = manifest.solution.columns
        self._spread = np.sqrt(self.variance.clip(min=0) / (self.variance[0] or 1))

    @property
    def deviations(self) -> Floats:
        """Of the components' scores. None is zero."""
        least = ZERO_VARIANCE * (self.variance[0] or 1)
        return np.asarray(np.sqrt(self.variance.clip(min=least)), np.float32)

    def weights(self, idf: Floats | None) -> Floats | None:
        """What the values of items with these IDFs are multiplied by, if by anything."""
        return None if idf is None else item_weights(idf, self._rows, self._weighting)

    def weighted(
        self, indptr: Array, indices: Array, values: Array, weights: Floats | None
    ) -> Array:
        """The values that are multiplied by the loadings. `weights` is indexed by `indices`."""
        return weigh(indptr, indices, values, self._weighting, weights)

    def pick_factors(self, block: Parameters, standardise: bool = False) -> Floats:
        """Of a packed block's resolved items. Picks go by the reconstructed values times these."""
        factors = np.ones(len(block.components), np.float32)
        if block.idf is not None and self._weighting.powers[1]:
            factors[:] = item_divisors(block.idf[block.resolved], self._rows, self._weighting)
        return (
            self.standardised(factors, self.lengths(block.components)) if standardise else factors
        )

    def lengths(self, loadings: Floats) -> Floats:
        """The deviations of these items' reconstructed values."""
        most = self.deviations.max()  # whose square may be beyond float32
        shares = np.square(self.deviations / most)
        lengths: Floats = most * np.sqrt(np.einsum("ij,ij,j->i", loadings, loadings, shares))
        return lengths

    def standardised(self, factors: Floats, lengths: Floats) -> Floats:
        """Pick factors that favour no item for having more of its variance in the components.

        That gains a seventh of the recall on some data, and loses on other data, so it is off by
        default. `fit --evaluate` tells which. See journal/weighing-by-degree.md.
        """
        least = np.sqrt(
            _ADDED_VARIANCE * np.square(self.deviations, dtype=float).sum() / self._width
        )
        return np.asarray(factors / np.hypot(lengths, least), np.float32)

    def scores(self, products: Array) -> Array:
        """Centres the products of weighted rows with the loadings, in place."""
        products -= self.mean_scores
        return products

    def directions(self, loadings: Floats, partial: bool = False) -> Floats:
        """Unit vectors (n, k), whose products are the items' correlations within the subspace.

        `partial` ones hold a row's product with the mean fixed.
        """
        scaled, inverse_lengths = self.scaled(loadings, partial)
        scaled *= inverse_lengths[:, None]
        return scaled

    def scaled(self, loadings: Floats, partial: bool) -> tuple[Floats, Floats]:
        """The two factors of `directions`: a linear map of the loadings, and 1 / length, or 0."""
        scaled: Floats = loadings * self._spread.astype(np.float32)
        floor, mean = np.float32(_NO_LOADINGS), self.mean_scores * self._spread
        if partial and (length := np.linalg.norm(mean)):
            axis = (mean / length).astype(np.float32)
            along = scaled @ axis
            scaled -= np.outer(along, axis)
            floor = floor + ROUNDING * np.abs(along)
        lengths = np.sqrt(np.einsum("ij,ij->i", scaled, scaled))
        return scaled, np.reciprocal(np.where(lengths > floor, lengths, np.float32(np.inf)))


def user_vectors(scores: Array) -> Floats:
    """Each row's scores, and then a 1 that takes in the items' means."""
    return np.column_stack([scores, np.ones(len(scores), np.float32)]).astype(
        np.float32, copy=False
    )


def fraud_score(quality: Quality, sums: Array, own: Array, known: Array, given: Array) -> Doubles:
    """From each row's sum of its items' partial directions, and of their squared lengths.

    A row has `given` items, of which the version has resolved `known`.
    """
    products = np.einsum("ij,ij->i", sums, sums, dtype=np.float64) - own
    correlation = np.where(known > 1, products / np.maximum(known * (known - 1), 1), _NO_PAIRS)
    weight = 1 if _is_mostly_resolved(quality) else correlation
    score: Doubles = 1 - correlation + weight * (given - known) / np.maximum(given, 1)
    return score


def _is_mostly_resolved(quality: Quality) -> bool:
    """Whether the version shows that honest rows have few unresolved items. Noise may hide that."""
    if quality.resolved_entries is None:
        return quality.resolved_items in (None, 1)
    return quality.resolved_entries >= _MOSTLY_RESOLVED
