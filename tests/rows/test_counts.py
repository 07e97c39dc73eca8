"""What a node says of a file of rows must add up to what the site log says."""

import asyncio
import shutil

import numpy as np
import pytest

from farspan.errors import Unavailable
from farspan.rows.batch import Batch
from farspan.rows.reading import stubs
from farspan.rows.segments import pages
from farspan.rows.segments.records import SLOTS, mix
from farspan.rows.storage.store import Range
from tests.rows.support import quick_service
from tests.support.site import Cluster, eventually

ROWS = 99


def batch_of(rows):
    return Batch([*map(str, range(rows))], range(rows + 1), [0] * rows, [1] * rows)


@pytest.fixture
def run(tmp_path, monkeypatch):
    monkeypatch.setattr(stubs.Stubs, "_keep_current", lambda self: asyncio.Event().wait())

    async def main(story):
        async with Cluster(tmp_path, quick_service()) as cluster:
            rows = cluster.site.services["n0"]
            await rows.catalogues.set_width("d", 65)
            await rows.put("d", "b", batch_of(ROWS))
            (file,) = rows.store.state.files.values()
            await story(cluster.site, sorted(file.copies.items()), await rows.cut("d", None, "j"))

    return lambda story: asyncio.run(main(story))


async def listed(rows, cut, count):
    return sum([len((await rows.listing(cut, index, count)).identities) for index in range(count)])


@pytest.mark.parametrize("count", [1, 4])
def test_a_short_listing_is_never_taken_for_the_rows(run, count):
    @run
    async def story(site, copies, cut):
        async def shorten(node, copy):
            holder = site.services[node].store.caches[0].__self__
            await holder._draw_key()
            half = holder._make(Range(copy, SLOTS // 2, SLOTS))
            holder._of_copy[copy] = half._replace(made_for=range(SLOTS))

        reader = site.services[copies[0][0]]  # it asks itself first
        await shorten(*copies[0])
        assert await listed(reader, cut, count) == ROWS
        await shorten(*copies[1])
        with pytest.raises(Unavailable):
            await listed(reader, cut, count)


def test_another_file_under_a_copys_name_is_not_read_and_is_replaced(run):
    @run
    async def story(site, copies, cut):
        (node, copy), reader = copies[0], site.services[copies[0][0]]
        await reader.put("d", "other", batch_of(5))
        other_node, other = min(list(reader.store.state.files.values())[-1].copies.items())
        shutil.copy(site.data_dir(other_node) / "rows" / other, site.data_dir(node) / "rows" / copy)
        pages._table.cache_clear()
        shards = [await reader.shard(cut, index, 4) for index in range(4)]
        assert sum(len(shard.key_hashes) for shard in shards) == ROWS
        files = reader.store.state.files
        await eventually(lambda: all(copy not in file.copies.values() for file in files.values()))


def test_a_crafted_entry_changes_its_row_s_identity(run):
    """Without a key, this entry's digest would be zero."""
    terms = np.array([mix(np.uint64(column + 1)) for column in range(64)], np.uint64)
    sizes = abs(terms.view(np.float64))
    column = int(np.flatnonzero((sizes > 1e-30) & (sizes < 1))[-1])
    crafted = Batch(["a"], [0, 2], [column, 64], [terms.view(np.float64)[column], 1])

    @run
    async def story(site, copies, cut):
        rows, found = site.services["n0"], []
        for job, batch in ("old", Batch(["a"], [0, 1], [64], [1])), ("new", crafted):
            await rows.put("d", job, batch)
            found.append((await rows.listing(await rows.cut("d", None, job), 0, 1)).identities)
        assert (found[0] != found[1]).sum() == 1


def test_identities_differ_between_sites(tmp_path):
    async def main():
        async with Cluster(tmp_path, quick_service(), sites="ab") as cluster:
            found = []
            for rows in (cluster[site].services["n0"] for site in "ab"):
                await rows.catalogues.set_width("d", 1)
                await rows.put("d", "b", batch_of(ROWS))
                found.append((await rows.listing(await rows.cut("d", None, "j"), 0, 1)).identities)
            assert (found[0] != found[1]).all()

    asyncio.run(main())
