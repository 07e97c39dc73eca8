"""A label does not count as sealed while any load that it stands for is half done."""

from itertools import takewhile

from farspan.rows.legacy import progress
from farspan.rows.legacy.state import Load
from farspan.rows.state import Ledger
from farspan.sitelog.table import Entry

KEPT_LABELS = 64  # of one load


def update(ledger: Ledger, load: Load, entry: Entry, holds: bool = False) -> None:
    """After a load has changed rows. The entries of earlier releases are without `holds`."""
    own = _labels(ledger, load) if holds else [load.seal]
    labels = list(dict.fromkeys(filter(None, [*own, *load.progress.holds])))
    if not load.finished:
        ledger.unsealed += [label for label in labels if label not in ledger.unsealed]
        load.progress.holds = labels if holds else []
        return
    load.progress.holds = []
    for other in _holders(ledger):
        if _replaces(load, other):
            other.progress.holds = []
    for label in labels:
        if label in ledger.unsealed and not is_held(ledger, label):
            ledger.unsealed.remove(label)
        if label in ledger.seals:
            ledger.seals[label] = ledger.stamp(entry.time_us)


def is_held(ledger: Ledger, label: str) -> bool:
    return any(label in load.progress.holds for load in _holders(ledger))


def overrule(ledger: Ledger, label: str) -> None:
    """The operator's word stands for the newest loads as they are, beside any earlier label."""
    for load in _holders(ledger):
        load.progress.holds = [each for each in load.progress.holds if each != label]
    loads = list(reversed(ledger.loads.values()))
    for load in takewhile(lambda load: load.seal == loads[0].seal, loads):
        if load.name and load.seal:
            add_label(load, label)


def add_label(load: Load, label: str | None) -> None:
    if label and label not in (load.seal, *load.progress.labels):
        load.progress.labels = [*load.progress.labels, label][-KEPT_LABELS:]


def hand_on(corrected: Load, correction: Load) -> None:
    """A half-done load stays so until its correction ends."""
    correction.progress.holds += corrected.progress.holds
    corrected.progress.holds = []


def _labels(ledger: Ledger, load: Load) -> list[str | None]:
    """A correction also has those of the loads that it replaces."""
    loads = progress.named(ledger, load.name) if load.corrects else [load]
    named = [load.name] if load.corrects and load.name in ledger.seals else []
    return [*named, *(label for each in loads for label in (each.seal, *each.progress.labels))]


def _holders(ledger: Ledger) -> list[Load]:
    loads = ledger.loads.values()
    return [load for load in loads if load.progress.holds and not load.progress.stopped]


def _replaces(load: Load, other: Load) -> bool:
    """Whether a finished load leaves nothing half done of the other."""
    again = load.op != "add" and (load.op, load.content) == (other.op, other.content)
    dropped = load.progress.dropped and other.progress.first_us < load.progress.first_us
    return load.day == other.day and (again or dropped)
