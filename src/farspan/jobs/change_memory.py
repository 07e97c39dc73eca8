"""Has the other sites remember this one's loads, batches and quarantines (journal/notes.md).

So a site that has lost some cannot resume as reloaded without them. Machines that a restore has
replaced leave notes of all that they acknowledged, and the site that takes those passes them on.
"""

from contextlib import suppress
from functools import partial
from itertools import chain

import msgspec
from cryptography.hazmat.primitives.ciphers.aead import AESSIV
from msgspec.structs import replace

from farspan.concurrency import Backoff
from farspan.errors import FarspanError, Unavailable
from farspan.jobs import changes, lost_changes
from farspan.jobs.changes import NOTED, SOURCES, Change, Kind, Span, by_time
from farspan.jobs.commands import OweChanges
from farspan.jobs.erasure_memory import ErasureMemory
from farspan.jobs.notes import STRAYS, TIMEOUT_S, Notes, Page, Topic
from farspan.jobs.site import SiteServices
from farspan.jobs.state import drop_key
from farspan.jobs.telling import Teller
from farspan.rows.state import FOREVER_US, Ledger
from farspan.transport.api import Method

LOADS, BATCHES, SETTLED, DROPPED, CARRIED = "loads", "batches", "settled", "dropped", "carried"
PASSED = "passed"  # the `STRAYS` that the site has heard of
TOPICS: dict[str, Kind] = {
    LOADS: "load",
    BATCHES: "batch",
    "quarantines": "quarantine",
    "readmissions": "readmission",
}
RECALLED = [*TOPICS, DROPPED, CARRIED, SETTLED, STRAYS, PASSED]
IDS_A_NOTE = 22

Stamps = dict[str, int]
"""A position: by `drop_key`, the stamp up to which it has all changes."""

PASS_ON: Method[Page, None] = Method("jobs.stray_notes", Page, None)


