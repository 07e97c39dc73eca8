"""A short run of the campaign on whole sites."""

import pytest

from tests.campaign.sites import run

pytestmark = pytest.mark.wall_clock


def test_every_site_ends_with_the_same_and_no_row_is_lost_unreported(tmp_path):
    sites = run(tmp_path, ["declare_again", "restore_home", "add_site", "restore"], seed=0)
    assert not sites.findings
    assert sites.versions_checked >= 5


def test_it_sees_a_loss_that_is_settled_with_a_false_word(tmp_path, monkeypatch):
    """No site resumes as reloaded without its rows, so the checker is told that one has."""
    monkeypatch.setattr("tests.campaign.sites.WORDS", ["lost"])
    monkeypatch.setattr("tests.campaign.sites._is_given_up", lambda _loss: False)
    assert any("lists no loss" in each for each in run(tmp_path, ["restore"], seed=0).findings)
