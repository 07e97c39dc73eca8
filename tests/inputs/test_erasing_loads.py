"""A load that erases is dated like any other erasure."""

from datetime import timedelta

import pytest

from tests.inputs.test_reruns import TODAY, YESTERDAY, at_a_site  # noqa: F401


@pytest.mark.parametrize("load_id", ["request", None])
def test_running_it_again_mends_its_day(at_a_site, load_id):  # noqa: F811
    @at_a_site
    def story(site):
        site.client.create_dataset("d", items=["a"], window_days=9)
        for day in TODAY - timedelta(3), TODAY:
            site.load([("ann", "a", 1)], op="erase", load_id=load_id, as_of=day)
        assert site.load([("ann", "a", 1)], day=YESTERDAY).erased_rows == 1


def test_a_list_that_is_run_again_is_a_new_erasure(at_a_site):  # noqa: F811
    @at_a_site
    def story(site):
        site.client.create_dataset("d", items=["a"], window_days=9)
        site.load([("ann", "a", 1)], op="erase", as_of=TODAY - timedelta(3))
        site.load([("ann", "a", 1)], op="erase")
        assert site.load([("ann", "a", 1)], day=YESTERDAY).erased_rows == 1
