"""The HTTP endpoints of readers. None of them gets any data from another site."""

import asyncio
import contextlib
import time
from bisect import bisect
from collections.abc import Awaitable, Callable

import msgspec
import numpy as np
from aiohttp import web

from farspan.concurrency import wait_at_most
from farspan.errors import BadInput, Conflict, FarspanError, NotReady, Unavailable
from farspan.parameters import Parameters
from farspan.sitelog.host import Host
from farspan.sitelog.table import Table
from farspan.transport.http import (
    caller,
    json_response,
    path_name,
    path_value,
    query,
    read_json,
    reserve,
    send,
)
from farspan.versions.api import (
    BINARY,
    MAX_LOOKUP_ITEMS,
    RENEWAL_HEADER,
    Lookup,
    Opened,
    Rollback,
    VersionSummary,
    Wish,
    figures,
)
from farspan.versions.block import parse, split
from farspan.versions.copies import Copies
from farspan.versions.history import Held
from farspan.versions.state import Command, RollBack, Versions
from farspan.versions.upkeep import Upkeep
from farspan.versions.warnings import warnings

BLOCKS_IN_MEMORY = 16  # further bulk reads wait their turn
_SYNC_TIMEOUT_S = 4.0  # outlasts an election, yet lets the client of a cut-off node move on
SPREAD_WAIT_S = 3.0  # then a rollback answers with the sites that have yet to hear
_RECORDS_FOOTPRINT = 3  # as a multiple of the records' size
_JSON_FOOTPRINT = 14


