"""A dataset of an earlier release keeps its rows and gets its guards, wherever its log was cut."""

from datetime import date

import pytest
from msgspec.structs import replace

from farspan.errors import Conflict
from farspan.rows import takeover
from farspan.rows.api import BUCKETS, Dataset, Intent, LoadRequest
from farspan.rows.commands import batches
from farspan.rows.commands.batches import Record
from farspan.rows.commands.loads import Begin
from farspan.rows.expiry import start_us
from farspan.rows.state import File, Ledger, State
from farspan.sitelog.table import Entry

TODAY = date(2027, 1, 5)


class Log:
    """Its entries are those of an earlier release until `upgraded` is set."""

    def __init__(self, window_days=None):
        self.ledger = Ledger(Dataset("d", "a", 3, window_days=window_days))
        self.state, self.index, self.upgraded = State(ledgers={"d": self.ledger}), 0, False

    def run(self, command):
        self.index += 1
        return command.apply(self.state, Entry(self.index, start_us(TODAY) + self.index))

    def begin(self, content, count=1, **fields):
        bounds = [*range(count), BUCKETS]
        request = LoadRequest(op="replace", content=content * 16, bounds=bounds, columns=3)
        today = TODAY if self.upgraded else None
        return self.run(Begin("d", replace(request, **fields), None, Intent(), today))

    def put(self, batch_id, day=None):
        file, site_us = File(batch_id, 1, {"n0": f"0-{self.index}"}), start_us(TODAY)
        record = Record("d", batch_id, "replace", file, 1, 1, 0, 0, day=day)
        return self.run(replace(record, site_us=site_us * self.upgraded))


def test_old_entries_are_not_refused_but_the_load_then_is():
    log = Log()
    older = log.begin("a", 3, as_of=date(2027, 1, 3))
    later = log.begin("b", as_of=date(2027, 1, 4))
    for batch_id in f"{older.id}:0", f"{later.id}:0", f"{older.id}:1":
        log.put(batch_id)
    log.upgraded = True
    assert log.put(f"{older.id}:1").index == 5
    with pytest.raises(Conflict, match="would replace newer rows"):
        log.put(f"{older.id}:2")


def test_a_load_and_a_correction_go_on_after_the_upgrade():
    log = Log()
    log.begin("a", 2, name="night"), log.put("night:0")
    correction = log.begin("b", 2, name="night", correct=True)
    log.put(f"{correction.id}:0")
    log.upgraded = True
    assert log.begin("b", 2, name="night").progress.unsent == 1
    with pytest.raises(Conflict, match="a correction has taken its place"):
        log.put("night:1")
    log.put("event")
    with pytest.raises(Conflict, match="would undo batch event"):
        log.put(f"{correction.id}:1")


def test_a_correction_of_an_earlier_release_looks_at_its_rows_when_it_is_run_again():
    log = Log()
    log.begin("a", name="night"), log.put("night:0")
    correction = log.begin("b", name="night", correct=True)
    log.put(f"{correction.id}:0")
    log.upgraded = True
    log.put("event")
    assert not log.begin("b", name="night").finished
    with pytest.raises(Conflict, match="would undo batch event"):
        log.put(f"{correction.id}:undo-0")


def test_old_entries_are_applied_without_working_out_the_progress(monkeypatch):
    monkeypatch.delattr(takeover, "_from_receipts")
    log = Log()
    log.put(f"{log.begin('a', as_of=date(2027, 1, 4)).id}:0")
    assert log.begin("b", as_of=date(2027, 1, 3)) is None
    assert len(log.ledger.loads) == 1


def test_receipts_that_an_earlier_release_forgot_count_as_other_loads(monkeypatch):
    for module in batches, takeover:
        monkeypatch.setattr(module, "KEPT_RECEIPTS", 3)
    log, yesterday = Log(window_days=9), date(2027, 1, 4)
    log.put("app", yesterday)
    log.begin("a", name="web", day=yesterday), log.put("web:0", yesterday)
    for number in range(3):
        log.put(f"event-{number}", TODAY)
    log.upgraded = True
    with pytest.raises(Conflict, match="whose receipts are forgotten"):
        log.begin("b", name="web", day=yesterday, correct=True)
    with pytest.raises(Conflict, match="no longer knows which of its batches"):
        log.begin("a", name="web", day=yesterday)


def test_a_dataset_that_may_hide_an_erased_row_is_compacted_again():
    log = Log()
    log.ledger.full_loads.append(replace(log.put("end"), full_since_us=1))
    log.ledger.horizon_us = log.ledger.erased_us = 5
    log.ledger.compacted, log.upgraded = (5, 5), True
    log.put("next")
    assert log.ledger.compacted != (5, 5)
