"""Open bugs of loading and reading. Each is described in the README's known issues."""

import shutil
from contextlib import suppress

import numpy as np
import pytest
from deltalake import DeltaTable, write_deltalake

from farspan.client.loading import ingest
from farspan.errors import BadInput, Conflict, Unavailable
from tests.client.test_lost_axes import groups, span
from tests.inputs import test_reruns
from tests.inputs.test_added_among_many import backfill
from tests.inputs.test_grown import NEW, OLD, add, crash, table, write_csv
from tests.inputs.test_old_files import ANN, BO, erase
from tests.inputs.test_unsampled import add_as_0_3_0

at_a_site = test_reruns.at_a_site


@pytest.mark.xfail(strict=True, reason="its lines cannot be told from new", raises=AssertionError)
def test_an_interrupted_addition_is_finished_from_a_rewritten_file(at_a_site, tmp_path):
    @at_a_site
    def story(site):
        site.client.create_dataset("d", 4)
        with pytest.raises(Unavailable):
            add(site, write_csv(tmp_path / "log.csv", OLD), on_progress=crash)
        with pytest.raises(Conflict):
            add(site, write_csv(tmp_path / "log.csv", sorted(OLD + NEW)))
        site.check(OLD)


@pytest.mark.xfail(strict=True, reason="it looks like a grown file", raises=AssertionError)
def test_a_new_day_that_repeats_nearly_all_of_an_earlier_one_is_added(at_a_site):
    @at_a_site
    def story(site):
        site.client.create_dataset("d", 4)
        add(site, table(OLD))
        with suppress(Conflict):
            add(site, table(NEW + OLD[1:]))
        site.check(OLD + NEW + OLD[1:])


@pytest.mark.xfail(strict=True, reason="it looks like a new group", raises=AssertionError)
def test_one_group_that_replaces_most_of_its_items_keeps_its_axis():
    old, _ = groups(*map(span, range(7)))
    new, _ = groups(*map(span, range(6)), np.r_[span(6)[:10], span(7)[10:]])
    assert new.aligned_to(old).kept_.sum() > 5.5


@pytest.mark.xfail(strict=True, reason="it looks like a user's return", raises=AssertionError)
def test_a_copy_of_an_export_that_the_site_has_not_seen_brings_no_user_back(at_a_site, tmp_path):
    @at_a_site
    def story(site):
        site.client.create_dataset("d", 4)
        export = write_csv(tmp_path / "export.csv", [ANN, BO])
        erase(site, "ann")
        ingest(site.connection, "d", shutil.copyfile(export, tmp_path / "copy.csv"))
        site.check([BO])


@pytest.mark.xfail(strict=True, reason="no trace of the rewrite is left", raises=AssertionError)
def test_nor_does_a_compacted_delta_table_whose_log_is_cleaned(at_a_site, tmp_path_factory):
    @at_a_site
    def story(site):
        site.client.create_dataset("d", 4)
        write_deltalake(folder := tmp_path_factory.mktemp("input"), table([ANN]))
        erase(site, "ann")
        write_deltalake(folder, table([BO]), mode="append")
        (delta := DeltaTable(folder)).optimize.compact()
        delta.alter.set_table_properties({"delta.logRetentionDuration": "interval 30 days"})
        delta.create_checkpoint()
        for commit in sorted((folder / "_delta_log").glob("*.json"))[:-1]:
            commit.unlink()
        with suppress(BadInput):
            assert ingest(site.connection, "d", folder).erased_rows == 1


@pytest.mark.xfail(strict=True, reason="so few lines recur by chance", raises=AssertionError)
def test_a_tiny_file_that_0_3_0_added_among_many_is_known_once_it_has_grown(
    at_a_site, tmp_path_factory
):
    @at_a_site
    def story(site):
        add_as_0_3_0(site, paths := backfill(tmp_path_factory.mktemp("input"), 3))
        for path in paths:
            path.write_text(path.read_text() + "".join(f"{path.stem}-{n},3,1\n" for n in range(9)))
            with suppress(Conflict):
                add(site, path)
        site.check(OLD[:120])
