"""Scraping every node of a site costs each node a few calls, whatever the site's size."""

import asyncio
import math

import pytest

from farspan.jobs import examiner
from farspan.node import survey
from farspan.node.node import Node
from farspan.node.status import Status
from farspan.transport.rpc import PING, Rpc
from tests.support.keys import Layout
from tests.support.site import eventually

NODES, LINKS = 6, 2


@pytest.fixture
def at_a_site(tmp_path, monkeypatch):
    """Runs a story with the nodes, and each one's `Status`."""
    monkeypatch.setattr(examiner, "SPOT_CHECK_LINKS", LINKS)
    statuses, build = {}, Status.__init__

    def note(self, host, *services):
        statuses[host.config.node] = self
        build(self, host, *services)

    monkeypatch.setattr(Status, "__init__", note)

    async def run(story):
        layout = Layout(tmp_path, nodes=NODES)
        nodes = {name: Node(layout.config("a", name)) for name in layout.nodes}
        try:
            for name, node in nodes.items():
                await node.start(layout.listener("a", name))
            logs = [node.host.log for node in nodes.values()]
            await eventually(lambda: all(len(log.live()) == NODES for log in logs))
            await story(nodes, statuses)
        finally:
            await asyncio.gather(*(node.stop() for node in nodes.values()))

    return lambda story: asyncio.run(run(story))


def test_a_sweep_of_scrapes_shares_one_survey_until_a_node_goes(at_a_site, monkeypatch):
    monkeypatch.setattr(survey, "SHARED_FOR_S", math.inf)

    @at_a_site
    async def story(nodes, statuses):
        def calls(method):
            return sum(node.host.rpc.calls[method.name] for node in nodes.values())

        pings = calls(PING)
        for _ in range(2):
            seen = await asyncio.gather(*(s.gather(60, shared=True) for s in statuses.values()))
        assert {len(status.nodes) for status in seen} == {NODES}
        assert (calls(survey.HEALTH), calls(examiner.SPOT_CHECK)) == (NODES, NODES)
        assert calls(PING) - pings == LINKS * NODES

        leader = nodes["n0"].host.log.leader
        asker, gone, *_ = (name for name in nodes if name != leader)
        await nodes.pop(gone).stop()
        await eventually(lambda: gone not in nodes[leader].host.log.live())
        status = await statuses[asker].gather(60, shared=True)
        assert [node.node for node in status.nodes if node.state == "down"] == [gone]


def test_spot_checks_find_a_cut_link_in_turn_and_then_keep_trying_it(at_a_site, monkeypatch):
    cut = {("n1", "n0")}

    async def reaches(self, node, timeout_s):
        return (self.node, node) not in cut

    monkeypatch.setattr(Rpc, "reaches", reaches)

    @at_a_site
    async def story(nodes, statuses):
        async def unreached(method=examiner.SPOT_CHECK):
            return (await nodes["n1"].host.rpc.call("n1", method, None)).unreached

        assert await unreached(examiner.CHECKUP) == ["n0"]
        assert [await unreached() for _ in range(5)] == [[], [], ["n0"], ["n0"], ["n0"]]
        cut.clear()
        assert await unreached() == []


def test_an_old_survey_does_not_make_clocks_seem_slow(at_a_site, monkeypatch):
    monkeypatch.setattr(survey, "SHARED_FOR_S", math.inf)

    @at_a_site
    async def story(nodes, statuses):
        shared = statuses[nodes["n0"].host.log.leader]._survey
        first = await shared.shared()
        shared._taken_s -= 3600
        for before, after in zip(first, await shared.shared(), strict=True):
            assert after.health.now_us - before.health.now_us >= 3600 * 10**6
