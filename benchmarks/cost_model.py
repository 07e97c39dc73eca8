"""Fits the weights of the model behind `farspan job plan`, and projects the full target from it.

    python benchmarks/cost_model.py                      # the fit, and each run's held-out error
    python benchmarks/cost_model.py --measure --write    # on an idle machine, after a speed-up

The runs are the lines of runs.jsonl. --measure replaces the simulated ones with jobs timed now. Add
a deployed one by hand, from what deployed.py prints. --write puts the weights into the package.
"""

import farspan.node.pinning  # noqa: F401  # isort: skip

import argparse
import tempfile
from pathlib import Path

import msgspec
import numpy as np
from jobs import load
from msgspec.structs import replace
from scipy.optimize import least_squares

from farspan.config import usable_cores
from farspan.inputs.generate import Recipe
from farspan.jobs import weights as weights_module
from farspan.jobs.api import JobRequest
from farspan.jobs.cost import CostModel
from farspan.jobs.planning import CROWDED_ENTRY_BYTES, parts_of, place
from farspan.jobs.protocol import Capacity, Link
from farspan.node.arithmetic import peak_speed
from farspan.runtime.estimate import Estimate, estimate
from farspan.sim.federation import Federation
from farspan.sim.wan import SITE_NAMES, Wan
from farspan.sitelog.api import Hardware
from farspan.specs import SolverSettings

RUNS_FILE = Path(__file__).with_name("runs.jsonl")

# For a thread of speed 1, from the kernels' benchmarks and the CPU time of whole jobs. Few runs
# cannot tell ten weights apart, so leaving one by a factor of e costs as much as a 10% error.
PRIORS = {
    "set_up": 2.5e-8,  # an entry: assembling, counting and laying out a shard
    "sparse": 6e-11,  # an entry times a direction, in both products of a pass
    "touched": 2.5e-9,  # a value of W that a shard reads, and of X'Z that it writes
    "dense": 6.5e-12,  # a floating-point operation
    "streamed": 9e-9,  # a value of W that passes through a node
    "coded": 5e-8,  # a byte of the lossy code, made or read
    "gathered": 7e-9,  # a value that one node sends another
    "published": 4e-8,  # an entry of the result, on two disks
    "solved": 7e-10,  # the cube of an eigenproblem's size
    "phase": 0.1,  # calls, log entries and syncs, at any speed
}
PRIOR_PULL = 0.1

SUITE = [  # rows, columns, entries a row and popularity; then k, and the nodes of a site
    (Recipe(20_000, 4_000, 30), 8, 3),
    (Recipe(100_000, 50_000, 50), 32, 3),
    (Recipe(1_000_000, 50_000, 50), 32, 3),
    (Recipe(100_000, 500_000, 50), 32, 3),
    (Recipe(200_000, 20_000, 400, "equal"), 64, 3),
    (Recipe(400_000, 100_000, 100), 64, 3),
    (Recipe(400_000, 100_000, 100, "equal"), 200, 3),
    (Recipe(500_000, 500_000, 100), 200, 3),
]


class Run(msgspec.Struct, frozen=True, kw_only=True, omit_defaults=True):
    """A cold job over the default links of the simulator."""

    name: str
    rows: float
    columns: int
    entries: float
    k: int
    unevenness: float
    nodes: list[int]  # of each site, the largest first
    threads: int  # of a node
    speed: float  # of a thread, by `farspan.node.arithmetic.peak_speed`
    shared_cores: int = 0  # of the one machine, if the sites were simulated
    rounds: int
    local_passes: int = 2  # 3 from about 750,000 equally popular items at k = 200
    bits_per_entry: float
    job_seconds: float = np.nan


TARGET = Run(
    name="target",
    rows=40e6,
    columns=8_000_000,
    entries=3.2e12,
    k=200,
    unevenness=1,
    nodes=[64] * 6,
    threads=8,
    speed=1.65,
    rounds=4,
    bits_per_entry=21.7,
)
# As `fit.py` measured on long rows with slowly fading factors, at k = 50.
FLAT_TARGET = replace(TARGET, name="flat target", rounds=7, bits_per_entry=91.2)


def model_of(run, weights, uplink=False):
    sites, wan = SITE_NAMES[: len(run.nodes)], Wan()
    recipe = Recipe(int(run.rows), run.columns, 1, sites=len(sites), unevenness=run.unevenness)
    bytes_per_s = wan.mbit_s * 1e6 / 8 / (len(sites) - 1 if uplink else 1)
    trips_s = {pair: 2e-3 * link.delay_ms for pair, link in wan.conditions(sites).items()}
    capacities = {
        site: Capacity(
            nodes=nodes,
            threads=nodes * run.threads,
            speed=run.speed,
            hardware=Hardware(0, run.shared_cores * run.speed) if run.shared_cores else None,
            memory_bytes=0,
            rows=recipe.site_rows(index),
            entries=int(run.entries / run.rows * recipe.site_rows(index)),
            links={a: Link(trips_s[a, site], bytes_per_s) for a in sites if a != site},
        )
        for index, (site, nodes) in enumerate(zip(sites, run.nodes, strict=True))
    }
    sent_bytes = int(run.bits_per_entry * (len(sites) - 1) * run.columns * run.k / 8)
    expected = Estimate(sent_bytes, run.rounds)
    job = run.columns, run.k, SolverSettings()
    return CostModel(capacities, *job, expected, weights, run.local_passes)


