"""The engine on one node: a worker for any job, and on the leader each job's driver."""

import asyncio
import contextlib
import logging
import secrets
import time
from collections.abc import Callable, Collection

import numpy as np

from farspan.border.exchange import Exchange
from farspan.border.messages import MessageName
from farspan.codec.exact import pack
from farspan.engine.concurrency import first_of, together
from farspan.engine.crew import Crew, place
from farspan.engine.estimate import estimate
from farspan.engine.guards import Guards
from farspan.engine.opening import Driver
from farspan.engine.order import Order, Progress
from farspan.engine.post import Post
from farspan.engine.rounds import solve
from farspan.engine.scratch import Scratch
from farspan.engine.tasks import OPEN, RUN, Assignment, Call, Note, Op, Reply, Task
from farspan.engine.timeline import Timeline
from farspan.engine.worker import Worker
from farspan.engine.workspace import Workspace, owners_of
from farspan.errors import Refused, Unavailable
from farspan.heap import release_freed_memory
from farspan.rows.service import RowService
from farspan.sitelog.host import Host
from farspan.solver.layout import shard_count
from farspan.solver.wire import arrays_of
from farspan.specs import Solution
from farspan.versions.api import StagedBlock
from farspan.versions.service import VersionService

Result = tuple[Solution, list[StagedBlock]]

_TICK_S = 0.25
_SETTLE_S = 5.0
_LONGEST_PAUSE_S = 2.0

logger = logging.getLogger(__name__)


