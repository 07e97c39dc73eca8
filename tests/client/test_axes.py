"""Scores on the axes of an earlier version."""

import pickle

import numpy as np
import pytest
import scipy.sparse
from msgspec.structs import replace
from sklearn.linear_model import LogisticRegression
from sklearn.metrics import roc_auc_score

from farspan import Axes
from farspan.client import axes
from farspan.errors import BadInput, Conflict
from farspan.specs import Weighting
from tests.client.drifting import Shop
from tests.client.support import fitted, model_of

RNG = np.random.default_rng(0)
BASIS = np.linalg.qr(RNG.standard_normal((40, 40)))[0]
TURN = np.linalg.qr(RNG.standard_normal((4, 4)))[0]
MEAN, VARIANCE, X = RNG.random(40) + 1, np.array([4.0, 3, 2, 1]), RNG.random((7, 40))
NAMES = [f"item {i}" for i in range(40)]
OLD = model_of(BASIS[:, :4], MEAN, VARIANCE, NAMES)


def close(actual, expected):
    np.testing.assert_allclose(actual, expected, atol=1e-5)


def test_a_row_keeps_its_scores_though_the_axes_turn_and_the_mean_moves(tmp_path):
    new = model_of(BASIS[:, :4] @ TURN, 1.2 * MEAN, VARIANCE, NAMES)
    OLD.axes().save(tmp_path / "axes")
    OLD.save(tmp_path / "model")
    pickled = pickle.loads(pickle.dumps(OLD.axes()))
    for given in OLD, pickled, tmp_path / "axes", str(tmp_path / "model"):
        close(new.aligned_to(given).transform(X), OLD.transform(X))
    close(pickle.loads(pickle.dumps(new.aligned_to(OLD))).transform(X), OLD.transform(X))
    close(new.aligned_to(new.aligned_to(OLD).axes()).transform(X), OLD.transform(X))


def test_items_are_matched_by_name():
    new = model_of(BASIS[::-1, :6], MEAN[::-1], np.ones(6), NAMES[::-1])
    close(new.aligned_to(OLD).transform(X[:, ::-1]), OLD.transform(X))


def test_a_new_trend_does_not_take_the_place_of_a_lost_axis():
    new = model_of(BASIS[:, [9, 0, 1, 2]], MEAN, np.array([100.0, 4, 3, 2]), NAMES)
    aligned = new.aligned_to(OLD)
    close(aligned.kept_, [1, 1, 1, 0])
    close(aligned.transform(X), OLD.transform(X) * [1, 1, 1, 0])


def test_a_sample_of_the_items_is_nearly_as_good_as_all(monkeypatch):
    shop = Shop(items=6000, new=50, gone=20)
    old, new = (fitted(shop.users(3000, night)[0], 12) for night in (0, 20))
    rows = shop.users(200, 20)[0]
    exact = new.aligned_to(old).transform(rows)
    monkeypatch.setattr(axes, "SAMPLE_ITEMS", 1000)
    assert len(old.axes().mean) == 1000
    assert np.linalg.norm(new.aligned_to(old).transform(rows) - exact) < 0.05 * np.linalg.norm(
        exact
    )


def test_renewed_axes_outlast_all_of_their_items():
    shop = Shop(new=25, gone=25)
    first = fitted(shop.users(4000, 0)[0], 12)
    rows, labels = shop.users(4000, 0)
    classifier = LogisticRegression().fit(first.transform(rows), labels)
    kept = first.axes()
    for night in 7, 14, 21, 28:
        model = fitted(shop.users(4000, night)[0], 12)
        aligned = model.aligned_to(kept)
        kept = aligned.axes()
    rows, labels = shop.users(4000, 28)
    retrained = LogisticRegression().fit(model.transform(rows), labels)
    best = roc_auc_score(labels, retrained.decision_function(model.transform(rows)))
    assert (
        roc_auc_score(labels, classifier.decision_function(aligned.transform(rows))) > best - 0.03
    )
    with pytest.raises(Conflict, match="too few of the items"):
        model.aligned_to(first)


def test_other_axes_are_refused(tmp_path):
    own = OLD.axes()
    for change in {"dataset": "other"}, {"weighting": Weighting(idf=True)}:
        with pytest.raises(BadInput, match="the axes are for dataset"):
            OLD.aligned_to(own._replace(origin=replace(own.origin, **change)))
    with pytest.raises(BadInput, match="keep"):
        OLD.aligned_to(1)
    own.save(path := tmp_path / "axes")
    whole = path.read_bytes()
    at = whole.index(own.loadings.tobytes())
    for content in b"", whole[:-9], whole[:at] + b"junk" + whole[at + 4 :], None:
        path.unlink() if content is None else path.write_bytes(content)
        with pytest.raises(BadInput, match=str(path)):
            Axes.load(path)


def test_a_matrix_from_before_new_items_is_scored():
    early = np.hstack([X[:, :30], np.zeros((7, 10))])
    for form in np.asarray, scipy.sparse.csr_array:
        rows = form(X[:, :30])
        close(OLD.transform(rows, pad=True), OLD.transform(early))
        assert OLD.recommend(rows, pad=True) == OLD.recommend(early) and rows.shape == (7, 30)
        close(OLD.fraud_score(rows, pad=True), OLD.fraud_score(early))
