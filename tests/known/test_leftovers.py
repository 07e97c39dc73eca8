"""Open bugs of scratch, reruns, deletions and leaks. Each test fails until its bug is fixed."""

import numpy as np
import pytest

from farspan.algorithm.privacy.noise import Outlet
from farspan.errors import Unavailable
from farspan.jobs import deletion
from farspan.jobs.commands import DropDataset
from farspan.jobs.models import create_model
from tests.jobs.stage import on_stage
from tests.jobs.test_pasts import clean_up, commit_and_close
from tests.jobs.test_unseen import NEW, alone, losses, together
from tests.leak.observe import Watcher
from tests.privacy.test_price import ANY_COST, MIDDLING
from tests.support.site import eventually


def known(reason):
    return pytest.mark.xfail(strict=True, reason=reason, raises=AssertionError)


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
