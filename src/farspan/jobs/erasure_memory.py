"""Has the other sites remember this one's erasures and readmissions (journal/lost-erasures.md).

While a site has no open loss, each other site keeps a copy of its notes. After a loss, the site
changes nothing there until it has resumed, and it resumes only once it has repeated what it lost.
"""

import asyncio
import logging
import secrets
from bisect import bisect_right
from collections.abc import Iterator
from typing import Annotated, Any

from msgspec import Meta, Struct

from farspan.concurrency import Backoff, together
from farspan.errors import FarspanError, Unavailable
from farspan.jobs import erasure_order
from farspan.jobs.api import Finding, iso_time
from farspan.jobs.erasure_order import SEALED_BYTES, Lost, Note
from farspan.jobs.site import LONGEST_PAUSE_S, RETRY_S, SiteServices
from farspan.jobs.state import drop_key
from farspan.keystream import KEY_BYTES
from farspan.rows.state import Bar, Ledger
from farspan.sitelog.table import Entry
from farspan.transport.api import Method

KEPT = 10_000  # of each site's dataset, the newest
NOTES_A_CALL = 1000
NAMED = 10  # in a message
TIMEOUT_S = 60.0

Sealed = Annotated[bytes, Meta(max_length=SEALED_BYTES)]


class Update(Struct, frozen=True, array_like=True):
    """Notes of one dataset. They count only if `after` is the last that the other site has."""

    dataset: Annotated[str, Meta(max_length=256)]  # its `drop_key`
    after: Sealed  # empty: they take the place of all that it has
    notes: Annotated[list[Sealed], Meta(max_length=NOTES_A_CALL)]


Heads = dict[str, bytes]
"""The last note that a site has of each of the caller's datasets."""

TELL: Method[Update | None, Heads] = Method("jobs.erasure_notes", Update | None, Heads)
RECALL: Method[str, list[bytes]] = Method("jobs.recall_erasures", str, list[Sealed])

logger = logging.getLogger(__name__)


class _State(Struct):
    secret: bytes = b""  # drawn at the site's first start, so that every backup has it
    heard: dict[str, dict[str, list[bytes]]] = {}  # by other site and `drop_key`, oldest first
    # By `drop_key`, or by name for whichever dataset has that; then by who remembers it.
    lost: dict[str, dict[str, Lost]] = {}
    loss_us: int = 0  # when the loss was found that `lost` is of


class _Draw(Struct, tag=True):
    secret: bytes


class _Hear(Struct, tag=True):
    peer: str
    update: Update


class _Recall(Struct, tag=True):
    loss_us: int
    dataset: str
    peer: str
    lost: Lost


def _apply(state: _State, command: _Draw | _Hear | _Recall, _: Entry) -> None:
    match command:
        case _Draw(secret):
            state.secret = state.secret or secret
        case _Hear(peer, Update(dataset, after, notes)):
            heard = state.heard.setdefault(peer, {})
            old = heard.pop(dataset, [])
            if not after:
                old = notes
            elif old[-1:] == [after]:
                old += notes
            if old:
                heard[dataset] = old[-KEPT:]
        case _Recall(loss_us, dataset, peer, lost):
            if loss_us != state.loss_us:
                state.loss_us, state.lost = loss_us, {}
            state.lost.setdefault(dataset, {})[peer] = lost


