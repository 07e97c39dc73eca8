"""An open bug of readmissions. See docs/known-issues.md."""

import pytest

from farspan import Client
from tests.known.test_files import known
from tests.test_commands import farspan, federation  # noqa: F401


@known("a repeat only looks for keys that are barred on its own day")
def test_a_repeated_readmission_states_no_day_that_a_later_one_has_moved(farspan, federation):  # noqa: F811
    rows = Client(federation.connect(federation.sites[0])).rows
    rows.create_dataset("d", columns=3)
    rows.erase("d", ["ann"])
    rows.readmit("d", ["ann"], "2026-01-05", "back")
    assert rows.readmit("d", ["ann"], "2026-01-02").found == 1
    said = farspan("rows", "readmit", "d", "ann", "--from", "2026-01-05", "--id", "back")
    if "from 2026-01-05 on" in said:
        pytest.fail(said)
