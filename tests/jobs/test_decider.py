"""What the home tells a late site about a job's age."""

import asyncio
from types import SimpleNamespace

import pytest

from farspan.jobs.decider import Decider
from farspan.jobs.protocol import Answer, Stage
from farspan.jobs.runner import _placed
from farspan.steady import Instant
from tests.jobs.builders import SECOND_US, home_with_job, report


@pytest.mark.parametrize(
    ("delays_s", "late_s"), [([0.1, 9], 0.1), ([4, 0.1, 9], 0.1), ([2] * 3, 2)]
)
def test_calls_that_were_held_up_do_not_move_the_submission(delays_s, late_s):
    """The job came at 0 on the home's steady clock and at 700 on the site's. Wall clocks lie."""
    log, _ = home_with_job()
    world = SimpleNamespace(us=5 * SECOND_US)
    delays_us, placed = [int(delay_s * SECOND_US) for delay_s in delays_s], []

    async def call(peer, method, request, name, backoff):
        world.us += delays_us.pop(0)
        heard = Instant(2, 700 * SECOND_US + world.us)
        placed.append(_placed(request[1], heard))
        return Answer(heard, placed[-1] and report(Stage.CUT))

    host = SimpleNamespace(now_us=lambda: 60 * SECOND_US, steady=lambda: Instant(1, world.us))
    changed = SimpleNamespace(fire=lambda: None)
    site = SimpleNamespace(name="a", state=log.state, call=call, host=host, changed=changed)
    asyncio.run(Decider(site, "j", None, None)._tell("b", Instant(1, 0)))
    assert not delays_us and placed[-1] == Instant(2, int((700 + late_s) * SECOND_US))
