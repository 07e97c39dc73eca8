"""Eventful private nights commit on real nodes, under the default limits."""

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


def test_no_night_is_refused_after_popular_items_are_withdrawn():
    done = nights("--in-process")
    assert done.returncode == 0 and "and 0 were refused" in done.stdout, done.stdout + done.stderr
