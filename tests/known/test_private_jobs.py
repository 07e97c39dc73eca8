"""Open bugs of private jobs that their catalogue has no case for. See docs/known-issues.md."""

from argparse import Namespace

import numpy as np
import pytest
import scipy.sparse as sp

from farspan.config import EXPOSURE_LIMIT
from farspan.exposure.pacing import YEAR_NIGHTS
from farspan.sim.chain import Chain
from farspan.specs import MAX_PRIVACY_COST, Weighting
from tests.known.test_files import known
from tests.privacy import rows
from tests.privacy.judge import Trial
from tests.privacy.rows import ANY_COST, benchmark, split


def world(users, items, k, nights):
    options = Namespace(seed=0, nights=nights, items=items, sites=3)
    return benchmark("realistic_nights").World(users, 25, "binary", k, options)


@known("rows change faster than a night's noise lets it follow them")
def test_nights_under_both_powers_stay_under_the_default_limit():
    own, chain, weighting = (
        world(50_000, 2000, 12, 4),
        Chain(),
        Weighting(item_power=0.5, row_power=0.5),
    )
    costs = [
        chain.night(
            own.rows(night), 12, ANY_COST, weighting=weighting
        ).solution.quality.privacy_cost
        for night in range(5)
    ]
    if max(costs) > MAX_PRIVACY_COST:
        pytest.fail(f"they cost {np.round(costs, 4)}")


@known("quiet nights need further rounds, which a year's budget cannot pay for")
def test_nights_on_100000_users_keep_a_year_s_pace():
    own, chain = world(100_000, 1000, 16, 30), Chain()
    chain.night(own.rows(15), 16, ANY_COST)
    first = chain.ledger.spent()
    for night in range(16, 31):
        chain.night(own.rows(night), 16, ANY_COST)
    if (year := first + (chain.ledger.spent() - first) / 15 * YEAR_NIGHTS) > EXPOSURE_LIMIT:
        pytest.fail(f"a year would take {year:.1f}")


@known("the figures are those of the rows under the row bound")
def test_one_large_count_leaves_the_variances_within_their_bound_of_the_unclipped_rows():
    x = rows.with_plays(rows.baskets(30), 1, 400.0).toarray()
    x[0, 0], x = x[0, -1], x[:, :-1]
    version = Trial(0)(split(x), 30)
    true = np.var(x @ version.components.T, axis=0, ddof=1)
    if (worst := (true / version.stated).max() - 1) > (version.quality.variance_error or 0):
        pytest.fail(f"one is {worst:.0%} off")


@known("on a flat spectrum, the other rows blur such a trend in the search and in the look")
def test_a_night_counts_a_trend_of_fifty_rows_on_old_items():
    (x,) = rows.clicks(70_000, 3000, 6, "equal", sites=1, tastes=40)
    fans = sp.csr_array(rows.random(0).random((50, 30)) < 0.5, dtype="f4")
    fans.resize(x.shape)
    trial, how = Trial(0), {"weighting": Weighting(idf=True)}
    parent = trial(split(x), 3, **how)
    for trial.secret in range(12):
        if (night := trial(split(x.maximum(fans)), 3, parent, **how)).unforeseen > 1:
            pytest.fail(str(night))
