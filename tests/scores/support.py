"""Two sites of real nodes, and rows of users with tastes."""

from contextlib import contextmanager

import numpy as np
import pyarrow.parquet as pq
import scipy.sparse as sp

from farspan import Client
from farspan.jobs.api import JobRequest
from farspan.rows.batch import Batch
from farspan.sim.federation import Federation
from farspan.specs import ModelSpec

TOLERANCE = 1e-4  # of a component's deviation
MEMORY_BYTES = 2**28  # with which a part has up to 14,000 rows


def users(count, width=600, seed=0, tastes=6, length=20):
    """Counts of items, four in five of which are of the user's own taste."""
    rng = np.random.default_rng(seed)
    row = np.repeat(np.arange(count), 2 + rng.poisson(length, count))
    items = (width * rng.random(len(row)) ** 2).astype(int)
    liked = items // tastes * tastes + rng.integers(tastes, size=count)[row]
    items = np.where(rng.random(len(row)) < 0.8, liked, items) % width
    return sp.csr_array((rng.integers(1, 4, len(row)).astype("f4"), (row, items)), (count, width))


def keys(count, prefix="u"):
    return [f"{prefix}{number}" for number in range(count)]


class Sites:
    """`here` is the site whose rows are scored, and `there` the other."""

    def __init__(self, federation):
        self.federation, self.site = federation, federation.sites[0]
        self.here, self.there = (Client(federation.connect(site)) for site in federation.sites)
        self.scores = Client(federation.connect(self.site, "scorer")).scores
        self._batches = 0

    def declare(self, name, columns=600, **options):
        """A dataset that both sites can load, and a model of the same name."""
        self.here.rows.create_dataset(name, columns, **options)
        self.here.jobs.create_model(ModelSpec(name=name, dataset=name, k=5, max_privacy_cost=1))
        self.here.jobs.wait_declared(name)

    def put(self, dataset, row_keys, rows, client=None, op="replace", **options):
        self._batches += 1
        batch = Batch.from_matrix(row_keys, rows, op)
        (client or self.here).rows.put(dataset, f"b{self._batches}", batch, **options)

    def fill(self, name, rows, **options):
        """Declare and load a dataset, with these rows here and others there. Returns their keys."""
        self.declare(name, **{"columns": rows.shape[1], **options})
        self.put(name, row_keys := keys(rows.shape[0]), rows)
        self.put(name, keys(1000, "far"), users(1000, rows.shape[1], seed=99), self.there)
        return row_keys

    def erase(self, dataset, row_keys, **options):
        self.here.rows.erase(dataset, row_keys, **options)

    def fit(self, model, dataset=None, k=5, **spec):
        """Run a job, after declaring the model if it has a dataset of another name."""
        if dataset:
            spec = ModelSpec(name=model, dataset=dataset, k=k, max_privacy_cost=1, **spec)
            self.here.jobs.create_model(spec)
            self.here.jobs.wait_declared(model)
        status = self.here.jobs.wait(self.here.jobs.submit(JobRequest(model=model)).job)
        assert status.state == "committed", status
        return self.here.model(model, status.version, wait_s=60, ignore_unknown=True)


@contextmanager
def sites_in(folder, policy="open"):
    options = {"policy": policy, "threads": 2, "memory_bytes": MEMORY_BYTES}
    with Federation(folder, 2, wan=None, **options) as federation:
        yield Sites(federation)


def read(folder, **options):
    """Each key's line, which must be its only one."""
    lines = pq.read_table(folder, **options).to_pylist()
    by_key = {line["key"]: line for line in lines}
    assert len(by_key) == len(lines)
    return by_key


def check(lines, transformer, row_keys, rows):
    """Exactly these users have lines, with the scores of `transform`."""
    assert sorted(lines) == sorted(row_keys)
    model = getattr(transformer, "model", transformer)
    errors = np.array([lines[key]["scores"] for key in row_keys]) - transformer.transform(rows)
    assert (np.abs(errors) <= TOLERANCE * np.sqrt(model.explained_variance_)).all()


def check_picks(picks, model, rows, top):
    """They are as good as those of `recommend`, one by one. Near-ties may swap."""
    wanted = model.recommend(rows, top)
    values = [dict(row) for row in model.recommend(rows, model.n_features_in_)]
    for found, best, value in zip(picks, wanted, values, strict=True):
        assert len(set(found)) == len(found)
        np.testing.assert_allclose([value[x] for x in found], [x.score for x in best], 1e-4, 1e-5)
