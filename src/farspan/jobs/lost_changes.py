"""The list of what a site that has lost its past must send again, in the order of its past."""

import heapq
from collections import defaultdict, deque
from collections.abc import Iterable, Iterator
from contextlib import suppress
from copy import copy
from itertools import accumulate, islice
from typing import NamedTuple

from msgspec.structs import replace

from farspan.errors import FarspanError
from farspan.jobs import changes, lost_erasures, stand_ins
from farspan.jobs.api import Finding, iso_time
from farspan.jobs.changes import Change, by_time, key_of, lines_of_readmission
from farspan.jobs.erasure_order import Note, merged, notes_of
from farspan.jobs.site import SiteServices
from farspan.jobs.stand_ins import Due, Recovering
from farspan.rows import expiry
from farspan.rows.commands.cuts import SetQuarantine
from farspan.rows.state import FOREVER_US, Ledger

STEPS = 20  # of a dataset, in one message


class Owed(NamedTuple):
    dues: dict[str, list[Due]]  # by dataset
    unplaced: list[Change]  # of no dataset that the site has, or knows to be deleted
    restamped: dict[str, dict[Note, Note]]  # by dataset, as `_restamped`
    moot: list[Change]
    by_itself: list[tuple[str, Change]]  # with their datasets; see `Due`


async def any_due(site: SiteServices, lost: list[Change]) -> bool:
    owed = await _owed(site, lost)
    return bool(owed.dues or owed.unplaced)


async def _owed(site: SiteServices, notes: list[Change]) -> Owed:
    """The work grows with the site's past, so a thread does it, on copies of the ledgers."""
    today = expiry.day_of((await site.host.clock.read()).least_us)
    (ledgers, keys), settled = _datasets(site), site.state.recovery.all_settled()
    notes = [*notes, *changes.deletions_of(site.rows.store.state)]
    lost = changes.not_held(ledgers.values(), [e for e in notes if not e.is_among(settled)])
    placed = _placed(lost, keys, {changes.hash_of_name(name): name for name in ledgers})
    history = site.state.history
    open_us = {loss.found_us for loss in history.losses if not loss.settlement}
    wipes_us = (loss.found_us for loss in history.losses if loss.went_back and not loss.since_us)
    restored_us = max([history.restored_us, *wipes_us])
    unplaced, dues = placed.pop("", []), {}
    restamped: dict[str, dict[Note, Note]] = {}
    for name, own in sorted(placed.items()):
        restamped[name] = _restamped(site, name, own, open_us)
        past = settled, list(restamped[name].values()), open_us, restored_us
        recovering = Recovering(site.back_since_us(), today, *past)
        dues[name] = await site.host.io(stand_ins.missing, ledgers[name], own, recovering)
    moot = [due.change for each in dues.values() for due in each if due.moot]
    alone = [(name, due.change) for name, each in dues.items() for due in each if due.by_itself]
    asked = {name: [d for d in each if not (d.moot or d.by_itself)] for name, each in dues.items()}
    asked = {name: each for name, each in asked.items() if each}
    return Owed(asked, unplaced, restamped, moot, alone)


def _restamped(
    site: SiteServices, name: str, lost: Iterable[Change], open_us: set[int]
) -> dict[Note, Note]:
    """The owed erasures and readmissions, each with a stamp that fits those of the lost loads.

    They keep their first stamps through every loss, and loads get those of their repeats. Only
    their order beside a readmission matters, and that has a note of the same kind as theirs.
    """
    if not (lists := lost_erasures.owed_lists(site, name)):
        return {}
    own = notes_of(lost_erasures.bars_of(site.rows.store.state, name))
    back_us = site.back_since_us()
    made_us = {n.request: n.time_us for each in lists for n in each.notes if not n.overrules}
    made_us |= {note.request: note.time_us for note in own if note.time_us <= back_us}
    readmissions = (each for each in lost if each.kind == "readmission")
    first_last = sorted(readmissions, key=lambda each: each.loss_us not in open_us)
    readmitted_us = {(each.name, each.lines): each.time_us for each in first_last}
    notes = merged(lists).notes
    sure_us = [readmitted_us.get((n.id, lines_of_readmission(n.digest)), 0) for n in notes]
    most_us = list(accumulate((us or FOREVER_US for us in reversed(sure_us)), min))[::-1]
    least_us, found = accumulate(sure_us, max), {}
    for note, us, least, most in zip(notes, sure_us, least_us, most_us, strict=True):
        between_us = min(max(made_us.get(note.request, 0), least + 1), most - 1)
        found[note] = replace(note, time_us=us or between_us)
    return found


