"""The nodes that work on one attempt at a job, as its driver sees them."""

import asyncio
import time
from collections import defaultdict
from collections.abc import Iterable

import numpy as np

from farspan.concurrency import together
from farspan.engine.scratch import Arrays
from farspan.engine.tasks import RUN, Assignment, Call, Clock, Op, Task
from farspan.sitelog.host import Host
from farspan.solver.arrays import Array
from farspan.solver.exact import from_limbs


class Crew:
    """Sends tasks, a bounded number to a node at a time, and knows who is being waited for."""

    def __init__(self, host: Host, assignment: Assignment) -> None:
        self._host = host
        self._assignment = assignment
        self._slots: dict[tuple[str, Op], asyncio.Semaphore] = {}
        self._started: defaultdict[str, dict[object, float]] = defaultdict(dict)
        self.nodes = {*assignment.shard_nodes, *assignment.strip_nodes}
        self.since_s = time.monotonic()
        self.clocks: dict[str, Clock] = {}

    async def on_shards(self, task: Task) -> list[Arrays]:
        """Run a task on every node that has shards."""
        return await self._on(self._assignment.shard_nodes, task)

    async def on_strips(self, task: Task) -> list[Arrays]:
        """Run a task on every node that has strips."""
        return await self._on(self._assignment.strip_nodes, task)

    async def on_strip(self, task: Task) -> Arrays:
        """Run a task at the holder of strip `task.part`.

        Each kind of task has its own queue, so an owner's sums never wait behind all residuals.
        """
        node = self._assignment.strip_nodes[task.part]
        if (node, task.op) not in self._slots:
            self._slots[node, task.op] = asyncio.Semaphore(
                self._host.log.node_info(node).threads + 3
            )
        async with self._slots[node, task.op]:
            return await self._call(node, task)

    async def message(self, task: Task) -> bytes:
        """Have a strip's holder make a message."""
        return (await self.on_strip(task))[0].tobytes()

    async def read_clocks(self) -> None:
        """Bring the clocks of nodes that are in a long task up to date."""
        await self._on(self.nodes, Task(Op.CLOCK))

    def waiting_on(self) -> dict[str, float]:
        """The age in seconds of each node's oldest open task."""
        now = time.monotonic()
        return {node: now - min(tasks.values()) for node, tasks in self._started.items() if tasks}

    async def _on(self, nodes: Iterable[str], task: Task) -> list[Arrays]:
        return await together(self._call(node, task) for node in sorted(set(nodes)))

    async def _call(self, node: str, task: Task) -> Arrays:
        call = Call(self._assignment.order.job, self._assignment.attempt, task)
        self._started[node][id(call)] = time.monotonic()
        try:
            reply = await self._host.rpc.call(node, RUN, call, None)
        finally:
            del self._started[node][id(call)]
        self.clocks[node] = Clock(reply.clock.compute_s, reply.clock.disk_s, reply.clock.network_s)
        return reply.arrays


def summed(replies: Iterable[Arrays], field: int = 0) -> Array:
    """The value of one field of limbs, over all nodes' replies."""
    return from_limbs(np.sum([reply[field] for reply in replies], axis=0))
