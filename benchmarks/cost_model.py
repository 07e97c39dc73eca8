"""Measures jobs, and fits the weights of the model behind `farspan job plan` to them.

    python benchmarks/cost_model.py --measure 150 >> benchmarks/planner/runs.txt  # when idle
    python benchmarks/cost_model.py            # the fit, and each job's held-out error
    python benchmarks/cost_model.py --write    # also puts the weights into the package

A measurement draws new shapes, so the errors of `job plan` that it prints are held out too. After a
change to the speed of jobs, delete the lines of runs.txt that it has outdated.
"""

import farspan.node.pinning  # noqa: F401  # isort: skip

import argparse
import os
import random
import sys
import time
from concurrent.futures import ProcessPoolExecutor
from contextlib import redirect_stdout
from functools import partial
from itertools import accumulate, pairwise
from pathlib import Path

import numpy as np
from planner.fit import PRIORS, case_of, fit, jobs_of
from planner.measure import measure, random_shape
from planner.runs import read_runs

from farspan.errors import Refused
from farspan.jobs import weights as weights_module

GOAL = 0.25
FOLDS = 4
ERRORS = "CPU time given the rounds and bytes", "time given those", "time as planned", "bytes"
LAST_RUN_S = 30  # about what a run takes; none starts with less time left
MOST_RUNS = 100  # of a lane


def run_lane(cores, seed, seconds, busy):
    """Measures one shape after another on some of the cores."""
    os.sched_setaffinity(0, cores)
    runs, end = [], time.monotonic() + seconds - LAST_RUN_S
    for own_seed in range(MOST_RUNS * seed, MOST_RUNS * (seed + 1)):
        shape = random_shape(random.Random(own_seed))
        try:
            with redirect_stdout(sys.stderr):
                run, faults = measure(shape, own_seed, busy)
            runs.append(run)
            print(run.line(), flush=True)
        except Refused as refusal:
            faults = [f"refused: {refusal}"]
        for fault in faults:
            print(f"# WRONG with seed {own_seed} on {len(cores)} cores: {fault}", flush=True)
        if time.monotonic() > end:
            break
    return runs


def measure_all(options):
    cores = sorted(os.sched_getaffinity(0))
    lanes = [cores[a:b] for a, b in pairwise(accumulate(options.lanes or [len(cores)], initial=0))]
    lane = partial(run_lane, seconds=options.measure, busy=options.busy)
    with ProcessPoolExecutor(len(lanes)) as pool:
        found = pool.map(lane, lanes, range(options.seed, options.seed + len(lanes)))
        jobs = [job for runs in found for run in runs for job in run[1:] if job.wall_s]
    print("#", summary("`job plan`", [job.planned_s / job.wall_s - 1 for job in jobs]))


def summary(name, errors):
    if not (errors := [error for error in errors if np.isfinite(error)]):
        return f"{name}: no jobs"
    return (
        f"{name}: {sum(abs(error) <= GOAL for error in errors)} of {len(errors)} within "
        f"{GOAL:.0%}, half within {np.median(np.abs(errors)):.0%}, "
        f"from {min(errors):+.0%} to {max(errors):+.0%}"
    )


def held_out_errors(runs):
    """Yields each job's errors, by weights that were fitted without its run."""
    for fold in range(FOLDS):
        weights = fit([run for place, run in enumerate(runs) if place % FOLDS != fold])
        for run in runs[fold::FOLDS]:
            yield from errors_of(run, weights)


def errors_of(run, weights):
    """Those that `ERRORS` names. As in `job plan`, a first night takes the cold job's pace."""
    shape, slowdown = run.shape, 1
    for case, job in jobs_of(run):
        guessed = case_of(shape, case.expected.warm)
        errors = (
            sum(case.model(weights).cpu_s(case.shares)) / (job.cpu_s or np.nan) - 1,
            case.seconds(weights) / (job.wall_s or np.nan) - 1,
            guessed.seconds(weights, slowdown) / (job.wall_s or np.nan) - 1,
            guessed.expected.bytes / case.expected.bytes - 1,
        )
        slowdown = case.slowdown_for(job.wall_s, weights) if job.wall_s else 1
        print(
            f"{shape.policy:7} {'night' if case.expected.warm else 'cold':5} "
            f"{shape.popularity:5} {shape.rows:9,} x {shape.columns:9,} x {shape.row_length:5} "
            f"k {shape.k:3}, {shape.sites} sites, {job.rounds:2} rounds for "
            f"{guessed.expected.rounds:2}, {job.cpu_s:5.0f} CPU s, {job.wall_s:5.1f} s:",
            *(f"{error:+5.0%}" for error in errors),
        )
        yield errors


def write(weights):
    lines = "".join(f'    "{unit}": {weight:.3g},\n' for unit, weight in weights.items())
    text = f'"""{weights_module.__doc__}"""\n\nWEIGHTS = {{\n{lines}}}\n'
    Path(weights_module.__file__).write_text(text)


def report(writes):
    runs = read_runs()
    weights = fit(runs)
    if writes:
        write(weights)
    errors = np.array(list(held_out_errors(runs)))
    for kind, own in ("cold jobs", errors[::2]), ("first nights", errors[1::2]):
        for name, column in zip(ERRORS, own.T, strict=True):
            print(summary(f"{kind}, {name}", column))
    print("over priors:", ", ".join(f"{u} {weights[u] / PRIORS[u]:.2f}" for u in weights))


def main():
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    add = parser.add_argument
    add("--measure", type=float, metavar="SECONDS", help="print new runs for about so long")
    add("--lanes", type=int, nargs="+", metavar="CORES", help="for runs side by side")
    add("--seed", type=int, default=random.randrange(10**4), help="of the shapes and their rows")
    add("--busy", action="store_true", help="the machine has other work: record no wall times")
    add("--write", action="store_true", help="update farspan/jobs/weights.py")
    options = parser.parse_args()
    if sum(options.lanes or ()) > len(os.sched_getaffinity(0)):
        parser.error(f"--lanes asks for {sum(options.lanes)} cores, which this machine lacks")
    if options.measure:
        measure_all(options)
    else:
        report(options.write)


if __name__ == "__main__":
    main()
