"""Keeps a site's nodes alike through an upgrade (journal/bug-a-late-node-diverged.md).

A release logs its number before any other command. Every earlier release stops at that entry, so
none applies a later one by other rules. The nodes then compare the tables that they had there, and
one that differs from most of them copies another's before it serves.
"""

import asyncio
import hashlib
import logging
from collections import Counter
from collections.abc import Awaitable, Callable, Mapping
from contextlib import suppress
from typing import Any

import msgspec
from msgspec import Struct

from farspan.errors import Unavailable
from farspan.sitelog.machine import Machine
from farspan.sitelog.messages import FORMAT, Checkpoint
from farspan.sitelog.replica import Replica
from farspan.sitelog.table import Entry, Table, Unreadable
from farspan.transport.rpc import Method, Rpc

RETRY_S = 0.2
COPY_TIMEOUT_S = 60.0

Digests = dict[str, bytes]
"""By table."""

CHECKPOINT: Method[int, Checkpoint] = Method(f"sitelog.{FORMAT}.checkpoint", int, Checkpoint)
"""Given the release whose comparison the node must have passed."""

logger = logging.getLogger(__name__)


class Release(Struct):
    """The table's state."""

    number: int = 0
    votes: dict[str, Digests] = {}  # by node, until they are counted
    agreed: Digests | None = None


class Begin(Struct, tag=True):
    number: int


class Vote(Struct, tag=True):
    number: int
    node: str
    digests: Digests
    voters: int  # the members that have ever joined


def apply(machine: Machine, state: Release, command: Begin | Vote, _: Entry) -> None:
    if command.number > machine.release:
        raise Unreadable("the entries of a later release")
    if isinstance(command, Begin):
        if command.number > state.number:
            state.number, state.votes, state.agreed = command.number, {}, None
            machine.unverified = machine.dump(restorable=True)
    elif command.number == state.number and state.agreed is None:
        state.votes[command.node] = command.digests
        if (agreed := _elected(list(state.votes.values()), command.voters)) is not None:
            state.votes, state.agreed = {}, agreed


def _elected(votes: list[Digests], voters: int) -> Digests | None:
    """Those of most nodes. If all have voted and none are, those that the others are nearest to."""
    if 2 * votes.count(votes[-1]) > voters:
        return votes[-1]
    if len(votes) < voters:
        return None
    counts = Counter(each for digests in votes for each in digests.items())
    return max(votes, key=lambda digests: sum(map(counts.__getitem__, digests.items())))


def digests_of(dumps: Mapping[str, bytes]) -> Digests:
    texts = {name: repr(_sorted(msgspec.msgpack.decode(dump))) for name, dump in dumps.items()}
    return {name: hashlib.sha256(text.encode()).digest()[:16] for name, text in texts.items()}


def _sorted(value: Any) -> Any:
    """A mapping's order may follow that of a set, which differs between processes."""
    if isinstance(value, dict):
        return sorted((repr(key), _sorted(each)) for key, each in value.items())
    return list(map(_sorted, value)) if isinstance(value, list) else value


class Upgrading:
    """Runs on every node."""

    def __init__(
        self,
        replica: Replica,
        rpc: Rpc,
        table: Table[Release, Begin | Vote],
        voters: Callable[[], list[str]],
        may_begin: Callable[[], bool],
    ) -> None:
        self._replica, self._rpc, self._table = replica, rpc, table
        self._voters, self._may_begin = voters, may_begin
        rpc.serve(CHECKPOINT, self._give)

    @property
    def has_begun(self) -> bool:
        """Whether the log has this node's release."""
        return self._table.state.number >= self._replica.machine.release

    def trouble(self) -> str | None:
        state, node = self._table.state, self._replica.core.node
        if self._replica.machine.unverified is None:
            return None
        if state.agreed is not None:
            return f"node {node} is comparing its tables with the site's, or copying those"
        absent = ", ".join(other for other in self._voters() if other not in state.votes)
        tied = len({repr(each) for each in state.votes.values()}) > 1
        return f"the upgrade waits for node {absent} to start with this release" + tied * (
            ", since the other nodes' tables differ; if it is gone for good, add a node in its "
            "place, and empty the data folder of the one that was last to get the earlier release"
        )

    async def run(self) -> None:
        replica, machine = self._replica, self._replica.machine
        while True:
            await replica.changed.until(
                lambda: machine.unverified is not None or (not self.has_begun and self._may_begin())
            )
            try:
                if (dumps := machine.unverified) is None:
                    await self._table.propose(Begin(machine.release))
                else:
                    await self._verify(dumps)
            except Unavailable:
                await asyncio.sleep(RETRY_S)

    async def _verify(self, dumps: Digests) -> None:
        replica, machine, table = self._replica, self._replica.machine, self._table
        own, voted = await asyncio.to_thread(digests_of, dumps), 0

        def is_due() -> bool:
            is_over = machine.unverified is not dumps or table.state.agreed is not None
            return is_over or voted > len(self._voters())

        while machine.unverified is dumps and (agreed := table.state.agreed) is None:
            voted = len(self._voters())
            await table.propose(Vote(table.state.number, replica.core.node, own, voted))
            await replica.changed.until(is_due)
        if machine.unverified is not dumps:  # it has been sent a checkpoint
            return
        if own == agreed:
            machine.verified(replica.core.journal)
        else:
            others = sorted(name for name, _ in own.items() - (agreed or {}).items())
            logger.error("table %s differs from the site's, so it is copied", ", ".join(others))
            await self._copy(lambda: machine.unverified is dumps)
        replica.step_soon()
        replica.changed.fire()

    async def _copy(self, is_needed: Callable[[], bool]) -> None:
        """It keeps its log, since entries may have committed on its word."""
        core, number = self._replica.core, self._table.state.number
        for node in sorted(core.live.keys() - {core.node}, key=lambda node: node != core.leader):
            with suppress(Unavailable):
                theirs = await self._rpc.call(node, CHECKPOINT, number, COPY_TIMEOUT_S)
                await self._reach(theirs.index, is_needed)
                if is_needed():
                    core.journal.replace_state(theirs)
                    self._replica.caught_up = False
                return
        raise Unavailable("no node with the site's tables answers")

    def _reach(self, index: int, is_needed: Callable[[], bool]) -> Awaitable[object]:
        journal = self._replica.core.journal
        return self._replica.stepped.until(lambda: journal.commit >= index or not is_needed())

    async def _give(self, number: int) -> Checkpoint:
        machine, core = self._replica.machine, self._replica.core
        is_current = machine.installs == core.journal.installs and machine.unverified is None
        if not is_current or self._table.state.number < number:
            raise Unavailable(f"node {core.node} has yet to compare its own tables")
        return core.journal.checkpoint
