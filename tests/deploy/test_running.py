"""Real nodes, run by the commands, configuration and probes in deploy/.

Only the addresses, the size of the machines, the policy and the paths are changed. The tests
follow one site through its first nights, in order.
"""

import datetime
import http.client
import json
import os
import re
import runpy
import shutil
import socket
import subprocess
import sys
from contextlib import ExitStack, closing, suppress
from pathlib import Path
from types import SimpleNamespace
from unittest.mock import MagicMock

import pyarrow.parquet as pq
import pytest
from prometheus_client.parser import text_string_to_metric_families

from farspan import Client
from farspan.config import FederationConfig, read_file
from tests.deploy import manifests
from tests.deploy.exports import ITEMS, USERS, write_night
from tests.deploy.manifests import KUSTOMIZATION, NODE_NAMES, NODES
from tests.scenarios.cron import write_date
from tests.support.waiting import until

GENERATED = {
    each["name"]: each
    for each in KUSTOMIZATION["configMapGenerator"] + KUSTOMIZATION["secretGenerator"]
}
ZONES = dict(zip(NODE_NAMES, ["eu-west-1a", "eu-west-1b", "eu-west-1c"], strict=True))
COMMAND = Path(sys.executable).with_name("farspan")
FIRST_NIGHT = "2027-01-01"
PATIENCE_S = 240


class Site:
    """Site eu's pods, each with a folder for its root. Site us runs from the operator's folder."""

    def __init__(self, folder, stack):
        self.folder = folder
        self.processes = {}
        self._stack = stack
        self._ports = {}
        self._write_config()
        for words in manifests.documented_commands():
            self.run(*words)
        self.run("site", "init", "farspan.toml", "us")
        self.issue("us", "admin", "us.toml")
        self.issue("eu", "admin", "admin.toml")
        self.client = Client(folder / "admin.toml")
        write_date(folder, f"{FIRST_NIGHT} 02:00Z tomorrow")

    def _write_config(self):
        path = manifests.KUBERNETES / "farspan.toml"
        text = re.sub(r"(\[sites.\w+\])", r'\1\npolicy = "open"\nthreads = 1', path.read_text())
        config = read_file(path, FederationConfig)
        for node, entry in config.sites["eu"].nodes.items():
            port = self.port(node, int(entry.listen.removeprefix("0.0.0.0:")))
            health_port = self.port(node, config.sites["eu"].health_port)
            text = text.replace(entry.address, f"localhost:{port}")
            listen = f'"127.0.0.1:{port}", health_port = {health_port}'
            text = text.replace(f'"{entry.listen}"', listen, 1)
        for node, entry in config.sites["us"].nodes.items():
            text = text.replace(entry.address, f"localhost:{self.port(node, 7400)}")
        text = text.replace(config.data_dir, f"{self.folder}/volumes")
        (self.folder / "farspan.toml").write_text(text)

    def port(self, node, number):
        """What stands for one of a pod's ports. It stays reserved while the pod is down."""
        if (node, number) not in self._ports:
            sock = self._stack.enter_context(socket.socket())
            sock.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
            sock.bind(("127.0.0.1", 0))
            self._ports[node, number] = sock.getsockname()[1]
        return self._ports[node, number]

    def run(self, *words, profile="admin.toml"):
        variables = os.environ | {"FARSPAN_PROFILE": profile}
        return subprocess.check_output([COMMAND, *words], cwd=self.folder, env=variables, text=True)

    def issue(self, site, role, out):
        self.run("credentials", "issue", "farspan.toml", site, role, "--role", role, "--out", out)

    def spawn(self, command, **options):
        process = self._stack.enter_context(subprocess.Popen(command, **options))
        self._stack.callback(process.kill)
        return process

    def start_pod(self, name, template, **labels):
        pod = template | {"metadata": {"name": name, "labels": labels}}
        root = self.folder / "pods" / name
        self._mount(pod, root)

        def moved(text):
            text = re.sub(r"^(?=/etc/|/var/)", str(root), text)
            return re.sub(r"s3:/|(?<= )(?=/exports/)", str(self.folder), text)

        variables = {key: moved(value) for key, value in manifests.environment_of(pod).items()}
        variables["PATH"] = f"{self.folder}:{COMMAND.parent}:{os.defpath}"
        init, dashes, *command = map(moved, manifests.command_of(pod))
        assert (init, dashes) == ("tini", "--")
        self.processes[name] = self.spawn(command, env=os.environ | variables)
        return self.processes[name]

    def _mount(self, pod, root):
        volumes = {
            each["name"]: each.get("configMap", {}).get("name") or each["secret"]["secretName"]
            for each in pod["spec"]["volumes"]
            if each.keys() & {"configMap", "secret"}
        }
        for mount in manifests.container_of(pod)["volumeMounts"]:
            for entry in (
                GENERATED[volumes[mount["name"]]]["files"] if mount["name"] in volumes else ()
            ):
                key, _, source = entry.rpartition("=")
                target = root / mount["mountPath"].lstrip("/")
                target /= Path(key or Path(source).name).relative_to(mount.get("subPath", ""))
                target.parent.mkdir(parents=True, exist_ok=True)
                shutil.copy(self.folder / source, target)

    def start_node(self, node, zone):
        return self.start_pod(node, NODES["template"], **{manifests.ZONE_LABEL: zone})

    def run_cron_job(self, name):
        return self.start_pod(name, manifests.job_of(name)["template"]).wait(PATIENCE_S)

    def passes(self, node, kind):
        port, path = manifests.probe_of(NODES["template"], kind)
        link = http.client.HTTPConnection("127.0.0.1", self.port(node, port), timeout=PATIENCE_S)
        with closing(link), suppress(OSError):
            link.request("GET", path)
            return link.getresponse().status == 200
        return False

    def is_healthy(self, node):
        command = [w.replace("7401", str(self.port(node, 7401))) for w in manifests.health_check()]
        return subprocess.run([sys.executable, *command[1:]]).returncode == 0

    def wait_ready(self):
        until(lambda: all(self.passes(node, "readiness") for node in NODE_NAMES), PATIENCE_S)

    def export(self, night):
        """At both sites. The other one also loads it."""
        write_night(self.folder / "exports/clicks", night, "eu")
        write_night(self.folder / "us", night, "us")
        self.run("nightly", "clicks", "us", night, profile="us.toml")

    def metrics(self):
        text = bytes(self.client.connection.request("GET", "/metrics").body).decode()
        return {family.name: family.samples for family in text_string_to_metric_families(text)}


