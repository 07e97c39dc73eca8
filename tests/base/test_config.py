import pytest

from farspan import cgroups
from farspan.config import Profile, load_node, read_file, split_address, usable_cores
from farspan.errors import BadInput

TEXT = """
[sites.eu]
threads = 4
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
    def load(site="eu", node="n0", text=TEXT, encoding="utf-8"):
        (tmp_path / "farspan.toml").write_text(text, encoding)
        return load_node(tmp_path / "farspan.toml", site, node)

    return load


def test_a_node_overrides_its_site(load, tmp_path):
    first, second, foreign = load(), load(node="n1"), load("us")
    assert (first.threads, str(first.data_dir)) == (2, "/srv/n0")
    assert (second.threads, second.data_dir) == (4, tmp_path / "data/eu/n1")
    assert split_address(first.listen) == ("::", 7400)
    assert first.peers["us"]["n1"] == "relay.example:1"
    assert foreign.nodes["n1"] == "us1.example:7400"
    assert first.policy == "private"
    assert foreign.policy == "open" and not first.failpoints


@pytest.mark.parametrize(
    ("old", "new", "cause"),
    [
        ("threads = 4", "thraeds = 4", "sites.eu: .*unknown field `thraeds`"),
        ("threads = 4", "threads = 0", "sites.eu.threads: .*>= 1"),
        ("threads = 4", "threads =", "line 3"),
        ('nodes.n2.address = "eu2.example:7400"', "", "sites.eu.nodes: .*length >= 3"),
        ("eu1.example:7400", "eu1.example", "sites.eu.nodes.n1.address: an address is host:port"),
        ("eu1.example:7400", "eu1.example:74000", "sites.eu.nodes.n1: .*above 65535"),
        ("eu1.example:7400", "eu2.example:7400", "eu/n1 and eu/n2 share"),
        ("routes.us.n1", "routes.uk.n1", "uk/n1"),
        ("[sites.us]", '[sites."../us"]', "sites.../us: a name has"),
        ("relay.example:1", "relay", "sites.eu.routes.us.n1: an address"),
        ('"open"', '"shut"', "sites.us.policy: .*'shut'"),
        (
            '"open"',
            "{ min_support = 3 }",
            r'sites.us.policy: .*\(min_support\). Remove .*"private"',
        ),
        ("[sites.eu]", "version = 2\nnovelty = 1\n[sites.eu]", "version 2; this release reads 1"),
    ],
)
def test_mistakes_are_named(load, old, new, cause):
    with pytest.raises(BadInput, match=f"farspan.toml: .*{cause}"):
        load(text=TEXT.replace(old, new))


def test_a_configuration_in_place_of_a_profile_is_named(tmp_path):
    (path := tmp_path / "farspan.toml").write_text("[sites.eu]")
    with pytest.raises(BadInput, match=r"is a configuration; .* writes a profile"):
        read_file(path, Profile)


def test_unknown_names_list_the_known(load, tmp_path):
    with pytest.raises(BadInput, match="lists eu, us"):
        load("uk")
    with pytest.raises(BadInput, match="lists n0, n1, n2"):
        load(node="n3")
    with pytest.raises(BadInput, match="cannot read"):
        load_node(tmp_path / "missing.toml", "eu", "n0")


@pytest.mark.parametrize("encoding", ["utf-8-sig", "utf-16"])
def test_a_byte_order_mark_changes_nothing(load, encoding):
    assert load(encoding=encoding) == load()


UNIT = "system.slice/farspan.service"
NO_LIMIT = str(2**63 - 4096)


@pytest.mark.parametrize(
    ("groups", "mounts", "files"),
    [
        pytest.param(
            "0::/",
            ["/ {}/g rw - cgroup2 cgroup2 rw"],
            {"g/memory.max": "536870912", "g/cpu.max": "50000 100000"},
            id="a container",
        ),
        pytest.param(
            f"0::/{UNIT}",
            ["/ {}/g rw shared:9 - cgroup2 cgroup2 rw"],
            {
                f"g/{UNIT}/memory.max": "536870912",
                f"g/{UNIT}/memory.high": "max",
                f"g/{UNIT}/cpu.max": "max 100000",
                "g/system.slice/memory.max": "4294967296",
                "g/system.slice/cpu.max": "100000 100000",
            },
            id="MemoryMax, and a quota on the slice",
        ),
        pytest.param(
            "4:memory:/docker/c\n2:cpu,cpuacct:/docker/c\n1:cpuset:/\n0::/",
            [
                "/docker/c {}/m rw - cgroup cgroup rw,memory",
                "/docker/c {}/c rw - cgroup cgroup rw,cpu,cpuacct",
            ],
            {
                "m/memory.limit_in_bytes": "536870912",
                "c/cpu.cfs_quota_us": "80000",
                "c/cpu.cfs_period_us": "100000",
            },
            id="a container under version 1",
        ),
        pytest.param(
            "4:memory:/a/b\n2:cpu:/a",
            ["/ {}/m rw - cgroup cgroup rw,memory", "/ {}/c rw - cgroup cgroup rw,cpu"],
            {
                "m/a/b/memory.limit_in_bytes": NO_LIMIT,
                "m/a/memory.limit_in_bytes": "536870912",
                "c/cpu.cfs_quota_us": "-1",
                "c/cpu.cfs_period_us": "100000",
                "c/a/cpu.cfs_quota_us": "1000",
                "c/a/cpu.cfs_period_us": "1000",
            },
            id="nested groups under version 1",
        ),
    ],
)
def test_default_budgets_follow_control_groups(load, tmp_path, monkeypatch, groups, mounts, files):
    monkeypatch.setattr(cgroups, "PROCESS", tmp_path)
    unlimited = load("us")
    assert unlimited.memory_bytes > 2**28 and unlimited.threads == usable_cores()
    lines = [f"30 20 0:1 {mount.format(tmp_path)}" for mount in mounts]
    for name, text in {"cgroup": groups, "mountinfo": "\n".join(lines), **files}.items():
        (tmp_path / name).parent.mkdir(parents=True, exist_ok=True)
        (tmp_path / name).write_text(text + "\n")
    limited = load("us")
    assert (limited.memory_bytes, limited.threads) == (2**28, 1)
