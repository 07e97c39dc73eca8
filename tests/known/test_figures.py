"""Known issues of a private version's ratings, and of its faint items. The README lists each."""

import numpy as np
import scipy.sparse as sp

from tests.known.test_answers import known
from tests.privacy.test_figures import private
from tests.privacy.test_price import generated
from tests.privacy.test_ratings import cosines


@known("the rare items that are published are those that the noise has favoured")
def test_rare_items_of_short_rows_are_rated_truly():
    sites = generated(6000, 8000, 8, "equal", sites=6, values="binary", tastes=100)
    result = private(sites, 16)
    true, counts = cosines(sites, result), sum(np.ravel((x != 0).sum(axis=0)) for x in sites)
    fifths = [f[result.reliability[f] > 0] for f in np.array_split(np.argsort(-counts), 5)]
    rated = (f for f in fifths if len(f) >= 20)
    assert max(np.median(result.reliability[f]) - np.median(true[f]) for f in rated) < 0.15


@known("a night adds one faint pass to its parent's average, and cannot hunt")
def test_a_night_finds_a_strong_trend_where_noise_drowns_most_items():
    """180 new rows vary along 100 items, four times as much as the last component."""
    sites, trend = generated(6000, 6000, 15, sites=6, values="binary"), np.zeros(6000)
    trend[np.random.default_rng(0).choice(6000, 100, replace=False)] = 0.1
    parent = private(sites, 32)
    size = np.sqrt(4 * parent.solution.explained_variance[-1] * 6000 / 180)
    fans = sp.csr_array(np.outer([size, -size] * 15, trend))
    night = private([sp.vstack([x, fans], "csr") for x in sites], 32, parent)
    assert np.square(night.components @ trend).sum() > 0.5
