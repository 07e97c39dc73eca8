"""Versions on real hosts, sockets and disks."""

import asyncio
import contextlib
import http.client
import shutil
import ssl
from asyncio import to_thread

import numpy as np
import pytest

from farspan.client.versions import PinnedVersion, VersionsClient
from farspan.config import Profile, read_file
from farspan.errors import BadInput, Conflict, NotFound, NotReady, Unavailable
from farspan.versions import copies, reads, upkeep
from farspan.versions.service import VersionService
from farspan.versions.store import BlockStore
from tests.support.site import Cluster, eventually
from tests.versions.support import publish, random_block, stage


@pytest.fixture
def run(tmp_path, monkeypatch):
    monkeypatch.setattr(upkeep, "TICK_S", 0.02)

    def run(scenario, **fields):
        async def main():
            async with Cluster(tmp_path, VersionService, **fields) as cluster:
                with cluster.site.connect() as connection:
                    await scenario(cluster, cluster.site, VersionsClient(connection))

        asyncio.run(main())

    return run


def files(site, pattern="*.block"):
    return sorted(p for n in site.nodes for p in (site.data_dir(n) / "versions").glob(pattern))


def assert_reads(site, number, nodes=None):
    """Each node serves the version exactly, by item and in bulk."""
    truth, items = random_block(number), np.array([999, 0, 128, 0, 127, 500, 640, 300, 800, 400])
    for node in nodes or list(site.hosts):
        with site.connect("reader", retry_s=0) as connection:
            connection.addresses = [site.hosts[node].config.address]
            pinned = PinnedVersion(connection, VersionsClient(connection).open("m", number), 0)
            np.testing.assert_array_equal(pinned.items(items).components, truth.components[items])
            np.testing.assert_array_equal(pinned.items(np.arange(1000)).mean, truth.mean)
            pinned.release()


def test_a_version_is_unseen_until_published(run):
    async def scenario(cluster, site, client):
        services = list(site.services.values())
        manifest, blocks = await stage(services, 1, random_block(1))
        assert all(len(block.nodes) == 2 for block in blocks)
        await services[0].hold(manifest, blocks)
        for number in (None, 1):
            with pytest.raises(NotReady):
                await to_thread(client.open, "m", number)
        with pytest.raises(NotReady):
            await to_thread(site.connect().request, "GET", "/v1/models/m/versions/1/blocks/0")
        waiting = asyncio.create_task(to_thread(client.open, "m", wait_s=60))
        await services[1].publish("m", 1)
        assert (await waiting).manifest == manifest
        await to_thread(assert_reads, site, 1)
        for start, stop in [(100, 300), (990, 1100), (1024, 1100), (5, 5)]:
            part = await services[2].items("m", 1, start, stop)
            np.testing.assert_array_equal(part.components, random_block(1).components[start:stop])
        for wish in ({"after": 1}, {"max_age_s": 0}):
            with pytest.raises(NotReady):
                await to_thread(client.open, "m", **wish)
        assert await to_thread(client.open, "m", after=0, max_age_s=600)

    run(scenario)


def test_latest_goes_back_only_when_asked(run):
    async def scenario(cluster, site, client):
        for number in (1, 3, 2):
            await publish(site.services.values(), number)
        assert (await to_thread(client.open, "m")).manifest.version == 3
        assert await to_thread(client.roll_back, "m") == 2
        await site.services["n0"].publish("m", 3)  # a repeat must not undo the rollback
        assert (await to_thread(client.open, "m")).manifest.version == 2
        await publish(site.services.values(), 4)
        assert (await to_thread(client.open, "m")).manifest.version == 4
        with pytest.raises(Conflict):
            await publish(site.services.values(), 4, random_block(5))
        with pytest.raises(NotFound):
            await to_thread(client.roll_back, "m", 0)

    run(scenario)


