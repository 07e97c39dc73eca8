"""The runtime on one node: its part in any job, and on the leader each job's attempts."""

import asyncio
import contextlib
import gc
from collections import Counter
from collections.abc import Callable, Collection, Coroutine
from functools import partial
from typing import Any, NoReturn
from weakref import WeakKeyDictionary, ref

import msgspec

from farspan.algorithm.job import Job
from farspan.algorithm.layout import BUILD_BYTES_PER_ENTRY, Layout, shard_count
from farspan.algorithm.solve import solve
from farspan.border.exchange import Exchange
from farspan.concurrency import first_of
from farspan.errors import FarspanError, NotFound, Refused, Unavailable
from farspan.exposure.service import Budget
from farspan.failpoints import failpoint
from farspan.heap import keep_large_arrays, release_above, release_freed_memory
from farspan.kernels.device import Device
from farspan.rows.service import RowService
from farspan.runtime.attempts import Attempts, Result
from farspan.runtime.calls import CALL, OPEN, OUTGROWN, Assignment, Call, Reply
from farspan.runtime.estimate import Data, estimate, last_like, usual_rounds
from farspan.runtime.lasting import JobTiles, TileCache
from farspan.runtime.memory import (
    CODE_BYTES,
    Shape,
    divide,
    divide_among,
    for_jobs,
    has_room_for_gaps,
    least_share,
)
from farspan.runtime.order import Order, Progress
from farspan.runtime.pace import PaceWatch
from farspan.runtime.popularity import Popularity
from farspan.runtime.rooms import serve_room
from farspan.runtime.scratch import NO_JOB, Key, Scratch
from farspan.runtime.secret import Secret
from farspan.runtime.shares import Shares
from farspan.runtime.site import NodeSite
from farspan.runtime.source import NodeSource
from farspan.runtime.stragglers import Stragglers
from farspan.runtime.timeline import Timeline
from farspan.runtime.turns import Turns
from farspan.sitelog.host import Host
from farspan.specs import NOISY, Solution
from farspan.versions.service import VersionService

_SETTLE_S = 5.0
_DISK_LOOK_S = 0.5
_OWN_ROOM_SHARE = 0.75
_FIRST_COLLECTION_S, _COLLECTIONS = 0.05, 10  # each waits twice as long
_TRIM_EVERY_S, _TRIM_SHARE = 0.2, 0.9  # of the memory budget


class _Retired(msgspec.Struct):
    """Site logs of releases up to 0.6.0 have a table of scratch files, which no longer matters."""


