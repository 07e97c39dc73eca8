"""A job's cuts on real processes, when a site hears of it late and clocks and nodes fail."""

import time

import pytest

from farspan.errors import Refused
from tests.jobs.test_faults import FAR, HOME, ROWS, SITES, World, federation


def test_cuts_follow_the_submission_whatever_the_clocks_and_however_late(tmp_path):
    def rows_in(status):
        return world.manifest(world.wait(status)).solution.rows - 3 * ROWS

    def put_everywhere():
        for site in SITES:
            world.put("m", site, 10)

    with federation(tmp_path) as fed:
        world = World(fed)
        fed.skew_clock(HOME, offset_s=300)
        fed.skew_clock(FAR, offset_s=600)
        put_everywhere()
        prompt = world.submit()
        put_everywhere()
        assert rows_in(prompt) == 30

        put_everywhere()
        fed.cut(HOME)
        late = world.submit()
        put_everywhere()
        time.sleep(2)
        fed.heal()
        assert rows_in(late) == 90

        for site in SITES:
            fed.skew_clock(site, offset_s=0)
        put_everywhere()
        after_a_step_back = world.submit()
        put_everywhere()
        assert rows_in(after_a_step_back) == 150
        with pytest.raises(Refused, match="deadline"):
            world.wait(world.submit(wait_for_seal="never", deadline_s=1))


def _submit_unheard(fed, far_ahead_s):
    """Save 10 more rows at each site while FAR's clock is ahead, then submit at a cut-off home."""
    world = World(fed)
    fed.skew_clock(FAR, offset_s=far_ahead_s)
    for site in SITES:
        world.put("m", site, 10)
    fed.cut(HOME)
    return world, world.submit()


@pytest.mark.parametrize("home_restarts", [False, True])
def test_a_late_site_keeps_its_rows_when_clocks_jump_meanwhile(tmp_path, home_restarts):
    with federation(tmp_path) as fed:
        world, status = _submit_unheard(fed, far_ahead_s=4)
        fed.skew_clock(FAR, offset_s=0)  # its log is level with it again by the time it hears
        fed.skew_clock(HOME, offset_s=60)
        if home_restarts:
            fed.restart(HOME)
        time.sleep(5)
        fed.heal()
        assert world.manifest(world.wait(status)).solution.rows == 3 * ROWS + 30


def test_a_late_site_keeps_its_rows_when_it_restarts_with_its_clock_set_back(tmp_path):
    with federation(tmp_path) as fed:
        world, status = _submit_unheard(fed, far_ahead_s=600)
        fed.skew_clock(FAR, offset_s=0)
        fed.restart(FAR)
        fed.wait_ready(FAR)
        fed.skew_clock(FAR, offset_s=596)  # stands for the wait until it is level with its log
        time.sleep(5)
        fed.heal()
        assert world.manifest(world.wait(status)).solution.rows == 3 * ROWS + 30


def test_a_late_site_keeps_its_rows_when_its_clock_goes_back_after_a_restart(tmp_path):
    with federation(tmp_path) as fed:
        world, status = _submit_unheard(fed, far_ahead_s=4)
        fed.restart(FAR)
        fed.wait_ready(FAR)
        time.sleep(5)  # so that its log is never ahead of its clock
        fed.skew_clock(FAR, offset_s=0)
        fed.heal()
        assert world.manifest(world.wait(status)).solution.rows == 3 * ROWS + 30


def _home_restarts_as_all_clocks_leap(fed):
    for site in SITES:
        fed.skew_clock(site, offset_s=64)
    fed.restart(HOME)


def _site_restarts_once_its_clock_has_made_up_a_step_back(fed):
    fed.skew_clock(FAR, offset_s=-4)
    time.sleep(9)
    fed.restart(FAR)


def _all_restart_and_both_old_leaders_stay_down(fed):
    leaders = {site: fed.leader(site) for site in (HOME, FAR)}
    fed.skew_clock(HOME, offset_s=600)
    fed.skew_clock(FAR, offset_s=300)
    for site, leader in leaders.items():
        fed.restart(site)
        fed.wait_ready(site)
        fed.kill(site, leader)


def _both_leaders_lose_their_disks_as_clocks_step(fed):
    fed.skew_clock(HOME, offset_s=600)
    fed.skew_clock(FAR, offset_s=-300)
    for site in (HOME, FAR):
        fed.wipe(site, fed.leader(site))
    fed.wait_ready()


def _the_late_leader_comes_back_with_an_old_disk(fed):
    leader = fed.leader(FAR)
    fed.snapshot(FAR, leader)
    fed.skew_clock(FAR, offset_s=300)
    fed.restart(FAR)
    fed.wait_ready(FAR)
    fed.roll_back(FAR, leader)


@pytest.mark.parametrize(
    "meanwhile",
    [
        _both_leaders_lose_their_disks_as_clocks_step,
        _the_late_leader_comes_back_with_an_old_disk,
        _home_restarts_as_all_clocks_leap,
        _site_restarts_once_its_clock_has_made_up_a_step_back,
        _all_restart_and_both_old_leaders_stay_down,
    ],
)
def test_a_late_site_cuts_exactly_at_the_submission_through_restarts_and_steps(tmp_path, meanwhile):
    with federation(tmp_path) as fed:
        world, status = _submit_unheard(fed, far_ahead_s=4)
        world.put("m", FAR, 1)
        meanwhile(fed)
        world.put("m", FAR, 100)
        fed.heal()
        assert world.manifest(world.wait(status)).solution.rows == 3 * ROWS + 30
