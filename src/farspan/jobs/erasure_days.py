"""Has the other sites remember when each erasure was made, for its repetition after a restore.

They learn only that, under a number that they cannot relate to the erasure's id or keys. They also
keep the secret behind those numbers, sealed with each node's key, since a restore may lose it.
"""

import asyncio
import contextlib
import secrets
from collections.abc import Awaitable, Callable
from datetime import date
from itertools import chain, islice
from pathlib import Path
from typing import Annotated, Any, TypeAlias

from cryptography.hazmat.primitives import keywrap, serialization
from msgspec import Meta, Struct, field

from farspan.concurrency import Backoff, together
from farspan.config import MAX_NODES
from farspan.errors import FarspanError
from farspan.jobs.protocol import Count
from farspan.jobs.site import CALL_TIMEOUT_S, LONGEST_PAUSE_S, SiteServices
from farspan.keystream import KEY_BYTES, Key
from farspan.rows.barring import Made
from farspan.sitelog.table import Entry
from farspan.transport.api import Answer, Method, Request

KEPT = 50_000  # of each site
KEPT_SEALS = 16 * MAX_NODES
A_CALL = 1000
TELL_EVERY_S = 1.0
SEAL_EVERY_S = 10.0  # a node's key may have been renewed
RECALL_TIMEOUT_S = 2.0
TOKEN_BYTES = 8

Token = Annotated[bytes, Meta(max_length=TOKEN_BYTES)]
Tokens = Annotated[list[Token], Meta(max_length=2 * KEPT_SEALS + 2)]
Seals = Annotated[list[Annotated[bytes, Meta(max_length=64)]], Meta(max_length=KEPT_SEALS)]


class News(Struct, frozen=True, array_like=True):
    made: Annotated[dict[Token, tuple[date, Count]], Meta(max_length=A_CALL)]
    seals: Seals


TELL: Method[News, None] = Method("jobs.erasure_days", News, type(None))
RECALL: Method[list[bytes], list[Made]] = Method("jobs.erasure_day", Tokens, list[Made])
SEALS: Method[None, list[bytes]] = Method("jobs.erasure_seals", None, list[bytes])
"""These two go to the site's leader, and from there to the other sites."""

AskLeader: TypeAlias = Callable[[Method[Any, Any], Any, float], Awaitable[Any]]
Edition: TypeAlias = tuple[int, ...]  # when it changes, a site is told everything again


class _State(Struct):
    secret: bytes = b""  # this site's, drawn at its first start so that every backup has it
    heard: dict[str, dict[bytes, date]] = field(default_factory=dict)  # by site, oldest first
    told_us: dict[str, dict[str, int]] = field(default_factory=dict)  # by site and dataset
    heard_us: dict[str, dict[bytes, int]] = field(default_factory=dict)  # times within those days
    heard_seals: dict[str, list[bytes]] = field(default_factory=dict)
    seals: dict[str, bytes] = field(default_factory=dict)  # by node
    sealed_index: int = 0
    editions: dict[str, Edition] = field(default_factory=dict)  # by site, of `told_us`


class _Draw(Struct, tag=True):
    secret: bytes


class _Seal(Struct, tag=True):
    node: str
    seal: bytes


class _Hear(Struct, tag=True):
    site: str
    days: dict[bytes, date]
    times_us: dict[bytes, int] = {}
    seals: list[bytes] = []


class _Told(Struct, tag=True):
    site: str
    dataset: str
    until_us: int
    edition: Edition = ()


_Command = _Draw | _Seal | _Hear | _Told


def _apply(state: _State, command: _Command, entry: Entry) -> None:
    match command:
        case _Draw(secret):
            state.secret = state.secret or secret
        case _Seal(node, seal):
            state.seals.pop(node, None)
            state.seals[node], state.sealed_index = seal, entry.index
        case _Hear(site, days, times_us, seals):
            heard, heard_us = state.heard.setdefault(site, {}), state.heard_us.setdefault(site, {})
            heard |= {token: min(day, heard.get(token, day)) for token, day in days.items()}
            heard_us |= {token: min(us, heard_us.get(token, us)) for token, us in times_us.items()}
            for token in list(islice(heard, max(0, len(heard) - KEPT))):
                del heard[token]
                heard_us.pop(token, None)
            older = [seal for seal in state.heard_seals.get(site, []) if seal not in seals]
            state.heard_seals[site] = [*older, *seals][-KEPT_SEALS:]
        case _Told(site, dataset, until_us, edition):
            if state.editions.get(site, ()) != edition:
                state.editions[site], state.told_us[site] = edition, {}
            state.told_us.setdefault(site, {})[dataset] = until_us


def _sealing_key(key_file: Path) -> bytes:
    private = serialization.load_pem_private_key(key_file.read_bytes(), None).private_bytes(
        serialization.Encoding.DER, serialization.PrivateFormat.PKCS8, serialization.NoEncryption()
    )
    return Key(private).derive("erasure days").secret


