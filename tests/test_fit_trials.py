"""`farspan fit --evaluate` measures on entries that its jobs never saw."""

import gc
import json
import weakref

import numpy as np
import pyarrow.parquet as pq
import pytest
import scipy.sparse as sp

from farspan import Model
from farspan.cli.fit import _fitted_here
from farspan.cli.progress import Steps
from farspan.inputs.options import ReadOptions
from farspan.inputs.sources import open_sources
from farspan.sim import local_fit
from farspan.sim.fitting import read_inputs
from farspan.sim.held_out import Split
from tests.client.support import fitted
from tests.scores.support import users
from tests.test_fit import farspan, lines


def saved(folder, *matrices):
    files = [folder / f"{site}.npz" for site in range(len(matrices))]
    for file, rows in zip(files, matrices, strict=True):
        sp.save_npz(file, rows)
    return files


def split_of(files):
    return Split.of(
        read_inputs([open_sources(str(f), ReadOptions()) for f in files], 1, None, None)
    )


def test_the_command_compares_weightings_and_ks_and_also_writes_the_whole_fit(tmp_path):
    files = saved(tmp_path, users(1000), users(500, seed=1))
    done = farspan(
        "fit", "-k", 8, "--evaluate", "--idf", "--json", "--out", tmp_path / "out", *files
    )
    assert done.returncode == 0, done.stderr
    found = (said := json.loads(done.stdout))["evaluation"]
    assert said["entries"] == sum(sp.load_npz(file).nnz for file in files)
    assert Model.load(tmp_path / "out").manifest.model.weighting.idf
    assert found["ks"] == [1, 2, 4, 8] and found["trials"][0]["weighting"]["idf"]
    kinds = {(t["weighting"]["values"], t["weighting"].get("item_power")) for t in found["trials"]}
    assert kinds >= {("raw", None), ("raw", 0.25), ("binary", 0.5), ("log1p", 0.5)}
    for trial in found["trials"]:
        assert trial["recalls"][-1] > max(1.5 * found["popularity"], trial["recalls"][0])


def test_no_model_beats_chance_on_random_rows(tmp_path):
    """It would by far if a job had seen the hidden entries."""
    rows = sp.random_array((150, 400), density=0.1, format="csr", rng=0).sign()
    done = farspan("fit", "-k", 100, "--evaluate", *saved(tmp_path, rows[:100], rows[100:]))
    assert done.returncode == 0, done.stderr
    header, popularity, *others, last = done.stdout.splitlines()
    assert header.startswith("recall@20") and popularity.startswith("popularity")
    assert len(others) == 6 and "The best is" in last
    assert all(0.02 < float(line.split()[-1]) < 0.09 for line in [popularity, *others])
    assert sorted(path.name for path in tmp_path.iterdir()) == ["0.npz", "1.npz"]


def test_the_recalls_are_those_of_dense_arithmetic(tmp_path):
    split = split_of(saved(tmp_path, x := users(800)))
    shown, hidden = split.shown.toarray(), split.hidden.toarray()
    assert not (shown * hidden).any() and 0.18 < hidden.sum() / x.nnz < 0.22
    batches = [site.batch(n) for site in split.inputs.sites for n in range(len(site))]
    assert sum(batch.entries for batch in batches) == split.counts.sum() == x.nnz - hidden.sum()

    def recall(values):
        picks = np.argsort(-np.where(shown != 0, -np.inf, values), kind="stable")[:, :20]
        return (np.take_along_axis(hidden, picks, 1).sum(axis=1) / hidden.sum(axis=1)).mean()

    model = fitted(split.shown.astype("f4"), 5)
    values = model.inverse_transform(model.transform(shown))
    assert split.recall(model) == pytest.approx(recall(values), abs=1e-3)
    assert split.recall_of_popularity() == pytest.approx(recall(split.counts))


def test_the_lines_of_one_user_and_item_are_hidden_together(tmp_path):
    table = lines(users(300), "item")
    pq.write_table(table, once := tmp_path / "once.parquet")
    twice = table.take(np.r_[: len(table), : len(table) // 2])
    pq.write_table(twice, more := tmp_path / "more.parquet")
    first, second = split_of([once]), split_of([more])
    assert (
        (first.hidden != second.hidden).nnz == 0 == (first.shown.sign() != second.shown.sign()).nnz
    )


def test_what_cannot_be_done_is_named(tmp_path):
    files = saved(tmp_path, sp.eye_array(50, format="csr"))
    for options, words in ([], "pass --out DIR"), (["--evaluate"], "recall cannot be measured"):
        done = farspan("fit", "-k", 2, *options, *files)
        assert done.returncode == 2 and words in done.stderr


def test_a_trial_does_not_keep_the_garbage_of_the_last_one(tmp_path, monkeypatch):
    class Rows:
        pass

    def fit(*_):
        alive.append(sum(each() is not None for each in made))
        rows = Rows()
        rows.cycle = rows
        made.append(weakref.ref(rows))

    made, alive = [], []
    monkeypatch.setattr(local_fit, "fit", fit)
    try:
        for _ in range(3):
            with _fitted_here(None, None, None, {"policy": "open"}, 1, Steps(quiet=True)):
                pass
    finally:
        gc.unfreeze()
    assert alive == [0, 0, 0]


def test_no_verdict_is_given_if_every_trial_was_refused(tmp_path):
    rows = users(400).tolil()
    rows[:20, 599] = -1
    files = saved(tmp_path, rows.tocsr(), users(200, seed=1))
    done = farspan("fit", "-k", 4, "--evaluate", "--values", "log1p", *files)
    assert done.returncode == 3 and "every trial was refused" in done.stderr
