"""A sum over a dataset's batches, by which a restored site knows that all of them are back.

It is the same whatever their order and their ids.
"""

from datetime import date

from farspan.rows.api import Receipt
from farspan.rows.state import Ledger

MODULUS = 2**63


def weight(digest: str, day: date | None) -> int:
    """Of some lines, given their hexadecimal fingerprint."""
    return int(digest[:16] or "0", 16) * (2 * day.toordinal() + 1 if day else 1) % MODULUS


def counts(batch: Receipt) -> bool:
    """Whether a program sent it to change rows."""
    changes_rows = batch.rows or batch.erased_rows or batch.full_since_us
    return bool(changes_rows and not batch.load and batch.op != "erase")


def weight_of(batch: Receipt) -> int:
    return weight(batch.sent_digest or batch.digest, batch.day) if counts(batch) else 0


def of_batches(ledger: Ledger) -> int:
    """Releases up to 0.11.0 kept none, so it begins with the receipts that they have left."""
    if ledger.batch_tally is None:
        return sum(map(weight_of, ledger.receipts.values())) % MODULUS
    return ledger.batch_tally


def add(ledger: Ledger, batch: Receipt) -> None:
    """Before the batch is entered."""
    ledger.batch_tally = (of_batches(ledger) + weight_of(batch)) % MODULUS
