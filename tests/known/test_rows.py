"""Open bugs of rows and clocks. Each test shows one, and fails until it is fixed."""

import contextlib

import pytest

from farspan import failpoints
from farspan.client.loading import ingest
from tests.inputs.test_erasing_loads import set_loaders_clock
from tests.inputs.test_reruns import at_a_site
from tests.jobs.stage import SITES, on_stage
from tests.jobs.test_calendar import load_window, pass_days, stored_days
from tests.support.site import eventually

# ruff: noqa: F401, F811


def known(reason):
    return pytest.mark.xfail(strict=True, reason=reason, raises=AssertionError)


@known("a site without room believes a leap of three days, since only deleting can make room")
@on_stage()
async def test_days_outlast_a_short_leap_of_all_clocks_while_disks_are_full(stage):
    days = await load_window(stage)
    sites = [stage.cluster[site] for site in SITES]
    reserves = [site.data_dir(node) / "reserve" for site in sites for node in site.nodes]
    await eventually(lambda: all(path.exists() for path in reserves))
    failpoints.arm(failpoints.Faults(levels={"disk.full": 1}))
    pass_days(2)
    with contextlib.suppress(TimeoutError):
        await eventually(lambda: stored_days(stage) != [days] * len(SITES), 60)
    assert stored_days(stage) == [days] * len(SITES)


@known("a mounted disk's times are taken to be by the loader's clock, though a server may set them")
def test_a_slow_loader_brings_no_user_back_from_a_network_disk(at_a_site, tmp_path, monkeypatch):
    (path := tmp_path / "old.csv").write_text("user,item,value\nann,a,1\n")
    set_loaders_clock(monkeypatch, -3600)

    @at_a_site
    def story(site):
        site.client.create_dataset("d", items=["a"])
        site.client.erase("d", ["ann"])
        assert ingest(site.connection, "d", path).erased_rows == 1
