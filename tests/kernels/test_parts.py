"""Some columns of a shard, taken from a file, give the bits that the whole shard gives."""

import numpy as np
import pytest
import scipy.sparse as sp

from farspan.kernels import products
from farspan.kernels.narrow import SLAB, Narrow
from farspan.runtime.spill import SLICED_BLOCK_BYTES, Spill

COLUMNS, WIDTH = 3 * SLAB + 700, 5


@pytest.fixture(params=[(300, 0.03), (SLAB + 900, 0.01), (9000, 0.001)], ids=str)
def matrix(request):
    rows, fill = request.param
    return sp.random_array((rows, COLUMNS), density=fill, format="csr", rng=0, dtype=np.float32)


def laid_out(x, values, strip_width):
    data = {"ones": x.data * 0 + 1, "counts": np.ceil(9 * x.data), "real": x.data}[values]
    return products.lay_out(x.indptr, x.indices, data, COLUMNS, strip_width)


def on_disk(folder, tiles):
    return [Spill(folder).write([a], SLICED_BLOCK_BYTES)[0] if a.size else a for a in tiles]


def dense(rows):
    return products.narrow(np.random.default_rng(1).standard_normal((rows, WIDTH), "f4"), "int8")


@pytest.mark.parametrize("values", ["ones", "counts", "real"])
def test_scores_from_ranges_of_columns(tmp_path, matrix, values):
    tiles, w = laid_out(matrix, values, 1024), dense(COLUMNS)
    stored, z = on_disk(tmp_path, tiles), np.zeros((matrix.shape[0], WIDTH), np.float32)
    for span in slice(0, SLAB), slice(SLAB, 3 * SLAB), slice(3 * SLAB, COLUMNS):
        part, first = products.some_columns(span, stored), span.start
        first *= not products.is_crowded(part)
        products.add_scores([(part, z)], first, Narrow(w.values[span], w.scale[span]))
    assert z.any() and z.tobytes() == products.scores(tiles, w).tobytes()


@pytest.mark.parametrize("strip_width", [1024, 2 * SLAB])
@pytest.mark.parametrize("values", ["ones", "counts", "real"])
def test_loadings_from_some_strips(tmp_path, matrix, values, strip_width):
    tiles, z = products.transposed(laid_out(matrix, values, strip_width)), dense(matrix.shape[0])
    stored, count = on_disk(tmp_path, tiles), -(-COLUMNS // strip_width)
    for strips in range(1), range(1, count), range(count // 2, count // 2 + 1), range(count):
        part = products.some_strips(strips, stored)
        for place, strip in enumerate(strips):
            grid = np.full(min(strip_width, COLUMNS - strip * strip_width), 0.01, np.float32)
            found = products.loadings([(part, z)], place, grid)
            expected = products.loadings([(tiles, z)], strip, grid)
            assert found[1].any() and all(map(np.array_equal, found, expected))
