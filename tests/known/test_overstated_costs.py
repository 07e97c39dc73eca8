"""Private jobs that report over twice what they miss, plus 0.1%. The README lists them."""

import pytest

from tests.privacy import test_price as price
from tests.privacy import trials


def known(reason):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


@known("without spare exposure, the check's noise is as large as the miss")
def test_a_night_without_spare_prices_a_harmless_trend_closely():
    for secret in range(6):
        assert not price.trend_on_old_items(0.4, secret).faults()


@known("a night can take the noise of its look for a trend")
def test_a_night_on_a_flat_spectrum_does_not_overstate_its_cost():
    for night in price.nights_on_a_flat_spectrum(40):
        assert "overstated" not in night.faults()


@known("the model of the spectrum outside puts its upper edge too high")
def test_regions_of_short_rows_do_not_add_up_to_a_trend():
    for secret in range(12):
        assert not price.regions_of_short_rows(secret).faults()


@known("a direction that the spares hold in part is priced at the upper end of a wide range")
def test_a_first_job_pays_nothing_for_a_trend_of_half_its_weakest_component():
    assert not next(trials.chain(7009)).faults()
