"""The fraud score and the index, on generated users that the fit did not see."""

import pickle

import numpy as np
import pytest
import scipy.sparse
from sklearn.metrics import roc_auc_score

from farspan.errors import BadInput
from farspan.inputs.generate import Recipe, matrix
from tests.client.support import fitted


def split(popularity, columns):
    recipe = Recipe(21_000, columns, 30, popularity, sites=1, tastes=16)
    return fitted(matrix(recipe, 0, 0, 20_000), 16), matrix(recipe, 0, 20_000)


@pytest.fixture(scope="module")
def zipf():
    return split("zipf", 2000)


@pytest.fixture(scope="module")
def equal():
    return split("equal", 12_000)


def test_the_fraud_score_is_one_less_the_mean_correlation_plus_the_unknown_share(zipf):
    model, users = zipf
    row = dict.fromkeys(users[[0]].indices[:3].tolist(), 2.0)
    a, b, c = row
    w = np.column_stack([model.components_[:, [a, b, c]], model.components_ @ model.mean_])
    full = w.T * model.explained_variance_ @ w
    partial = full[:3, :3] - np.outer(full[3, :3], full[3, :3]) / full[3, 3]
    pairs = (partial / np.sqrt(np.outer(partial.diagonal(), partial.diagonal())))[
        [0, 0, 1], [1, 2, 2]
    ]
    rows = [row, row | {2000: 1, 5000: 1}, row | {a: -1}, {a: 1}, {}, {2001: 1}]
    turned = (pairs[2] - pairs[0] - pairs[1]) / 3
    expected = [1 - np.mean(pairs), 1.4 - np.mean(pairs), 1 - turned, 0.5, 0.5, 1.5]
    np.testing.assert_allclose(model.fraud_score(rows), expected, atol=1e-5)


def test_the_fraud_score_finds_random_items_whatever_the_length(zipf):
    model, real = zipf
    rng, lengths = np.random.default_rng(0), np.diff(real.indptr)
    columns = np.concatenate([rng.choice(2000, length, replace=False) for length in lengths])
    random = scipy.sparse.csr_array((real.data, columns, real.indptr), real.shape)
    scores = model.fraud_score(scipy.sparse.vstack([real, random]))
    assert roc_auc_score(np.repeat([0, 1], 1000), scores) > 0.8
    assert abs(np.corrcoef(scores[1000:], lengths)[0, 1]) < 0.1
    assert abs(np.corrcoef(scores[:1000], lengths)[0, 1]) < 0.5


def share_in_common(found, exact):
    pairs = zip(found, exact, strict=True)
    return np.mean([len(dict(a).keys() & dict(b).keys()) / len(b) for a, b in pairs])


def test_the_index_gives_its_share_of_the_exact_items_with_exact_values(equal):
    model, users = equal
    index = model.index(users[:500], 20)
    assert index.probes
    found, exact = index.recommend(users[500:]), model.recommend(users[500:], 20)
    assert share_in_common(found, exact) >= 0.95
    values = model.inverse_transform(model.transform(users[500:]))
    values[users[500:].nonzero()] = np.nan
    for row, picks in zip(values, found, strict=True):
        items, scores = zip(*picks, strict=True)
        assert len(set(items)) == 20 and list(scores) == sorted(scores, reverse=True)
        np.testing.assert_allclose(scores, row[list(items)], atol=1e-6)
    assert b"faiss" not in (pickled := pickle.dumps(index))
    assert pickle.loads(pickled).recommend(users[500:]) == found

    barred = {item for picks in exact for item, _ in picks[:10]}
    found = index.recommend(users[500:], exclude=[*barred, 10**6])
    exact = model.recommend(users[500:], 20, exclude=barred)
    values[:, list(barred)] = np.nan
    np.testing.assert_allclose(np.array(exact)[..., 1], -np.sort(-values)[:, :20], atol=1e-6)
    assert barred.isdisjoint(item for picks in found + exact for item, _ in picks)
    assert share_in_common(found, exact) >= 0.95

    few = list(barred)[::20]
    found, exact = index.recommend(users[500:], few), model.recommend(users[500:], 20, exclude=few)
    assert set(few).isdisjoint(item for picks in found for item, _ in picks)
    assert share_in_common(found, exact) >= 0.95

    nearly_all = np.ones((1, 12_000))
    nearly_all[0, [5, 11_000]] = 0
    assert {item for item, _ in index.recommend(nearly_all)[0]} == {5, 11_000}
    assert index.recommend(users[:0]) == []


def test_the_index_of_a_small_model_is_exact(zipf):
    model, users = zipf
    found, exact = model.index(users, 5).recommend(users), model.recommend(users, 5)
    np.testing.assert_allclose(found, exact, atol=1e-5)
    with pytest.raises(BadInput, match="sample has 3 rows"):
        model.index(users[:3])
