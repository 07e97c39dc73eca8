"""Reads the files in deploy/ as Kubernetes would."""

import json
import re
import shlex
from pathlib import Path

import yaml

ROOT = Path(__file__).parents[2]
DEPLOY = ROOT / "deploy"
KUBERNETES = DEPLOY / "kubernetes"
CONTAINERFILE = (DEPLOY / "Containerfile").read_text().replace("\\\n", "")
KUSTOMIZATION = yaml.safe_load((KUBERNETES / "kustomization.yaml").read_text())
OBJECTS = {
    (each["kind"], each["metadata"]["name"]): each
    for name in KUSTOMIZATION["resources"]
    for each in yaml.safe_load_all((KUBERNETES / name).read_text())
}
NODES = OBJECTS["StatefulSet", "farspan"]["spec"]
NODE_NAMES = [f"farspan-{number}" for number in range(NODES["replicas"])]
ZONE_LABEL = "topology.kubernetes.io/zone"
ALERTS = [
    rule
    for group in yaml.safe_load((DEPLOY / "prometheus/alerts.yml").read_text())["groups"]
    for rule in group["rules"]
]


def instruction(name):
    """What follows the container file's last instruction of this name."""
    return re.findall(rf"^{name} (.*)", CONTAINERFILE, re.MULTILINE)[-1]


def health_check():
    return json.loads(instruction("HEALTHCHECK").partition("CMD")[2])


def job_of(cron_job):
    return OBJECTS["CronJob", cron_job]["spec"]["jobTemplate"]["spec"]


def container_of(pod):
    [container] = pod["spec"]["containers"]
    return container


def probe_of(pod, kind):
    """The port and the path."""
    container = container_of(pod)
    ports = {port["name"]: port["containerPort"] for port in container["ports"]}
    request = container[f"{kind}Probe"]["httpGet"]
    return ports[request["port"]], request["path"]


def environment_of(pod):
    """The image's variables, and the pod's. A label that the pod lacks gives an empty one."""
    metadata = pod["metadata"]
    fields = {f"metadata.labels['{key}']": value for key, value in metadata["labels"].items()}
    fields["metadata.name"] = metadata.get("name")
    variables = dict(word.split("=", 1) for word in instruction("ENV").split())
    for each in container_of(pod)["env"]:
        field = each.get("valueFrom", {}).get("fieldRef")
        variables[each["name"]] = fields.get(field["fieldPath"], "") if field else each["value"]
    return variables


def command_of(pod):
    container, variables = container_of(pod), environment_of(pod)
    words = container.get("command", json.loads(instruction("ENTRYPOINT"))) + container["args"]
    return [re.sub(r"\$\((\w+)\)", lambda found: variables[found[1]], word) for word in words]


def documented_commands():
    """The words after `farspan` in each line of the guide's examples."""
    guide = (ROOT / "docs/platforms.md").read_text()
    return [shlex.split(line) for line in re.findall(r"^ {4,}farspan (.*)", guide, re.MULTILINE)]