class ChangeMemory:
    def __init__(self, site: SiteServices, notes: Notes, erasures: ErasureMemory) -> None:
        self._site, self._notes, self._erasures = site, notes, erasures
        for name, kind in TOPICS.items():
            between, heads = partial(self._between, kind), partial(self._heads, kind)
            notes.topics[name] = Topic(self._marked, between, heads)
        notes.topics[SETTLED] = Topic(self._settled, self._sealed_ids, whole=True)
        notes.topics[DROPPED] = Topic(
            lambda _peer: dict(site.rows.store.state.deletions),
            lambda *_: self._sealed(changes.deletions_of(site.rows.store.state)),
        )
        notes.topics[CARRIED] = Topic(
            lambda _peer: site.state.recovery.carried, lambda _, own: self._sealed(own)
        )
        site.leave_strays, site.pass_strays_on = self._leave_strays, self._try_to_pass_on
        site.serve(PASS_ON, self._take_strays)
        passing = Teller(site, "its replaced machines' changes", self._strays_of, self._pass_on)
        site.host.log.while_leader("jobs.pass_strays_on", passing.run)

    def is_noted(self, peer: str, dataset: str, time_us: int) -> bool:
        """On the leader: whether a site has the note of the change of that stamp."""
        ledger = self._site.rows.store.state.ledgers.get(dataset)
        told = self._notes.told(peer, LOADS) or {}
        return not ledger or told.get(drop_key(ledger.dataset), 0) >= time_us

    async def recall(self, peer: str) -> None:
        """Owe what a site remembers, and this one lacks. After a resumption that is a new loss."""
        pages = await self._notes.recall(peer, RECALLED)
        if any(pages.values()):
            settled, strays = pages.pop(SETTLED), pages.pop(STRAYS) + pages.pop(PASSED)
            await self._take(peer, list(chain(*pages.values())), strays, settled)

    def _ledgers(self) -> list[Ledger]:
        return list(self._site.rows.store.state.ledgers.values())

    def _marked(self, peer: str) -> Stamps:
        """A note follows a mark. So a site that has lost a note's change also finds the loss."""
        datasets = (ledger.dataset for ledger in self._ledgers())
        return {drop_key(each): self._site.marked_us(peer, each.name) for each in datasets}

    def _between(self, kind: Kind, start: Stamps | None, end: Stamps) -> list[bytes]:
        found = self._newest(kind, start or {}, end, NOTED)
        return self._sealed(self._with_loss(sorted(found, key=by_time)[-NOTED:]))

    def _heads(self, kind: Kind, end: Stamps) -> list[bytes]:
        """Each dataset's newest note, also of its lost changes. It points to all the others."""
        owed = sorted(self._site.state.recovery.lost_changes, key=by_time)
        lost = {each.dataset: each for each in owed if each.kind == kind and each.dataset}
        return self._sealed([*self._with_loss(self._newest(kind, {}, end, 1)), *lost.values()])

    def _newest(self, kind: Kind, start: Stamps, end: Stamps, most: int) -> list[Change]:
        found = list[Change]()
        for ledger in self._ledgers():
            key = drop_key(ledger.dataset)
            found += SOURCES[kind](ledger, Span(start.get(key, 0), end.get(key, 0), most))
        return found

    def _with_loss(self, own: list[Change]) -> list[Change]:
        """What the site saves during a loss may only repeat what it has lost."""
        loss, back_us = self._site.state.history.open_loss(), self._site.back_since_us()
        loss_us = loss.found_us if loss else 0
        return [replace(each, loss_us=loss_us * (each.time_us > back_us)) for each in own]

    def _sealed(self, own: list[Change]) -> list[bytes]:
        cipher = AESSIV(self._erasures.secret) if own else None
        return [each.sealed(cipher) for each in own] if cipher else []

    def _settled(self, peer: str) -> list[int] | None:
        """None while the other site's list may be the newer one."""
        site, history = self._site, self._site.state.history
        if not history.losses or history.open_loss() or site.may_be_restored():
            return None
        return None if peer in site.unchecked_by() else site.state.recovery.settled_ids

    def _sealed_ids(self, _start: object, ids: list[int] | None) -> list[bytes]:
        """The first is empty, so that a list without any id takes the old one's place too."""
        if ids is None:
            return []
        ids, cipher = sorted(self._site.state.recovery.all_settled()), AESSIV(self._erasures.secret)
        parts = [[], *(ids[first : first + IDS_A_NOTE] for first in range(0, len(ids), IDS_A_NOTE))]
        return [changes.seal(msgspec.msgpack.encode(part), cipher, b"ids") for part in parts]

    async def _take(self, peer: str, noted: Page, strays: Page, settled: Page) -> None:
        site, io = self._site, self._site.host.io
        secrets = await self._erasures.secrets_with(peer, TIMEOUT_S)
        ciphers = [AESSIV(secret) for secret in secrets if secret]
        ids = await io(_opened_ids, settled, ciphers)
        notes, strange = await io(
            lambda: [[Change.opened(each, ciphers) for each in page] for page in (noted, strays)]
        )
        ledgers, history, recovery = self._ledgers(), site.state.history, site.state.recovery
        forks_us = [loss.since_us for loss in history.losses if loss.went_back] or [FOREVER_US]
        unheld = changes.not_held(ledgers, notes, site.back_since_us())
        held = set(notes).difference(unheld)  # once given up, perhaps, but back from a backup
        notes = unheld + changes.not_held(ledgers, strange, min(forks_us))
        ids = ids.difference((each.identity for each in held), recovery.all_settled())
        done = recovery.all_settled() | ids
        now_us = max([site.host.log.applied_time_us, *(each.clock_us for each in ledgers)])
        news = (each for each in recovery.news_among(notes) if not each.is_among(done))
        lost = [replace(each, arrived_us=now_us) for each in news]
        if (lost or ids) and (history.open_loss() or await lost_changes.any_due(site, lost)):
            await site.propose(OweChanges(site.name, peer, site.peers, lost, [], True, sorted(ids)))

    async def _leave_strays(self, peer: str, until_us: int) -> None:
        """Before these machines learn whether they were replaced, which would silence them."""
        end = {drop_key(ledger.dataset): until_us for ledger in self._ledgers()}
        found = (each for kind in SOURCES for each in self._newest(kind, {}, end, NOTED))
        heads = [each for kind in SOURCES for each in self._newest(kind, {}, end, 1)]
        newest = dict.fromkeys([*sorted(found, key=by_time)[-NOTED:], *heads])
        await self._notes.send(peer, {STRAYS: self._sealed(list(newest))})

    def _strays_of(self, peer: str) -> list[bytes] | None:
        return (peer in self._site.peers and self._notes.kept_for(peer, STRAYS)) or None

    async def _pass_on(self, peer: str, backoff: Backoff | None = None) -> None:
        """To whoever answers at the site's addresses. That may lose them again."""
        if strays := self._strays_of(peer):
            await self._site.border.call(
                peer, PASS_ON, strays, timeout_s=TIMEOUT_S, backoff=backoff
            )
            await self._notes.move(peer, strays, STRAYS, PASSED)

    async def _try_to_pass_on(self, peer: str) -> None:
        with suppress(FarspanError):
            await self._pass_on(peer)

    async def _take_strays(self, peer: str, sealed: Page) -> None:
        site = self._site
        site.check_not_in_doubt()
        if not site.state.history.told_to(peer).confirmed.time_us:
            raise Unavailable(f"site {site.name} has yet to learn whether it was wiped")
        await self._take(peer, [], sealed, [])


def _opened_ids(sealed: list[bytes], ciphers: list[AESSIV]) -> set[int]:
    """Release 0.11.0 told the settled changes themselves."""
    ids = set[int]()
    for each in sealed:
        if packed := changes.unseal(each, ciphers, b"ids"):
            ids.update(msgspec.msgpack.decode(packed, type=list[int]))
        else:
            ids.update(Change.opened(each, ciphers).ids[:-1])
    return ids - {0}
