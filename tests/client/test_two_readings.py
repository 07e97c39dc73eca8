"""Rows that fit two readings are refused, with the way to say which is meant."""

from decimal import Decimal
from uuid import UUID

import numpy as np
import pandas as pd
import pyarrow as pa
import pytest
import scipy.sparse

from farspan import LongTable
from farspan.errors import BadInput
from farspan.inputs.columns import Columns
from farspan.inputs.options import ReadOptions
from farspan.inputs.sources import open_sources
from farspan.inputs.staging import Staged
from tests.client.support import model_of
from tests.inputs.support import read

X = np.random.default_rng(0).integers(2, size=(10, 40))
RANGED = pd.DataFrame({"item": [1, 0]}, pd.RangeIndex(2, name="user"))


def model():
    return model_of(np.eye(40, 2), np.zeros(40), np.ones(2))


@pytest.mark.parametrize("form", [np.asarray, pd.DataFrame, scipy.sparse.csr_array])
@pytest.mark.parametrize("rows", [X.T, X[:, :39].T, X[:, :39]])
def test_a_narrower_matrix_may_be_transposed_and_is_refused(rows, form):
    with pytest.raises(BadInput, match="pad=True"):
        model().transform(form(rows))


@pytest.mark.parametrize("form", [np.asarray, pd.DataFrame, scipy.sparse.csr_array])
@pytest.mark.parametrize(
    "method", ["transform", "reconstruction_error", "t_squared", "fraud_score", "recommend"]
)
def test_its_caller_may_declare_that_it_lacks_the_last_items(method, form):
    score = getattr(model(), method)
    np.testing.assert_array_equal(score(form(X[:, :10]), pad=True), score(X * (np.arange(40) < 10)))
    with pytest.raises(BadInput, match="pad=True"):
        score(form(X[:, :10]))


@pytest.mark.parametrize("form", [list, pd.DataFrame])
@pytest.mark.parametrize(
    ("rows", "other"),
    [
        ([[9, 15, 20, 3, 4], [1, 0, 2, 3, 4]], "lists of items"),
        ([[9], [15]], "lists of items"),
        ([[700, 1, 0.5], [700, 7, 0.5], [1, 1, 1]], "a table of users and items"),
    ],
)
def test_so_are_item_numbers(rows, other, form):
    with pytest.raises(BadInput, match=other):
        model().transform(form(rows))
    padded = np.pad(rows, [(0, 0), (0, 40 - len(rows[0]))])
    np.testing.assert_array_equal(model().transform(padded), padded[:, :2])


@pytest.mark.parametrize(
    ("ids", "kind"),
    [
        ([Decimal(7), Decimal(80)], pa.decimal128(38, 0)),
        ([Decimal("7.00"), Decimal("80.00")], pa.decimal128(10, 2)),
        ([UUID(int=7).bytes, UUID(int=2**127).bytes], pa.uuid()),
        ([b"jazz", "müsli".encode()], pa.binary()),
    ],
)
def test_a_reader_takes_the_ids_that_a_load_takes(ids, kind):
    column = pa.array(ids, kind)
    table = pa.table({"user": column, "item": column.take([1, 0]), "rating": [2, 3]})
    names = [str(user) for user in LongTable(table).users]
    assert read(table) == {names[0]: {names[1]: 2}, names[1]: {names[0]: 3}}
    scorer = model_of(np.eye(2), np.zeros(2), np.ones(2), names)
    assert scorer.transform(table).tolist() == [[0, 2], [3, 0]]


@pytest.mark.parametrize("use", [read, LongTable, model().transform])
def test_an_arrow_table_s_range_index_does_not_follow_a_sort(use):
    with pytest.raises(BadInput, match="reset_index"):
        use(pa.table(RANGED).sort_by("item"))


def test_its_stored_index_does():
    table = pa.table(RANGED.reset_index()).sort_by("item")
    assert read(table) == read(RANGED) == {"0": {"1": 1}, "1": {"0": 1}}
    assert LongTable(table).users == [1, 0]


def test_and_stands_first_for_a_reader_too():
    table = pa.table(pd.DataFrame({"who": ["ann"], "what": ["jazz"]}).set_index("who"))
    assert [*read(table)] == LongTable(table).users == ["ann"]


@pytest.mark.parametrize("size", ["", "1 4 1\n"])
def test_the_base_of_an_svmlight_file_is_recorded_for_readers(tmp_path, size):
    (path := tmp_path / "rows.svm").write_text(f"{size}0 1:1\n")
    assert (
        Staged(open_sources(path, ReadOptions(index_base=1)), Columns(4, None, 1)).index_base == 1
    )


def test_an_arrow_pivot_s_unnamed_index_is_no_item():
    pivot = pd.DataFrame(X[:3], [7, 2, 9], list(map(str, range(40))))
    scorer = model_of(np.eye(40, 2), np.zeros(40), np.ones(2), list(pivot.columns))
    assert scorer.fraud_score(pa.table(pivot)).tolist() == scorer.fraud_score(pivot).tolist()
