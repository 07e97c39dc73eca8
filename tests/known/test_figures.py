"""Known issues of a private version's ratings, and of its faint items. The README lists each."""

import numpy as np
import pytest

from tests.privacy.test_figures import private
from tests.privacy.test_price import generated
from tests.privacy.test_ratings import cosines


def known(reason):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


@known("the rare items that are published are those that the noise has favoured")
def test_rare_items_of_short_rows_are_rated_truly():
    sites = generated(6000, 8000, 8, "equal", sites=6, values="binary", tastes=100)
    result = private(sites, 16)
    true, counts = cosines(sites, result), sum(np.ravel((x != 0).sum(axis=0)) for x in sites)
    fifths = [f[result.reliability[f] > 0] for f in np.array_split(np.argsort(-counts), 5)]
    rated = (f for f in fifths if len(f) >= 20)
    assert max(np.median(result.reliability[f]) - np.median(true[f]) for f in rated) < 0.15
