"""Eventful private nights commit on real nodes, under the default limits.

The later nights, on which items are withdrawn, are in known/test_withdrawn_items.py.
"""

import subprocess
import sys
from pathlib import Path

BENCHMARK = Path(__file__).parents[1] / "benchmarks" / "realistic_nights.py"
SMALL = "thin --scale 0.15 --items 1000 --sites 3 --threads 1"


def nights(*options):
    command = [sys.executable, BENCHMARK, *SMALL.split(), *options]
    return subprocess.run(command, capture_output=True, text=True, timeout=1500)


def test_every_night_commits_is_read_at_every_site_and_agrees_with_exact_pca():
    done = nights("--rehearse", "--nights", "11")
    assert done.returncode == 0, done.stdout + done.stderr
    assert done.stdout.count(", +0 rows") == 12, done.stdout
