"""The lead goes to a keeper that reaches the other sites, and stays if none reaches more."""

import socket

import pytest
import uvloop

from farspan.border import uplink
from farspan.errors import Unavailable
from tests.border.world import ECHO, World, build
from tests.support.site import Cluster, eventually


@pytest.fixture
def run(tmp_path, monkeypatch):
    """Runs `story(cluster, cut)`. `cut` makes one node's addresses of another site's nodes dead."""
    monkeypatch.setattr(uplink, "LOOK_S", 0.05)
    monkeypatch.setattr(uplink, "PATIENCE_S", 0.3)

    def run(story, sites="ab"):
        def cut(host, site, nodes=None):
            addresses = host.config.peers[site]
            addresses |= dict.fromkeys(nodes or addresses, f"127.0.0.1:{dead.getsockname()[1]}")

        async def main():
            async with Cluster(tmp_path, build, sites) as cluster:
                await story(cluster, cut)

        with socket.socket() as dead:
            dead.bind(("127.0.0.1", 0))
            uvloop.run(main())

    return run


async def reaches(cluster, site, other):
    border = await World(cluster, None).border(site)
    try:
        return await border.call(other, ECHO, b"", timeout_s=2) == (site, b"")
    except Unavailable:
        return False


async def comes_to_reach(cluster, site, other):
    for _ in range(20):
        if await reaches(cluster, site, other):
            return True
    return False


def test_the_lead_goes_to_the_only_keeper_with_a_route(run):
    @run
    async def story(cluster, cut):
        site = cluster["a"]
        leader = await site.leader()
        other, routed = (node for node in site.nodes if node != leader)
        for node in (leader, other):
            cut(site.hosts[node], "b")
        assert await comes_to_reach(cluster, "a", "b")
        assert await site.leader() == routed


def test_a_leader_that_has_no_call_to_make_learns_of_it_from_its_followers(run):
    @run
    async def story(cluster, cut):
        leader = await cluster["a"].leader()
        cut(cluster["a"].hosts[leader], "b")
        for host in cluster["b"].hosts.values():
            cut(host, "a", [leader])
        assert await comes_to_reach(cluster, "b", "a")


@pytest.mark.parametrize("followers_lack", ["bc", "c"])
def test_the_lead_stays_unless_a_keeper_reaches_strictly_more(run, monkeypatch, followers_lack):
    verdicts, judge = [], uplink.Uplink._better_keepers

    async def recorded(self, *sites):
        better = await judge(self, *sites)
        verdicts.extend([better] * (self._host.config.site == "a"))
        return better

    async def story(cluster, cut):
        site = cluster["a"]
        leader = await site.leader()
        for node, host in site.hosts.items():
            for other in "b" if node == leader else followers_lack:
                cut(host, other)
        for host in cluster["c"].hosts.values():
            cut(host, "b")  # or it would relay
        assert not await reaches(cluster, "a", "b")
        await eventually(lambda: len(verdicts) >= 2)
        assert not any(verdicts)

    monkeypatch.setattr(uplink.Uplink, "_better_keepers", recorded)
    run(story, "abc")
