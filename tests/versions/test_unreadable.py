"""A block file that the disk cannot read is no copy."""

import contextlib

import pytest

from farspan.errors import Unavailable
from farspan.versions import upkeep
from tests.support.sectors import bad_sectors, dead_folder
from tests.support.site import eventually
from tests.versions.support import publish
from tests.versions.test_service import files, run  # noqa: F401


def read(site, path):
    return site.services[path.parent.parent.name]._upkeep._store.read(path.name)


def readable(site, name):
    count = 0
    for path in files(site, name):
        with contextlib.suppress(OSError):
            count += bool(path.read_bytes())
    return count


def test_a_block_on_a_bad_sector_is_copied_again(run):  # noqa: F811
    async def scenario(cluster, site, client):
        await publish(site.services.values(), 1)
        with bad_sectors(path := files(site)[0]):
            with pytest.raises(Unavailable, match="cannot be read"):
                read(site, path)
            await eventually(lambda: readable(site, path.name) == 2, 20)

    run(scenario)


def test_the_last_copies_are_missed_and_count_again_once_they_can_be_read(run, monkeypatch):  # noqa: F811
    monkeypatch.setattr(upkeep, "RETRY_REPAIR_S", 0.1)

    async def scenario(cluster, site, client):
        await publish(site.services.values(), 1)
        service, paths = site.services["n0"], files(site, files(site)[0].name)
        with bad_sectors(*paths):
            for path in paths:
                with pytest.raises(Unavailable):
                    read(site, path)
            await eventually(service.lost, 20)
        await eventually(lambda: min(map(len, service.holders())) >= 2, 20)

    run(scenario)


def test_a_dead_disk_holds_no_block(run, monkeypatch):  # noqa: F811
    monkeypatch.setattr(upkeep, "SURVEY_EVERY_S", 0.2)

    async def scenario(cluster, site, client):
        await publish(site.services.values(), 1)
        holders = site.services["n0"].holders
        with dead_folder(site.data_dir("n1") / "versions"):
            await eventually(lambda: all(nodes == ["n0", "n2"] for nodes in holders()), 20)

    run(scenario)
