import os
import socket
import time
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from farspan.config import load_node
from farspan.errors import BadInput
from farspan.node.preflight import _others_can_read, preflight
from farspan.node.status_problems import DAY_S
from farspan.transport import authority
from tests.support.keys import Layout


def with_short_authority(folder, monkeypatch, site, days):
    """Sites a and b. The certificates of `site` outlast its authority."""
    layout = Layout(folder, ["a", "b"])
    with monkeypatch.context() as patch:
        patch.setattr(authority, "AUTHORITY_DAYS", days)
        layout.authority(site).rotate()
    layout.authority(site).retire()
    return layout


@pytest.mark.parametrize(("site", "subject"), [("a", "keys"), ("b", "authorities")])
def test_an_authority_that_expires_is_named(tmp_path, monkeypatch, site, subject):
    layout = with_short_authority(tmp_path, monkeypatch, site, days=10)
    layout.authority(site).issue_node("n0")

    def finding():
        return next(c for c in preflight(layout.config("a", "n0")) if c.subject == subject)

    assert finding().verdict == "warning"
    later_s = time.time() + 11 * DAY_S
    monkeypatch.setattr(time, "time", lambda: later_s)
    assert finding().verdict == "failed" and "rotate-authority" in finding().detail


def test_an_expired_authority_issues_nothing(tmp_path, monkeypatch):
    layout = with_short_authority(tmp_path, monkeypatch, "a", days=-0.5)
    with pytest.raises(BadInput, match="has expired"):
        layout.authority("a").issue_node("n0")


def findings(config):
    return {check.subject: (check.verdict, check.detail) for check in preflight(config)}


def test_the_health_port_must_be_free_before_the_node_starts(tmp_path):
    layout = Layout(tmp_path)
    assert "health port" not in findings(layout.config("a", "n0"))
    address = layout.address("a", "n1")
    own = {"n0": layout.address("a", "n0")}
    config = replace(layout.config("a", "n0"), nodes=own, health_listen=address)
    assert findings(config)["health port"] == ("ok", f"{address} is free")
    with layout.listener("a", "n1") as other:
        other.listen()
        taken = findings(config)["health port"]
    assert taken == ("failed", f"another program listens on {address}")


def test_a_name_that_does_not_resolve_is_not_blamed_on_a_firewall(tmp_path, monkeypatch):
    def unknown(*_):
        raise socket.gaierror(socket.EAI_NONAME, "unknown")

    config = replace(Layout(tmp_path).config("a", "n0"), nodes={"n1": "n1.invalid:7400"})
    monkeypatch.setattr(socket, "getaddrinfo", unknown)
    assert findings(config)["a/n1"] == ("failed", "the name n1.invalid does not resolve (unknown)")


@pytest.mark.parametrize(
    ("user", "owner", "mode", "exposed"),
    [
        (7, 7, 0o600, False),
        (7, 7, 0o640, True),
        (7, 0, 0o440, False),
        (7, 0, 0o444, True),
        (0, 0, 0o440, True),
    ],
)
def test_a_key_may_be_read_through_a_group_only_if_it_must(monkeypatch, user, owner, mode, exposed):
    monkeypatch.setattr(os, "geteuid", lambda: user)
    assert _others_can_read(SimpleNamespace(st_uid=owner, st_mode=mode)) == exposed


def test_a_zone_from_the_command_line_must_be_a_name_and_agree_with_the_file(tmp_path):
    lines = [f'sites.a.nodes.n{i}.address = "127.0.0.1:{7400 + i}"' for i in range(3)]
    (path := tmp_path / "farspan.toml").write_text(
        "\n".join([*lines, 'sites.a.nodes.n0.zone = "x"'])
    )
    assert load_node(path, "a", "n1", "y").zones == {"n0": "x", "n1": "y"}
    assert load_node(path, "a", "n0", "x").zones == {"n0": "x"}
    for zone, cause in ("y", "puts node n0 in zone x"), ("", "is empty"), ("$(ZONE)", "--zone: "):
        with pytest.raises(BadInput, match=cause):
            load_node(path, "a", "n0", zone)
