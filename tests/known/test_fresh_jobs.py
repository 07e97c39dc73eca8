"""First jobs of benchmarks/fresh_jobs.py that commit outside their bound."""

import subprocess
import sys
from pathlib import Path

import pytest

SCRIPT = Path(__file__).parents[2] / "benchmarks" / "fresh_jobs.py"


@pytest.mark.xfail(
    strict=True, reason="small jobs can understate their cost", raises=AssertionError
)
@pytest.mark.parametrize("seed", [266, 380])
def test_a_job_of_ten_thousand_rows_keeps_its_bound(seed):
    line = [sys.executable, SCRIPT, "--first", str(seed), "--jobs", "1", "--processes", "1"]
    done = subprocess.run(line, capture_output=True, text=True, timeout=600)
    assert done.stdout.split(" committed outside")[-2].endswith(" 0"), done.stdout
