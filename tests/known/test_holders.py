"""Open bugs of counting a load's users. Each is described in docs/known-issues.md."""

import pytest

from farspan.client import drops, loading
from farspan.errors import Conflict
from tests.inputs.conftest import services, site  # noqa: F401
from tests.inputs.site import LINES, TODAY, ago
from tests.rows.support import destroy


@pytest.mark.xfail(strict=True, reason="a name has room for two notes", raises=AssertionError)
def test_a_user_counts_whichever_of_her_three_loads_is_left(site):  # noqa: F811
    site.declare(TODAY)
    for left in range(3):
        item = f"new{left}"
        nights = [{"load_id": f"{item}-{n}", "day": ago(n), "op": "add"} for n in range(3)]
        for value, night in enumerate(nights, 1):
            site.load([("ann", item, value)], unknown_items="add", **night)
        for night in nights[:left] + nights[left + 1 :]:
            site.load([], correct=True, **night)
        assert site.load([("bo", item, 9)], day=ago(4), unknown_items="add").columns_added


@pytest.mark.xfail(strict=True, reason="only the loader compares", raises=pytest.fail.Exception)
def test_an_earlier_loader_s_half_export_is_no_repair(site, monkeypatch):  # noqa: F811
    site.declare()
    site.load(LINES)
    for file in list(site.ledger.segments):
        destroy(site.nodes, site.service.store.state.files[file])
    ledger = site.ledger
    site.until(lambda: site.service.holdings("d").unreadable == len(ledger.segments))
    monkeypatch.setattr(loading, "try_out", lambda *_: drops.Drops(allowed=False))
    with pytest.raises(Conflict):
        site.load(LINES[:100], full=True)
