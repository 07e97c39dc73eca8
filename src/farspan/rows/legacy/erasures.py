"""How earlier releases dated erasures and loads against each other."""

from collections.abc import Callable
from datetime import date

import numpy as np
from msgspec.structs import replace

from farspan.errors import Conflict
from farspan.rows.api import Receipt
from farspan.rows.expiry import day_of, start_us
from farspan.rows.legacy.state import UNDO, Erased, FormerRemains, load_id_of, origin_id
from farspan.rows.state import FOREVER_US, Ledger
from farspan.rows.table import forgotten
from farspan.rows.table.erasures import MARK_BYTES, packed, unpacked

MANY_KEYS = 1000  # from here on, an erasure is worth a search for its keys in earlier ones


def remember(ledger: Ledger, new: Erased) -> None:
    """It takes its keys from the erasures that it covers, so a nightly list is kept once."""
    sources: list[int] = []
    if len(new.marks) >= MANY_KEYS * MARK_BYTES and new.day:
        places = [
            at
            for at, old in enumerate(ledger.erased)
            if old.marks and old.day and old.day <= new.day and old.asked_us <= new.asked_us
            if old.backdated or not new.backdated
        ]
        olds = [ledger.erased[at] for at in places]
        marks, own = unpacked(old.marks for old in olds), unpacked([new.marks])
        again = own[np.minimum(own.searchsorted(marks), len(own) - 1)] == marks
        bounds = np.cumsum([0, *(len(old.marks) // MARK_BYTES for old in olds)])
        for each in np.unique(bounds.searchsorted(np.flatnonzero(again), "right") - 1):
            part = slice(*bounds[each : each + 2])
            rest = packed(marks[part][~again[part]])
            ledger.erased[places[each]] = replace(olds[each], marks=rest)
            sources.append(olds[each].time_us)
    ledger.erased.append(replace(new, took_from=tuple(sources)))


def mend(ledger: Ledger, receipt: Receipt, marks: bytes, day: date, asked_us: int) -> None:
    """Move an erasure and its sequels. It gets back any marks that a later one has taken."""
    first, *others = records_of(ledger, receipt)
    sequels = (each for each in ledger.erased if each.batch_id.startswith(sequel_id(receipt)))
    own = [first, *others, *sequels]
    check_may_move(ledger, own, day)
    ledger.mends += 1
    barred = _barred_batches(ledger, receipt)
    for each in own:
        at = ledger.erased.index(each)
        if day != first.day:
            each = replace(
                each, day=day, batch_id=each.batch_id or receipt.batch_id, backdated=True
            )
        ledger.erased[at] = replace(each, asked_us=asked_us)
    at = ledger.erased.index(records_of(ledger, receipt)[0])
    ledger.erased[at] = replace(ledger.erased[at], marks=marks, mended_us=ledger.clock_us)
    for batch_id in sorted(barred - _barred_batches(ledger, receipt)):
        ledger.lifted.setdefault(batch_id, []).append(first.time_us)


def _barred_batches(ledger: Ledger, erasure: Receipt) -> set[str]:
    """The later ones that have left rows out, and that it covers."""
    own = records_of(ledger, erasure)
    later = (r for r in ledger.receipts.values() if r.erased_rows and r.time_us > own[0].time_us)
    return {r.batch_id for r in later if any(map(is_older(ledger, r.batch_id, r.day), own))}


def sequel_id(receipt: Receipt, number: int | str = "") -> str:
    """Of an erasure of those users whose old lines came in before a day was mended."""
    return f"{receipt.batch_id.replace(':', '.')}~again{number}"  # no client's id has a tilde


def check_may_move(ledger: Ledger, own: list[Erased], day: date) -> None:
    """An erasure cannot go back before one whose keys it has taken over."""
    stamps = {time_us for each in own for time_us in each.took_from}
    stamps -= {each.time_us for each in own}
    for other in ledger.erased:
        if other.time_us in stamps and other.day and other.day > day:
            raise Conflict("an earlier erasure covers some of the same keys")


def records_of(ledger: Ledger, receipt: Receipt) -> list[Erased]:
    """Those of one erasure, by day."""
    return [each for each in ledger.erased if (each.first_us or each.time_us) == receipt.time_us]


def day_at(ledger: Ledger, time_us: int) -> date:
    """Of an earlier release's erasure with this stamp."""
    asked = (purge.asked_us for purge in ledger.purges.values() if purge.time_us == time_us)
    return day_of(next(asked, time_us))


def oldest_load_us(ledger: Ledger) -> int:
    """No load that the site would recognise is older."""
    recorded = (load.first_us for load in ledger.loads.values())
    return min([_oldest_unrecorded_us(ledger), *recorded])


def later_than(
    ledger: Ledger, batch_id: str, day: date | None, first_us: int = FOREVER_US
) -> list[Erased]:
    """The erasures that a batch's rows are older than. They stay the same once it is saved.

    `first_us` is when the site first had the same batch, if that is known.
    """
    if not ledger.erased:
        return []
    saved = ledger.receipts.get(batch_id) or forgotten.find(ledger, batch_id)
    until_us = saved.time_us if saved else FOREVER_US
    covers = is_older(ledger, batch_id, day, first_us)
    return [each for each in ledger.erased if each.time_us < until_us and covers(each)]


def is_older(
    ledger: Ledger, batch_id: str, day: date | None = None, first_us: int = FOREVER_US
) -> Callable[[Erased], bool]:
    """Tells whether a batch's rows are older than an erasure."""
    if (name := origin_id(batch_id)) != batch_id and (origin := ledger.receipts.get(name)):
        as_origin = is_older(ledger, name, day)
        return lambda each: each.time_us > origin.time_us or as_origin(each)
    load = ledger.loads.get(_load_id(batch_id))
    first_us = min(first_us, load.first_us) if load else first_us
    first_us = min(first_us, ledger.resumed.get(_load_id(batch_id), FOREVER_US))
    if sent := forgotten.find_in(ledger.first_sent, batch_id):
        first_us = min(first_us, sent.time_us)
    dated = day or (load and load.exported)
    as_of = load.as_of if load else None  # 0.2.0 kept the start of that day as the load's age
    export_of_0_2 = as_of if as_of and first_us == start_us(as_of) else None

    def covers(each: Erased) -> bool:
        if load and load.alone_from_us and batch_id.startswith(f"{load.id}:{UNDO}"):
            return load.alone_from_us < (each.first_us or each.time_us)  # its rows are that old
        if dated and each.day and (day or each.backdated or dated <= each.day):
            return dated <= each.day
        if each.backdated and each.day and export_of_0_2 and export_of_0_2 > each.day:
            return False
        if load and load.written_us is not None and load.written_us < each.asked_us:
            return True
        return first_us < (each.first_us or each.time_us)

    return covers


def _load_id(batch_id: str) -> str:
    return batch_id.rpartition(":")[0]


def _oldest_unrecorded_us(ledger: Ledger) -> int:
    """Earlier releases kept only the receipts of a load, so theirs come first."""
    first = next((each for each in ledger.receipts.values() if load_id_of(each)), None)
    load = (
        ledger.loads.get(load_id_of(first)) if first else None
    )  # a rerun may have recorded it since
    return first.time_us if first and (not load or first.index < load.index) else FOREVER_US


def remains_of(ledger: Ledger, keeps_batches: bool) -> FormerRemains:
    """For a copy that the site drops: its erasures, and when it first had each load and batch."""
    seen = {load.content: load.first_us for load in reversed(ledger.loads.values())}
    buckets = ledger.first_sent.keys() | ledger.forgotten.keys() if keeps_batches else ()
    sent = {
        n: ledger.first_sent.get(n, bytearray()) + ledger.forgotten.get(n, b"")
        for n in sorted(buckets)
    }
    for receipt in ledger.receipts.values() if keeps_batches else ():
        if load_id_of(receipt) not in ledger.loads:
            forgotten.add(sent, receipt)
    return FormerRemains(erased=ledger.erased, first_seen=seen | ledger.first_seen, first_sent=sent)
