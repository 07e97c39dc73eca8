import pytest

from farspan.sim.federation import Federation
from tests.page.world import SITES, World


@pytest.fixture
def policy():
    return "open"


@pytest.fixture
def world(tmp_path, policy):
    with Federation(tmp_path / "sim", SITES, wan=None, policy=policy, threads=1) as federation:
        yield World(federation, tmp_path)
