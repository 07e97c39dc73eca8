"""The model object, export, report and commands, against scikit-learn."""

import json
import pickle
import re
import tracemalloc

import numpy as np
import pandas as pd
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
import scipy.sparse
from msgspec.structs import fields, replace
from sklearn.decomposition import PCA
from sklearn.feature_extraction.text import TfidfTransformer
from sklearn.frozen import FrozenEstimator
from sklearn.linear_model import Ridge
from sklearn.model_selection import cross_val_score
from sklearn.pipeline import make_pipeline

from farspan import Client, Model
from farspan.cli import main
from farspan.client.export import export
from farspan.client.items import ItemNames, LocalCatalogue
from farspan.errors import BadInput, NotFound, Unavailable
from farspan.parameters import Parameters
from farspan.report.html import render
from farspan.rows.routes import serve_rows
from farspan.specs import Cut, Quality, RoundTimes, Weighting
from farspan.versions.service import VersionService
from tests.support.syncs import recording_syncs
from tests.test_compatible import RELEASED
from tests.versions.support import publish, running_site

COLUMNS, K = 300, 6
NAMES = ["007", "NA", "<script>alert(1)</script>", *(f"item {i}" for i in range(3, COLUMNS))]
ROTATION = np.eye(K, dtype=np.float32)[::-1]


def made_up_rows():
    rng = np.random.default_rng(0)
    x = rng.poisson(2 / np.arange(1, COLUMNS + 1) ** 0.6 * rng.gamma(2, size=(400, 1)))
    x[7] = 0
    return x.astype(np.float64)


X = made_up_rows()
PLAIN = PCA(K, svd_solver="full").fit(X)
TFIDF = TfidfTransformer().fit(X)
WEIGHTED = PCA(K, svd_solver="full").fit(TFIDF.transform(X).toarray())


async def publish_pca(services, number, pca, idf=None, **fields):
    block = Parameters(pca.components_.T.astype("f4"), pca.mean_.astype("f4"), idf)
    total = pca.explained_variance_[0] / pca.explained_variance_ratio_[0]
    fields |= {
        "explained_variance": pca.explained_variance_.tolist(),
        "total_variance": total.item(),
    }
    return await publish(services, number, block, width=64, rows=len(X), **fields)


async def fill(site, dataset):
    services = [versions for _, versions in site.services.values()]
    weighting = Weighting(idf=True, row_norm="unit")
    await publish_pca(
        services, 1, WEIGHTED, TFIDF.idf_.astype("f4"), weighting=weighting, dataset=dataset
    )
    axes = {"rotation": ROTATION.tobytes(), "drift_radians": [0.01 * i for i in range(K)]}
    manifest = await publish_pca(services, 2, PLAIN, dataset=dataset, **axes)
    account = {
        "parent": 1,
        "seconds": 4.5,
        "wan_bytes": 3_500_000,
        "coordinator": "a",
        "link_bytes": {"a": {"b": 1_500_000}, "b": {"a": 2_000_000}},
        "cuts": {"a": Cut("d", 12, manifest.cutoff_us, COLUMNS)},
        "timeline": {"a": [RoundTimes(name="round 1", wall_s=1.5)]},
    }
    await services[1].amend(replace(manifest, **account))


@pytest.fixture(scope="module")
def client(tmp_path_factory):
    folder = tmp_path_factory.mktemp("site")
    with running_site(folder, lambda h: (serve_rows(h), VersionService(h))) as (site, run):
        dataset = Client(site.connect()).rows.create_dataset("d", items=[*NAMES, "newer item"])
        run(fill(site, dataset))
        with Client(site.connect("reader")) as client:
            yield client


def close(actual, expected):
    np.testing.assert_allclose(actual, expected, rtol=1e-5, atol=1e-5)


def test_attributes_match_scikit_learn(client):
    model = client.model("m")
    for name in (
        *("components_", "mean_", "explained_variance_", "explained_variance_ratio_"),
        *("singular_values_", "noise_variance_", "n_components_", "n_features_in_", "n_samples_"),
    ):
        close(getattr(model, name), getattr(PLAIN, name))
    assert model.feature_names_in_.tolist() == NAMES
    assert model.feature_names_in_[np.array([2, 0])].tolist() == [NAMES[2], NAMES[0]]
    assert model.idf_ is None
    close(model.rotation_, ROTATION)


