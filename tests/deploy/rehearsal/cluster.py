"""Kubernetes's own control plane, with a name server and an object store, in a private network."""

import json
import os
import subprocess
import sys

from tests.deploy.manifests import ZONE_LABEL
from tests.support.waiting import until

NETWORK = "10.77.0"
HOST = f"{NETWORK}.1"
ZONES = ["eu-west-1a", "eu-west-1b", "eu-west-1c"]
STORE = {
    "AWS_ENDPOINT_URL": f"http://{HOST}:8333",
    "AWS_REGION": "us-east-1",
    "AWS_ACCESS_KEY_ID": "rehearsal",
    "AWS_SECRET_ACCESS_KEY": "not-a-real-secret",
}


def sh(line, **options):
    return subprocess.check_output(line, shell=True, text=True, **options)


def succeeds(line):
    return subprocess.run(line, shell=True, capture_output=True).returncode == 0


def daemon(name, line):
    with open(f"logs/{name}.log", "a") as log:
        return subprocess.Popen(f"exec {line}", shell=True, stdout=log, stderr=log)


def get(what):
    return json.loads(sh(f"kubectl get {what} -o json"))


def create(kind, name, metadata=(), **fields):
    body = {"apiVersion": "v1", "kind": kind, "metadata": dict(metadata, name=name)} | fields
    sh("kubectl create -f -", input=json.dumps(body))


def start_network(folder):
    """It has no route out. Returns the name server, which serves the files in hosts/."""
    if sh("ip link show up") or os.readlink("/proc/self") != "1":
        sys.exit("this needs its own namespaces for the network, processes and mounts")
    sh("mount -t tmpfs run /run && ip link set lo up && ip link add pods up type bridge")
    for number in range(1, 5):
        sh(f"ip address add {NETWORK}.{number}/24 dev pods")
    sh("ip link set pods address 02:00:00:00:00:01")  # or it would change as pods come and go
    (folder / "hosts/us").write_text(
        "".join(f"{NETWORK}.{n + 2} us{n}.example.com\n" for n in range(3))
    )
    (folder / "resolv.conf").write_text(f"nameserver {HOST}\n")
    sh("mount --bind resolv.conf /etc/resolv.conf")
    return daemon(
        "dns",
        f"dnsmasq -d --no-resolv --no-hosts --addn-hosts={folder}/hosts --local=/cluster.local/ "
        "--server=/example.com/127.0.0.1#5353 --filter-AAAA",
    )


def start_store(folder):
    keys = {"accessKey": STORE["AWS_ACCESS_KEY_ID"], "secretKey": STORE["AWS_SECRET_ACCESS_KEY"]}
    identity = {"name": "rehearsal", "credentials": [keys], "actions": ["Admin"]}
    (folder / "s3.json").write_text(json.dumps({"identities": [identity]}))
    options = "-master.telemetry=false -master.volumeSizeLimitMB=64"
    daemon("s3", f"weed server -s3 -ip={HOST} -dir=s3 -s3.config=s3.json {options}")


def start_control_plane(folder):
    (folder / "tokens.csv").write_text("rehearsal,admin,admin,system:masters\n")
    sh("openssl genrsa -out accounts.key 2048")
    daemon("etcd", "etcd --data-dir etcd")
    daemon(
        "apiserver",
        f"kube-apiserver --bind-address=127.0.0.1 --advertise-address={HOST} --cert-dir=api "
        "--etcd-servers=http://127.0.0.1:2379 --token-auth-file=tokens.csv "
        "--service-account-key-file=accounts.key --service-account-signing-key-file=accounts.key "
        "--service-account-issuer=rehearsal --feature-gates=PodTopologyLabelsAdmission=true "
        "--disable-admission-plugins=TaintNodesByCondition",
    )
    until((folder / "api/apiserver.key").exists)
    for setting in (
        "set-cluster own --server=https://127.0.0.1:6443 --certificate-authority=api/apiserver.crt",
        "set-credentials own --token=rehearsal",
        "set-context own --cluster=own --user=own --namespace=farspan",
        "use-context own",
    ):
        sh(f"kubectl config {setting}")
    until(lambda: succeeds("kubectl get --raw /readyz"))
    options = "--kubeconfig=kubeconfig --leader-elect=false --secure-port=0"
    daemon("scheduler", f"kube-scheduler {options}")
    daemon("controllers", f"kube-controller-manager {options} '--controllers=*,-nodelifecycle'")


def add_machines(folder):
    """Two in each zone, and disks that stay in their zone."""
    create(
        "StorageClass",
        "disks",
        {"annotations": {"storageclass.kubernetes.io/is-default-class": "true"}},
        apiVersion="storage.k8s.io/v1",
        provisioner="kubernetes.io/no-provisioner",
        volumeBindingMode="WaitForFirstConsumer",
    )
    size = {"cpu": "16", "memory": "64Gi", "pods": "10"}
    for zone in ZONES:
        for name in (f"{zone}-0", f"{zone}-1"):
            labels = {ZONE_LABEL: zone, "kubernetes.io/hostname": name}
            status = {"capacity": size, "conditions": [{"type": "Ready", "status": "True"}]}
            create("Node", name, {"labels": labels}, status=status)
        term = {"matchExpressions": [{"key": ZONE_LABEL, "operator": "In", "values": [zone]}]}
        for n, gib in enumerate([1, 200] * 3):
            affinity = {"required": {"nodeSelectorTerms": [term]}}
            add_disk(folder, f"{zone}-{n}", gib, storageClassName="disks", nodeAffinity=affinity)


def add_disk(folder, name, gib, **spec):
    path = folder / "disks" / name
    (path / "lost+found").mkdir(0o700, parents=True)
    spec |= {"accessModes": ["ReadWriteOnce"], "hostPath": {"path": str(path)}}
    create("PersistentVolume", name, spec=spec | {"capacity": {"storage": f"{gib}Gi"}})
