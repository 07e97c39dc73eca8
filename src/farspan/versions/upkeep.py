"""Background care of versions: repair and retention on the leader, sweep and scrub on every node.

Leases never depend on a wall clock. The leader retires a surplus version once it has itself seen
it go unread for a whole lease, so a failover or an outage only keeps versions for longer.
"""

import asyncio
import contextlib
import logging
import time
from collections.abc import Callable, Mapping

from farspan.errors import Unavailable
from farspan.failpoints import failpoint
from farspan.placement import MIN_COPIES
from farspan.sitelog.host import Host
from farspan.sitelog.table import Table
from farspan.versions.copies import Copies
from farspan.versions.history import Held
from farspan.versions.state import Command, Place, Renew, Retire, Versions
from farspan.versions.store import BlockStore, job_of

UnfinishedJobs = Callable[[], Mapping[str, tuple[str, int] | None]]

TICK_S = 1.0
SURVEY_EVERY_S = 60.0
RETRY_REPAIR_S = 5.0
RENEWAL_TIMEOUT_S = 4.0
SCRUB_EVERY_S = 6 * 3600.0
SCRUB_BYTES_PER_S = 20e6
_RENEWAL_SLACK = 0.25  # a node logs its reads of a version at most once in this share of a lease

logger = logging.getLogger(__name__)


