"""Has the other sites remember what overlapped this one's full loads; see `rows.table.overlaps`.

A note is an overlap's hash, keyed with the secret of `erasure_memory`. So it tells others nothing.
A verdict is encrypted with that secret, as one block with the start of its hash.
"""

import logging
from collections import defaultdict
from contextlib import suppress
from typing import Annotated

from cryptography.hazmat.primitives.ciphers import Cipher, algorithms, modes
from msgspec import Meta, Struct

from farspan.concurrency import Backoff, together
from farspan.errors import FarspanError, NotReady
from farspan.jobs.erasure_memory import ErasureMemory
from farspan.jobs.site import CALL_TIMEOUT_S, LONGEST_PAUSE_S, RETRY_S, SiteServices
from farspan.rows.state import HASH_BYTES, KEPT_NOTES
from farspan.rows.table.overlaps import VERDICT_BYTES, was_kept
from farspan.sitelog.table import Entry
from farspan.transport import keys
from farspan.transport.api import Method

START_BYTES = HASH_BYTES - VERDICT_BYTES
KEPT = 2 * KEPT_NOTES  # of another site

Notes = Annotated[list[Annotated[bytes, Meta(max_length=HASH_BYTES)]], Meta(max_length=KEPT)]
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
        site.rows.loading.noted = self._among
        site.serve(TELL, self._hear)
        site.serve(RECALL, self._notes_of)
        host.rpc.serve(GATHER, self._gather)
        host.log.while_leader("jobs.tell_overlaps", self._run)

    async def _among(self, hashes: list[bytes], time_us: int) -> set[bytes]:
        """Those that the site had before its loss. It knows itself of any from before a backup."""
        site = self._site
        if not (hashes and site.peers) or time_us <= site.back_since_us():
            return set()
        return await site.host.io(_noted, hashes, await site.ask_leader(GATHER, None))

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
                "which rows this replay must keep depends on how its original ran, and only the "
                "other sites know that; run it again once "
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
    if verdict := overlap[HASH_BYTES:]:
        return _cipher(secret).encryptor().update(overlap[:START_BYTES] + verdict)
    return keys.derive(secret, "overlap", overlap.hex())[:HASH_BYTES]


def _cipher(secret: bytes) -> Cipher[modes.ECB]:
    """For single blocks, which differ in their hashes or stamps."""
    return Cipher(algorithms.AES(keys.derive(secret, "overlap verdict")), modes.ECB())


def _noted(hashes: list[bytes], known: Recalled) -> set[bytes]:
    """A note that is no verdict decrypts to a start that no hash has."""
    verdicts = defaultdict(list)
    for secret in known.secrets:
        decrypt = _cipher(secret).decryptor().update
        for block in (decrypt(note) for note in known.notes if len(note) == HASH_BYTES):
            verdicts[block[:START_BYTES]].append(block[START_BYTES:])

    def holds(hashed: bytes) -> bool:
        if own := verdicts.get(hashed[:START_BYTES]):
            return was_kept(own)
        return any(_note(secret, hashed) in known.notes for secret in known.secrets)

    return set(filter(holds, hashes))


def _keep(heard: Heard, told: tuple[str, list[bytes]], _: Entry) -> None:
    """There is room for all that a restored site tells, beside all that it has lost."""
    peer, notes = told
    new = set(notes)
    heard[peer] = [*(each for each in heard.get(peer, []) if each not in new), *notes][-KEPT:]