@pytest.mark.parametrize("cache_bytes", [0, 5000, 2**20])
@pytest.mark.parametrize(
    "form", [np.array, scipy.sparse.csr_matrix, scipy.sparse.coo_array, "dict"]
)
def test_transform_matches_scikit_learn(client, form, cache_bytes):
    def given(x):
        if form != "dict":
            return form(x)
        return [{NAMES[i]: row[i] for i in np.flatnonzero(row)} for row in x]

    plain, weighted = (client.model("m", n, cache_bytes=cache_bytes) for n in (2, 1))
    for x in (X[7:8], X[:2], X):
        close(plain.transform(given(x)), PLAIN.transform(x))
        close(weighted.transform(given(x)), WEIGHTED.transform(TFIDF.transform(x).toarray()))
    assert plain.transform(given(X[:0])).shape == (0, K)


def test_a_table_is_scored_by_the_names_of_its_columns(client):
    backwards = pa.table(dict(zip(NAMES[::-1], X.T[::-1], strict=True)))
    close(client.model("m").transform(backwards), PLAIN.transform(X))
    few = pa.table({"NA": [2, 0], "newer item": [1, 1], "007": [0, 5]})
    with pytest.raises(NotFound, match="newer item"):
        client.model("m").transform(few)
    model = client.model("m", ignore_unknown=True)
    close(model.transform(few), model.transform([{"NA": 2}, {"007": 5}]))


def test_a_sparse_frame_is_scored_without_being_made_dense(client):
    model, users = client.model("m"), 20_000
    rows = scipy.sparse.random_array((users, len(NAMES)), density=0.001, rng=0)
    frame = pd.DataFrame.sparse.from_spmatrix(rows.astype(bool).astype(int), columns=NAMES)
    close(model.transform(frame), model.transform(rows.astype(bool)))
    tracemalloc.start()
    model.matrix(frame)
    peak_bytes = tracemalloc.get_traced_memory()[1]
    tracemalloc.stop()
    assert peak_bytes < 8 * users * len(NAMES) / 4


def test_wrong_rows_are_a_value_error_that_keeps_its_own_words(client):
    with pytest.raises(ValueError, match=r"^rows must be a list"):
        client.model("m").transform({"NA": 1})


def test_integer_labels_are_never_passed_over(client):
    model, backwards = client.model("m"), pd.DataFrame(X).iloc[:, ::-1]
    close(model.transform(pd.DataFrame(X)), PLAIN.transform(X))
    with pytest.raises(BadInput, match=r"rename\(columns=str\)"):
        model.transform(backwards)
    model.names = ItemNames(LocalCatalogue(None), COLUMNS)
    close(model.transform(backwards), PLAIN.transform(X))
    close(model.transform(pd.DataFrame({70: [2], 3: [5]})), model.transform([{70: 2, 3: 5}]))


def test_rows_of_another_form_are_told_the_forms_that_work(client):
    with pytest.raises(BadInput, match=r"one \{item: value\} for each row"):
        client.model("m").recommend([["NA", "007"]])


def test_scoring_a_short_row_downloads_no_block(client, monkeypatch):
    model, request, paths = client.model("m"), client.connection.request, []

    def record(verb, path, **options):
        paths.append(path)
        return request(verb, path, **options)

    monkeypatch.setattr(client.connection, "request", record)
    for _ in range(2):
        model.reconstruction_error([{0: 1.0, 299: 2.0}])
    once = ["/v1/datasets/d/lookup"]  # whether the items are named by numbers
    assert paths == once + 2 * ["/v1/models/m/versions/2/items"]


def test_fraud_scores(client):
    model, scores = client.model("m"), PLAIN.transform(X)
    rebuilt = PLAIN.inverse_transform(scores)
    close(model.inverse_transform(scores), rebuilt)
    close(model.reconstruction_error(X), np.square(X - rebuilt).sum(axis=1))
    close(model.t_squared(X), (scores**2 / PLAIN.explained_variance_).sum(axis=1))


def test_rankings_match_brute_force(client, monkeypatch):
    monkeypatch.setattr("farspan.client.fitted._SCORES_AT_ONCE", 256)
    model = client.model("m")

    def check(found, values, n):
        best = np.argsort(-values, kind="stable")[:n]
        assert [item for item, _ in found] == [NAMES[i] for i in best]
        close([abs(score) for _, score in found], np.abs(values[best]))

    rebuilt = PLAIN.inverse_transform(PLAIN.transform(X[:9]))
    for found, values, row in zip(model.recommend(X[:9], 5), rebuilt, X, strict=False):
        check(found, np.where(row > 0, -np.inf, values), 5)
    check(model.recommend(X[:1], 3, exclude_seen=False)[0], rebuilt[0], 3)
    assert len(model.recommend(X[:1], 1000)[0]) == np.sum(X[0] == 0)

    covariance = PLAIN.components_.T * PLAIN.explained_variance_ @ PLAIN.components_
    correlation = covariance[70] / np.sqrt(covariance[70, 70] * covariance.diagonal())
    correlation[70] = -np.inf
    check(model.similar_items("item 70", 4), correlation, 4)

    for found, component in zip(model.top_items(3), PLAIN.components_, strict=True):
        check(found, np.abs(component), 3)
        close([s.score for s in found], [component[NAMES.index(s.item)] for s in found])


