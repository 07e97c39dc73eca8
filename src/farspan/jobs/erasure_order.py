"""Which of its erasures and readmissions a site has lost, and has yet to repeat. No I/O.

A site knows each by a note. Other sites keep the notes encrypted, so they learn only their order.
"""

import hashlib
import heapq
import re
from collections import defaultdict
from collections.abc import Collection, Iterable, Sequence
from contextlib import suppress
from datetime import date
from itertools import accumulate
from operator import itemgetter
from typing import TypeVar

import msgspec
import numpy as np
from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives.ciphers.aead import AESSIV
from msgspec import Struct
from msgspec.structs import replace

from farspan.errors import Conflict
from farspan.rows.state import FOREVER_US, Bar
from farspan.rows.table.erasures import barred, unpacked
from farspan.rows.writing.readmitting import Order, Rival

NOTE_BYTES = 128  # every note is padded to this
SEALED_BYTES = NOTE_BYTES + 16
_DIGEST_LENGTH, _ID_LENGTH = 24, 48
_DRAWN_ID = re.compile(r"(erase|load)-[0-9a-f]{16}(:[0-9]+)?")  # of an erasure without --id
_KEPT_LENGTH = 37  # of a longer id, before three dots and a hash
_SHORTENED_ID = re.compile("." * _KEPT_LENGTH + r"\.\.\.[0-9a-f]{8}")


def shortened(whole: str) -> str:
    """An id that fits into a note, and still differs from others with the same beginning."""
    if len(whole) <= _ID_LENGTH:
        return whole
    return f"{whole[:_KEPT_LENGTH]}...{hashlib.sha256(whole.encode()).hexdigest()[:8]}"


def _request_among(known: Collection[tuple[str, str]], whole: str, digest: str) -> tuple[str, str]:
    """As `Note.request`. In the notes of releases up to 0.9.0, a long id is merely cut."""
    digest = digest[:_DIGEST_LENGTH]
    request, cut = (shortened(whole), digest), (whole[:_ID_LENGTH], digest)
    return cut if cut in known and request not in known else request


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
        digest, short_id = bar.digest[:_DIGEST_LENGTH], shortened(bar.repeats or bar.id)
        return cls(bar.time_us, digest, short_id, bar.keys, bar.from_day, idle, overrules)

    @property
    def request(self) -> tuple[str, str]:
        """The same for a repeat under its old id."""
        return self.id, self.digest

    @property
    def entry(self) -> tuple[int, str]:
        """The same before and after an erasure has taken the id of the one that it repeats."""
        return self.time_us, self.digest

    @property
    def may_be_cut(self) -> bool:
        """Its id, by an earlier release. After an upgrade, the site tells such a note again."""
        return len(self.id) == _ID_LENGTH and not self.is_shortened

    @property
    def is_shortened(self) -> bool:
        """Its id, which an earlier release would have cut."""
        return bool(_SHORTENED_ID.fullmatch(self.id))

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


AnyNote = TypeVar("AnyNote", Note, bytes)  # open or sealed


class Lost(Struct, frozen=True):
    """What another site or a later backup has of one dataset, if this site lacks some of that."""

    after_us: int  # this site's own steps up to then are older than all that it lacks
    notes: list[Note]  # oldest first


class Noter:
    """Makes the notes of a dataset's bars, which it must be given in their order.

    A `known` note whose id was cut stands for the first request that fits it.
    """

    def __init__(self, known: Iterable[Note] = ()) -> None:
        self.known = {note.request for note in known}
        self._firsts: dict[tuple[str, str], str] = {}  # by a request that was cut, the whole id
        self._digests: set[str] = set()
        self._asked: set[tuple[str, str]] = set()

    def note_of(self, bar: Bar) -> Note | None:
        """Those of releases up to 0.4.0 have no digest to know a repeat by, and so no note."""
        if not bar.digest:
            return None
        overrules = (bar.id, bar.digest) in self._asked
        note = Note.of(bar, bar.digest in self._digests and not (bar.marks or overrules), overrules)
        self._digests.add(bar.digest)
        self._asked.add((bar.id, bar.digest))
        request = _request_among(self.known, bar.repeats or bar.id, bar.digest)
        is_cut = request != note.request and self._firsts.setdefault(request, bar.id) == bar.id
        return replace(note, id=request[0]) if is_cut else note


def notes_of(bars: Iterable[Bar], known: Iterable[Note] = ()) -> list[Note]:
    return list(filter(None, map(Noter(known).note_of, bars)))


