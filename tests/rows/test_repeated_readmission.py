"""What the command says when it repeats a readmission."""

from farspan import Client
from tests.test_commands import farspan, federation  # noqa: F401

# ruff: noqa: F811


def test_a_repeated_readmission_states_no_day_that_a_later_one_has_moved(farspan, federation):
    rows = Client(federation.connect(federation.sites[0])).rows
    rows.create_dataset("returns", columns=3)
    rows.erase("returns", ["ann"])
    line = "rows", "readmit", "returns", "ann", "--from", "2026-01-05", "--id", "back"
    assert all("from 2026-01-05 on" in farspan(*line) for _ in range(2))
    assert rows.readmit("returns", ["ann"], "2026-01-02").found == 1
    said = farspan(*line)
    assert "from 2026-01-05 on" not in said and "given 1 of them an earlier day" in said
