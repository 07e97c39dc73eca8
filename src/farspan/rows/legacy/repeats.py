"""Which repeated additions the releases 0.9.0 to 0.11.0 refused, as their log entries need."""

from collections.abc import Iterator
from itertools import takewhile

from farspan.rows.api import NO_LINES, Load
from farspan.rows.state import Ledger, OpenLoad
from farspan.rows.table import exports, old_loads
from farspan.rows.table.repeats import already_loaded


def check(ledger: Ledger, running: OpenLoad) -> None:
    (_check_by_op if running.declared else _check_by_origin)(ledger, running)


def check_addition(ledger: Ledger, load: Load) -> None:
    """0.11.0 compared the correction of the newest export with no other."""
    if load.op != "add" or load.content == NO_LINES or not load.exported:
        return
    replaced, before = exports.newest_replacing(ledger), ledger.committed.get(load.id)
    if not (before and before.op == "replace" and before.exported == replaced):
        exports.check_addition(ledger, load)


def _check_by_op(ledger: Ledger, running: OpenLoad) -> None:
    """0.11.0 compared additions with additions, and nights with the other days."""
    load = running.load
    adds = load.op == "add" or (running.night and load.day)
    if running.again or not (adds and load.checksum) or load.content == NO_LINES:
        return
    for other in ledger.committed.values():
        if other.checksum == load.checksum and _doubles(ledger, load, other):
            raise already_loaded(ledger, load, other)
    if load.op == "add" and old_loads.would_double(ledger, load):
        raise already_loaded(ledger, load, None)


def _doubles(ledger: Ledger, load: Load, other: Load) -> bool:
    if other.id == load.id or other.content != load.content or not other.rows:
        return False
    if other.day != load.day:
        return not load.history and other.op != "erase"
    own = (part for part in ledger.segments.values() if part.day == load.day)
    is_stored = any(part.has_stamps(other.time_us, other.time_us) for part in own)
    is_replaced = other.time_us < ledger.writers_of(load.day).full_since_us
    return load.op == other.op == "add" and (not load.day or is_stored or is_replaced)


def _check_by_origin(ledger: Ledger, running: OpenLoad) -> None:
    """Before that: the additions of one `as_of`, or of one day from the same unchanged files."""
    load = running.load
    by_date = load.as_of and running.once and not running.any_day
    for other in _equal_additions(ledger, load) if load.origin or by_date else ():
        stored = (part for part in ledger.segments.values() if part.day == load.day)
        same_files = load.origin and other.origin == load.origin
        if (by_date and other.as_of == load.as_of) or (
            same_files and any(part.has_stamps(other.time_us, other.time_us) for part in stored)
        ):
            raise already_loaded(ledger, load, other)


def _equal_additions(ledger: Ledger, load: Load) -> Iterator[Load]:
    """Since the last readmission or `replace`."""
    if load.op != "add" or not ledger.writers_of(load.day).added_us:
        return
    since_us = max((bar.time_us for bar in ledger.bars if bar.from_day), default=0)
    for other in takewhile(lambda e: e.time_us > since_us, reversed(ledger.committed.values())):
        if other.day == load.day and other.rows:
            if other.op == "replace":
                return
            if other.checksum and other.has_lines_of(load):
                yield other
