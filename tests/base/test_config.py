import pytest

from farspan.config import load_node, split_address
from farspan.errors import BadInput
from farspan.specs import OPEN_POLICY

TEXT = """
[sites.eu]
threads = 4
policy = { min_support = 3 }
routes.us.n1 = "relay.example:1"
nodes.n0 = { address = "eu0.example:7400", threads = 2, data_dir = "/srv/n0", listen = "[::]:7400" }
nodes.n1.address = "eu1.example:7400"
nodes.n2.address = "eu2.example:7400"

[sites.us]
policy = "open"
nodes.n0.address = "us0.example:7400"
nodes.n1.address = "us1.example:7400"
nodes.n2.address = "us2.example:7400"
"""


@pytest.fixture
def load(tmp_path):
    def load(site="eu", node="n0", text=TEXT):
        (tmp_path / "farspan.toml").write_text(text)
        return load_node(tmp_path / "farspan.toml", site, node)

    return load


def test_a_node_overrides_its_site(load, tmp_path):
    first, second, foreign = load(), load(node="n1"), load("us")
    assert (first.threads, str(first.data_dir)) == (2, "/srv/n0")
    assert (second.threads, second.data_dir) == (4, tmp_path / "data/eu/n1")
    assert split_address(first.listen) == ("::", 7400)
    assert first.peers["us"]["n1"] == "relay.example:1"
    assert foreign.nodes["n1"] == "us1.example:7400"
    assert first.policy.min_support == 3 and first.policy.shield
    assert foreign.policy == OPEN_POLICY and not first.failpoints


@pytest.mark.parametrize(
    ("old", "new", "cause"),
    [
        ("threads = 4", "thraeds = 4", "unknown field `thraeds`"),
        ("threads = 4", "threads = 0", ">= 1"),
        ("threads = 4", "threads =", "line 3"),
        ('nodes.n2.address = "eu2.example:7400"', "", "length >= 3"),
        ("eu1.example:7400", "eu1.example", "address"),
        ("eu1.example:7400", "eu1.example:74000", "above 65535"),
        ("eu1.example:7400", "eu2.example:7400", "eu/n1 and eu/n2 share"),
        ("routes.us.n1", "routes.uk.n1", "uk/n1"),
        ("[sites.us]", '[sites."../us"]', "regex"),
        ("[sites.eu]", "version = 2\nnovelty = 1\n[sites.eu]", "version 2; this release reads 1"),
    ],
)
def test_mistakes_are_named(load, old, new, cause):
    with pytest.raises(BadInput, match=cause):
        load(text=TEXT.replace(old, new))


def test_unknown_names_list_the_known(load, tmp_path):
    with pytest.raises(BadInput, match="lists eu, us"):
        load("uk")
    with pytest.raises(BadInput, match="lists n0, n1, n2"):
        load(node="n3")
    with pytest.raises(BadInput, match="cannot read"):
        load_node(tmp_path / "missing.toml", "eu", "n0")
