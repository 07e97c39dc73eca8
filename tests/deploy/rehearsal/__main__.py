"""Takes the manifests through a site's life, under Kubernetes's own control plane. It needs root.

    unshare --net --pid --fork --mount-proc --kill-child \\
        python -m tests.deploy.rehearsal ROOT FOLDER

ROOT is a root file system with tini, and with farspan in /opt/farspan. FOLDER is new, and gets the
logs. The path must have etcd, kube-apiserver, kube-controller-manager, kube-scheduler, kubectl,
dnsmasq, prometheus and weed.
"""

import datetime
import itertools
import json
import os
import shutil
import signal
import socket
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path
from urllib.request import urlopen

import numpy as np

from farspan import Client
from farspan.rows.batch import Batch
from tests.deploy import manifests
from tests.deploy.exports import ITEMS, write_night
from tests.deploy.manifests import NODE_NAMES
from tests.deploy.rehearsal import cluster
from tests.deploy.rehearsal.cluster import daemon, get, sh, succeeds
from tests.deploy.rehearsal.kubelet import NEXT_TAG, Kubelet
from tests.support.waiting import until

NODE_PODS = "pods -l app.kubernetes.io/component=node"
PATIENCE_S = 240


def wait(condition):
    """At a pace that leaves kubectl little of a core."""
    return until(lambda: condition() or time.sleep(0.5), PATIENCE_S)


def wait_rolled_out():
    sh(f"kubectl rollout status statefulset/farspan --timeout={PATIENCE_S}s")


def farspan(line):
    return json.loads(sh(f"farspan {line} --json"))


def prometheus(path):
    with urlopen(f"http://127.0.0.1:9090/api/v1/{path}") as answer:
        return json.load(answer)["data"]


def alerts():
    """Those that are pending count too."""
    return {alert["labels"]["alertname"] for alert in prometheus("alerts")["alerts"]}


