"""Works out, for a dataset of an earlier release, what this one keeps track of as it goes."""

from msgspec.structs import replace

from farspan.rows.api import Receipt
from farspan.rows.expiry import day_of
from farspan.rows.legacy import erasures, progress
from farspan.rows.legacy.state import Load, Write, Written, load_id_of, load_name_of
from farspan.rows.state import FOREVER_US, KEPT_RECEIPTS, Ledger


def take_over(ledger: Ledger) -> None:
    """Once, at this release's first entry. Where receipts are forgotten, assume the worst."""
    if ledger.tracked:
        return
    _from_receipts(ledger)
    ledger.tracked = True
    if len(ledger.receipts) >= KEPT_RECEIPTS:
        _allow_for_forgotten(ledger, next(iter(ledger.receipts.values())))
    _link_corrections(ledger)
    ledger.erased = [
        replace(each, day=each.day or erasures.day_at(ledger, each.time_us))
        for each in ledger.erased
    ]
    if may_hide_erased_rows(ledger):
        ledger.compacted = (0, 0)


def may_hide_erased_rows(ledger: Ledger) -> bool:
    """Earlier compactions left them behind the start of a full load."""
    return bool(ledger.full_loads and ledger.erased_us)


def _from_receipts(ledger: Ledger) -> None:
    for load in list(ledger.loads.values()):
        ledger.loads[load.id] = progress.with_receipts(load, ())
    for receipt in ledger.receipts.values():
        own = ledger.loads.get(load_id_of(receipt))
        if own and not own.dated and progress.is_plausible(own.as_of, day_of(receipt.time_us)):
            ledger.loads[own.id] = replace(own, dated=True)
        progress.note(ledger, receipt)


def _allow_for_forgotten(ledger: Ledger, oldest: Receipt) -> None:
    for day in {s.day for s in ledger.segments.values() if s.first_us < oldest.time_us}:
        own = ledger.written.setdefault(day.toordinal() if day else 0, Written())
        own.earlier = own.earlier or Write("", oldest.time_us)
        own.added_us = max(own.added_us, oldest.time_us)
    for load in ledger.loads.values():
        if load.index < oldest.index and load.progress.unsent:
            load.progress.stopped = "the site no longer knows which of its batches it has"
            load.progress.first_us, load.progress.rows = 1, max(1, load.progress.rows)
            dated = progress.is_plausible(load.as_of, day_of(oldest.time_us))
            progress.note_export(ledger, replace(load, dated=dated))


def _link_corrections(ledger: Ledger) -> None:
    began_us = {load_name_of(each): each.time_us for each in reversed(ledger.receipts.values())}
    last: dict[str, Load] = {}
    for load in list(ledger.loads.values()):
        name, own = load.id.partition(":")[0], load.progress
        began_us[name] = min(began_us.get(name, FOREVER_US), own.first_us or FOREVER_US)
        if load.corrects:
            if name in last:
                progress.stop_for_correction(last[name])
            own.maybe_undone = not own.unsent and not load.day
            ledger.loads[load.id] = replace(load, alone_from_us=0 if load.day else began_us[name])
        last[name] = load
