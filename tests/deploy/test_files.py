"""The files in deploy/ agree with each other. Prometheus's own tests run if it is installed."""

import re
import shutil
import subprocess

import pytest
import yaml

from farspan.config import FederationConfig, read_file
from farspan.errors import EXIT_RETRY
from farspan.node.main import STOP_TIMEOUT_S
from tests.deploy import manifests
from tests.deploy.manifests import DEPLOY, KUSTOMIZATION, NODE_NAMES, NODES, OBJECTS

SITE = read_file(manifests.KUBERNETES / "farspan.toml", FederationConfig).sites["eu"]
POD = NODES["template"]


def test_each_pod_is_configured_and_scraped_at_the_name_that_its_service_gives_it():
    service = OBJECTS["Service", NODES["serviceName"]]["spec"]
    assert service["publishNotReadyAddresses"] and NODES["podManagementPolicy"] == "Parallel"
    assert service["selector"] == POD["metadata"]["labels"]
    domain = f"{NODES['serviceName']}.{KUSTOMIZATION['namespace']}.svc.cluster.local"
    addresses = {node: f"{node}.{domain}:{service['ports'][0]['port']}" for node in NODE_NAMES}
    assert {node: entry.address for node, entry in SITE.nodes.items()} == addresses
    [scrape] = yaml.safe_load((DEPLOY / "prometheus/prometheus.yml").read_text())["scrape_configs"]
    assert scrape["static_configs"][0]["targets"] == list(addresses.values())
    for node in NODE_NAMES:
        assert [*OBJECTS["Service", f"{node}-border"]["spec"]["selector"].values()] == [node]


def test_a_node_runs_as_the_image_s_user_and_has_the_time_to_stop():
    user = "{runAsUser}:{runAsGroup}".format(**POD["spec"]["securityContext"])
    assert user == manifests.instruction("USER")
    assert POD["spec"]["terminationGracePeriodSeconds"] > STOP_TIMEOUT_S


def test_the_builder_gets_just_what_the_container_file_copies():
    lines = re.findall(r"^COPY (\w.*) \S+$", manifests.CONTAINERFILE, re.MULTILINE)
    copied = set(" ".join(lines).split())
    assert copied == set(re.findall("!(.*)", (manifests.ROOT / ".dockerignore").read_text()))
    assert all((manifests.ROOT / path).exists() for path in copied)


@pytest.mark.parametrize("name", ["farspan-nightly", "farspan-backup"])
def test_a_cron_job_repeats_only_what_may_yet_succeed_and_never_on_the_next_day(name):
    cron, job = OBJECTS["CronJob", name]["spec"], manifests.job_of(name)
    [fatal] = [r["onExitCodes"] for r in job["podFailurePolicy"]["rules"] if "onExitCodes" in r]
    assert fatal["operator"] == "NotIn"
    assert [code for code in fatal["values"] if code < 128] == [EXIT_RETRY]
    minute, hour = map(int, cron["schedule"].split()[:2])
    latest_start_s = 3600 * hour + 60 * minute + cron["startingDeadlineSeconds"]
    assert latest_start_s + job["activeDeadlineSeconds"] < 86_400


def test_each_alert_is_tested_both_silent_and_firing():
    cases = yaml.safe_load((DEPLOY / "prometheus/alerts.test.yml").read_text())["tests"]
    tested = {(t["alertname"], bool(t["exp_alerts"])) for c in cases for t in c["alert_rule_test"]}
    assert tested == {(r["alert"], fires) for r in manifests.ALERTS for fires in (False, True)}


@pytest.mark.skipif(not shutil.which("promtool"), reason="Prometheus is not installed")
def test_the_alerts_pass_their_unit_tests():
    command = ["promtool", "test", "rules", DEPLOY / "prometheus/alerts.test.yml"]
    assert subprocess.run(command).returncode == 0
