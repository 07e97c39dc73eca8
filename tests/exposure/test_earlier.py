"""The checkpoints and entries of release 0.4.0 give the same budgets, and its samples go."""

from datetime import date

import pytest
from msgspec import msgpack

from farspan.exposure.books import NO_DAY, Bill, Books
from farspan.exposure.commands import Assign, Command, apply
from farspan.exposure.earlier import Forget, Meet, Sample
from farspan.exposure.ledger import Ledger
from farspan.sitelog.table import Entry, Table
from farspan.specs import Allowance
from tests.exposure.test_books import LIMITS, purpose
from tests.jobs.stage import on_stage
from tests.support.site import eventually


def sample(numbers):
    rows = b"".join(n.to_bytes(9) for n in numbers)
    return {"rows": rows, "span": 1.0, "cutoff_us": 1, "last_day": NO_DAY, "number": 0}


def job(dataset, rows, exposure):
    why = {"model": "m", "warm": False, "identity": b"", "terms": b""}
    bill = {"job": dataset, "purpose": why, "allowance": {"usual": 9.0, "most": 9.0}}
    pay = {"bill": bill, "digest": b"pass", "exposure": exposure, "limit": 10.0, "window": None}
    return [
        {"type": "Meet", "dataset": dataset, "sample": sample(rows)},
        {"type": "Pay", "dataset": dataset, "last_day": NO_DAY, "kept": 1.0} | pay,
    ]


def replayed(checkpoint, *commands):
    table = Table("exposure", dict[str, Books], Command, {}, apply, None)
    table.restore(msgpack.encode(checkpoint))
    for index, command in enumerate(commands):
        assert not table.run(msgpack.encode(command), Entry(index, index)).error
    table.restore(table.dump())
    return table.state


def spent(site):
    return {name: Ledger(site, name).spent() for name in site}


def test_datasets_keep_their_ledgers_and_twins_merge_theirs():
    checkpoint = {
        "old": {"paid": {NO_DAY: 3.0}, "samples": [sample(range(100))], "twins": {"gone": NO_DAY}},
        "gone": {"paid": {NO_DAY: 1.0}, "present": 0, "nightly_twins": 0},
    }
    erasure = {"type": "Forget", "dataset": "old", "number": 0, "marks": [bytes(7)]}
    entries = erasure, *job("copy", range(50, 150), 2.0), *job("other", range(200, 300), 4.0)
    site = replayed(checkpoint, *entries)
    assert spent(site) == {"old": 6, "gone": 6, "copy": 6, "other": 4}
    assert Ledger(site, "new").spent() == 0
    parted = replayed(checkpoint, *entries, Assign("copy", False), Assign("other", True))
    assert spent(parted) == {"old": 4, "gone": 4, "copy": 2, "other": 4}
    assert Ledger(parted, "new").spent() == 4


def test_a_twin_s_renewal_still_holds():
    renewal = {"type": "Renew", "dataset": "new", "paid": {}, "by": "ada@a"}
    entries = *job("old", range(9), 8.0), job("new", range(9), 0)[0]
    site = replayed({}, *entries, renewal | {"twins": {"old": {NO_DAY: 8.0}}})
    assert spent(site) == {"old": 8, "new": 0}


@pytest.mark.parametrize("stored", ["checkpoint", "entries"])
def test_the_total_says_that_it_leaves_their_jobs_out(stored):
    old = {"d": {"paid": {date(2030, 1, 1): 3.0}}}
    site = replayed(old) if stored == "checkpoint" else replayed({}, *job("d", [1], 3.0))
    ledger = Ledger(site, "d")
    assert str(ledger.total()) == "an unknown epsilon"
    ledger.pay(Bill("new", purpose(False), Allowance(1, 1)), b"new", 1.0, 4.0, LIMITS)
    assert ledger.spent() == 4
    assert str(ledger.total()) == (
        "epsilon 12.7 at delta 1e-08, not counting jobs whose epsilon is unknown"
    )


def test_forgetting_the_samples_keeps_the_twins():
    entries = *job("a", range(9), 1.0), *job("b", range(9), 2.0), Forget("a"), Forget("b")
    site = replayed({}, *entries)
    assert spent(site) == {"a": 3, "b": 3}
    assert (8).to_bytes(9) not in msgpack.encode(site)


@on_stage()
async def test_a_site_forgets_its_samples_when_it_starts(stage):
    def table():
        return stage.services("a").jobs.site.engine.budget._table

    await table().propose(Meet("d", Sample(bytes(9), 1.0)))
    assert table().state["d"].samples
    await stage.stop("a")
    await stage.start("a")
    await eventually(lambda: "d" in table().state and not table().state["d"].samples)
