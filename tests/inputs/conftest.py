import pytest

from farspan.client import loading
from farspan.inputs import staging, tables
from tests.inputs.site import Gate, running
from tests.rows.support import quick_service


@pytest.fixture
def services():
    """What each node of `site` runs. It returns the row service."""
    return quick_service()


@pytest.fixture
def site(services, tmp_path_factory, monkeypatch):
    """A few hundred lines make several chunks and batches, which are sent in order."""
    monkeypatch.setattr(staging, "BATCH_BYTES", 1500)
    monkeypatch.setattr(tables, "CHUNK_ENTRIES", 150)
    monkeypatch.setattr(loading, "SENDERS", 1)
    with running(tmp_path_factory.mktemp("site"), services) as site:
        yield site


@pytest.fixture
def gate(monkeypatch):
    return Gate(monkeypatch)
