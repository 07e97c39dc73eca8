"""A node whose disk or network is much slower than its peers' is named, and gives up its work."""

import asyncio
from types import SimpleNamespace

import pytest

from farspan.errors import Unavailable
from farspan.failpoints import Trap
from farspan.node.status_api import SiteStatus
from farspan.runtime import devices
from farspan.sitelog.api import Slowness
from tests.engine.harness import same_bits
from tests.engine.test_pace import machine  # noqa: F401
from tests.engine.test_stragglers import SITE, sites, small_run, workers  # noqa: F401
from tests.support.site import Cluster
from tests.support.waiting import until


@pytest.fixture(params=list(devices.TRIALS))
def look(request, machine, monkeypatch):  # noqa: F811
    """Gives the verdict after trials that take those times in turn. None is one that fails."""

    def look(*own_s, peers_s=0.01, busy=False):
        times_s = list(own_s)

        async def trial(_device):
            if (seconds := times_s.pop(0) if len(times_s) > 1 else times_s[0]) is None:
                raise Unavailable("it is full")
            await machine.sleep(seconds)
            return seconds

        with monkeypatch.context() as patch:
            clock = SimpleNamespace(process_time=lambda: machine.now_s * busy)
            patch.setattr(devices, "time", clock)
            patch.setattr(machine.watch._devices, "_trial_s", trial)
            patch.setattr(machine, "call", lambda *_: asyncio.sleep(0, peers_s))
            asyncio.run(machine.watch.look_at(request.param))
        return machine.run(120)  # in which the processors are found sound

    look.device = request.param
    return look


def test_a_device_is_slow_until_it_keeps_up_again(look):
    slow = Slowness(0.02, device=look.device)
    assert look(0.5) == look(None) == look(0.5, busy=True) == look(0.5, peers_s=0.1) == slow
    assert look(0.01) is None


def test_no_device_is_slow_without_good_evidence(look):
    assert not look(0.09, peers_s=0.001)
    assert not look(2.0, peers_s=1.0)
    assert not look(0.5, busy=True)
    assert not look(*[0.5] * 7, 0.01)
    assert not look(None)


def test_a_slow_network_delays_only_its_own_node_s_trial(tmp_path, monkeypatch):
    clock = SimpleNamespace(now_s=0.0, perf_counter=lambda: clock.now_s)
    monkeypatch.setattr(devices, "time", clock)
    monkeypatch.setattr(devices, "_TIMEOUT_S", 60)

    def build(host):
        async def delayed(node, method, *rest, call=host.rpc.call, **options):
            clock.now_s += method is devices.ECHO and "n0" in (node, host.config.node)
            return await call(node, method, *rest, **options)

        host.rpc.call = delayed
        others = sorted(host.config.nodes.keys() - {host.config.node})
        return devices.Devices(host, lambda: others, None)

    async def main():
        async with Cluster(tmp_path, build) as cluster:
            call, trial = cluster.site.hosts["n0"].rpc.call, devices.TRIALS["network"]
            assert [await call(node, trial, None, 60) for node in cluster.site.nodes] == [1, 0, 0]

    asyncio.run(main())


def test_a_real_node_with_a_slow_disk_is_named_and_changes_no_bit(sites):  # noqa: F811
    def is_named():
        status = sites.connect(SITE).call("GET", "/v1/status", SiteStatus, address=other)
        return any(f"node {node} is slow: it has a disk" in each.cause for each in status.problems)

    run, usual = small_run(sites)
    node, other = workers(sites)[0], sites.address(SITE, sites.leader(SITE))
    sites.arm(SITE, node, {"disk.before_write": Trap("sleep", times=None, sleep_s=2)})
    until(lambda: "has a disk that runs at" in sites.log_file(SITE, node).read_text(), 600)
    until(is_named)
    assert same_bits(run.fit(), usual)
