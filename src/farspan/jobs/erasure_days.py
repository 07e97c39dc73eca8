"""Has the other sites remember each erasure's day, for when it is repeated after a restore.

They learn only the day, under a number that they cannot relate to the erasure's id or keys.
"""

import asyncio
import contextlib
import secrets
from collections.abc import Awaitable, Callable
from datetime import date
from itertools import islice
from typing import Annotated, TypeAlias

from msgspec import Meta, Struct, field

from farspan.concurrency import Backoff, together
from farspan.errors import FarspanError
from farspan.jobs.site import CALL_TIMEOUT_S, LONGEST_PAUSE_S, SiteServices
from farspan.keystream import KEY_BYTES, Key
from farspan.sitelog.table import Entry
from farspan.transport.api import Method

KEPT = 50_000  # of each site
A_CALL = 1000
TELL_EVERY_S = 1.0
RECALL_TIMEOUT_S = 2.0
TOKEN_BYTES = 8

Token = Annotated[bytes, Meta(max_length=TOKEN_BYTES)]
Days = Annotated[dict[Token, date], Meta(max_length=A_CALL)]

TELL: Method[Days, None] = Method("jobs.erasure_days", Days, type(None))
RECALL: Method[bytes, date | None] = Method("jobs.erasure_day", Token, date | None)
"""Goes to the site's leader, and from there to the other sites."""

AskLeader: TypeAlias = Callable[[Method[bytes, date | None], bytes, float], Awaitable[date | None]]


class _State(Struct):
    secret: bytes = b""  # this site's, drawn at its first start so that every backup has it
    heard: dict[str, dict[bytes, date]] = field(default_factory=dict)  # by site, oldest first
    told_us: dict[str, dict[str, int]] = field(default_factory=dict)  # by site and dataset


class _Draw(Struct, tag=True):
    secret: bytes


class _Hear(Struct, tag=True):
    site: str
    days: dict[bytes, date]


class _Told(Struct, tag=True):
    site: str
    dataset: str
    until_us: int


_Command = _Draw | _Hear | _Told


def _apply(state: _State, command: _Command, _entry: Entry) -> None:
    match command:
        case _Draw(secret):
            state.secret = state.secret or secret
        case _Hear(site, days):
            heard = state.heard.setdefault(site, {})
            heard |= {token: min(day, heard.get(token, day)) for token, day in days.items()}
            for token in list(islice(heard, max(0, len(heard) - KEPT))):
                del heard[token]
        case _Told(site, dataset, until_us):
            state.told_us.setdefault(site, {})[dataset] = until_us


class ErasureDays:
    def __init__(self, site: SiteServices, ask_leader: AskLeader) -> None:
        self._site = site
        self._ask_leader = ask_leader
        self._table = site.host.log.table("erasure_days", _State, _Command, _State(), _apply)
        site.rows.barring.recall_day = self._recall
        site.host.rpc.serve(RECALL, self._ask_peers)
        site.serve(RECALL, self._answer)
        site.serve(TELL, self._hear)
        site.host.log.while_leader("jobs.tell_erasure_days", self._run)

    def _token(self, dataset: str, batch_id: str) -> bytes:
        generation = self._site.rows.dataset(dataset).generation
        key = Key(self._table.state.secret).derive(dataset, generation, batch_id)
        return key.secret[:TOKEN_BYTES]

    async def _recall(self, dataset: str, batch_id: str) -> date | None:
        """An erasure does not wait for sites that are away."""
        if self._site.state.history.open_loss():
            with contextlib.suppress(FarspanError):
                token = self._token(dataset, batch_id)
                return await self._ask_leader(RECALL, token, RECALL_TIMEOUT_S + 1)
        return None

    async def _ask_peers(self, token: bytes) -> date | None:
        async def ask(peer: str) -> date | None:
            with contextlib.suppress(FarspanError):
                return await self._site.border.call(peer, RECALL, token, timeout_s=RECALL_TIMEOUT_S)
            return None

        return min(filter(None, await together(map(ask, self._site.peers))), default=None)

    async def _answer(self, peer: str, token: bytes) -> date | None:
        return self._table.state.heard.get(peer, {}).get(token)

    async def _hear(self, peer: str, days: Days) -> None:
        await self._table.propose(_Hear(peer, days))

    async def _run(self) -> None:
        if not self._table.state.secret:
            await self._table.propose(_Draw(secrets.token_bytes(KEY_BYTES)))
        await together(map(self._keep_told, self._site.host.config.peers))

    async def _keep_told(self, peer: str) -> None:
        site, backoff = self._site, Backoff(TELL_EVERY_S, LONGEST_PAUSE_S)
        while True:
            await site.host.log.until(lambda: peer in site.peers and bool(self._untold(peer)))
            try:
                for dataset in self._untold(peer):
                    await self._tell(peer, dataset, backoff)
                backoff = Backoff(TELL_EVERY_S, LONGEST_PAUSE_S)
                await asyncio.sleep(TELL_EVERY_S)
            except FarspanError:
                await backoff.wait(TELL_EVERY_S)

    def _told_us(self, peer: str, dataset: str) -> int:
        return self._table.state.told_us.get(peer, {}).get(dataset, 0)

    def _untold(self, peer: str) -> list[str]:
        ledgers = self._site.rows.store.state.ledgers
        return [
            name
            for name, ledger in ledgers.items()
            if ledger.erased and ledger.erased[-1].time_us > self._told_us(peer, name)
        ]

    async def _tell(self, peer: str, dataset: str, backoff: Backoff) -> None:
        told_us, erased = (
            self._told_us(peer, dataset),
            self._site.rows.store.state.ledger(dataset).erased,
        )
        news = [each for each in erased if each.time_us > told_us][:A_CALL]
        named = (each for each in reversed(news) if each.batch_id)  # its own day comes first
        if days := {self._token(dataset, each.batch_id): each.day for each in named if each.day}:
            await self._site.border.call(
                peer, TELL, days, timeout_s=CALL_TIMEOUT_S, backoff=backoff
            )
        if news:
            await self._table.propose(_Told(peer, dataset, news[-1].time_us))
