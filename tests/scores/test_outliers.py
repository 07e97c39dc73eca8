"""Bots are found although they were among the rows that the version was computed from."""

import numpy as np
import pytest
import scipy.sparse as sp

from farspan.inputs.generate import Recipe, matrix
from farspan.scores import anomaly
from farspan.specs import Weighting
from tests.scenarios.commands import Terminal
from tests.scores.bots import areas, bots_among, labelled
from tests.scores.support import keys, read, sites_in, users

HONEST = {
    "tastes": users(6000, 2000),
    "zipf": matrix(Recipe(6000, 2000, 40, sites=1, tastes=16), 0),
}
REASONS = {"farm": "large values", "crawler": ("too many items", "rare items", "unrelated items")}


@pytest.fixture(scope="module")
def sites(tmp_path_factory):
    with sites_in(tmp_path_factory.mktemp("sim")) as sites:
        for name, honest in HONEST.items():
            sites.declare(name, 2000)
            sites.put(name, *labelled(honest, bots_among(honest, 20)))
            sites.put(name, keys(500), honest[:500], sites.there)
        yield sites


@pytest.mark.parametrize("dataset", HONEST)
@pytest.mark.parametrize("values", ["raw", "log1p"])
def test_every_kind_of_bot_stands_out(sites, tmp_path, dataset, values):
    name = f"{dataset}-{values}"
    sites.fit(name, dataset, k=16, weighting=Weighting(values=values))
    sites.scores.write(name, tmp_path / "out")
    lines = read(tmp_path / "out")
    found = areas(lines, [line["anomaly"] for line in lines.values()])
    assert min(found["random"], found["farm"], found["crawler"]) > 0.95, found
    honest = [line["anomaly"] for key, line in lines.items() if key.startswith("honest")]
    assert np.mean(np.array(honest) >= 3) < 0.01
    worst = sites.scores.outliers(name, limit=30)
    highest = sorted((line["anomaly"] for line in lines.values()), reverse=True)[:30]
    assert [o.anomaly for o in worst] == [lines[o.key]["anomaly"] for o in worst] == highest


def test_random_bots_stand_out_among_faint_tastes_and_equally_popular_items(sites, tmp_path):
    honest = matrix(Recipe(12_000, 3000, 80, "equal", sites=1, seed=5, tastes=24), 0)
    sites.declare("faint", 3000)
    sites.put("faint", *labelled(honest, {"random": bots_among(honest, 200)["random"]}))
    sites.fit("faint-model", "faint", k=48, weighting=Weighting(values="log1p"))
    sites.scores.write("faint-model", tmp_path / "out")
    lines = read(tmp_path / "out")
    assert areas(lines, [line["anomaly"] for line in lines.values()])["random"] > 0.95


def test_an_admin_quarantines_the_listed_rows_and_the_next_job_lacks_them(sites):
    honest = HONEST["tastes"]
    row_keys = sites.fill("wave", honest)
    rows = sites.fit("wave").n_samples_
    sites.put("wave", *labelled(honest[:0], bots_among(honest, 5)))  # after the version
    scorer, admin = (Terminal(sites.federation, sites.site, role) for role in ("scorer", "admin"))
    listed = scorer("rows", "outliers", "wave")
    reasons = {outlier["key"]: outlier["reason"] for outlier in listed}
    for kind, words in REASONS.items():
        assert all(reasons[f"{kind}-{n}"].startswith(words) for n in range(5))
    assert len(reasons.keys() & row_keys) < 30
    assert "admin" in scorer("rows", "outliers", "wave", "--quarantine", code=77)["message"]
    assert not sites.here.rows.quarantines("wave")

    assert admin("rows", "outliers", "wave", "--quarantine") == listed
    records = sites.here.rows.quarantines("wave")
    assert [q.reason for q in records] == [f"outlier of wave: {why}" for why in reasons.values()]
    assert not reasons.keys() & {outlier.key for outlier in sites.scores.outliers("wave")}
    assert sites.fit("wave").n_samples_ == rows + 20 - len(listed)


def test_rows_that_are_all_alike_or_empty_are_no_outliers():
    signals = np.tile([np.log(5), 0, 3, 0.5, np.log(5)], (500, 1))
    signals[:50] = 0, 0, np.nan, 0.5, 0
    for sample in signals, signals[:1], signals[:0]:
        assert np.isfinite(anomaly.anomalies(signals, anomaly.norms_of(sample))).all()
    assert anomaly.anomalies(signals, anomaly.norms_of(signals)).max() == 0


def test_where_most_users_have_one_item_an_unresolved_one_makes_no_outlier():
    signals = np.tile([0, 0, 3, 0.5, 0], (1000, 1))
    signals[::25, anomaly.FRAUD] = 1.5
    assert anomaly.anomalies(signals, anomaly.norms_of(signals)).max() < 3


def test_a_wave_of_bots_does_not_become_the_norm():
    signals = np.random.default_rng(0).normal([3, 0.5, 5, 0.6], [0.6, 0.3, 0.3, 0.1], (4000, 4))
    signals = np.column_stack([signals, signals[:, anomaly.ITEMS]])
    signals[:600, anomaly.VALUES] = np.log(2000)
    found = anomaly.anomalies(signals, anomaly.norms_of(signals))
    assert found[:600].min() > max(found[600:].max(), 3)


def test_an_empty_row_has_no_large_values(sites):
    sites.fill("shares", HONEST["tastes"] / 1000)
    sites.fit("shares")
    sites.put("shares", ["empty"], sp.csr_array((1, 2000)))
    assert "empty" not in {each.key for each in sites.scores.outliers("shares")}


def test_items_that_are_newer_than_the_version_make_no_row_more_unusual(sites):
    sites.fill("trend", HONEST["tastes"])
    sites.fit("trend")
    sites.here.rows.widen("trend", 2020)
    rows = np.zeros((2, 2020))
    rows[:, 1999] = rows[1, 2000:] = 1
    sites.put("trend", ["plain", "fan"], sp.csr_array(rows))
    found = {o.key: o.anomaly for o in sites.scores.outliers("trend", above=-9, limit=10_000)}
    assert found["fan"] == found["plain"]


def test_a_crawler_of_items_that_are_newer_than_the_version_is_listed(sites):
    sites.fill("fresh", HONEST["tastes"])
    sites.fit("fresh")
    sites.here.rows.widen("fresh", 7000)
    sites.put("fresh", ["crawler"], sp.csr_array(1.0 * (np.arange(7000)[None] >= 2000)))
    worst = sites.scores.outliers("fresh", above=-9)[0]
    assert worst.key == "crawler" and worst.anomaly > 3
    assert worst.reason.startswith("too many items: 5,000")


def test_random_bots_are_listed_though_users_differ_in_how_far_they_follow_a_taste(sites):
    rng, shape = np.random.default_rng(0), (6000, 40)
    follows = rng.random(shape) < rng.uniform(0.4, 1, (shape[0], 1))
    liked = 100 * rng.integers(20, size=(shape[0], 1)) + rng.integers(100, size=shape)
    items = np.where(follows, liked, rng.integers(2000, size=shape)).ravel()
    honest = sp.csr_array((np.ones(len(items)), (np.arange(shape[0]).repeat(shape[1]), items)))
    sites.declare("loose", 2000)
    sites.put("loose", *labelled(honest, {"random": bots_among(honest, 40)["random"]}))
    sites.fit("loose-model", "loose", k=24)
    kinds = [each.key.partition("-")[0] for each in sites.scores.outliers("loose-model")]
    assert kinds.count("random") >= 36 and kinds.count("honest") <= 30