class Engine:
    """A job is a series of attempts, each on the nodes that are up when it starts."""

    def __init__(self, host: Host, rows: RowService, versions: VersionService) -> None:
        self._host = host
        self._rows = rows
        self._versions = versions
        self._scratch = Scratch(host.config.data_dir / "scratch", host.config.memory_bytes // 4)
        self._workers: dict[str, Worker] = {}
        host.rpc.serve(OPEN, self._open)
        host.rpc.serve(RUN, self._run)

    async def run(
        self, order: Order, exchange: Exchange, on_progress: Callable[[Progress], None]
    ) -> Result:
        """Do this site's part of a job, through any failure of its nodes. Call it on the leader."""
        if order.model.k > order.columns:
            raise Refused(f"k = {order.model.k} is more than the dataset's {order.columns} columns")
        rounds = estimate(order.columns, order.model.k, len(order.sites), order.settings).rounds
        timeline, pause_s = Timeline(exchange, rounds, on_progress), 0.05
        while True:
            try:
                result = await self._attempt(order, exchange, timeline)
            except Unavailable as error:
                logger.warning("job %s resumes: %s", order.job, error)
                timeline.progress.trouble = str(error)
                timeline.tick()
                await asyncio.sleep(pause_s)
                pause_s = min(2 * pause_s, _LONGEST_PAUSE_S)
            else:
                timeline.tick()
                return result

    def keep_only(self, jobs: Collection[str]) -> None:
        """Forget all other jobs."""
        if ended := self._workers.keys() - set(jobs):
            for job in ended:
                self._workers.pop(job).space.shared.close()
            self._host.spawn(self._clean_up(ended))

    async def _clean_up(self, jobs: Collection[str]) -> None:
        for _ in range(2):  # again, for what the jobs' last threads put there meanwhile
            await self._host.io(self._scratch.drop_where, lambda key: key.job in jobs)
            await asyncio.sleep(_SETTLE_S)
        if not self._workers:
            await self._host.io(release_freed_memory)

    async def _attempt(self, order: Order, exchange: Exchange, timeline: Timeline) -> Result:
        """The number of shards follows from the exact size, which only assembling them shows."""
        size_note = MessageName("local", 0, int(Note.SIZE), self._host.config.site)
        known = await exchange.has(size_note)
        size = (
            arrays_of(await exchange.read(size_note))[0]
            if known
            else self._rows.size_bound(order.cut)
        )
        while True:
            shards = shard_count(int(size[0]), int(size[1]), order.columns)
            driver = await self._assemble(order, shards, exchange, timeline)
            if known:
                return await first_of(solve(driver), self._watch(driver))
            sizes, prints = zip(
                *await first_of(driver.crew.on_shards(Task(Op.CENSUS)), self._watch(driver)),
                strict=True,
            )
            rows, filled_rows, entries = map(int, np.sum(sizes, axis=0))
            await driver.guards.check_snapshot(
                filled_rows, np.sum(prints, axis=0, dtype=prints[0].dtype)
            )
            size, known = np.array([rows, entries]), True
            await exchange.put(size_note, pack(size))
            if shard_count(rows, entries, order.columns) == shards:
                return await first_of(solve(driver), self._watch(driver))

    async def _assemble(
        self, order: Order, shards: int, exchange: Exchange, timeline: Timeline
    ) -> Driver:
        """Open an attempt on every node that will take it."""
        host, log, owners = self._host, self._host.log, owners_of(order)
        weights = dict.fromkeys(sorted(log.members()), 1)
        up = [node for node in log.live() if not log.members()[node].draining] or log.live()
        # The site's own strips cost more, so they are dealt out first.
        strips = sorted(range(len(owners)), key=lambda strip: owners[strip] != host.config.site)
        while up:
            assignment = Assignment(
                order=order,
                attempt=secrets.randbits(62),
                gateway=host.config.node,
                shard_nodes=place(range(shards), weights, up),
                strip_nodes=place(strips, weights, up),
            )
            worker = self._start_worker(assignment)
            worker.post = Post(exchange, host.config.site, order.sites)
            taken = await together(self._offer(node, assignment) for node in up)
            if all(taken):
                crew = Crew(host, assignment)
                timeline.follow(crew)
                return Driver(
                    worker.space,
                    crew,
                    worker.post,
                    Guards(worker.space, crew, self._rows),
                    timeline,
                )
            up = [node for node, took in zip(up, taken, strict=True) if took]
        raise Unavailable(f"no node of site {host.config.site} can take work")

    async def _offer(self, node: str, assignment: Assignment) -> bool:
        with contextlib.suppress(Unavailable):
            return await first_of(
                self._host.rpc.call(node, OPEN, assignment, 30), self._until_lost(node)
            )
        return False

    async def _until_lost(self, node: str) -> None:
        await self._host.log.until_down(node)
        raise Unavailable(f"node {node} is down")

    async def _watch(self, driver: Driver) -> None:
        """Report progress, and fail as soon as one of the attempt's nodes is down."""

        async def report() -> None:
            while True:
                await asyncio.sleep(_TICK_S)
                driver.timeline.tick()
                driver.timeline.progress.trouble = None

        assignment = driver.space.assignment
        nodes = {*assignment.shard_nodes, *assignment.strip_nodes}
        await together([report(), *map(self._until_lost, nodes)])

    def _start_worker(self, assignment: Assignment) -> Worker:
        job = assignment.order.job
        if job not in self._workers or self._workers[job].space.assignment != assignment:
            worker = Worker(
                Workspace(self._host, self._scratch, assignment), self._rows, self._versions
            )
            if job in self._workers:
                self._workers[job].space.shared.close()
            self._workers[job] = worker
        return self._workers[job]

    async def _open(self, assignment: Assignment) -> bool:
        self._scratch.check()
        log = self._host.log
        await log.until(lambda: log.caught_up and log.applied_index >= assignment.order.cut.index)
        self._start_worker(assignment)
        return True

    async def _run(self, call: Call) -> Reply:
        worker, start = self._workers.get(call.job), time.perf_counter()
        if worker is None or worker.space.assignment.attempt != call.attempt:
            raise Unavailable(f"node {self._host.config.node} is not working on this attempt")
        arrays = await worker.run(call.task)
        return Reply(list(arrays), time.perf_counter() - start, worker.space.clock)
