import asyncio
import time

import pytest

from farspan.border.api import Delivery
from farspan.runtime import trace as tracing
from farspan.runtime.trace import Trace


@pytest.fixture
def clock(monkeypatch):
    now = [100.0]
    monkeypatch.setattr(tracing, "monotonic", lambda: now[0])
    return now


async def at_once(work):
    return work()


def test_the_path_follows_the_last_reply_and_adds_up_to_the_wall_time(clock):
    def multiply():
        clock[0] += 5

    leader, quick, slow = Trace(), Trace(), Trace()
    asked = leader.now()
    quick.receive(asked)
    slow.receive(asked)
    asyncio.run(quick.wait("disk: rows", at_once(lambda: clock.append(clock.pop() + 1))))
    leader.receive(quick.now())
    clock[0] -= 1  # the other node works meanwhile
    asyncio.run(slow.compute(at_once, multiply))
    reply = slow.now()
    clock[0] += 2
    leader.receive(reply)
    seconds = leader.end_phase().seconds
    assert sorted(seconds.values()) == [2, 5] and seconds["site network"] == 2
    assert max(seconds, key=seconds.get).endswith("multiply")
    clock[0] += 3
    leader.receive(reply)
    assert leader.end_phase().seconds == {"site network": 3}


def test_a_message_parts_its_author_s_time_from_the_link_s(clock):
    trace = Trace()
    trace.sending("b")
    clock[0] += 9
    trace.sending("b")  # too late for its author to have waited for it
    clock[0] += 1
    trace.delivered("b", Delivery(ready_at=103.5, round_trip_s=1))
    assert trace.end_phase().seconds == {"round trips": 1, "other site: b": 3, "link bytes: b": 6}


def test_a_blocked_event_loop_does_not_pass_for_the_network():
    async def run():
        watching = asyncio.create_task(trace.watch_loop())
        await asyncio.sleep(0)
        sent = trace.now()
        time.sleep(0.1)
        await asyncio.sleep(0.02)
        trace.receive(sent)
        watching.cancel()

    trace = Trace()
    asyncio.run(run())
    assert trace.end_phase().seconds["event loop"] >= 0.08
