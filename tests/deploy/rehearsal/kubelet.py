"""Stands in for the kubelets. Each pod gets namespaces, a read-only root and a new address."""

import base64
import datetime
import http.client
import itertools
import json
import os
import shlex
import signal
import time
from contextlib import closing, suppress
from pathlib import Path

from tests.deploy import manifests
from tests.deploy.rehearsal.cluster import NETWORK, daemon, get, sh, succeeds

NAME_DELAY_S = 10  # for so long, a new pod's name is unknown, or has its old address
NEXT_TAG = "next"  # an image with other arithmetic


def content_of(kind, name):
    data = get(f"{kind}/{name}")["data"]
    return {k: base64.b64decode(v).decode() if kind == "secret" else v for k, v in data.items()}


class Pod:
    def __init__(self, pod, number, folder, root):
        self.name = pod["metadata"]["name"]
        self.address = f"{NETWORK}.{number}"
        self.named_at_s = time.monotonic() + NAME_DELAY_S
        self.stopping = False
        self._pod, self._folder, self._root, self._net = pod, folder, root, f"pod{number}"
        self._container, self._user = manifests.container_of(pod), pod["spec"]["securityContext"]
        self._reported = None
        net = self._net
        sh(f"ip netns add {net}")
        sh(f"ip link add {net} up master pods type veth peer eth0 netns {net}")
        sh(f"ip -n {net} address add {self.address}/24 dev eth0")
        sh(f"ip -n {net} link set eth0 up && ip -n {net} link set lo up")
        script = " && ".join([*self._mounts(), f"exec {self._inside(manifests.command_of(pod))}"])
        isolated = f"ip netns exec {net} unshare --mount --pid --fork"
        self.process = daemon(self.name, f"{isolated} sh -c {shlex.quote(script)}")

    def _mounts(self):
        root, volumes = self._root, self.fill_volumes()
        binds = [(Path("/dev"), root / "dev", False)]
        binds += [(self._folder / "resolv.conf", root / "etc/resolv.conf", True)]
        for mount in self._container["volumeMounts"]:
            source = volumes[mount["name"]] / mount.get("subPath", "")
            binds.append((source, root / mount["mountPath"][1:], mount.get("readOnly")))
        if self._container["image"].endswith(NEXT_TAG):
            [module] = root.glob("opt/farspan/lib/*/site-packages/farspan/weighting.py")
            (changed := self._folder / f"{self._net}.py").write_text(module.read_text() + "\n")
            binds.append((changed, module, True))
        yield f"mount --bind -o ro {root} {root} && mount -t proc proc {root}/proc"
        for source, target, read_only in binds:
            (target if source.is_dir() else target.parent).mkdir(parents=True, exist_ok=True)
            target.touch()
            yield f"mount --bind -o {'ro' if read_only else 'rw'} {source} {target}"

    def fill_volumes(self):
        """Their folders, by name. Files belong to root, and to the pod's group."""
        folders = {}
        for volume in self._pod["spec"]["volumes"]:
            path = self._folder / "pods" / self._net / volume["name"]
            if claim := volume.get("persistentVolumeClaim"):
                disk = get(f"pvc/{claim['claimName']}")["spec"]["volumeName"]
                path = self._folder / "disks" / disk
            sh(f"install -d -m 2775 -g {self._user['fsGroup']} {path}")
            for kind in volume.keys() & {"secret", "configMap"}:
                source = volume[kind]
                for key, text in content_of(
                    kind, source.get("name") or source["secretName"]
                ).items():
                    (path / "new").write_text(text)
                    (path / "new").chmod(source["defaultMode"])
                    (path / "new").replace(path / key)
            folders[volume["name"]] = path
        return folders

    def _inside(self, command):
        variables = manifests.environment_of(self._pod) | {"AWS_EC2_METADATA_DISABLED": "true"}
        variables["PATH"] = variables["PATH"].replace("$PATH", os.defpath)
        for source in self._container.get("envFrom", ()):
            variables |= content_of("secret", source["secretRef"]["name"])
        user = "--reuid={runAsUser} --regid={runAsGroup} --groups={fsGroup}".format(**self._user)
        words = shlex.join([*map("=".join, variables.items()), *command])
        return f"chroot {self._root} setpriv {user} --bounding-set=-all --nnp env -i {words}"

    def _first_process(self):
        pid = self.process.pid
        return int(Path(f"/proc/{pid}/task/{pid}/children").read_text())

    def execute(self, line):
        return sh(f"nsenter -t {self._first_process()} -m -n -p {self._inside(line.split())}")

    def signal(self, number):
        with suppress(OSError, ValueError):
            os.kill(self._first_process(), number)

    def _is_ready(self):
        if "readinessProbe" not in self._container:
            return True
        port, path = manifests.probe_of(self._pod, "readiness")
        link = http.client.HTTPConnection(self.address, port, timeout=2)
        with closing(link), suppress(OSError):
            link.request("GET", path)
            return link.getresponse().status == 200
        return False

    def report(self):
        code = self.process.poll()
        ready = code is None and self._is_ready()
        if self._reported == (code, ready):
            return
        self._reported = code, ready
        now = f"{datetime.datetime.now(datetime.UTC):%FT%TZ}"
        state = (
            {"running": {}}
            if code is None
            else {"terminated": {"exitCode": code, "finishedAt": now}}
        )
        status = {
            "phase": {None: "Running", 0: "Succeeded"}.get(code, "Failed"),
            "podIP": self.address,
            "conditions": [{"type": "Ready", "status": str(ready), "lastTransitionTime": now}],
            "containerStatuses": [
                {"name": self._container["name"], "ready": ready, "state": state}
            ],
        }
        patch = shlex.quote(json.dumps({"status": status}))
        sh(f"kubectl patch pod {self.name} --subresource=status -p {patch}")
        if code is not None:
            sh(f"ip link delete {self._net} && ip netns delete {self._net}")

    @property
    def exit_code(self):
        return self._reported[0]


class Kubelet:
    def __init__(self, folder, root, name_server):
        self._folder, self._root, self._name_server = folder, root, name_server
        self._numbers = itertools.count(10)
        self.pods = {}  # by uid, oldest first

    def pod(self, name):
        return [pod for pod in list(self.pods.values()) if pod.name == name][-1]

    def run(self):
        while True:
            for found in get("pods")["items"]:
                if found["spec"].get("nodeName"):
                    self._tend(found)
            time.sleep(0.3)

    def _tend(self, found):
        if (uid := found["metadata"]["uid"]) not in self.pods:
            self.pods[uid] = Pod(found, next(self._numbers), self._folder, self._root)
        pod = self.pods[uid]
        pod.report()
        if (service := found["spec"].get("subdomain")) and time.monotonic() > pod.named_at_s:
            name = f"{pod.name}.{service}.{found['metadata']['namespace']}.svc.cluster.local"
            (self._folder / "hosts" / pod.name).write_text(f"{pod.address} {name}\n")
            self._name_server.send_signal(signal.SIGHUP)
            pod.named_at_s = float("inf")
        if "deletionTimestamp" in found["metadata"]:
            if pod.exit_code is not None:
                succeeds(f"kubectl delete pod {pod.name} --force --wait=false")
            elif not pod.stopping:
                pod.stopping = True
                pod.signal(signal.SIGTERM)
