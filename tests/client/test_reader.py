"""The reader's distribution needs no more than it declares, and the lock file fits both."""

import pickle
import subprocess
import sys
import tomllib
from pathlib import Path

import numpy as np
from packaging.requirements import Requirement
from packaging.utils import canonicalize_name

from tests.client.support import model_of

ROOT = Path(__file__).parents[2]
FULL, READER = (
    tomllib.loads((folder / "pyproject.toml").read_text())["project"]
    for folder in (ROOT, ROOT / "reader")
)

ONLY_THE_READER_S = """
import pickle, sys
import msgspec, numpy, scipy.sparse

class Refuse:
    def find_spec(self, name, path=None, target=None):
        top = name.partition(".")[0]
        portable = set(sys.stdlib_module_names) - {"fcntl", "resource", "termios", "pwd", "grp"}
        if top not in {"farspan", "msgspec", "numpy", "scipy", *portable}:
            raise ModuleNotFoundError(name)

sys.meta_path.insert(0, Refuse())
from farspan import Client, LongTable, Model
"""
READS = """
model = pickle.load(sys.stdin.buffer)
rows = [{"a": 1, "b": 2}]
model.transform(rows), model.fraud_score(rows), model.save(sys.argv[1])
print(model.recommend(rows)[0][0].item)
"""
WRITES = """
from farspan.client.scores import ScoresClient

for method in Client.ingest, ScoresClient.write:
    try:
        method(None, "name", "path")
    except ModuleNotFoundError as error:
        print(error)
"""


def test_a_reader_imports_only_numpy_scipy_and_msgspec(tmp_path):
    assert {Requirement(r).name for r in READER["dependencies"]} == {"msgspec", "numpy", "scipy"}
    model = pickle.dumps(model_of(np.eye(3, 2), np.zeros(3), np.ones(2), ["a", "b", "c"]))
    command = [sys.executable, "-c", ONLY_THE_READER_S + READS, tmp_path]
    assert subprocess.check_output(command, input=model) == b"c\n"


def test_a_reader_that_writes_is_told_to_install_the_full_package():
    said = subprocess.check_output([sys.executable, "-c", ONLY_THE_READER_S + WRITES], text=True)
    assert said.count("install farspan in place of farspan-reader") == 2


def test_the_lock_file_fits_both_distributions():
    assert FULL["version"] == READER["version"]
    text = (ROOT / "requirements.lock").read_text()
    assert "://" not in text
    pins = [Requirement(line) for line in text.splitlines() if not line.startswith("#")]
    here = [pin for pin in pins if not pin.marker or pin.marker.evaluate()]
    locked = {pin.name: str(pin.specifier).removeprefix("==") for pin in here}
    for wanted in map(Requirement, FULL["dependencies"] + READER["dependencies"]):
        version = locked.get(canonicalize_name(wanted.name))
        assert version and version in wanted.specifier, f"{wanted}: run `make lock`"


def test_a_reader_s_erasure_of_a_key_without_a_row_does_not_crash():
    erases = """
from types import SimpleNamespace
from farspan.client.rows import _check_none_missed
from farspan.rows.texts import Texts

print(_check_none_missed(Texts.of(["ann"]), [SimpleNamespace(found=0, rows=1)]))
"""
    assert subprocess.check_output([sys.executable, "-c", ONLY_THE_READER_S + erases]) == b"None\n"
