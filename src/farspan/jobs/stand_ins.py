"""Which of a dataset's lost changes nothing stands in for yet (journal/proof-of-a-repeat.md).

A change of the site's own stands in for a lost one only if it provably has the same effect. No I/O.
"""

from bisect import bisect_left
from collections import Counter, defaultdict
from collections.abc import Collection, Iterable, Iterator, Sequence
from datetime import date, timedelta
from itertools import chain, pairwise
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace

from farspan.jobs import changes
from farspan.jobs.changes import LIFTED, Change, Span, by_time
from farspan.jobs.erasure_order import Note
from farspan.jobs.left_out import LeftOut
from farspan.rows.expiry import day_of
from farspan.rows.state import FOREVER_US, Ledger
from farspan.rows.table import tally
from farspan.rows.table.erasures import MARK_BYTES, barred


class Recovering(NamedTuple):
    """What the judgement needs of the site."""

    back_us: int  # all that it has saved after this came after the loss, whatever the stamps say
    today: date  # the earliest that it can be
    settled: Collection[int] = ()  # the `ids` of the changes that earlier losses have settled
    erasures: Sequence[Note] = ()  # that the dataset owes, with its readmissions
    open_us: Collection[int] = ()  # when each of its unsettled losses was found
    restored_us: int = 0  # when it was last restored or wiped


class Due(NamedTuple):
    """What the site must still send."""

    change: Change
    tried: Change | None = None  # its own change that would be the repeat, but had another effect
    counts: bool = False  # that is an addition whose rows are still there
    unnoted: bool = False  # it stands for all of its kind before it, whose notes no site has kept
    moot: bool = False  # it would change nothing here, but might after another restore
    by_itself: bool = False  # the quarantine of an erased key, which the admin may no longer have
    drops: bool = False  # it took back a full load, and the rows that this had dropped are here


def missing(ledger: Ledger, lost: Iterable[Change], site: Recovering) -> list[Due]:
    """Oldest first."""
    if not (lost := _distinct(lost)):
        return []
    judge, first_day = _Judge(ledger, lost, site), ledger.first_day(site.today) or date.min
    dues = [*judge.quarantines(), *judge.readmissions(), *judge.unnoted(first_day)]
    for day in {each.day for each in lost}:
        if not (ledger.has_expired(day) or (day or date.max) < first_day):
            dues += judge.rows_of(day)
    return sorted(dues, key=lambda due: due.change.time_us)


def _distinct(notes: Iterable[Change]) -> list[Change]:
    """One note of each change, oldest first. A site may have told it in several forms."""
    found: dict[object, Change] = {}
    for note in sorted(notes, key=lambda each: (not each.named, not each.loss_us)):
        first = found.setdefault(note.identity, note)
        if note.arrived_us < first.arrived_us:
            found[note.identity] = replace(first, arrived_us=note.arrived_us)
    return sorted(found.values(), key=by_time)


def _originals(lost: list[Change], held: list[Change], open_us: Collection[int]) -> list[Change]:
    """Without the repeats from a recovery that was lost before it ended."""

    def effect_of(each: Change) -> object:
        mark = each.kind == "quarantine" and each.name
        return each.lines, bool(each.full_since_us), each.purged, mark

    found, last, kept = [], dict[object, object](), {(_id(e), effect_of(e)) for e in held}
    made, repeated = Counter[object](), Counter[object]()  # the second by recovery too
    for each in sorted(lost, key=lambda each: each.loss_us in open_us):
        effect = effect_of(each)
        is_repeat = bool(each.name or not each.named) and last.get(_id(each)) == effect
        if each.loss_us in open_us:
            if (_id(each), effect) in kept:  # this restore has its original
                continue
            is_repeat |= repeated[each.loss_us, effect] < made[effect]
            repeated[each.loss_us, effect] += 1
        if not is_repeat:
            found.append(each)
            last[_id(each)] = effect
            made[effect] += 1
    return sorted(found, key=by_time)


