"""Which of its erasures and readmissions a site has lost, and has yet to repeat. No I/O.

A site knows each by a note. Other sites keep the notes encrypted, so they learn only their order.
"""

from collections.abc import Sequence
from contextlib import suppress
from datetime import date
from itertools import groupby

import msgspec
from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives.ciphers.aead import AESSIV
from msgspec import Struct

from farspan.rows.state import Bar

NOTE_BYTES = 128  # every note is padded to this
SEALED_BYTES = NOTE_BYTES + 16
_DIGEST_LENGTH, _ID_LENGTH = 24, 48


class Note(Struct, frozen=True, array_like=True):
    """Of an erasure or a readmission. It names no key."""

    time_us: int
    digest: str  # the same for a repeat under any id
    id: str
    keys: int  # how many
    from_day: date | None  # of a readmission

    @classmethod
    def of(cls, bar: Bar) -> "Note":
        return cls(
            bar.time_us, bar.digest[:_DIGEST_LENGTH], bar.id[:_ID_LENGTH], bar.keys, bar.from_day
        )

    def sealed(self, secret: bytes) -> bytes:
        """The same note always gives the same bytes."""
        return AESSIV(secret).encrypt(msgspec.json.encode(self).ljust(NOTE_BYTES), None)

    @classmethod
    def opened(cls, sealed: bytes, secret: bytes) -> "Note | None":
        """None if the site had another secret then, as before it was wiped."""
        with suppress(InvalidTag):
            return msgspec.json.decode(AESSIV(secret).decrypt(sealed, None), type=cls)
        return None


class Lost(Struct, frozen=True):
    """What another site remembers of one dataset, beyond what this site still has."""

    after_us: int  # the time of the last that this site has
    notes: list[Note]  # oldest first
    unreadable: int


def worth_telling(bars: Sequence[Bar]) -> list[Bar]:
    """All but repeats that changed nothing. Earlier releases' have no digest to know a repeat by.

    Whether a first sending changes anything depends on its order, which a wiped site cannot keep.
    """
    first = {bar.digest: bar for bar in reversed(bars)}
    return [bar for bar in bars if bar.digest and (bar.marks or first[bar.digest] is bar)]


def lost_of(remembered: Sequence[bytes], bars: Sequence[Bar], secret: bytes) -> Lost:
    notes = [note for each in remembered if (note := Note.opened(each, secret))]
    held = set(map(Note.of, bars))
    after_us = max((note.time_us for note in notes if note in held), default=0)
    return Lost(after_us, [n for n in notes if n not in held], len(remembered) - len(notes))


def unrepeated(lost: Lost, bars: Sequence[Bar]) -> list[Note]:
    """What the site must still send, in this order.

    The last erasure or readmission of a key decides. So only erasures that follow each other may
    change places, and all that follows a missing step must be sent again after it.
    """
    last = {note.digest: note for note in lost.notes}  # an equal, later one overrules each other
    due = [note for note in lost.notes if last[note.digest] is note]
    sent_at = {Note.of(bar).digest: bar.time_us for bar in bars}
    since_us, done = lost.after_us, 0
    for _, run in groupby(due, lambda note: note.from_day and note.digest):
        step = list(run)
        done += len(step)
        if missing := [note for note in step if sent_at.get(note.digest, 0) <= since_us]:
            return missing + due[done:]
        since_us = max(sent_at[note.digest] for note in step)
    return []


def uncounted(lost: Lost, bars: Sequence[Bar]) -> int:
    """Notes that the site cannot read can only be counted. A second sending does not count."""
    return max(0, lost.unreadable - len(worth_telling(bars)))
