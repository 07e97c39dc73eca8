"""`add` counts each line once, however its input grew, and an interrupted one can be finished."""

import os

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from deltalake import DeltaTable, write_deltalake

from farspan.client.loading import ingest
from farspan.errors import BadInput, Conflict, TooLarge, Unavailable
from farspan.inputs import delimited, lines, staging
from farspan.inputs.columns import Columns
from farspan.inputs.options import ReadOptions
from farspan.inputs.sources import open_sources
from farspan.inputs.staging import Staged
from farspan.rows import fold, intake
from tests.inputs import test_reruns

at_a_site = test_reruns.at_a_site
OLD = [(f"u{n:03}", n % 3, 1) for n in range(0, 400, 2)]
NEW = [(f"u{n:03}", 3, 1) for n in range(1, 40, 2)]


def table(rows, **more):
    columns = dict(zip(["user", "item", "value"], map(list, zip(*rows, strict=True)), strict=True))
    return pa.table(columns | {name: [value] * len(rows) for name, value in more.items()})


def write_csv(path, rows):
    path.write_text("user,item,value\n" + "".join(f"{u},{i},{v}\n" for u, i, v in rows))
    return path


def appended(folder):
    yield write_csv(folder / "log.csv", OLD)
    yield write_csv(folder / "log.csv", OLD + NEW)


def in_order(folder):
    yield write_csv(folder / "log.csv", OLD)
    yield write_csv(folder / "log.csv", sorted(OLD[1:] + NEW))


def one_more_file(folder):
    for name, rows in ("a", OLD[:90]), ("c", OLD[90:]):
        os.utime(write_csv(folder / f"{name}.csv", rows), (1, 1))
    yield folder
    write_csv(folder / "b.csv", NEW)
    yield folder


def rewritten(folder):
    for rows in OLD, NEW + OLD:
        for part in range(3):
            pq.write_table(table(rows[part::3]), folder / f"part-{part}.parquet")
        yield folder


def by_partition_overwrite(folder):
    for rows, day in (OLD, "1"), (NEW, "2"):
        how = {"mode": "overwrite", "predicate": f"day = '{day}'", "partition_by": ["day"]}
        write_deltalake(folder, table(rows, day=day), **how)
        yield folder


def compacted(folder):
    write_deltalake(folder, table(OLD, week="1"), partition_by=["week"])
    yield folder / "week=1"
    write_deltalake(folder, table(NEW, week="1"), mode="append")
    write_deltalake(folder, table(NEW, week="2"), mode="append")
    DeltaTable(folder).optimize.compact()
    yield folder / "week=1"


def partition_then_table(folder):
    write_deltalake(folder, table(OLD, week="1"), partition_by=["week"])
    yield folder / "week=1"
    write_deltalake(folder, table(NEW, week="2"), mode="append")
    yield folder


def table_then_partition(folder):
    both = pa.concat_tables([table(OLD[:150], week="1"), table(OLD[150:], week="2")])
    write_deltalake(folder, both, partition_by=["week"])
    yield folder
    yield folder / "week=2"


def add(site, path, **options):
    options |= {"op": "add", "options": ReadOptions(index_base=0)}
    return ingest(site.connection, "d", path, **options)


def crash(stage, share):
    if stage == "saving" and share > 0.2:
        raise Unavailable("the loader died")


@pytest.mark.parametrize(
    "grow",
    [in_order, rewritten, by_partition_overwrite, partition_then_table, table_then_partition],
)
def test_old_lines_are_not_added_again(at_a_site, tmp_path_factory, grow):
    @at_a_site
    def story(site):
        site.client.create_dataset("d", 4)
        states = grow(tmp_path_factory.mktemp("input"))
        add(site, next(states))
        with pytest.raises(Conflict, match="name only what is new"):
            add(site, next(states))
        site.check(OLD)


def test_nor_those_of_an_svmlight_file_that_is_far_longer(at_a_site, tmp_path, monkeypatch):
    @at_a_site
    def story(site):
        monkeypatch.setattr(staging, "BATCH_BYTES", 2**24)
        site.client.create_dataset("d", 4)
        (path := tmp_path / "log.svm").write_text("0 0:1\n" * 200)
        add(site, path)
        path.write_text("0 0:1\n" * 200 + "0 1:1\n" * 40_000)
        with pytest.raises(Conflict, match="name only what is new"):
            add(site, path)


def test_days_on_which_the_same_users_play_the_same_items_are_all_added(at_a_site):
    @at_a_site
    def story(site):
        site.client.create_dataset("d", 4)
        days = np.random.default_rng(0).integers(len(OLD) // 4, size=(6, 500))
        for day in days:
            add(site, table([OLD[at] for at in day]))
        site.check([OLD[at] for at in days.ravel()])


@pytest.mark.parametrize("load_id", [None, "monday"])
@pytest.mark.parametrize("grow", [appended, one_more_file, by_partition_overwrite, compacted])
def test_an_interrupted_addition_is_finished_though_its_input_has_grown(
    at_a_site, tmp_path_factory, grow, load_id
):
    @at_a_site
    def story(site):
        site.client.create_dataset("d", 4)
        states = grow(tmp_path_factory.mktemp("input"))
        with pytest.raises(Unavailable):
            add(site, next(states), load_id=load_id, on_progress=crash)
        with pytest.raises(Conflict, match=r"finished the interrupted load .* 200 lines"):
            add(site, next(states), load_id=load_id)
        site.check(OLD)


def test_an_addition_that_0_1_0_cut_into_other_blocks_is_known(at_a_site, tmp_path, monkeypatch):
    def read_blocks(file, encoding, size=1000, skip_lines=0):
        return lines.read_blocks(file, encoding, size, skip_lines)

    @at_a_site
    def story(site):
        monkeypatch.setattr(delimited, "read_blocks", read_blocks)
        site.client.create_dataset("d", 4)
        text = write_csv(path := tmp_path / "log.csv", OLD).read_text()
        first = text[: text.index("\n", 1000)].count("\n")
        blocks = [OLD[:first], OLD[first:]]  # as it read them, with the header in the first
        then = Staged(open_sources(list(map(table, blocks)), ReadOptions()), Columns(4), "add")
        site.client.put("d", f"{then.digest[:32]}.0:0", then.batch(0))
        assert add(site, path).batches_found == 1
        site.check(OLD)


def test_a_row_that_no_node_has_room_for_stops_the_load_before_any_is_saved(at_a_site, monkeypatch):
    @at_a_site
    def story(site):
        monkeypatch.setattr(intake, "ROW_IN_MEMORY_BUDGET", 10**6)
        site.client.create_dataset("d", width := 2 * fold.SLICE_ENTRIES + 1)
        long = pa.table(
            {"user": pa.repeat("bot", width), "item": range(width), "n": np.ones(width)}
        )
        monkeypatch.setattr("farspan.inputs.tables.CHUNK_ENTRIES", 2**20)
        with pytest.raises(TooLarge):
            ingest(site.connection, "d", [table(OLD), long])
        assert not site.client.holdings("d").batches


def test_a_matrix_s_parts_are_not_numbered_in_the_order_of_text(at_a_site, tmp_path_factory):
    @at_a_site
    def story(site):
        site.client.create_dataset("d", 1)
        folder = tmp_path_factory.mktemp("input")
        for part in 9, 10:
            np.save(folder / f"part-{part}.npy", np.eye(1))
        with pytest.raises(BadInput, match="after it by number"):
            ingest(site.connection, "d", folder)
