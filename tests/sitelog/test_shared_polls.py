"""The nodes of a large site share one routine poll of its clocks. Time is simulated."""

import asyncio
from collections import Counter
from functools import partial
from types import SimpleNamespace

import pytest

from farspan.errors import Unavailable
from farspan.sitelog.clock import DATING_US, READ, SiteClock
from farspan.steady import Instant

DAY_US = 86_400 * 10**6


class Clocks:
    def __init__(self, count):
        self.true_us, self.ahead_us, self.calls = 1000 * DAY_US, Counter(), Counter()
        self.nodes, self.silent, self._served = [f"n{i:03}" for i in range(count)], set(), {}
        self.of = {node: self._clock(node) for node in self.nodes}

    def _clock(self, node):
        return SiteClock(
            node,
            SimpleNamespace(call=self._call, serve=partial(self._serve, node)),
            lambda: self.nodes,
            lambda: self.true_us + self.ahead_us[node],
            lambda: Instant(0, self.true_us),
        )

    def _serve(self, node, method, answer):
        self._served[node, method.name] = answer

    async def _call(self, node, method, request, _timeout_s):
        self.calls[method.name] += 1
        if node in self.silent:
            raise Unavailable("silent")
        return await self._served[node, method.name](request)

    async def run(self, seconds):
        """Every node must know the true time throughout."""
        for _ in range(seconds):
            self.true_us += 10**6
            for clock in reversed(self.of.values()):
                await clock.refresh()
                for time_us in (clock.now_us(), *await clock.read()):
                    assert abs(time_us - self.true_us) < 1000


@pytest.mark.parametrize("count", [32, 128])
def test_the_calls_for_each_node_do_not_grow_with_the_site(count):
    clocks = Clocks(count)
    asyncio.run(clocks.run(60))
    assert clocks.calls.total() <= 30 * count


@pytest.mark.parametrize("days", [-30, 30])
def test_a_minority_of_wrong_clocks_misleads_nobody_even_if_the_poller_has_one(days):
    async def main():
        clocks = Clocks(21)
        await clocks.run(3)
        clocks.ahead_us.update(dict.fromkeys(clocks.nodes[-10:], days * DAY_US))
        await clocks.run(12)
        assert [node for node in clocks.nodes if clocks.of[node].is_astray()] == clocks.nodes[-10:]

    asyncio.run(main())


def test_nodes_poll_for_themselves_while_the_poller_is_silent():
    clocks = Clocks(20)
    clocks.silent.add(clocks.nodes[-1])
    clocks.ahead_us["n000"] = DAY_US
    asyncio.run(clocks.run(12))


def test_a_shared_poll_dates_no_change_and_hides_no_leap():
    async def main():
        clocks = Clocks(20)
        await clocks.run(1)
        clocks.calls.clear()
        await clocks.of["n000"].exact(DATING_US)
        assert clocks.calls == {READ.name: 20}
        clocks.ahead_us.update(dict.fromkeys(clocks.nodes, DAY_US))
        for clock in reversed(clocks.of.values()):
            await clock.refresh()
            assert clock.leapt_us() == DAY_US

    asyncio.run(main())
