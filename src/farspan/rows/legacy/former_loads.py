"""How earlier releases began a load. Their entries must give the same records when applied again.

These rules go by the receipts alone. Nobody waits for the answer, so a refusal is just None.
"""

from datetime import timedelta
from itertools import accumulate

from msgspec.structs import replace

from farspan.rows.expiry import day_of, start_us
from farspan.rows.legacy.state import Load, LoadRequest, load_id_of, load_name_of
from farspan.rows.state import FOREVER_US, KEPT_RECEIPTS, Ledger
from farspan.rows.table import retention


def begin(ledger: Ledger, request: LoadRequest, new: Load) -> Load | None:
    alike = [load for load in ledger.loads.values() if load.content == new.content]
    exported_us = start_us(new.as_of) if new.as_of else FOREVER_US
    new = replace(new, first_us=min([new.first_us, exported_us, *(e.first_us for e in alike)]))
    load = (_named if new.name else _unnamed)(ledger, request, new, alike)
    if load is None or _is_late(ledger, request, load):
        return None
    ledger.loads[load.id] = load
    counts = accumulate(len(each.bounds) for each in reversed(ledger.loads.values()))
    for name, count in list(zip(reversed(ledger.loads), counts, strict=True))[1:]:
        if count > 2 * KEPT_RECEIPTS:
            del ledger.loads[name]
    return load


def _unnamed(ledger: Ledger, request: LoadRequest, new: Load, alike: list[Load]) -> Load | None:
    receipts = ledger.receipts.values()
    newest = next(reversed(receipts), None)
    for last in [e for e in alike if (e.name, e.op, e.day) == (None, new.op, new.day)][-1:]:
        if (
            new.op == "add"
            or not newest
            or newest.index < last.index
            or load_id_of(newest) == last.id
        ):
            return last
    if request.former_id and any(load_id_of(each) == request.former_id for each in receipts):
        return replace(new, id=request.former_id)
    parts, loads = {*request.parts, *request.heads}, ledger.loads.values()
    sharing = {e.id for e in loads if e.day == new.day and not parts.isdisjoint(e.parts)}
    return None if sharing and any(load_id_of(each) in sharing for each in receipts) else new


def _named(ledger: Ledger, request: LoadRequest, new: Load, alike: list[Load]) -> Load | None:
    receipts = ledger.receipts.values()
    last = next((each for each in reversed(ledger.loads.values()) if each.name == new.id), None)
    if last and (last.op, last.day, last.content) == (new.op, new.day, new.content):
        return last
    saved = [each for each in receipts if load_name_of(each) == new.id]
    if not (before := last or (saved[-1] if saved else None)):
        return new
    if not request.correct or (before.day, before.op, new.op) != (new.day, "replace", "replace"):
        return None
    since_us = retention.since_us(receipts, new.day, FOREVER_US)
    if not new.day:
        since_us = max(since_us, saved[0].time_us if saved else FOREVER_US)
    same = {load.id for load in alike}
    for each in receipts:
        foreign = each.rows and each.op != "erase" and load_name_of(each) != new.id
        if (
            foreign
            and each.day == new.day
            and each.time_us >= since_us
            and load_id_of(each) not in same
        ):
            return None
    first_us = min(new.first_us, last.first_us if last else saved[0].time_us)
    return replace(new, id=f"{new.id}:{new.index}", first_us=first_us, corrects=True)


def _is_late(ledger: Ledger, request: LoadRequest, load: Load) -> bool:
    receipts, as_of = ledger.receipts.values(), request.as_of
    if not as_of or request.op != "replace" or request.any_day:
        return False
    if sum(load_id_of(each) == load.id for each in receipts) >= len(load.bounds) - 1:
        return False
    return any(
        as_of < later.as_of <= day_of(each.time_us) + timedelta(1)
        for each in receipts
        if (later := ledger.loads.get(load_id_of(each))) and later.as_of
        if each.rows and each.op != "erase"
    )
