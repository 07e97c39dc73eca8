"""The steps of docs/deployment.md and docs/security.md, on real processes with no simulator."""

import json
import shutil
import signal
import socket
import subprocess
import sys
import time
from functools import partial

import numpy as np
import pytest
from cryptography.hazmat.primitives.serialization import pkcs12
from prometheus_client.parser import text_string_to_metric_families

from farspan import cli
from farspan.client.connection import Connection, url
from farspan.client.rows import RowsClient
from farspan.errors import EXIT_RETRY, BadInput, Forbidden, NotFound, Refused, Unavailable
from farspan.rows.batch import Batch

PATIENCE_S = 240


class Deployment:
    """Site eu, set up by the commands. Site us has keys of its own, and is not running."""

    def __init__(self, folder, capsys):
        self.folder = folder
        self.config = folder / "eu" / "farspan.toml"
        self.admin = folder / "admin.toml"
        self.processes = {}
        self._capsys = capsys
        self._sockets = {}
        for site in ("eu", "us"):
            (folder / site).mkdir()
            for index in range(3):
                self.list_node(site, f"n{index}")
        shutil.copy(self.config, folder / "us")
        for site in ("eu", "us"):
            self.json("site", "init", folder / site / "farspan.toml", site)
        self.issue("ada", "admin", self.admin)

    def list_node(self, site, node):
        sock = self._sockets[site, node] = socket.socket()
        sock.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        sock.bind(("127.0.0.1", 0))
        address = f"127.0.0.1:{sock.getsockname()[1]}"
        with self.config.open("a") as file:
            file.write(f'sites.{site}.nodes.{node} = {{ address = "{address}", threads = 1 }}\n')
        return address

    def exchange_certificates(self):
        shutil.copy(self.folder / "us/trust/us.pem", self.folder / "eu/trust")

    def run(self, *arguments) -> tuple[int, str]:
        self._capsys.readouterr()
        with pytest.raises(SystemExit) as ended:
            cli.main([str(argument) for argument in arguments])
        return ended.value.code, self._capsys.readouterr().out

    def json(self, *arguments, code=0):
        ended, output = self.run(*arguments, "--json")
        assert ended == code, output
        return json.loads(output)

    def operate(self, *arguments, code=0):
        return self.json(*arguments, "--profile", self.admin, code=code)

    def issue(self, name, role, out):
        arguments = ("credentials", "issue", self.config, "eu", name, "--role", role, "--out", out)
        return self.json(*arguments)[0]

    def check(self, node, code=0):
        checks = self.json("node", "check", self.config, "eu", node, code=code)
        return {check["subject"]: check["verdict"] for check in checks}

    def start(self, node):
        command = [sys.executable, "-m", "farspan.cli", "node", "run", self.config, "eu", node]
        with (self.folder / f"{node}.log").open("a") as log:
            return subprocess.Popen(command, stderr=log)

    def wait_until(self, condition):
        deadline = time.monotonic() + PATIENCE_S
        while not condition():
            assert time.monotonic() < deadline
            time.sleep(0.2)

    def start_all(self):
        self.exchange_certificates()
        self.processes = {node: self.start(node) for node in ("n0", "n1", "n2")}
        self.wait_until(lambda: self.run("node", "health", "--profile", self.admin)[0] == 0)

    def close(self):
        for process in self.processes.values():
            process.kill()
            process.wait()
        for sock in self._sockets.values():
            sock.close()


@pytest.fixture
def site(tmp_path, capsys):
    deployment = Deployment(tmp_path, capsys)
    yield deployment
    deployment.close()


def test_preflight_names_what_is_missing(site):
    assert site.check("n0", code=1)["keys"] == "failed"
    site.exchange_certificates()
    verdicts = site.check("n0")
    assert (verdicts["keys"], verdicts["port"], verdicts["us/n2"]) == ("ok", "ok", "warning")
    site.operate("node", "health", code=EXIT_RETRY)
    site.operate("node", "recover", code=BadInput.exit_code)
    label = {"version": 1, "site": "eu", "node": "n1"}
    (site.folder / "eu/data/eu/n0/node.json").write_text(json.dumps(label))
    assert site.check("n0", code=1)["disk"] == "failed"
    assert site.start("n0").wait(PATIENCE_S) == BadInput.exit_code
    assert "holds the data of node n1" in (site.folder / "n0.log").read_text()


def test_a_unit_keeps_odd_paths_as_text(site):
    folder = (site.folder / "eu").rename(site.folder / 'a "b" 100%h $HOME')
    _, unit = site.run("node", "unit", folder / "farspan.toml", "eu", "n0")
    assert r'/a \"b\" 100%%h $$HOME/farspan.toml" eu n0' in unit
    assert r'/a \"b\" 100%%h $HOME/data/eu/n0"' in unit


