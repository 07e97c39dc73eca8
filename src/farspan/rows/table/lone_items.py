"""Who has the awaited items, by the loads that still count.

Each awaited name has room for two notes, which are enough to show two users. A note has a tag, and
the mark of the lines that it was made from. It counts while a committed load with those lines does.
So a load that is corrected, dropped or never committed leaves nothing behind.
"""

from collections.abc import Iterable
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from farspan.rows.api import Load, Names
from farspan.rows.holders import MARK, NOBODY, SEVERAL, Tags, joined, mark_of
from farspan.rows.state import Ledger

NOTE = np.dtype([("tag", "u1"), ("mark", MARK)])
NOTES = 2  # of each name

Notes = NDArray[np.void]  # (names, NOTES)
Marks = NDArray[np.uint32]


class Lines(NamedTuple):
    """The marks of a dataset's loads, as a load that is about to begin finds them."""

    lasting: Marks  # they count, and still will once it has committed
    possible: Marks  # those, the ones that it would take the place of, and the open ones

    @classmethod
    def of(cls, ledger: Ledger, coming: Names | None = None) -> "Lines":
        def lasts(load: Load) -> bool:
            return not coming or not (load.name == coming.corrects or load.day in full_days)

        full_days = set(coming.full_days if coming else ())
        counting = list(filter(ledger.counts, list(ledger.committed.values())))
        running = [each.load for each in list(ledger.open_loads.values())]
        return cls(_marks(filter(lasts, counting)), _marks(counting + running))


def notes_of(ledger: Ledger, numbers: NDArray[Any]) -> Notes:
    """A copy, which is empty for a number that has none."""
    stored = np.frombuffer(ledger.holder_notes, NOTE).reshape(-1, NOTES)
    notes, known = np.zeros((len(numbers), NOTES), NOTE), numbers < len(stored)
    notes[known] = stored[numbers[known]]
    return notes


def tags_in(notes: Notes, marks: Marks) -> Tags:
    """Who has each name in those lines."""
    return joined(*np.where(np.isin(notes["mark"], marks), notes["tag"], np.uint8(NOBODY)).T)


def places_for(notes: Notes, new: NDArray[np.void], lines: Lines) -> NDArray[np.intp]:
    """Which of its name's notes each new one replaces, or -1 for none.

    A known user is noted again, since her earlier load may end first, but not in another's place.
    """
    known = tags_in(notes, lines.lasting)
    worth = np.isin(notes["mark"], lines.possible) + 2 * np.isin(notes["mark"], lines.lasting)
    worth[notes["tag"] == NOBODY] = 0
    worth[notes["mark"] == new["mark"][:, None]] = -1  # a rerun's own
    is_known, is_taken = joined(known, new["tag"]) == known, worth.min(axis=1) == 1
    needless = (new["tag"] == NOBODY) | (known == SEVERAL) | (is_known & is_taken)
    return np.where(needless, -1, worth.argmin(axis=1))


def store(ledger: Ledger, places: NDArray[Any], new: NDArray[np.void]) -> None:
    """A place is NOTES times its name's number, plus 0 or 1."""
    size_bytes = ledger.awaited_count * NOTES * NOTE.itemsize
    ledger.holder_notes += bytes(size_bytes - len(ledger.holder_notes))
    np.frombuffer(ledger.holder_notes, NOTE)[places] = new


def withdraw_offers(ledger: Ledger) -> None:
    """After rows were taken back: the names for the dataset's owner that two users no longer have.

    An open site makes no notes, and needs none.
    """
    if ledger.offered:
        notes = notes_of(ledger, numbers := np.frombuffer(ledger.offered, "<i4"))
        is_shared = tags_in(notes, Lines.of(ledger).possible) == SEVERAL
        ledger.offered = numbers[is_shared | (notes["tag"] == NOBODY).all(axis=1)].tobytes()


def _marks(loads: Iterable[Load]) -> Marks:
    return np.array([mark_of(load.checksum) for load in loads if load.checksum], MARK)
