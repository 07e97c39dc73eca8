import pytest

from farspan.client import loading
from farspan.inputs import staging, tables
from tests.inputs.site import Gate, running


@pytest.fixture
def site(tmp_path_factory, monkeypatch):
    """A few hundred lines make several chunks and batches, which are sent in order."""
    monkeypatch.setattr(staging, "BATCH_BYTES", 1500)
    monkeypatch.setattr(tables, "CHUNK_ENTRIES", 150)
    monkeypatch.setattr(loading, "SENDERS", 1)
    with running(tmp_path_factory.mktemp("site")) as site:
        yield site


@pytest.fixture
def gate(monkeypatch):
    return Gate(monkeypatch)