class ErasureDays:
    def __init__(self, site: SiteServices, ask_leader: AskLeader) -> None:
        self._site = site
        self._ask_leader = ask_leader
        self._table = site.host.log.table("erasure_days", _State, _Command, _State(), _apply)
        site.rows.barring.recall = self._recall
        site.host.rpc.serve(RECALL, lambda tokens: self._ask_peers(RECALL, tokens))
        site.host.rpc.serve(SEALS, lambda _: self._ask_peers(SEALS, None))
        site.serve(RECALL, self._answer)
        site.serve(SEALS, self._show_seals)
        site.serve(TELL, self._hear)
        site.host.log.while_leader("jobs.tell_erasure_days", self._run)
        site.host.keep_running("jobs.seal_erasure_days", self._keep_sealed)

    def _tokens(self, secret: bytes, dataset: str, batch_id: str) -> list[bytes]:
        """The second is 0.3.0's. A generation also rises when a site drops its forked copy."""
        held = self._site.rows.dataset(dataset)
        return [
            Key(secret).derive(dataset, which, batch_id).secret[:TOKEN_BYTES]
            for which in (held.id or held.generation, held.generation)
        ]

    async def _recall(self, dataset: str, batch_id: str) -> Made | None:
        """An erasure does not wait for sites that are away."""
        await self._site.await_check()
        if self._site.state.history.open_loss():
            with contextlib.suppress(FarspanError):
                known = {self._table.state.secret, *await self._former_secrets()}
                tokens = [t for secret in known for t in self._tokens(secret, dataset, batch_id)]
                found: list[Made] = await self._ask_leader(RECALL, tokens, RECALL_TIMEOUT_S + 1)
                return min(found, key=lambda made: (made.day, not made.us, made.us), default=None)
        return None

    async def _former_secrets(self) -> set[bytes]:
        host, found = self._site.host, set()
        seals = await self._ask_leader(SEALS, None, RECALL_TIMEOUT_S + 1)
        with contextlib.suppress(OSError, ValueError):  # its key file is being replaced
            key = await host.io(_sealing_key, host.config.key_file)
            for seal in seals:
                with contextlib.suppress(keywrap.InvalidUnwrap):
                    found.add(keywrap.aes_key_unwrap(key, seal))
        return found

    async def _keep_sealed(self) -> None:
        host, table = self._site.host, self._table
        await host.log.until(lambda: host.log.caught_up and bool(table.state.secret))
        while True:
            with contextlib.suppress(FarspanError, OSError, ValueError):
                key = await host.io(_sealing_key, host.config.key_file)
                seal = keywrap.aes_key_wrap(key, table.state.secret)
                if table.state.seals.get(host.config.node) != seal:
                    await table.propose(_Seal(host.config.node, seal))
            await asyncio.sleep(SEAL_EVERY_S)

    async def _ask_peers(
        self, method: Method[Request, list[Answer]], request: Request
    ) -> list[Answer]:
        border = self._site.border

        async def ask(peer: str) -> list[Answer]:
            with contextlib.suppress(FarspanError):
                return await border.call(peer, method, request, timeout_s=RECALL_TIMEOUT_S)
            return []

        return list(chain(*await together(map(ask, self._site.peers))))

    async def _answer(self, peer: str, tokens: list[bytes]) -> list[Made]:
        state = self._table.state
        days, times_us = state.heard.get(peer, {}), state.heard_us.get(peer, {})
        return [Made(days[token], times_us.get(token, 0)) for token in tokens if token in days]

    async def _show_seals(self, peer: str, _request: None) -> list[bytes]:
        return self._table.state.heard_seals.get(peer, [])

    async def _hear(self, peer: str, news: News) -> None:
        days = {token: day for token, (day, _) in news.made.items()}
        times_us = {token: us for token, (_, us) in news.made.items() if us}
        await self._table.propose(_Hear(peer, days, times_us, news.seals))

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

    def _edition(self, peer: str) -> Edition:
        """It changes when that site has lost some of its past, or a seal or an id is new."""
        past, rows = self._site.state.history.heard_from(peer), self._site.rows.store.state
        new_ids = sum(len(ledger.former_ids) for ledger in rows.ledgers.values() if ledger.erased)
        return *past.setbacks, self._table.state.sealed_index, new_ids

    def _told_us(self, peer: str) -> dict[str, int]:
        state = self._table.state
        return state.told_us[peer] if state.editions.get(peer) == self._edition(peer) else {}

    def _untold(self, peer: str) -> list[str]:
        ledgers, told_us = self._site.rows.store.state.ledgers, self._told_us(peer)
        return [
            name
            for name, ledger in ledgers.items()
            if ledger.erased and ledger.erased[-1].time_us > told_us.get(name, 0)
        ]

    async def _tell(self, peer: str, dataset: str, backoff: Backoff) -> None:
        state, edition = self._table.state, self._edition(peer)
        erased = self._site.rows.store.state.ledger(dataset).erased
        told_us = self._told_us(peer).get(dataset, 0)
        news = [each for each in erased if each.time_us > told_us][:A_CALL]
        made = {
            self._tokens(state.secret, dataset, each.batch_id)[0]: (each.day, each.asked_us)
            for each in reversed(news)  # its own day comes first
            if each.batch_id and each.day
        }
        if made:
            told = News(made, list(state.seals.values())[-KEPT_SEALS:])
            await self._site.border.call(
                peer, TELL, told, timeout_s=CALL_TIMEOUT_S, backoff=backoff
            )
        if news:
            await self._table.propose(_Told(peer, dataset, news[-1].time_us, edition))
