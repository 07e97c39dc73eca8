"""A site that has rows, a version and a ledger is given zones and a third copy."""

from farspan.node.status_api import Margin
from farspan.sim.federation import Federation
from tests.scenarios.outages import SETTINGS, Outages

NODES = {"a": 6, "b": 3}
PAIRS = {f"n{index}": {"zone": f"z{index // 2}"} for index in range(6)}


def stored(federation, nodes, folder):
    return [path for n in nodes for path in (federation.data_dir("a", n) / folder).glob("*")]


def test_every_zone_then_has_all_of_it(tmp_path):
    with Federation(tmp_path, ["a", "b"], NODES, **SETTINGS) as federation:
        site = Outages(federation)
        site.wait_healthy(Margin(disks=1, zone=False))
        segments = {path.name for path in stored(federation, PAIRS, "audit")}
        blocks = {path.name for path in stored(federation, PAIRS, "versions")}
        assert segments and blocks
    gained = {"a": {"copies": 3, "nodes": PAIRS}}
    with Federation(tmp_path, ["a", "b"], NODES, overrides=gained, **SETTINGS) as federation:
        site.connect(federation)
        site.wait_healthy(Margin(disks=2, zone=True))
        for nodes in federation.zones("a").values():
            assert len(stored(federation, nodes, "rows")) >= site.a.rows.holdings("fixed").segments
            assert segments <= {path.name for path in stored(federation, nodes, "audit")}
            assert blocks <= {path.name for path in stored(federation, nodes, "versions")}
        site.outlast(lambda: federation.wipe("a", "z0"))
