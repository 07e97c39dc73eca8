"""Lines that are known to be old bring no erased user back, though their file is new."""

import numpy as np
import pyarrow.parquet as pq
import pytest
from deltalake import DeltaTable, write_deltalake

from farspan.client.loading import ingest
from farspan.errors import BadInput, Unavailable
from tests.inputs import test_reruns
from tests.inputs.test_erasing_loads import set_loaders_clock
from tests.inputs.test_grown import NEW, OLD, crash, table, write_csv
from tests.inputs.test_old_files import ANN, BACK, BO, aged, erase
from tests.inputs.test_reruns import YESTERDAY

at_a_site = test_reruns.at_a_site


def refused(site, data, **options):
    with pytest.raises(BadInput, match=r"would bring back users .* --as-of"):
        ingest(site.connection, "d", data, **options)


@pytest.mark.parametrize("new", [NEW, [*NEW, BACK]], ids=["gone", "back"])
@pytest.mark.parametrize("how", ["appended", "on top", "file before", "file after", "compacted"])
def test_an_earlier_load_s_lines_stay_old_among_newer_ones(at_a_site, tmp_path_factory, how, new):
    @at_a_site
    def story(site):
        site.client.create_dataset("d", 4)
        folder, old = tmp_path_factory.mktemp("input"), [*OLD[:170], ANN, *OLD[170:]]
        options = {"key_prefix": "p"}
        ingest(site.connection, "d", write_csv(folder / "b.csv", old), **options)
        erase(site, "pann")
        if how in ("appended", "on top"):
            write_csv(folder / "b.csv", old + new if how == "appended" else new + old)
        else:
            write_csv(folder / ("a.csv" if how == "file before" else "d.csv"), new)
            write_csv(folder / "b.csv", old[::-2] if how == "compacted" else old)
        if how == "compacted":
            write_csv(folder / "c.csv", old[1::2])
        assert ingest(site.connection, "d", folder, **options).erased_rows == 1
        site.check([(f"p{user}", *rest) for user, *rest in OLD + new])


@pytest.mark.parametrize("kind", ["parquet", "csv"])
def test_a_log_that_grows_has_the_lines_since_each_user_s_last_erasure(at_a_site, tmp_path, kind):
    @at_a_site
    def story(site):
        site.client.create_dataset("d", items=["i0"])
        rng, path, lines, wanted = np.random.default_rng(0), tmp_path / f"log.{kind}", [], []
        for _ in range(4):
            more = [(f"u{u}", f"i{i}", v / 2) for u, i, v in 1 + rng.integers(30, size=(110, 3))]
            lines, wanted = lines + more, wanted + more
            write_csv(path, lines) if kind == "csv" else pq.write_table(table(lines), path)
            ingest(site.connection, "d", path, unknown_items="add", full=True)
            site.check(wanted)
            erase(site, *(gone := {f"u{user}" for user in rng.integers(30, size=8)}))
            wanted = [line for line in wanted if line[0] not in gone]


def test_a_copy_of_lines_that_left_an_erased_user_out_is_refused(at_a_site, tmp_path_factory):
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


@pytest.mark.parametrize("how", ["compacted", "vacuumed", "deleted", "deleted and vacuumed"])
def test_so_is_a_delta_table_that_has_moved_the_lines(at_a_site, tmp_path_factory, how):
    @at_a_site
    def story(site):
        site.client.create_dataset("d", 4)
        write_deltalake(folder := tmp_path_factory.mktemp("input"), table([ANN, ("cy", 1, 1)]))
        erase(site, "ann")
        write_deltalake(folder, table([BO]), mode="append")
        if "deleted" in how:
            DeltaTable(folder).delete("\"user\" = 'cy'")
        else:
            DeltaTable(folder).optimize.compact()
        if "vacuumed" in how:
            assert DeltaTable(folder).vacuum(0, dry_run=False, enforce_retention_duration=False)
        refused(site, folder)
        site.check([])
        assert ingest(site.connection, "d", folder, as_of=YESTERDAY).erased_rows == 1


@pytest.mark.parametrize("vacuumed", [False, True])
def test_but_not_one_that_has_only_the_user_s_new_lines(at_a_site, tmp_path_factory, vacuumed):
    @at_a_site
    def story(site):
        site.client.create_dataset("d", 4)
        write_deltalake(folder := tmp_path_factory.mktemp("input"), table([ANN, BO]))
        erase(site, "ann")
        DeltaTable(folder).delete("\"user\" = 'ann'")
        write_deltalake(folder, table([BACK]), mode="append")
        DeltaTable(folder).optimize.compact()
        if vacuumed:
            DeltaTable(folder).vacuum(0, dry_run=False, enforce_retention_duration=False)
        ingest(site.connection, "d", folder)
        site.check([BO, BACK])


def test_a_correction_of_an_export_that_left_the_user_out_is_refused(at_a_site, tmp_path):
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


def test_a_day_holds_for_the_rest_of_an_interrupted_load(at_a_site, tmp_path_factory):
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