def test_bad_rows_and_items_are_named(client):
    model = client.model("m")
    close(model.lookup(["007", 7, "NA"]).mean, PLAIN.mean_[[0, 7, 1]])
    for item in ("newer item", "nothing", COLUMNS, -1):
        with pytest.raises(NotFound, match=str(item)):
            model.lookup([item])
    for rows in (
        X[0],
        np.hstack([X, X]),
        {"NA": 1},
        [{"NA": "x"}],
        [{1.5: 1}],
        [{}, {"NA": np.nan}],
    ):
        with pytest.raises(BadInput):
            model.transform(rows)
    lenient = client.model("m", ignore_unknown=True)
    row = {"NA": 2, "newer item": 1, "nothing": 4}
    close(lenient.transform([row]), model.transform([{"NA": 2}]))
    close(lenient.transform(np.hstack([X, X])), PLAIN.transform(X))


def test_export(client, tmp_path):
    weighted, plain = client.model("m", 1), client.model("m")
    export(weighted, tmp_path / "npy")
    close(np.load(tmp_path / "npy/idf.npy"), TFIDF.idf_)
    export(plain, tmp_path / "npy")
    assert not (tmp_path / "npy/idf.npy").exists()
    for name in ("components", "mean", "explained_variance", "rotation"):
        np.testing.assert_array_equal(
            np.load(tmp_path / f"npy/{name}.npy"), getattr(plain, name + "_")
        )
    manifest = json.loads((tmp_path / "npy/manifest.json").read_text())
    assert [manifest[f] for f in ("rows", "rounds", "seconds", "wan_bytes")] == [400, 3, 4.5, 3.5e6]

    export(weighted, tmp_path, "parquet")
    table = pq.read_table(tmp_path / "items.parquet").to_pydict()
    assert table["item"] == NAMES
    close(table["loadings"], WEIGHTED.components_.T)
    close(table["idf"], weighted.idf_)


def test_an_export_s_manifest_appears_only_once_its_files_are_synced(client, tmp_path):
    with recording_syncs() as synced:
        export(client.model("m"), tmp_path / "whole")
    assert {path.name for path in synced} >= {path.name for path in tmp_path.glob("whole/*")}
    with recording_syncs(fails=lambda path: path.name == "mean.npy"), pytest.raises(Unavailable):
        export(client.model("m"), tmp_path / "failed")
    assert not list(tmp_path.glob("failed/*"))


def test_an_export_leaves_nothing_of_another_version_in_the_other_format(client, tmp_path):
    export(client.model("m", 1), tmp_path)
    export(client.model("m"), tmp_path, "parquet")
    assert not (tmp_path / "components.npy").exists() and not (tmp_path / "mean.npy").exists()
    export(client.model("m", 1), tmp_path)
    assert not (tmp_path / "items.parquet").exists()


def same_model(copy, model):
    assert copy.manifest == model.manifest and copy.feature_names_in_.tolist() == NAMES
    rows = [{"NA": 2, "item 70": 1}, {"007": 1}]
    np.testing.assert_allclose(copy.transform(rows), model.transform(rows), rtol=1e-12)
    close(copy.reconstruction_error(X), model.reconstruction_error(X))
    assert [s.item for s in copy.recommend(rows)[0]] == [s.item for s in model.recommend(rows)[0]]


def test_a_pickle_has_its_version_and_no_keys(client, monkeypatch):
    model = client.model("m", 1, ignore_unknown=True)
    pickled = pickle.dumps(model)
    for secret in (b"PRIVATE KEY", b"CERTIFICATE", bytes(client.connection.profile), b"127.0."):
        assert secret not in pickled
    with monkeypatch.context() as patch:
        patch.delattr(type(client.connection), "request")
        copy = pickle.loads(pickled)
        copy.recommend([{"NA": 1, "newer item": 1}])
    same_model(copy, model)


