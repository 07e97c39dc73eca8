"""Runs a job at a site as a series of attempts, each on the nodes that are up when it starts."""

import asyncio
import contextlib
import logging
import secrets
from collections import defaultdict
from collections.abc import Awaitable, Callable

import msgspec

from farspan.border.exchange import Exchange
from farspan.border.messages import MessageName
from farspan.concurrency import first_of, together
from farspan.dataflow.site import Address
from farspan.errors import Unavailable
from farspan.failpoints import failpoint
from farspan.rows.service import RowService
from farspan.runtime.calls import OPEN, VERIFY, Assignment
from farspan.runtime.damage import Damage
from farspan.runtime.estimate import usual_rounds
from farspan.runtime.order import Order, Progress
from farspan.runtime.placement import spare_gateway
from farspan.runtime.site import NodeSite
from farspan.runtime.stragglers import Lags, Stragglers
from farspan.runtime.timeline import Timeline
from farspan.sitelog.host import Host
from farspan.specs import Solution
from farspan.versions.api import StagedBlock

Program = Callable[[], Awaitable[tuple[Solution, list[bytes]]]]
Join = Callable[[Assignment, Exchange, Timeline], tuple[NodeSite, Program]]
Result = tuple[Solution, list[StagedBlock]]

_TICK_S = 0.5
_FIRST_PAUSE_S, _LONGEST_PAUSE_S = 0.05, 2.0
_OPEN_TIMEOUT_S = 30.0
_VERIFY_TIMEOUT_S = 3600.0  # a node reads all its scratch files
_TRIES_FOR_EACH_END = 3  # of a cut. The end that stays may lack rows that only the other has.
_UNMOVED_PHASES = ("starting", "snapshot", "publish")  # moving work would repeat all of them
_FIRST_REST_S, _LONGEST_REST_S = 1.0, 15.0  # after a trial that finds nothing
_LONGEST_EVIDENCE_S = 15.0  # that a node is slow, in a job so large that a replay takes as long
_RESULT_ENTRIES_PER_S, _ROW_ENTRIES_PER_S = 5e7, 5e7  # of a replay; the latter at each node
_SPARING_NODES = 6  # a site with this many does better without a slow node than with its share

