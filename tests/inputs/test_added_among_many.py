"""An addition is found again, however small it is beside the other load."""

import pyarrow.parquet as pq
import pytest

from farspan.errors import Conflict, Unavailable
from farspan.inputs import staging
from farspan.rows.commands import loads
from tests.inputs import test_reruns
from tests.inputs.test_grown import NEW, OLD, add, crash, table, write_csv

at_a_site = test_reruns.at_a_site
MANY = [(f"v{n}", n % 4, 1) for n in range(30_000)]


def backfill(folder, lines):
    paths = [folder / f"{number}.csv" for number in range(40)]
    return [write_csv(path, OLD[at * lines : (at + 1) * lines]) for at, path in enumerate(paths)]


@pytest.mark.parametrize("lines", [1, 3, 5])
@pytest.mark.parametrize("grown", [False, True])
def test_each_file_of_a_large_addition_is_known(at_a_site, tmp_path_factory, lines, grown):
    @at_a_site
    def story(site):
        site.client.create_dataset("d", 4)
        add(site, paths := backfill(tmp_path_factory.mktemp("input"), lines))
        for path in paths:
            path.write_text(path.read_text() + "new,3,1\n" * grown)
            with pytest.raises(Conflict, match="name only what is new"):
                add(site, path)
        site.check(OLD[: 40 * lines])


def test_also_if_it_was_interrupted_and_its_files_have_moved(at_a_site, tmp_path_factory):
    @at_a_site
    def story(site):
        site.client.create_dataset("d", 4)
        with pytest.raises(Unavailable):
            add(site, backfill(tmp_path_factory.mktemp("input"), 5), on_progress=crash)
        for path in (moved := backfill(tmp_path_factory.mktemp("moved"), 5)):
            with pytest.raises(Conflict, match="is unfinished"):
                add(site, path)
        add(site, moved)
        site.check(OLD)


def test_only_the_oldest_loads_give_up_their_files(at_a_site, tmp_path, monkeypatch):
    @at_a_site
    def story(site):
        monkeypatch.setattr(loads, "KEPT_FILES_BYTES", 32)
        site.client.create_dataset("d", 4)
        for at in range(3):
            add(site, write_csv(tmp_path / f"{at}.csv", OLD[at::3]))
        site.call(site.service.host.log.sync())
        kept = site.service.store.state.ledger("d").loads.values()
        assert [len(load.files) for load in kept] == [0, 16, 16]


@pytest.mark.parametrize("lines", [1, 3])
def test_a_few_old_lines_are_found_in_a_rewritten_file(at_a_site, tmp_path, lines):
    @at_a_site
    def story(site):
        site.client.create_dataset("d", 4)
        add(site, write_csv(tmp_path / "log.csv", OLD[:lines]))
        with pytest.raises(Conflict, match="name only what is new"):
            add(site, write_csv(tmp_path / "log.csv", NEW + OLD[:lines]))
        site.check(OLD[:lines])


def test_and_in_a_folder_whose_parts_have_new_names(at_a_site, tmp_path_factory):
    @at_a_site
    def story(site):
        site.client.create_dataset("d", 4)
        folder = tmp_path_factory.mktemp("input")
        pq.write_table(table(OLD[:2]), folder / "part-a.parquet")
        add(site, folder)
        (folder / "part-a.parquet").unlink()
        pq.write_table(table(NEW + OLD[:2]), folder / "part-b.parquet")
        with pytest.raises(Conflict, match="name only what is new"):
            add(site, folder)


def test_a_line_may_occur_again_in_another_file_or_on_a_later_day(at_a_site, tmp_path):
    @at_a_site
    def story(site):
        site.client.create_dataset("d", 4)
        files = [
            ("a", OLD[:1]),
            ("b", NEW[:9] + OLD[:1]),
            ("a", OLD[1:9]),
            ("a", NEW[9:] + OLD[:1]),
        ]
        for name, lines in files:
            add(site, write_csv(tmp_path / f"{name}.csv", lines))
        site.check([line for _, lines in files for line in lines])


def test_old_lines_are_found_among_thousands_of_times_as_many(at_a_site, tmp_path, monkeypatch):
    @at_a_site
    def story(site):
        monkeypatch.setattr(staging, "BATCH_BYTES", 2**24)
        site.client.create_dataset("d", 4)
        add(site, table(OLD[:5]))
        with pytest.raises(Conflict, match="name only what is new"):
            add(site, write_csv(tmp_path / "all.csv", MANY + OLD[:5]))
        add(site, write_csv(tmp_path / "new.csv", MANY + OLD[:2]))