def woven(kept: Sequence[AnyNote], after: AnyNote | None, told: Iterable[AnyNote]) -> list[AnyNote]:
    """All of these notes, with the told ones in their order behind `after`."""
    places = {note: place for place, note in enumerate(kept)}
    last, end = places.get(after, -1) if after else -1, len(kept)
    for note in told:
        if places.get(note, -1) <= last:
            places[note] = end = end + 1
        last = places[note]
    return sorted(places, key=places.__getitem__)


def lost_of(
    notes: Sequence[Note],
    bars: Sequence[Bar],
    settled: Collection[Note] = (),
    back_us: int = FOREVER_US,
) -> Lost:
    """Without those that an earlier loss has `settled` and done without.

    The bars after `back_us` are from after the loss, whatever the clocks of the lost past said.
    """
    retold = {(n.entry, n.id[:_KEPT_LENGTH]) for n in notes if n.is_shortened}
    notes = [n for n in notes if not (n.may_be_cut and (n.entry, n.id[:_KEPT_LENGTH]) in retold)]
    own, done = notes_of(bars, notes), set(settled)
    if done.union(own).issuperset(notes):
        return Lost(0, [])
    held = {note.request for note in own}
    notes = [note for note in notes if note.request in held or note not in done]
    first_us = min(
        [back_us + 1, *(n.time_us for n in notes if n.readable and n.request not in held)]
    )
    return Lost(max((n.time_us for n in own if n.time_us < first_us), default=0), notes)


def merged(losts: Iterable[Lost]) -> Lost:
    """Each request once, in the order in which they were first made, however they were repeated."""
    some = [lost for lost in losts if lost.notes]
    places: dict[tuple[str, str], tuple[int, Note]] = {}
    readmission = -1  # the place of the last that was made or repeated
    notes = interleaved(lost.notes for lost in some)
    for place, note in enumerate(_under_first_ids(notes)):
        first, _ = places.setdefault(note.request, (place, note))
        if note.from_day:
            readmission = first
        elif note.overrules and first < readmission:  # no witness has that one's first note
            places[note.request] = place, note
    after_us = min((lost.after_us for lost in some), default=0)
    return Lost(after_us, [note for _, note in sorted(places.values())])


def interleaved(lists: Iterable[Sequence[Note]]) -> list[Note]:
    """By their stamps, but a wrong clock puts no note before those that precede it in some list."""
    ranks, ranked = dict[Note, int](), []
    for notes in sorted(lists, key=len, reverse=True):
        own = list(accumulate((ranks.get(note, note.time_us) for note in notes), max))
        ranked.append(zip(own, notes, strict=True))
        ranks = dict(zip(notes, own, strict=True)) | ranks
    return [note for _, note in heapq.merge(*ranked, key=itemgetter(0))]


def _under_first_ids(notes: list[Note]) -> list[Note]:
    """One note of each entry. That of a repeat under another id may have been told twice."""
    first_us = {n.request: n.time_us for n in sorted(notes, key=lambda n: n.time_us, reverse=True)}
    chosen: dict[tuple[int, str], Note] = {}
    for note in notes:
        chosen[note.entry] = min(
            chosen.get(note.entry, note), note, key=lambda n: (first_us[n.request], n.may_be_cut)
        )
    return list(chosen.values())


