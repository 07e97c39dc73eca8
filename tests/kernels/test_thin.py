import numpy as np
import pytest

from farspan.kernels import thin
from farspan.kernels.products import is_crowded, transposed
from tests.kernels.test_products import dense, shard, summed, tiled


@pytest.mark.parametrize("m", [33, 88, 128])
@pytest.mark.parametrize("dtype, exact", [("int8", False), ("int16", False), ("int8", True)])
def test_runs_that_are_added_in_place_give_the_bits_of_merged_ones(monkeypatch, m, dtype, exact):
    rng, fills = np.random.default_rng(0), np.r_[np.full(32, 0.1), np.full(8160, 3e-4)]
    tiles = [tiled(shard(rng, 300, fills, kind), 512) for kind in ("binary", "counts", "real")]
    assert not any(map(is_crowded, tiles))
    pairs, sums = [(transposed(x), dense(rng, 300, m, dtype)) for x in tiles], []
    for entries in 0, np.inf:
        monkeypatch.setattr(thin, "_MANY_ENTRIES", entries)
        sums.append(summed(pairs, np.full(len(fills), 1e-4), 512, exact=exact))
    assert sums[0].any() and np.array_equal(*sums)
