"""Has the other sites remember what overlapped this one's full loads; see `rows.table.overlaps`.

A note is an overlap's hash, keyed with the secret of `erasure_memory`. So it tells others nothing.
"""

import logging
from contextlib import suppress
from typing import Annotated

from msgspec import Meta, Struct

from farspan.concurrency import Backoff, together
from farspan.errors import FarspanError, NotReady
from farspan.jobs.erasure_memory import ErasureMemory
from farspan.jobs.site import CALL_TIMEOUT_S, LONGEST_PAUSE_S, RETRY_S, SiteServices
from farspan.rows.table.overlaps import HASH_BYTES, KEPT, Overlap
from farspan.sitelog.table import Entry
from farspan.transport import keys
from farspan.transport.api import Method

Notes = Annotated[list[Annotated[bytes, Meta(max_length=HASH_BYTES)]], Meta(max_length=2 * KEPT)]
Heard = dict[str, list[bytes]]
"""The table's state: each other site's notes, oldest first."""


class Recalled(Struct):
    """What the other sites have of this one."""

    notes: set[bytes] = set()
    secrets: set[bytes] = set()


TELL: Method[Notes, None] = Method("jobs.overlap_notes", Notes, None)
RECALL: Method[None, Notes] = Method("jobs.recall_overlaps", None, Notes)
GATHER: Method[None, Recalled] = Method("jobs.gather_overlaps", None, Recalled)

logger = logging.getLogger(__name__)


class OverlapMemory:
    """The leader tells, and sends nothing while nothing changes."""

    def __init__(self, site: SiteServices, erasures: ErasureMemory) -> None:
        self._site, self._erasures, host = site, erasures, site.host
        self._table = host.log.table("overlap_notes", Heard, tuple[str, list[bytes]], {}, _keep)
        site.rows.loading.overlaps_among = self._among
        site.serve(TELL, self._hear)
        site.serve(RECALL, self._notes_of)
        host.rpc.serve(GATHER, self._gather)
        host.log.while_leader("jobs.tell_overlaps", self._run)

    async def _among(self, possible: list[Overlap]) -> list[Overlap]:
        """Those that the site had before its loss. It knows itself of any from before a backup."""
        site = self._site
        if not site.peers or max(each.time_us for each in possible) <= site.back_since_us():
            return []
        known = await site.ask_leader(GATHER, None)

        def is_noted(each: Overlap) -> bool:
            return any(_note(secret, each.hash) in known.notes for secret in known.secrets)

        return await site.host.io(lambda: list(filter(is_noted, possible)))

    async def _gather(self, _request: None) -> Recalled:
        """From all other sites, or at least from one that has kept its past."""
        site, known, answered = self._site, Recalled(), []

        async def ask(peer: str) -> None:
            with suppress(FarspanError):  # the backup may list a site that is retired by now
                if notes := await site.border.call(peer, RECALL, None, timeout_s=CALL_TIMEOUT_S):
                    known.secrets.update(await self._erasures.secrets_with(peer, CALL_TIMEOUT_S))
                    known.notes.update(notes)
                answered.append(peer)

        await together(map(ask, site.peers))
        silent = [peer for peer in site.peers if peer not in answered]
        if silent and not any(map(self._has_kept_its_past, answered)):
            raise NotReady(
                "this full load would drop rows that were replayed before it, and only the other "
                "sites know whether those were first saved while it was open; run it again once "
                f"site {site.name} reaches site {', '.join(silent)}"
            )
        return known

    def _has_kept_its_past(self, peer: str) -> bool:
        state = self._site.state
        went_back = any(loss.went_back for loss in state.history.heard_from(peer).losses)
        return not went_back and peer not in [*state.unasked, *state.recovery.recovering]

    async def _hear(self, peer: str, notes: Notes) -> None:
        await self._table.propose((peer, notes))

    async def _notes_of(self, peer: str, _request: None) -> Notes:
        await self._site.host.log.sync()
        return self._table.state.get(peer, [])

    async def _run(self) -> None:
        await together(map(self._keep_told, self._site.host.config.peers))
        await self._site.until(lambda: False)

    async def _keep_told(self, peer: str) -> None:
        site, backoff = self._site, Backoff(RETRY_S, LONGEST_PAUSE_S)
        told: object = None

        def news() -> tuple[list[bytes], bytes, object]:
            """A site that has gone back must hear all again."""
            setbacks = site.state.history.heard_from(peer).setbacks
            return site.rows.store.state.overlaps, self._erasures.secret, setbacks

        def is_due() -> bool:
            hashes, secret, _ = now = news()
            return bool(hashes and secret) and site.agrees(peer) and now != told

        while True:
            await site.until(is_due)
            hashes, secret, _ = telling = news()
            notes = [_note(secret, each) for each in hashes]
            try:
                await site.border.call(peer, TELL, notes, backoff=backoff)
            except FarspanError as error:
                logger.info("site %s has not heard of this site's full loads: %s", peer, error)
                await backoff.wait(RETRY_S)
            else:
                told, backoff = telling, Backoff(RETRY_S, LONGEST_PAUSE_S)


def _note(secret: bytes, overlap: bytes) -> bytes:
    return keys.derive(secret, "overlap", overlap.hex())[:HASH_BYTES]


def _keep(heard: Heard, told: tuple[str, list[bytes]], _: Entry) -> None:
    """There is room for all that a restored site tells, beside all that it has lost."""
    peer, notes = told
    new = set(notes)
    heard[peer] = [*(each for each in heard.get(peer, []) if each not in new), *notes][-2 * KEPT :]
