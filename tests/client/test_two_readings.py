"""Rows that fit two readings are refused, with the way to say which is meant."""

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


def model(first_width=0):
    made = model_of(np.eye(40, 2), np.zeros(40), np.ones(2))
    made.names.first_width = first_width
    return made


@pytest.mark.parametrize("first_width", [0, 1])
@pytest.mark.parametrize("form", [np.asarray, pd.DataFrame, scipy.sparse.csr_array])
def test_a_transposed_matrix_is_refused_though_the_dataset_may_have_been_so_narrow(
    first_width, form
):
    with pytest.raises(BadInput, match=r"may be transposed.*pad them"):
        model(first_width).transform(form(X.T))
    np.testing.assert_array_equal(model(first_width).transform(form(X[:, :10])), X[:, :2])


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
        model(first_width=1).transform(form(rows))
    padded = np.pad(rows, [(0, 0), (0, 40 - len(rows[0]))])
    np.testing.assert_array_equal(model(first_width=1).transform(padded), padded[:, :2])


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
