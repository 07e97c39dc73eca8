"""The model object takes rows, paths and sizes as a load and a job do."""

import numpy as np
import pandas as pd
import pytest
import scipy.sparse as sp

from farspan.errors import BadInput
from farspan.inputs.files import locate
from tests.client.support import model_of

NAMES = ["jazz", "hip-hop", "soul"]
MODEL = model_of(np.eye(3, 2), np.zeros(3), np.ones(2), NAMES, ignore_unknown=True)
REFUNDED = [19.99, 4.99, -19.99, -4.99]


@pytest.mark.parametrize("form", ["table", "coo", "csr"])
def test_an_item_that_was_bought_and_refunded_is_no_entry(form):
    values, columns = [*REFUNDED, 0.1, 0.2, 0.3], [2] * 4 + [0] * 3
    rows = {
        "table": pd.DataFrame({"user": "ann", "item": np.array(NAMES)[columns], "value": values}),
        "coo": sp.coo_array((values, ([0] * 7, columns)), (1, 3)),
        "csr": sp.csr_array((values, columns, [0, 7]), (1, 3)),
    }[form]
    matrix = MODEL.matrix(rows)
    assert (matrix.indices.tolist(), matrix.data.tolist()) == ([0], [0.6])


def test_named_tuples_that_have_lost_an_item_s_name_are_refused():
    frame = pd.DataFrame([[1, 2, 3]], columns=NAMES)
    with pytest.raises(BadInput, match="itertuples"):
        MODEL.transform(list(frame.itertuples(index=False)))


@pytest.mark.parametrize("unit", [1e-25, 1e22])
def test_standardised_picks_do_not_depend_on_the_unit(unit):
    def picks(unit):
        model = model_of(loadings, np.zeros(30), np.array([4.0, 2, 1]) * unit**2)
        return [each.item for each in model.recommend(unit * row, 5, standardise=True)[0]]

    rng = np.random.default_rng(0)
    loadings, row = np.linalg.qr(rng.standard_normal((30, 3)))[0], np.eye(1, 30) + np.eye(1, 30, 4)
    assert picks(unit) == picks(1)


@pytest.mark.parametrize("save", [MODEL.save, MODEL.axes().save], ids=["export", "axes"])
def test_a_url_is_not_taken_for_a_local_folder(save, tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    with pytest.raises(BadInput, match="looks like a URL"):
        save("s3://bucket/items")
    assert not list(tmp_path.iterdir())


def test_a_url_s_scheme_may_have_capitals(tmp_path):
    assert str(locate(f"FILE://{tmp_path}").path) == str(tmp_path)
