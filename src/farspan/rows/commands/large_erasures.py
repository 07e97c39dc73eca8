"""An erasure of several batches is staged as a load is, so that it too counts all at once."""

from msgspec.structs import replace

from farspan.rows.api import ERASE_WITHIN_S, Load
from farspan.rows.commands.base import Change
from farspan.rows.commands.batches import Saved, When
from farspan.rows.commands.erasing import Erase, Keys
from farspan.rows.commands.loads import find, send_back_unsafe
from farspan.rows.state import OpenLoad, State
from farspan.rows.table import labels
from farspan.rows.table.erasures import inherited
from farspan.sitelog.table import Entry


class CommitErasure(Change):
    """Give each batch the receipt and the bar that it would have had on its own."""

    dataset: str
    load_id: str
    ticket: str
    when: When
    members: list[str]
    short: tuple[int, ...]  # as in `CommitLoad`
    asked_us: int  # both as in `Erase`
    archives_seen: int

    def apply(self, state: State, entry: Entry) -> Load:
        """It stays open if it lacks batches, or if an archive has come between."""
        ledger = state.ledger(self.dataset)
        if isinstance(running := find(ledger, self.load_id, self.ticket), Load):
            return running
        send_back_unsafe(state, running, self.members, self.short)
        if running.missing() or self.archives_seen != len(ledger.archives):
            return replace(running.load, missing=running.missing())
        erasures = {n: self._erasure(state, running, n) for n in range(running.load.batches)}
        state.unstage(running, [n for n, each in erasures.items() if _is_repeat(state, each)])
        del ledger.open_loads[self.load_id]
        for number in sorted(running.staged):
            erasures[number].record(state, entry, running.staged[number].file)
        time_us, rows = ledger.stamp(entry.time_us), sum(e.saved.rows for e in erasures.values())
        load = ledger.committed[self.load_id] = replace(
            running.load, time_us=time_us, rows=rows, bounds=[]
        )
        labels.release(ledger, load.id, [load], time_us)
        if load.seal:
            labels.seal(ledger, load.seal, time_us)
        return load

    def _erasure(self, state: State, running: OpenLoad, number: int) -> Erase:
        part = running.staged[number]
        assert part.bar, "an erasure stages one with each batch"
        return Erase(
            self.dataset,
            state.ledger(self.dataset).dataset.generation,
            part.bar.id,
            Saved(state.files[part.file], part.rows, part.entries),
            self.when,
            keys=Keys(part.bar.keys, part.bar.digest, part.bar.marks, None),
            asked_us=self.asked_us,
            within_us=ERASE_WITHIN_S * 10**6,
            found=part.found,
            archives_seen=self.archives_seen,
            bars_seen=0,  # a readmission sends back the staged batches near its keys
            searched_index=0,
            holding=[],
        )


def _is_repeat(state: State, erasure: Erase) -> bool:
    earlier = erasure.earlier(erasure.ledger(state), "erase")
    return bool(earlier or inherited(state, erasure.dataset, erasure.batch_id, erasure.keys.digest))