logger = logging.getLogger(__name__)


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
        damage: Damage,
        last_shards: int,
    ) -> None:
        self._host = host
        self._rows = rows
        self._order = order
        self._exchange = exchange
        self._join = join
        self._stragglers = stragglers
        self._damage = damage
        self._remade = defaultdict[int, set[Address]](set)  # by era
        self._last_shards = last_shards
        self._lags = Lags()
        self._slow: dict[str, float] = {}  # each such node's pace

    async def run(self, on_progress: Callable[[Progress], None]) -> Result:
        """Try until the job is done or refused."""
        order, pause_s = self._order, _FIRST_PAUSE_S
        rounds = usual_rounds(order.settings, order.warm, self._host.config.policy != "open")
        timeline = Timeline(self._exchange, rounds, on_progress)
        while True:
            try:
                return await self._attempt(timeline)
            except Unavailable as error:
                logger.warning("job %s resumes: %s", order.job, error)
                timeline.interrupt(str(error))
            finally:
                timeline.tick()
            await asyncio.sleep(pause_s)
            pause_s = min(2 * pause_s, _LONGEST_PAUSE_S)

    async def _attempt(self, timeline: Timeline) -> Result:
        config = self._host.config
        policy = await self._pinned("policy", msgspec.json.encode(config.policy))
        first_leader = (await self._pinned("leader", config.node.encode())).decode()
        await self._damage.give_up(self._damage.holders().difference(self._host.log.live()))
        first_era = int(await self._pinned("era", b"%d" % self._damage.era()))
        site, program = await self._assemble(policy, first_leader, timeline)
        if (era := site.assignment.era) != first_era:
            site.remade = self._remade[era]
        timeline.follow(site.waiting_on, site.trace)
        try:
            solution, receipts = await first_of(program(), self._watch(site, timeline))
        except Unavailable:
            raise
        except Exception:
            await self._verify(site)  # damage may be the cause
            raise
        await self._verify(site)
        timeline.end_phase()
        blocks = [msgspec.msgpack.decode(receipt, type=StagedBlock) for receipt in receipts]
        return solution, sorted(blocks, key=lambda block: block.index)

    async def _verify(self, site: NodeSite) -> None:
        """Raise `Unavailable` if the attempt may have read a damaged scratch file."""
        host, era = self._host, site.assignment.era
        failpoint("engine.before_verify")

        async def ask(node: str) -> None:
            try:
                await host.call_while_up(node, VERIFY, era, _VERIFY_TIMEOUT_S)
            except Unavailable:
                if node in site.nodes:
                    raise
                await self._damage.give_up({node})

        await host.log.sync()
        await together(map(ask, {*site.nodes, *self._damage.holders()}))
        await host.log.sync()
        await self._damage.check(era)

    async def _pinned(self, kind: str, own: bytes) -> bytes:
        """What the leader that began the job noted, before anything depended on it."""
        note = MessageName(kind, 0, 0, self._host.config.site)
        if not await self._exchange.has(note):
            await self._exchange.put(note, own)
        return await self._exchange.read(note)

    async def _assemble(
        self, policy: bytes, first_leader: str, timeline: Timeline
    ) -> tuple[NodeSite, Program]:
        """Open an attempt on every node that will take it."""
        log, members = self._host.log, self._host.log.members()
        threads = {n: log.node_info(n).threads for n in sorted(members) if log.has_joined(n)}
        threads = spare_gateway(threads, first_leader)
        up = [node for node in log.live() if not members[node].draining] or log.live()
        up = await self._stragglers.connected(up, timeline.progress.resumed // _TRIES_FOR_EACH_END)
        if len(up) >= _SPARING_NODES:
            up = [node for node in up if node not in self._slow or node == self._host.config.node]
        while up:
            assignment = Assignment(
                order=self._order,
                policy=policy,
                attempt=secrets.randbits(62),
                era=self._damage.era(),
                leader=self._host.config.node,
                size_bound=self._rows.size_bound(self._order.cut),
                last_shards=self._last_shards,
                threads=threads,
                pace={node: self._slow.get(node, 1.0) for node in up},
            )
            joined = self._join(assignment, self._exchange, timeline)
            taken = await together(self._offer(node, assignment) for node in up)
            if all(taken):
                timeline.progress.left_out = sorted(threads.keys() - set(up))
                return joined
            up = [node for node, took in zip(up, taken, strict=True) if took]
        raise Unavailable(f"no node of site {self._host.config.site} can take work")

    async def _offer(self, node: str, assignment: Assignment) -> bool:
        with contextlib.suppress(Unavailable):
            return await self._host.call_while_up(node, OPEN, assignment, _OPEN_TIMEOUT_S)
        return False

    async def _watch(self, site: NodeSite, timeline: Timeline) -> None:
        """Report progress, and end the attempt as soon as one of its nodes is down or slow."""
        sound = [node for node in site.nodes if node not in self._slow]
        suspects = asyncio.Queue[str]()

        async def follow() -> None:
            self._lags.restart()
            while True:
                await asyncio.sleep(_TICK_S)
                clocks = await together(map(site.clock_of, site.nodes))
                timeline.tick(clocks)
                computed_s = {n: c.compute_s for n, c in zip(site.nodes, clocks, strict=True)}
                suspect = self._lags.suspect({n: computed_s[n] for n in sound})
                if suspect and suspects.empty() and timeline.progress.phase not in _UNMOVED_PHASES:
                    suspects.put_nowait(suspect)

        async def examine() -> None:
            rest_s, order, (_, entries) = _FIRST_REST_S, self._order, site.assignment.size_bound
            replay_s = order.columns * order.model.k / _RESULT_ENTRIES_PER_S
            replay_s += entries / len(site.nodes) / _ROW_ENTRIES_PER_S
            while True:
                node, over_s = await suspects.get(), min(replay_s, _LONGEST_EVIDENCE_S)
                pace = await self._stragglers.slow_pace(node, sound, over_s)
                if pace and timeline.progress.phase not in _UNMOVED_PHASES:
                    self._slow[node] = pace
                    raise Unavailable(f"node {node} is slow, so others take over most of its work")
                await asyncio.sleep(rest_s)
                rest_s = min(2 * rest_s, _LONGEST_REST_S)

        await together([follow(), examine(), *map(self._host.fail_when_down, site.nodes)])
