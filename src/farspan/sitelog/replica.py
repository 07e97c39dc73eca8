"""Drives the consensus state machine with a real clock, disk and network."""

import asyncio
import logging
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from random import Random

from farspan.concurrency import Wakeup, wait_at_most
from farspan.config import NodeConfig
from farspan.errors import Unavailable
from farspan.failpoints import level
from farspan.sitelog.core import TERM_TAG_BITS, Core
from farspan.sitelog.journal import Journal, origin
from farspan.sitelog.keepers import first_roster
from farspan.sitelog.machine import Machine
from farspan.sitelog.messages import AnyMessage
from farspan.sitelog.network import Network
from farspan.sitelog.store import LogFile, Vanished, log_path
from farspan.sitelog.table import Outcome, Unreadable
from farspan.supervisor import Supervisor
from farspan.transport.rpc import Rpc

TICK_S = 0.125
ELECTION_TICK_S = 0.05
APPLY_SLICE_S = 0.005
WRITE_RETRY_S = 0.25
CHECK_EVERY_S = 2.0  # that an idle log is still in the data folder
SCRUB_EVERY_S = 3600.0  # at most, between two readings of all of it

logger = logging.getLogger(__name__)


class Replica:
    def __init__(
        self,
        config: NodeConfig,
        rpc: Rpc,
        incarnation: int,
        now_us: Callable[[], int],
        supervisor: Supervisor,
        release: int = 0,
    ) -> None:
        self._config = config
        self._rpc = rpc
        self._supervisor = supervisor
        self._empty = origin(first_roster(config.nodes, config.zones, config.copies))
        self.core = Core(config.node, incarnation, Journal(self._empty), Random(), now_us)
        self.machine = Machine(release=release)
        self.changed = Wakeup()  # applied state, leader, roster or liveness
        self.stepped = Wakeup()
        self.on_outcome: Callable[[int, Outcome], None] = lambda index, outcome: None
        self.on_new_leader: Callable[[], None] = lambda: None
        self.caught_up = False
        self.stored_time_us = 0
        self.disk_error: str | None = None
        self.unreadable: str | None = None  # why this node has left the log
        self._now_us = now_us
        self._store = LogFile(log_path(config.data_dir), config.site)
        self._disk = ThreadPoolExecutor(1, "sitelog")
        self._network = Network(rpc, self._step, self._receive_soon)
        self._answers: list[AnyMessage] = []  # that the next step takes
        self._dirty = asyncio.Event()
        self._tasks: list[asyncio.Task[None]] = []
        self._stepped_s = 0.0
        self._step_due = False
        self._seen: tuple[object, ...] = ()
        self._roster = self.core.journal.roster
        self._leader_and_term: tuple[str | None, int] = (None, 0)

    async def start(self) -> None:
        loop = asyncio.get_running_loop()
        journal = Journal(await loop.run_in_executor(self._disk, self._store.load, self._empty))
        self.stored_time_us = journal[journal.last].time_us
        self.core = Core(self.core.node, self.core.incarnation, journal, Random(), self._now_us)
        self._stepped_s = time.monotonic()
        run = self._supervisor.run
        self._tasks = [
            asyncio.create_task(run("sitelog.tick", self._tick, essential=True)),
            asyncio.create_task(run("sitelog.write", self._write, essential=True)),
        ]
        self._step()

    async def stop(self) -> None:
        tasks, self._tasks = self._tasks, []
        for task in tasks:
            task.cancel()
        await asyncio.gather(*tasks, self._network.close(), return_exceptions=True)
        await asyncio.get_running_loop().run_in_executor(self._disk, self._store.close)
        self._disk.shutdown()

    def step_soon(self) -> None:
        """Act on a change to `core`, together with others made in this turn of the loop."""
        if not self._step_due:
            self._step_due = True
            asyncio.get_running_loop().call_soon(self._step)

    def _receive_soon(self, answers: list[AnyMessage]) -> None:
        """A leader's step looks at every node, so the answers to one heartbeat share a step."""
        if answers:
            self._answers += answers
            self.step_soon()

    def _step(self, messages: list[AnyMessage] | None = None) -> None:
        messages, self._answers = [*self._answers, *(messages or ())], []
        self._step_due = False
        if not self._tasks or self.unreadable:
            return
        core, now_s = self.core, time.monotonic()
        core.elapse(now_s - self._stepped_s)
        self._stepped_s = now_s
        for message in messages:
            core.receive(message)
        outgoing = core.flush()
        self._note_changes()
        self._network.send(outgoing)
        if core.journal.dirty:
            self._dirty.set()
        self._apply(now_s + APPLY_SLICE_S)
        applied = (self.machine.applied, self.machine.installs)
        seen = (applied, core.term, core.leader, core.established, core.live, self._roster)
        if seen != self._seen:
            self._seen = seen
            self.changed.fire()
        self.stepped.fire()

    def _apply(self, until_s: float) -> None:
        if level("sitelog.lagging"):
            return
        try:
            for index, outcome in self.machine.catch_up(self.core.journal):
                self.on_outcome(index, outcome)
                if time.monotonic() > until_s:
                    self.step_soon()
                    break
        except Unreadable as error:  # it falls silent, so that its site goes on as if it were down
            self._leave(
                f"its release cannot read {error} in the site log; "
                "install the site's newest release on it"
            )
        except (MemoryError, RecursionError) as error:  # a restart applies the log afresh
            cause = f"a {type(error).__name__} may have left an entry of the site log half applied"
            self._leave(cause)
            self._supervisor.give_up(cause)

    def _leave(self, cause: str) -> None:
        self.unreadable = f"node {self.core.node} has stopped serving, because {cause}"
        logger.error("%s", self.unreadable)
        self.core.leader = self.core.leadership = None
        self._note_changes()
        self.changed.fire()

    def _note_changes(self) -> None:
        core, roster = self.core, self.core.journal.roster
        if (core.leader, core.term) != self._leader_and_term:
            self._leader_and_term = (core.leader, core.term)
            self.on_new_leader()
            logger.info("leader: %s, term %d", core.leader or "none", core.term >> TERM_TAG_BITS)
        if roster is not self._roster:
            # The configuration file outranks old entries, or a site could never change addresses.
            moved = roster.addresses.items() - self._roster.addresses.items()
            self._rpc.set_addresses(
                {
                    n: address
                    for n, address in moved
                    if self.caught_up or n not in self._config.nodes
                }
            )
            if core.leadership and roster.keepers != self._roster.keepers:
                logger.info("keepers: %s", ", ".join(sorted(roster.keepers)))
            self._roster = roster

    async def _tick(self) -> None:
        while True:
            await asyncio.sleep(TICK_S if self.core.leader else ELECTION_TICK_S)
            self._step()  # here, so that the supervisor sees a step that keeps failing

    async def _check_disk(self, check: Callable[[], None]) -> None:
        try:
            await asyncio.get_running_loop().run_in_executor(self._disk, check)
        except Vanished as error:
            logger.error("%s", error)
            self.core.journal.disk_lost()
            self._dirty.set()
        except Unavailable as error:  # the next write would show any lasting trouble
            logger.debug("%s", error)

    async def _write(self) -> None:
        journal, loop = self.core.journal, asyncio.get_running_loop()
        scrubbed_s, share = time.monotonic(), Random().uniform(0.5, 1)  # so nodes take turns
        while True:
            if time.monotonic() > scrubbed_s + share * SCRUB_EVERY_S and not journal.failing:
                await self._check_disk(partial(self._store.scrub, self._empty))
                scrubbed_s = time.monotonic()
            await wait_at_most(self._dirty.wait(), CHECK_EVERY_S)
            self._dirty.clear()
            if not journal.dirty:
                await self._check_disk(self._store.check)
                continue
            write = journal.begin_write()
            try:
                await loop.run_in_executor(self._disk, self._store.write, write)
            except Unavailable as error:
                journal.write_failed(write)
                if isinstance(error, Vanished):
                    journal.disk_lost()
                if self.disk_error is None:
                    logger.error("%s", error)
                self.disk_error = str(error)
                await asyncio.sleep(WRITE_RETRY_S)
            except BaseException:
                journal.write_failed(write)
                raise
            else:
                journal.write_done(write)
                self.disk_error = None
            self.step_soon()
