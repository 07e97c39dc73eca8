"""What a site does while a node is slow. No verdict here depends on a real clock."""

import asyncio

import pytest

from farspan.node.node import Node
from farspan.node.status_api import SiteStatus
from farspan.runtime import pace
from farspan.runtime.pace import PaceWatch
from farspan.runtime.site import NodeSite
from farspan.sitelog.api import Slowness
from farspan.specs import SolverSettings
from tests.engine.harness import Run, same_bits, split, tastes
from tests.engine.test_forms import Sites
from tests.support import keys
from tests.support.site import Cluster, eventually


def tell(folder, story):
    """Run `story(sites, nodes)` on two sites in this process. The nodes are site a's, by name."""

    async def main():
        layout = keys.Layout(folder, ["a", "b"], policy="open", threads=1)
        places = [(site, name) for site in "ab" for name in layout.nodes]
        nodes = [Node(layout.config(*place)) for place in places]
        try:
            for node, place in zip(nodes, places, strict=True):
                await node.start(layout.listener(*place))
            await eventually(lambda: all(len(node.host.log.live()) == 3 for node in nodes))
            await story(Sites(layout), dict(zip(layout.nodes, nodes, strict=False)))
        finally:
            await asyncio.gather(*(node.stop() for node in nodes))

    asyncio.run(main())


@pytest.mark.parametrize(
    ("leads", "slowness", "share"),
    [
        (True, Slowness(0.2), None),
        (False, Slowness(0.4), 0.4),
        (False, Slowness(0.4, stalls=True), None),
    ],
)
def test_work_and_lead_leave_a_slow_node_and_the_work_returns(
    tmp_path, monkeypatch, leads, slowness, share
):
    store, reached, gate = NodeSite.store, asyncio.Event(), asyncio.Event()

    async def gated(site, address, payload):
        if (address.kind, address.round, address.author) == ("residual", 2, "a"):
            reached.set()
            await gate.wait()
        await store(site, address, payload)

    monkeypatch.setattr(NodeSite, "store", gated)
    monkeypatch.setattr(PaceWatch, "look", lambda _: asyncio.sleep(0))

    async def story(sites, nodes):
        def shares():
            working = (site for node in nodes.values() for site in node.engine._working)
            leading = (site for site in working if site.leads and site.node == log.leader)
            return next((site.assignment.pace for site in leading), None)

        async def warnings():
            status = await asyncio.to_thread(
                sites.connect("a").call, "GET", "/v1/status", SiteStatus
            )
            return [problem.cause for problem in status.problems if "is slow" in problem.cause]

        run = await asyncio.to_thread(Run, sites, split(tastes(3000, 9000), (0.8, 0.2)), 8)
        gate.set()
        usual = await asyncio.to_thread(run.fit, settings := SolverSettings(rounds=10))
        gate.clear()
        reached.clear()
        fitting = asyncio.create_task(asyncio.to_thread(run.fit, settings))
        await eventually(reached.is_set)
        name = next(name for name, node in nodes.items() if node.host.log.is_leader == leads)
        log, others = nodes[name].host.log, dict.fromkeys(nodes.keys() - {name}, 1.0)

        log.declare_slow(slowness)
        relieved = others | ({name: share} if share else {})
        await eventually(lambda: log.leader in others and shares() == relieved)
        await eventually(lambda: all(node.host.log.slow() for node in nodes.values()))
        assert f"node {name} is slow: it {slowness}" in await warnings()

        log.declare_slow(None)
        await eventually(lambda: shares() == dict.fromkeys(nodes, 1.0))
        gate.set()
        assert await asyncio.to_thread(same_bits, usual, await fitting)
        assert not await warnings()

    tell(tmp_path, story)


def test_a_node_at_a_fifth_of_the_pace_falls_behind_is_tried_and_is_relieved(
    tmp_path, monkeypatch, caplog
):
    """Its timings are made up, since on a busy machine its peers may get no more than it does."""
    monkeypatch.setattr(pace, "products_per_s", lambda *_: 100.0)

    def slow_down(node, times):
        timed = node.host.timed

        async def slowly(*args):
            return (await timed(*args))[0], 0.02 * times, 0.02 * times

        node.host.timed = slowly
        node.engine.pace._own_rate = lambda: asyncio.sleep(0, 100.0 / times)

    async def story(sites, nodes):
        name = next(name for name, node in nodes.items() if not node.host.log.is_leader)
        for each, node in nodes.items():
            slow_down(node, 5 if each == name else 1)
        run = await asyncio.to_thread(Run, sites, split(tastes(30_000, 9000), (0.9, 0.1)), 8)
        await asyncio.to_thread(run.submit, SolverSettings(rounds=1000))
        await eventually(lambda: f"node {name} is slow: it runs at 20% of" in caplog.text)

    tell(tmp_path, story)


def test_a_slow_node_is_asked_last_unless_most_nodes_are_slow(tmp_path):
    async def main():
        async with Cluster(tmp_path) as cluster:
            first, second, third = (host.log for host in cluster.site.hosts.values())
            first.declare_slow(Slowness(0.2))
            await eventually(lambda: third.slow_last(third.live()) == ["n1", "n2", "n0"])
            second.declare_slow(Slowness(0.2))
            await eventually(lambda: third.node_info("n1").slow and not third.slow())

    asyncio.run(main())