def test_a_user_who_has_come_back_stops_no_load(at_a_site, tmp_path_factory):
    @at_a_site
    def story(site):
        site.client.create_dataset("d", 4)
        folder = tmp_path_factory.mktemp("input")
        ingest(site.connection, "d", write_csv(folder / "all.csv", [*OLD, ANN]))
        erase(site, "ann", "cy")
        ingest(site.connection, "d", write_csv(folder / "all.csv", [*OLD, BACK]))
        aged(write_csv(folder / "old.csv", [("cy", 1, 1)]), 3600)
        for _ in range(2):
            assert ingest(site.connection, "d", folder).erased_rows == 1
            site.load([BO])
        site.check([*OLD, BACK, BO])


@pytest.mark.parametrize(("offset_s", "age_s"), [(-3600, 600), (3600, -600)])
def test_a_network_disk_s_files_are_not_dated_by_a_wrong_clock(
    at_a_site, tmp_path, monkeypatch, offset_s, age_s
):
    set_loaders_clock(monkeypatch, offset_s)

    @at_a_site
    def story(site):
        site.client.create_dataset("d", 4)
        erase(site, "ann")
        path = aged(write_csv(tmp_path / "a.csv", [ANN, BO]), age_s)
        with pytest.raises(BadInput, match="set the clocks, or pass --as-of"):
            ingest(site.connection, "d", path)
        ingest(site.connection, "d", aged(write_csv(path, [BO]), age_s))
        site.check([BO])


def test_a_later_erasure_does_not_hide_whom_an_earlier_run_left_out(at_a_site, tmp_path_factory):
    @at_a_site
    def story(site):
        site.client.create_dataset("d", 4)
        folder = tmp_path_factory.mktemp("input")
        old = aged(write_csv(folder / "0.csv", [ANN, BO]), 3600)
        erase(site, "ann")
        write_csv(folder / "1.csv", NEW)
        ingest(site.connection, "d", folder)
        erase(site, "bo")
        old.touch()
        refused(site, folder)
        site.check(NEW)


@pytest.mark.parametrize(("condition", "compacted"), [("= 'ann'", True), ("< 'b'", False)])
def test_a_user_who_was_deleted_from_a_table_may_do_the_same_again(
    at_a_site, tmp_path_factory, condition, compacted
):
    @at_a_site
    def story(site):
        site.client.create_dataset("d", 4)
        write_deltalake(folder := tmp_path_factory.mktemp("input"), table([ANN, BO]))
        erase(site, "ann")
        DeltaTable(folder).delete(f'"user" {condition}')
        write_deltalake(folder, table([ANN, BACK]), mode="append")
        if compacted:
            DeltaTable(folder).optimize.compact()
        ingest(site.connection, "d", folder)
        site.check([BO, ANN, BACK])


@pytest.mark.parametrize("condition", ["item = 2", '"user" = 2 AND item = 1', '"user" IN (2, 9)'])
def test_only_a_deletion_by_user_clears_one(at_a_site, tmp_path_factory, condition):
    @at_a_site
    def story(site):
        site.client.create_dataset("d", 4)
        lines = [(2, 3, 7), (2, 1, 1), (10, 2, 1), (11, 0, 1)]
        write_deltalake(folder := tmp_path_factory.mktemp("input"), table(lines))
        erase(site, "2")
        DeltaTable(folder).delete(condition)
        if "item" in condition:
            return refused(site, folder)
        write_deltalake(folder, table(lines[:2]), mode="append")
        DeltaTable(folder).optimize.compact()
        ingest(site.connection, "d", folder)
        return site.check([(str(user), *rest) for user, *rest in lines])


def test_a_correction_may_drop_the_old_lines_and_keep_a_returned_user(at_a_site, tmp_path_factory):
    @at_a_site
    def story(site):
        site.client.create_dataset("d", 4)
        folder, night = tmp_path_factory.mktemp("input"), {"load_id": "night", "correct": True}
        old = aged(write_csv(folder / "0.csv", [ANN, *OLD]), 3600)
        erase(site, "ann", "bo")
        write_csv(folder / "1.csv", [BO])
        ingest(site.connection, "d", folder, **night)
        write_csv(old, [ANN, *NEW])
        refused(site, folder, **night)
        write_csv(old, NEW)
        ingest(site.connection, "d", folder, **night)
        site.check([*NEW, BO])


@pytest.mark.parametrize("again", [False, True], ids=["restored", "deleted again"])
def test_a_deletion_that_a_restore_undid_clears_no_user(at_a_site, tmp_path_factory, again):
    @at_a_site
    def story(site):
        site.client.create_dataset("d", 4)
        write_deltalake(folder := tmp_path_factory.mktemp("input"), table([ANN, ("cy", 1, 1)]))
        erase(site, "ann")
        DeltaTable(folder).delete("\"user\" = 'ann'")
        DeltaTable(folder).restore(0)
        if again:
            DeltaTable(folder).delete("\"user\" = 'ann'")
        write_deltalake(folder, table([BO, *[ANN] * again]), mode="append")
        DeltaTable(folder).optimize.compact()
        if again:
            ingest(site.connection, "d", folder)
        else:
            refused(site, folder)
        site.check([ANN, BO, ("cy", 1, 1)] * again)
