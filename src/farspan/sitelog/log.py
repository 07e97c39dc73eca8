"""The site log as services see it: tables, a read barrier, the leader and the live nodes."""

import asyncio
import contextlib
from collections import Counter
from collections.abc import Callable, Iterable, Iterator, Set
from functools import partial
from pathlib import Path
from typing import Any

from msgspec.structs import replace

from farspan.concurrency import wait_at_most
from farspan.config import NodeConfig
from farspan.errors import NotFound, Unavailable
from farspan.placement import Placement
from farspan.sitelog import restoring, upgrading
from farspan.sitelog.api import Member, NodeInfo, Slowness
from farspan.sitelog.core import FORCE_EXPIRY_S
from farspan.sitelog.diagnosis import diagnose
from farspan.sitelog.disk_watch import watch_disks
from farspan.sitelog.machine import ATTEMPTS, RELEASE
from farspan.sitelog.messages import AddNode, Change, DrainNode, RemoveNode, SetCopies, SetZone
from farspan.sitelog.quorum import QuorumReads
from farspan.sitelog.replica import Replica
from farspan.sitelog.requests import Requests, on_duty
from farspan.sitelog.table import PROPOSE_TIMEOUT_S, Command, Entry, Outcome, State, Table
from farspan.supervisor import Loop, Supervisor
from farspan.transport import attempts
from farspan.transport.rpc import Rpc

HAND_OVER_TIMEOUT_S = 2.0
MEMORY_A_STORED_BYTE = 6
FAR_BEHIND = 1024  # entries
SETTING_RETRY_S = 1.0
ATTEMPT_TIMEOUT_S = 4.0  # outlasts an election


def _register(nodes: dict[str, NodeInfo], command: tuple[str, NodeInfo], entry: Entry) -> None:
    node, info = command
    nodes[node] = info


def _release(info: NodeInfo) -> int:
    """A fingerprint begins with a number that rises from release to release."""
    number = info.arithmetic.partition("-")[0]
    return int(number) if number.isdecimal() else 0


def _if_few(ailing: list[str], nodes: list[str]) -> list[str]:
    """If half or more of a site's nodes ail, the load is the likelier cause."""
    return ailing if len(ailing) == 1 or 2 * len(ailing) < len(nodes) else []