class Reads:
    """Registers its own routes."""

    def __init__(
        self, host: Host, table: Table[Versions, Command], copies: Copies, upkeep: Upkeep
    ) -> None:
        self._host = host
        self._table = table
        self._copies = copies
        self._upkeep = upkeep
        self._block_slots = asyncio.Semaphore(BLOCKS_IN_MEMORY)
        self.peers: Callable[[], list[str]] = list
        """The federation's other sites."""
        self.committed: Callable[[str], set[int]] = lambda model: set()
        """A model's versions, as far as this site remembers their jobs."""
        self.check_latest: Callable[[str], None] = lambda model: None
        """Raises while the site may have forgotten a model's latest version."""
        self.before_latest: Callable[[], Awaitable[None]] = lambda: asyncio.sleep(0)
        """Lets machines that a restore has replaced find that out."""
        self.check_choices: Callable[[str], Awaitable[None]] = lambda model: asyncio.sleep(0)
        """Raises while it is behind on a model, or may have forgotten a weightier choice."""
        versions = "/v1/models/{model}/versions"
        host.api.route("GET", versions, ("reader", "submitter"), self._list)
        host.api.route("GET", versions + "/{version}", ("reader", "submitter"), self._open)
        host.api.route("GET", versions + "/{version}/blocks/{block}", "reader", self._block)
        host.api.route("POST", versions + "/{version}/items", "reader", self._items)
        host.api.route("POST", "/v1/models/{model}/rollback", "admin", self._choose_latest)
        host.api.route("POST", "/v1/models/{model}/promote", "admin", self._choose_latest)

    def summaries(self, model: str) -> list[VersionSummary]:
        """A model's published versions as this node knows them, oldest first."""
        history, live = self._table.state.models.get(model), set(self._host.log.live())
        if history is None:
            return []
        verdicts, words = history.verdicts(), history.words()
        kept = sorted(number for number, held in history.versions.items() if held.published)
        lacking = self.committed(model) - {*kept, *history.never_latest}
        gaps = {bisect(kept, n) - 1: n for n in sorted(lacking) if words.get(n, True)}
        return [
            VersionSummary(
                version=number,
                job=held.manifest.job,
                latest=number == history.latest,
                cutoff_us=held.manifest.cutoff_us,
                rows=held.manifest.solution.rows,
                columns=held.manifest.solution.columns,
                missed_estimate=held.manifest.solution.quality.missed_in_all,
                copies=min(len(live.intersection(nodes)) for nodes in held.holders),
                drift=held.manifest.drift,
                most_drift=held.manifest.solution.most_drift,
                held_back=verdicts[number],
                rolled_back=bool(held.rolled_back_by),
                unaware=history.unaware(self.peers()) if number == history.latest else [],
                parent=held.manifest.parent,
                lacks_next=gaps.get(place),
                absent_sites=held.manifest.absent_sites,
            )
            for place, (number, held) in enumerate((n, history.versions[n]) for n in kept)
        ]

    def warnings(self, model: str) -> list[tuple[str, str]]:
        """What an admin should know about a model's versions: each cause, with its advice."""
        history = self._table.state.models.get(model)
        return list(warnings(model, history, self.peers())) if history else []

    def unjudged(self) -> list[Held]:
        """Each model's newest version, unless an admin has had a say on it. None is leased."""
        histories = (h for h in self._table.state.models.values() if h.highest > h.through)
        return [held for h in histories if (held := h.versions.get(h.highest)) and held.published]

    def before(self, held: Held) -> list[Held]:
        """The earlier versions that the site keeps, back to any that an admin has chosen."""
        history = self._table.state.models.get(held.manifest.model.name)
        first = history.choice.to if history and history.choice else 0
        kept = history.versions.items() if history else ()
        return [each for n, each in kept if each.published and first <= n < held.manifest.version]

    async def open(self, model: str, number: int | None) -> Held:
        """A published version, by default the latest, for this node's own reads. It is leased."""
        if number is None:
            await self.before_latest()
        await self._catch_up(model, number)
        self._note_read(held := self._choose(model, number, None))
        return held

    async def block(self, held: Held, index: int) -> Parameters:
        """One block's items, packed."""
        return parse(await self._copies.block(held, index)).block

    async def items(self, held: Held, items: list[int]) -> Parameters:
        """Those of some columns, in that order."""
        starts = range(0, len(items), MAX_LOOKUP_ITEMS)
        parts = [
            await self._copies.records(held, items[at : at + MAX_LOOKUP_ITEMS]) for at in starts
        ]
        records = np.frombuffer(b"".join(parts), "<u4").reshape(-1, held.layout.words)
        return split(records, held.layout)

    async def _list(self, request: web.Request) -> web.Response:
        model = path_name(request, "model")
        await self._host.log.sync_table(self._table.name, _SYNC_TIMEOUT_S)
        return json_response(self.summaries(model))

    async def _open(self, request: web.Request) -> web.Response:
        model, wish = path_name(request, "model"), query(request, Wish)
        is_latest = request.match_info["version"] == "latest"
        number = None if is_latest else path_value(request, "version", int)
        deadline_s = time.monotonic() + wish.wait_s
        renewing = RENEWAL_HEADER in request.headers
        if is_latest:
            await self.before_latest()
        await self._catch_up(model, None if renewing else number)
        while True:
            try:
                held = self._choose(model, number, wish.after)
                await self._check_age(held, wish.max_age_s)
                break
            except NotReady:
                if (left_s := deadline_s - time.monotonic()) <= 0:
                    raise
                await self._host.log.changed(left_s)
        if self._upkeep.needs_renewal(held) and (renewing or self._host.log.leader):
            # Nothing is retired while most keepers are away, and pinned reads must go on.
            with contextlib.suppress(*() if renewing else (Unavailable,)):
                await self._upkeep.renew(held)
        lease_s = self._host.config.version_lease_s
        return json_response(
            Opened(held.manifest, lease_s, held.mean_products, held.has_reliability)
        )

    def _choose(self, model: str, number: int | None, after: int | None) -> Held:
        state = self._table.state
        if number is None:
            self.check_latest(model)
            number = state.models[model].latest if model in state.models else None
        if number is None:
            raise NotReady(f"site {self._host.config.site} has no version of model {model} yet")
        held = state.published(model, number)
        if after is not None and number <= after:
            raise NotReady(f"model {model} is at version {number}, which is not after {after}")
        return held

    async def _check_age(self, held: Held, max_age_s: float | None) -> None:
        if max_age_s is None:
            return
        manifest = held.manifest
        age_s = ((await self._host.clock.read()).most_us - manifest.cutoff_us) / 1e6
        if age_s > max_age_s:
            raise NotReady(
                f"version {manifest.version} of model {manifest.model.name} has rows up to "
                f"{age_s:.0f} s ago; the maximum age is {max_age_s:g} s"
            )

    async def _catch_up(self, model: str, number: int | None) -> None:
        """A published version never changes, so one that this node knows needs no other node.

        "Latest" needs the keepers: a node that lags, or has an old disk, would take it back.
        """
        known = None if number is None else self._table.state.find(model, number)
        if not (known and known.published):
            await self._host.log.sync_table(self._table.name, _SYNC_TIMEOUT_S)

    async def _pinned(self, request: web.Request) -> Held:
        model, number = path_name(request, "model"), path_value(request, "version", int)
        await self._catch_up(model, number)
        return self._table.state.published(model, number)

    def _note_read(self, held: Held) -> None:
        async def renew() -> None:
            with contextlib.suppress(FarspanError):  # the next read tries again
                if self._upkeep.needs_renewal(held):
                    await self._upkeep.renew(held)

        if self._upkeep.needs_renewal(held):
            self._host.spawn(renew())

    async def _block(self, request: web.Request) -> web.StreamResponse:
        held, index = await self._pinned(request), path_value(request, "block", int)
        held.check_block(index)
        self._note_read(held)
        async with self._block_slots:
            await reserve(request, held.manifest.solution.strip_width * _record_bytes(held))
            payload = await self._copies.block(held, index)
            headers = {"ETag": f'"{held.manifest.digests[index]}"', "Content-Type": BINARY}
            return await send(request, payload.data, headers)

    async def _items(self, request: web.Request) -> web.Response:
        items = (await read_json(request, Lookup)).items
        held = await self._pinned(request)
        solution = held.manifest.solution
        if (highest := max(items, default=0)) >= solution.columns:
            raise BadInput(f"item {highest} is past the version's {solution.columns} columns")
        self._note_read(held)
        binary, size = BINARY in request.headers.get("Accept", ""), _record_bytes(held)
        footprint = _RECORDS_FOOTPRINT if binary else _JSON_FOOTPRINT
        await reserve(request, footprint * size * len(items))
        records = await self._copies.records(held, items)
        if binary:
            return web.Response(body=records, content_type=BINARY)
        block = split(np.frombuffer(records, "<u4").reshape(-1, size // 4), held.layout)
        body = await self._host.io(_as_json, held, block)
        return web.Response(body=body, content_type="application/json")

    async def _choose_latest(self, request: web.Request) -> web.Response:
        model, rollback = path_name(request, "model"), await read_json(request, Rollback)
        who = caller(request)
        by = f"{who.name}@{who.site}" if rollback.everywhere else None
        if by:
            await self._host.log.sync()
            await self.check_choices(model)
        time_us = 0 if by else self._host.now_us()
        await self._table.propose(RollBack(model, rollback.to, rollback.current, by, True, time_us))
        if by:
            heard = self._host.log.until(
                lambda: not self._table.state.models[model].unaware(self.peers())
            )
            await wait_at_most(heard, SPREAD_WAIT_S)
            if (choice := self._table.state.models[model].choice) and choice.to != rollback.to:
                raise Conflict(
                    f"{choice.by} chose version {choice.to} of {model} meanwhile, and that choice "
                    "stands; choose again to overrule it"
                )
        return json_response(self.summaries(model))


def _record_bytes(held: Held) -> int:
    return 4 * held.layout.words


def _as_json(held: Held, block: Parameters) -> bytes:
    """Item by item, so that the thread gives up the interpreter lock often."""
    rows = [msgspec.Raw(msgspec.json.encode(row.tolist())) for row in block.components]
    own = figures(held.manifest, block)
    rest = {name: None if part is None else part.tolist() for name, part in own.items()}
    return msgspec.json.encode({"components": rows, **rest})
