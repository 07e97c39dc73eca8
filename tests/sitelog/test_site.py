"""The site log with real sockets and disks."""

import asyncio
import shutil
import sqlite3
from contextlib import suppress

import pytest

from farspan import failpoints
from farspan.errors import BadInput, Conflict, NotFound, Refused, TooLarge, Unavailable
from farspan.sitelog.machine import COMPACT_RECORDS
from farspan.sitelog.table import MAX_COMMAND_BYTES
from tests.support.site import Cluster, eventually


def _claim(state, command, entry):
    key, value = command
    if value == "bug":
        raise ZeroDivisionError
    if key in state and state[key][0] != value:
        raise Conflict(f"{key} is taken")
    return state.setdefault(key, (value, entry.time_us))[1]


class Claims:
    """A write-once map, and a duty that notes when it runs."""

    def __init__(self, host):
        self.table = host.log.table(
            "claims", dict[int, tuple[str, int]], tuple[int, str], {}, _claim
        )
        self.on_duty = False
        host.log.while_leader("test", self._duty)

    async def _duty(self):
        self.on_duty = True
        try:
            await asyncio.Event().wait()
        finally:
            self.on_duty = False

    async def put(self, key, value="x", timeout_s=60):
        return await self.table.propose((key, value), int, timeout_s=timeout_s)


def scenario(nodes=3):
    def decorate(test):
        async def run(folder):
            async with asyncio.timeout(120), Cluster(folder, Claims, nodes=nodes) as cluster:
                await test(cluster.site)

        def wrapper(tmp_path):
            try:
                asyncio.run(run(tmp_path))
            finally:
                failpoints.reset()

        return wrapper

    return decorate


async def keys_everywhere(site):
    for host in site.hosts.values():
        await host.log.sync()
    states = [claims.table.state for claims in site.services.values()]
    assert all(state == states[0] for state in states)
    return set(states[0])


def keepers(host):
    return {node for node, member in host.log.members().items() if member.keeper}


def on_duty(site):
    return [node for node, claims in site.services.items() if claims.on_duty]


@scenario()
async def test_results_and_errors_reach_the_proposer_on_any_node(site):
    times = [await site.services[node].put(key) for key, node in enumerate(site.nodes)]
    assert times == sorted(set(times))
    for claims in site.services.values():
        assert await claims.put(0) == times[0]
        with pytest.raises(Conflict, match="0 is taken"):
            await claims.put(0, "y")
    with pytest.raises(TooLarge):
        await claims.put(7, "x" * MAX_COMMAND_BYTES)
    with pytest.raises(Exception, match="table claims failed"):
        await claims.put(8, "bug")
    await claims.put(9, "x" * 2**20)
    assert await keys_everywhere(site) == {0, 1, 2, 9}


@scenario()
async def test_times_rise_when_the_clock_goes_back(site):
    first = await site.services["n0"].put(0)
    failpoints.arm(failpoints.Faults(levels={"clock.offset_s": -3600}))
    assert await site.services["n0"].put(1) > first


@scenario()
async def test_proposals_and_duties_move_to_the_next_leader(site):
    old = await site.leader()
    await eventually(lambda: on_duty(site) == [old])
    other = next(node for node in site.nodes if node != old)
    down = asyncio.create_task(site.hosts[other].log.until_down(old))
    puts = asyncio.gather(*(site.services[other].put(key) for key in range(50)))
    await asyncio.sleep(0)
    await site.stop(old)
    await asyncio.gather(puts, down)
    new = await site.leader()
    await eventually(lambda: on_duty(site) == [new])
    await site.restart(old)
    assert await keys_everywhere(site) == set(range(50))


@scenario()
async def test_a_leader_without_a_quorum_neither_reads_nor_writes(site):
    leader = await site.leader()
    for node in set(site.nodes) - {leader}:
        await site.stop(node)
    log = site.hosts[leader].log
    with pytest.raises(Unavailable):
        await log.sync(0.5)
    await eventually(lambda: not on_duty(site) and "waits for" in (log.trouble() or ""))
    with pytest.raises(Unavailable, match="farspan node recover"):
        await site.services[leader].put(0, timeout_s=0.1)


@scenario()
async def test_an_empty_disk_catches_up_from_a_checkpoint(site):
    keys = range(COMPACT_RECORDS + 100)
    await asyncio.gather(*(site.services["n0"].put(key) for key in keys))
    await site.restart("n1", wipe=True)
    assert set(site.services["n1"].table.state) == set(keys)
    await site.restart(*site.nodes)
    assert await keys_everywhere(site) == set(keys)
    await site.stop("n0")
    with sqlite3.connect(site.data_dir("n0") / "sitelog" / "log.sqlite") as db:
        assert db.execute("SELECT count(*) FROM records").fetchone()[0] < 200


@scenario()
async def test_a_checkpoint_may_fail_before_or_after_it_is_written(site):
    points = ["sitelog.before_checkpoint", "sitelog.after_checkpoint"]
    failpoints.arm(failpoints.Faults(dict.fromkeys(points, failpoints.Trap("enospc"))))
    keys = range(COMPACT_RECORDS + 100)

    async def put(key):
        while True:
            with suppress(Unavailable):
                return await site.services["n0"].put(key)
            await asyncio.sleep(0.5)

    await asyncio.gather(*map(put, keys))
    await eventually(lambda: set(failpoints.report().fired) == set(points))
    await site.restart(*site.nodes)
    assert await keys_everywhere(site) == set(keys)


