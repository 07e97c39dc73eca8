"""A command that may wait a minute for kernels to compile says so first."""

import subprocess
import sys

import pytest


@pytest.mark.parametrize("words", ["sim up --sites 0", "site restart --profile absent.toml"])
def test_the_notice_comes_before_any_node_is_touched(tmp_path, words):
    line = [sys.executable, "-m", "farspan.cli", *words.split()]
    done = subprocess.run(line, capture_output=True, text=True, timeout=600, cwd=tmp_path)
    assert done.returncode == 2 and not done.stdout
    assert "kernels" in done.stderr.splitlines()[0]
