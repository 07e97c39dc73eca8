"""Fits the weights of the model behind `farspan job plan`, and projects the full target from it.

    python benchmarks/cost_model.py                      # the fit, and each run's held-out error
    python benchmarks/cost_model.py --measure --write    # on an idle machine, after a speed-up

The runs are the lines of runs.jsonl. --measure replaces the simulated ones with jobs timed now, and
prints the errors of `job plan` for each. Add a deployed run by hand, from what deployed.py prints.
--write puts the weights into the package.
"""

import farspan.node.pinning  # noqa: F401  # isort: skip

import argparse
import dataclasses
import tempfile
from pathlib import Path

import msgspec
import numpy as np
from jobs import load
from msgspec.structs import replace
from scipy.optimize import least_squares

from farspan import Client
from farspan.config import usable_cores
from farspan.inputs.generate import Recipe, matrix
from farspan.jobs import weights as weights_module
from farspan.jobs.api import JobRequest
from farspan.jobs.cost import CostModel
from farspan.jobs.planning import parts_of, place
from farspan.jobs.protocol import Capacity, Link
from farspan.node.arithmetic import peak_speed
from farspan.rows.batch import Batch
from farspan.runtime.estimate import Estimate
from farspan.sim.federation import Federation
from farspan.sim.wan import SITE_NAMES, Wan
from farspan.sitelog.api import Hardware
from farspan.specs import SolverSettings

RUNS_FILE = Path(__file__).with_name("runs.jsonl")
CROWDED_ENTRY_BYTES = 2.4  # that a pass reads of ones at 1% fill, in its two products

# For a thread of speed 1, from the kernels' benchmarks and the CPU time of whole jobs. Few runs
# cannot tell twelve weights apart, so leaving one by a factor of e costs as much as a 10% error.
PRIORS = {
    "tallied": 1e-6,  # a column, at every node on one thread
    "set_up": 2.5e-8,  # an entry: assembling, counting and laying out a shard
    "sparse": 6e-11,  # an entry times a direction, in both products of a pass
    "touched": 2.5e-9,  # a value of W that a shard reads, and of X'Z that it writes
    "scored": 3e-8,  # a row's score in a pass: mixing, capping, rounding, and fresh memory
    "dense": 6.5e-12,  # a floating-point operation
    "streamed": 9e-9,  # a value of W that passes through a node
    "coded": 5e-8,  # a byte of the lossy code, made or read
    "gathered": 7e-9,  # a value that one node sends another
    "published": 4e-8,  # an entry of the result, on two disks
    "solved": 7e-10,  # the cube of an eigenproblem's size
    "phase": 0.1,  # calls, log entries and syncs, at any speed
}
PRIOR_PULL = 0.1

SUITE = [  # rows, columns, entries a row and popularity; then k
    (Recipe(30_000, 8_000, 40, seed=1), 16),
    (Recipe(500_000, 40_000, 50, seed=1), 32),
    (Recipe(150_000, 30_000, 150, "equal", sites=4, seed=1), 48),
    (Recipe(200_000, 300_000, 60, sites=3, seed=1), 32),
    (Recipe(400_000, 80_000, 100, seed=1), 64),
    (Recipe(300_000, 100_000, 100, seed=1), 200),
]


class Run(msgspec.Struct, frozen=True, kw_only=True, omit_defaults=True):
    """A job over the default links of the simulator."""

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
    mbit_s: float = 50
    warm: bool = False
    private: bool = False
    crossing: float = 1.0  # as in `Estimate`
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
    rounds=3,
    bits_per_entry=13.9,
)
PRIVATE_TARGET = replace(TARGET, name="private target", private=True, bits_per_entry=25.8)
NIGHT_TARGET = replace(
    PRIVATE_TARGET, name="private night", warm=True, rounds=0, bits_per_entry=1.4
)
# As `fit.py` measured on long rows with slowly fading factors, at k = 50.
FLAT_TARGET = replace(TARGET, name="flat target", rounds=7, bits_per_entry=85)


