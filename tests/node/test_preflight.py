import time

import pytest

from farspan.errors import BadInput
from farspan.node.preflight import preflight
from farspan.node.status_problems import DAY_S
from farspan.transport import authority
from tests.support.keys import Layout


def with_short_authority(folder, monkeypatch, site, days):
    """Sites a and b. The certificates of `site` outlast its authority."""
    layout = Layout(folder, ["a", "b"])
    with monkeypatch.context() as patch:
        patch.setattr(authority, "AUTHORITY_DAYS", days)
        layout.authority(site).rotate()
    layout.authority(site).retire()
    return layout


@pytest.mark.parametrize(("site", "subject"), [("a", "keys"), ("b", "authorities")])
def test_an_authority_that_expires_is_named(tmp_path, monkeypatch, site, subject):
    layout = with_short_authority(tmp_path, monkeypatch, site, days=10)
    layout.authority(site).issue_node("n0")

    def finding():
        return next(c for c in preflight(layout.config("a", "n0")) if c.subject == subject)

    assert finding().verdict == "warning"
    later_s = time.time() + 11 * DAY_S
    monkeypatch.setattr(time, "time", lambda: later_s)
    assert finding().verdict == "failed" and "rotate-authority" in finding().detail


def test_an_expired_authority_issues_nothing(tmp_path, monkeypatch):
    layout = with_short_authority(tmp_path, monkeypatch, "a", days=-0.5)
    with pytest.raises(BadInput, match="has expired"):
        layout.authority("a").issue_node("n0")
