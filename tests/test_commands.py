"""What the commands make of the lists and options that people give them."""

import json
import subprocess
import sys

import pytest

from farspan import Client
from farspan.inputs.generate import Recipe, matrix
from farspan.sim.federation import Federation

RECIPE = Recipe(rows=1000, columns=300, row_length=20, sites=2, tastes=10)


@pytest.fixture(scope="module")
def federation(tmp_path_factory):
    with Federation(tmp_path_factory.mktemp("sites"), 2, wan=None, policy="open") as federation:
        yield federation


@pytest.fixture(scope="module")
def farspan(federation):
    def run(*words, code=0):
        profile = federation.profile(federation.sites[0])
        line = [sys.executable, "-m", "farspan.cli", *map(str, words), "--profile", profile]
        done = subprocess.run(line, capture_output=True, text=True, timeout=600)
        assert done.returncode == code, done.stderr
        return done.stderr if code else done.stdout

    return run


def test_the_items_that_fit_writes_can_declare_a_dataset(farspan, tmp_path):
    names = ["007", 'a "b", c', "é "]
    (path := tmp_path / "items.json").write_text(json.dumps(names))
    farspan("dataset", "create", "named", "--items", path)
    assert json.loads(farspan("dataset", "items", "named", "--json")) == names
    path.write_text('{"007": 0}')
    assert "cannot read" in farspan("dataset", "create", "other", "--items", path, code=2)


@pytest.mark.parametrize("key", ["bo ", '"bo"', "bo,"])
def test_an_erasure_does_not_confirm_a_key_with_stray_characters(farspan, tmp_path, key):
    farspan("dataset", "create", "people", "--columns", 3)
    (lines := tmp_path / "keys.txt").write_text(f"ann\n{key}\n")
    assert repr(key) in farspan("rows", "erase", "people", "--keys-file", lines, code=2)
    (exact := tmp_path / "keys.json").write_text(json.dumps(["ann", key]))
    farspan("rows", "erase", "people", "--keys-file", exact)


def test_a_model_is_listed_with_its_weighting(farspan):
    farspan("dataset", "create", "listed", "--columns", 3)
    weighting = "--values", "log1p", "--idf", "--row-norm", "clip", "--max-norm", 7
    farspan("model", "create", "listed", "--dataset", "listed", "-k", 2, *weighting)
    assert "log1p, idf, clip at 7" in farspan("model", "list")


def test_a_job_is_planned_from_the_last_one_that_started_as_it_does(farspan, federation):
    farspan("dataset", "create", "plays", "--columns", RECIPE.columns)
    farspan("model", "create", "taste", "--dataset", "plays", "-k", 3)
    for number, site in enumerate(federation.sites):
        Client(federation.connect(site)).ingest("plays", matrix(RECIPE, number))
    farspan("job", "submit", "taste", "--warm", "--wait")  # which is cold, having no parent
    assert "modelled on a typical job" in farspan("job", "plan", "taste", "--warm")
    farspan("job", "submit", "taste", "--warm", "--wait")
    assert "modelled on version 2" in farspan("job", "plan", "taste", "--warm")
    assert "modelled on version 1" in farspan("job", "plan", "taste", "--cold")


def test_a_changed_limit_holds_the_next_version_back_and_fails_the_wait(farspan, federation):
    farspan("dataset", "create", "gated", "--columns", RECIPE.columns)
    farspan("model", "create", "gated", "--dataset", "gated", "-k", 3, "--max-drift", 9)
    assert "not a number" in farspan("model", "set", "gated", "--max-drift", "nan", code=2)
    listed = farspan("model", "set", "gated", "--max-drift", "none", "--max-row-change", 0.2)
    assert "max_row_change 0.2" in listed and "max_drift" not in listed
    client, night = Client(federation.connect(federation.sites[0])), ("--id", "night", "--renew")
    client.ingest("gated", matrix(RECIPE, 0)[:500])
    farspan("job", "submit", "gated", *night, "--wait")
    client.ingest("gated", matrix(RECIPE, 0))
    assert "version 2 is held back" in farspan("job", "submit", "gated", *night, "--wait", code=4)
    for choice in "promote", "rollback":  # either settles it
        farspan("version", choice, "gated")
        assert "committed as version 2" in farspan("job", "wait", "night.2")
