"""A loop that fails is started again or stops its node, and health says so."""

import asyncio

import pytest
import uvloop

from farspan import failpoints, supervisor
from farspan.errors import Unavailable
from farspan.failpoints import Faults, Trap
from farspan.supervisor import Supervisor
from tests.support.site import eventually


@pytest.fixture(autouse=True)
def quick(monkeypatch):
    monkeypatch.setattr(supervisor, "FIRST_PAUSE_S", 0.001)
    monkeypatch.setattr(supervisor, "UNAVAILABLE_PAUSE_S", 0.001)
    yield
    failpoints.reset()


def failing(*errors):
    left = list(errors)

    async def loop():
        if left:
            raise left.pop(0)

    return loop


def test_a_failure_is_trouble_until_the_loop_has_run_for_a_while(monkeypatch):
    watcher, now = Supervisor(), [0.0]
    monkeypatch.setattr(supervisor, "monotonic", lambda: now[0])
    uvloop.run(watcher.run("x", failing(KeyError("row-key"), ExceptionGroup("", [KeyError()]))))
    assert watcher.trouble() == "its loop x failed with KeyError (2 in a row)"
    now[0] += 5
    assert watcher.trouble() is None


def test_an_absent_neighbour_is_no_failure():
    watcher = Supervisor()
    uvloop.run(watcher.run("x", failing(*[Unavailable("n1 is down")] * 9), essential=True))
    assert watcher.trouble() is None


@pytest.mark.parametrize("essential", [True, False])
def test_only_an_essential_loop_that_keeps_failing_stops_the_node(essential):
    watcher, stops = Supervisor(), []
    watcher.on_give_up = lambda: stops.append(watcher.gave_up)
    errors = [MemoryError()] * supervisor.MAX_ESSENTIAL_FAILURES
    uvloop.run(watcher.run("x", failing(*errors), essential=essential))
    assert stops == ["it stops, because its loop x keeps failing with MemoryError"] * essential


def test_the_fail_point_reaches_an_idle_loop():
    watcher, starts = Supervisor(), []

    async def idle():
        starts.append(None)
        await asyncio.Event().wait()

    async def scenario():
        running = asyncio.create_task(watcher.run("x", idle))
        await eventually(lambda: starts)
        failpoints.arm(Faults({"loop.x": Trap("raise")}))
        await eventually(lambda: len(starts) == 2)
        assert "loop x failed" in watcher.trouble() and not running.done()

    uvloop.run(scenario())


def test_a_fail_point_is_trouble_before_its_loop_has_ended():
    watcher = Supervisor()

    async def scenario():
        ending, may_end = asyncio.Event(), asyncio.Event()

        async def slow_to_end():
            try:
                await asyncio.Event().wait()
            finally:
                ending.set()
                await may_end.wait()

        failpoints.arm(Faults({"loop.x": Trap("raise")}))
        running = asyncio.create_task(watcher.run("x", slow_to_end))
        await ending.wait()
        trouble = watcher.trouble()
        may_end.set()
        running.cancel()
        return trouble

    assert uvloop.run(scenario()) == "its loop x failed with RuntimeError (1 in a row)"
