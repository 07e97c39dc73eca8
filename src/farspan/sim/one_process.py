"""One job on some files in this process, with no nodes and no sockets. It gives a cluster's bits.

For that, BLAS must be pinned as in a node: import `farspan.node.pinning` before numpy.
"""

import secrets
import time
from collections.abc import Callable, Iterable, Sequence
from concurrent.futures import Executor, ThreadPoolExecutor
from pathlib import Path
from typing import Any, TypeVar, TypeVarTuple

import numpy as np
import uvloop
from numpy.typing import DTypeLike

from farspan.algorithm.job import Job, Shard
from farspan.algorithm.solve import solve
from farspan.arrays import Array
from farspan.client.items import LocalCatalogue
from farspan.client.local import LocalVersion
from farspan.client.model import Model
from farspan.concurrency import together
from farspan.config import EXPOSURE_LIMIT, machine_memory_bytes
from farspan.dataflow.local import LocalSite, Mail
from farspan.dataflow.site import Address, Arrays
from farspan.errors import Refused
from farspan.exposure import pacing
from farspan.exposure.books import Books, Purpose
from farspan.inputs.staging import Staged
from farspan.jobs import budget
from farspan.jobs.api import JobRequest
from farspan.kernels import runs
from farspan.keystream import Key
from farspan.node.arithmetic import fingerprint
from farspan.node.warm import compile_for_job
from farspan.runtime import scratch
from farspan.runtime.estimate import estimate
from farspan.runtime.memory import Memory, divide
from farspan.sim.fitting import Fitted, Inputs, Show, about_row, show_loaded, show_progress
from farspan.sim.inprocess import LocalSource
from farspan.sim.local_rows import LocalRows
from farspan.sim.wan import SITE_NAMES
from farspan.specs import Cut, ModelSpec, Policy, RoundTimes, Solution
from farspan.versions import block
from farspan.versions.api import Manifest

Args = TypeVarTuple("Args")
T = TypeVar("T")


class _Shared:
    """What all sites share: threads, memory with a folder for what passes it, and the byte cap."""

    def __init__(self, pool: Executor, threads: int, memory: Memory, folder: Path) -> None:
        self.pool, self.threads, self.memory = pool, threads, memory
        self.scratch = scratch.Scratch(folder)
        self.mail = Mail()
        self.cap_bytes: int | None = None
        self.sent_bytes = 0

    def keep(self, key: scratch.Key, arrays: Arrays) -> Arrays:
        """May block on the disk."""
        held = self.scratch.hold(key, arrays, self.memory.kept_bytes)
        return self.scratch.spill(key, arrays) if held is None else held


class _Site(LocalSite):
    def __init__(self, name: str, sites: list[str], shared: _Shared) -> None:
        memory = shared.memory
        super().__init__(
            name, sites, shared.mail, shared.pool, memory.tasks, memory.work_bytes // len(sites)
        )
        self.timeline = [RoundTimes(name="snapshot")]
        self.link_bytes = dict.fromkeys(sorted(set(sites) - {name}), 0)
        self._all = shared
        self._began = time.monotonic()

    def end_phase(self) -> None:
        self.timeline[-1].wall_s, self._began = time.monotonic() - self._began, time.monotonic()

    async def compute(self, fn: Callable[[*Args], T], *args: *Args) -> T:
        def timed() -> tuple[T, float]:
            began = time.perf_counter()
            return fn(*args), time.perf_counter() - began

        result, wall_s = await super().compute(timed)
        self.timeline[-1].compute_s += wall_s / self._all.threads
        return result

    def cached(self, name: str, unit: int) -> Arrays | None:
        return self._all.scratch.get(scratch.Key(self.name, name, unit))

    async def keep(self, name: str, unit: int, arrays: Arrays) -> Arrays:
        key, shared = scratch.Key(self.name, name, unit), self._all
        held = shared.scratch.hold(key, arrays, shared.memory.kept_bytes)
        return await self.compute(shared.keep, key, arrays) if held is None else held

    def drop(self, name: str, units: Iterable[int]) -> None:
        self._all.scratch.drop(*(scratch.Key(self.name, name, unit) for unit in units))

    async def allocate(self, shape: tuple[int, int], dtype: DTypeLike) -> Array:
        return self._all.scratch.allocate(shape, np.dtype(dtype), self._all.memory.kept_bytes)

    def offer(self, address: Address, to: Sequence[str]) -> None:
        shared, size_bytes = self._all, len(self._all.mail.payloads[address])
        for site in set(to) - shared.mail.receivers[address]:
            self.link_bytes[site] += size_bytes
            self.timeline[-1].sent_bytes += size_bytes
            shared.sent_bytes += size_bytes
        if shared.cap_bytes and shared.sent_bytes > shared.cap_bytes:
            raise Refused(
                f"site {self.name} would pass the job's byte cap of {shared.cap_bytes:,}; "
                "raise the cap, or ask for less accuracy or a lower k"
            )
        super().offer(address, to)


