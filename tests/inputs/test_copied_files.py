"""A file's new time does not make its lines new, so it alone brings no erased user back."""

import shutil
from datetime import timedelta

import pytest
from deltalake import DeltaTable, write_deltalake

from farspan.client.loading import ingest
from farspan.errors import BadInput, Unavailable
from farspan.rows.batch import Batch
from farspan.rows.commands.batches import Remember
from tests.inputs import test_reruns
from tests.inputs.test_erasing_loads import set_loaders_clock
from tests.inputs.test_grown import OLD, crash, table, write_csv
from tests.inputs.test_old_files import ANN, BACK, BO, aged, erase
from tests.inputs.test_reruns import TODAY, YESTERDAY

at_a_site = test_reruns.at_a_site


def refused(site, data, **options):
    with pytest.raises(BadInput, match=r"were erased .* --as-of .* --trust-file-times"):
        ingest(site.connection, "d", data, **options)


@pytest.mark.parametrize("op", ["replace", "add"])
@pytest.mark.parametrize("age_s", [-1, 10**9], ids=["copied", "unpacked"])
def test_a_copy_of_an_export_needs_its_day(at_a_site, tmp_path, op, age_s):
    @at_a_site
    def story(site):
        site.client.create_dataset("d", 1)
        export = write_csv(tmp_path / "export.csv", [ANN, BO])
        erase(site, "ann")
        copy = aged(shutil.copyfile(export, tmp_path / "copy.csv"), age_s)
        refused(site, copy, op=op, unknown_items="add")
        assert site.client.dataset("d").columns == 1
        loaded = ingest(site.connection, "d", copy, op=op, unknown_items="add", as_of=YESTERDAY)
        assert loaded.erased_rows == 1
        site.check([BO])


def test_so_does_a_copy_of_lines_that_left_an_erased_user_out(at_a_site, tmp_path_factory):
    @at_a_site
    def story(site):
        site.client.create_dataset("d", 4)
        folder, other = tmp_path_factory.mktemp("input"), ("cy", 2, 1)
        aged(write_csv(folder / "0.csv", [ANN]), 3600)
        erase(site, "ann")
        write_csv(folder / "1.csv", [BO])
        ingest(site.connection, "d", folder)
        site.load([other])
        for path in folder.iterdir():
            path.touch()
        refused(site, folder)
        site.check([BO, other])


def test_and_a_delta_table_that_was_compacted(at_a_site, tmp_path_factory):
    @at_a_site
    def story(site):
        site.client.create_dataset("d", 4)
        write_deltalake(folder := tmp_path_factory.mktemp("input"), table([ANN]))
        erase(site, "ann")
        write_deltalake(folder, table([BO]), mode="append")
        DeltaTable(folder).optimize.compact()
        refused(site, folder)
        site.check([])


def test_and_a_correction_of_an_export_that_left_the_user_out(at_a_site, tmp_path):
    @at_a_site
    def story(site):
        site.client.create_dataset("d", 4)
        night = {"load_id": "night", "correct": True}
        path = aged(write_csv(tmp_path / "night.csv", [ANN, BO]), 3600)
        erase(site, "ann")
        ingest(site.connection, "d", path, **night)
        refused(site, write_csv(path, [ANN, ("bo", 1, 2)]), **night)
        site.check([BO])
        ingest(site.connection, "d", path, as_of=YESTERDAY, **night)
        site.check([("bo", 1, 2)])


def test_and_a_file_whose_user_was_erased_at_an_unknown_time(at_a_site, tmp_path):
    @at_a_site
    def story(site):
        site.client.create_dataset("d", 4)
        site.client.put("d", "e", Batch.erasing(["ann"]))
        site.call(site.service.store.table.propose(Remember("d", 0, "e", b"", YESTERDAY)))
        refused(site, write_csv(tmp_path / "copy.csv", [ANN, BO]))


def test_that_day_holds_for_the_rest_of_an_interrupted_load(at_a_site, tmp_path_factory):
    @at_a_site
    def story(site):
        site.client.create_dataset("d", 4)
        folder = tmp_path_factory.mktemp("input")
        old = aged(write_csv(folder / "0.csv", OLD), 3600)
        erase(site, *(user for user, _, _ in OLD[::2]))
        write_csv(folder / "1.csv", [BO])
        with pytest.raises(Unavailable):
            ingest(site.connection, "d", folder, op="add", on_progress=crash)
        old.touch()
        refused(site, folder, op="add")
        ingest(site.connection, "d", folder, op="add", as_of=YESTERDAY)
        site.check([*OLD[1::2], BO])


def test_a_copy_of_lines_that_the_site_had_before_the_erasure_needs_nothing(at_a_site, tmp_path):
    @at_a_site
    def story(site):
        site.client.create_dataset("d", 4)
        site.load([ANN, BO])
        erase(site, "ann")
        assert ingest(site.connection, "d", write_csv(tmp_path / "a.csv", [BO, ANN])).erased_rows
        site.check([BO])


@pytest.mark.parametrize("word", [{"as_of": TODAY + timedelta(1)}, {"trust_file_times": True}])
def test_a_user_who_has_come_back_is_loaded_on_the_loader_s_word(at_a_site, tmp_path, word):
    @at_a_site
    def story(site):
        site.client.create_dataset("d", 4)
        erase(site, "ann")
        refused(site, path := write_csv(tmp_path / "new.csv", [BACK, BO]))
        ingest(site.connection, "d", path, **word)
        assert ingest(site.connection, "d", path).batches_found
        site.check([BACK, BO])


@pytest.mark.parametrize("trust", [False, True])
@pytest.mark.parametrize(("offset_s", "age_s"), [(-3600, 600), (3600, -600)])
def test_a_network_disk_s_files_are_not_dated_by_a_wrong_clock(
    at_a_site, tmp_path, monkeypatch, offset_s, age_s, trust
):
    set_loaders_clock(monkeypatch, offset_s)

    @at_a_site
    def story(site):
        site.client.create_dataset("d", 4)
        erase(site, "ann")
        path = aged(write_csv(tmp_path / "a.csv", [ANN, BO]), age_s)
        with pytest.raises(BadInput, match="set the clocks, or pass --as-of"):
            ingest(site.connection, "d", path, trust_file_times=trust)
        ingest(site.connection, "d", aged(write_csv(path, [BO]), age_s), trust_file_times=trust)
        site.check([BO])
