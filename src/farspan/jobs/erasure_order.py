"""Which of its erasures and readmissions a site has lost, and has yet to repeat. No I/O.

A site knows each by a note. Other sites keep the notes encrypted, so they learn only their order.
"""

import heapq
import re
from collections import Counter
from collections.abc import Collection, Iterable, Sequence
from contextlib import suppress
from datetime import date
from itertools import groupby, takewhile

import msgspec
from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives.ciphers.aead import AESSIV
from msgspec import Struct

from farspan.rows.state import Bar

NOTE_BYTES = 128  # every note is padded to this
SEALED_BYTES = NOTE_BYTES + 16
_DIGEST_LENGTH, _ID_LENGTH = 24, 48
_DRAWN_ID = re.compile(r"erase-[0-9a-f]{16}")  # as a client gives an erasure without --id


class Note(Struct, frozen=True, array_like=True, omit_defaults=True):
    """Of an erasure or a readmission. It names no key."""

    time_us: int
    digest: str  # the same for a repeat under any id
    id: str
    keys: int  # how many
    from_day: date | None  # of a readmission
    idle: bool = False  # it repeated an earlier one, and changed nothing

    @classmethod
    def of(cls, bar: Bar, idle: bool = False) -> "Note":
        digest, short_id = bar.digest[:_DIGEST_LENGTH], bar.id[:_ID_LENGTH]
        return cls(bar.time_us, digest, short_id, bar.keys, bar.from_day, idle)

    @property
    def readable(self) -> bool:
        return self.time_us > 0

    def sealed(self, secret: bytes) -> bytes:
        """The same note always gives the same bytes."""
        return AESSIV(secret).encrypt(msgspec.json.encode(self).ljust(NOTE_BYTES), None)

    @classmethod
    def opened(cls, sealed: bytes, secrets: Iterable[bytes]) -> "Note":
        """If no secret fits, it stands for an unknown step, which nothing can repeat."""
        for secret in secrets:
            with suppress(InvalidTag):
                return msgspec.json.decode(AESSIV(secret).decrypt(sealed, None), type=cls)
        return cls(0, sealed.hex()[:_DIGEST_LENGTH], "", 0, None)


class Lost(Struct, frozen=True):
    """What another site or a later backup has of one dataset, beyond what this site still has."""

    after_us: int  # the time of the last before them that this site has
    notes: list[Note]  # oldest first


def notes_of(bars: Sequence[Bar]) -> list[Note]:
    """Those of releases up to 0.4.0 have no digest to know a repeat by, and so no note."""
    first = {bar.digest: bar for bar in reversed(bars)}
    return [Note.of(bar, not (bar.marks or first[bar.digest] is bar)) for bar in bars if bar.digest]


def woven(kept: Sequence[bytes], after: bytes, told: Iterable[bytes]) -> list[bytes]:
    """All of these notes, with the told ones in their order behind `after`."""
    places = {note: place for place, note in enumerate(kept)}
    last, end = places.get(after, -1), len(kept)
    for note in told:
        if places.get(note, -1) <= last:
            places[note] = end = end + 1
        last = places[note]
    return sorted(places, key=places.__getitem__)


def lost_of(notes: Sequence[Note], bars: Sequence[Bar], settled: Collection[Note] = ()) -> Lost:
    """A note is not lost if an earlier loss has `settled` it, or the site has its later repeat."""
    held, done = set(notes_of(bars)), set(settled)
    last = {note.digest: note for note in notes if not note.idle}
    done.update(n for n in notes if n not in held and not n.idle and last[n.digest] in held)
    open_notes = [note for note in dict.fromkeys(notes) if note not in done]
    after_us = max((note.time_us for note in takewhile(held.__contains__, open_notes)), default=0)
    return Lost(after_us, [note for note in open_notes if note not in held])


def merged(losts: Iterable[Lost]) -> Lost:
    """In one order, since a witness that was away lacks the steps that overrule its last."""
    some = [lost for lost in losts if lost.notes]
    notes = heapq.merge(*(lost.notes for lost in some), key=lambda note: note.time_us)
    return Lost(max((lost.after_us for lost in some), default=0), list(dict.fromkeys(notes)))


def unrepeated(lost: Lost, bars: Sequence[Bar]) -> list[Note]:
    """What the site must still send, in this order.

    The last erasure or readmission of a key decides. So only erasures that follow each other may
    change places, and all that follows a missing step must be sent again after it.
    """
    last = {note.digest: note for note in lost.notes if not note.idle}  # it overrules its equals
    due = [note for note in lost.notes if last.get(note.digest) is note]
    sent_at = {Note.of(bar).digest: bar.time_us for bar in bars}
    since_us, done = lost.after_us, 0
    for _, run in groupby(due, lambda note: note.from_day and note.digest):
        step = list(run)
        done += len(step)
        if missing := [note for note in step if sent_at.get(note.digest, 0) <= since_us]:
            return missing + due[done:]
        since_us = max(sent_at[note.digest] for note in step)
    return []


def newer_erasures(lost: Lost, bars: Sequence[Bar]) -> list[Bar]:
    """Those that were asked for after all that is lost, since they repeat none of it.

    Only its id tells a new request for the same keys from a repeat.
    """

    def request(note: Note) -> tuple[str, str]:
        return note.digest, "" if _DRAWN_ID.fullmatch(note.id) else note.id

    due, newer = Counter(map(request, lost.notes)), []
    for bar in bars:
        if bar.time_us > lost.after_us and bar.digest and not bar.from_day:
            due[asked := request(Note.of(bar))] -= 1
            if due[asked] < 0:
                newer.append(bar)
    return newer