@pytest.fixture(scope="module")
def site(tmp_path_factory):
    with ExitStack() as stack:
        site = Site(tmp_path_factory.mktemp("site"), stack)
        for number, (node, zone) in enumerate(ZONES.items()):
            site.start_node(node, zone)
            site.spawn([COMMAND, "node", "run", site.folder / "farspan.toml", "us", f"n{number}"])
        site.wait_ready()
        (site.folder / "items.txt").write_text("\n".join(ITEMS))
        site.run("dataset", "create", "clicks", "--items", "items.txt")
        site.run("model", "create", "tastes", "--dataset", "clicks", "-k", "2")
        until(lambda: "tastes" in site.run("model", "list", profile="us.toml"))
        yield site


def test_nodes_get_their_pods_zones_and_keep_them_through_a_restart(site):
    def zones():
        return {line.split()[0]: line.split()[-1] for line in site.run("node", "list").splitlines()}

    site.run("node", "restart", "farspan-1")
    until(lambda: zones() == {"node": "zone", **ZONES})
    until(lambda: site.metrics()["farspan_survives_zone"][0].value)
    line = Path(f"/proc/{site.processes['farspan-1'].pid}/cmdline").read_text()
    assert "--zone=eu-west-1b" in line


def test_a_pod_ends_on_sigterm_and_does_not_start_without_its_zone(site):
    node = NODE_NAMES[0]
    assert site.passes(node, "startup") and site.passes(node, "liveness") and site.is_healthy(node)
    site.processes[node].terminate()
    assert site.processes[node].wait(PATIENCE_S) == 0 and not site.is_healthy(node)
    assert site.start_node(node, "").wait(PATIENCE_S) == 2
    site.start_node(node, ZONES[node])
    site.wait_ready()
    until(lambda: "live and ready" in site.run("node", "check", "farspan.toml", "eu", node))


