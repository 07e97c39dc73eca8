"""What is left of the loads that a dataset no longer lists, so that none counts twice.

Each leaves a few of the traces in `forgotten`, under names that no batch can have.
"""

import hashlib
import struct
from collections.abc import Iterator
from datetime import date, timedelta

from msgspec.structs import replace

from farspan.errors import Conflict
from farspan.rows.api import MAX_WINDOW_DAYS, HistoryRequest, Load, LoadRequest, id_of_day
from farspan.rows.state import Ledger
from farspan.rows.table import forgotten

_LINES = struct.Struct("<7s?QQ")  # a hash of them, whether it was full, its index and its stamp
_COUNTS = struct.Struct("<QQQ")


def keep(ledger: Ledger, load: Load, any_op: bool) -> None:
    """An erasure's batches have their own traces. Up to 0.11.0, only additions left their lines."""
    if load.op == "erase":
        return
    lines = _LINES.pack(_hash(load, load.checksum), load.full, load.index, load.time_us)
    counts = _COUNTS.pack(load.rows, load.entries, load.erased_rows)
    traces = dict(zip(_names_of(load.id), (lines, counts), strict=True))
    if load.name == f"load-{load.ticket}":  # nothing can repeat that id
        traces.clear()
    if (any_op or load.op == "add") and load.rows and load.checksum:
        traces |= {_name_of_sum(load.checksum, day): b"" for day in (None, load.day)}
    for name, body in traces.items():
        forgotten.keep(ledger.forgotten, name, body)


def has(ledger: Ledger, load_id: str) -> bool:
    return bool(forgotten.body_of(ledger, _names_of(load_id)[0]))


def repeated_by(ledger: Ledger, load: Load) -> Load | None:
    """The old load of this one's id. Raises Conflict if that had other lines."""
    if load.id in ledger.committed or not has(ledger, load.id):
        return None
    lines, counts = (forgotten.body_of(ledger, name) for name in _names_of(load.id))
    hashed, full, index, time_us = _LINES.unpack(lines)
    if hashed not in (_hash(load, load.checksum), _hash(load, "")) or load.full > full:
        raise Conflict(
            f"load {load.name} of dataset {ledger.dataset.name} had other lines or another --op, "
            "and is too old to be corrected; give this one a new --id"
        )
    rows, entries, erased_rows = _COUNTS.unpack(counts)
    load = replace(load, full=full, index=index, time_us=time_us, bounds=[])
    return replace(load, rows=rows, entries=entries, erased_rows=erased_rows)


def would_double(ledger: Ledger, load: Load) -> bool:
    """Whether an old load had these lines. Those of its own day, a `replace` only replaces."""
    anywhere, in_its_day = (
        bool(forgotten.body_of(ledger, _name_of_sum(load.checksum, day)))
        for day in (None, load.day)
    )
    if load.op == "add":
        return in_its_day if load.history else anywhere
    return anywhere and not (in_its_day or load.history)


def days_of(request: HistoryRequest, today: date) -> list[date]:
    """All that the history may have had, and still speaks for."""
    count = min((today - request.first_day).days, MAX_WINDOW_DAYS) + 2
    return [today + timedelta(1 - number) for number in range(count)]


def names_for(request: LoadRequest | HistoryRequest, today: date) -> Iterator[str]:
    """Of the traces that must be in the table when the request is applied."""
    if isinstance(request, LoadRequest):
        yield from _names_of(request.id) if request.id else ()
        yield from (_name_of_sum(request.checksum, day) for day in {None, request.day})
        return
    if not request.id:
        return
    yield from (_name_of_sum(each.checksum, each.day) for each in request.days)
    for day in days_of(request, today):
        yield from _names_of(id_of_day(request.id, day))


def _names_of(load_id: str) -> tuple[str, str]:
    return f"lines of {load_id}", f"counts of {load_id}"


def _name_of_sum(checksum: str, day: date | None) -> str:
    return f"added {checksum} to {day}"


def _hash(load: Load, checksum: str) -> bytes:
    return hashlib.sha256(f"{load.op} {load.day} {load.content} {checksum}".encode()).digest()[:7]
