"""What a node says of a file of rows must add up to what the site log says."""

import asyncio
import shutil

import numpy as np
import pytest

from farspan.errors import Unavailable
from farspan.rows.batch import Batch
from farspan.rows.segments import pages
from farspan.rows.segments.records import end_of
from tests.rows.support import quick_service
from tests.support.site import Cluster, eventually

ROWS = 99


def batch_of(rows):
    return Batch([*map(str, range(rows))], range(rows + 1), [0] * rows, [1] * rows)


@pytest.fixture
def run(tmp_path):
    async def main(story):
        async with Cluster(tmp_path, quick_service()) as cluster:
            rows = cluster.site.services["n0"]
            await rows.catalogues.set_width("d", 65)
            await rows.put("d", "b", batch_of(ROWS))
            (file,) = rows.store.state.files.values()
            await story(cluster.site, sorted(file.copies.items()), await rows.cut("d", None, "j"))

    return lambda story: asyncio.run(main(story))


async def rows_in(reader, cut, count):
    return sum([len((await reader.shard(cut, index, count)).key_hashes) for index in range(count)])


@pytest.mark.parametrize("count", [1, 4])
def test_a_holder_whose_cache_leaves_out_a_row_is_never_believed(run, monkeypatch, count):
    table_of, short = pages._table, []

    def cached(path):
        table = table_of(path)
        if not path.endswith(tuple(short)):
            return table
        first, *others = table.offsets
        return table._replace(offsets=[end_of(np.fromfile(path, np.uint32), first), *others])

    monkeypatch.setattr(pages, "_table", cached)

    @run
    async def story(site, copies, cut):
        reader = site.services[copies[0][0]]  # it asks itself first
        short.append(copies[0][1])
        assert await rows_in(reader, cut, count) == ROWS
        short.append(copies[1][1])
        with pytest.raises(Unavailable):
            await rows_in(reader, cut, count)


def test_a_short_answer_is_never_taken_for_the_rows(run, monkeypatch):
    @run
    async def story(site, copies, cut):
        def shorten(store):
            def pages_of(ranges, whole=store.pages_of):
                answer = whole(ranges)
                answer.spans = [(end_of(answer.words, at), end) for at, end in answer.spans]
                return answer

            monkeypatch.setattr(store, "pages_of", pages_of)

        reader, other = (site.services[node] for node, _ in copies)  # it asks itself first
        shorten(reader.store)
        assert len((await reader.shard(cut, 0, 1)).key_hashes) == ROWS
        shorten(other.store)
        with pytest.raises(Unavailable):
            await reader.shard(cut, 0, 1)


def test_another_file_under_a_copys_name_is_not_read_and_is_replaced(run):
    @run
    async def story(site, copies, cut):
        (node, copy), reader = copies[0], site.services[copies[0][0]]
        await reader.put("d", "other", batch_of(5))
        other_node, other = min(list(reader.store.state.files.values())[-1].copies.items())
        shutil.copy(site.data_dir(other_node) / "rows" / other, site.data_dir(node) / "rows" / copy)
        pages._table.cache_clear()
        assert await rows_in(reader, cut, 4) == ROWS
        files = reader.store.state.files
        await eventually(lambda: all(copy not in file.copies.values() for file in files.values()))