class Engine:
    """Holds one `NodeSite` for each job, which each new attempt replaces."""

    def __init__(
        self, host: Host, rows: RowService, versions: VersionService, device: Device
    ) -> None:
        self._host = host
        self._device = device
        self._rows = rows
        self._versions = versions
        folder = host.config.data_dir
        self.scratch = Scratch(folder / "scratch", folder / "tiles", host.log.info.arithmetic)
        rows.store.caches.append(self._drop_erased)  # first, since it hands tiles to their cache
        self.tiles = TileCache(host, rows, self.scratch)
        host.log.table("scratch", _Retired, Any, _Retired(), lambda *_: None)
        self._secret = Secret(host)
        self._stragglers = Stragglers(host)
        self._shares = Shares(host, self.tiles.slots)
        self._turns = Turns()
        self.pace = PaceWatch(host, self._replay_s)
        host.keep_running("runtime.watch_pace", self.pace.run)
        host.keep_running("runtime.trim_heap", self._trim_heap)
        host.keep_running("runtime.shrink_cache", self._shrink_cache)
        host.keep_running("runtime.spare_disk", self._spare_disk)
        self.budget = Budget(host, rows)
        self.taken_bytes: Callable[[], int] = lambda: 0
        """Of the node's memory budget, by what stays beside a job."""
        self._sites: dict[str, NodeSite] = {}
        self._working: dict[NodeSite, Shape] = {}
        self._kept_bytes = 0  # that those leave to the cache
        self._worked = WeakKeyDictionary[NodeSite, Shape]()
        self._uncollected: list[Shape] = []  # of ended jobs, whose matrices lie in reference cycles
        self._outgrown = Counter[str]()
        self._most_room_bytes = Counter[str]()  # for scratch files, since each job began
        host.rpc.serve(OUTGROWN, self._times_outgrown)
        host.rpc.serve(OPEN, self._open)
        host.rpc.serve(CALL, self._serve)
        serve_room(host, self.scratch)

    async def run(
        self, order: Order, exchange: Exchange, on_progress: Callable[[Progress], None]
    ) -> Result:
        """Do this site's part of a job, through any failure of its nodes. Call it on the leader."""
        await self._secret.establish()
        await self.budget.expose(order.cut.dataset, order.allowance)
        shards = partial(self.tiles.likely_shards, order.cut)
        attempts = Attempts(
            self._host,
            self._rows,
            order,
            exchange,
            self._join,
            self._stragglers,
            self._shares,
            self._turns,
            shards,
            self._likely_rounds(order),
        )
        rows, entries = self._rows.size_bound(order.cut)
        shard_bytes = BUILD_BYTES_PER_ENTRY * entries // shard_count(rows, entries, order.columns)
        need = least_share(
            self._budget_bytes(leads=True), self._shape(order, rows, entries), shard_bytes
        )
        with self._turns.entered(order.job, order.submitted_us, need):
            return await attempts.run(on_progress)

    def _likely_rounds(self, order: Order) -> int:
        """Those of the last job like it, or else as in a plan, if all sites are like this one."""
        if last := last_like(self._versions.kept(order.model.name), order.settings, order.warm):
            return last.solution.rounds
        if not self._is_private(order):
            return usual_rounds(order.settings, order.warm, False, order.secure)
        sites, (rows, entries) = len(order.sites), self._rows.size_bound(order.cut)
        data = Data(sites * rows + 1, sites * entries + 1, Popularity.equal(order.columns), sites)
        return estimate(
            order.columns, order.model.k, sites, order.settings, order.warm, data
        ).rounds

    def _is_private(self, order: Order) -> bool:
        return order.allowance.usual > 0 or self._host.config.policy in NOISY

    def _budget_bytes(self, leads: bool) -> int:
        """What jobs may use."""
        return for_jobs(self._host.config.memory_bytes, leads) - self.taken_bytes()

    def _shape(self, order: Order, rows: int, entries: int) -> Shape:
        layout = Layout(order.columns, order.model.k, order.settings, order.model.k * order.warm)
        shard_rows = rows // shard_count(rows, entries, order.columns)
        return Shape.of(layout, self._is_private(order), shard_rows)

    def is_busy(self) -> bool:
        """Whether this node has a job that has yet to end."""
        return bool(self._sites)

    def keep_only(self, jobs: Collection[str]) -> None:
        """Forget all other jobs."""
        for of_jobs in self._outgrown, self._most_room_bytes:
            for job in of_jobs.keys() - set(jobs):
                del of_jobs[job]
        if ended := self._sites.keys() - set(jobs):
            self._close(ended)
            self._host.spawn(self._clean_up())

    def _replay_s(self) -> float:
        """About how long other nodes would take to make this one's part of the running jobs."""
        return sum(site.assignment.replay_s for site in self._working)

    async def _drop_erased(self) -> None:
        """A job that awaits its home's decision outlives its cut, and its scratch has the rows."""
        if ended := [job for job, site in self._sites.items() if self._is_over(site)]:
            self._close(ended)
            await self._clean_up()

    def _is_over(self, site: NodeSite) -> bool:
        try:
            self._rows.check_cut(site.assignment.order.cut)
        except (NotFound, Refused):
            return True
        return False

    def _close(self, jobs: Collection[str]) -> None:
        for job in jobs:
            (site := self._sites.pop(job)).close()
            if site in self._worked:
                self._uncollected.append(self._worked[site])
            self.tiles.close(job)

    async def _clean_up(self) -> None:
        for _ in range(2):  # again, for what the jobs' last threads put there meanwhile
            self.scratch.drop_where(self._is_left_over)
            await self._host.io(self.scratch.release)
            if not has_room_for_gaps(self._host.config.memory_bytes, self._uncollected):
                self._uncollected.clear()
                gc.collect()
            await asyncio.sleep(_SETTLE_S)
        if not self._sites:
            await self._host.io(release_freed_memory)

    def _is_left_over(self, key: Key) -> bool:
        return key.job != NO_JOB and key.job not in self._sites

    def _join(
        self, assignment: Assignment, exchange: Exchange | None, timeline: Timeline | None
    ) -> tuple[NodeSite, Callable[[], Coroutine[Any, Any, tuple[Solution, list[bytes]]]]]:
        """This node's view of an attempt, and its copy of the program."""
        order, config = assignment.order, self._host.config
        if assignment.policy != msgspec.json.encode(config.policy):
            raise Refused(
                f"site {config.site}: node {config.node} has another policy than the one that the "
                "job began under, and one result cannot mix two. Give all of that site's nodes "
                "the same policy and restart them, then submit again"
            )
        self.budget.check_limits(assignment.leader, assignment.limits)
        if config.policy == "secure" and not order.secure:
            raise Refused(
                f"site {config.site} has become secure since the job was planned without masks; "
                "submit it again"
            )
        job = Job(
            model=order.model,
            settings=order.settings,
            columns=order.columns,
            policy=config.policy,
            secret=self._secret.key,
            coordinator=order.coordinator,
            shares=order.shares,
            has_parent=order.parent is not None,
            warm=order.warm,
            parent_version=order.parent or 0,
            allowance=order.allowance,
            all_decide=order.all_decide,
            secure=order.secure,
        )
        shape = self._shape(order, *assignment.size_bound)
        memory = divide(self._budget_bytes(exchange is not None), config.threads, shape)
        site = NodeSite(
            self._host,
            self.scratch,
            assignment,
            memory,
            exchange,
            self._device,
            self._turns,
        )
        source = NodeSource(site, self._rows, self._versions, self.budget, timeline)
        if exchange is not None:
            source.payer = self.budget.payer(
                order.job,
                order.model,
                order.settings,
                order.start,
                order.cut,
                order.allowance,
                order.repeat,
                order.restart,
                order.absent,
            )
        if order.job in self._sites:
            (earlier := self._sites[order.job]).close()
            if earlier in self._worked:
                self._host.spawn(self._free(ref(earlier)))
        self._sites[order.job] = site
        tiles = JobTiles(self.tiles, site, job.layout.strip_width)

        async def program() -> tuple[Solution, list[bytes]]:
            self._working[site] = self._worked[site] = shape
            self._share_memory()
            try:
                solving = solve(site, job, source, tiles)
                return await site.run(first_of(solving, site.trace.watch_loop()))
            finally:
                del self._working[site]
                self._share_memory()

        return site, program

    async def _free(self, ended: Callable[[], NodeSite | None]) -> None:
        """A failed attempt's arrays lie in cycles with its error, and its threads may still run."""
        for tries in range(_COLLECTIONS):
            await asyncio.sleep(_FIRST_COLLECTION_S * 2**tries)
            if not ended():
                return
            gc.collect()
            await self._host.io(release_freed_memory)

    def _share_memory(self) -> None:
        if shapes := list(self._working.values()):
            budget_bytes = self._budget_bytes(any(site.leads for site in self._working))
            parts = divide_among(budget_bytes, self._host.config.threads, shapes)
            for site, memory in zip(self._working, parts, strict=True):
                site.resize(memory)
            self._kept_bytes = parts[0].kept_bytes
            keep_large_arrays(has_room_for_gaps(budget_bytes, shapes))

    async def _shrink_cache(self) -> NoReturn:
        """The cache's share falls when another job begins, or a version is loaded for scoring."""
        while True:
            await asyncio.sleep(_TRIM_EVERY_S)
            self._share_memory()
            if self._working and self.scratch.is_over(self._kept_bytes):
                with contextlib.suppress(Unavailable):
                    self.scratch.check()
                    await self.scratch.on_thread(self.scratch.shrink, self._kept_bytes)

    async def _spare_disk(self) -> NoReturn:
        """A job that has no room to go on gives its files back, so that the site takes rows.

        It has outgrown the disk only if other files have not taken much of the room that it had.
        """
        scratch = self.scratch
        while True:
            await asyncio.sleep(_DISK_LOOK_S)
            if not self.is_busy():
                continue
            room_bytes, most = await self._host.io(scratch.room_bytes), self._most_room_bytes
            most |= Counter(dict.fromkeys(self._sites, room_bytes))
            is_short = await self._host.io(scratch.is_in_the_way)
            if is_short and (jobs := list(filter(scratch.has_files_of, self._sites))):
                node = self._host.config.node
                scratch.rest(reason := f"node {node} has no disk space left for job scratch")
                is_alone = len(jobs) == 1 and room_bytes >= _OWN_ROOM_SHARE * most[jobs[0]]
                self._outgrown[jobs[0]] += is_alone
                for job in jobs:
                    self._sites[job].close(Unavailable(reason))
                self._close(jobs)
                await self._clean_up()

    async def _times_outgrown(self, job: str) -> int:
        return self._outgrown[job]

    async def _trim_heap(self) -> NoReturn:
        """Large arrays leave gaps that later ones may not fit, and those count as memory too."""
        limit_bytes = int(_TRIM_SHARE * self._host.config.memory_bytes) - CODE_BYTES
        while True:
            await asyncio.sleep(_TRIM_EVERY_S)
            await self._host.io(release_above, limit_bytes)

    async def _open(self, assignment: Assignment) -> bool:
        self.scratch.check()
        log = self._host.log
        failpoint("engine.before_join")
        await log.until(lambda: log.caught_up and log.applied_index >= assignment.log_index)
        known = self._sites.get(assignment.order.job)
        if known is None or known.assignment.attempt != assignment.attempt:
            self._host.spawn(_follow(self._join(assignment, None, None)[1]()))
        return True

    async def _serve(self, call: Call) -> Reply:
        site = self._sites.get(call.job)
        if site is None or site.assignment.attempt != call.attempt:
            raise Unavailable(f"node {self._host.config.node} is not working on this attempt")
        return await site.serve(call)


async def _follow(program: Coroutine[Any, Any, object]) -> None:
    """The leader hears of a failure through its calls."""
    with contextlib.suppress(FarspanError):
        await program
