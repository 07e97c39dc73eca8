"""Whether a repeat has left out the same erased users as the load that it repeats. No I/O.

An erasure may be repeated early or late, and leaves the same rows. So only readmitted keys matter.
"""

from bisect import bisect_left
from collections.abc import Sequence
from datetime import date

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from farspan.jobs.changes import Change
from farspan.jobs.erasure_order import Note, notes_of
from farspan.rows.state import FOREVER_US, Bar
from farspan.rows.table.erasures import barred, packed, unpacked

Keys = NDArray[np.bool_]


class LeftOut:
    def __init__(self, bars: Sequence[Bar], lost: Sequence[Note], back_us: int) -> None:
        self._marks = np.unique(unpacked(bar.marks for bar in bars if bar.from_day))
        self._repeated = self._narrowed([bar for bar in bars if bar.digest])
        by_keys = {note.digest: note.time_us for note in lost}
        by_id = {note.request: note.time_us for note in reversed(lost)}

        def made_us(note: Note) -> int:
            own_us = note.time_us if note.time_us <= back_us else FOREVER_US
            return by_id.get(note.request, by_keys.get(note.digest, own_us))

        pairs = zip(self._repeated, notes_of(self._repeated, lost), strict=True)
        made = (replace(bar, time_us=made_us(note)) for bar, note in pairs)
        self._original = sorted(made, key=lambda bar: bar.time_us)
        self._seen: dict[object, tuple[Keys, Keys]] = {}

    def _narrowed(self, bars: list[Bar]) -> list[Bar]:
        """To the keys that have ever been readmitted."""
        wanted = set(self._marks.tolist())
        own = ((bar, unpacked([bar.marks])) for bar in bars if wanted)
        return [
            replace(bar, marks=packed(marks[np.isin(marks, self._marks)]))
            for bar, marks in own
            if not wanted.isdisjoint(marks.tolist())
        ]

    def is_alike(self, repeat: Change, lost: Change) -> bool:
        """Nothing says which keys a load has, so this goes by how many it left out."""
        if not (self._repeated and lost.op):
            return True
        then, erased_since = self._fates(self._original, lost)
        now, erased_after = self._fates(self._repeated, repeat)
        if (then & now & (erased_since != erased_after)).any():
            return False  # both would have saved her lines, and only those of one were erased
        kept_then, kept_now = then & ~erased_since, now & ~erased_after
        directions = int((kept_then & ~kept_now).any()) + int((kept_now & ~kept_then).any())
        return directions <= (repeat.erased_users == lost.erased_users)

    def _fates(self, bars: list[Bar], load: Change) -> tuple[Keys, Keys]:
        """Which of the keys it would have saved, and which were erased after it."""
        place = bisect_left(bars, load.time_us, key=lambda bar: bar.time_us)
        day: date | None = load.day or (load.as_of.day if load.as_of else None)
        asked = bars is self._original, place, day, load.op
        if asked not in self._seen:
            erased = unpacked(bar.marks for bar in bars[place:] if not bar.from_day)
            saved = ~barred(self._marks, bars[:place], day, load.op == "replace")
            self._seen[asked] = saved, np.isin(self._marks, erased)
        return self._seen[asked]
