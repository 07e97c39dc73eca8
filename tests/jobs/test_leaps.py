"""One site's clocks leap, or lag."""

import asyncio
from datetime import timedelta
from functools import partial

import pytest

from farspan import failpoints
from farspan.border.accounts import DAY_US
from farspan.errors import BadInput, NotReady
from farspan.jobs.calendar import SiteTime, _SitePoll, break_tie, submitted_at
from farspan.jobs.protocol import Timing
from farspan.jobs.runner import _placed
from farspan.rows.batch import Batch
from farspan.rows.expiry import day_of
from farspan.sitelog.clock import median
from farspan.steady import Instant, Span
from tests.jobs.stage import COLUMNS, on_stage
from tests.jobs.test_calendar import skew

NOW_US = 100 * DAY_US


@pytest.mark.parametrize(
    ("off_days", "leaps_days", "settled"),
    [(2, (0, 2), True), (-2, (5, -2), True), (2, (0, 0), False), (2, (-2, 2), False)],
)
def test_of_two_sites_the_one_that_has_not_leapt_is_right(off_days, leaps_days, settled):
    readings = [Span(us, us) for us in (NOW_US, NOW_US + off_days * DAY_US)]
    tie = median(readings, 2)
    found = break_tie(tie, readings, [days * DAY_US for days in leaps_days])
    assert found == (readings[0] if settled else tie)


def test_a_leap_does_not_date_a_job_since_it_may_have_set_a_clock_right():
    poll = _SitePoll(lambda: Instant(1, 0), 2)

    async def read(time_us, leap_us):
        return poll.note(SiteTime(time_us, time_us, time_us, leap_us))

    clocks = [partial(read, NOW_US, -3 * DAY_US), partial(read, NOW_US + 3 * DAY_US, 0)]
    asyncio.run(poll.ask(clocks, lambda: False))
    assert submitted_at(NOW_US, 0, Span(NOW_US, NOW_US), poll.median()) is None


@on_stage()
async def test_a_site_that_lags_asks_for_a_valid_load_again(stage):
    rows, today = stage.rows["b"], day_of(failpoints.now_us())
    await rows.create_dataset("w", columns=COLUMNS, window_days=5)
    skew(stage, "b", stage.cluster["b"].nodes, -4)
    batch = Batch(["u"], [0, 1], [0], [1])
    with pytest.raises(NotReady, match="are they behind"):
        await rows.put("w", "valid", batch, day=today)
    with pytest.raises(BadInput, match="but today is"):
        await rows.put("w", "mistyped", batch, day=today + timedelta(30))
    clock = stage.cluster["b"].hosts["n0"].clock
    await clock.refresh()
    assert round(clock.leapt_us() / DAY_US) == -4
    skew(stage, "b", stage.cluster["b"].nodes, 0)
    await clock.refresh()
    assert round(clock.leapt_us() / DAY_US) == 0  # or setting it right would count against it


def test_no_directive_is_taken_for_prompt_on_the_word_of_wall_clocks():
    timing = Timing(age_us=0, submitted=None)
    assert _placed(timing, Instant(1, 0)) is None