class Replay:
    """How far the site's own steps have come to stand for the `merged` ones.

    Only its id, or the operator's word, tells the repeat of an erasure from a new request for the
    same keys. Without either, no readmission overrules it.
    """

    def __init__(self, lost: Lost, bars: Sequence[Bar]) -> None:
        pairs = zip(notes_of(bars, lost.notes), (bar for bar in bars if bar.digest), strict=True)
        own = [(note, bar) for note, bar in pairs if not note.overrules]
        ids = {note.entry: note.id for note, _ in own}
        self._notes = notes = [
            note for note in lost.notes if ids.get(note.entry, note.id) == note.id
        ]
        # The notes from here on only show what this site has told since the loss.
        self._end = max(
            (at + 1 for at, note in enumerate(notes) if note.entry not in ids), default=0
        )
        self._last = {note.digest: place for place, note in enumerate(notes) if not note.idle}
        self._bars = bars
        self._named = {note.request for note, bar in own if not bar.repeats}
        places = {note.request: place for place, note in enumerate(notes)}
        self._sent: list[tuple[int, str, Bar]] = []  # each with its place in the order, and digest
        self._loose: list[tuple[int, str, Bar]] = []  # the erasures among them with no lost id
        for note, bar in own:
            if note.request in places:
                place = places[note.request]
            elif bar.time_us <= lost.after_us:
                continue
            else:
                place = len(places)
                if note.from_day:
                    place = self._last.get(note.digest, place)
            self._sent.append((place, note.digest, bar))
            if not note.from_day and place >= self._end:
                self._loose.append(self._sent[-1])
        self._twins = defaultdict[str, list[int]](list)  # by digest, the places of lost erasures
        for place, note in enumerate(notes[: self._end]):
            self._twins[note.digest].append(place)

    def _reached(self) -> int:
        """The place of the latest readmission that the site has."""
        return max((at for at, _, bar in self._sent if bar.from_day and at < self._end), default=-1)

    def knows(self, digest: str) -> bool:
        return digest[:_DIGEST_LENGTH] in self._last

    def order_of(self, readmission_id: str, digest: str, since_us: int) -> Order:
        """Of a readmission, at a site that came back at that time."""
        if not self.knows(digest):
            erasures = (bar for _, _, bar in self._sent if not bar.from_day)
            return Order([Rival(bar, "either") for bar in erasures if bar.time_us > since_us])
        at = self._last[digest[:_DIGEST_LENGTH]]
        request = _request_among({note.request for note in self._notes}, readmission_id, digest)
        named = [place for place, note in enumerate(self._notes) if note.request == request]
        decides = min(named, default=at) >= at  # or else an equal one follows
        equal, sent = self._twins[request[1]] or [at], {place for place, _, _ in self._sent}
        original = next((place for place in equal if place >= at and place not in sent), equal[-1])
        return Order(self._rivals(at, decides), "" if named else self._notes[original].id)

    def _rivals(self, at: int, decides: bool) -> list[Rival]:
        later = [bar for place, _, bar in self._sent if place > at and not bar.from_day]
        rivals = {bar.time_us: Rival(bar, "newer") for bar in later}
        for _, keys, bar in self._loose if decides else ():
            if (twins := self._twins[keys]) and twins[-1] < at:  # or the keys are erased anyway
                doubted = (last := self._notes[twins[-1]]).request not in self._named
                rivals[bar.time_us] = Rival(bar, "either" if doubted else "newer", last.id)
        return list(rivals.values())

    def listed(self) -> dict[Note, str]:
        """The `due` steps, and the erasures that may have been repeated, each with that one's id.

        Whoever sends only what is listed must not let a new erasure pass for a repeat.
        """
        due = set(self.due())
        steps = {at: "" for at, note in enumerate(self._notes) if note in due}
        first = self._reached()
        last = max((at for at in steps if self._notes[at].from_day), default=0)
        for _, digest, bar in self._loose:
            for twin in (twins := self._twins[digest]):
                lost, matters = self._notes[twin], first < twin and twins[-1] < last
                counts = twin == twins[-1] or all(map(_DRAWN_ID.fullmatch, (lost.id, bar.id)))
                if matters and counts and lost.request not in self._named:
                    steps.setdefault(twin, bar.id)
        return {self._notes[at]: steps[at] for at in sorted(steps)}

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
                missing = _is_undone(bar, place, readmissions, self._bars)
            due += [note] * missing
            since_us = max(since_us, sent_us.get(place, 0))
        return due


def stand_in(past: Sequence[Note], readmission_id: str, digest: str, bars: Sequence[Bar]) -> str:
    """The id of the equal readmission that an earlier recovery took for this one, or else its own.

    One that it gave up cannot be placed any more, as later erasures omit the keys that were barred.
    """
    requests = [note.request for note in past]
    if (request := _request_among(requests, readmission_id, digest)) not in requests:
        return readmission_id
    if equal := next((bar for bar in bars if bar.digest == digest), None):
        return equal.id
    older = set(requests[: requests.index(request)])
    for note in notes_of(bars):
        if not (note.from_day or note.request in older):
            raise Conflict(
                f"readmission {readmission_id} was given up after a restore, and erasure {note.id} "
                "is newer; to readmit these keys now, use another --id"
            )
    return readmission_id


def _is_undone(
    erasure: Bar, place: int, readmissions: list[tuple[int, Bar]], bars: Sequence[Bar]
) -> bool:
    """By an earlier readmission alone, which was repeated before the site knew their order."""
    since = [(at, bar.marks) for at, bar in readmissions if bar.time_us > erasure.time_us]
    if not (earlier := [marks for at, marks in since if at < place]):
        return False
    later = unpacked(marks for at, marks in since if at > place)
    admitted = np.intersect1d(np.setdiff1d(unpacked(earlier), later), unpacked([erasure.marks]))
    return not barred(admitted, bars, date.max).all()
