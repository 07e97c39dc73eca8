"""The benchmark at the limits still runs, and loses no row. Its times are not judged here."""

import pytest

from benchmarks import limits


@pytest.mark.parametrize("case", ["datasets", "window", "commit", "erasure"])
def test_a_short_form(case, tmp_path):
    faults = limits.faults_of(limits.CASES[case], tmp_path, scale=0.002)
    assert not [each for each in faults if not each.endswith(("a loop", "a leader"))]