def test_a_node_with_an_old_disk_never_serves_an_old_latest(run, tmp_path):
    async def scenario(cluster, site, client):
        await publish(site.services.values(), 1)
        await site.stop("n2")
        shutil.copytree(site.data_dir("n2"), tmp_path / "old")
        await site.restart("n2")
        await publish(site.services.values(), 2)
        await site.stop("n2")
        shutil.rmtree(site.data_dir("n2"))
        shutil.copytree(tmp_path / "old", site.data_dir("n2"))
        address = (await site.start("n2")).config.address
        path = "/v1/models/m/versions/latest"
        answer = await to_thread(site.connect().call, "GET", path, address=address)
        assert answer["manifest"]["version"] == 2
        await to_thread(assert_reads, site, 2)

    run(scenario)


def test_damaged_and_lost_copies_are_never_served_and_are_made_again(run):
    async def scenario(cluster, site, client):
        await publish(site.services.values(), 1)
        await to_thread(assert_reads, site, 1)
        for i, path in enumerate((site.data_dir("n0") / "versions").iterdir()):
            size = path.stat().st_size
            with path.open("r+b") as file:
                file.truncate(size // 2) if i % 2 else file.write(b"\1" * size)
        await to_thread(assert_reads, site, 1)
        await eventually(lambda: len(files(site)) >= 16)
        await site.restart("n1", wipe=True)
        await to_thread(assert_reads, site, 1)
        await eventually(lambda: len(files(site)) >= 16)
        await site.stop("n2")
        await to_thread(assert_reads, site, 1)

    run(scenario)


def test_scrub_finds_damage_that_nobody_reads(run, monkeypatch):
    monkeypatch.setattr(upkeep, "SURVEY_EVERY_S", 0.2)
    monkeypatch.setattr(upkeep, "SCRUB_EVERY_S", 0.2)

    async def scenario(cluster, site, client):
        await publish(site.services.values(), 1)
        path = files(site)[0]
        good = path.read_bytes()
        path.write_bytes(good[:-1] + bytes([good[-1] ^ 1]))
        await eventually(lambda: not path.exists() or len(files(site, path.name)) == 2)
        await eventually(lambda: count_intact(files(site, path.name), good) >= 2)

    def count_intact(paths, good):
        try:
            return sum(path.read_bytes() == good for path in paths)
        except FileNotFoundError:
            return 0

    run(scenario)


def test_hold_refuses_blocks_that_were_lost_after_staging(run):
    async def scenario(cluster, site, client):
        services = list(site.services.values())
        manifest, blocks = await stage(services, 1, random_block(1))
        with pytest.raises(BadInput):
            await services[0].hold(manifest, blocks[1:])
        for path in files(site, f"{blocks[3].digest}*"):
            path.unlink()
        with pytest.raises(Unavailable, match="block 3"):
            await services[0].hold(manifest, blocks)
        await publish(services, 1)
        await to_thread(assert_reads, site, 1)

    run(scenario)


def test_another_site_supplies_a_block_with_no_copy_left(run):
    async def scenario(cluster, site, client):
        manifest = await publish(site.services.values(), 1)
        await publish(cluster["b"].services.values(), 1)
        for path in files(site, f"{manifest.digests[2]}*"):
            path.unlink()
        with pytest.raises(Unavailable, match="no copy of block 2"):
            await to_thread(assert_reads, site, 1)
        here, there = site.services["n0"], cluster["b"].services["n1"]
        assert await eventually(here.lost) == [(manifest, [2])]
        with pytest.raises(BadInput, match="digest"):
            await here.import_block(
                "job-1", await there.export_block("m", 1, 1), manifest.digests[2]
            )
        await here.import_block("job-1", await there.export_block("m", 1, 2), manifest.digests[2])
        await eventually(lambda: not any(service.lost() for service in site.services.values()))
        await to_thread(assert_reads, site, 1)

    run(scenario, sites=("a", "b"))


def test_retention_spares_readers_and_parents(run):
    async def scenario(cluster, site, client):
        services = list(site.services.values())
        await publish(services, 1)
        reader = PinnedVersion(site.connect("reader"), await to_thread(client.open, "m"))
        for number in (2, 3, 4):
            await publish(services, number)
        for service in services:
            service.track_jobs(lambda: {"job-5": ("m", 2)})
        await eventually(lambda: not files(site, "*.job-3.block"))
        assert [s.version for s in await to_thread(client.history, "m")] == [1, 2, 4]
        with pytest.raises(NotFound, match="keeps"):
            await to_thread(client.open, "m", 3)
        assert len(await to_thread(list, reader.blocks())) == 8
        del reader
        await eventually(lambda: not files(site, "*.job-1.block"))

    run(scenario, keep_versions=1, version_lease_s=3.0)


def test_blocks_of_a_job_that_did_not_commit_go_away(run):
    async def scenario(cluster, site, client):
        services = list(site.services.values())
        await publish(services, 1)
        await services[0].hold(*await stage(services, 2, random_block(2)))
        await stage(services, 3, random_block(3))
        for job in ("job-1", "job-2"):
            await services[0].discard(job)
        await eventually(lambda: not files(site, "*.job-2.block"))
        assert len(files(site, "*.job-3.block")) == 16
        for service in services:
            service.track_jobs(dict)
        await eventually(lambda: not files(site, "*.job-3.block"))
        await to_thread(assert_reads, site, 1)

    run(scenario)


def test_a_drained_node_can_go_with_another(run):
    async def scenario(cluster, site, client):
        await publish(site.services.values(), 1)
        assert site.services["n0"].blocks_needing("n3") > 0
        await site.hosts["n0"].log.drain_node("n3")
        await eventually(lambda: site.services["n0"].blocks_needing("n3") == 0)
        await site.stop("n3")
        await site.stop("n1")
        await to_thread(assert_reads, site, 1)

    run(scenario, nodes=4)


def test_a_pinned_reader_needs_no_leader(run):
    async def scenario(cluster, site, client):
        await publish([site.services["n0"]], 1)
        await site.hosts["n0"].log.sync()
        for node in ("n1", "n2"):
            await site.stop(node)
        await to_thread(assert_reads, site, 1)

    run(scenario)


def test_a_node_copies_the_blocks_that_its_lookups_keep_needing(run, monkeypatch):
    monkeypatch.setattr(copies, "MISSES_BEFORE_COPY", 2)
    monkeypatch.setattr(BlockStore, "has_room", lambda _: True)

    async def scenario(cluster, site, client):
        await publish(site.services.values(), 1)
        async with asyncio.timeout(60):
            while len(list(site.data_dir("n2").glob("versions/*.block"))) < 8:
                await to_thread(assert_reads, site, 1, ["n2"])
        for node in ("n0", "n1"):
            await site.stop(node)
        await to_thread(assert_reads, site, 1)

    run(scenario)


def test_a_stalled_reader_loses_its_turn_and_gets_no_whole_answer(run, monkeypatch):
    monkeypatch.setattr(reads, "BLOCKS_IN_MEMORY", 1)
    monkeypatch.setattr("farspan.transport.http.STALLED_READER_S", 0.5)

    def read_past_a_stalled_reader(connection):
        tls = ssl.create_default_context(cadata=read_file(connection.profile, Profile).authority)
        tls.check_hostname = False
        tls.load_cert_chain(connection.profile)
        address, path = connection.addresses[0], "/v1/models/m/versions/1/blocks/0"
        stalled = http.client.HTTPSConnection(address, context=tls, timeout=60)
        stalled.request("GET", path)
        begun = stalled.getresponse()
        assert len(connection.request("GET", path, address=address).body) == begun.length
        with pytest.raises((http.client.IncompleteRead, OSError)):
            begun.read()
        stalled.close()

    async def scenario(cluster, site, client):
        await publish(site.services.values(), 1, random_block(1, 16384, 400), width=16384)
        await to_thread(read_past_a_stalled_reader, site.connect("reader"))

    run(scenario)


def test_http_lookups(run):
    async def scenario(cluster, site, client):
        await publish(site.services.values(), 1)
        call, path = site.connect("reader").call, "/v1/models/m/versions/1/"
        answer = await to_thread(call, "POST", path + "items", json={"items": [700, 3]})
        assert answer["components"] == random_block(1).components[[700, 3]].tolist()
        assert (await to_thread(call, "POST", path + "items", json={"items": []}))["mean"] == []
        for items in ([1000], [-1], ["x"], [0] * 5000):
            with pytest.raises(BadInput):
                await to_thread(call, "POST", path + "items", json={"items": items})
        for block in (-1, 8):
            with pytest.raises(NotFound):
                await to_thread(call, "GET", f"{path}blocks/{block}")

    run(scenario)


def test_latest_needs_no_leader_but_most_keepers(run, monkeypatch):
    async def scenario(cluster, site, client):
        await publish(site.services.values(), 1)
        await asyncio.gather(*(host.log.sync() for host in site.hosts.values()))
        monkeypatch.setattr("farspan.sitelog.core.Core._stand", lambda core: None)  # no election
        monkeypatch.setattr(reads, "_SYNC_TIMEOUT_S", 0.2)
        await site.stop(await site.leader())
        assert (await to_thread(client.open, "m")).manifest.version == 1
        other = next(iter(site.hosts))
        await site.stop(other)
        await site.start(other)  # its disk might be old
        with pytest.raises(Unavailable):
            await to_thread(VersionsClient(site.connect(retry_s=0)).open, "m")

    run(scenario)


def test_a_node_that_missed_a_version_never_calls_the_old_one_latest(run, monkeypatch):
    async def scenario(cluster, site, client):
        await publish(site.services.values(), 1)
        leader = await site.leader()
        behind = next(node for node in site.nodes if node != leader)
        await site.hosts[behind].log.sync()
        monkeypatch.setattr(reads, "_SYNC_TIMEOUT_S", 0.2)
        monkeypatch.setattr(site.hosts[behind].log._replica.core, "receive", lambda message: None)
        await publish([site.services[leader]], 2)
        with site.connect(retry_s=0) as connection:
            connection.addresses = [site.hosts[behind].config.address]
            with pytest.raises(Unavailable):
                await to_thread(VersionsClient(connection).open, "m")
        assert site.services[behind].latest("m") == 1

    run(scenario)


def test_a_lookup_does_not_wait_for_a_frozen_neighbour(run, monkeypatch):
    monkeypatch.setattr(copies, "_SILENT_NODE_TIMEOUT_S", 600)

    async def scenario(cluster, site, client):
        await publish(site.services.values(), 1)
        frozen = site.hosts["n1"].rpc
        method = frozen.method("versions.records")
        frozen._handlers[method.name] = (method, lambda wanted: asyncio.Event().wait())
        await to_thread(assert_reads, site, 1, ["n0"])
        assert frozen.calls[method.name]

    run(scenario)


def test_a_block_that_reached_the_disk_damaged_is_replaced_once_published(run, monkeypatch):
    monkeypatch.setattr("farspan.versions.store.CACHED_JOB_BYTES", 0)

    async def scenario(cluster, site, client):
        services = list(site.services.values())
        manifest, blocks = await stage(services, 1, random_block(1))
        path = files(site)[0]
        good = path.read_bytes()
        path.write_bytes(good[:-1] + bytes([good[-1] ^ 1]))
        await services[0].hold(manifest, blocks)
        await services[0].publish("m", 1)

        def whole_copies():
            with contextlib.suppress(FileNotFoundError):
                return [copy.read_bytes() for copy in files(site, path.name)] == [good, good]

        await eventually(whole_copies)

    run(scenario)