def model_of(run, weights, uplink=False):
    sites, wan = SITE_NAMES[: len(run.nodes)], Wan(mbit_s=run.mbit_s)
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
    expected = Estimate(sent_bytes, run.rounds, run.warm, run.private, run.crossing)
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


def measure(recipe, k, policy):
    """A first job, and two nights that each add 2% to the rows."""
    later = dataclasses.replace(recipe, rows=2 * recipe.rows)
    with (
        tempfile.TemporaryDirectory() as folder,
        Federation(folder, recipe.sites, policy=policy) as sites,
    ):
        home, speed = load(sites, recipe, k), peak_speed(0.2)
        request = JobRequest(model="m", settings=SolverSettings(max_privacy_cost=1))
        threads = sites.layout.config.for_node(sites.folder, sites.sites[0], "n0").threads
        for night in range(3):
            for number, site in enumerate(sites.sites if night else ()):
                keys = range(*(recipe.site_rows(number) * (n + night) // 50 for n in (49, 50)))
                batch = Batch.from_matrix(keys, matrix(later, number, keys.start, keys.stop))
                Client(sites.connect(site)).rows.put("d", f"night{night}", batch)
            plan = home.jobs.plan(request)
            status = home.jobs.wait(home.jobs.submit(request).job)
            solution = home.model("m", status.version).manifest.solution
            shape = f"{recipe.popularity}, {recipe.rows:,} x {recipe.columns:,}, k = {k}"
            name = f"{shape}, {policy}, job {night + 1}"
            errors = plan.seconds / status.seconds - 1, plan.wan_bytes / status.wan_bytes - 1
            took = f"{status.seconds:5.1f} s, {status.wan_bytes / 1e6:6.1f} MB"
            print(f"{name:58} {took}; `job plan`", *(f"{e:+4.0%}" for e in errors), flush=True)
            entries = (recipe.sites - 1) * recipe.columns * k
            yield Run(
                name=name,
                rows=recipe.rows,
                columns=recipe.columns,
                entries=solution.entries,
                k=k,
                unevenness=recipe.unevenness,
                nodes=[len(sites.nodes(site)) for site in sites.sites],
                threads=threads,
                speed=round(speed, 2),
                shared_cores=usable_cores(),
                warm=night > 0,
                private=policy != "open",
                rounds=solution.rounds,
                bits_per_entry=round(8 * status.wan_bytes / entries, 1),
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
            f"{run.name} from {name}: {pair / 60:.1f} min with a cap per pair, "
            f"{uplink / 60:.1f} per uplink"
        )


def main():
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument(
        "--measure", type=int, nargs="?", const=len(SUITE), help="run the first so many shapes"
    )
    parser.add_argument("--write", action="store_true", help="update farspan/jobs/weights.py")
    options = parser.parse_args()
    runs = msgspec.json.Decoder(Run).decode_lines(RUNS_FILE.read_bytes())
    if options.measure:
        runs = [run for run in runs if not run.shared_cores]
        for recipe, k in SUITE[: options.measure]:
            runs += [run for policy in ("private", "open") for run in measure(recipe, k, policy)]
        RUNS_FILE.write_bytes(msgspec.json.Encoder().encode_lines(runs))
    weights = fit(runs)
    print("weights over priors:", *(f"{u} {weights[u] / PRIORS[u]:.2f}" for u in weights), sep="  ")
    for run in runs:
        without = fit([other for other in runs if other is not run])
        held_out_s = seconds(model_of(run, without))
        print(
            f"{run.name:58} took {run.job_seconds:6.1f} s; modelled without it {held_out_s:6.1f} s "
            f"({held_out_s / run.job_seconds - 1:+.0%})"
        )
    for target in (TARGET, PRIVATE_TARGET, NIGHT_TARGET, FLAT_TARGET):
        project(target, weights)
    if options.write:
        write(weights)


if __name__ == "__main__":
    main()
