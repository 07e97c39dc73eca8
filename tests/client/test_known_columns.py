"""What a version says of its columns, from a load through a job to readers at each site."""

import pickle

import numpy as np
import pandas as pd
import pytest

from farspan import Client, LongTable, Model
from farspan.errors import BadInput
from farspan.inputs.options import ReadOptions
from farspan.jobs.api import JobRequest
from farspan.sim.federation import Federation
from farspan.specs import ModelSpec

RNG = np.random.default_rng(0)
X = np.repeat(np.eye(6)[RNG.integers(6, size=600)], 10, axis=1) * RNG.integers(2, size=(600, 60))
X[:, 0] += 1
USERS, ITEMS = X.nonzero()
FROM_ONE = pd.DataFrame({"user": USERS, "item": ITEMS + 1, "count": X[USERS, ITEMS]})


@pytest.fixture(scope="module")
def models(tmp_path_factory):
    """Only the first site loads a table. The dataset grows from 60 columns to 70."""
    folder = tmp_path_factory.mktemp("sim")
    with Federation(folder, 2, wan=None, policy="open", threads=1) as federation:
        first, second = (Client(federation.connect(site)) for site in federation.sites)
        first.rows.create_dataset("d", 60)
        first.jobs.create_model(ModelSpec(name="m", dataset="d", k=5))
        first.jobs.wait_declared("m")
        first.ingest("d", FROM_ONE, options=ReadOptions(index_base=1))
        second.ingest("d", X)
        first.rows.widen("d", 70)
        first.jobs.wait(first.jobs.submit(JobRequest(model="m")).job)
        here, there = (client.model("m", wait_s=60) for client in (first, second))
        there.save(saved := tmp_path_factory.mktemp("saved"))
        yield [here, there, pickle.loads(pickle.dumps(there)), Model.load(saved)]


def test_a_table_needs_its_base_if_the_dataset_was_loaded_with_one(models):
    for model in models:
        for table in FROM_ONE, pd.crosstab(FROM_ONE.user, FROM_ONE.item):
            with pytest.raises(BadInput, match="numbered from 1"):
                model.transform(table)
        scores = model.transform(LongTable(FROM_ONE, index_base=1))
        np.testing.assert_allclose(scores, model.transform(X, pad=True))


def test_a_narrower_matrix_is_refused_with_the_remedy(models):
    for model in models:
        for rows in X, X[:30].T, pd.DataFrame(X[:, :30]), [[9, 15, 20]]:
            with pytest.raises(BadInput, match="pad=True"):
                model.transform(rows)
        assert model.transform(X, pad=True).shape == (600, 5)


def test_a_version_has_its_components_gram_matrix(models):
    w = models[0].components_.astype(float)
    for model in models[:3]:
        gram = np.frombuffer(model.manifest.solution.gram, "<f4").reshape(5, 5)
        np.testing.assert_allclose(gram, w @ w.T, rtol=1e-7, atol=1e-12)
