"""Under a strict epsilon, noise drowns neither the items' counts nor what the check must see."""

import numpy as np
import pytest
import scipy.sparse as sp

from farspan.algorithm.privacy import bounded
from farspan.algorithm.privacy.sums import Sums
from farspan.sim.chain import Chain
from farspan.specs import SolverSettings
from tests.privacy.rows import clicks, counts_of
from tests.support.draws import assert_mean_at_most

BRIEF = SolverSettings(rounds=1, max_privacy_cost=1)


@pytest.mark.parametrize("k", [2, 40], ids=["many items", "few items"])
def test_a_bound_far_above_the_usual_row_hides_no_common_item(k):
    """Most items have about 200 rows, which is less than the noise on their masses."""
    popular, others = clicks(40_000, 60, 3, "equal"), clicks(40_000, 400, 2, "equal")
    unused = [sp.csr_array((x.shape[0], 300)) for x in others]
    sites = [sp.hstack(each, "csr") for each in zip(popular, others, unused, strict=True)]
    result = Chain(epsilon=4).night(sites, k, BRIEF, row_bound=30.0)
    published, counts = result.reliability > 0, counts_of(sites)
    assert published[counts > 150].mean() > 0.99 and published[counts == 0].mean() < 0.03


def test_the_check_does_not_clip_away_the_long_rows(monkeypatch):
    """They may hold most of what is missed, which the cost would then leave out."""
    over, clipped, pick, outer = {}, {}, Sums._cap, bounded.outer

    async def picking(sums, sizes, *rest):
        cap, strips = await pick(sums, sizes, *rest), sums._strips
        own = np.vstack([(await sizes.part(shard))() for shard in strips.shards])
        over[strips.site.name, cap] = np.count_nonzero(own > cap)
        return cap

    def summing(site, name, shards, left, right, caps):
        if name.startswith("sketch"):
            clipped[site.name] = over[site.name, caps[1]]
        return outer(site, name, shards, left, right, caps)

    monkeypatch.setattr(Sums, "_cap", picking)
    monkeypatch.setattr(bounded, "outer", summing)
    short, long = clicks(24_000, 2000, 2), clicks(6000, 2000, 30)
    sites = [sp.vstack(each, "csr") for each in zip(short, long, strict=True)]

    def last_share(secret):
        Chain(epsilon=4).night(sites, 8, BRIEF, secret=secret)
        return sum(clipped.values()) / 30_000

    assert_mean_at_most(0.2, last_share, 1, 6)