def test_the_cron_jobs_make_a_version_and_a_backup_and_then_every_alert_has_its_metrics(site):
    site.export(FIRST_NIGHT)
    assert site.run_cron_job("farspan-nightly") == 0
    assert site.client.model("tastes").manifest.solution.rows == 2 * USERS
    assert "farspan_backup_age_seconds" not in site.metrics()
    assert site.run_cron_job("farspan-backup") == 0
    until(lambda: "farspan_backup_age_seconds" in site.metrics())
    for rule in manifests.ALERTS:
        check_metrics_of(site, rule)


def check_metrics_of(site, rule):
    labels = {"job", "instance", "site"}
    for name in re.findall(r"\b(?:farspan|process)_\w+", rule["expr"]):
        if name == "farspan_exposure_nights_left":  # of which an open site has no samples
            assert name in site.metrics()
            return
        labels.update(until(lambda name=name: site.metrics().get(name))[0].labels)
    assert set(re.findall(r'(?<=\$labels\.)\w+|\w+(?==")', str(rule))) <= labels, rule


class NoRetry(Exception):
    pass


@pytest.fixture
def dag(site, monkeypatch):
    """The example's tasks as plain functions, with no Airflow."""
    sdk = MagicMock(task=lambda function=None, **_: function or (lambda function: function))
    sdk.AirflowFailException = NoRetry
    for name in ("airflow", "airflow.sdk", "airflow.sdk.exceptions"):
        monkeypatch.setitem(sys.modules, name, sdk)
    paths = {"COMMAND": COMMAND, "PROFILES": "{role}.toml", "EXPORTS": "exports/clicks"}
    for name, path in (paths | {"SCORES": "scores", "BACKUPS": "backups/farspan"}).items():
        monkeypatch.setenv(f"FARSPAN_{name}", str(site.folder / path))
    return SimpleNamespace(**runpy.run_path(manifests.DEPLOY / "airflow/farspan_nightly.py"))


def test_airflow_s_tasks_make_the_next_night_and_a_repeat_makes_no_other_version(site, dag):
    for role in ("loader", "submitter", "scorer"):
        site.issue("eu", role, f"{role}.toml")
    site.export("2027-01-02")
    due = datetime.datetime.fromisoformat("2027-01-02T21:00-05:00")
    for run in SimpleNamespace(logical_date=due), SimpleNamespace(logical_date=None, run_after=due):
        dag.load_and_seal(run)
        dag.job(run)
    dag.scores()
    dag.backup()
    jobs = [each["job"] for each in json.loads(site.run("job", "list", "--json"))]
    assert [job for job in jobs if "01-02" in job] == ["tastes-2027-01-02"]
    assert pq.read_table(site.folder / "scores").num_rows == USERS
    gone = pq.read_table(site.folder / "scores")["key"][0].as_py()
    dag.farspan("loader", "rows", "erase", "clicks", gone, "--within-hours=0", "--wait-s=120")
    dag.scores()
    assert gone not in pq.read_table(site.folder / "scores")["key"].to_pylist()
    with pytest.raises(NoRetry, match="lacks the role"):
        dag.farspan("loader", "job", "list")


@pytest.mark.parametrize("code", [1, 2, 3, 4, 75, 77, -9])
def test_airflow_repeats_only_what_may_yet_succeed(dag, monkeypatch, code):
    monkeypatch.setattr(subprocess, "run", lambda line: subprocess.CompletedProcess(line, code))
    with pytest.raises(subprocess.CalledProcessError if code in (75, -9) else NoRetry):
        dag.backup()