def _datasets(site: SiteServices) -> tuple[dict[str, Ledger], dict[bytes, str | None]]:
    """The site's, and those that only later backups have. Also each key's name, unless deleted."""
    rows, views = site.rows.store.state, site.state.membership.heard
    deleted = [(name, each.ids) for name, each in rows.deletions.items()]
    deleted += ((name, ("",)) for name, each in rows.deletions.items() if each.first_generation)
    for peer in views.keys() & site.peers:
        deleted += views[peer].deleted_datasets.items()
    keys: dict[bytes, str | None] = {key_of(n, each): None for n, ids in deleted for each in ids}
    ledgers = {name: _copied(ledger) for name, ledger in rows.ledgers.items()}
    for later in site.state.recovery.later_datasets:
        if keys.setdefault(key_of(later.name, later.id), later.name):
            ledgers.setdefault(later.name, Ledger(later))
    for name, ledger in rows.ledgers.items():
        keys |= dict.fromkeys(changes.keys_of(ledger), name)
    return ledgers, keys


def _copied(ledger: Ledger) -> Ledger:
    other = copy(ledger)
    for part in "receipts", "committed", "quarantines", "bars", "stamps", "segments":
        setattr(other, part, copy(getattr(ledger, part)))
    return other


def _placed(
    lost: list[Change], keys: dict[bytes, str | None], names: dict[bytes, str]
) -> dict[str, list[Change]]:
    """By dataset. A dataset of an unknown id goes by its name, unless the site has dropped it."""
    dropped = sorted((each for each in lost if each.kind == "deletion"), key=by_time)
    dropped_us = {each.named: each.time_us for each in dropped}
    opened = {each.sealed_id for each in lost if each.dataset or each.named}
    placed = defaultdict[str, list[Change]](list)
    for each in lost:
        if each.dataset in keys:
            name = keys[each.dataset]
        elif each.dataset:
            was_dropped = each.time_us <= dropped_us.get(each.named, 0)
            name = None if was_dropped else names.get(each.named, "")
        else:
            name = None if each.sealed_id in opened else ""
        if name is not None:
            placed[name].append(each)
    return placed


class Listing(NamedTuple):
    """In words. Both end at the same point of a dataset's past."""

    erasures: list[Finding]
    changes: list[str]
    carried: list[Change]  # see `Recovery.carried`
    quarantines: list[SetQuarantine]  # that the site repeats by itself


