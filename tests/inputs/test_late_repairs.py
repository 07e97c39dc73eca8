"""Corrections and repairs that come after the site has folded or lost something."""

import os
import time
from datetime import timedelta

import pytest

from farspan.client.loading import ingest
from farspan.errors import Unavailable
from farspan.rows.batch import Batch
from farspan.rows.commands.upkeep import Forget
from tests.inputs.test_reruns import YESTERDAY, at_a_site
from tests.rows.support import destroy, disks_with
from tests.support.site import eventually

# ruff: noqa: F401, F811


def ledger(site):
    return site.service.store.state.ledger("d")


def fold_all(site):
    site.call(site.service.host.log.sync())
    horizon_us = ledger(site).clock_us
    site.call(site.service.store.table.propose(Forget("d", horizon_us, 0)))
    site.call(eventually(lambda: ledger(site).compacted[0] >= horizon_us))


def erase_now(site, key):
    site.client.erase("d", [key], within_s=0)
    site.call(site.service.host.log.sync())
    site.call(eventually(lambda: all(each.done for each in site.service.holdings("d").erasures)))


def test_the_last_load_can_be_corrected_after_its_history_is_folded(at_a_site):
    @at_a_site
    def story(site):
        site.client.create_dataset("d", items=["a", "b"])
        site.load([("ann", "a", 1), ("bo", "a", 2), ("forget-me", "a", 3)])
        site.load([(user, "b", 9) for user in ("ann", "bo", "bot", "forget-me")], load_id="night")
        fold_all(site)
        erase_now(site, "forget-me")
        assert not disks_with(site.site, b"forget-me")
        site.load([("ann", "b", 5)], load_id="night", correct=True)
        site.check([("ann", "b", 5), ("bo", "a", 2)])


def test_what_is_kept_for_a_correction_does_not_outlast_an_erasure(at_a_site):
    @at_a_site
    def story(site):
        site.client.create_dataset("d", items=["a", "b"])
        site.load([("back", "a", 1)]), site.load([("u", "a", 1)], load_id="night")
        site.client.erase("d", ["back"], as_of=YESTERDAY)
        site.load([("back", "b", 1)], load_id="night", correct=True, as_of="2999-01-01")
        fold_all(site)
        erase_now(site, "nobody")
        assert sum(part.entries for part in ledger(site).segments.values()) == 1


def test_an_earlier_releases_loader_brings_no_erased_user_back(at_a_site):
    @at_a_site
    def story(site):
        site.client.create_dataset("d", items=["a"])
        site.client.put("d", "digest.0:0", both := Batch(["ann", "bo"], [0, 1, 2], [0, 0], [1, 1]))
        site.client.erase("d", ["ann"])
        for _ in range(2):
            assert site.client.put("d", "digest.1:0", both).erased_rows == 1


@pytest.fixture
def names_lost(at_a_site):
    def run(story):
        @at_a_site
        def lose(site):
            site.client.create_dataset("d", items=["a"])
            site.load([("u", "x", 1), ("u", "y", 2)], unknown_items="skip")
            site.call(site.service.host.log.sync())
            destroy(site.site, site.service.store.state.files[ledger(site).awaited[0].file])
            site.call(eventually(lambda: site.service.holdings("d").lost_awaited))
            with pytest.raises(Unavailable, match="names are in a lost file"):
                site.check([])
            story(site)
            assert not site.client.holdings("d").unreadable

    return run


def test_running_the_load_again_repairs_the_names_of_awaited_items(names_lost):
    @names_lost
    def story(site):
        site.load([("u", "x", 1), ("u", "y", 2)], unknown_items="skip")
        site.client.add_items("d", ["y", "x"])
        site.check([("u", "x", 1), ("u", "y", 2)])


def test_a_full_load_does_without_them(names_lost):
    @names_lost
    def story(site):
        site.load([("v", "y", 3), ("v", "z", 4)], unknown_items="skip", full=True)
        site.client.add_items("d", ["y", "z"])
        site.check([("v", "y", 3), ("v", "z", 4)])


def test_entries_under_an_old_and_a_new_number_of_an_item_are_summed(names_lost):
    @names_lost
    def story(site):
        site.load([("u", "y", 5)], unknown_items="skip", op="add")
        site.client.await_items("d", ["x", "y"])
        site.client.add_items("d", ["y"])
        site.check([("u", "y", 7)])


def test_a_file_from_before_an_erasure_brings_no_user_back(at_a_site, tmp_path):
    @at_a_site
    def story(site):
        site.client.create_dataset("d", items=["a", "b"])
        site.client.erase("d", ["ann"])
        for item, age_s, erased_rows in ("a", 3600, 1), ("b", -1, 0):
            (path := tmp_path / "export.csv").write_text(f"user,item\nann,{item}\n")
            os.utime(path, (time.time() - age_s,) * 2)
            assert ingest(site.connection, "d", path).erased_rows == erased_rows


def test_a_correction_removes_a_row_whose_earlier_version_was_erased(at_a_site):
    @at_a_site
    def story(site):
        night = {"load_id": "night", "as_of": YESTERDAY, "correct": True}
        site.client.create_dataset("d", items=["a", "b"])
        site.load([("ann", "a", 1)]), site.load([("bo", "a", 1)], **night)
        site.client.erase("d", ["ann"], as_of=YESTERDAY - timedelta(1))
        site.load([("ann", "b", 2), ("bo", "a", 2)], **night)
        site.load([("bo", "a", 3)], **night)
        site.check([("bo", "a", 3)])
