"""Without a window, an older export replaces no rows of a newer one, as a load or as a batch."""

from datetime import date, timedelta

from farspan.errors import Conflict
from farspan.rows.batch import Op
from farspan.rows.state import Ledger


def is_dated(as_of: date | None, today: date) -> bool:
    """A date after tomorrow was probably mistyped, and must not stop every load until then."""
    return as_of is not None and as_of <= today + timedelta(1)


def check_not_late(ledger: Ledger, op: Op, as_of: date | None, remedy: str) -> None:
    newest = ledger.newest_export
    if op == "replace" and as_of and newest and as_of < newest:
        raise Conflict(
            f"this export of {as_of} would replace newer rows of dataset "
            f"{ledger.dataset.name}, which has that of {newest}; to load it, {remedy}, and "
            "then load the later ones again under new ids"
        )


def note(ledger: Ledger, as_of: date) -> None:
    ledger.newest_export = max(as_of, ledger.newest_export or as_of)
