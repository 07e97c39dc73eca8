"""A week of cron's `farspan nightly` at six sites of real nodes, while exports go wrong.

    python benchmarks/week_of_exports.py FILE.npz [-k 16]

Each entry of the scipy matrix gets a day, and its rows are split into six uneven sites. The week
runs twice: as daily lines in a window, after a history by `--day-column`, and as full exports
without one, from which some users leave each night. Every export has a manifest. One is late, one
lacks a twentieth of its parts, and one is written twice. Every version is checked against exact PCA
of the rows that it should have.
"""

import argparse
import os
import shutil
import subprocess
import sys
import tempfile
import uuid
from concurrent.futures import ThreadPoolExecutor
from datetime import UTC, datetime, timedelta
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import scipy.sparse
from fit import split

from farspan import Client
from farspan.errors import EXIT_RETRY
from farspan.report.accuracy import check
from farspan.sim.federation import Federation

HISTORY_DAYS, DAYS, PARTS, REFUSED = 5, 7, 20, 2
LEAVING = 100  # one user in this many leaves the full exports each night
LATE, PARTIAL, TWICE = (2, 1), (4, 2), (5, 3)  # the night and the site of each mishap


class Week:
    def __init__(self, federation, matrices, full):
        self.federation, self.matrices, self.full = federation, matrices, full
        self.name = "profiles" if full else "clicks"  # of the dataset and the model
        rng = np.random.default_rng(0)
        self.days = [rng.integers(-HISTORY_DAYS, DAYS, size=each.nnz) for each in matrices]
        self.loaded = [set() for _ in matrices]  # the days that each site should have
        self.first_day = datetime.now(UTC).date() - timedelta(DAYS - 1)

    def farspan(self, site, *words, code=0):
        profile = self.federation.profile(self.federation.sites[site])
        done = subprocess.run(
            [sys.executable, "-m", "farspan.cli", *map(str, words)],
            env=os.environ | {"FARSPAN_PROFILE": str(profile)},
            capture_output=True,
            text=True,
        )
        if done.returncode != code:
            sys.exit(f"{words} exited with {done.returncode}:\n{done.stdout}{done.stderr}")
        if code:
            print(f"  exit {code}: {done.stderr.splitlines()[-1]}", flush=True)

    def declare(self, k):
        items = self.federation.folder / "items.txt"
        items.write_text("".join(f"place-{n}\n" for n in range(self.matrices[0].shape[1])))
        window = [] if self.full else ["--window-days", 90]
        self.farspan(0, "dataset", "create", self.name, "--items", items, *window)
        model = "--dataset", self.name, "-k", k, "--values", "log1p"
        self.farspan(0, "model", "create", self.name, *model)

    def load_history(self, site):
        (path := self.folder(-1, site).with_name("history.parquet")).parent.mkdir(parents=True)
        self.loaded[site] = set(range(-HISTORY_DAYS, 0))
        pq.write_table(self.lines(site, self.loaded[site]), path)
        self.farspan(site, "ingest", self.name, path, "--day-column", "at", "--id", "history")

    def folder(self, night, site):
        day = self.first_day + timedelta(night)
        return self.federation.folder / "exports" / self.name / str(site) / str(day)

    def days_in(self, night):
        return set(range(-HISTORY_DAYS, night + 1)) if self.full else {night}

    def export(self, night, site, of_night=None, clears=True):
        """With Spark's names, which differ in each write, and with Parquet's list of files."""
        if (folder := self.folder(night, site)).exists() and clears:
            shutil.rmtree(folder)
        folder.mkdir(parents=True, exist_ok=True)
        lines = self.lines(site, self.days_in(night if of_night is None else of_night))
        write, footers = uuid.uuid4(), []
        for part, own in enumerate(np.array_split(np.arange(len(lines)), PARTS)):
            name = f"part-{part:05}-{write}-c000.snappy.parquet"
            pq.write_table(lines.take(own), folder / name, metadata_collector=footers)
            footers[-1].set_file_path(name)
        pq.write_metadata(lines.schema, folder / "_metadata", metadata_collector=footers)
        (folder / "_SUCCESS").touch()

    def lines(self, site, days):
        entries = self.entries(site, days)
        users = [f"user-{site}-{row}" for row in entries.row]
        items = [f"place-{column}" for column in entries.col]
        lines = {"user": users, "item": items, "count": entries.data}
        if not self.full:
            lines["at"] = np.datetime64(self.first_day) + self.days[site][self.chosen(site, days)]
        return pa.table(lines)

    def chosen(self, site, days):
        has_left = self.matrices[site].row % LEAVING < max(days) * self.full
        return np.isin(self.days[site], list(days)) & ~has_left

    def entries(self, site, days):
        whole, own = self.matrices[site], self.chosen(site, days)
        places = whole.row[own], whole.col[own]
        return scipy.sparse.coo_array((whole.data[own], places), whole.shape)

    def cron(self, night, site, *options, code=0):
        folder, model = self.folder(night, site), [self.name] * (site == 0)
        form = ["--full"] if self.full else ["--day-column", "at"]
        words = self.name, folder.parent, folder.name, *model, *form, *options
        self.farspan(site, "nightly", *words, code=code)
        if not code and folder.exists():
            self.loaded[site] |= self.days_in(night)

    def night_at(self, night, site):
        folder = self.folder(night, site)
        if (night, site) == LATE:
            self.cron(night, site, code=EXIT_RETRY)
            (folder / "_temporary").mkdir(parents=True)
            self.cron(night, site, code=EXIT_RETRY)
            self.check_unsealed(night, site)
            shutil.rmtree(folder)
            self.cron(night, site, "--allow-empty")
            return
        if night in (0, TWICE[0]) and site == TWICE[1] and not self.full:
            self.export(night, site, night - 1)  # what the history or the last night had
            self.cron(night, site, code=REFUSED)
            self.check_unsealed(night, site)
        self.export(night, site)
        if (night, site) == PARTIAL:
            max(folder.glob("part-*")).unlink()
            self.cron(night, site, code=EXIT_RETRY)
            self.check_unsealed(night, site)
            self.export(night, site)
        self.cron(night, site)
        if (night, site) == TWICE:
            self.export(night, site, clears=False)
            self.cron(night, site, code=REFUSED)
            self.export(night, site)
            self.cron(night, site)
        if (night - 1, site) == LATE:  # a later full export already has its lines
            self.export(night - 1, site)
            self.cron(night - 1, site, code=REFUSED if self.full else 0)

    def check_unsealed(self, night, site):
        client = Client(self.federation.connect(self.federation.sites[site]))
        assert not client.rows.sealed(self.name, self.folder(night, site).name)

    def night(self, night):
        """Returns whether its version is right. The first site, which runs the job, comes last."""
        with ThreadPoolExecutor(3) as pool:
            list(pool.map(lambda site: self.night_at(night, site), range(1, len(self.matrices))))
        self.night_at(night, 0)
        sites = self.federation.sites
        model = Client(self.federation.connect(sites[0])).model(self.name)
        rows = [self.entries(site, days).tocsr() for site, days in enumerate(self.loaded)]
        rows = [each[np.diff(each.indptr) > 0].astype(np.float64).log1p() for each in rows]
        accuracy = check(rows, model.components_, model.explained_variance_, model.mean_)
        count, manifest = sum(each.shape[0] for each in rows), model.manifest
        print(
            f"{self.name}, version {model.version}: {manifest.solution.rows:,} rows of {count:,}, "
            f"empty at {manifest.empty_sites}; it {accuracy}",
            flush=True,
        )
        expected = night + 1, count, [sites[LATE[1]]] * (night == LATE[0])
        found = model.version, manifest.solution.rows, manifest.empty_sites
        return accuracy.passes and found == expected


def main():
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("data", type=Path, help="a scipy matrix of counts, as an npz file")
    parser.add_argument("-k", type=int, default=16)
    options, right = parser.parse_args(), []
    matrices = [each.tocoo() for each in split(options.data)]
    with (
        tempfile.TemporaryDirectory() as folder,
        Federation(folder, len(matrices), policy="open", threads=1) as federation,
    ):
        for full in False, True:
            (week := Week(federation, matrices, full)).declare(options.k)
            for site in () if full else range(len(matrices)):
                week.load_history(site)
            right += map(week.night, range(DAYS))
    print(f"{sum(right)} of {len(right)} versions are right")
    sys.exit(not all(right))


if __name__ == "__main__":
    main()
