"""What a site that has lost its past must repeat, or give up, before it resumes."""

import asyncio
from collections.abc import Iterator

from farspan.concurrency import wait_at_most
from farspan.errors import Unavailable
from farspan.jobs import erasure_order
from farspan.jobs.api import Finding, iso_time
from farspan.jobs.commands import Owe
from farspan.jobs.erasure_order import Lost, Note, Replay
from farspan.jobs.recovery import name_of
from farspan.jobs.site import RETRY_S, SETTLING_S, SiteServices
from farspan.jobs.state import drop_key
from farspan.rows.state import FOREVER_US, Bar, State
from farspan.rows.table.erasures import Bars
from farspan.rows.writing.readmitting import Order
from farspan.versions.api import Loss

NAMED = 10  # in a message
_GONE = "gone"  # in place of the id of a dataset that the site has dropped
_ACCEPTING = "`farspan site resume --accept-lost-erasures` lets erased users come back."


def bars_of(rows: State, name: str) -> list[Bar]:
    holder = rows.ledgers.get(name) or rows.remains.get(name)
    return holder.bars if holder else []


def all_bars(rows: State) -> dict[str, list[Bar]]:
    """By `drop_key`, also of the datasets that are gone."""
    gone = {f"{name}/{_GONE}": each.bars for name, each in rows.remains.items()}
    return gone | {drop_key(each.dataset): each.bars for each in rows.ledgers.values()}


def owed_lists(site: SiteServices, name: str) -> list[Lost]:
    """What each witness knows to be lost of the datasets of a name, but for deleted ones."""
    known = site.state.recovery.owed.items()
    own = (each for key, each in known if name_of(key) == name and not _is_deleted(site, key))
    return [lost for sources in own for lost in sources.values()]


def owed(site: SiteServices, name: str) -> Lost:
    return erasure_order.merged(owed_lists(site, name))


def among(site: SiteServices, dataset: str, notes: list[Note]) -> Lost:
    """Those that the site owes. Once it has resumed, only a missing erasure stops it again."""
    rows, name = site.rows.store.state, name_of(dataset)
    bars = bars_of(rows, name)
    if name not in rows.ledgers and not site.state.history.open_loss():
        return Lost(0, [])
    lost = erasure_order.lost_of(notes, bars, site.state.recovery.settled, site.back_since_us())
    if site.state.history.open_loss():
        return lost
    missed = Replay(erasure_order.merged([lost]), bars).due()
    return lost if any(note.readable and not note.from_day for note in missed) else Lost(0, [])


def _is_deleted(site: SiteServices, dataset: str) -> bool:
    """Whether the dataset of this `drop_key` was deleted, and no other has its name."""
    rows, views = site.rows.store.state, site.state.membership.heard
    name, _, own = dataset.partition("/")
    deletions = [rows.deletion(name), *(views[p].deletion(name) for p in site.peers if p in views)]
    return name not in rows.ledgers and any(
        own in (_GONE, *each.ids) or own in map(str, range(each.first_generation))
        for each in deletions
    )


def dormant(site: SiteServices) -> list[str]:
    """The deleted datasets, whose lost erasures can be repeated only in the next of their name."""
    return [dataset for dataset in site.state.recovery.owed if _is_deleted(site, dataset)]


async def keep_waking(site: SiteServices) -> None:
    """On the leader: once such a name is declared again, those erasures are a loss."""

    def woken() -> Iterator[Owe]:
        for dataset, sources in site.state.recovery.owed.items():
            for source, lost in () if site.state.history.open_loss() else sources.items():
                if notes := among(site, dataset, lost.notes).notes:
                    unsettled = set(notes).difference(site.state.recovery.settled)
                    known = Lost(lost.after_us, [unsettled.pop()])
                    yield Owe(site.name, source, site.peers, dataset, known)

    while True:
        await site.host.log.until(lambda: any(woken()))
        try:
            if owe := next(woken(), None):
                await site.propose(owe)
        except Unavailable:
            await asyncio.sleep(RETRY_S)


