"""Where releases 0.5.0 to 0.7.0 had other rules for loads. Their entries are not `revised`."""

import re

from farspan.errors import Conflict
from farspan.rows.api import LoadSettings
from farspan.rows.state import Ledger, OpenLoad, State
from farspan.rows.table import labels
from farspan.rows.table.corrections import takes_back


def check_alone(ledger: Ledger, running: OpenLoad) -> None:
    load, writers = running.load, ledger.writers_of(running.load.day)
    can_retire = ledger.newest and ledger.newest.load == load.id
    is_last = can_retire or (load.full and writers.last == load.id)
    alone = writers.is_only(load.id) if load.day else is_last
    if takes_back(ledger.committed.get(load.id)) and not alone:
        raise Conflict(f"load {load.id} cannot be corrected")


def end_holds(ledger: Ledger, done: OpenLoad) -> None:
    """Those of the open loads whose rows a commit has all set."""
    for other in ledger.open_loads.values():
        load, its = done.load, other.load
        same = (load.op, its.op, its.content) == ("replace", "replace", load.content)
        if load.day == its.day and (same or (load.full and other.since_us <= done.since_us)):
            other.holds_seal = False


def convert_holds(ledger: Ledger) -> None:
    """Of the loads that were open at the upgrade."""
    for each in ledger.open_loads.values():
        if each.holds_seal:
            each.holds_seal = False
            labels.hold(ledger, [each.load])


def drop_stand_ins(state: State, ledger: Ledger, request: LoadSettings, time_us: int) -> None:
    """A history held its label with an empty load. A rerun of its id holds it by itself."""
    pattern = re.escape(request.id or "") + "@seal[0-9a-f]{6}"
    for name in list(ledger.holds.get(request.seal or "", ())):
        if re.fullmatch(pattern, name):
            state.abort(ledger, name)
            labels.release(ledger, name, [], ledger.stamp(time_us))
