"""A disk that fails under a running node: its copies stop counting, and are made again."""

import asyncio
import errno
from unittest.mock import patch

from farspan.rows.storage.sweeper import Sweeper
from tests.rows.support import load
from tests.support.sectors import bad_inode, bad_sectors, dead_folder
from tests.support.site import eventually


def copies_on(site, rows, node):
    files = rows.store.state.files.values()
    return [site.data_dir(node) / "rows" / f.copies[node] for f in files if node in f.copies]


async def loaded(site, rows):
    """The node that has the most copies, and those."""
    await load(rows, 6, op="replace")
    node = max(site.nodes, key=lambda node: len(copies_on(site, rows, node)))
    return node, copies_on(site, rows, node)


def replaced(site, rows, node, paths):
    return eventually(lambda: not set(paths) & set(copies_on(site, rows, node)), 20)


def test_the_copies_of_a_dead_disk_are_made_again_without_the_scrub(with_dataset):
    async def story(site, rows):
        node, paths = await loaded(site, rows)
        with dead_folder(paths[0].parent):
            await replaced(site, rows, node, paths)

    with_dataset(story, scrub_s=3600)


def test_a_disk_that_cannot_delete_still_reports_its_losses(with_dataset):
    async def story(site, rows):
        node, paths = await loaded(site, rows)
        with patch.object(Sweeper, "_delete", side_effect=OSError(errno.EROFS, "read-only")):
            paths[0].unlink()
            await replaced(site, rows, node, paths[:1])

    with_dataset(story, scrub_s=3600)


def test_a_file_that_cannot_be_looked_at_is_replaced_at_a_start(with_dataset):
    async def story(site, rows):
        await load(rows, 6, op="replace")
        node = max(site.nodes[1:], key=lambda node: len(copies_on(site, rows, node)))
        with bad_inode(path := copies_on(site, rows, node)[0]):
            await site.restart(node)
            await replaced(site, rows, node, [path])

    with_dataset(story, scrub_s=3600, repair_after_s=3600)


def test_the_scrub_does_not_rest_after_a_bad_copy(with_dataset):
    async def story(site, rows):
        node, paths = await loaded(site, rows)
        scrub = site.services[node].sweeper._scrub
        with bad_sectors(*paths):
            await asyncio.wait_for(scrub(), 20)
            await replaced(site, rows, node, paths)

    with_dataset(story, scrub_s=3600)
