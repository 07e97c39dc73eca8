"""A night's noise on the moments does not pass for an even catalogue."""

from tests.privacy.test_figures import private
from tests.privacy.test_price import generated
from tests.privacy.test_trends import excess


def test_a_night_on_unchanged_rows_of_a_wide_catalogue_costs_what_its_parent_did():
    sites = generated(40_000, 400, 20, sites=3)
    for x in sites:
        x.resize((x.shape[0], 60_000))
    night = private(sites, 8, parent := private(sites, 8))
    before, after = (each.solution.quality.privacy_cost for each in (parent, night))
    assert after < before + 0.001 and excess(sites, night) <= 0