async def order_of(
    site: SiteServices, name: str, readmission_id: str, digest: str, held: Bars
) -> Order:
    """The erasures that may have come after the readmission of this digest, if that was lost."""
    loss, past = site.state.history.open_loss(), site.state.recovery.past.get(name, ())
    if not (loss or any(note.from_day and digest.startswith(note.digest) for note in past)):
        return Order([])
    bars = held.listed()
    since_us = _unplaced_since_us(site, loss) if loss else FOREVER_US
    if any(bar.time_us > since_us and not bar.from_day for bar in bars):
        await wait_at_most(site.host.log.until(lambda: not site.state.unasked), SETTLING_S)
        if not Replay(owed(site, name), []).knows(digest):
            site.state.check_caught_up()
    lost, past = owed(site, name), site.state.recovery.past.get(name, ())
    awaited = {note.request for note in lost.notes}
    settled = [note for note in past if note.request not in awaited]
    if (own_id := erasure_order.stand_in(settled, readmission_id, digest, bars)) != readmission_id:
        return Order([], done_as=own_id)
    return Replay(lost, bars).order_of(readmission_id, digest, since_us) if loss else Order([])


def _unplaced_since_us(site: SiteServices, loss: Loss) -> int:
    """A site that only learnt of its loss from another does not know when it came back."""
    if site.state.history.restored_us < loss.found_us:
        return loss.since_us
    return min(site.back_since_us(), loss.found_us)


def listed(site: SiteServices) -> dict[str, dict[Note, str]]:
    """By dataset, as `Replay.listed`."""
    names = sorted(set(map(name_of, site.state.recovery.owed)))
    return {
        name: notes
        for name in (names if site.state.history.open_loss() else ())
        if (notes := Replay(owed(site, name), bars_of(site.rows.store.state, name)).listed())
    }


def missing(site: SiteServices, details: dict[Note, str] | None = None) -> Iterator[Finding]:
    """All that keeps the site from knowing that no erased user is back.

    With `details`, it names just the steps that have one.
    """
    if not site.state.history.open_loss():
        return
    for name, notes in listed(site).items():
        yield Finding(
            "site",
            f"dataset {name}",
            f"site {site.name} has lost erasures or readmissions of dataset {name}: "
            + _listed(notes, details),
            "Send them again in that order, each with the same keys and --id as before. One "
            "that is still listed after that needs another --id. If that cannot be done, "
            + _ACCEPTING,
        )
    for witness, fate in _lost_witnesses(site):
        yield Finding(
            "site",
            witness,
            f"site {witness} was {fate} before it could say which erasures {site.name} has lost",
            f"Repeat all that your own records show. For any others, {_ACCEPTING}",
        )


def _lost_witnesses(site: SiteServices) -> Iterator[tuple[str, str]]:
    state, witnesses = site.state, site.state.recovery.witnesses
    yield from ((peer, "wiped") for peer, remembers in witnesses.items() if not remembers)
    unsettled = [x.found_us for x in state.history.losses if not (x.settlement or x.dataset)]
    records = [each for view in state.membership.heard.values() for each in view.changes]
    for agreed in state.membership.changes if unsettled else ():
        # Another site's record shows it if the consent only repeats one from before the loss.
        given = (
            c for each in (agreed, *records) if each.change == agreed.change for c in each.consents
        )
        own = (each.time_us for each in given if each.by.endswith(f"@{site.name}"))
        if agreed.change.action == "retire" and min(own, default=0) >= min(unsettled):
            yield from ((peer, "retired") for peer in agreed.change.sites if peer not in witnesses)


def _listed(notes: dict[Note, str], details: dict[Note, str] | None) -> str:
    def words(note: Note) -> str:
        if not note.readable:
            return "one whose note no key of these nodes opens"
        kind, day = ("readmission", f" from {note.from_day}") if note.from_day else ("erasure", "")
        keys = f"{note.keys} key{'s' * (note.keys != 1)}"
        unless = f", unless {notes[note]} was its repeat" if notes[note] else ""
        name, _, batch = note.id.rpartition(":")
        if name and batch.isdecimal() and not note.from_day:
            day = f" (--id {name} if it came from `ingest`)"
        made = f"made at {iso_time(note.time_us)}{unless}"
        return f"{kind} {note.id} of {keys}{day}, {made}{details[note] if details else ''}"

    shown = list(notes)[:NAMED] if details is None else [n for n in notes if n in details]
    more = [f"and {len(notes) - len(shown)} more"] * (len(notes) > len(shown))
    return "; ".join([*map(words, shown), *more])
