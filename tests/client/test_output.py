"""Scores as data frames, in scikit-learn's pipelines."""

import pickle

import numpy as np
import pandas as pd
import pytest
import sklearn
from sklearn.compose import ColumnTransformer
from sklearn.pipeline import make_pipeline
from sklearn.preprocessing import StandardScaler

from farspan.errors import BadInput
from tests.client.test_forms import LINES, X, check, model

FRAME = pd.DataFrame(X, index=[1, 0], columns=list("abc")).assign(age=[30, 40])


@pytest.fixture(params=["model", "aligned"])
def step(request):
    plain = model(list("abc"))
    return plain if request.param == "model" else plain.aligned_to(plain)


def test_scores_stay_beside_their_own_rows(step):
    def columns():
        inner = make_pipeline(step, StandardScaler())
        return ColumnTransformer([("taste", inner, list("abc"))], remainder="passthrough")

    right = columns().fit_transform(FRAME)
    with sklearn.config_context(transform_output="pandas"):
        configured = columns().fit_transform(FRAME)
    for frame in configured, columns().set_output(transform="pandas").fit_transform(FRAME):
        assert frame.index.equals(FRAME.index)
        np.testing.assert_allclose(frame, right)


def test_set_output_lasts_through_a_pickle_and_stays_out_of_clones(step):
    clone = sklearn.clone(step).set_output(transform="pandas")
    assert isinstance(step.transform(X), np.ndarray)
    frame = pickle.loads(pickle.dumps(clone)).transform(pd.DataFrame(LINES))
    assert list(frame.index) == ["z", "a"] and list(frame.columns) == ["pca0", "pca1"]
    check(frame)
    assert list(clone.transform([{"a": 1}, {}]).index) == [0, 1]
    with pytest.raises(BadInput, match="pandas"):
        step.set_output(transform="numpy")


def test_the_other_methods_ignore_the_setting():
    framed, plain = model().set_output(transform="pandas"), model()
    np.testing.assert_array_equal(framed.t_squared(X), plain.t_squared(X))
    assert framed.recommend(X) == plain.recommend(X)
