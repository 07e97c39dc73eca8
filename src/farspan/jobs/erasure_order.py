"""Which of its erasures and readmissions a site has lost, and has yet to repeat. No I/O.

A site knows each by a note. Other sites keep the notes encrypted, so they learn only their order.
"""

import heapq
import re
from collections import defaultdict
from collections.abc import Collection, Iterable, Sequence
from contextlib import suppress
from datetime import date
from operator import itemgetter

import msgspec
import numpy as np
from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives.ciphers.aead import AESSIV
from msgspec import Struct

from farspan.rows.state import Bar
from farspan.rows.table.erasures import unpacked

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
    overrules: bool = False  # the site entered it again, behind the repeat of an older readmission

    @classmethod
    def of(cls, bar: Bar, idle: bool = False, overrules: bool = False) -> "Note":
        digest, short_id = bar.digest[:_DIGEST_LENGTH], bar.id[:_ID_LENGTH]
        return cls(bar.time_us, digest, short_id, bar.keys, bar.from_day, idle, overrules)

    @property
    def request(self) -> tuple[str, str]:
        """The same for a repeat under its old id."""
        return self.id, self.digest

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
    """What another site or a later backup has of one dataset, if this site lacks some of that."""

    after_us: int  # this site's own steps up to then are older than all of these
    notes: list[Note]  # oldest first


def notes_of(bars: Sequence[Bar]) -> list[Note]:
    """Those of releases up to 0.4.0 have no digest to know a repeat by, and so no note."""
    first = {bar.digest: bar for bar in reversed(bars)}
    asked = {(bar.id, bar.digest): bar for bar in reversed(bars)}
    return [
        Note.of(
            bar, not (bar.marks or first[bar.digest] is bar), asked[bar.id, bar.digest] is not bar
        )
        for bar in bars
        if bar.digest
    ]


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
    """Without those that an earlier loss has `settled` and done without."""
    own, done = notes_of(bars), set(settled)
    if done.union(own).issuperset(notes):
        return Lost(0, [])
    held = {note.request for note in own}
    notes = [note for note in notes if note.request in held or note not in done]
    first_us = min((note.time_us for note in notes if note.readable), default=0)
    return Lost(max((n.time_us for n in own if n.time_us < first_us), default=0), notes)


def merged(losts: Iterable[Lost]) -> Lost:
    """Each request once, in the order in which they were first made, however they were repeated."""
    some = [lost for lost in losts if lost.notes]
    places: dict[tuple[str, str], tuple[int, Note]] = {}
    readmission = -1  # the place of the last that was made or repeated
    notes = heapq.merge(*(lost.notes for lost in some), key=lambda note: note.time_us)
    for place, note in enumerate(dict.fromkeys(notes)):
        first, _ = places.setdefault(note.request, (place, note))
        if note.from_day:
            readmission = first
        elif note.overrules and first < readmission:  # no witness has that one's first note
            places[note.request] = place, note
    after_us = min((lost.after_us for lost in some), default=0)
    return Lost(after_us, [note for _, note in sorted(places.values())])


class Replay:
    """How far the site's own steps have come to stand for the `merged` ones.

    Only its id tells the repeat of an erasure from a new request for the same keys.
    """

    def __init__(self, lost: Lost, bars: Sequence[Bar]) -> None:
        self._notes = lost.notes
        self._last = {note.digest: place for place, note in enumerate(lost.notes) if not note.idle}
        pairs = zip(notes_of(bars), (bar for bar in bars if bar.digest), strict=True)
        own = [(note, bar) for note, bar in pairs if not note.overrules]
        places = {note.request: place for place, note in enumerate(lost.notes)}
        held, nameless = {note.request for note, _ in own}, defaultdict[str, list[int]](list)
        for place, note in enumerate(lost.notes):
            if _DRAWN_ID.fullmatch(note.id) and note.request not in held:
                nameless[note.digest].append(place)
        self._sent: list[tuple[int, str, Bar]] = []  # each with its place in the order, and digest
        for note, bar in own:
            if note.request in places:
                place = places[note.request]
            elif bar.time_us <= lost.after_us:
                continue
            elif _DRAWN_ID.fullmatch(note.id) and nameless[note.digest]:
                place = nameless[note.digest].pop()
            else:
                place = len(places)
                if note.from_day:
                    place = self._last.get(note.digest, place)
            self._sent.append((place, note.digest, bar))

    def knows(self, digest: str) -> bool:
        return digest[:_DIGEST_LENGTH] in self._last

    def erasures_after(self, digest: str | None = None) -> list[Bar]:
        """The site's own that were asked for after a known step, by default after all of them."""
        after = self._last[digest[:_DIGEST_LENGTH]] if digest else len(self._notes) - 1
        return [bar for place, _, bar in self._sent if place > after and not bar.from_day]

    def due(self) -> list[Note]:
        """What the site must still send, in this order. Of equal steps, only the last is needed.

        A readmission must follow all earlier steps. An erasure may come early, since it then
        overrules the repeats of earlier readmissions.
        """
        in_order = sorted(self._sent, key=itemgetter(0))
        sent_us = {place: bar.time_us for place, _, bar in in_order}
        standing = {digest: (place, bar) for place, digest, bar in in_order}
        last_us = {digest: bar.time_us for _, digest, bar in self._sent}
        readmissions = [(self._last.get(d, at), bar) for at, d, bar in in_order if bar.from_day]
        due, since_us = list[Note](), 0
        for place, note in enumerate(self._notes):
            own_place, bar = standing.get(note.digest, (-1, None))
            if self._last.get(note.digest) != place:
                missing = False
            elif bar is None or own_place < place:
                missing = True
            elif note.from_day:
                missing = bool(due) or last_us[note.digest] < since_us
            else:
                missing = _is_undone(bar, place, readmissions)
            due += [note] * missing
            since_us = max(since_us, sent_us.get(place, 0))
        return due


def _is_undone(erasure: Bar, place: int, readmissions: list[tuple[int, Bar]]) -> bool:
    """By an earlier readmission alone, which was repeated before the site knew their order."""
    since = [(at, bar.marks) for at, bar in readmissions if bar.time_us > erasure.time_us]
    if not (earlier := [marks for at, marks in since if at < place]):
        return False
    later = unpacked(marks for at, marks in since if at > place)
    return bool(np.isin(np.setdiff1d(unpacked(earlier), later), unpacked([erasure.marks])).any())
