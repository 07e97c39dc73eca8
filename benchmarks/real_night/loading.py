"""Puts a workload's days into the sites, as a daily load would."""

from concurrent.futures import ThreadPoolExecutor
from datetime import timedelta
from functools import partial

import numpy as np

from farspan.rows.batch import Batch

DATASET = "events"
RUN_ENTRIES = 80_000_000  # of the users whose day makes one batch
MOST_LOADERS = 12


def load(clients, workload, night, today, cores):
    """Brings the sites from the night before to this one. The last night's new day is `today`."""
    add_days(clients, workload, night, today, cores, runs_of(workload))
    for site, client in enumerate(clients if night else ()):
        drop_rows(client, site, workload, night, today)


def runs_of(workload, entries=RUN_ENTRIES):
    return workload.runs(max(1, int(entries / workload.recipe.row_length)))


def date_of(workload, today, day):
    return today - timedelta(days=workload.days - 1 - day)


def add_days(clients, workload, night, today, cores, runs):
    """Those of some runs of users: the history, or a night's new day."""
    date = partial(date_of, workload, today)

    def put(run):
        site, start, stop = run
        events = workload.events(night, site, start, stop)
        if night:
            events = events.take(np.flatnonzero(events.day == workload.new_day(night)))
        ends = np.bincount(events.day).cumsum()
        for day, places in enumerate(np.split(events.day.argsort(kind="stable"), ends[:-1])):
            if len(places):
                rows = events.take(places).counts((stop - start, workload.recipe.columns)).tocsr()
                active = np.flatnonzero(np.diff(rows.indptr))
                batch = Batch.from_matrix(start + active, rows[active])
                clients[site].rows.put(DATASET, f"{date(day)}-{start}", batch, day=date(day))

    with ThreadPoolExecutor(min(MOST_LOADERS, cores)) as pool:
        list(pool.map(put, sorted(runs, key=lambda run: run[1])))


def drop_rows(client, site, workload, night, today):
    """A full load of one empty row stands in for the oldest day's leaving the window."""
    oldest = date_of(workload, today, night - 1)
    name, nothing = f"{oldest}-empty", Batch(["0"], [0, 0], [], [])
    client.rows.put(DATASET, name, nothing, day=oldest, full_from=name)
    if night == workload.erase:
        client.rows.erase(DATASET, [str(user) for user in workload.erased(site)])
