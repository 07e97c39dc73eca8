"""A log that leaves the data folder under a running node is written afresh."""

import os
import shutil

import pytest

from farspan.sitelog import replica
from farspan.sitelog.store import log_path
from tests.sitelog.test_site import keys_everywhere, scenario
from tests.support.site import eventually


def replace_by_a_copy(path):
    shutil.copy(path, path.with_name("copy")).replace(path)


LOSSES = {
    "folder": lambda path: shutil.rmtree(path.parent),
    "journal": lambda path: path.with_name(f"{path.name}-wal").unlink(),
    "replaced": replace_by_a_copy,
    "truncated": lambda path: [os.truncate(each, 0) for each in path.parent.iterdir()],
}


async def restart_all(site):
    for node in site.nodes:
        await site.stop(node)
    for node in site.nodes:
        await site.start(node)


@pytest.mark.parametrize("loss", LOSSES)
def test_no_entry_is_confirmed_into_a_file_that_is_gone(tmp_path, loss):
    @scenario()
    async def story(site):
        await site.services["n0"].put(1)
        for node in site.nodes:
            LOSSES[loss](log_path(site.data_dir(node)))
        await site.services["n0"].put(2)
        await restart_all(site)
        assert await keys_everywhere(site) == {1, 2}

    story(tmp_path)


def test_an_idle_log_comes_back(tmp_path, monkeypatch):
    monkeypatch.setattr(replica, "CHECK_EVERY_S", 0.05)

    @scenario()
    async def story(site):
        await site.services["n0"].put(1)
        await keys_everywhere(site)
        paths = [log_path(site.data_dir(node)) for node in site.nodes]
        for path in paths:
            shutil.rmtree(path.parent)
        await eventually(lambda: all(path.exists() for path in paths))
        await restart_all(site)
        assert await keys_everywhere(site) == {1}

    story(tmp_path)


def rot(path):
    """The first page of a table, in the database and wherever its journal has it."""
    for each, page_at, step in (path, 4096, 2**40), (f"{path}-wal", 32 + 24, 4096 + 24):
        with open(each, "r+b") as file:
            for at in range(page_at, os.path.getsize(each), step):
                os.pwrite(file.fileno(), b"rot", at)


def test_logs_that_rot_under_running_nodes_come_back(tmp_path, monkeypatch):
    monkeypatch.setattr(replica, "CHECK_EVERY_S", 0.05)

    @scenario()
    async def story(site):
        await site.services["n0"].put(1)
        await keys_everywhere(site)
        paths = [log_path(site.data_dir(node)) for node in site.nodes]
        for path in paths:
            rot(path)
        monkeypatch.setattr(replica, "SCRUB_EVERY_S", 0.1, raising=False)
        await eventually(lambda: all(path.with_suffix(".damaged").exists() for path in paths))
        await site.services["n0"].put(2)
        await restart_all(site)
        assert await keys_everywhere(site) == {1, 2}

    story(tmp_path)
