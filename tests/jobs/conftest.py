import pytest

from farspan.jobs import restores
from farspan.jobs.tidemark import Tidemark


@pytest.fixture
def by_snapshot(monkeypatch):
    """As from snapshots of whole machines, a restore leaves no trace on them."""
    monkeypatch.setattr(Tidemark, "read", lambda _self: range(0))
    monkeypatch.setattr(restores, "_identity", lambda _file: b"the same")
