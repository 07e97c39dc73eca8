"""A version's age counts from the time of day of its rows, however far ahead the logs are."""

import pytest

from farspan import failpoints
from tests.jobs.stage import SITES, on_stage

WAIT_S, SLACK_US = 600, 60 * 10**6


def set_clocks(offset_s):
    failpoints.arm(failpoints.Faults(levels={"clock.offset_s": offset_s}))


@pytest.mark.parametrize("kind", ["waited", "sealed", "kept", "cutoff"])
@on_stage()
async def test_rows_do_not_seem_fresh_after_a_leap_has_put_the_logs_ahead(stage, kind):
    set_clocks(86_400)
    for site in SITES:
        await stage.put(site, "during")
    set_clocks(0)
    await stage.put("a", "before")
    cut_us = failpoints.now_us()
    if kind in ("waited", "sealed"):
        reached, opened = stage.script.gate("a", "end")
        await stage.submit(wait_for_seal="night" if kind == "sealed" else None)
        for site in SITES:
            await stage.rows[site].seal("d", "night")
        await reached.wait()
        set_clocks(WAIT_S)
        opened.set()
        await stage.wait()
        manifest = stage.manifest("a")
    elif kind == "kept":
        await stage.commit("first")
        set_clocks(WAIT_S)
        manifest = await stage.commit("j", keep_previous_cut=("b",))
    else:
        set_clocks(WAIT_S)
        await stage.put("a", "after")
        manifest = await stage.commit("j", cutoff_us=(cut_us := cut_us + SLACK_US))
    assert abs(manifest.cutoff_us - cut_us) < SLACK_US
