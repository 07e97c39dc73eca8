"""What a restore must not undo, though it came after the backup.

The other sites remember most of it. But a site may have none, or all may be restored.
"""

from typing import Any

from farspan.exposure.books import Books
from farspan.jobs import changes, notes
from farspan.jobs.erasure_order import lost_of, notes_of
from farspan.jobs.lost_erasures import all_bars, bars_of
from farspan.jobs.recovery import name_of
from farspan.rows.state import FOREVER_US

TABLES = {"erasure_notes", notes.TABLE, "exposure", "revoked", "rows"}

States = dict[str, Any]
"""Decoded tables, by name."""


def keep_spent(restored: States, later: States) -> None:
    """Take in the exposure, revocations and others' notes of a later backup, or the empty site."""
    for dataset, books in later["exposure"].items():
        own = restored["exposure"].setdefault(dataset, Books.new())
        own.learn(own.on_own_days(books.testify()), lost=True)
        if books.revision > own.revision:
            own.take_back(books.statement(with_unseen=False))
    restored["revoked"].update(later["revoked"])
    restored["erasure_notes"].take_in(later["erasure_notes"])
    for key, kept in later[notes.TABLE].items():
        notes.keep(restored[notes.TABLE], key, kept)


def keep_owed(restored: States, empty: States) -> None:
    """The site that has told the empty one of some lost changes may be gone by now."""
    heard = [each for each in empty["jobs"].recovery.lost_changes if each.dataset]
    lost = changes.not_held(restored["rows"].ledgers.values(), heard, FOREVER_US)
    restored["jobs"].recovery.owe_changes(restored["jobs"].recovery.news_among(lost))


def owe(restored: States, later: States, backup: str) -> None:
    """A later backup counts like a site that remembers."""
    recovery, rows = restored["jobs"].recovery, restored["rows"]
    for dataset, bars in all_bars(later["rows"]).items():
        lost = lost_of(notes_of(bars), bars_of(rows, name_of(dataset)), recovery.settled)
        recovery.owe(dataset, f"backup {backup}", lost)
    for ledger in later["rows"].ledgers.values():
        noted = changes.all_of(ledger, changes.Span(most=notes.KEPT))
        recovery.owe_changes(changes.not_held(rows.ledgers.values(), noted, FOREVER_US))
        own = rows.ledgers.get(ledger.dataset.name)
        if not own or own.dataset.id not in (ledger.dataset.id, *ledger.former_ids):
            recovery.later_datasets.append(ledger.dataset)
    recovery.owe_changes(changes.deletions_of(later["rows"]))
    recovery.later_datasets = [
        each
        for each in dict.fromkeys(recovery.later_datasets)
        if not later["rows"].deletion(each.name).covers(each)
    ]
    for name, deletion in later["rows"].deletions.items():
        if name not in rows.ledgers:
            rows.deletions[name] = rows.deletion(name).joined(deletion)
