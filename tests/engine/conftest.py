import pytest

from farspan.sim.federation import Federation


@pytest.fixture(scope="module")
def open_sites(tmp_path_factory):
    with Federation(tmp_path_factory.mktemp("open"), 3, wan=None, policy="open") as federation:
        yield federation
