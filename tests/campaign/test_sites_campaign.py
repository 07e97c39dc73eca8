"""A short run of the campaign on whole sites."""

from tests.campaign.sites import Sites, run


def test_every_site_ends_with_the_same_and_no_row_is_lost_unreported(tmp_path):
    sites = run(tmp_path, ["declare_again", "restore_home", "add_site", "restore"], seed=0)
    assert not sites.findings
    assert sites.versions_checked >= 5


def test_it_sees_a_loss_that_is_settled_with_a_false_word(tmp_path, monkeypatch):
    put = Sites._put
    monkeypatch.setattr(Sites, "_put", lambda sites, row: row in sites.rows or put(sites, row))
    monkeypatch.setattr("tests.campaign.sites.WORDS", ["reloaded"])
    assert any("lists no loss" in each for each in run(tmp_path, ["restore"], seed=0).findings)
