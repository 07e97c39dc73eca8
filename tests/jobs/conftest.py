import pytest

from farspan.jobs import restores


@pytest.fixture
def by_snapshot(monkeypatch):
    """As a file system's snapshot does, a restore keeps the files' identities."""
    monkeypatch.setattr(restores, "_identity", lambda _file: b"the same")
