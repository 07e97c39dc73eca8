"""Times jobs whose sites talk over the kernel's own TCP, and checks them against exact PCA.

    python benchmarks/real_tcp.py [--loss 0.001] [--repeats 3] [--policy private --nights 3] [SHAPE]

It needs root on Linux: `namespaces.py` has the network. SHAPE is as in `deployed.py`, and by
default three sites have 300,000 x 200,000 of equal popularity, at k = 200. Each repeat is a cold
job on the same nodes. Each night replaces 2% of the rows, and starts from the last version.
"""

import argparse
import hashlib
import json
import tempfile
import time
from pathlib import Path

import deployed
import msgspec
import numpy as np
import scipy.sparse as sp
from critical_path import show
from fit import exact_answer
from namespaces import SLOT_S, Network, add_link_options

from farspan import Client
from farspan.config import FederationConfig, machine_memory_bytes
from farspan.jobs.api import JobRequest
from farspan.report.accuracy import check
from farspan.sim.processes import Nodes, Start, fair_threads
from farspan.sim.wan import Wan
from farspan.specs import SolverSettings
from farspan.transport.authority import Authority

NODES = 3
PAUSE_S = 2.0  # before a job, in which the last one is cleared away
BARS, SLOTS_A_BAR = " .:-=+*#", 2


def start_sites(network, folder, options):
    """Each site's client, which must be used inside that site."""
    count = NODES * len(network.sites)
    sites = {
        site: {
            "nodes": {f"n{i}": {"address": f"{host}:{7400 + i}"} for i in range(NODES)},
            "policy": options.policy,
            "rehearsal_seed": place,
            "exposure_limit": 1e3,
            "threads": options.threads or fair_threads(count),
            "memory_bytes": min(2**32, machine_memory_bytes() // 2 // count),
        }
        for place, (site, host) in enumerate(network.hosts.items())
    }
    (file := folder / "federation.json").write_text(json.dumps({"sites": sites}))
    config, clients = msgspec.convert({"sites": sites}, FederationConfig), {}
    for site in sites:
        (authority := Authority(config, folder, site)).set_up()
        authority.issue_profile(folder / f"{site}.toml", "admin", ["admin"])
    for site in sites:
        with network.inside(site):
            network.callback((nursery := Nodes()).close)
            for node in sites[site]["nodes"]:
                log = str(folder / f"{site}-{node}.log")
                nursery.do(Start(f"{site}/{node}", [str(file), site, node], log, {}))
            clients[site] = network.enter_context(Client(folder / f"{site}.toml"))
    return clients


def judge(model, recipe, options):
    runs = (deployed.runs_of_rows(recipe, site, options.night) for site in range(recipe.sites))
    rows = [sp.vstack([deployed.generated(recipe, run) for run in own]) for own in runs]
    folder = options.cache / hashlib.sha256(repr((recipe, options.night)).encode()).hexdigest()[:16]
    folder.mkdir(parents=True, exist_ok=True)
    row_bound = model.manifest.solution.row_bound
    truth = exact_answer([folder / "rows"], rows, options.k, row_bound=row_bound)
    blocks = [block for _, block in model.blocks()]
    w, mean = np.vstack([b.components for b in blocks]).T, np.hstack([b.mean for b in blocks])
    cost = model.manifest.solution.quality.privacy_cost or 0
    return check(
        rows, w, model.explained_variance_, mean, truth, privacy_cost=cost, row_bound=row_bound
    )


def show_use(use):
    """One character for each tenth of a second."""
    for (source, target), full in use.items():
        means = np.add.reduceat(full, np.arange(0, len(full), SLOTS_A_BAR)) / SLOTS_A_BAR
        bars = "".join(BARS[min(int(mean * len(BARS) + 0.4), len(BARS) - 1)] for mean in means)
        print(f"{source[:3]}>{target[:3]} {full.sum() * SLOT_S:4.1f} s |{bars}|")


def time_job(network, clients, recipe, options, verdicts):
    """`verdicts` has those of the results that were checked already."""
    home, settings = network.sites[0], SolverSettings(max_privacy_cost=options.max_privacy_cost)
    parent = "latest" if options.night else "none"
    with network.inside(home):
        jobs, started_s = clients[home].jobs, time.monotonic()
        job = jobs.submit(JobRequest(model=options.name, settings=settings, parent=parent)).job
        status = jobs.wait(job)
        use = network.use(started_s, started_s + status.seconds)
        model = clients[home].model(options.name, status.version, cache_bytes=0)
        digest = hashlib.sha256("".join(model.manifest.digests).encode()).hexdigest()[:8]
        if digest not in verdicts and not options.no_check:
            verdicts[digest] = judge(model, recipe, options)
    for site in network.sites * options.timeline:
        with network.inside(site):
            timeline = clients[site].versions.open(options.name, status.version).manifest.timeline
        show(site, msgspec.to_builtins(timeline[site]), status.seconds, status.seconds / 200)
    if options.timeline:
        show_use(use)
    print(
        f"{'night' if options.night else 'cold'}: {status.seconds:.2f} s, "
        f"{model.manifest.solution.rounds} rounds, {status.wan_bytes / 1e6:.1f} MB, busiest link "
        f"{max(full.sum() for full in use.values()) * SLOT_S:.1f} s, coordinator "
        f"{model.manifest.coordinator}, digest {digest}; {verdicts.get(digest, 'NOT CHECKED')}",
        flush=True,
    )


def main():
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    deployed.add_job_options(parser)
    add_link_options(parser)
    parser.set_defaults(rows=3e5, columns=2e5, popularity="equal", sites=3, part=0, parts=1)
    parser.add_argument("--policy", choices=["open", "private"], default="open")
    parser.add_argument("--threads", type=int, help="of each node")
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--nights", type=int, default=0)
    parser.add_argument("--cache", type=Path, default=Path.home() / ".cache/farspan-benchmarks")
    parser.add_argument("--no-check", action="store_true", help="where a digest was checked before")
    parser.add_argument("--timeline", action="store_true", help="critical paths and links' use")
    options = parser.parse_args()
    recipe, verdicts = deployed.recipe_of(options), {}
    with Network(options.sites, options, Wan()) as network:
        print(f"the hosts' default is {network.default_control()}; loss {options.loss:.2%}")
        folder = Path(network.enter_context(tempfile.TemporaryDirectory()))
        clients = start_sites(network, folder, options)
        with network.inside(network.sites[0]):
            deployed.declare(clients[network.sites[0]], recipe, options)
        for night in range(options.nights + 1):
            for place, site in enumerate(network.sites):
                options.night, options.site = night, place
                with network.inside(site):
                    deployed.load(clients[site], recipe, options)
            for _ in range(1 if options.night else options.repeats):
                time.sleep(PAUSE_S)
                time_job(network, clients, recipe, options, verdicts)
    if not all(verdict.passes for verdict in verdicts.values()):
        raise SystemExit("a result missed the accuracy contract")


if __name__ == "__main__":
    main()