def seconds(model, plan=None):
    coordinator, shares = plan or place(model)
    parts = parts_of(shares)
    return model.compute_s(coordinator, parts) + model.waits_s(coordinator, parts)


def fit(runs):
    """The weights that minimise the runs' relative errors."""
    plans = [place(model_of(run, PRIORS)) for run in runs]

    def weights(logs):
        return dict(zip(PRIORS, (np.exp(logs) * list(PRIORS.values())).tolist(), strict=True))

    def errors(logs):
        ratios = [
            seconds(model_of(run, weights(logs)), plan) / run.job_seconds
            for run, plan in zip(runs, plans, strict=True)
        ]
        return np.r_[np.log(ratios), PRIOR_PULL * logs]

    return weights(least_squares(errors, np.zeros(len(PRIORS))).x)


def measure(recipe, k, nodes):
    speed = peak_speed(0.2)
    with (
        tempfile.TemporaryDirectory() as folder,
        Federation(folder, recipe.sites, nodes, policy="open") as sites,
    ):
        home, request = load(sites, recipe, k), JobRequest(model="m")
        planned_s = home.jobs.plan(request).seconds
        status = home.jobs.wait(home.jobs.submit(request).job)
        solution = home.model("m", status.version).manifest.solution
        threads = sites.layout.config.for_node(sites.folder, sites.sites[0], "n0").threads
    name = f"{recipe.popularity}, {recipe.rows:,} x {recipe.columns:,}, k = {k}, {nodes} nodes"
    print(f"{name}: {status.seconds:.1f} s; `job plan` had said {planned_s:.1f} s", flush=True)
    return Run(
        name=name,
        rows=recipe.rows,
        columns=recipe.columns,
        entries=solution.entries,
        k=k,
        unevenness=recipe.unevenness,
        nodes=[nodes] * recipe.sites,
        threads=threads,
        speed=round(speed, 2),
        shared_cores=usable_cores(),
        rounds=solution.rounds,
        bits_per_entry=round(8 * status.wan_bytes / ((recipe.sites - 1) * recipe.columns * k), 1),
        job_seconds=round(status.seconds, 2),
    )


def write(weights):
    lines = "".join(f'    "{unit}": {weight:.3g},\n' for unit, weight in weights.items())
    text = f'"""{weights_module.__doc__}"""\n\nWEIGHTS = {{\n{lines}}}\n'
    Path(weights_module.__file__).write_text(text)


def project(run, weights):
    """Shards on a disk are read in each pass, and moved twice more while they are built."""
    node_bytes = CROWDED_ENTRY_BYTES * run.entries / sum(run.nodes)
    models = [model_of(run, weights, uplink) for uplink in (False, True)]
    for name, bytes_per_s in {"memory": np.inf, "2 GB/s disks": 2e9}.items():
        pair, uplink = ((seconds(m) + (m.passes + 2) * node_bytes / bytes_per_s) for m in models)
        print(
            f"{run.name} from {name}: {pair / 60:.0f} min with a cap per pair, "
            f"{uplink / 60:.0f} per uplink"
        )


def main():
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("--measure", action="store_true", help="time the simulated runs again")
    parser.add_argument("--write", action="store_true", help="update farspan/jobs/weights.py")
    options = parser.parse_args()
    runs = msgspec.json.Decoder(Run).decode_lines(RUNS_FILE.read_bytes())
    if options.measure:
        runs = [run for run in runs if not run.shared_cores] + [measure(*case) for case in SUITE]
        RUNS_FILE.write_bytes(msgspec.json.Encoder().encode_lines(runs))
    weights = fit(runs)
    print("weights over priors:", *(f"{u} {weights[u] / PRIORS[u]:.2f}" for u in weights), sep="  ")
    for run in runs:
        without = fit([other for other in runs if other is not run])
        held_out_s = seconds(model_of(run, without))
        typical = estimate(run.columns, run.k, len(run.nodes), SolverSettings())
        bits = 8 * typical.bytes / ((len(run.nodes) - 1) * run.columns * run.k)
        unseen = replace(run, rounds=typical.rounds, local_passes=2, bits_per_entry=bits)
        planned_s = seconds(model_of(unseen, weights))
        print(
            f"{run.name:48} took {run.job_seconds:6.1f} s; modelled without it {held_out_s:6.1f} s "
            f"({held_out_s / run.job_seconds - 1:+.0%}); a first plan says {planned_s:.1f} s"
        )
    for target in (TARGET, FLAT_TARGET):
        project(target, weights)
    if options.write:
        write(weights)


if __name__ == "__main__":
    main()