@pytest.mark.parametrize("format", ["npy", "parquet"])
@pytest.mark.parametrize("version", [1, 2])
def test_a_saved_model_opens_with_no_site(client, tmp_path, format, version):
    model = client.model("m", version)
    model.save(tmp_path, format)
    same_model(Model.load(tmp_path), model)
    Model.load(tmp_path).save(tmp_path)
    same_model(Model.load(tmp_path), model)


def test_readers_of_other_releases_can_open_a_saved_or_pickled_model(client, tmp_path):
    """Released readers refuse a field that they do not know, even if it is null."""
    model = client.model("m", 1)
    model.save(tmp_path)
    saved, state = json.loads((tmp_path / "manifest.json").read_bytes()), model.__getstate__()
    pickled = json.loads(state["manifest"])
    for manifest in saved, pickled:
        assert set(manifest["model"]) == set(RELEASED[0][1].split())
        manifest["model"]["of_a_later_release"] = 1
    (tmp_path / "manifest.json").write_text(json.dumps(saved))
    same_model(Model.load(tmp_path), model)
    (copy := Model.__new__(Model)).__setstate__(state | {"manifest": json.dumps(pickled).encode()})
    same_model(copy, model)


@pytest.mark.parametrize(
    "name", ["components.npy", "mean.npy", "idf.npy", "items.json", "manifest.json"]
)
def test_a_damaged_folder_is_refused(client, tmp_path, name):
    client.model("m", 1).save(tmp_path)
    path = tmp_path / name
    whole = path.read_bytes()
    changed = whole[:-3] + bytes([whole[-3] ^ 1]) + whole[-2:]
    for content in (whole[:-9], b"", *([changed] if name != "manifest.json" else []), None):
        path.unlink() if content is None else path.write_bytes(content)
        with pytest.raises(BadInput, match=str(tmp_path)):
            Model.load(tmp_path)


@pytest.mark.parametrize("wrap", [lambda model: model, FrozenEstimator])
def test_the_model_is_a_step_of_a_pipeline(client, wrap):
    y, rows = X[:, :5].sum(axis=1), scipy.sparse.csr_array(X)
    ours = make_pipeline(wrap(client.model("m")), Ridge())
    theirs = make_pipeline(FrozenEstimator(PLAIN), Ridge())
    close(cross_val_score(ours, rows, y, error_score="raise"), cross_val_score(theirs, X, y))
    close(pickle.loads(pickle.dumps(ours.fit(rows, y))).predict(X), theirs.fit(X, y).predict(X))
    assert list(ours[:-1].get_feature_names_out()) == list(PLAIN.get_feature_names_out())
    close(make_pipeline(wrap(client.model("m"))).transform(X), PLAIN.transform(X))


def test_the_report_keeps_item_names_as_text(client):
    page = render(client.model("m"))
    assert "&lt;script&gt;alert(1)" in page and "<script" not in page
    assert page.count("data:image/svg+xml") == 5 and "1.5 MB" in page


def test_the_report_shows_a_version_whose_optional_figures_are_null(client):
    model = client.model("m")
    optional = [each.name for each in fields(Quality) if each.default is None]
    stated = dict.fromkeys([*optional, "missed_estimate"], 0.5)
    for name in stated:
        quality = replace(model.manifest.solution.quality, **stated | {name: None})
        solution = replace(model.manifest.solution, quality=quality)
        model.manifest = replace(model.manifest, solution=solution)
        assert "None" not in re.sub(r'src="[^"]*"', "", render(model))


def test_commands(client, tmp_path, capsys):
    def farspan(*words, code=0):
        with pytest.raises(SystemExit) as ended:
            main(
                ["version", *map(str, words), "--json", "--profile", str(client.connection.profile)]
            )
        assert ended.value.code == code
        return json.loads(capsys.readouterr().out)

    assert [s["latest"] for s in farspan("list", "m")] == [False, True]
    assert farspan("list", "m")[0]["missed_estimate"] == pytest.approx(4e-4 + 3e-3)
    assert farspan("show", "m", "--version", 1)["job"] == "job-1"
    assert farspan("wait", "m", "--after", 1)["version"] == 2
    assert farspan("wait", "m", "--after", 2, "--timeout", "0.1s", code=75)["error"] == "NotReady"
    assert farspan("rollback", "m", code=77)["error"] == "Forbidden"
    close(farspan("lookup", "m", "007")["components"], PLAIN.components_.T[:1])
    assert len(farspan("similar", "m", "007", "-n", 3)) == 3
    farspan("export", "m", "--out", tmp_path, "--format", "parquet")
    farspan("report", "m", "--out", tmp_path / "m.html")
    assert {"items.parquet", "m.html"} <= {path.name for path in tmp_path.iterdir()}
