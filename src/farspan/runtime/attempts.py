"""Runs a job at a site as a series of attempts, each on the nodes that are up when it starts."""

import asyncio
import contextlib
import logging
import secrets
import time
from collections.abc import Awaitable, Callable

import msgspec

from farspan.border.exchange import Exchange
from farspan.border.messages import MessageName
from farspan.concurrency import first_of, together
from farspan.errors import Refused, Unavailable
from farspan.exposure.pacing import limits_of
from farspan.rows.service import RowService
from farspan.runtime.calls import BEHIND, OPEN, OUTGROWN, Assignment, Clock
from farspan.runtime.order import Order, Progress
from farspan.runtime.placement import paces, spare_gateway
from farspan.runtime.scratch import REST_S
from farspan.runtime.shares import Shares
from farspan.runtime.site import NodeSite
from farspan.runtime.stragglers import Lags, Relief, Stragglers, is_large
from farspan.runtime.timeline import Timeline
from farspan.runtime.turns import Turns
from farspan.sitelog.api import Slowness
from farspan.sitelog.host import Host
from farspan.specs import Solution
from farspan.versions.api import StagedBlock

Program = Callable[[], Awaitable[tuple[Solution, list[bytes]]]]
Join = Callable[[Assignment, Exchange, Timeline], tuple[NodeSite, Program]]
Result = tuple[Solution, list[StagedBlock]]

_TICK_S = 0.5
_FIRST_PAUSE_S, _LONGEST_PAUSE_S = 0.05, 2.0
_OPEN_TIMEOUT_S, _ASK_TIMEOUT_S = 30.0, 2.0
_TRIES_FOR_EACH_END = 3  # of a cut. The end that stays may lack rows that only the other has.

logger = logging.getLogger(__name__)


class _Deal(msgspec.Struct, frozen=True):
    """Who gets less of a large job. A new leader keeps to it, as moving work costs a replay."""

    shares: dict[str, float]
    slow: dict[str, Slowness]