async def listing(site: SiteServices, admin: str, with_rows: bool, with_erasures: bool) -> Listing:
    """What a resumption asks for."""
    notes, rows = site.state.recovery.lost_changes, site.rows.store.state
    owed, erasures = await _owed(site, notes), lost_erasures.listed(site)
    purged = {e.time_us for e in notes if e.purged}
    details: dict[Note, str] = {}
    causes = []
    for name in sorted({*owed.dues, *erasures}):
        stamped = owed.restamped.get(name, {})
        first_made = {stamped.get(note, note): note for note in erasures.get(name, ())}
        lost = list(first_made) if with_erasures else []
        named = set(map(by_time, lost))
        dues = [
            due
            for due in owed.dues.get(name, ())
            if with_rows and due.change.time_us not in named
            if with_erasures or due.change.kind != "readmission"
        ]
        steps: Iterable[Note | Due] = heapq.merge(lost, dues, key=_time_us)
        words, left = [], deque(lost)
        for step in islice(steps, STEPS):
            if isinstance(step, Note):
                details[first_made[left.popleft()]] = " (with --purged)" * (step.time_us in purged)
            else:
                place = [f"before {left[0].id}"] if left else []
                place = place or [f"after {each.id}" for each in lost[-1:]]
                words.append(await _words(site, name, step, place))
        if dues:
            more = [f"and {len(dues) - len(words)} more"] * (len(dues) > len(words))
            declare = "" if name in rows.ledgers else f"create dataset {name} again, and to "
            causes.append(
                f"site {site.name} has yet to {declare}repeat these changes of dataset {name}: "
                + "; ".join([*words, *more])
                + "; send them again in that order, under their old ids, and loads with --replay"
            )
    causes += _unplaced_words(site, owed.unplaced) if with_rows else ()
    findings = list(lost_erasures.missing(site, details if with_erasures else None))
    quarantines = [
        SetQuarantine(name, f"{each.row:016x}", admin, "repeated after a loss", not each.lines)
        for name, each in owed.by_itself
        if each.row and name in rows.ledgers
    ]
    return Listing(findings, causes, [_carried(site, each) for each in owed.moot], quarantines)


def _carried(site: SiteServices, moot: Change) -> Change:
    """A quarantine's note says how things are now. A correction must precede all repeats."""
    now_us = site.host.log.applied_time_us
    time_us = now_us if moot.kind == "quarantine" else min(now_us, site.back_since_us())
    return replace(moot, time_us=time_us, after_us=0, tally=0, loss_us=0, sealed_id=0, arrived_us=0)


def _time_us(step: Note | Due) -> int:
    return step.time_us if isinstance(step, Note) else step.change.time_us


async def _words(site: SiteServices, dataset: str, due: Due, place: list[str]) -> str:
    change, options = due.change, "" if due.unnoted else " ".join(due.change.options)
    details = [*place, *[f"with {options}"] * bool(options)]
    if due.unnoted:
        details.append("or earlier, and too many to list")
    elif change.kind == "quarantine" and site.rows.has_dataset(dataset):
        with suppress(FarspanError):
            key = await site.rows.key_of(dataset, change.row)
            details += [f"of key {key!r}"] * bool(key)
    if due.drops:
        details.append("but first load any lines under this id with --full, as it took that back")
    elif due.counts:
        details.append("but what this id has added had another effect, so load a new export")
    elif due.tried:
        details.append("under a new id, since what was sent under this one had another effect")
    what = f"every earlier {change.kind} that was lost" if due.unnoted else _named(change)
    detail = f" ({', '.join(details)})" * bool(details)
    return f"{what}, saved at {iso_time(change.saved_us)}{detail}"


def _named(change: Change) -> str:
    if change.kind == "quarantine":
        return "a quarantine" if change.lines else "the lifting of a quarantine"
    what = f"{change.kind} {change.name}" if change.name else "a load without an id"
    if change.kind == "readmission":
        return f"{what} from {change.as_of}"
    return f"{what}{f' of {change.day}' if change.day else ''}"


def _unplaced_words(site: SiteServices, notes: list[Change]) -> Iterator[str]:
    known = sorted({each.identity: each for each in notes if each.dataset}.values(), key=by_time)
    if known:
        named = (f"{_named(each)}, saved at {iso_time(each.saved_us)}" for each in known[:STEPS])
        yield (
            f"site {site.name} has lost {len(known)} changes of a dataset that it lacks: "
            f"{'; '.join(named)}; create that dataset again, and repeat them"
        )
    if unread := len({each.sealed_id for each in notes if not each.dataset}):
        yield (
            f"site {site.name} has lost up to {unread} changes whose notes no key of these nodes "
            "opens; put that time's authority.key beside a node's key, and start with empty nodes"
        )