class SiteLog:
    """One node's copy of the site's replicated state."""

    def __init__(
        self,
        config: NodeConfig,
        rpc: Rpc,
        info: NodeInfo,
        now_us: Callable[[], int],
        supervisor: Supervisor,
    ) -> None:
        self._node = config.node
        self._address = config.address
        self._hung_folder: Path | None = None
        self._zone = config.zones.get(config.node)
        self._data_dir = config.data_dir
        self.info = info
        self._supervisor = supervisor
        self._replica = Replica(config, rpc, info.incarnation, now_us, supervisor, _release(info))
        self._requests = Requests(self._replica, rpc, now_us)
        self._quorum = QuorumReads(self._replica, rpc)
        own = partial(self.table, restorable=False)
        self._nodes: Table[dict[str, NodeInfo], tuple[str, NodeInfo]] = own(
            "nodes", dict[str, NodeInfo], tuple[str, NodeInfo], {}, _register
        )
        self._attempts = own(ATTEMPTS, dict[str, int], attempts.Attempt, {}, attempts.admit)
        self.restoring: Table[restoring.Restoring, restoring.Step] = own(
            restoring.RESTORING,
            restoring.Restoring,
            restoring.Step,
            restoring.Restoring(),
            partial(restoring.apply, self._replica.machine.tables),
        )
        releases = own(
            RELEASE,
            upgrading.Release,
            upgrading.Begin | upgrading.Vote,
            upgrading.Release(),
            partial(upgrading.apply, self._replica.machine),
        )
        self._upgrading = upgrading.Upgrading(
            self._replica, rpc, releases, self._joined, self._may_begin_release
        )
        self.confirmed: list[Callable[[], object]] = []
        """Each changes with what a service has confirmed, and a restore must not lose unnoticed."""
        self._live: tuple[object, list[str]] = None, []  # with what it was worked out from
        self._duties: list[tuple[str, Loop]] = []
        self._tasks: list[asyncio.Task[None]] = []

    def table(
        self,
        name: str,
        state_type: type[State],
        command_type: Any,
        initial: State,
        apply: Callable[[State, Command, Entry], Any],
        restorable: bool = True,
    ) -> Table[State, Command]:
        """Register a table, before the log starts.

        `apply` must be deterministic. It changes the state in place and returns something that
        msgspec can encode, or raises a FarspanError before it has changed anything.
        """
        table = Table(name, state_type, command_type, initial, apply, self._propose, restorable)
        self._replica.machine.add(table)
        return table

    def dump(self) -> dict[str, bytes]:
        """The tables that a backup has, as a checkpoint would store them."""
        return self._replica.machine.dump(restorable=True)

    def parse(self, table: str, dumped: bytes | None) -> Any:
        """A separate state of a table. Raises `Unreadable` for a later release's."""
        return self._replica.machine.table(table).parse(dumped)

    @property
    def frozen(self) -> bool:
        """Whether a restore has begun and not ended, so that the tables take no command."""
        return bool(self.restoring.state.attempt)

    def unapplied(self, table: Table[State, Command]) -> list[Command]:
        """The commands on this node's disk that it has yet to apply. Some may never commit."""
        payloads = self._replica.machine.unapplied(self._replica.core.journal, table.name)
        return [table.command(payload) for payload in payloads]

    async def _propose(self, table: str, command: bytes, timeout_s: float) -> Outcome:
        """The other nodes might not understand what a node of another release would log."""
        is_early = self.differs or self.is_ahead or not self._upgrading.has_begun
        if is_early and table not in (self._nodes.name, RELEASE):
            raise Unavailable(self.trouble() or f"node {self._node} is catching up")
        return await self._requests.propose(table, command, timeout_s)

    async def log_attempt(self) -> None:
        """Raise if a later attempt at the client's request has come, and bar the earlier ones."""
        if attempt := attempts.current():
            await self._attempts.propose(attempt, timeout_s=ATTEMPT_TIMEOUT_S)

    def while_leader(self, name: str, duty: Loop) -> None:
        """Run `duty` whenever this node leads, with all earlier entries applied.

        It is cancelled when the leadership ends or a restore begins, and the supervisor restarts
        it if it raises.
        """
        self._duties.append((name, duty))
        if self._tasks:
            self._tasks.append(asyncio.create_task(self._perform(name, duty)))

    async def start(self) -> None:
        await self._replica.start()
        work = [self._supervisor.run("sitelog.join", self._join, essential=True)]
        work += [self._supervisor.run("sitelog.watch_disk", self._watch_disk)]
        work += [self._supervisor.run("sitelog.upgrade", self._upgrading.run, essential=True)]
        work += [self._perform(name, duty) for name, duty in self._duties]
        self._tasks = [asyncio.create_task(each) for each in work]

    async def stop(self) -> None:
        for task in self._tasks:
            task.cancel()
        await asyncio.gather(*self._tasks, return_exceptions=True)
        await self._replica.stop()

    @property
    def caught_up(self) -> bool:
        """False from the start until this node has applied all that was committed before it.

        At the start of a release, it must also have found that its tables are the site's.
        """
        replica = self._replica
        if not replica.caught_up or replica.unreadable or replica.machine.unverified is not None:
            return False
        return self._upgrading.has_begun or self.differs or self.is_ahead

    def _joined(self) -> list[str]:
        return [node for node in self.members() if self.has_joined(node)]

    def _may_begin_release(self) -> bool:
        """A keeper does so, once the site can go on without the nodes of earlier releases."""
        roster, own = self._replica.core.journal.roster, _release(self.info)
        if not self._replica.caught_up or self._node not in roster.keepers or self.differs:
            return False
        infos = filter(None, map(self._nodes.state.get, roster.keepers))
        return sum(_release(info) >= own for info in infos) >= roster.quorum

    @property
    def leader(self) -> str | None:
        """The node that leads, as far as this one knows. It is also the site's gateway."""
        return self._replica.core.leader

    @property
    def is_leader(self) -> bool:
        return self.leader == self._node

    @property
    def term(self) -> int:
        """A number that grows with each change of leader."""
        return self._replica.core.term

    @property
    def applied_index(self) -> int:
        return self._replica.machine.applied + self.restoring.state.skipped

    @property
    def applied_time_us(self) -> int:
        """The time of the last entry that this node applied."""
        return self._replica.machine.applied_time_us

    @property
    def stored_time_us(self) -> int:
        """The time of the last entry that this node found on its disk when it started."""
        return self._replica.stored_time_us

    @property
    def eras(self) -> tuple[int, ...]:
        """A random number for each of the site's last restarts."""
        return self._replica.core.journal.roster.eras

    def saved(self) -> Entry | None:
        """The last applied entry that is on this node's disk, unless it is saving a checkpoint."""
        journal = self._replica.core.journal
        index = min(journal.saved, journal.commit, self._replica.machine.applied)
        if index < journal.base:
            return None
        return Entry(index + self.restoring.state.skipped, journal[index].time_us)

    async def sync(self, timeout_s: float = PROPOSE_TIMEOUT_S) -> None:
        """Wait until this node has applied everything that was committed before the call."""
        await self._requests.sync(timeout_s)

    async def sync_table(self, name: str, timeout_s: float = PROPOSE_TIMEOUT_S) -> None:
        """`sync` for one table. It needs most keepers, and a leader only while that changes."""
        if not (self.caught_up and await self._quorum.is_current(name)):
            await self.sync(timeout_s)

    async def changed(self, timeout_s: float | None = None) -> None:
        """Wait for the next applied entry or change of leader or liveness, or for the timeout."""
        await self._replica.changed.wait(timeout_s)

    async def until(self, condition: Callable[[], object]) -> None:
        """Wait until `condition`, which reads only the log's state, holds."""
        await self._replica.changed.until(condition)

    async def until_down(self, node: str) -> None:
        """Wait until `node` is not live, or has restarted."""
        before = self._nodes.state[node].incarnation if self.has_joined(node) else None
        await self.until(
            lambda: node not in self.live() or self._nodes.state[node].incarnation != before
        )

    def members(self) -> dict[str, Member]:
        roster = self._replica.core.journal.roster
        return {
            node: Member(address, node in roster.keepers, node in roster.draining)
            for node, address in sorted(roster.addresses.items())
        }

    def placement(self) -> Placement:
        """The members' zones, and how many copies the site keeps."""
        return self._replica.core.journal.roster.placement

    def live(self) -> list[str]:
        """The members that the leader heard from lately and that can take work, sorted."""
        machine, core = self._replica.machine, self._replica.core
        seen = machine.applied, machine.installs, core.live, core.journal.roster
        if seen != self._live[0]:  # a job's leader asks once for each node, after every entry
            hung = self._few_hung(heard := self._heard())
            self._live = seen, [node for node in heard if node not in hung]
        return self._live[1].copy()

    @property
    def fails_to_write(self) -> bool:
        """Whether this node's last write to its copy of the log failed."""
        return self._replica.core.journal.failing

    @property
    def left_for_its_disk(self) -> bool:
        """Whether the site goes on without this node, because its disk hangs."""
        return self.info.disk_hangs and self._node in self._few_hung(self._heard())

    def _few_hung(self, heard: list[str]) -> list[str]:
        return _if_few([node for node in heard if self._nodes.state[node].disk_hangs], heard)

    def slow(self) -> dict[str, Slowness]:
        """The live nodes that are much slower than the rest. They are asked only if need be."""
        live = self.live()
        found = {node: slow for node in live if (slow := self._nodes.state[node].slow)}
        return {node: found[node] for node in _if_few(list(found), live)}

    def slow_last(self, nodes: Iterable[str]) -> list[str]:
        """The nodes in their order, but with the slow ones at the end."""
        slow = self.slow()
        return sorted(nodes, key=lambda node: node in slow)

    def _has_faster_keeper(self) -> bool:
        if not self.info.slow or self._node not in (slow := self.slow()):
            return False
        roster = self._replica.core.journal.roster
        return bool((roster.keepers.keys() - roster.draining - slow.keys()) & set(self.live()))

    def _heard(self) -> list[str]:
        arithmetic = self.arithmetic()
        return sorted(
            node
            for node, incarnation in self._replica.core.live.items()
            if (info := self._nodes.state.get(node))
            and (info.incarnation, info.arithmetic) == (incarnation, arithmetic)
        )

    def has_joined(self, node: str) -> bool:
        """Whether a member has ever started, so that there is a `node_info`."""
        return node in self._nodes.state

    def node_info(self, node: str) -> NodeInfo:
        if node not in self._nodes.state:
            raise NotFound(f"node {node} has never joined this site")
        return self._nodes.state[node]

    def declare_speed(self, speed: float) -> None:
        """Change this node's `NodeInfo`. The others see it once the log has taken it."""
        self.info = replace(self.info, speed=speed)
        self._replica.changed.fire()

    def declare_slow(self, slow: Slowness | None) -> None:
        """Like `declare_speed`. A slow node hands the lead over."""
        self.info = replace(self.info, slow=slow)
        self._replica.changed.fire()

    def arithmetic(self) -> str:
        """The fingerprint that most members have. The others get no work and do not lead."""
        members = self._replica.core.journal.roster.addresses
        counts = Counter(i.arithmetic for node, i in self._nodes.state.items() if node in members)
        return counts.most_common(1)[0][0] if counts else self.info.arithmetic

    @property
    def differs(self) -> bool:
        """Whether this node has another arithmetic than its site, as during an upgrade."""
        return self.info.arithmetic != self.arithmetic()

    @property
    def is_ahead(self) -> bool:
        """Whether the site needs a keeper whose earlier release might not read its entries."""
        roster, own = self._replica.core.journal.roster, _release(self.info)
        infos = (self._nodes.state.get(node, self.info) for node in roster.keepers)
        return sum(_release(info) >= own for info in infos) < roster.quorum

    def trouble(self) -> str | None:
        """Why this node cannot serve the log now, and what to do about it."""
        if self._replica.unreadable:
            return self._replica.unreadable
        if self.differs:
            return (
                f"node {self._node} has arithmetic {self.info.arithmetic} and the site has "
                f"{self.arithmetic()}, so it gets no work; install the same release on it"
            )
        if self.is_ahead:
            return "most keepers run an earlier release; run `farspan site restart`"
        if self.info.disk_hangs:
            folder = self._hung_folder or self._data_dir
            return f"node {self._node} has a disk that hangs, under {folder}; mend or replace it"
        return diagnose(self._replica.core, self._replica.disk_error) or self._upgrading.trouble()

    def memory_bytes(self) -> int:
        """About what the tables take, with their indexes, their checkpoint and the next one."""
        tables = self._replica.core.journal.checkpoint.tables
        return MEMORY_A_STORED_BYTE * sum(map(len, tables.values()))

    def backlog(self) -> str | None:
        """If this node is so far behind that its answers would wait, by how much."""
        core = self._replica.core
        commit = core.journal.commit if core.leadership else core.heard_commit
        behind = commit - self._replica.machine.applied
        return f"it is {behind:,} entries behind its site's log" if behind > FAR_BEHIND else None

    async def add_node(self, node: str, address: str) -> None:
        """Admit a node, or change a member's address."""
        await self._requests.change(AddNode(node, address), PROPOSE_TIMEOUT_S)

    async def drain_node(self, node: str, draining: bool = True) -> None:
        """Mark a member as leaving. It stops leading, and a spare takes its place as keeper."""
        await self._requests.change(DrainNode(node, draining), PROPOSE_TIMEOUT_S)

    async def remove_node(self, node: str) -> None:
        """Forget a member. At least three must remain."""
        await self._requests.change(RemoveNode(node), PROPOSE_TIMEOUT_S)

    async def recover(self, timeout_s: float = FORCE_EXPIRY_S) -> None:
        """Go on without the keepers that do not answer. What they alone held is lost."""
        self._replica.core.force()
        await self.sync(timeout_s)

    async def hand_over(self) -> None:
        """Before a planned stop: pass the leadership on, so that nobody waits for a timeout."""
        self._replica.core.leaving = True
        self._replica.step_soon()
        await wait_at_most(self.until(lambda: not self.is_leader), HAND_OVER_TIMEOUT_S)

    @property
    def would_lead(self) -> bool:
        """Whether this node would take the lead over, and keep it."""
        return self.caught_up and not self._replica.core.reluctant

    @contextlib.contextmanager
    def making_way_for(self, keepers: Set[str]) -> Iterator[None]:
        """Meanwhile, this node passes the lead to one of those."""
        self._replica.core.better_placed = keepers
        try:
            yield
        finally:
            self._replica.core.better_placed = frozenset()

    def note_clock(self, astray: bool) -> None:
        """A node whose clock keeps it from other sites leads only if no other can."""
        self._replica.core.astray = astray

    async def _watch_disk(self) -> None:
        def declare(hung: Path | None) -> None:
            self._hung_folder, self.info = hung, replace(self.info, disk_hangs=hung is not None)
            self._replica.changed.fire()

        await watch_disks(self._data_dir, declare)

    async def _join(self) -> None:
        """Catch up, then keep this process registered, also after a recovery drops the entry."""
        while not self._replica.unreadable:
            self._replica.core.unfit = self.differs or self.left_for_its_disk
            self._replica.core.slow = self._has_faster_keeper()
            if self._nodes.state.get(self._node) == self.info:
                if not self._replica.caught_up:
                    self._replica.caught_up = True
                    self._replica.changed.fire()
                if not self._unlogged_setting():
                    await self.changed()
                    continue
                with contextlib.suppress(Unavailable):
                    await self._log_setting()
                await self.changed(SETTING_RETRY_S)
                continue
            with contextlib.suppress(Unavailable):
                member = self.members().get(self._node)
                if member and member.address != self._address:
                    await self.add_node(self._node, self._address)
                if self._zone and not self._replica.caught_up:  # before it takes any copy
                    await self._log_setting()
                await self._nodes.propose((self._node, self.info))

    async def _log_setting(self) -> None:
        await self.sync()
        if change := self._unlogged_setting():
            await self._requests.change(change, PROPOSE_TIMEOUT_S)

    def _unlogged_setting(self) -> Change | None:
        """What the roster lacks of this node's configuration.

        Each node speaks for its own zone. `copies` changes once most members agree, so that a node
        with an old file cannot make the site drop its third copies.
        """
        roster, copies = self._replica.core.journal.roster, self.info.copies
        if self._node not in roster.addresses:
            return None
        change: Change | None = None
        if roster.zones.get(self._node) != self._zone:
            change = SetZone(self._node, self._zone)
        elif roster.copies != copies:
            infos = (info for node, info in self._nodes.state.items() if node in roster.addresses)
            if 2 * sum(info.copies == copies for info in infos) > len(roster.addresses):
                change = SetCopies(copies)
        return change if change and not (self.differs or self.is_ahead) else None

    def _term_in_office(self) -> int | None:
        core = self._replica.core
        able = self.caught_up and core.established and not (core.unfit or self.frozen)
        return core.term if able else None

    async def _perform(self, name: str, duty: Loop) -> None:
        while True:
            await self.until(self._term_in_office)
            term = self._term_in_office()
            with on_duty(self.term):
                task = asyncio.create_task(self._supervisor.run(name, duty))
                try:
                    while self._term_in_office() == term:
                        await self.changed()
                finally:
                    task.cancel()
                    await asyncio.gather(task, return_exceptions=True)
