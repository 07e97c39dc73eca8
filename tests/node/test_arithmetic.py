"""The fingerprint notices a library or a kernel that computes differently."""

import shutil
from importlib import metadata
from pathlib import Path

import numpy as np
import pytest

from farspan.node import arithmetic
from farspan.node.arithmetic import fingerprint


def test_another_random_stream_is_other_arithmetic(monkeypatch):
    before = fingerprint()
    assert fingerprint() == before
    monkeypatch.setattr(np.random, "PCG64", np.random.PCG64DXSM)
    assert fingerprint() != before


def test_another_compiler_is_other_arithmetic(monkeypatch):
    before, version = fingerprint(), metadata.version
    monkeypatch.setattr(metadata, "version", lambda n: "0" if n == "llvmlite" else version(n))
    assert fingerprint() != before


@pytest.mark.parametrize(
    ("pattern", "counts"),
    [("kernels/*.py", True), ("codec/*.py", True), ("weighting.py", True), ("cli/*.py", False)],
)
def test_other_kernels_are_other_arithmetic(tmp_path, monkeypatch, pattern, counts):
    before, copy = fingerprint(), tmp_path / "farspan"
    source = Path(arithmetic.__file__).parents[1]
    shutil.copytree(source, copy, ignore=shutil.ignore_patterns("__pycache__"))
    monkeypatch.setattr(arithmetic, "__file__", str(copy / "node/arithmetic.py"))
    assert fingerprint() == before
    with max(copy.glob(pattern)).open("a") as file:
        file.write("CHANGED = 1\n")
    assert (fingerprint() != before) == counts