def _own_changes(ledger: Ledger, lost: list[Change], back_us: int) -> list[Change]:
    """Oldest first. Of the batches, only those that can stand in for a lost one."""
    everything = Span(most=FOREVER_US)
    since = everything._replace(after_us=min(lost[0].time_us, back_us))
    named = (ledger.receipts.get(each.name) for each in lost if each.kind == "batch")
    unlisted = (r for r in named if r and (r.time_us <= since.after_us or not tally.counts(r)))
    own = [*map(changes.of_batch, unlisted), *changes.empty_loads(ledger)]
    for kind, source in changes.SOURCES.items():
        own += source(ledger, since if kind == "batch" else everything)
    return sorted(own, key=by_time)


def _id(change: Change) -> tuple[str, str | bytes]:
    """A later change with the same takes this one's place."""
    return change.kind, change.name or change.lines


class _Judge:
    def __init__(self, ledger: Ledger, lost: list[Change], site: Recovering) -> None:
        self._ledger, self._all_lost, self._site = ledger, lost, site
        self._left_out = LeftOut(ledger.bars, site.erasures, site.back_us)
        since_us = min(lost[0].time_us, site.back_us)
        erasures = (bar for bar in ledger.bars if bar.time_us > since_us and not bar.from_day)
        self._erased = sum(len(bar.marks) for bar in erasures) // MARK_BYTES
        self._own = _own_changes(ledger, lost, site.back_us)
        held = [each for each in self._own if each.time_us <= site.back_us]
        originals = _originals(lost, held, site.open_us)
        self._lost = defaultdict[object, list[Change]](list)  # by day, or else by kind
        last = {_id(each): each for each in originals}
        for each in (each for each in originals if last[_id(each)] is each):
            self._lost[each.day if each.kind in ("load", "batch") else each.kind].append(each)
        self._dropped_us = _dropped_us(originals)
        self._were_full = {_id(each) for each in originals if each.full_since_us}
        self._lost_lines = {(_id(each), each.lines) for each in lost}
        self._own_dropped_us = _dropped_us(self._own)
        self._named = defaultdict[object, list[Change]](list)  # under the id of a lost change
        self._others = defaultdict[object, list[Change]](list)  # by their lines
        self._exports = defaultdict[date | None, list[Change]](list)  # full, and of new lines
        self._unnamed = defaultdict[date | None, list[Change]](list)  # loads, by their day
        # Before a loss is open, the site's past includes what came after the lost changes.
        lines = {each.lines for each in [*lost, *(e for e in held if e.time_us <= since_us)]}
        unnamed = [each for each in originals if each.full_since_us and not each.name]
        for each in self._own:
            if each.name and _id(each) in last:
                self._named[_id(each)].append(each)
                continue
            self._others[each.kind, each.lines].append(each)
            if each.lines in lines:
                continue
            self._unnamed[each.day] += [each] * (not each.name)
            is_repeat = not each.name and any(self._is_purged(each, full) for full in unnamed)
            if each.full_since_us and not (is_repeat or each.export_id in site.settled):
                self._exports[each.day].append(each)
        self._stamps = {0, *changes.stamps_of(ledger)}
        roots = (each for each in lost if each.named and each.after_us in self._stamps)
        self._forks_us = {each.kind: each.after_us for each in roots}  # the last in both pasts
        self._replays_us = min(site.open_us, default=FOREVER_US)
        self._used = set[object]()  # an addition stands in for only one

    def quarantines(self) -> Iterator[Due]:
        """Only each key's last state counts. The site repeats an erased key's by itself."""
        lost = self._lost["quarantine"]
        marks = np.array([int(each.name, 16) for each in lost], np.uint64)
        for each, erased in zip(lost, barred(marks, self._ledger.bars, date.max), strict=True):
            own = self._named[_id(each)]
            if each.lines != (own[-1].lines if own else LIFTED):
                yield Due(each, by_itself=bool(erased))
            elif not (own and self._is_new(own[-1], each)):
                yield Due(each, moot=True)

    def readmissions(self) -> Iterator[Due]:
        """Of equal ones only the last is needed, unless rows were saved between them."""
        saves_us = [each.time_us for each in self._all_lost if each.as_of or each.day]
        saves_us = sorted(set(saves_us) - {each.time_us for each in self._lost["readmission"]})
        equal = defaultdict[bytes, list[Change]](list)
        for each in self._lost["readmission"]:
            equal[each.lines].append(each)
        for group in equal.values():
            places = [bisect_left(saves_us, each.time_us) for each in group]
            needed = [a != b for a, b in pairwise([*places, -1])]
            own = [one for each in group for one in self._named[_id(each)]]
            own = sorted([*own, *self._others["readmission", group[0].lines]], key=by_time)
            for each in (each for each, is_needed in zip(group, needed, strict=True) if is_needed):
                alike = (e for e in own if (e.lines, e.purged) == (each.lines, each.purged))
                alike = (e for e in alike if e.name == each.name or self._is_new(e, each))
                if repeat := next(alike, None):
                    own.remove(repeat)
                else:
                    tried = next(iter(self._named[_id(each)]), None)
                    yield Due(each, tried)

    def rows_of(self, day: date | None) -> Iterator[Due]:
        """Loads must come in their old order, but additions commute, and so do most batches."""
        dropped_us = self._dropped_us.get(day, 0)
        lost = [each for each in self._lost[day] if not self._is_exported(each, self._exports[day])]
        kept_us = self._own_dropped_us.get(day, 0)
        revived = any(
            own.time_us >= kept_us and own.lines == each.lines and self._is_new(own, each)
            for each in lost
            if each.time_us < dropped_us
            for own in self._candidates(each)
            if own.name == each.name
        )
        loaded_us = replaced_us = 0  # the repeats of the last load, and the last that replaces
        for each in (each for each in lost if each.time_us >= dropped_us):
            if each.is_empty and _id(each) in self._were_full and self._has_older_rows(each):
                yield Due(each, drops=True)
                kept_us = FOREVER_US
                continue
            after_us = 0
            if each.kind == "load" and not each.full_since_us:
                after_us = replaced_us if each.op == "add" else loaded_us
            fits = (own for own in self._candidates(each) if self._repeats(own, each))
            repeat = next((own for own in fits if own.time_us >= max(after_us, kept_us)), None)
            if each.full_since_us and revived:
                repeat = None
            if repeat:
                self._used |= {repeat.identity} if repeat.op == "add" else set()
            elif self._is_moot(each):
                yield from [Due(each, moot=True)] * each.is_empty
            else:
                tried = next(reversed(self._named[_id(each)]), None)
                tried = tried if tried and self._is_new(tried, each) else None
                counts = bool(tried and tried.op == "add" and tried.time_us >= kept_us)
                yield Due(each, tried, counts)
                kept_us = FOREVER_US if each.full_since_us else kept_us
            if each.full_since_us:  # those that overlapped it may come before or after it
                loaded_us = replaced_us = 0
            elif each.kind == "load" and each.op and not each.is_empty:
                loaded_us = max(loaded_us, repeat.time_us if repeat else FOREVER_US)
                replaced_us = replaced_us if each.op == "add" else loaded_us

    def unnoted(self, first_day: date) -> Iterator[Due]:
        """The changes that a note points to, and of which the site has no note."""
        known = self._stamps.union(map(by_time, self._all_lost))
        tallies = {(own.kind, own.tally) for own in self._own}
        matched_us = {e.kind: e.time_us for e in self._all_lost if (e.kind, e.tally) in tallies}
        whole = [own for own in chain(*self._exports.values()) if own.history or not own.day]
        gaps = {}
        for each in self._all_lost:
            if each.after_us in known or each.after_us in self._site.settled:
                continue
            gap = replace(each, time_us=each.after_us, day=None, as_of=None)
            has_expired = day_of(each.saved_us) + timedelta(1) < first_day
            dropped = has_expired or gap.time_us < self._dropped_us.get(None, 0)
            moot = each.kind != "quarantine" and (dropped or self._is_exported(gap, whole))
            if not (moot or matched_us.get(each.kind, 0) >= each.time_us):
                gaps[each.kind, gap.time_us] = Due(gap, unnoted=True)
        return iter(gaps.values())

    def _candidates(self, lost: Change) -> list[Change]:
        same_id = self._named[_id(lost)] if lost.name else self._unnamed[lost.day]
        return sorted([*same_id, *self._others[lost.kind, lost.lines]], key=by_time)

    def _is_new(self, own: Change, lost: Change) -> bool:
        """Whether it is no part of the past that the lost change followed."""
        return own.time_us > min(lost.time_us, self._site.back_us)

    def _repeats(self, own: Change, lost: Change) -> bool:
        if own.identity in self._used or (lost.full_since_us and not own.full_since_us):
            return False
        if not self._is_new(own, lost):  # the lost one may be its repeat, after an earlier loss
            fork_us = self._forks_us.get(own.kind, FOREVER_US)
            is_original = lost.loss_us > 0 and own.time_us > fork_us
            return own.lines == lost.lines and (is_original or own.name == lost.name != "")
        if own.lines == lost.lines:
            may_recur = own.op == "add" and (lost.again or lost.kind == "batch")
            if may_recur and own.name != lost.name and own.time_us <= self._replays_us:
                return False  # it was an event of its own
            return self._left_out.is_alike(own, lost)
        if (_id(own), own.lines) in self._lost_lines:  # those that the lost one corrected
            return False
        was_corrected = own.corrects and own.time_us <= self._replays_us  # before any replay
        return was_corrected or self._is_purged(own, lost)

    def _is_purged(self, own: Change, lost: Change) -> bool:
        """Whether it may have the lost one's lines, less those of erased users."""
        forms = {(each.op, each.day, each.as_of) for each in (own, lost)}
        return len(forms) == 1 and 0 < lost.users - own.users <= lost.erased_users + self._erased

    def _is_moot(self, lost: Change) -> bool:
        """Whether it only took back lines that the site lacks, or is a history's purged day."""
        if lost.full_since_us or any(not own.is_empty for own in self._named[_id(lost)]):
            return False
        if lost.is_empty or not (lost.history and lost.users <= lost.erased_users + self._erased):
            return lost.is_empty
        history = lost.name.rpartition("@")[0]
        days = (own for own in self._own if own.history and own.name.startswith(f"{history}@"))
        return any(self._is_new(own, lost) for own in days)

    def _has_older_rows(self, lost: Change) -> bool:
        """In its day. Taking a full load back brings none of those back that it had dropped."""
        since_us, writers = min(lost.time_us, self._site.back_us), self._ledger.writers_of(lost.day)
        parts = (part for part in self._ledger.segments.values() if part.day == lost.day)
        counts = max(1, writers.full_since_us) <= min(since_us, writers.last_us)
        return counts and any(part.first_us <= since_us for part in parts)

    def _is_exported(self, lost: Change, exports: Iterable[Change]) -> bool:
        """Whether a full load of new lines came after it. Replaced machines outlive a restore."""

        def follows(own: Change) -> bool:
            if own.as_of and lost.as_of and own.as_of.precedes(lost.as_of):
                return False
            dated = (lost.date_us or lost.time_us) < (own.date_us or own.time_us) < FOREVER_US
            return own.time_us > (lost.arrived_us or self._site.back_us) or dated

        since_us = self._site.restored_us or FOREVER_US  # their stamps may be far ahead
        new = (own for own in exports if self._is_new(own, lost) or own.time_us > since_us)
        return any(map(follows, new))


def _dropped_us(made: Iterable[Change]) -> dict[date | None, int]:
    """By day, the stamp before which full loads have dropped all."""
    found: dict[date | None, int] = {}
    for each in made:
        found[each.day] = max(each.full_since_us, found.get(each.day, 0))
    return found