class Upkeep:
    """Starts its own tasks."""

    def __init__(
        self, host: Host, table: Table[Versions, Command], store: BlockStore, copies: Copies
    ) -> None:
        self._host = host
        self._table = table
        self._store = store
        self._copies = copies
        self._renewed_s: dict[str, float] = {}  # by job, on this node's monotonic clock
        self._reported = self._made_good = False  # what this node had lost at its start
        self.unfinished_jobs: UnfinishedJobs = dict
        host.log.while_leader("versions.repair", self._repair)
        host.log.while_leader("versions.retire", self._retire)
        host.keep_running("versions.tidy", self._tidy)
        host.keep_running("versions.preload", self._preload)
        host.keep_running("versions.retry_unreadable", self._retry_unreadable)
        host.keep_running("versions.scrub", self._scrub)

    def chore(self) -> str | None:
        """What must still happen before the site can do without another node's disk."""
        if self._made_good:
            return None
        if not self._reported:
            return "it is comparing its versions with the site log"
        live = set(self._host.log.live())
        blocks = (nodes for held in self._table.state.every() for nodes in held.holders)
        here, wanted = self._host.config.node, self._host.log.placement().wanted
        count = sum(
            len(nodes) < (MIN_COPIES if here in nodes else wanted) and not live.isdisjoint(nodes)
            for nodes in blocks
        )
        self._made_good = not count
        return f"{count} blocks of versions are being copied again" if count else None

    def needs_renewal(self, held: Held) -> bool:
        """Whether a read must be logged. Of the others, only the leader knows which it keeps."""
        history = self._table.state.models.get(held.manifest.model.name)
        if history is None or history.latest == held.manifest.version:
            return False
        since_s = time.monotonic() - self._renewed_s.get(held.manifest.job, float("-inf"))
        return since_s > _RENEWAL_SLACK * self._host.config.version_lease_s

    async def renew(self, held: Held) -> None:
        """Start a version's lease again."""
        manifest = held.manifest
        self._renewed_s[manifest.job] = time.monotonic()
        try:
            renewal = Renew(manifest.model.name, manifest.version)
            await self._table.propose(renewal, timeout_s=RENEWAL_TIMEOUT_S)
        except BaseException:
            self._renewed_s.pop(manifest.job, None)
            raise

    async def add_holders(self, held: Held, index: int, nodes: list[str]) -> None:
        """Record new copies of a block now, without waiting for the next survey."""
        holders = list(held.holders)
        holders[index] = sorted({*holders[index], *nodes})
        await self._place(held, holders)

    def _surplus(self) -> list[Held]:
        return self._table.state.surplus(self._host.config.keep_versions)

    async def _retire(self) -> None:
        idle_s = (1 + _RENEWAL_SLACK) * self._host.config.version_lease_s
        seen_s: dict[tuple[str, int, int], float] = {}
        while True:
            now_s, parents = time.monotonic(), set(self.unfinished_jobs().values())
            keys = [
                (v.manifest.model.name, v.manifest.version, v.renewals) for v in self._surplus()
            ]
            seen_s = {key: seen_s.get(key, now_s) for key in keys if key[:2] not in parents}
            for key, since_s in seen_s.items():
                if now_s - since_s > idle_s:
                    failpoint("versions.before_retire")
                    await self._table.propose(Retire(*key))
            await asyncio.sleep(TICK_S)

    async def _repair(self) -> None:
        while True:
            before, started_s = self._situation(), time.monotonic()
            wait_s = SURVEY_EVERY_S if await self._repair_once() else RETRY_REPAIR_S
            await asyncio.sleep(TICK_S)
            while self._situation() == before and time.monotonic() - started_s < wait_s:
                await asyncio.sleep(TICK_S)

    def _situation(self) -> object:
        """Changes whenever a copy may have been lost."""
        log = self._host.log
        nodes = [log.node_info(node) for node in log.live()]
        holders = [held.holders for held in self._table.state.every()]
        return nodes, log.members(), log.placement(), holders

    async def _repair_once(self) -> bool:
        """Restore copies, and record where they are. True if all blocks are then safe."""
        versions = self._table.state.every()  # before the survey, which must see their files
        survey = await self._copies.survey() if versions else {}
        silent = self._host.log.members().keys() - survey.keys()
        lasting, enough = set(self._copies.lasting(survey)), True
        placement = self._host.log.placement()
        for held in versions:
            found = await self._copies.restore(held.files(), survey)
            enough &= all(placement.is_safe(lasting.intersection(nodes)) for nodes in found)
            # A silent node stays listed, since it may come back with the only copy.
            pairs = zip(found, held.holders, strict=True)
            await self._place(
                held, [sorted({*new, *silent.intersection(old)}) for new, old in pairs]
            )
        return enough

    async def _place(self, held: Held, holders: list[list[str]]) -> None:
        changes = {i: nodes for i, nodes in enumerate(holders) if nodes != held.holders[i]}
        if changes:
            failpoint("versions.before_place")
            manifest = held.manifest
            await self._table.propose(Place(manifest.model.name, manifest.version, changes))

    async def _tidy(self) -> None:
        await self._host.log.until(lambda: self._host.log.caught_up)
        done, done_s = None, 0.0
        if not self._reported:
            await self._check_at_start()
        while True:
            situation = (self._needed_jobs(), self._store.losses)
            if situation != done or time.monotonic() - done_s > SURVEY_EVERY_S:
                with contextlib.suppress(Unavailable, OSError):
                    await self._tidy_once()
                    self._reported = True
                    done, done_s = situation, time.monotonic()
            await asyncio.sleep(TICK_S)

    async def _retry_unreadable(self) -> None:
        """Only where no other node has the block, since a bad sector can hold a disk up."""
        while True:
            await asyncio.sleep(RETRY_REPAIR_S)
            live = set(self._host.log.live())
            for held in self._table.state.every() if self._store.unreadable else ():
                for name, nodes in zip(held.files(), held.holders, strict=True):
                    if name in self._store.unreadable and live.isdisjoint(nodes):
                        with contextlib.suppress(Unavailable):
                            await self._host.io(self._store.read, name)

    async def _check_at_start(self) -> None:
        """Reading a torn block drops it, so that it is copied again before the node is ready."""
        store, every = self._store, self._host.from_copy
        for name in await self._host.io(store.names if every else store.empty_names):
            with contextlib.suppress(Unavailable):
                await self._host.io(store.read, name)

    def _needed_jobs(self) -> set[str]:
        state = self._table.state
        awaited = {choice.job for choice in state.awaited().values()}
        return {held.manifest.job for held in state.every()} | awaited | {*self.unfinished_jobs()}

    async def _tidy_once(self) -> None:
        """Report the files that this node has lost, and delete those that nothing needs."""
        node, versions = self._host.config.node, self._table.state.every()
        names = set(await self._host.io(self._store.names))
        sound = names - self._store.unreadable
        for held in versions:
            pairs = zip(held.files(), held.holders, strict=True)
            await self._place(
                held, [[n for n in nodes if n != node or name in sound] for name, nodes in pairs]
            )
        if {job_of(name) for name in names} - self._needed_jobs():
            await self._host.log.sync()  # a file's job is in the log before the file is written
            needed = self._needed_jobs()
            for name in names:
                if job_of(name) not in needed:
                    await self._host.io(self._store.remove, name)
        self._renewed_s = {j: t for j, t in self._renewed_s.items() if j in self._needed_jobs()}

    async def _preload(self) -> None:
        """Once a version is published, check what reached the disk, which caches it for readers."""

        def due() -> list[str]:
            jobs = {held.manifest.job for held in self._table.state.every() if held.published}
            return [name for name in list(self._store.uncached) if job_of(name) in jobs]

        while True:
            await self._host.log.until(lambda: self._store.uncached and due())
            for name in due():
                if name in self._store.uncached:
                    with contextlib.suppress(Unavailable):  # `_tidy` reports the loss
                        await self._host.io(self._store.read, name)

    async def _scrub(self) -> None:
        await asyncio.sleep(SURVEY_EVERY_S)
        while True:
            for name in await self._host.io(self._store.names):
                try:
                    size = len(await self._host.io(self._store.read, name))
                    await asyncio.sleep(size / SCRUB_BYTES_PER_S)
                except Unavailable as error:
                    logger.warning("scrub: %s", error)
            await asyncio.sleep(SCRUB_EVERY_S)
