"""Crawlers and heavy users raise a job's clipping thresholds. The search still finds no row."""

import pytest

from tests.leak.__main__ import Trial, arguments


def rebuilt(users, policy):
    line = f"900x4000x25 -k 32 --sites 3 --no-processes --threads 1 --starts 100 {users}"
    trial = Trial(arguments([*line.split(), "--policy", policy]), None)
    return sum(own.solo_half for own, _ in trial.findings(trial.run_jobs()).values())


@pytest.mark.parametrize("users", ["--crawlers .03", "--heavy .03", "--crawlers .03 --heavy .03"])
def test_no_unshared_row_is_rebuilt(users):
    assert rebuilt(users, "private") == 0


def test_some_are_under_the_open_policy():
    assert rebuilt("--crawlers .03 --heavy .03", "open") >= 5
