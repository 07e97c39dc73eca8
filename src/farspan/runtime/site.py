"""The algorithm's view of a site, on one of its real nodes."""

import asyncio
import time
from collections import defaultdict
from collections.abc import Awaitable, Callable, Iterable, Sequence
from contextlib import AbstractContextManager
from functools import partial
from typing import TypeVar, TypeVarTuple

import numpy as np
from numpy.typing import DTypeLike

from farspan.arrays import Array
from farspan.border.exchange import Exchange
from farspan.border.messages import ROUND_KINDS, MessageName
from farspan.dataflow.site import Address, Arrays, Site
from farspan.errors import Refused, Unavailable
from farspan.failpoints import failpoint
from farspan.kernels.device import Device
from farspan.runtime.calls import CALL, Assignment, Call, Clock, Reply
from farspan.runtime.damage import Damage
from farspan.runtime.memory import Memory
from farspan.runtime.placement import place
from farspan.runtime.scratch import Key, Scratch
from farspan.runtime.trace import Trace, current
from farspan.runtime.turns import Turns
from farspan.sitelog.host import Host

Args = TypeVarTuple("Args")
T = TypeVar("T")

_MESSAGES = "disk: messages"


class NodeSite(Site):
    """Lives for one attempt. Only the leader, which is also the gateway, has the `exchange`."""

    def __init__(
        self,
        host: Host,
        scratch: Scratch,
        damage: Damage,
        assignment: Assignment,
        memory: Memory,
        exchange: Exchange | None,
        device: Device,
        turns: Turns,
    ) -> None:
        config, nodes = host.config, sorted(assignment.pace)
        place = config.site, assignment.order.sites, config.node, nodes, assignment.leader
        super().__init__(*place, memory.tasks, memory.work_bytes, device)
        self.members = sorted(assignment.threads)
        zone_of = host.log.placement().zone_of
        self.apart = [n for n in nodes if zone_of(n) != zone_of(config.node)] or self.apart
        self.assignment = assignment
        self.clock = Clock()
        self.trace = Trace()
        self.remade: set[Address] | None = None
        """If the job has met damage: the site's messages made since. Only those count as stored."""
        self._host = host
        self._turns = turns
        self._scratch = scratch
        self._damage = damage
        self._checked: set[Key] = set()  # in this phase
        self._job = assignment.order.job
        self._kept_bytes = memory.kept_bytes
        self._gateway = exchange
        self._stored = defaultdict[Address, asyncio.Event](asyncio.Event)
        self._wanted: set[Address] = set()
        self._asked_at: defaultdict[str, dict[object, float]] = defaultdict(dict)

    def resize(self, memory: Memory) -> None:
        """Work that has begun keeps its size."""
        self.tasks, self.work_bytes, self._kept_bytes = memory

    def place(self, units: Sequence[int]) -> list[str]:
        return place(units, self.assignment.threads, self.assignment.pace)

    async def compute(self, fn: Callable[[*Args], T], *args: *Args) -> T:
        self.clock.computing += 1
        try:
            result, _, wall_s = await self.trace.compute(self._host.timed, partial(fn, *args))
        finally:
            self.clock.computing -= 1
        self.clock.compute_s += wall_s / self._host.config.threads
        return result

    async def call(self, node: str, name: str, unit: int) -> Arrays:
        self._asked_at[node][token := object()] = time.monotonic()
        try:
            return (await self._call(node, wanted=(name, unit))).arrays
        finally:
            del self._asked_at[node][token]

    async def clock_of(self, node: str) -> Clock:
        """Where a node's time has gone so far."""
        return (await self._call(node)).clock

    def waiting_on(self) -> dict[str, float]:
        """The age in seconds of this node's oldest open call to each other node."""
        now = time.monotonic()
        return {node: now - min(calls.values()) for node, calls in self._asked_at.items() if calls}

    async def serve(self, call: Call) -> Reply:
        """Answer another node."""
        start, arrays = time.perf_counter(), []
        if call.path is None:
            return Reply([], 0.0, self.clock, None)
        current.set(self.trace)
        self.trace.receive(call.path)
        if call.wanted is not None:
            arrays = list(await self.answer(*call.wanted))
        elif (name := call.message) is not None:
            address = Address(name.kind, name.round, name.part, name.site)
            arrays = [await self.shared.run(address, lambda: self.read(address), keep=False)]
        return Reply(arrays, time.perf_counter() - start, self.clock, self.trace.now())

    async def _call(
        self, node: str, wanted: tuple[str, int] | None = None, message: MessageName | None = None
    ) -> Reply:
        start, path = time.perf_counter(), self.trace.now() if wanted or message else None
        call = Call(self._job, self.assignment.attempt, wanted, message, path)
        reply = await self._host.rpc.call(node, CALL, call, None)
        if reply.path is not None:
            self.trace.receive(reply.path)
        self.clock.network_s += (time.perf_counter() - start - reply.busy_s) / self.tasks
        return reply

    def key(self, name: str, unit: int) -> Key:
        return Key(self._job, name, unit, self.assignment.era)

    def begin_phase(self) -> None:
        """Each value on disk is checked before its first use in a phase, which also reads it in."""
        self._checked.clear()

    def cached(self, name: str, unit: int) -> Arrays | None:
        return self._scratch.peek(self.key(name, unit))

    async def kept(
        self,
        name: str,
        unit: int,
        make: Callable[[], Awaitable[Arrays]],
        slots: asyncio.Semaphore | None = None,
    ) -> Arrays:
        key = self.key(name, unit)
        if key not in self._checked and self._scratch.has_files(key):
            await self.shared.run(key, partial(self._check, key), keep=False)
        return await super().kept(name, unit, make, slots)

    async def _check(self, key: Key) -> None:
        await self.compute(self._scratch.get, key)
        await self._damage.check(key.era)
        self._checked.add(key)

    async def keep(self, name: str, unit: int, arrays: Arrays) -> Arrays:
        key, start = self.key(name, unit), time.perf_counter()
        if (kept := self._scratch.hold(key, arrays, self._kept_bytes)) is not None:
            return kept
        kept = await self._on_disk(self._scratch.spill, key, arrays)
        self.clock.disk_s += (time.perf_counter() - start) / self._host.config.threads
        return kept

    def drop(self, name: str, units: Iterable[int]) -> None:
        self._scratch.drop(*(self.key(name, unit) for unit in units))

    async def allocate(self, shape: tuple[int, int], dtype: DTypeLike) -> Array:
        self._scratch.ask_for(shape[0] * shape[1] * np.dtype(dtype).itemsize, self._kept_bytes)
        return await self._on_disk(self._scratch.allocate, shape, np.dtype(dtype), self._kept_bytes)

    def changing(self, arrays: Arrays) -> AbstractContextManager[None]:
        return self._scratch.changing(arrays)

    async def has(self, address: Address) -> bool:
        if self.remade is not None and address not in self.remade:
            return False
        return await self._exchange.has(MessageName(*address))

    async def store(self, address: Address, payload: bytes) -> None:
        failpoint("engine.before_message")
        try:
            await self.trace.wait(_MESSAGES, self._exchange.put(MessageName(*address), payload))
        except Refused as error:
            if self.remade is None:
                raise
            raise Refused(
                f"{self._damage.error()}, and {address} was made from it. Submit the job again; "
                "the log of that site's node names the disk"
            ) from error
        if self.remade is not None:
            self.remade.add(address)
        failpoint("engine.after_message")

    def offer(self, address: Address, to: Sequence[str]) -> None:
        self._exchange.offer(MessageName(*address), to)
        self._stored[address].set()
        for site in to:
            self.trace.sending(site)

    async def turn(self) -> None:
        await self.trace.wait("other jobs", self._turns.wait(self._job))

    async def expect(self, address: Address) -> None:
        self._wanted.add(address)
        self.trace.sending(address.author)
        await self._exchange.expect(MessageName(*address))

    async def arrival(self, address: Address) -> None:
        if address.author != self.name:
            if address not in self._wanted:
                self._wanted.add(address)
                self.trace.sending(address.author)
            if address.kind in ROUND_KINDS:
                self._wanted.add(later := address._replace(round=address.round + 1))
                await self._exchange.expect(MessageName(*later))
            if delivery := await self._exchange.fetch(MessageName(*address)):
                self.trace.delivered(address.author, delivery)
        elif not await self.has(address):
            await self._stored[address].wait()

    async def read(self, address: Address) -> Array:
        if not self.leads:
            return (await self._call(self.leader, message=MessageName(*address))).arrays[0]
        await self.arrival(address)
        payload = await self.trace.wait(_MESSAGES, self._exchange.read(MessageName(*address)))
        return np.frombuffer(payload, np.uint8)

    async def _on_disk(self, fn: Callable[[*Args], T], *args: *Args) -> T:
        result = await self.trace.wait("disk: scratch", self._host.io(fn, *args))
        if not self._scratch.is_cleared:
            await self._damage.declare_files()
        return result

    @property
    def _exchange(self) -> Exchange:
        if self._gateway is None:
            raise Unavailable(f"node {self.node} is not this job's gateway")
        return self._gateway
