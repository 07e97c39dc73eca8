"""Sites of one node each, in one process and with no sockets."""

import asyncio
from collections import defaultdict
from collections.abc import Callable, Iterable, Sequence
from concurrent.futures import Executor
from typing import TypeVar, TypeVarTuple

import numpy as np

from farspan.arrays import Array
from farspan.dataflow.site import Address, Arrays, Site, Stored, Take, whole

Args = TypeVarTuple("Args")
T = TypeVar("T")


class Mail:
    """All sites' messages, and the bytes that would cross between them."""

    def __init__(self) -> None:
        self.payloads: dict[Address, bytes] = {}
        self.receivers: defaultdict[Address, set[str]] = defaultdict(set)
        self.delivered = defaultdict[tuple[Address, str], asyncio.Event](asyncio.Event)

    def bytes_by_kind(self) -> dict[str, int]:
        """Over all links."""
        sizes: defaultdict[str, int] = defaultdict(int)
        for address, receivers in self.receivers.items():
            sizes[address.kind] += len(receivers) * len(self.payloads[address])
        return dict(sizes)


class LocalSite(Site):
    """Without `threads`, array work runs on the event loop."""

    def __init__(
        self,
        name: str,
        sites: list[str],
        mail: Mail,
        threads: Executor | None,
        tasks: int = 4,
        work_bytes: int = 2**32,
    ) -> None:
        super().__init__(name, sites, "node", ["node"], "node", tasks, work_bytes)
        self._mail = mail
        self._threads = threads
        self._cache: dict[tuple[str, int], Arrays] = {}

    def place(self, units: Sequence[int]) -> list[str]:
        return [self.node] * len(units)

    async def compute(self, fn: Callable[[*Args], T], *args: *Args) -> T:
        if self._threads is None:
            return fn(*args)
        return await asyncio.get_running_loop().run_in_executor(self._threads, fn, *args)

    async def call(self, node: str, name: str, unit: int) -> Arrays:
        return await self.answer(name, unit)

    def peek(self, name: str, unit: int) -> Stored | None:
        return self._cache.get((name, unit))

    async def cached(self, name: str, unit: int, take: Take = whole) -> Arrays | None:
        stored = self.peek(name, unit)
        return None if stored is None else take(stored)

    async def keep(self, name: str, unit: int, arrays: Arrays, bulk: bool = False) -> Arrays:
        return self._cache.setdefault((name, unit), arrays)

    def drop(self, name: str, units: Iterable[int]) -> None:
        for unit in units:
            self._cache.pop((name, unit), None)

    async def has(self, address: Address) -> bool:
        return self._mail.delivered[address, self.name].is_set()

    async def store(self, address: Address, payload: bytes) -> None:
        self._mail.payloads[address] = payload
        self._mail.delivered[address, self.name].set()

    def offer(self, address: Address, to: Sequence[str]) -> None:
        for site in to:
            self._mail.receivers[address].add(site)
            self._mail.delivered[address, site].set()

    async def arrival(self, address: Address) -> None:
        await self._mail.delivered[address, self.name].wait()

    async def read(self, address: Address) -> Array:
        await self.arrival(address)
        return np.frombuffer(self._mail.payloads[address], np.uint8)
