"""Generated rows: repeatable in any pieces, and shaped as the recipe says."""

import hashlib
from dataclasses import replace

import numpy as np
import pytest
import scipy.sparse as sp
from sklearn.decomposition import PCA

from farspan.errors import BadInput
from farspan.inputs.generate import Recipe, chunks, matrix, planted_directions


def pooled(recipe):
    return sp.vstack([matrix(recipe, site) for site in range(recipe.sites)], format="csr")


@pytest.mark.parametrize("popularity", ["zipf", "equal"])
@pytest.mark.parametrize(("columns", "row_length"), [(2, 2), (37, 30), (1 << 26, 100)])
def test_chunks_are_the_same_rows_as_the_whole(popularity, columns, row_length):
    recipe = Recipe(3000, columns, row_length, popularity, planted=min(2, columns // 16))
    whole = matrix(recipe, 1)
    whole.check_format(full_check=True)
    assert whole.has_canonical_format and whole.shape == (recipe.site_rows(1), columns)
    starts, parts = zip(*chunks(recipe, 1, entries=77 * row_length), strict=True)
    assert starts[:2] == (0, 77) and (sp.vstack(parts) != whole).nnz == 0
    assert (matrix(replace(recipe, seed=1), 1) != whole).nnz > 0
    assert (matrix(recipe, 2, 0, 100) != whole[:100]).nnz > 0


def test_the_end_of_the_full_shape_needs_none_of_the_rows_before_it():
    recipe = Recipe(40_000_000, 8_000_000)
    sizes = [recipe.site_rows(site) for site in range(6)]
    assert sum(sizes) == recipe.rows and sizes[0] == pytest.approx(3 * sizes[5], rel=1e-6)
    assert 80_000 < matrix(recipe, 5, sizes[5] - 1000).nnz < 110_000
    assert matrix(recipe, 5, 7, 7).shape == (0, 8_000_000)


def test_zipf_items_and_users_are_heavy_tailed():
    x = pooled(Recipe(20_000, 50_000, 50))
    items, lengths = np.sort(np.bincount(x.indices, minlength=50_000)), np.diff(x.indptr)
    assert items[-500:].sum() > 0.25 * x.nnz and items[:25_000].sum() < 0.12 * x.nnz
    assert lengths.max() > 20 * np.median(lengths)


def test_equal_popularity_has_the_stated_fill():
    x = pooled(Recipe(20_000, 10_000, 100, "equal"))
    items = np.bincount(x.indices, minlength=10_000)
    assert x.nnz == pytest.approx(0.01 * 20_000 * 10_000, rel=0.01)
    assert items.std() < 0.2 * items.mean()


def test_sites_differ_in_taste():
    recipe = Recipe(60_000, 2000, 40, tastes=24, unevenness=1)
    first, second, other = matrix(recipe, 0, 0, 5000), matrix(recipe, 0, 5000), matrix(recipe, 1)
    within, between = (np.linalg.norm(first.mean(0) - x.mean(0)) for x in (second, other))
    assert between > 2 * within


@pytest.mark.parametrize("popularity", ["zipf", "equal"])
def test_planted_directions_lie_in_the_leading_components(popularity):
    recipe = Recipe(6000, 600, 20, popularity, planted=3)
    leading = np.linalg.eigh(np.cov(pooled(recipe).toarray().T))[1][:, -10:]
    assert np.linalg.norm(planted_directions(recipe) @ leading, axis=1).min() > 0.99


def test_a_wrong_recipe_names_its_bound():
    with pytest.raises(BadInput, match="row_length is 100, outside 1 to 50"):
        Recipe(10, 50)
    with pytest.raises(BadInput, match="site is 6"):
        matrix(Recipe(10, 500), 6)
    with pytest.raises(BadInput, match="rows 0 to 11"):
        matrix(Recipe(10, 500), 0, 0, 11)


@pytest.mark.parametrize(
    ("recipe", "digest"),
    [
        (Recipe(3000, 50_000, 60, planted=2), "58f28ecbfad0ec64"),
        (Recipe(300, 8_000_000, 20_000, "equal", planted=2), "ee9937fcf7ac1527"),
    ],
)
def test_a_recipe_keeps_its_rows_from_release_to_release(recipe, digest):
    x = matrix(recipe, 1)
    found = hashlib.sha256(b"".join(part.tobytes() for part in (x.indptr, x.indices, x.data)))
    assert found.hexdigest().startswith(digest)


@pytest.mark.parametrize("values", ["binary", "real"])
@pytest.mark.parametrize("popularity", ["zipf", "equal"])
def test_long_rows_have_the_stated_fill_in_any_pieces(popularity, values):
    recipe = Recipe(12_000, 30_000, 300, popularity, values=values, tastes=70)
    x = pooled(recipe)
    x.check_format(full_check=True)
    assert x.has_canonical_format and x.nnz == pytest.approx(0.01 * 12_000 * 30_000, rel=0.03)
    assert (x.data == 1).all() == (values == "binary")
    assert (matrix(recipe, 0, 70, 90) != x[70:90]).nnz == 0


@pytest.mark.parametrize("popularity", ["zipf", "equal"])
def test_planted_directions_stand_out_of_long_binary_rows(popularity):
    recipe = Recipe(20_000, 30_000, 300, popularity, planted=4, values="binary")
    x = pooled(recipe)
    leading = PCA(12, svd_solver="arpack", random_state=0).fit(x).components_
    assert np.linalg.norm(planted_directions(recipe) @ leading.T, axis=1).min() > 0.98


def test_real_values_have_dense_factors_that_fade_slowly():
    x = pooled(Recipe(6000, 3000, 300, "equal", tastes=10, values="real"))
    pca = PCA(12, svd_solver="arpack", random_state=0).fit(x)
    variances = pca.explained_variance_
    assert variances[0] < 4 * variances[9] and variances[9] > 3 * variances[10]
    assert np.abs(pca.components_[:10]).max() < 0.1
