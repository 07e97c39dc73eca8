import asyncio
import time
from types import SimpleNamespace

import pytest

from farspan.border.api import Delivery
from farspan.runtime import trace as tracing
from farspan.runtime.timeline import Timeline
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


def test_an_outage_is_neither_the_link_s_time_nor_the_author_s(clock):
    trace = Trace()
    trace.sending("b")
    clock[0] += 10
    trace.delivered("b", Delivery(ready_at=103.5, round_trip_s=1, outage=(102.5, 109)))
    expected = {"round trips": 0.5, "other site: b": 2, "no link: b": 6.5, "link bytes: b": 1}
    assert trace.end_phase().seconds == expected


def test_a_refund_of_bytes_goes_to_the_phases_that_paid():
    sent = {"b": 0}
    exchange = SimpleNamespace(sent_bytes=lambda: sent, waiting_for=dict)
    timeline = Timeline("a", exchange, 2, lambda _: None)
    for number, total in enumerate([1000, 1100, 955], 1):
        sent["b"] = total
        timeline.begin("round", number)
    assert [phase.sent_bytes for phase in timeline.progress.timeline] == [955, 0, 0, 0]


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


def test_a_store_s_computing_does_not_pass_for_its_disk(clock):
    trace, work = Trace(), at_once(lambda: clock.append(clock.pop() + 5))
    asyncio.run(trace.wait_for_store("rows", work, lambda: 3))
    assert trace.end_phase().seconds == {"computing: rows": 3, "disk: rows": 2}


def test_a_phase_is_a_replay_only_if_an_earlier_attempt_has_done_it(clock):
    def attempt(*phases):
        timeline.follow(dict, trace := Trace())
        for phase in phases:
            timeline.begin(phase)
            asyncio.run(trace.wait("work", at_once(lambda: clock.append(clock.pop() + 1000))))
        timeline.end_phase()

    timeline = Timeline("a", SimpleNamespace(sent_bytes=dict, waiting_for=list), 1, lambda _: None)
    attempt("moments", "pass")
    timeline.interrupt("a node is down")
    attempt("moments", "pass", "price", "round", "price")
    paths = {phase.name: phase.critical_path_s for phase in timeline.progress.timeline}
    assert paths["moments"] == {"work": 1000, "replay": 1000} and paths["price"] == {"work": 2000}
