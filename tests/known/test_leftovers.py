"""Open bugs of scratch, reruns, deletions and leaks. Each test fails until its bug is fixed."""

from contextlib import suppress

import numpy as np
import pytest

from farspan.algorithm.privacy.noise import Outlet
from farspan.client.loading import ingest
from farspan.errors import Conflict, FarspanError, Unavailable
from farspan.jobs import deletion
from farspan.jobs.commands import DropDataset
from farspan.jobs.models import create_model
from farspan.rows.batch import Batch
from tests.inputs import test_reruns
from tests.inputs.test_added_before import add_as_0_2_0
from tests.inputs.test_grown import OLD, table, write_csv
from tests.inputs.test_late_erasures import FIRST, destroy, erase, row_files, to_repeat
from tests.inputs.test_old_files import ANN, BO, aged
from tests.jobs.stage import on_stage
from tests.jobs.test_pasts import clean_up, commit_and_close
from tests.jobs.test_unseen import NEW, alone, losses, together
from tests.leak.observe import Watcher
from tests.privacy.test_price import ANY_COST, MIDDLING
from tests.support.site import eventually

at_a_site = test_reruns.at_a_site


def known(reason):
    return pytest.mark.xfail(strict=True, reason=reason, raises=AssertionError)


@known("the loader left them out, so the site does not know which erasure did")
def test_a_mended_erasure_names_a_load_that_left_its_users_out_by_file(at_a_site, tmp_path):
    @at_a_site
    def story(site):
        site.client.create_dataset("d", 4)
        old = aged(write_csv(tmp_path / "old.csv", [ANN]), 3600)
        site.client.erase("d", ["ann"], batch_id="e")
        loaded = ingest(site.connection, "d", [old, table([BO])], load_id="first")
        if loaded.erased_rows != 1:
            pytest.fail("the load was to leave the user out")
        erase(site, 4)
        assert to_repeat(site) == ["first:0"]


@known("once nothing is lost, the same lines without an id are a new load")
def test_a_rerun_that_repaired_a_file_undoes_nothing_if_it_is_run_again(at_a_site):
    @at_a_site
    def story(site):
        site.client.create_dataset("d", 2)
        site.load(FIRST)
        files, later = row_files(site), [("bo", 1, 16)]
        site.load(later, op="add")
        destroy(site, files, 1)
        site.load(FIRST)
        site.check(FIRST + later)
        with suppress(Conflict):
            site.load(FIRST)
        site.check(FIRST + later)


@known("the site counts the stored entries of any batch, however small")
def test_a_loader_cannot_ask_whether_a_user_has_an_item(at_a_site):
    @at_a_site
    def story(site):
        def answer(item):
            with suppress(FarspanError):
                return site.client.held("d", None, Batch(["ann"], [0, 1], [item], [1], "add"))

        add_as_0_2_0(site, table([ANN, *OLD]))
        assert answer(0) == answer(1)


@known("the model is logged before its claim, and stays if the owner cannot be asked")
@on_stage()
async def test_an_unconfirmed_model_makes_no_loss_of_a_deletion(stage, monkeypatch):
    """The owner cannot know of the model, and the deletion means all of the site's rows."""
    for wait in "claims.CALL_TIMEOUT", "unseen.ASK_TIMEOUT", "unseen.GRACE", "unseen.WITHDRAWAL":
        monkeypatch.setattr(f"farspan.jobs.{wait}_S", 0.2)  # each would run out anyway
    await stage.jobs["a"].delete_model("m")
    await alone(stage, "b")
    with pytest.raises(Unavailable, match="needs the word of site a"):
        await create_model(stage.services("b").jobs.site, NEW)
    await alone(stage, "a")
    await stage.rows["a"].delete_dataset("d")
    await together(stage)
    await eventually(lambda: not stage.services("b").rows.has_dataset("d"), 60)
    assert not losses(stage, "b")


@known("releases before 0.4.0 kept no record of when a deletion began")
@on_stage()
async def test_a_site_that_missed_a_deletion_of_0_3_0_and_took_no_rows_has_no_loss(
    stage, monkeypatch
):
    monkeypatch.setattr(deletion, "DropDataset", lambda name, key, *_: DropDataset(name, key))
    await commit_and_close(stage, "j")
    await stage.stop("c")
    await clean_up(stage, "a")
    await stage.start("c")
    await eventually(lambda: not stage.services("c").rows.has_dataset("d"), 60)
    assert not losses(stage, "c")


@known("the noise on a component's squares follows usual rows, and longer ones count in full")
def test_the_squares_show_no_more_of_a_long_row_s_entry_than_is_paid_for(monkeypatch):
    told, noised, watcher, rows = [], Outlet.noised, Watcher(), MIDDLING[3].tocoo()
    monkeypatch.setattr(Outlet, "noised", lambda *a: told.append(a[1:]) or noised(*a))
    result, _ = watcher.run(MIDDLING, 8, ANY_COST, policy="private")
    w = watcher.sketcher.probed(result, watcher.items).w * watcher.sketcher.scale
    scores = rows @ w - result.mean @ w
    sent = [each[1:] for each in told if each[0] == "squares" and each[1].shape == (8,)]
    whole = np.square(scores).sum(axis=0)  # so this site's message has no row capped
    deviations, *_ = (noise for exact, noise in sent if np.allclose(exact, whole, rtol=1e-4))
    without = scores[rows.row] - rows.data[:, None] * w[rows.col]
    shown = np.square((np.square(scores[rows.row]) - np.square(without)) / deviations).sum(axis=1)
    *_, for_variance, for_probes = result.paid[3].values()
    assert np.quantile(shown, 0.999) <= for_variance + for_probes
