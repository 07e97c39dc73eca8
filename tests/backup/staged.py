"""Backups on a `Stage`, whose sites run in the test's own event loop."""

import asyncio

from farspan.backup.making import Making
from farspan.client.backups import BackupsClient
from farspan.jobs.api import Resume
from tests.jobs.stage import Blocking
from tests.support.site import eventually


def backups(stage, site):
    return Blocking(BackupsClient(stage.cluster[site].connect()))


async def wipe(stage, site):
    """New disks, on which the nodes learn from the other sites what they can."""
    await stage.lose(site)
    await eventually(lambda: stage.table(site).history.losses and not stage.table(site).unasked)


async def resume(stage, site, rows="reloaded"):
    await eventually(lambda: not stage.table(site).unasked)
    return await stage.operator[site].resume(Resume(rows=rows))


def hold_uploads(monkeypatch):
    """Holds backups once they have taken the tables. Returns "it is there" and "let it go"."""
    reached, opened, upload = asyncio.Event(), asyncio.Event(), Making._upload_files

    async def held(*arguments):
        reached.set()
        await opened.wait()
        await upload(*arguments)

    monkeypatch.setattr(Making, "_upload_files", held)
    return reached, opened


def copies_on_disk(stage, site):
    folders = map(stage.cluster[site].data_dir, stage.cluster[site].nodes)
    return {path.name for folder in folders for path in folder.glob("rows/*")}


def copies_in_log(stage, site):
    files = stage.services(site).rows.store.state.files.values()
    return {copy for file in files for copy in file.copies.values()}
