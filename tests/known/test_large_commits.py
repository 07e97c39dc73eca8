"""Open bugs of large commits."""

import pytest

from farspan.rows.api import Dataset, Load
from farspan.rows.commands.batches import When
from farspan.rows.commands.loads import CommitLoad
from farspan.rows.state import File, Ledger, OpenLoad, Staged, State
from farspan.sitelog.table import Entry
from tests.limits.work import lines_of


def work_of_a_commit(batches):
    ledger = Ledger(Dataset("d", "a", 5, None, None))
    state = State(ledgers={"d": ledger}, upgraded=True)
    size = {"bounds": list(range(batches + 1)), "batches": batches}
    load = Load(id="l", ticket="t", op="add", content=16 * "0", index=1, columns=0, **size)
    running = ledger.open_loads["l"] = OpenLoad(load, 1, 1, True, by_loads=True)
    for number in range(batches):
        state.files[str(number)] = File("", 1, {"n0": str(number)})
        running.staged[number] = Staged(str(number), 1, 1)
    commit = CommitLoad("d", "l", "t", When(None, 0), ["n0"], revised=True, shares_days=True)
    return lines_of(commit.apply, state, Entry(5, 100))


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="one entry makes every receipt")
def test_the_step_that_commits_a_load_does_not_grow_with_its_batches():
    assert work_of_a_commit(4000) < 2 * work_of_a_commit(1000)