class Attempts:
    """Lives on the site's leader, for as long as that leads."""

    def __init__(
        self,
        host: Host,
        rows: RowService,
        order: Order,
        exchange: Exchange,
        join: Join,
        stragglers: Stragglers,
        shares: Shares,
        turns: Turns,
        likely_shards: Callable[[], Awaitable[int]],
        likely_rounds: int,
    ) -> None:
        self._host = host
        self._rows = rows
        self._order = order
        self._exchange = exchange
        self._join = join
        self._stragglers = stragglers
        self._shares = shares
        self._turns = turns
        self._guess_shards = likely_shards
        self._likely_rounds = likely_rounds
        self._has_outgrown = False  # every disk of the site
        self._log_index = host.log.applied_index
        self._likely_shards = 0
        self._lags = Lags()
        self._relief = Relief()
        self._deals: list[_Deal] = []  # as noted, by any leader
        self._dealt: dict[str, float] | None = None  # the shares, once a large job has them
        self._deals_again = False  # after the snapshot, if no paces were known before

    async def run(self, on_progress: Callable[[Progress], None]) -> Result:
        """Try until the job is done or refused."""
        order, pause_s = self._order, _FIRST_PAUSE_S
        timeline = Timeline(
            self._host.config.site, self._exchange, self._likely_rounds, on_progress
        )
        while True:
            try:
                return await self._attempt(timeline)
            except Unavailable as error:
                logger.warning("job %s resumes: %s", order.job, str(error))  # not its frames
                timeline.interrupt(str(error))
                self._turns.give_up(order.job)
            finally:
                timeline.tick()
            await asyncio.sleep(pause_s)
            pause_s = min(2 * pause_s, _LONGEST_PAUSE_S)
            await self._check_disks()

    async def _check_disks(self) -> None:
        """A job that has filled every disk gets one more try, with all nodes at once.

        The work of a node that is full moves to the others, so they may only have filled in turn.
        """
        host, site = self._host, self._host.config.site

        async def times_filled(node: str) -> int:
            with contextlib.suppress(Unavailable):
                return await host.rpc.call(node, OUTGROWN, self._order.job, _ASK_TIMEOUT_S)
            return 0

        if not await times_filled(host.config.node):
            return
        times = min(await together(map(times_filled, host.log.members())))
        if times and not self._has_outgrown:
            self._has_outgrown = True
            await asyncio.sleep(REST_S)
        elif times > 1:
            raise Refused(
                f"the job does not fit site {site}: its scratch files have twice filled the disks "
                "of all nodes; add nodes, give each more disk space or memory, or lower k"
            )

    async def _attempt(self, timeline: Timeline) -> Result:
        config = self._host.config
        # A note can be lost with the messages, but a job that 0.9.0 began has nothing else.
        noted = await self._pinned("policy", msgspec.json.encode(config.policy))
        policy = await self._exchange.meter.pin_policy(noted)
        first_leader = (await self._pinned("leader", config.node.encode())).decode()
        await timeline.recall()
        await self._recall_deals()
        self._likely_shards = self._likely_shards or await self._guess_shards()
        site, program = await self._assemble(policy, first_leader, timeline)
        timeline.follow(site.waiting_on, site.trace)

        async def run() -> tuple[Solution, list[bytes]]:
            result = await program()
            timeline.tick(await together(map(site.clock_of, site.nodes)))
            return result

        solution, receipts = await first_of(run(), self._watch(site, timeline))
        timeline.end_phase()
        blocks = [msgspec.msgpack.decode(receipt, type=StagedBlock) for receipt in receipts]
        return solution, sorted(blocks, key=lambda block: block.index)

    async def _pinned(self, kind: str, own: bytes) -> bytes:
        """What the leader that began the job noted, before anything depended on it."""
        note = MessageName(kind, 0, 0, self._host.config.site)
        if not await self._exchange.has(note):
            await self._exchange.put(note, own)
        return await self._exchange.read(note)

    def _next_deal(self) -> MessageName:
        return MessageName("leader", 1, len(self._deals), self._host.config.site)

    async def _recall_deals(self) -> None:
        while await self._exchange.has(name := self._next_deal()):
            deal = msgspec.msgpack.decode(await self._exchange.read(name), type=_Deal)
            self._deals.append(deal)
            self._dealt, self._relief.slow = deal.shares, dict(deal.slow)

    async def _note_deal(self) -> None:
        if self._dealt is not None:
            deal = _Deal(self._dealt, dict(self._relief.slow))
            if [deal] != self._deals[-1:]:
                await self._exchange.put(self._next_deal(), msgspec.msgpack.encode(deal))
                self._deals.append(deal)

    async def _with_shares(self, even: Assignment) -> Assignment:
        if self._dealt is None and is_large(even):
            self._deals_again = not self._shares.measured
            self._dealt = await self._shares.deal(even)
        pace = {node: min(own, (self._dealt or {}).get(node, 1)) for node, own in even.pace.items()}
        return msgspec.structs.replace(even, pace=pace)

    async def _assemble(
        self, policy: bytes, first_leader: str, timeline: Timeline
    ) -> tuple[NodeSite, Program]:
        """Open an attempt on every node that will take it."""
        log, members, leader = self._host.log, self._host.log.members(), self._host.config.node
        config = self._host.config
        threads = {n: log.node_info(n).threads for n in sorted(members) if log.has_joined(n)}
        threads = spare_gateway(threads, first_leader)
        up = [node for node in log.live() if not members[node].draining] or log.live()
        down = members.keys() - log.live()
        self._relief.plan(log.slow(), up, _rounds_left(timeline.progress))
        slow, turn = self._relief.slow, timeline.progress.resumed // _TRIES_FOR_EACH_END
        parted = await self._stragglers.parted(list(paces(up, threads, slow, leader)), turn)
        up = [node for node in up if node not in parted]
        while pace := paces(up, threads, slow, leader):
            assignment = Assignment(
                order=self._order,
                policy=policy,
                limits=limits_of(config.exposure_limit, config.epsilon),
                log_index=self._log_index,
                attempt=secrets.randbits(62),
                leader=leader,
                size_bound=self._rows.size_bound(self._order.cut),
                likely_shards=self._likely_shards,
                threads=threads,
                pace=pace,
            )
            assignment = await self._with_shares(assignment)
            joined = self._join(assignment, self._exchange, timeline)
            taken = await together(self._offer(node, assignment) for node in pace)
            if all(taken):
                timeline.progress.left_out = sorted(threads.keys() - pace.keys())
                self._relief.began(assignment, down)
                await self._note_deal()
                return joined
            refusing = {node for node, took in zip(pace, taken, strict=True) if not took}
            up = [node for node in up if node not in refusing]
        raise Unavailable(f"no node of site {self._host.config.site} can take work")

    async def _offer(self, node: str, assignment: Assignment) -> bool:
        with contextlib.suppress(Unavailable):
            return await self._host.call_while_up(node, OPEN, assignment, _OPEN_TIMEOUT_S)
        return False

    async def _watch(self, site: NodeSite, timeline: Timeline) -> None:
        """Report progress, and end the attempt as soon as its work should be elsewhere."""
        watching = self._follow(site, timeline), self._fail_at_new_pace(site, timeline.progress)
        failures = map(self._host.fail_when_down, site.nodes)
        noting = timeline.keep_noted(lambda: together(map(site.clock_of, site.nodes)))
        await together([*watching, noting, *failures])

    async def _follow(self, site: NodeSite, timeline: Timeline) -> None:
        self._lags.restart()
        job, total_s, progress = self._order.job, 0.0, timeline.progress
        phase, began_s = (progress.phase, progress.round), dict[str, float]()
        while True:
            await asyncio.sleep(_TICK_S)
            clocks = await together(map(site.clock_of, site.nodes))
            before_s, total_s = total_s, sum(clock.compute_s for clock in clocks)
            if total_s > before_s or any(clock.computing for clock in clocks):
                self._turns.note_work(job)
            timeline.progress.behind = self._turns.ahead_of(job)
            progress.alone_s = _alone_s(progress.alone_s, site.nodes, clocks)
            timeline.tick(clocks)
            by_node = zip(site.nodes, clocks, strict=True)
            computed_s = {n: own.compute_s for n, own in by_node if n not in self._relief.slow}
            if suspect := self._lags.suspect(computed_s):
                await self._host.rpc.call(suspect, BEHIND, None, None)
            if phase != (phase := (progress.phase, progress.round)):
                spent_s = {node: s - began_s.get(node, 0) for node, s in computed_s.items()}
                began_s = computed_s
                await self._end_phase(site.assignment, spent_s)

    async def _end_phase(self, attempt: Assignment, computed_s: dict[str, float]) -> None:
        """Work moves cheaply after the first phase, as there is no product to replay."""
        if self._dealt is None:
            return
        self._shares.note_phase(computed_s, attempt.pace)
        if self._deals_again and sum(computed_s.values()) > len(computed_s) * _TICK_S:
            self._deals_again, before = False, self._dealt
            self._dealt = await self._shares.deal(attempt) | before
            if slower := self._dealt.keys() - before.keys():
                names = ", ".join(sorted(slower))
                raise Unavailable(f"the snapshot took longer at {names}, so some work moves")

    async def _fail_at_new_pace(self, site: NodeSite, progress: Progress) -> None:
        log = self._host.log
        while True:
            facts = log.slow(), log.live(), _rounds_left(progress), site.assignment
            if cause := self._relief.due(*facts, time.monotonic()):
                raise Unavailable(cause)
            await log.changed(_TICK_S)


def _alone_s(before: dict[str, float], nodes: list[str], clocks: list[Clock]) -> dict[str, float]:
    """A call to a node may be open for long only because that waits for others."""
    busy = [node for node, clock in zip(nodes, clocks, strict=True) if clock.computing]
    return {node: before.get(node, 0) + _TICK_S for node in busy if 2 * len(busy) < len(nodes)}


def _rounds_left(progress: Progress) -> int:
    return progress.rounds_estimate - progress.round
