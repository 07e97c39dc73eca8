"""Nights on few rows of very uneven lengths are refused. The README lists this."""

import numpy as np
import pytest

from farspan.errors import Refused
from farspan.sim.chain import Chain
from tests.privacy.test_heavy_users import users


@pytest.mark.xfail(strict=True, raises=Refused, reason="the ceiling on epsilon leaves no margin")
def test_nights_commit_on_lognormal_row_lengths():
    rng = np.random.default_rng(1)
    sites = [users(rng, 12_000, 100, 1.5) for _ in range(3)]
    for secret in range(4):
        chain = Chain()
        for _ in range(3):
            chain.night(sites, 6, secret=secret)
