"""A short run of the site that loses its past, against its twin."""

import pytest

from tests.campaign.replays import run

pytestmark = pytest.mark.wall_clock


@pytest.mark.parametrize(
    "steps",
    [
        ["lose:twice", "replace_machines:after the resumption", "lose:no backup"],
        ["replace_machines:before the restore", "skew_clock", "add_site"],
    ],
    ids=["losses", "sites and clocks"],
)
def test_a_site_that_repeats_its_list_has_the_rows_of_its_twin(tmp_path, steps):
    campaign = run(tmp_path, steps, seed=1)
    assert not campaign.findings
    assert campaign.tally["comparisons"] >= len(steps) and campaign.tally["repeats"]
