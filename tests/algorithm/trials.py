"""Runs hard inputs in one process each, against exact PCA.

python -m tests.algorithm.trials FIRST_SEED COUNT [--real MATRIX.npz ...] [--processes N]
"""

import farspan.node.pinning  # noqa: F401  # isort: skip

import argparse
from collections import defaultdict
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from pathlib import Path
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace

from farspan.errors import Refused
from farspan.report.accuracy import check, exact_pca
from farspan.sim.inprocess import fit
from tests.algorithm import hard_inputs


class Outcome(NamedTuple):
    seed: int
    family: str
    warm: bool
    verdict: str  # "met", "refused" or "missed"
    rounds: int
    remark: str


def trial(seed: int, families=hard_inputs.FAMILIES, most_k: int = 200) -> Outcome:
    family, sites, k, settings, night = hard_inputs.case(seed, families, most_k)
    about = f"k = {k}, {len(sites)} sites, {settings.method}, loss {settings.loss:g}, {night}"
    outcome, parent = partial(Outcome, seed, family, night is not None), None
    try:
        if night:
            before = hard_inputs.without_some_rows(sites, seed)
            parent = fit(before, k, replace(settings, method="fast", seed=seed + 1))
        if night and night != "new rows":
            variances = [v for v in parent.solution.explained_variance if v > 0]
            sites = hard_inputs.with_trend(sites, variances[-1], night == "trend", seed)
        result = fit(sites, k, settings, parent=parent, warm=parent is not None)
    except Refused as refusal:
        return outcome("refused", 0, f"{about}: {refusal}")
    components, mean, solution = result.components, result.mean, result.solution
    truth, variances = exact_pca(sites, k), solution.explained_variance
    accuracy = check(sites, components, variances, mean, truth, loss=settings.loss)
    return outcome("met" if accuracy.passes else "missed", solution.rounds, f"{about}: {accuracy}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("first_seed", type=int)
    parser.add_argument("count", type=int)
    parser.add_argument("--real", type=Path, nargs="*", default=[])
    parser.add_argument("--processes", type=int, default=2)
    options = parser.parse_args()
    families = [*hard_inputs.FAMILIES, *map(hard_inputs.SamplesOf, options.real)]
    seeds, groups = range(options.first_seed, options.first_seed + options.count), defaultdict(list)
    with ProcessPoolExecutor(options.processes) as pool:
        for outcome in pool.map(partial(trial, families=families), seeds):
            groups[outcome.family, outcome.warm].append(outcome)
            if outcome.verdict != "met":
                print(*outcome, flush=True)
    print("family                    cases missed refused  mean rounds  most")
    for (family, warm), group in sorted(groups.items()):
        verdicts = [outcome.verdict for outcome in group]
        rounds = [outcome.rounds for outcome in group if outcome.verdict != "refused"] or [0]
        print(
            f"{family:20} {'warm' if warm else 'cold'} {len(group):5} {verdicts.count('missed'):6} "
            f"{verdicts.count('refused'):7} {np.mean(rounds):12.1f} {max(rounds):5}"
        )


if __name__ == "__main__":
    main()
