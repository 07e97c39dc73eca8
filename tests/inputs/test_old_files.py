"""Lines in files from before an erasure bring no user back, whatever else the load has."""

import os
import time

import numpy as np
import pytest
from deltalake import write_deltalake

from farspan.client.loading import ingest
from farspan.errors import BadInput, Unavailable
from tests.inputs import test_reruns
from tests.inputs.test_grown import OLD, crash, table, write_csv

at_a_site = test_reruns.at_a_site
ANN, BO, BACK = ("ann", 0, 1), ("bo", 1, 1), ("ann", 2, 5)


def aged(path, age_s):
    os.utime(path, (time.time() - age_s,) * 2)
    return path


def erase(site, *keys):
    """With a gap on each side, since the times of files are coarse."""
    time.sleep(0.02)
    site.client.erase("d", keys)
    time.sleep(0.02)


def test_an_empty_part_does_not_hide_the_age_of_the_others(at_a_site, tmp_path_factory):
    @at_a_site
    def story(site):
        site.client.create_dataset("d", 4)
        folder = tmp_path_factory.mktemp("input")
        aged(write_csv(folder / "part-1.csv", [ANN, BO]), 3600)
        erase(site, "ann")
        (folder / "part-0.csv").touch(), (folder / "_SUCCESS").touch()
        assert ingest(site.connection, "d", folder).erased_rows == 1
        site.check([BO])


@pytest.mark.parametrize("op", ["replace", "add"])
@pytest.mark.parametrize("new", [[BO], [BO, BACK]], ids=["gone", "back"])
@pytest.mark.parametrize("in_memory", [False, True])
def test_each_file_has_its_own_age(at_a_site, tmp_path, op, new, in_memory):
    @at_a_site
    def story(site):
        site.client.create_dataset("d", 4)
        old = aged(write_csv(tmp_path / "old.csv", [ANN, *OLD]), 3600)
        erase(site, "ann")
        both = [old, table(new) if in_memory else aged(write_csv(tmp_path / "new.csv", new), -1)]
        with pytest.raises(Unavailable):
            ingest(site.connection, "d", both, op=op, on_progress=crash)
        loaded = ingest(site.connection, "d", both, op=op)
        assert (loaded.erased_rows, loaded.entries) == (1, len(OLD + new))
        site.check(OLD + new)


def test_batches_may_lose_all_their_rows(at_a_site, tmp_path):
    @at_a_site
    def story(site):
        site.client.create_dataset("d", 4)
        old = aged(write_csv(tmp_path / "old.csv", OLD), 3600)
        erase(site, *(user for user, _, _ in OLD))
        assert ingest(site.connection, "d", [old, table([BO])], full=True).erased_rows == len(OLD)
        site.check([BO])


def test_a_matrix_s_other_rows_keep_their_keys(at_a_site, tmp_path):
    @at_a_site
    def story(site):
        site.client.create_dataset("d", 4)
        (old := tmp_path / "old.svm").write_text("3 4 1\n0 0:1\n0 1:1 2:1\n0 2:1\n")
        erase(site, "m1", "m3")
        ingest(site.connection, "d", [aged(old, 3600), np.eye(4)[3:]], key_prefix="m")
        site.check([("m0", 0, 1), ("m2", 2, 1), ("m3", 3, 1)])


@pytest.mark.parametrize("new", [[], [("cy", 3, 1)], [BACK]], ids=["unchanged", "gone", "back"])
def test_so_has_each_file_of_a_delta_table(at_a_site, tmp_path_factory, new):
    @at_a_site
    def story(site):
        site.client.create_dataset("d", 4)
        folder = tmp_path_factory.mktemp("input")
        write_deltalake(folder, table([ANN, BO], day="a 5%:b"), partition_by=["day"])
        erase(site, "ann")
        if new:
            write_deltalake(folder, table(new, day="c"), mode="append")
        assert ingest(site.connection, "d", folder).erased_rows == 1
        site.check([BO, *new])


def test_a_delta_table_whose_files_cannot_be_read_apart_needs_a_date(at_a_site, tmp_path_factory):
    @at_a_site
    def story(site):
        site.client.create_dataset("d", 4)
        folder = tmp_path_factory.mktemp("input")
        vectors = {"delta.enableDeletionVectors": "true"}
        write_deltalake(folder, table([ANN]), configuration=vectors)
        erase(site, "ann")
        write_deltalake(folder, table([BO]), mode="append")
        with pytest.raises(BadInput, match="--as-of"):
            ingest(site.connection, "d", folder)
        ingest(site.connection, "d", folder, as_of=test_reruns.YESTERDAY)
        site.check([BO])


@pytest.mark.parametrize("op", ["replace", "add"])
def test_any_run_of_files_and_erasures_leaves_the_lines_since_each_user_s_last(
    at_a_site, tmp_path_factory, op
):
    @at_a_site
    def story(site):
        site.client.create_dataset("d", items=["0", "1"])
        rng, folder, wanted = np.random.default_rng(0), tmp_path_factory.mktemp("input"), []
        for name in rng.permutation(4):
            lines = [(f"u{u}", str(i), 1) for u, i in rng.integers((60, 4), size=(100, 2))]
            write_csv(folder / f"{name}.csv", lines)
            erase(site, *(gone := {f"u{user}" for user in rng.integers(60, size=15)}))
            wanted = [line for line in wanted + lines if line[0] not in gone]
        ingest(site.connection, "d", folder, op=op, unknown_items="add")
        site.check(wanted)
