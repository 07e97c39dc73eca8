"""What holds of the row service's table after every entry.

With FARSPAN_VALIDATE=1, as in the tests, a node checks all of it each time. An entry that breaks
it then fails, and the node logs why. That is off by default, since it reads the whole table.
"""

from collections import Counter
from itertools import pairwise

from farspan.rows.api import BUCKETS
from farspan.rows.segments.records import SLOTS
from farspan.rows.state import FOREVER_US, Ledger, OpenLoad, State
from farspan.rows.table.erasures import MARK_BYTES


def check(state: State) -> None:
    """Raise AssertionError unless all invariants hold."""
    named = Counter(file for ledger in state.ledgers.values() for file in ledger.files())
    assert named.keys() == state.files.keys(), "every file is named, and every name has a file"
    assert set(named.values()) <= {1}, "a file has one use"
    for file in state.files.values():
        assert file.copies, "a file keeps its places, even if all its copies are damaged"
        assert set(file.damaged) <= file.copies.keys(), "only a copy can be damaged"
    for cut in state.pins.values():
        assert cut.cutoff_us <= state.ledgers[cut.dataset].clock_us, "no change joins a cut later"
    for name, ledger in state.ledgers.items():
        assert name == ledger.dataset.name
        _check_history(ledger)
        if state.upgraded:
            _check_loads(ledger)
            _check_bars(ledger)
        else:
            assert not (ledger.open_loads or ledger.committed or ledger.bars), "they come later"


def _check_history(ledger: Ledger) -> None:
    assert ledger.erased_us <= ledger.horizon_us <= ledger.clock_us, "only the past is folded"
    assert ledger.compacted[0] <= ledger.horizon_us, "compaction stops at the horizon"
    assert ledger.compacted[1] <= ledger.erased_us, "and rewrites only for erasures that are due"
    for part in ledger.segments.values():
        assert 0 <= part.stop - part.slots <= part.start < part.stop <= SLOTS, "it has live slots"
        assert 0 < part.first_us <= part.last_us <= ledger.clock_us, "all its rows are stamped"
        assert not part.day or ledger.dataset.window_days, "only a window has days"
    for before, after in pairwise(ledger.receipts.values()):
        shared = None not in (before.load, after.load) and before.index == after.index
        assert before.time_us < after.time_us or shared, "only a load's batches share a stamp"
        assert before.time_us == after.time_us or not shared, "and they all do"
    for load in ledger.full_loads:
        assert 0 < (load.full_since_us or 0) <= load.time_us, "a full load keeps its own rows"
    assert all(us <= ledger.clock_us for us in ledger.seals.values()), "a seal follows its rows"


def _check_loads(ledger: Ledger) -> None:
    assert not (ledger.loads or ledger.written or ledger.unsealed), "the upgrade has emptied them"
    for name, running in ledger.open_loads.items():
        assert name == running.load.id
        _check_open(ledger, running)
    beginnings = {(each.load.name, each.load.ticket) for each in ledger.open_loads.values()}
    assert len(beginnings) == len(dict(beginnings)), "a history's open days began together"
    assert all(ledger.holds.values()), "a label is listed only while a load holds it"
    for name, load in ledger.committed.items():
        assert name == load.id
        assert 0 < load.time_us <= max(1, ledger.clock_us), "a committed load has its stamp"
        assert not load.missing, "that is only for answers"
    spans = [*ledger.retired, *filter(None, [ledger.newest])]
    assert all(bool(each.day) == bool(ledger.dataset.window_days) for each in spans)
    assert all(each.first_us <= each.last_us < each.from_us for each in spans)
    assert all(each.from_us <= ledger.clock_us for each in ledger.retired), "by a commit"
    assert all(a.day or a.from_us <= b.first_us for a, b in pairwise(spans)), "one stands at a time"
    if newest := ledger.newest:
        writers = ledger.writers_of(None)
        assert newest.from_us == FOREVER_US, "it is not retired yet"
        assert (newest.load, newest.last_us) == (writers.last, writers.last_us), "nothing follows"


def _check_open(ledger: Ledger, running: OpenLoad) -> None:
    load = running.load
    assert not (load.committed or load.missing or load.rows)
    assert (load.bounds[0], load.bounds[-1], len(load.bounds)) == (0, BUCKETS, load.batches + 1)
    assert all(0 <= number < load.batches for number in running.staged)
    assert running.since_us <= ledger.clock_us + 1, "its commit is later than its beginning"
    assert load.op != "add" or running.named, "an addition has an id"
    assert load.corrects or load.id not in ledger.committed, "an id loads once"


def _check_bars(ledger: Ledger) -> None:
    stamps = [bar.time_us for bar in ledger.bars]
    assert stamps == sorted(stamps), "the last word on a key comes last"
    assert max(stamps, default=0) <= ledger.clock_us, "every later batch is searched for its keys"
    assert all(len(bar.marks) % MARK_BYTES == 0 for bar in ledger.bars)
