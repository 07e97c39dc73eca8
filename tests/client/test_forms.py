"""Every form of rows gets the scores of the plain matrix, or a refusal."""

from collections import namedtuple

import numpy as np
import pandas as pd
import pyarrow as pa
import pytest

from farspan import LongTable
from farspan.errors import BadInput, NotFound
from tests.client.support import model_of

W = np.linalg.qr(np.random.default_rng(0).standard_normal((3, 2)))[0]
X = np.array([[1.0, 2.0, 3.0], [0.0, 5.0, 0.0]])
LINES = {"user_id": ["z", "a", "z", "z", "z"], "item": list("cbabc"), "count": [1, 5, 1, 2, 2]}


def model(names=None, **options):
    return model_of(W, np.full(3, 0.5), np.array([2.0, 1.0]), names, **options)


def check(scores, x=X):
    np.testing.assert_allclose(scores, (x - 0.5) @ W, atol=1e-5)


def series(columns):
    return [row for _, row in pd.DataFrame(columns).iterrows()]


def tuples(columns):
    return list(pd.DataFrame(columns).itertuples(index=False))


def shuffled(labels):
    return {labels[i]: X[:, i] for i in (2, 0, 1)}


@pytest.mark.parametrize("form", [pa.table, pd.DataFrame, series])
def test_columns_are_matched_by_label(form):
    check(model().transform(form(shuffled("012"))))
    check(model(list("abc")).transform(form(shuffled("abc"))))
    check(model(list("201")).transform(form(shuffled("201"))))
    with pytest.raises(BadInput, match="no item names, so 'c'"):
        model().transform(form(shuffled("abc")))


def test_named_tuples_are_matched_by_field():
    check(model(list("abc")).transform(tuples(shuffled("abc"))))
    with pytest.raises(BadInput, match="some have labels"):
        model(list("abc")).transform([namedtuple("Row", "c b a")(1, 2, 3), [1, 2, 3]])


@pytest.mark.parametrize("form", [pd.DataFrame, series])
def test_integer_labels_are_positions_only_if_they_cannot_be_other_items(form):
    check(model().transform(form(shuffled([0, 1, 2]))))
    for names in (list("abc"), list("012")):
        check(model(names).transform(form(X)))
    check(model(list("abc")).transform(form(X[:, :2]), pad=True), X * [1, 1, 0])
    for names, rows in (("201", X), ("ab0", X), ("abc", shuffled([0, 1, 2]))):
        with pytest.raises(BadInput, match=r"rename\(columns=str\)"):
            model(list(names)).transform(form(rows))


@pytest.mark.parametrize(
    "rows",
    [
        np.ma.masked_equal(X, 5),
        list(np.ma.masked_equal(X, 5)),
        X * 1j,
        X.astype("M8[s]"),
        [["0", "1", "2"]],
        pa.table({"0": [1, None]}),
        pd.DataFrame({"0": [1, None]}, dtype="Int64"),
        pd.DataFrame(X, columns=[0.5, 1.5, 2.5]),
        pd.DataFrame(X[:, :2], columns=[False, True]),
        pd.Series([1, 2, 3]),
    ],
)
def test_what_is_not_a_number_or_an_item_is_refused(rows):
    with pytest.raises(BadInput):
        model().transform(rows)


def grouped(lines):
    return pd.DataFrame(lines).groupby(["user_id", "item"], sort=False).sum()


@pytest.mark.parametrize("form", [pa.table, pd.DataFrame, grouped, lambda x: grouped(x)["count"]])
def test_a_long_table_has_a_row_for_each_user(form):
    assert LongTable(form(LINES)).users == ["z", "a"]
    check(model(list("abc")).transform(form(LINES)))
    counted = {"user_id": ["z", "z"], "item": ["c", "c"], "seen": np.zeros(2, "M8[s]")}
    for plain in (pa.table, pd.DataFrame):
        check(model(list("abc")).transform(plain(counted)), np.array([[0, 0, 2]]))
    for items in ([2, 1, 0, 1, 2], list("21012"), [2.0, 1, 0, 1, 2]):
        check(model().transform(form(LINES | {"item": items})))
    check(model(list("201")).transform(form(LINES | {"item": [1, 0, 2, 0, 1]})))


def test_a_user_as_a_number_and_as_text_is_one_user():
    lines = pd.DataFrame(LINES | {"user_id": [7, 8, "7", 7, "7"]})
    assert LongTable(lines).users == [7, 8]
    check(model(list("abc")).transform(lines))


def test_a_long_table_with_other_names_needs_them_said():
    table = pa.table(dict(zip(["who", "what", "n"], LINES.values(), strict=True)))
    lenient = model(list("abc"), ignore_unknown=True)
    with pytest.raises(BadInput, match="LongTable"):
        lenient.transform(table)
    columns = {"user_column": "who", "item_column": "what"}
    check(lenient.transform(LongTable(table, **columns, value_column="n")))
    counts = np.array([[1, 1, 2], [0, 1, 0]])
    check(lenient.transform(LongTable(table, **columns, value_column="none")), counts)


def test_a_pivot_and_a_bag_of_words_are_not_long_tables():
    pivot = pd.DataFrame(LINES).pivot_table("count", "user_id", "item", "sum", fill_value=0)
    check(model(list("abc")).transform(pivot), X[::-1])
    words = model(["user", "item", "count"])
    check(words.transform(pa.table(shuffled(["user", "item", "count"]))))
    check(words.transform(pa.table({"user": [7], "item": ["item"], "count": [5]})), X[1:])


@pytest.mark.parametrize(
    ("change", "error", "words"),
    [
        ({"user_id": ["z", None, "z", "z", "z"]}, BadInput, "row 2: the user"),
        ({"user_id": [1, 2.0**60, 1, 1, 1]}, BadInput, "row 2: the user"),
        ({"item": ["a", "a", "", "a", "a"]}, BadInput, "row 3: the item"),
        ({"item": list("cbabd")}, NotFound, "'d'"),
        ({"item": list("cbabd")}, BadInput, "'d'"),
        ({"count": [1, None, 1, 1, 1]}, BadInput, "finite"),
    ],
)
@pytest.mark.parametrize("form", [pa.table, pd.DataFrame])
def test_a_long_table_s_bad_line_is_named(form, change, error, words):
    with pytest.raises(error, match=words):
        model(list("abc")).transform(form(LINES | change))


def test_an_integer_that_names_another_item_is_refused():
    numbered = model(["1", "2", "900"], ignore_unknown=True)
    for call in (
        lambda: numbered.transform([{1: 1.0}]),
        lambda: numbered.fraud_score([{900: 1.0}]),
        lambda: numbered.lookup(np.array([2])),
        lambda: numbered.similar_items(1),
        lambda: numbered.recommend(X, exclude=[2]),
    ):
        with pytest.raises(BadInput, match="pass ids as text"):
            call()
    np.testing.assert_allclose(numbered.lookup_columns([2, 1]).components, W[[2, 1]], atol=1e-6)
    assert {each.item for each in numbered.similar_items("2")} == {"1", "900"}
    assert len(numbered.top_items(3)[0]) == 3
    check(numbered.aligned_to(numbered).transform(X))
    for names in (list("012"), list("ab0")):
        check(model(names).transform([dict(enumerate(row)) for row in X]))
