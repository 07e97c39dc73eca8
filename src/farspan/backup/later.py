"""What a restore must not undo, though it came after the backup.

The other sites remember most of it. But a site may have none, or all may be restored.
"""

import secrets
from typing import Any

from farspan.exposure.books import Books
from farspan.jobs.erasure_order import Lost, Note, lost_of, worth_telling
from farspan.jobs.state import drop_key
from farspan.keystream import KEY_BYTES

TABLES = {"exposure", "revoked", "rows"}

States = dict[str, Any]
"""Decoded tables, by name."""


def keep_spent(restored: States, later: States) -> None:
    """Take in the exposure and revocations of a later backup, or of the empty site."""
    for dataset, books in later["exposure"].items():
        restored["exposure"].setdefault(dataset, Books.new()).learn(books.testify(), lost=True)
    restored["revoked"].update(later["revoked"])


class Erasures:
    """Those of later backups, and their readmissions. The site must repeat them to resume."""

    def __init__(self) -> None:
        self._lost: dict[str, dict[str, Lost]] = {}  # by dataset, and the backup that has them

    def take_in(self, restored: States, later: States, backup: str) -> None:
        own = {drop_key(each.dataset): each.bars for each in restored["rows"].ledgers.values()}
        secret = secrets.token_bytes(KEY_BYTES)
        for ledger in later["rows"].ledgers.values():
            key = drop_key(ledger.dataset)
            if notes := [Note.of(bar).sealed(secret) for bar in worth_telling(ledger.bars)]:
                lost = lost_of(notes, own.get(key, []), secret)
                # A dataset that is newer than the restored backup may come back with another id.
                owed_by = key if key in own else ledger.dataset.name
                self._lost.setdefault(owed_by, {})[f"backup {backup}"] = lost

    def require(self, restored: States) -> None:
        """Once the tables have the loss. Each backup then counts like a site that remembers."""
        memory, losses = restored["erasure_notes"], restored["jobs"].history.losses
        loss_us = min(loss.found_us for loss in losses if not loss.settlement)
        if memory.loss_us != loss_us:
            memory.loss_us, memory.lost = loss_us, {}
        for key, lost in self._lost.items():
            memory.lost.setdefault(key, {}).update(lost)
