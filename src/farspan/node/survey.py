"""Asks every node of the site how it is."""

import asyncio
import contextlib
import math
import time

from msgspec.structs import replace

from farspan.errors import FarspanError, NotFound
from farspan.jobs.checkup import Checkup
from farspan.jobs.examiner import CHECKUP, NODE_TIMEOUT_S, SPOT_CHECK, check_nodes
from farspan.node.api import Health
from farspan.node.process import Process
from farspan.node.status_api import NodeState, NodeStatus
from farspan.sitelog.api import Member
from farspan.sitelog.host import Host
from farspan.transport.api import Method

ASK_TIMEOUT_S = 1.5
SHARED_FOR_S = 10.0

HEALTH: Method[None, Health] = Method("status.health", None, Health)
SHARED: Method[None, list[NodeStatus]] = Method("status.survey", None, list[NodeStatus])


class Survey:
    """Prometheus scrapes every node, so they share the leader's survey, whose cost is linear."""

    def __init__(self, host: Host, process: Process) -> None:
        self._host = host
        self._taking = asyncio.Lock()
        self._nodes: list[NodeStatus] = []
        self._taken_s = -math.inf
        self._site_then: object = None
        host.rpc.serve(HEALTH, lambda _: process.health())
        host.rpc.serve(SHARED, self._share)

    async def take(self, every_link: bool) -> list[NodeStatus]:
        """Now, and from this node. Each node tries its disk, and all of its links or a few."""
        checking = check_nodes(self._host, CHECKUP if every_link else SPOT_CHECK)
        checkups: dict[str, Checkup]
        nodes, checkups = await asyncio.gather(self._ask_all(), checking)
        return [replace(node, checkup=checkups.get(node.node)) for node in nodes]

    async def shared(self) -> list[NodeStatus]:
        """The leader's recent survey. Without one, the nodes are spared the checkups."""
        if leader := self._host.log.leader:
            with contextlib.suppress(FarspanError):
                return await self._host.rpc.call(leader, SHARED, None, NODE_TIMEOUT_S + 1)
        return await self._ask_all()

    async def _share(self, _request: None) -> list[NodeStatus]:
        log = self._host.log
        async with self._taking:
            site = log.term, log.members(), log.live()
            if site != self._site_then or time.monotonic() > self._taken_s + SHARED_FOR_S:
                self._nodes = await self.take(every_link=False)
                self._site_then, self._taken_s = site, time.monotonic()
        age_us = round((time.monotonic() - self._taken_s) * 1e6)
        return [_later(node, age_us) for node in self._nodes]

    async def _ask_all(self) -> list[NodeStatus]:
        return await asyncio.gather(
            *(self._ask(*each) for each in self._host.log.members().items())
        )

    async def _ask(self, node: str, member: Member) -> NodeStatus:
        log, health, threads = self._host.log, None, None
        with contextlib.suppress(FarspanError):
            health = await self._host.rpc.call(node, HEALTH, None, ASK_TIMEOUT_S)
        with contextlib.suppress(NotFound):
            threads = log.node_info(node).threads
        state: NodeState = "not ready"
        if health and health.ready:
            state = "draining" if member.draining else "up"
        elif not health and not (log.leader and node in log.live()):
            state = "down"
        return NodeStatus(
            node=node,
            address=member.address,
            state=state,
            role="leader" if node == log.leader else "keeper" if member.keeper else "follower",
            threads=threads,
            health=health,
            zone=log.placement().zones.get(node),
            slow=log.slow().get(node),
        )


def _later(node: NodeStatus, age_us: int) -> NodeStatus:
    """With its clock carried forward, which would otherwise seem to be behind."""
    if node.health is None:
        return node
    return replace(node, health=replace(node.health, now_us=node.health.now_us + age_us))
