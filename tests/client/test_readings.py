"""A reader's rows are read as `ingest` would read them, or refused."""

import pickle
import subprocess
import sys

import numpy as np
import pandas as pd
import pytest
import scipy.sparse

from farspan import LongTable
from farspan.errors import BadInput
from tests.client.support import model_of

RNG = np.random.default_rng(0)
W = np.linalg.qr(RNG.standard_normal((20, 3)))[0]
X = RNG.integers(3, size=(4, 20))
SHELVES = [f"shelf{i}" for i in range(20)]


def model(names=None, mean=0.5, **options):
    return model_of(W, np.full(20, mean), np.array([3.0, 2, 1]), names, **options)


def close(actual, expected):
    np.testing.assert_allclose(actual, expected, atol=1e-5)


@pytest.mark.parametrize("odd", [["books", "clicks"], ["video"], ["song", "movie", "data"], []])
@pytest.mark.parametrize("users", ["index", "column"])
def test_a_pivot_is_wide_whatever_its_items_are_called(odd, users):
    names = [*odd, *SHELVES[len(odd) :]]
    frame = pd.DataFrame(X, pd.Index([7, 8, 9, 10], name="user"), names)
    frame = frame if users == "index" else frame.reset_index()
    lenient = model(names, ignore_unknown=True)
    close(lenient.transform(frame), lenient.transform(X))
    close(lenient.fraud_score(frame), lenient.fraud_score(X))


def test_a_table_that_may_be_long_or_wide_is_refused():
    lenient = model(["books", "clicks", *map(str, range(18))], ignore_unknown=True)
    frame = pd.DataFrame({"books": [3], "clicks": [2]}, pd.Index(["ann"], name="user"))
    with pytest.raises(BadInput, match="may hold items, or the values of one item"):
        lenient.transform(frame)
    close(lenient.transform(LongTable(frame)), lenient.transform([{"3": 2}]))


def test_an_integer_that_is_one_item_s_name_is_refused():
    named = model([*SHELVES[:19], "3"])
    close(named.transform([{4: 1}]), named.transform([{"shelf4": 1}]))
    for row in {3: 1}, {3: 1, 4: 1, 9: 1}:
        with pytest.raises(BadInput, match="pass ids as text"):
            named.transform([row])


def test_a_position_may_be_an_integer_and_a_matrix_a_dictionary_of_keys():
    table = pd.DataFrame({"a": [2], "b": [5], "c": ["ann"]})
    lines = LongTable(table, user_column=3, item_column=2, value_column=1)
    close(model().transform(lines), model().transform([{5: 2}]))
    close(model().transform(scipy.sparse.dok_matrix(X)), model().transform(X))


@pytest.mark.parametrize("level", [0, 1e3, 1e6])
def test_the_reconstruction_error_keeps_its_bound_beside_a_large_mean(level):
    readings, centred = model(mean=level), RNG.standard_normal((50, 20))
    centred[::2, 7] = -level  # an item that the row lacks
    basis = np.linalg.qr(readings.components_.T.astype(float))[0]
    exact = np.square(centred - centred @ basis @ basis.T).sum(axis=1)
    errors = abs(readings.reconstruction_error(level + centred) - exact)
    assert (errors <= 1e-6 * np.square(centred).sum(axis=1)).all()


def test_and_with_components_that_are_only_nearly_orthonormal():
    rows = RNG.standard_normal((9, 3)) @ W.T
    shrunk = model_of(W @ (np.eye(3) - 2e-5), np.zeros(20), np.ones(3))
    assert (shrunk.reconstruction_error(rows) <= 1e-6 * np.square(rows).sum(axis=1)).all()


AFTER_THE_MAIN_THREAD = """
import pickle, sys, threading
import farspan.client.scoring as scoring

scoring._FLOPS_PER_THREAD, scoring.usable_cores = 1, lambda: 2
model = pickle.load(sys.stdin.buffer)
rows = [{1: 1, 2: 1}]
first = model.transform(rows)

def serve():
    threading.main_thread().join()
    print((model.transform(rows) == first).all())

threading.Thread(target=serve).start()
"""


def test_a_model_works_on_when_the_main_thread_has_ended():
    command = [sys.executable, "-c", AFTER_THE_MAIN_THREAD]
    assert subprocess.check_output(command, input=pickle.dumps(model())) == b"True\n"


@pytest.mark.parametrize("count", [18, 20])
def test_every_id_from_0_up_is_still_no_list_of_columns(count):
    late = model([*(str(n) for n in range(20) if n != 15), "15"])
    late.transform([{n: 1} for n in range(15)])
    with pytest.raises(BadInput, match="pass ids as text"):
        late.transform([{n: 1} for n in range(count)])


def test_aligned_scores_take_a_narrower_matrix_too():
    aligned = model().aligned_to(model())
    close(aligned.transform(X[:, :4], pad=True), aligned.transform(X * (np.arange(20) < 4)))