class Rehearsal:
    def __init__(self, root, folder):
        self.folder = folder
        self.name_server = cluster.start_network(folder)
        cluster.start_store(folder)
        cluster.start_control_plane(folder)
        cluster.add_machines(folder)
        self.kubelet = Kubelet(folder, root, self.name_server)
        threading.Thread(target=self.kubelet.run, daemon=True).start()
        self.batches = itertools.count()

    def set_up(self):
        sh(r"""sed -i 's/^\[sites.*/&\npolicy = "open"\nthreads = 1/' farspan.toml""")
        for words in manifests.documented_commands():
            farspan(" ".join(words))
        farspan("site init farspan.toml us")
        for site in ("eu", "us"):
            farspan(f"credentials issue farspan.toml {site} admin --role admin --out {site}.toml")
        Path("backup.env").write_text("".join(f"{k}={v}\n" for k, v in cluster.STORE.items()))
        sh("grep -v ^data_dir farspan.toml > at-us.toml")
        for node in ("n0", "n1", "n2"):
            daemon(node, f"farspan node run at-us.toml us {node}")
        sh("kubectl apply -k . --validate=strict --warnings-as-errors")
        self.wait_ready()
        wait(lambda: {node["zone"] for node in farspan("node list")} == set(cluster.ZONES))
        check = "farspan node check /etc/farspan/farspan.toml eu farspan-0"
        print(sh("farspan node list"), self.kubelet.pod("farspan-0").execute(check), sep="")
        Path("items.txt").write_text("\n".join(ITEMS))
        farspan("dataset create clicks --items items.txt")
        farspan("dataset create steady --columns 8")
        farspan("model create tastes --dataset clicks -k 2")
        daemon(
            "prometheus",
            "prometheus --config.file=prometheus.yml --storage.tsdb.path=series "
            "--web.listen-address=127.0.0.1:9090",
        )

    def wait_ready(self):
        wait(lambda: succeeds("farspan node health"))
        replicas = get("statefulset/farspan")["spec"]["replicas"]
        wait(lambda: get("statefulset/farspan")["status"].get("readyReplicas") == replicas)

    @contextmanager
    def loading(self):
        """No batch may fail meanwhile, or be lost."""
        rows, done, times_s = Client().rows, threading.Event(), {}

        def load():
            while not done.wait(0.2):
                name, started_s = f"b{next(self.batches)}", time.monotonic()
                rows.put("steady", name, Batch([name], np.arange(2), [0], [1.0]))
                times_s[name] = time.monotonic() - started_s

        with ThreadPoolExecutor() as threads:
            loader = threads.submit(load)
            try:
                yield
                self.wait_ready()
            finally:
                done.set()
            loader.result()
        assert all(rows.receipt("steady", name) for name in times_s)
        assert not rows.holdings("steady").unreadable and not farspan("site losses")
        print(f"{len(times_s)} batches were saved, the slowest in {max(times_s.values()):.1f} s")

    def run_job(self, cron_job, name):
        """The exit codes of its pods."""
        sh(f"kubectl create job {name} --from=cronjob/farspan-{cron_job}")

        def ended():
            conditions = get(f"job/{name}")["status"].get("conditions", ())
            return any(each["type"] in ("Complete", "Failed") for each in conditions)

        wait(ended)
        return [pod.exit_code for pod in self.kubelet.pods.values() if pod.name.startswith(name)]

    def night(self):
        cluster.add_disk(self.folder, "exports", 5)
        spec = {"accessModes": ["ReadWriteOnce"], "resources": {"requests": {"storage": "5Gi"}}}
        cluster.create("PersistentVolumeClaim", "exports", spec=spec | {"storageClassName": ""})
        assert self.run_job("nightly", "without-exports") == [2]
        night = f"{datetime.datetime.now(datetime.UTC) - datetime.timedelta(1):%F}"
        write_night(self.folder / "disks/exports/clicks", night, "eu")
        write_night(self.folder / "us", night, "us")
        farspan(f"nightly clicks us {night} --profile us.toml")
        assert self.run_job("nightly", "night") == [0]

    def backup(self):
        wait(lambda: alerts() == {"FarspanBackupMissing"})
        sh(f"weed shell -master={cluster.HOST}:9333", input="s3.bucket.create -name backups\n")
        assert self.run_job("backup", "backup") == [0]
        wait(lambda: not alerts())
        assert [each["health"] for each in prometheus("targets")["activeTargets"]] == ["up"] * 3

    def evictions(self):
        def evict(pod):
            body = {"apiVersion": "policy/v1", "kind": "Eviction", "metadata": {"name": pod}}
            path = f"/api/v1/namespaces/farspan/pods/{pod}/eviction"
            return succeeds(f"echo '{json.dumps(body)}' | kubectl create --raw {path} -f -")

        with self.loading():
            assert evict("farspan-0") and not evict("farspan-1")
            assert self.kubelet.pod("farspan-0").process.wait() == 0

    def rolling_restart(self):
        with self.loading():
            sh("kubectl rollout restart statefulset/farspan")
            wait_rolled_out()

    def upgrade_to_other_arithmetic(self):
        with self.loading():
            sh(f"kubectl set image statefulset/farspan node=farspan:{NEXT_TAG}")
            wait(lambda: "arithmetic" in sh("farspan node health || true"))
            sh(f"kubectl delete {NODE_PODS}")
        images = {manifests.container_of(pod)["image"] for pod in get(NODE_PODS)["items"]}
        assert images == {f"farspan:{NEXT_TAG}"}

    def lost_disks_of_the_leader(self):
        [leader] = [node for node in farspan("node list") if node["leader"]]
        with self.loading():
            pod = self.kubelet.pod(leader["node"])
            pod.signal(signal.SIGKILL)
            pod.process.wait()
            sh(f"kubectl delete pvc data-{pod.name} cache-{pod.name} --wait=false")
            sh(f"kubectl delete pod {pod.name}")

    def restart_while_other_sites_names_hang(self):
        with socket.socket(type=socket.SOCK_DGRAM) as silent, self.loading():
            silent.bind(("127.0.0.1", 5353))
            os.rename("hosts/us", "us.hosts")
            self.name_server.send_signal(signal.SIGHUP)
            sh("kubectl rollout restart statefulset/farspan")
            wait_rolled_out()
        os.rename("us.hosts", "hosts/us")
        self.name_server.send_signal(signal.SIGHUP)

    def renewed_keys(self):
        serials = {each["serial"] for each in farspan("credentials renew farspan.toml eu")}
        sh("kubectl apply -k .")
        for node in NODE_NAMES:
            self.kubelet.pod(node).fill_volumes()
        wait(lambda: {h["certificate_serial"] for h in farspan("node health").values()} == serials)

    def outage(self):
        sh("kubectl scale statefulset/farspan --replicas=1")
        wait(lambda: alerts() >= {"FarspanSiteDown", "FarspanNodeDown", "FarspanNodeNotReady"})
        print(*sorted(alerts()))
        sh("kubectl scale statefulset/farspan --replicas=3")
        self.wait_ready()
        wait(lambda: alerts() <= {"FarspanNodeRestarting"})  # if a pod was replaced four times
        assert farspan("job submit tastes --wait")["version"] == 2

    def fourth_node(self):
        sh("sed -i '/^nodes.farspan-2/{p;s/farspan-2/farspan-3/g}' farspan.toml")
        sh("sed -i 's#farspan-2.pem#&, keys/eu/farspan-3.pem#' kustomization.yaml")
        sh(f"sed -i s/your-tag/{NEXT_TAG}/ kustomization.yaml")
        sh("sed -i 's/replicas: 3/replicas: 4/' nodes.yaml")
        farspan("site init farspan.toml eu")
        with self.loading():
            farspan("node add farspan-3 farspan-3.farspan.farspan.svc.cluster.local:7400")
            sh("kubectl apply -k .")
            wait_rolled_out()
        nodes = farspan("node list")
        assert len(nodes) == 4 and all(node["live"] and node["zone"] for node in nodes)


def main(root, folder):
    for name in ("kubernetes", "prometheus"):
        shutil.copytree(manifests.DEPLOY / name, folder, dirs_exist_ok=name == "prometheus")
    os.chdir(folder)
    os.environ["PATH"] = f"{Path(sys.executable).parent}:{os.environ['PATH']}"
    os.environ |= {"KUBECONFIG": f"{folder}/kubeconfig", "FARSPAN_PROFILE": f"{folder}/eu.toml"}
    os.environ["HOME"] = str(folder)
    sh("mkdir logs hosts s3")
    rehearsal = Rehearsal(root, folder)
    for step in (
        rehearsal.set_up,
        rehearsal.night,
        rehearsal.backup,
        rehearsal.renewed_keys,
        rehearsal.evictions,
        rehearsal.rolling_restart,
        rehearsal.restart_while_other_sites_names_hang,
        rehearsal.lost_disks_of_the_leader,
        rehearsal.outage,
        rehearsal.upgrade_to_other_arithmetic,  # of this site only, so no job can follow
        rehearsal.fourth_node,
    ):
        started_s = time.monotonic()
        step()
        print(f"{step.__name__} passed in {time.monotonic() - started_s:.0f} s", flush=True)


if __name__ == "__main__":
    main(*(Path(argument).absolute() for argument in sys.argv[1:]))
