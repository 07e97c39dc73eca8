"""Exports for a vector store: on fixed axes, and without the items that have no loadings."""

import json

import numpy as np
import pyarrow.parquet as pq
import pytest

from farspan import Model
from farspan.client.items import LocalCatalogue
from farspan.client.local import LocalVersion
from farspan.errors import BadInput
from farspan.parameters import Parameters
from farspan.versions.block import mean_products
from tests.versions.support import manifest_for

RNG = np.random.default_rng(0)
RESOLVED = (RNG.random(60) < 0.7) & (np.arange(60) // 8 != 2)  # one block has none
BASIS = np.linalg.qr(RNG.standard_normal((60, 4)) * RESOLVED[:, None])[0] * RESOLVED[:, None]
TURN = np.linalg.qr(RNG.standard_normal((4, 4)))[0]
MEAN, NAMES = RNG.random(60, "f4") + 1, [f"item {n}" for n in range(60)]


def model(loadings, names=NAMES):
    whole = Parameters(loadings.astype("f4"), MEAN, None, RESOLVED.astype("f4"))
    manifest = manifest_for(1, whole, [], 8, explained_variance=[4, 3, 2, 1][: loadings.shape[1]])
    return Model(LocalVersion(manifest, whole, mean_products(whole)), LocalCatalogue(names))


def vectors_in(folder):
    """The items' columns, names and loadings."""
    if (folder / "items.parquet").exists():
        table = pq.read_table(folder / "items.parquet").to_pydict()
        return table["column"], table.get("item"), np.array(table["loadings"])
    columns, names = folder / "columns.npy", folder / "items.json"
    loadings = np.load(folder / "components.npy").T
    assert len(np.load(folder / "mean.npy")) == len(loadings)
    return (
        np.load(columns).tolist() if columns.exists() else [*range(60)],
        json.loads(names.read_text()) if names.exists() else None,
        loadings,
    )


@pytest.mark.parametrize("format", ["npy", "parquet"])
@pytest.mark.parametrize("resolved_only", [False, True])
@pytest.mark.parametrize(("names", "k"), [(NAMES, 4), (None, 3)])
def test_items_keep_their_vectors_though_the_axes_turn(tmp_path, format, resolved_only, names, k):
    aligned = model(BASIS @ TURN, names).aligned_to(model(BASIS[:, :k], names))
    aligned.save(tmp_path, format, resolved_only=resolved_only)
    kept = np.flatnonzero(RESOLVED | (not resolved_only)).tolist()
    columns, items, loadings = vectors_in(tmp_path)
    assert (columns, items) == (kept, names and [names[column] for column in kept])
    np.testing.assert_allclose(loadings, BASIS[kept, :k], atol=1e-5)
    about = json.loads((tmp_path / "manifest.json").read_text())["vectors"]
    assert about["resolved_only"] == resolved_only and min(about["aligned_to"]["kept"]) > 0.999


@pytest.mark.parametrize("format", ["npy", "parquet"])
def test_they_are_no_model_and_give_way_to_one(tmp_path, format):
    model(BASIS).save(tmp_path, format, resolved_only=True)
    np.testing.assert_allclose(vectors_in(tmp_path)[2], BASIS[RESOLVED], atol=1e-7)
    with pytest.raises(BadInput, match="without --aligned-to and --resolved-only"):
        Model.load(tmp_path)
    model(BASIS).save(tmp_path)
    assert Model.load(tmp_path).n_features_in_ == 60 and not (tmp_path / "columns.npy").exists()