@pytest.mark.parametrize("dead", [False, True])
def test_a_node_is_replaced_and_the_site_restarted_without_losing_a_row(site, dead):
    site.start_all()
    assert site.check("n0")["eu/n1"] == "ok"
    assert site.start("n0").wait(PATIENCE_S) == EXIT_RETRY  # its folder is taken
    connection = Connection(site.admin)
    rows = RowsClient(connection)
    rows.create_dataset("clicks", columns=8)
    for index in range(6):
        rows.put("clicks", f"b{index}", Batch([f"u{index}"], np.arange(2), [index], [1.0]))
    site.operate("node", "remove", "n0", code=Refused.exit_code)
    site.operate("node", "drain", "n9", code=NotFound.exit_code)
    if dead:
        site.processes["n0"].kill()

    address = site.list_node("eu", "n3")
    site.json("site", "init", site.config, "eu")
    site.operate("node", "add", "n3", address)
    site.processes["n3"] = site.start("n3")
    drained = site.operate("node", "drain", "n0")[0]
    assert (drained["draining"], drained["needed_for"]) == (True, 0)
    members = site.operate("node", "remove", "n0")
    assert [member["node"] for member in members] == ["n1", "n2", "n3"]
    site.processes["n0"].terminate()
    assert site.processes["n0"].wait(PATIENCE_S) == (-signal.SIGKILL if dead else 0)

    site.issue("ada", "admin", site.admin)
    assert sorted(site.operate("site", "restart")) == ["n1", "n2", "n3"]
    holdings = rows.holdings("clicks")
    assert (holdings.short_of_copies, holdings.unreadable) == (0, 0)
    assert all(rows.receipt("clicks", f"b{index}") for index in range(6))

    text = connection.request("GET", "/metrics").body.decode()
    families = text_string_to_metric_families(text)
    samples = {(s.name, *s.labels.values()): s.value for f in families for s in f.samples}
    assert samples["farspan_ready",] == 1
    assert samples["farspan_nodes", "up"] == 3
    assert samples["farspan_dataset_batches", "clicks"] == 6
    with pytest.raises(NotFound):
        connection.request("POST", url("faults"))
    connection.close()
    lines = [json.loads(line) for line in (site.folder / "n3.log").read_text().splitlines()]
    assert lines[0]["message"].startswith("loading kernels")
    assert [line["message"] for line in lines].count("serving") == 2
    assert [line for line in lines if line["level"] == "error"] == []


def test_a_node_whose_certificate_is_revoked_is_told_the_remedy(site):
    site.start_all()
    issued = site.json("credentials", "list", site.config, "eu")
    serial = next(each["serial"] for each in issued if each["name"] == "n1")
    site.operate("credentials", "revoke", serial)
    health = partial(site.run, "node", "health", "--profile", site.admin)
    site.wait_until(lambda: "`farspan node check` for n1" in " ".join(health()[1].split()))
    code, said = site.run("node", "check", site.config, "eu", "n1", "--json")
    assert code and "certificate is revoked" in said and "credentials renew" in said
    assert "another program" not in said
    site.json("credentials", "renew", site.config, "eu", "n1")
    site.wait_until(lambda: health()[0] == 0)


def test_credentials_are_revoked_and_rotated_on_a_running_site(site):
    def accepted(connection):
        """By how many nodes."""
        count = 0
        for address in connection.addresses:
            try:
                count += bool(connection.request("GET", url("whoami"), address=address, retry_s=0))
            except (Forbidden, Unavailable):
                continue
        return count

    site.start_all()
    profile = site.folder / "bob.toml"
    serial = site.issue("bob", "reader", profile)["serial"]
    assert serial in [
        each["serial"] for each in site.json("credentials", "list", site.config, "eu")
    ]
    site.json("credentials", "revoked", "--profile", profile, code=Forbidden.exit_code)
    site.run("credentials", "browser", profile, "--out", site.folder / "p12", "--password", "pw")
    bundle = pkcs12.load_pkcs12((site.folder / "p12").read_bytes(), b"pw")
    assert bundle.cert.certificate.serial_number == int(serial, 16)
    with Connection(profile) as bob:
        assert accepted(bob) == 3
        site.operate("credentials", "revoke", serial[:8], code=2)
        site.operate("credentials", "revoke", serial.upper(), "--reason", "left")
        site.wait_until(lambda: accepted(bob) == 0)
    assert site.operate("credentials", "revoked")[0]["by"] == "ada"

    (kept := site.folder / "old.toml").write_bytes(site.admin.read_bytes())
    with Connection(kept) as old, Connection(site.admin) as running:
        site.run("credentials", "rotate-authority", site.config, "eu")
        site.issue("ada", "admin", site.admin)
        renewed = {each["serial"] for each in site.json("credentials", "renew", site.config, "eu")}
        assert accepted(old) == 3
        site.run("credentials", "retire-authority", site.config, "eu")
        site.wait_until(lambda: accepted(old) == 0)
        site.wait_until(lambda: accepted(running) == 3)
    site.wait_until(lambda: site.run("node", "health", "--profile", site.admin)[0] == 0)
    answers = site.operate("node", "health").values()
    assert {health["certificate_serial"] for health in answers} == renewed
    with Connection(site.admin) as new:
        RowsClient(new).create_dataset("after", columns=8)
