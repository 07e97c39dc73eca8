"""Machines that come back after their site was restored on others change nothing, anywhere."""

import asyncio
import shutil
from contextlib import asynccontextmanager

import pytest
from msgspec.structs import replace

from farspan.client.backups import BackupsClient
from farspan.client.rows import RowsClient
from farspan.client.versions import VersionsClient
from farspan.errors import NotReady, Unavailable
from tests.backup.staged import backups, resume, wipe
from tests.jobs.stage import SITES, Blocking, on_stage
from tests.jobs.test_pasts import commit_and_close
from tests.support.keys import Layout
from tests.support.site import Site, eventually


@asynccontextmanager
async def old_machines(stage):
    """Site b as it is now, stopped, at addresses that the other sites do not have."""
    own = stage.cluster.layout
    layout = Layout(own.folder.with_name(f"{own.folder.name}-old"), SITES)
    sites = own.federation.sites | {"b": layout.federation.sites["b"]}
    layout.federation = replace(own.federation, sites=sites)
    await stage.stop("b")
    shutil.rmtree(layout.folder)
    for part in "keys", "trust", "data/b":
        shutil.copytree(own.folder / part, layout.folder / part)
    old = Site(layout, "b", stage.cluster["b"]._build)
    try:
        yield old
    finally:
        await asyncio.gather(*map(old.stop, list(old.hosts)))


@on_stage()
async def test_old_machines_stop_themselves_and_leave_the_site_alone(stage, store):
    await backups(stage, "b").back_up(store)
    await commit_and_close(stage, "j1")
    async with old_machines(stage) as old:
        await wipe(stage, "b")
        await backups(stage, "b").restore(store)
        losses = await resume(stage, "b")
        await commit_and_close(stage, "j2")
        await old.restart(*old.nodes)
        await eventually(lambda: all(host.log.frozen for host in old.hosts.values()))
        link = old.connect(retry_s=0)
        with pytest.raises(Unavailable, match="on other machines"):
            await Blocking(RowsClient(link)).erase("d", ["first"])
        with pytest.raises(NotReady, match="on other machines"):
            await Blocking(VersionsClient(link)).open("m")
        await stage.put("b", "tonight")
        manifest = await stage.commit("j3")
        assert (manifest.solution.rows, list(manifest.losses)) == (4, list(losses))

        await asyncio.gather(*map(stage.stop, SITES))
        await Blocking(BackupsClient(old.connect())).restore_in_place()
        assert (await Blocking(RowsClient(old.connect())).erase("d", ["first"])).rows == 1
