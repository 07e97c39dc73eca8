"""Runs the real nights of night.py on a deployed federation, and checks their results.

The commands are those of deployed.py, and so is the check. SHAPE also has --nights, --today,
--seed and --small-sites, and is the same in every command. Night 0 loads the history and is cold.
By default the rows are the brief's whole matrix, with counts; `--values binary` gives ones.

One site with its real share, beside five small ones:

    --rows 6.75e6 --small-sites 1e4
"""

import argparse
import os
from dataclasses import dataclass
from datetime import date

import deployed
import numpy as np
import scipy.sparse as sp
from real_night import loading
from real_night.workload import WINDOW_DAYS, Workload, history_days

from farspan.inputs.generate import Recipe
from farspan.specs import ModelSpec, Weighting

CHECKED_ENTRIES = 16_000_000  # at a time, on each core


@dataclass(frozen=True)
class Lopsided(Recipe):
    small_sites: int = 0  # the rows of each site but the first, unless this is 0

    def site_rows(self, site):
        if not self.small_sites:
            return super().site_rows(site)
        return self.small_sites if site else self.rows - (self.sites - 1) * self.small_sites


def workload_of(options):
    history = history_days(options.nights)
    length = (options.row_length or options.columns / 100) * (history + options.nights) / history
    recipe = Lopsided(
        *(int(options.rows), int(options.columns), length, options.popularity),
        sites=options.sites,
        seed=options.seed,
        planted=options.planted,
        unevenness=options.unevenness,
        values="binary",
        small_sites=int(options.small_sites),
    )
    return Workload(recipe, options.nights, ones=options.values == "binary")


def declare(client, workload, options):
    columns, weighting = workload.recipe.columns, Weighting(values="log1p")
    client.rows.create_dataset(loading.DATASET, columns=columns, window_days=WINDOW_DAYS)
    model = ModelSpec(name=options.name, dataset=loading.DATASET, k=options.k, weighting=weighting)
    client.jobs.create_model(model)
    client.jobs.wait_declared(options.name)
    return {"declared": options.name}


def own_runs(workload, options, entries):
    return [run for run in loading.runs_of(workload, entries) if run[0] == options.site]


def load(client, workload, options):
    runs = own_runs(workload, options, loading.RUN_ENTRIES)[options.part :: options.parts]
    night = workload, options.night, options.today
    loading.add_days({options.site: client}, *night, options.loaders, runs)
    if options.night and not options.part:
        loading.drop_rows(client, options.site, *night)
    return {"users": sum(stop - start for _, start, stop in runs)}


def multiply(client, workload, options):
    privacy = client.model(options.name).manifest.solution.privacy

    def rows_of(run):
        shape = run[2] - run[1], workload.recipe.columns
        rows = workload.events(options.night, *run).counts(shape).tocsr().astype(float).log1p()
        if privacy:
            lengths = sp.linalg.norm(rows, axis=1).clip(privacy.row_bound)
            rows.data *= np.repeat(privacy.row_bound / lengths, np.diff(rows.indptr))
        return rows

    runs = own_runs(workload, options, CHECKED_ENTRIES)
    return deployed.write_sums(workload.recipe, options, runs, rows_of)


def main():
    own = {each.__name__: each for each in (declare, load, multiply)}
    shared = {each.__name__: each for each in (deployed.run, deployed.pick, deployed.check)}
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    deployed.add_command_options(parser, own | shared)
    parser.set_defaults(row_length=None, components=16)
    parser.add_argument("--nights", type=int, default=2, help="that will be run in all")
    parser.add_argument("--today", type=date.fromisoformat, required=True, help="the last new day")
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--small-sites", type=float, default=0, help="rows at all but the first")
    parser.add_argument("--loaders", type=int, default=os.cpu_count(), help="each takes 3 GB")
    options = parser.parse_args()
    workload, name = workload_of(options), options.command
    deployed.perform((own | shared)[name], workload if name in own else workload.recipe, options)


if __name__ == "__main__":
    main()
