"""Known issues of a private version's ratings. The README lists each."""

import numpy as np

from tests.algorithm import sweep
from tests.known.test_answers import known
from tests.privacy.test_figures import private
from tests.privacy.test_price import generated
from tests.privacy.test_ratings import cosines


@known("one fitted curve serves all data under the averaging loop's caps")
def test_long_even_rows_of_few_tastes_are_rated_truly():
    sites = generated(10_000, 7000, 60, "equal", sites=2, values="binary", tastes=5)
    result = private(sites, 10)
    assert (result.reliability - cosines(sites, result))[result.reliability > 0].mean() < 0.15


@known("the rare items that are published are those that the noise has favoured")
def test_rare_items_of_short_rows_are_rated_truly():
    sites = generated(6000, 8000, 8, "equal", sites=6, values="binary", tastes=100)
    result = private(sites, 16)
    true, counts = cosines(sites, result), sum(np.ravel((x != 0).sum(axis=0)) for x in sites)
    fifths = [f[result.reliability[f] > 0] for f in np.array_split(np.argsort(-counts), 5)]
    rated = (f for f in fifths if len(f) >= 20)
    assert max(np.median(result.reliability[f]) - np.median(true[f]) for f in rated) < 0.15


@known("the counts cannot tell them from the many rare items")
def test_a_job_that_misses_nearly_everything_rates_no_item_of_no_row_reliable():
    _, (sites, *_), k, *_ = sweep.case("private", 5001)
    for secret in 5001, 1, 2:
        assert (private(sites, k, secret=secret).reliability[300:] > 0.6).sum() <= 3
