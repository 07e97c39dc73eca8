"""A week of nightly loads and jobs through the command line, each against exact PCA.

The test keeps its own books of the rows, and solves them densely with numpy alone.
"""

import csv
import gzip
import json
from collections import Counter
from datetime import UTC, datetime

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from farspan.sim.federation import Federation
from farspan.sim.wan import Wan
from tests.scenarios.commands import Terminal

USERS = {"eu": 900, "us": 350, "in": 160}
OWNER, HOME, READER = "eu", "us", "in"
GENRES, K = 7, 6
ODD_NAMES = ["007", "7", "NA", "a,b;c", 'say "hi"', "東京"]


class Shop:
    """What happened at each site, and the files that tell farspan of it."""

    def __init__(self, federation, folder):
        self.items = []
        self.rows = {site: {} for site in USERS}
        self.loaders = {site: Terminal(federation, site, "loader") for site in USERS}
        self._folder = folder
        self._random = np.random.default_rng(2027)

    def stock(self, count):
        names = [*ODD_NAMES, *(f"track {i}" for i in range(len(self.items) + count))]
        self.items = names[: len(self.items) + count]
        path = self._folder / "items.txt"
        path.write_text("\n".join(self.items), "utf-8")
        return path

    def some_users(self, site, count):
        return self._random.choice(sorted(self.rows[site]), count, replace=False).tolist()

    def plays(self, site, users):
        """Shuffled lines, with repeats. New items are as popular as the first ones."""
        columns, lines = np.arange(len(self.items)), []
        regional = 0.2 + 0.3 * (np.arange(GENRES) % len(USERS) == list(USERS).index(site))
        for user in users:
            odds = self._random.dirichlet(regional)[columns % GENRES] / (columns % 100 + 20)
            picks = self._random.choice(columns, self._random.integers(5, 60), p=odds / odds.sum())
            lines += [(user, self.items[i], self._random.integers(1, 12) / 2) for i in picks]
        return [lines[i] for i in self._random.permutation(len(lines))]

    def export(self, site, lines):
        """Each site has its own habits."""
        if site == "eu":
            path = self._folder / "eu plays.csv"
            with path.open("w", encoding="utf-8-sig", newline="") as file:
                rows = [(user, item, str(value).replace(".", ",")) for user, item, value in lines]
                csv.writer(file, delimiter=";").writerows([["Kunde", "Artikel", "Menge"], *rows])
        elif site == "us":
            path = self._folder / "us.parquet"
            users, items, values = zip(*lines, strict=True)
            pq.write_table(pa.table({"plays": values, "sku": items, "user_id": users}), path)
        else:
            path = self._folder / "in.tsv.gz"
            with gzip.open(path, "wt", encoding="utf-8", newline="") as file:
                csv.writer(file, delimiter="\t").writerows([["user", "item", "count"], *lines])
        return path

    def load(self, site, users, op, *options):
        lines = self.plays(site, users)
        for user in users if op == "replace" else ():
            self.rows[site].pop(user, None)
        for user, item, value in lines:
            self.rows[site].setdefault(user, Counter())[item] += value
        command = ["ingest", "plays", self.export(site, lines), "--op", op, *options]
        assert self.loaders[site](*command)["rows"] == len(users)
        return command

    def add_a_day(self, night, sites=USERS, *options):
        """Returning users and new ones. Returns each site's command."""
        commands = {}
        for site in sites:
            users = [*self.some_users(site, USERS[site] // 4), *(f"{night}-{i}" for i in range(20))]
            commands[site] = self.load(site, users, "add", "--id", night, "--seal", night, *options)
        return commands

    def erase(self, site, count, *options):
        users = self.some_users(site, count)
        for user in users:
            del self.rows[site][user]
        self.loaders[site]("rows", "erase", "plays", *users, *options)
        return users

    def pooled(self):
        rows = [row for site in self.rows.values() for row in site.values()]
        column = {item: number for number, item in enumerate(self.items)}
        x = np.zeros((len(rows), len(column)))
        for dense, row in zip(x, rows, strict=True):
            dense[[column[item] for item in row]] = list(row.values())
        return np.log1p(x)


def check(folder, shop):
    """The accuracy contract, clause by clause."""
    x = shop.pooled()
    covariance = np.cov(x, rowvar=False)
    variances, axes = (part[..., ::-1] for part in np.linalg.eigh(covariance))
    w = np.load(folder / "components.npy").astype(np.float64)
    manifest = json.loads((folder / "manifest.json").read_text())

    assert json.loads((folder / "items.json").read_text("utf-8")) == shop.items
    assert (manifest["rows"], manifest["entries"]) == (len(x), np.count_nonzero(x))
    np.testing.assert_allclose(np.load(folder / "mean.npy"), x.mean(axis=0), rtol=3e-7)
    np.testing.assert_allclose(w @ w.T, np.eye(K), atol=1e-5)
    captured = np.diag(w @ covariance @ w.T)
    assert captured.sum() >= 0.999 * variances[:K].sum()
    np.testing.assert_allclose(captured, variances[:K], rtol=0.02)
    np.testing.assert_allclose(np.load(folder / "explained_variance.npy"), variances[:K], rtol=0.02)
    clear = axes[:, variances >= 1.1 * variances[K]]
    assert clear.size and np.linalg.norm(w @ clear, axis=0).min() >= np.cos(np.radians(10))
    return manifest


@pytest.fixture
def federation(tmp_path):
    wan = Wan(min_round_trip_ms=10, max_round_trip_ms=30)
    with Federation(
        tmp_path / "federation", list(USERS), wan=wan, policy="open", threads=1
    ) as federation:
        yield federation


def test_seven_nights_each_match_exact_pca(federation, tmp_path):
    shop, published = Shop(federation, tmp_path), []
    submitter = Terminal(federation, HOME, "submitter")
    reader = Terminal(federation, READER, "reader")

    def refresh(night, *options):
        status = submitter("job", "submit", "taste", "--id", night, *options, "--wait")
        reader("version", "export", "taste", "--out", tmp_path / "out")
        manifest = check(tmp_path / "out", shop)
        assert (manifest["job"], manifest["version"]) == (night, status["version"])
        assert manifest["parent"] == (published[-1] if published else None)
        assert manifest["warm"] == (bool(published) and "--cold" not in options)
        published.append(status["version"])

    # Monday: the first load. The same keys mean other people at each site.
    shop.loaders[OWNER]("dataset", "create", "plays", "--items", shop.stock(900))
    submitter("model", "create", "taste", "--dataset", "plays", "-k", K, "--values", "log1p")
    for site, count in USERS.items():
        shop.load(site, [f"{number:04}" for number in range(count)], "replace")
    refresh("mon")

    # Tuesday: the job is submitted first, and the scheduler runs every step twice.
    submitter("job", "submit", "taste", "--id", "tue", "--seal", "tue", "--warm")
    federation.kill("us", federation.leader("us"))
    for site, command in shop.add_a_day("tue").items():
        again = shop.loaders[site](*command)
        assert again["batches_found"] == again["batches"]
    refresh("tue", "--seal", "tue", "--warm")
    federation.start("us")
    federation.wait_ready()

    # Wednesday: a file with an unknown item saves nothing, and corrections replace rows.
    lines = [*shop.plays("eu", shop.some_users("eu", 50)), ("0001", "bootleg", 1.0)]
    refusal = shop.loaders["eu"]("ingest", "plays", shop.export("eu", lines), code=2)
    assert f"line {len(lines) + 1}: the item 'bootleg'" in refusal["message"]
    for site in USERS:
        shop.load(site, shop.some_users(site, 40), "replace")
    refresh("wed", "--cold")

    # Thursday: new items, which a site with a slow link loads at once.
    federation.slow(OWNER, "in", round_trip_ms=3000)
    shop.loaders[OWNER]("dataset", "extend", "plays", "--items", shop.stock(200))
    shop.add_a_day("thu", ["in"])
    federation.heal()
    shop.add_a_day("thu", ["eu", "us"])
    refresh("thu", "--seal", "thu", "--warm")

    # Friday: erasures.
    erased = shop.erase("eu", 60)
    shop.erase("us", 30, "--within-hours", 0, "--wait-s", 120)
    shop.erase("in", 1)
    refresh("fri")

    # Saturday: readmitted users come back with nothing of their past. The other sites are quiet.
    today = datetime.now(UTC).date()
    shop.loaders["eu"]("rows", "readmit", "plays", *erased[:25], "--from", today)
    shop.load("eu", erased[:25], "add", "--id", "sat", "--as-of", today)
    refresh("sat", "--cold")

    # Sunday: all of it at once.
    shop.loaders[OWNER]("dataset", "extend", "plays", "--items", shop.stock(150))
    shop.add_a_day("sun", USERS, "--as-of", today)
    shop.load("us", shop.some_users("us", 30), "replace")
    shop.erase("in", 12)
    refresh("sun", "--seal", "sun", "--warm")
    assert published == [1, 2, 3, 4, 5, 6, 7]
