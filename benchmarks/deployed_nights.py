"""Runs the real nights of night.py on a deployed federation, and checks their results.

The commands are those of deployed.py, and so is the check. SHAPE also has --nights, --today,
--seed, --joined and --small-sites, and is the same in every command. Night 0 is the cold job.
By default the rows are the brief's whole matrix, with counts; `--values binary` gives ones.

The rows are generated only twice. `load` stages the days of all nights, and `commit --night N`
lets those of one night count, and drops its oldest day. `multiply` serves all nights for which
`pick --night N` has filled a folder FOLDER/N. It also needs one claimed-P.npz of each.

One site with its real share, beside five small ones:

    --rows 6.75e6 --small-sites 1e4
"""

import argparse
import os
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from datetime import date

import deployed
import numba
import numpy as np
from deployed import BUCKETS
from real_night import loading
from real_night.staged import StagedDays, spans_of
from real_night.workload import WINDOW_DAYS, Workload, history_days

from farspan.heap import keep_freed_memory
from farspan.inputs.generate import Recipe
from farspan.kernels.vectors import converted, load_lanes, multiply_add, prefetch_to_l2, store
from farspan.specs import ModelSpec, Weighting

CHECKED_ENTRIES = 48_000_000  # at a time, on each core
CHECKED_ITEMS = 2**13  # whose loadings stay in the cache while all those rows pass
FETCHED_AHEAD = 12  # entries
LANES = 16  # values of float32 in a line of the cache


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


def create(client, workload, options):
    """Only the dataset, so that this site can load before the others are up."""
    columns = workload.recipe.columns
    client.rows.create_dataset(loading.DATASET, columns=columns, window_days=WINDOW_DAYS)
    return {"created": loading.DATASET}


def declare(client, workload, options):
    create(client, workload, options)
    weighting = Weighting(values="log1p")
    model = ModelSpec(name=options.name, dataset=loading.DATASET, k=options.k, weighting=weighting)
    client.jobs.create_model(model)
    client.jobs.wait_declared(options.name)
    return {"declared": options.name}


def days_of(client, workload, options):
    return StagedDays(client, workload, options.site, options.today, options.joined)


def load(client, workload, options):
    days = days_of(client, workload, options)
    return {"entries": days.stage(options.part, options.parts, options.loaders)}


def commit(client, workload, options):
    loads = days_of(client, workload, options).commit(options.night)
    return {key: sum(getattr(load, key) for load in loads) for key in ("entries", "batches")}


@numba.njit(nogil=True, fastmath=True, cache=True)
def add_row_sums(indptr, indices, counts, w, buckets, scores, sketches, squares):
    """With X = log1p(counts): X w, each row's count sketch, and its sum of squares."""
    values, entries, width = np.log1p(np.arange(256.0)), indptr[:-1].astype(np.int64), w.shape[1]
    assert width % LANES == 0, "--components must be a multiple of 16"
    for stop in range(CHECKED_ITEMS, len(w) + CHECKED_ITEMS, CHECKED_ITEMS):
        for row in range(len(scores)):
            entry = entries[row]
            while entry < indptr[row + 1] and indices[entry] < stop:
                coming = np.int64(indices[min(entry + FETCHED_AHEAD, len(indices) - 1)])
                value, item = values[counts[entry]], np.int64(indices[entry])
                for j in range(0, width, LANES):
                    prefetch_to_l2(w, coming * width + j)
                    loadings = converted(load_lanes(w, item * width + j, LANES), scores)
                    z = load_lanes(scores, row * width + j, LANES)
                    store(scores, row * width + j, multiply_add(value, loadings, z))
                entry += 1
            entries[row] = entry
    for row in range(len(scores)):
        both, square = np.zeros(2 * BUCKETS), 0.0
        for place in range(np.uint64(indptr[row]), np.uint64(indptr[row + 1])):
            value = values[counts[place]]
            both[np.uint16(buckets[np.uint32(indices[place])])] += value
            square += value * value
        sketches[row] += both[:BUCKETS] - both[BUCKETS:]
        squares[row] += square


def multiply(client, workload, options):
    folders = {int(folder.name): folder for folder in sorted(options.folder.iterdir())}
    bounds = [np.load(next(own.glob("claimed-*.npz")))["row_bound"] for own in folders.values()]
    w = np.hstack([deployed.picked_components(workload.recipe, own) for own in folders.values()])
    buckets, spans = deployed.buckets_of(workload.recipe), spans_of(workload, joined=True)
    seen = [[night <= span.start <= workload.new_day(night) for span in spans] for night in folders]

    def terms(run):
        """Those of `deployed.products`, for each night."""
        shape, found = (len(spans), run[2] - run[1]), []
        sums = np.zeros((*shape, w.shape[1])), np.zeros((*shape, BUCKETS)), np.zeros(shape)
        for rows, *own in zip(workload.habits_by_span(spans, *run), *sums, strict=True):
            add_row_sums(rows.indptr, rows.indices, rows.data, w, buckets, *own)
        for place, (days, bound) in enumerate(zip(seen, bounds, strict=True)):
            scores, sketches, squares = (each[days].sum(axis=0) for each in sums)
            factors = 1 / (np.sqrt(squares)[:, None] / bound).clip(1)
            z = np.c_[factors * np.hsplit(scores, len(folders))[place], np.ones(len(factors))]
            found.append(
                np.vstack([sketches.T @ (factors * z), z.sum(axis=0), (z * z).sum(axis=0)])
            )
        return np.array(found)

    runs = workload.runs(max(1, int(CHECKED_ENTRIES / (workload.recipe.row_length + 8 * BUCKETS))))
    with ThreadPoolExecutor(options.loaders) as pool:
        sums = sum(pool.map(terms, runs[options.part :: options.parts]), terms((0, 0, 0)))
    for folder, own in zip(folders.values(), sums, strict=True):
        np.save(folder / f"sums-all-{options.part}.npy", own)
    return {"rows": int(sums[0, -1, -1])}


def main():
    own = {each.__name__: each for each in (create, declare, load, commit, multiply)}
    shared = {each.__name__: each for each in (deployed.run, deployed.pick, deployed.check)}
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    deployed.add_command_options(parser, own | shared)
    parser.set_defaults(row_length=None, components=16)
    parser.add_argument("--nights", type=int, default=2, help="that will be run in all")
    parser.add_argument("--today", type=date.fromisoformat, required=True, help="the last new day")
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--small-sites", type=float, default=0, help="rows at all but the first")
    parser.add_argument("--loaders", type=int, default=os.cpu_count(), help="threads")
    parser.add_argument("--joined", action="store_true", help="store the lasting days as one")
    options = parser.parse_args()
    keep_freed_memory()
    if options.command in shared:
        options.folder /= str(options.night)
    workload, name = workload_of(options), options.command
    deployed.perform((own | shared)[name], workload if name in own else workload.recipe, options)


if __name__ == "__main__":
    main()