class ErasureMemory:
    """Any node says what is missing. The leader tells, and sends nothing while nothing changes."""

    def __init__(self, site: SiteServices) -> None:
        self._site = site
        log = site.host.log
        self._table = log.table("erasure_notes", _State, _Draw | _Hear | _Recall, _State(), _apply)
        log.table("erasure_days", Any, Any, None, lambda *_: None)  # of releases up to 0.4.0
        site.serve(TELL, self._hear)
        site.serve(RECALL, self._answer)
        log.while_leader("jobs.tell_erasures", self._run)

    async def recall(self, peer: str) -> None:
        """After a loss, once this site has the other's datasets: learn what else it remembers."""
        site = self._site
        if not (unsettled := self._unsettled_us()):
            return
        await site.host.log.until(lambda: self._table.state.secret)
        for key, ledger in self._ledgers().items():
            if remembered := await site.border.call(peer, RECALL, key, timeout_s=TIMEOUT_S):
                own = list(ledger.bars), self._table.state.secret
                lost = await site.host.compute(erasure_order.lost_of, remembered, *own)
                await self._table.propose(_Recall(min(unsettled), key, peer, lost))

    def missing(self) -> Iterator[Finding]:
        """For each dataset, what this site has yet to repeat before it may resume."""
        site, state = self._site, self._table.state
        if state.loss_us not in self._unsettled_us():
            return
        owing = {name: (name, list[Bar]()) for name in state.lost if "/" not in name}
        for key, ledger in self._ledgers().items():
            owing[ledger.dataset.name] = key, ledger.bars
        for name, (key, bars) in owing.items():
            losts = (state.lost.get(name, {}) | state.lost.get(key, {})).values()
            notes = max((erasure_order.unrepeated(x, bars) for x in losts), key=len, default=[])
            count = max((erasure_order.uncounted(x, bars) for x in losts), default=0)
            if notes or count:
                what = _listed(notes) if notes else f"{count}, which a wiped site can only count"
                yield Finding(
                    "site",
                    f"dataset {name}",
                    f"site {site.name} has lost erasures or readmissions of dataset {name}: {what}",
                    "Send them again in that order, each with the same keys as before. One that "
                    "you have sent too early needs another --id. If that cannot be done, "
                    "`farspan site resume --accept-lost-erasures` lets erased users come back.",
                )

    def _unsettled_us(self) -> list[int]:
        """When each of the site's open losses was found."""
        return [loss.found_us for loss in self._site.state.history.losses if not loss.settlement]

    def _ledgers(self) -> dict[str, Ledger]:
        ledgers = self._site.rows.store.state.ledgers.values()
        return {drop_key(ledger.dataset): ledger for ledger in ledgers if not ledger.apart}

    async def _hear(self, peer: str, update: Update | None) -> Heads:
        if update:
            await self._table.propose(_Hear(peer, update))
        else:
            await self._site.host.log.sync()
        return {key: notes[-1] for key, notes in self._table.state.heard.get(peer, {}).items()}

    async def _answer(self, peer: str, dataset: str) -> list[bytes]:
        await self._site.host.log.sync()
        return self._table.state.heard.get(peer, {}).get(dataset, [])

    async def _run(self) -> None:
        await together([self._keep_secret(), *map(self._keep_told, self._site.host.config.peers)])

    async def _keep_secret(self) -> None:
        """A restore may replace the table with one that has none."""
        while True:
            await self._site.host.log.until(lambda: not self._table.state.secret)
            try:
                await self._table.propose(_Draw(secrets.token_bytes(KEY_BYTES)))
            except Unavailable:
                await asyncio.sleep(RETRY_S)

    async def _keep_told(self, peer: str) -> None:
        site, backoff = self._site, Backoff(RETRY_S, LONGEST_PAUSE_S)
        told: object = None

        def news() -> object:
            counts = {key: self._covered(each.bars, peer) for key, each in self._ledgers().items()}
            history = site.state.history
            own = {key: count for key, count in counts.items() if count}, len(history.losses)
            return any(own) and (own, history.heard_from(peer).setbacks)

        while True:
            await site.until(lambda: self._may_tell(peer) and (news() or None) != told)  # noqa: B023
            telling = news() or None
            try:
                await self._tell(peer, backoff)
            except FarspanError as error:
                logger.info("site %s has not heard of this site's erasures: %s", peer, error)
                await backoff.wait(RETRY_S)
            else:
                told, backoff = telling, Backoff(RETRY_S, LONGEST_PAUSE_S)

    def _may_tell(self, peer: str) -> bool:
        """Only a site whose past the other has found whole may overrule what that remembers."""
        site = self._site
        doubt = site.may_be_restored() or self._unsettled_us() or site.state.unasked
        checked = site.agrees(peer) and peer not in site.unchecked_by()
        return checked and bool(self._table.state.secret) and not doubt

    def _covered(self, bars: list[Bar], peer: str) -> int:
        """How many precede the mark that the other site has. So it would notice their loss."""
        mark = self._site.state.history.told_to(peer).confirmed
        return bisect_right(bars, mark.time_us, key=lambda bar: bar.time_us)

    async def _tell(self, peer: str, backoff: Backoff) -> None:
        update, own = None, {}
        for key, ledger in self._ledgers().items():
            own[key] = ledger.bars[: self._covered(ledger.bars, peer)]
        own = {key: erasure_order.worth_telling(bars)[-KEPT:] for key, bars in own.items()}
        while self._may_tell(peer):
            heads = await self._site.border.call(
                peer, TELL, update, timeout_s=TIMEOUT_S, backoff=backoff
            )
            updates = (self._update(k, own.get(k, []), heads.get(k, b"")) for k in own | heads)
            if not (update := next(filter(None, updates), None)):
                return

    def _update(self, dataset: str, bars: list[Bar], head: bytes) -> Update | None:
        secret = self._table.state.secret
        last = Note.opened(head, secret) if head else None
        known = next((n for n in range(len(bars), 0, -1) if Note.of(bars[n - 1]) == last), 0)
        if known == len(bars) and (known or not head):
            return None
        notes = [Note.of(bar).sealed(secret) for bar in bars[known : known + NOTES_A_CALL]]
        return Update(dataset, head if known else b"", notes)


def _listed(notes: list[Note]) -> str:
    def words(note: Note) -> str:
        kind, day = ("readmission", f" from {note.from_day}") if note.from_day else ("erasure", "")
        keys = f"{note.keys} key{'s' * (note.keys != 1)}"
        return f"{kind} {note.id} of {keys}{day}, made at {iso_time(note.time_us)}"

    more = [f"and {len(notes) - NAMED} more"] * (len(notes) > NAMED)
    return "; ".join([*map(words, notes[:NAMED]), *more])
