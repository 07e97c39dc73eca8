"""How finely each large message is rounded, and the forecasts that make it small."""

from collections.abc import Sequence
from dataclasses import dataclass

import numpy as np

from farspan.codec import lossy
from farspan.codec.exact import pack
from farspan.kernels.dense import column_squares
from farspan.solver.arrays import Array, reciprocal
from farspan.solver.layout import Layout
from farspan.solver.ritz import NULL, crowding
from farspan.solver.wire import arrays_of

_LOCAL_ERROR = 0.1
_SUMMARY_ERROR = 0.3
_START_ERROR = 0.2
_ROUND_ERROR = 0.4
_SCOUT_ERROR = 0.02  # more rounding noise would blind the scouts
_SHRINKAGE = 0.6  # of the residual from one round to the next
_FLOOR = 0.6  # residuals below this times sqrt(loss) need no refining


@dataclass(frozen=True)
class Coder:
    """Codes one strip. Errors are shares of a column's length, with rare items weighted up."""

    layout: Layout
    item_scale: Array
    sites: int

    def size(self, a: Array) -> Array:
        """The weighted length of each column."""
        return np.sqrt(column_squares(a, reciprocal(self.item_scale)))

    def decode(self, payload: bytes, width: int) -> Array:
        """The (strip's columns, width) matrix that a message stands for."""
        if self.layout.settings.method == "fast":
            return lossy.decode(payload, self.item_scale, width)
        return arrays_of(payload)[0].reshape(len(self.item_scale), width)

    def add_up(self, forecast: Array | None, payloads: Sequence[bytes]) -> Array:
        """A forecast plus the news, in the order given."""
        total = self.decode(payloads[0], self.layout.width)
        for payload in payloads[1:]:
            total += self.decode(payload, self.layout.width)
        if forecast is not None:
            total += forecast
        return total

    def local(self, a: Array) -> bytes:
        """An iterate of the local SVD."""
        return self._encode(a, _LOCAL_ERROR * self.size(a))

    def summary(self, vectors: Array, singular_values: Array) -> bytes:
        """A site's unit singular vectors. Each is as exact as the last, in absolute terms."""
        size = self.size(vectors)
        last = np.flatnonzero(singular_values)[-1:]
        level = (size * singular_values)[last].sum() * reciprocal(singular_values)
        return self._encode(vectors, _SUMMARY_ERROR * np.minimum(size, level))

    def start(self, merged: Array) -> bytes:
        """The merged summaries."""
        return self._encode(merged, _START_ERROR * self.size(merged))

    def news(self, news: Array, values: Array, sizes: Array, first: bool) -> bytes:
        """A site's residual minus its forecast. `sizes` holds those of W and of the last step."""
        if first:
            expected = 0.7 * self.size(news)
        else:
            expected = _SHRINKAGE * sizes[1] * values / np.sqrt(self.sites)
        floor = self._floor(sizes[0]) * values / np.sqrt(self.sites)
        error = self._slack(values) * np.maximum(expected, floor)
        return self._encode(news, np.where(values > NULL * values[0], error, np.inf))

    def step(self, total: Array, values: Array, sizes: Array) -> bytes:
        """The EM step: all sites' residuals over their eigenvalues."""
        real = np.where(values > NULL * values[0], values, 0)
        step = total * reciprocal(real).astype(total.dtype)
        error = self._slack(values) * np.maximum(self.size(step), self._floor(sizes[0]))
        return self._encode(step, error)

    def _floor(self, size_of_w: Array) -> Array:
        floor: Array = _FLOOR * np.sqrt(self.layout.settings.loss) * size_of_w
        return floor

    def _slack(self, values: Array) -> Array:
        slack = np.maximum(_ROUND_ERROR / crowding(values, self.layout), _SCOUT_ERROR)
        slack[self.layout.m :] = _SCOUT_ERROR
        return slack

    def _encode(self, a: Array, error: Array) -> bytes:
        if self.layout.settings.method == "fast":
            return lossy.encode(a, self.item_scale, error)
        return pack(a, compress=False)
