"""The same lines count only once, unless their caller says `again`.

A load is judged by the committed loads alone. Neither their ops nor how their rows are stored show
whether their lines count. A row in a window is the sum of its days, so there, every load adds to
the other days.
"""

from collections import defaultdict
from collections.abc import Sequence
from datetime import date

from farspan.errors import Conflict
from farspan.rows.api import NO_LINES, Load
from farspan.rows.state import Ledger, OpenLoad
from farspan.rows.table import old_loads


def check(ledger: Ledger, days: Sequence[OpenLoad]) -> None:
    """Raise Conflict if a load, or a day of a history, would count another's lines a second time.

    One without a checksum is a program's own, which may go on adding after its day's export.
    """
    asked = (each.load for each in days if each.by_loads and not each.again)
    with_lines = (load for load in asked if load.checksum and load.content != NO_LINES)
    if not (loads := [load for load in with_lines if load.op == "add" or load.day]):
        return
    twins: dict[str, list[Load]] = {load.checksum: [] for load in loads}
    exports: dict[date | None, Load] = {}
    for other in ledger.committed.values():
        if other.checksum in twins:
            twins[other.checksum].append(other)
        if other.full and other.day:
            exports[other.day] = other
    dropped_days = {each.load.day for each in days if each.load.full}
    for load in loads:
        for other in twins[load.checksum]:
            if other.day not in dropped_days and _doubles(ledger, load, other):
                raise already_loaded(ledger, load, other)
        if old_loads.would_double(ledger, load):
            raise already_loaded(ledger, load, None)
    for load in loads if loads[0].op == "add" and not days[0].any_day else ():
        if (export := exports.get(load.day)) and export.id != load.id and ledger.counts(export):
            raise Conflict(
                f"this addition to {load.day} may count twice, since dataset {ledger.dataset.name} "
                f"has all lines of that day from the full load {export.name}; if that lacks these "
                "lines, pass --again, or to take late lines every night, --any-day"
            )


def check_across_forms(ledger: Ledger, wanted: Sequence[OpenLoad]) -> None:
    """Raise Conflict if the same lines are in one day of one load, and in several of a history."""
    loads = [each.load for each in wanted if each.load.content != NO_LINES]
    is_asked = wanted[0].by_loads and not wanted[0].again
    if not (is_asked and loads and loads[0].day and loads[0].checksum):
        return
    own, dropped_days = _joined(loads), {load.day for load in loads if load.full}
    others: defaultdict[str, list[Load]] = defaultdict(list)
    for other in ledger.committed.values():
        if bool(other.history) != bool(loads[0].history) and other.day and other.checksum:
            others[other.name].append(other)
    for days in others.values():
        stays = (each for each in days if each.day not in dropped_days and ledger.counts(each))
        if len(days) + len(loads) > 2 and _joined(days) == own and (twin := next(stays, None)):
            raise _refusal(ledger, "these lines", twin)


def _joined(loads: Sequence[Load]) -> int:
    """The checksum of all their lines together, which is a sum over lines."""
    return sum(int(load.checksum or "0", 16) for load in loads) % 2**64


def _doubles(ledger: Ledger, load: Load, other: Load) -> bool:
    """An export that has replaced an addition's rows is likely to have its lines too."""
    if other.id == load.id or other.content != load.content or not other.rows:
        return False
    if other.day == load.day:  # one that has expired too early is loaded again under new ids
        return load.op == "add" and other.op != "erase" and not ledger.has_lost_day(other)
    if (load.history and other.history) or not other.day:  # each line states its own day
        return False
    return "add" in (load.op, other.op) or ledger.counts(other)


def already_loaded(ledger: Ledger, load: Load, other: Load | None) -> Conflict:
    return _refusal(ledger, f"the lines of {load.day}" if load.history else "these lines", other)


def _refusal(ledger: Ledger, lines: str, other: Load | None) -> Conflict:
    return Conflict(
        f"{lines} were already added to dataset {ledger.dataset.name} "
        f"{f'as load {other.name}' if other else 'long ago'}; if they really happened twice, pass "
        "--again"
    )
