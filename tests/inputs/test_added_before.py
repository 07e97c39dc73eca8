"""What 0.2.0 added counts once, though it left no sample and files now read otherwise."""

from dataclasses import replace

import numpy as np
import pytest
from deltalake import write_deltalake

from farspan.client.loading import ingest, save
from farspan.errors import BadInput, Conflict, Unavailable
from farspan.inputs import staging
from farspan.inputs.columns import Columns
from farspan.inputs.options import ReadOptions
from farspan.inputs.sources import open_sources
from farspan.inputs.staging import Staged
from tests.inputs import test_reruns
from tests.inputs.test_grown import NEW, OLD, add, by_partition_overwrite, crash, table, write_csv

at_a_site = test_reruns.at_a_site
BODY = "".join(f"{user},{item},{value},9\n" for user, item, value in OLD)
PLACES = {f"{role}_column": f"position:{n}" for n, role in enumerate(["user", "item", "value"], 1)}


def add_as_0_2_0(site, data, **options):
    site.client.create_dataset("d", 4)
    sources = [replace(source, versions=None) for source in open_sources(data, ReadOptions())]
    staged = Staged(sources, Columns(4), "add")
    staged.sample = []
    save(site.client, "d", staged, **options)


@pytest.mark.parametrize(
    ("first", "header", "then"),
    [('"# 1 fan",1,1,9', False, OLD), ("0,1,2,3", True, [("0", 1, 2), *OLD])],
)
def test_a_file_whose_first_line_is_now_read_otherwise(at_a_site, tmp_path, first, header, then):
    def again(site, more=""):
        (path := tmp_path / "log.csv").write_text(f"{first}\n{BODY}{more}")
        return ingest(
            site.connection, "d", path, op="add", options=ReadOptions(header=header, **PLACES)
        )

    @at_a_site
    def story(site):
        add_as_0_2_0(site, write_csv(tmp_path / "then.csv", then))
        assert again(site).batches_found
        with pytest.raises(Conflict, match="name only what is new"):
            again(site, "new,1,1,9\n")
        site.check(then)


@pytest.mark.parametrize("how", ["folder", "in order", "padded", "grown"])
def test_an_interrupted_matrix_is_finished_in_its_first_order(at_a_site, tmp_path_factory, how):
    folder = tmp_path_factory.mktemp("input")
    paths = [folder / f"part-{number}.npy" for number in (9, 10, 11)]
    for path, row in zip(paths[:2], np.eye(4), strict=False):
        np.save(path, np.tile(row, (100, 1)))

    @at_a_site
    def story(site):
        with pytest.raises(Unavailable):
            add_as_0_2_0(site, folder, on_progress=crash)
        if how == "padded":
            paths[0].rename(folder / "part-09.npy")
        if how == "grown":
            np.save(paths[2], np.ones((5, 4)))
            with pytest.raises(BadInput, match="after it by number"):
                add(site, folder)
            with pytest.raises(Conflict, match="finished the interrupted load"):
                add(site, paths)
        else:
            assert add(site, paths[:2] if how == "in order" else folder).batches_found
        site.check([(str(row), int(row < 100), 1) for row in range(200)])


def test_a_delta_table_that_still_has_the_lines_is_refused(at_a_site, tmp_path_factory):
    @at_a_site
    def story(site):
        states = by_partition_overwrite(tmp_path_factory.mktemp("input"))
        add_as_0_2_0(site, next(states))
        with pytest.raises(Conflict, match="name only what is new"):
            add(site, folder := next(states))
        write_deltalake(folder, table(NEW, day="2"), mode="overwrite")
        add(site, folder)
        site.check(OLD + NEW)


def test_additions_whose_entries_are_not_stored_need_no_id(at_a_site):
    @at_a_site
    def story(site):
        add_as_0_2_0(site, table(NEW))
        add(site, table(OLD[:100])), add(site, table(OLD[100:]))
        site.check(OLD + NEW)


def test_an_svmlight_file_that_has_outgrown_the_sample(at_a_site, tmp_path, monkeypatch):
    @at_a_site
    def story(site):
        monkeypatch.setattr(staging, "BATCH_BYTES", 2**24)
        site.client.create_dataset("d", 4)
        (path := tmp_path / "log.svm").write_text(text := "0 0:1 2:1\n0\n0 1:1\n")
        add(site, path)
        path.write_text(text + "0 1:1\n" * 10_000)
        with pytest.raises(Conflict, match="name only what is new"):
            add(site, path)