@scenario()
async def test_an_old_disk_and_a_lagging_node_cannot_outvote_the_one_that_knows(site):
    old_copy = site.data_dir("n1").with_name("copy")
    await site.stop("n1")
    shutil.copytree(site.data_dir("n1"), old_copy)
    await site.restart("n1")
    await site.services["n1"].put(0)
    await site.stop("n2")
    await site.services["n0"].put(1)  # on n0 and n1 alone
    await asyncio.gather(site.stop("n0"), site.stop("n1"))
    shutil.rmtree(site.data_dir("n1"))
    old_copy.rename(site.data_dir("n1"))
    for node in ("n1", "n2"):
        await site.start(node)
    with pytest.raises(Unavailable, match="waits for n0"):
        await site.hosts["n2"].log.sync(3)
    assert not site.hosts["n2"].log.caught_up
    await site.restart("n0")
    assert await keys_everywhere(site) == {0, 1}


@scenario()
async def test_two_wiped_keepers_wait_for_the_recovery_command(site):
    await site.services["n0"].put(0)
    await asyncio.gather(site.stop("n1"), site.stop("n2"))
    await site.stop("n0")
    for node in ("n1", "n2"):
        shutil.rmtree(site.data_dir(node))
    for node in site.nodes:
        await site.start(node)
    await eventually(lambda: "lost their disks" in site.hosts["n0"].log.trouble())
    await site.hosts["n2"].log.recover()
    await site.settled()
    assert await keys_everywhere(site) == {0}


@scenario(nodes=4)
async def test_a_spare_replaces_a_dead_keeper_so_that_another_may_die(site):
    assert keepers(site.hosts["n3"]) == {"n0", "n1", "n2"}
    await site.stop("n0")
    await eventually(lambda: keepers(site.hosts["n3"]) == {"n1", "n2", "n3"})
    await site.services["n3"].put(0)
    await site.stop("n1")
    await site.services["n3"].put(1)
    assert await keys_everywhere(site) == {0, 1}


@scenario(nodes=4)
async def test_the_leader_can_be_removed_and_added_again(site):
    old = await site.leader()
    log = site.hosts[next(node for node in site.nodes if node != old)].log
    await log.remove_node(old)
    assert old not in log.members() and log.leader != old
    await eventually(lambda: old not in log.live())
    with pytest.raises(Refused, match="a site needs 3 nodes"):
        await log.remove_node(log.live()[0])
    with pytest.raises(NotFound):
        await log.drain_node(old)
    await log.add_node(old, site.layout.address("a", old))
    await site.settled()


@scenario()
async def test_a_rolling_restart_loses_nothing(site):
    for key, node in enumerate(site.nodes * 2):
        await site.services[node].put(key)
        await site.hosts[node].log.hand_over()
        await site.restart(node)
    assert await keys_everywhere(site) == set(range(6))


@scenario()
async def test_full_disks_give_an_error_and_the_log_goes_on_when_there_is_room(site):
    failpoints.arm(failpoints.Faults(levels={"disk.full": 1}))
    with pytest.raises(Unavailable, match="No space left"):
        await site.services["n0"].put(0, timeout_s=2)
    assert not any(claims.table.state for claims in site.services.values())
    failpoints.arm(failpoints.Faults(levels={"disk.full": 0}))
    await site.services["n0"].put(1)
    assert 1 in await keys_everywhere(site)


@scenario()
async def test_a_node_with_other_arithmetic_gets_no_work(site):
    await site.stop("n2")
    odd = await site.start("n2", arithmetic="other")
    await eventually(lambda: odd.log.caught_up)
    await site.hosts["n0"].log.sync()
    assert "n2" not in site.hosts["n0"].log.live()
    assert "has arithmetic other" in odd.log.trouble()


@scenario()
async def test_a_damaged_file_is_copied_afresh(site):
    await site.services["n2"].put(0, "needle")
    await site.restart("n2")
    await site.stop("n2")
    path = site.data_dir("n2") / "sitelog" / "log.sqlite"
    path.write_bytes(path.read_bytes().replace(b"needle", b"noodle"))
    await site.restart("n2")
    assert site.services["n2"].table.state[0][0] == "needle"
    assert path.with_suffix(".damaged").exists()


@scenario()
async def test_an_unknown_format_is_an_error(site):
    await site.stop("n2")
    db = sqlite3.connect(site.data_dir("n2") / "sitelog" / "log.sqlite")
    db.execute("PRAGMA user_version = 99")
    db.close()
    with pytest.raises(BadInput, match="format 99"):
        await site.start("n2")


@pytest.mark.parametrize("older", ["command", "table"])
def test_a_node_that_cannot_read_an_entry_stops_rather_than_skip_it(tmp_path, older):
    def build(host):
        if host.config.node != "n2":
            return Claims(host)
        if older == "command":
            host.log.table("claims", dict[int, tuple[str, int]], tuple[int, int], {}, _claim)
        return None

    async def run():
        async with asyncio.timeout(120), Cluster(tmp_path, build) as cluster:
            site = cluster.site
            old = site.hosts["n2"].log
            await site.services["n0"].put(1)
            await eventually(lambda: "cannot read" in (old.trouble() or ""))
            assert "table claims" in old.trouble() and not old.caught_up
            await eventually(lambda: site.hosts["n0"].log.live() == ["n0", "n1"])
            await site.services["n1"].put(2)

    asyncio.run(run())
