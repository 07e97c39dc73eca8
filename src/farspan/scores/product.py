"""Stored rows times float32 loadings, to 1e-4 of a component's deviation however large the row.

The jobs' kernels sum in float32, which is too coarse for long rows and large values.
"""

import numpy as np

from farspan.kernels.jit import Array, frozen, kernel
from farspan.parameters import Floats

_SLAB_BYTES = 2**19  # of loadings, which stay in the L2 cache while all rows take their turn


class Product:
    """CSR rows times loadings that arrive a panel at a time, in their order."""

    def __init__(self, rows: tuple[Array, Array, Array], k: int) -> None:
        indptr, indices, values = rows
        self.result: Array = np.zeros((len(indptr) - 1, k))
        self._cursors, self._stops = indptr[:-1].astype(np.int64), frozen(indptr[1:], np.int64)
        self._entries = frozen(indices, np.int32), frozen(values, np.float64)

    def add(self, first: int, panel: Floats) -> None:
        """Take in the loadings from column `first` on."""
        assert panel.shape[1] == self.result.shape[1]
        _add(self._cursors, self._stops, *self._entries, first, frozen(panel), self.result)


def compile_product() -> None:
    Product((np.arange(2), np.zeros(1), np.ones(1)), 1).add(0, np.ones((1, 1), np.float32))


@kernel
def _add(
    cursors: Array, stops: Array, indices: Array, values: Array, first: int, w: Array, sums: Array
) -> None:
    step = max(1, _SLAB_BYTES // (4 * w.shape[1]))
    for low in range(0, len(w), step):
        right = first + min(low + step, len(w))
        for row, entry in enumerate(cursors):
            own = sums[row]
            while entry < stops[row] and indices[entry] < right:
                value, loadings = values[entry], w[indices[entry] - first]
                for component in range(len(own)):
                    own[component] += value * loadings[component]
                entry += 1
            cursors[row] = entry