class _Source(LocalSource):
    """Only the site that `reports` shows its progress and keeps its copy of the result."""

    def __init__(self, site: _Site, rows: LocalRows, arithmetic: str, reports: Show | None) -> None:
        super().__init__(None)
        self.size_bound, self.arithmetic = (rows.rows, rows.entries), arithmetic
        self.digests: dict[int, str] = {}
        self.blamed: list[str] = []
        self.site, self._rows, self._show = site, rows, reports
        self._missed: float | None = None

    async def shard(self, index: int, count: int) -> Shard:
        return await self.site.compute(self._rows.shard, index, count)

    async def stage(self, strip: int, *fields: Any, **named: Any) -> bytes:
        def save() -> None:
            own = block.Block(*fields, **named).packed()
            self.blocks[strip] = own._replace(spares=None).unpacked()
            self.digests[strip] = block.digest_of(block.encode(strip, own))

        if self._show:
            await self.site.compute(save)
        return b""

    async def blame(self, key_hash: int, cause: str) -> None:
        self.blamed.append(about_row(self.site.name, self._rows.key_of(key_hash)))

    def begin(self, phase: str, round: int | None = None) -> None:
        self.site.end_phase()
        self.site.timeline.append(RoundTimes(name=phase if round is None else f"{phase} {round}"))
        if self._show:
            show_progress(self._show, phase, round or 0, 0, self._missed)

    def converging(self, missed: float | None, history: list[float]) -> None:
        self._missed = missed


def fit(
    inputs: Inputs,
    model: ModelSpec,
    request: JobRequest,
    policy: Policy,
    threads: int,
    folder: Path,
    show: Show,
) -> Fitted:
    """Like `fit.fit`. State that does not fit into half of the memory goes to `folder`."""
    names, columns = list(SITE_NAMES[: len(inputs.sites)]), inputs.columns.count
    settings, coordinator = request.settings, request.coordinator or names[0]
    if request.cap_bytes:
        expected = estimate(columns, model.k, len(names), settings)
        budget.admit(request.cap_bytes, expected.bytes, len(names))
    allowance = pacing.offer(Books(), EXPOSURE_LIMIT, Purpose.of(model, settings, None, None))
    jobs = [
        Job(
            model=model,
            settings=settings,
            columns=columns,
            policy=policy,
            secret=Key.for_rehearsal(settings.seed, name),
            coordinator=coordinator,
            shares=[1] * len(names),
            allowance=allowance,
        )
        for name in names
    ]
    layout = jobs[0].layout
    strip_bytes = layout.strip_width * layout.width * (8 if layout.textbook else 4)
    memory = divide(machine_memory_bytes() // 2, threads, columns * len(names), strip_bytes)

    show("loading", 0.0, "(the first run also compiles kernels)")

    def load(name: str, staged: Staged) -> LocalRows:
        return LocalRows(staged, pool, lambda n, a: shared.keep(scratch.Key(name, "rows", n), a))

    async def run() -> tuple[list[_Source], Solution]:
        sources = [
            _Source(_Site(name, names, shared), own, arithmetic.result(), show if first else None)
            for name, own, first in zip(names, rows, [True] + [False] * len(names), strict=False)
        ]
        try:
            results = await together(map(solve_at, sources, jobs))
        except Refused as error:
            raise Refused(str(error) + "".join(b for s in sources for b in s.blamed)) from None
        return sources, results[0]

    async def solve_at(source: _Source, job: Job) -> Solution:
        solution, _ = await source.site.run(solve(source.site, job, source))
        source.site.end_phase()
        return solution

    with ThreadPoolExecutor(threads) as pool, ThreadPoolExecutor(len(names)) as loaders:
        shared = _Shared(pool, threads, memory, folder)
        shared.cap_bytes = request.cap_bytes
        arithmetic = pool.submit(fingerprint)
        rows = list(loaders.map(load, names, inputs.sites))
        show_loaded(show, sum(r.rows for r in rows), columns, sum(r.entries for r in rows))
        largest = max(rows, key=lambda own: own.entries)
        compile_for_job(layout.width, runs.suits(largest.rows, columns, largest.entries))
        cutoff_us, began = time.time_ns() // 1000, time.monotonic()
        sources, solution = uvloop.run(run())
        seconds = time.monotonic() - began
    show("solving", 1.0, "done")
    link_bytes = {source.site.name: source.site.link_bytes for source in sources}
    manifest = Manifest(
        model=model,
        version=1,
        job=f"{model.name}-{secrets.token_hex(6)}",
        settings=settings,
        solution=solution,
        digests=[digest for _, digest in sorted(sources[0].digests.items())],
        cutoff_us=cutoff_us,
        coordinator=coordinator,
        cuts={name: Cut(model.dataset, 0, cutoff_us, columns) for name in names},
        seconds=seconds,
        wan_bytes=shared.sent_bytes,
        link_bytes=link_bytes,
        timeline={source.site.name: source.site.timeline for source in sources},
    )
    blocks = [each for _, each in sorted(sources[0].blocks.items())]
    fields = zip(*blocks, strict=True)
    whole = block.Block._make(
        None if parts[0] is None else np.concatenate(parts) for parts in fields
    )
    products = np.sum([block.mean_products(each) for each in blocks], axis=0).tolist()
    items = inputs.columns.items
    catalogue = LocalCatalogue(None if items is None else list(items))
    account = {"sites": names, "wan_bytes_counted_by_links": shared.sent_bytes}
    return Fitted(Model(LocalVersion(manifest, whole, products), catalogue), account)
