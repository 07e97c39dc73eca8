"""Moves blocks between a site's nodes: two copies on the way in, any good copy on the way out."""

import asyncio
import logging
from collections import defaultdict
from collections.abc import Awaitable, Callable, Iterable
from functools import partial
from typing import TypeVar

import numpy as np
from msgspec import Struct
from numpy.typing import NDArray

from farspan.errors import Unavailable
from farspan.sitelog.host import Host
from farspan.transport.api import Method
from farspan.versions.block import Records, digest_of, record_words
from farspan.versions.state import Held
from farspan.versions.store import BlockStore, Found, Wanted, file_name

COPIES = 2
_BLOCK_TIMEOUT_S = 60.0
_SILENT_NODE_TIMEOUT_S = 1.0
_DISK_SEEK_S = 0.01
_INLINE_RECORDS = 500  # about a millisecond of the event loop
_CONCURRENT_COPIES = 4

Request = TypeVar("Request")
Answer = TypeVar("Answer")

logger = logging.getLogger(__name__)


class _File(Struct):
    name: str
    payload: NDArray[np.uint8]


class _Pull(Struct):
    name: str
    sources: list[str]


_PUT: Method[_File, bool] = Method("versions.put", _File, bool)
_PULL: Method[_Pull, bool] = Method("versions.pull", _Pull, bool)
_GET: Method[str, _File] = Method("versions.get", str, _File)
_RECORDS: Method[Wanted, Found] = Method("versions.records", Wanted, Found)
_NAMES: Method[bool, list[str]] = Method("versions.names", bool, list[str])


class Copies:
    """The site's block files, as seen from one node."""

    def __init__(self, host: Host, store: BlockStore) -> None:
        self._host = host
        self._store = store
        self._node = host.config.node
        host.rpc.serve(_PUT, self._serve_put)
        host.rpc.serve(_PULL, self._serve_pull)
        host.rpc.serve(_GET, self._serve_get)
        host.rpc.serve(_RECORDS, self._serve_records)
        host.rpc.serve(_NAMES, lambda _: host.io(store.names))

    def lasting(self, nodes: Iterable[str]) -> list[str]:
        """Those of `nodes` whose copies count: they are up, and not being drained."""
        members, live = self._host.log.members(), self._host.log.live()
        return [n for n in nodes if n in live and n in members and not members[n].draining]

    async def put(self, name: str, payload: NDArray[np.uint8]) -> list[str]:
        """Store a block on two nodes, this one first if it can."""
        targets = sorted(self._targets(name), key=lambda node: node != self._node)
        send = partial(self._call, method=_PUT, request=_File(name, payload))
        nodes, errors = await _on_enough(targets, COPIES, send)
        if len(nodes) < COPIES:
            raise Unavailable(
                f"a version's block needs {COPIES} nodes, but {len(nodes)} of the "
                f"{len(targets)} that are up took it. {' '.join(errors)}"
            )
        return sorted(nodes)

    async def survey(self) -> dict[str, set[str]]:
        """The files of each node that answers."""
        found: dict[str, set[str]] = {}

        async def ask(node: str) -> None:
            found[node] = set(await self._call(node, _NAMES, True))

        live = self._host.log.live()
        await _on_enough(live, len(live), ask)
        return found

    async def restore(self, names: list[str], survey: dict[str, set[str]]) -> list[list[str]]:
        """Copy each file that is short of copies, if possible. Returns who then has each."""
        slots = asyncio.Semaphore(_CONCURRENT_COPIES)
        lasting = set(self.lasting(survey))

        async def one(name: str) -> list[str]:
            holders = [node for node, files in survey.items() if name in files]
            missing = COPIES - len(lasting.intersection(holders))
            if holders and missing > 0:
                targets = [n for n in self._targets(name) if n in survey and n not in holders]
                pull = partial(self._call, method=_PULL, request=_Pull(name, holders))
                async with slots:
                    added, errors = await _on_enough(targets, missing, pull)
                logger.info("copied block file %s to %s %s", name, added, " ".join(errors))
                holders = holders + added
            return sorted(holders)

        return await asyncio.gather(*map(one, names))

    async def block(self, held: Held, index: int) -> NDArray[np.uint8]:
        """A whole block, verified against its digest."""
        name = file_name(held.manifest.job, held.manifest.digests[index])
        try:
            return await self._get(name, held.holders[index])
        except Unavailable as error:
            raise _unreadable(held, index, [str(error)]) from None

    async def records(self, held: Held, items: list[int]) -> Records:
        """The records of `items`, in order, from as few nodes as is easy."""
        manifest, width = held.manifest, held.manifest.solution.strip_width
        words = record_words(manifest.solution.k, manifest.model.weighting.idf)
        names = {
            b: file_name(manifest.job, manifest.digests[b]) for b in {i // width for i in items}
        }
        result = np.empty((len(items), words), np.uint32)
        pending = set(range(len(items)))

        async def ask(node: str, rows: list[int]) -> None:
            files = [names[items[row] // width] for row in rows]
            wanted = Wanted(words, files, [items[row] % width for row in rows])
            timeout_s = _SILENT_NODE_TIMEOUT_S + _DISK_SEEK_S * max(0, len(rows) - 100)
            answer = await self._host.rpc.call(node, _RECORDS, wanted, timeout_s=timeout_s)
            result[rows] = np.frombuffer(answer.records, "<u4").reshape(-1, words)
            pending.difference_update(rows)
            pending.update(rows[i] for i in answer.failed)

        order = self._by_preference({node for b in names for node in held.holders[b]})
        untried = {b: sorted(held.holders[b], key=order.index, reverse=True) for b in names}
        errors: list[str] = []
        while pending:  # each pass uses up one holder of every block that it reads
            source = {}
            for index in {items[row] // width for row in pending}:
                if not untried[index]:
                    raise _unreadable(held, index, errors)
                source[index] = untried[index].pop()
            plan = defaultdict(list)
            for row in pending:
                plan[source[items[row] // width]].append(row)
            failed = await _failures({node: ask(node, rows) for node, rows in plan.items()})
            errors += failed.values()
        return result

    def _targets(self, name: str) -> list[str]:
        """Where a file's copies should go, best first."""
        nodes = self.lasting(self._host.log.live())
        return sorted(nodes, key=lambda node: digest_of(f"{node} {name}".encode()))

    def _by_preference(self, nodes: Iterable[str]) -> list[str]:
        """This node, then those that are up. Each node starts with a different neighbour."""
        live = self._host.log.live()
        return sorted(nodes, key=lambda n: (n != self._node, n not in live, n < self._node, n))

    async def _get(self, name: str, holders: list[str]) -> NDArray[np.uint8]:
        errors = []
        for node in self._by_preference(holders):
            try:
                return (await self._call(node, _GET, name)).payload
            except Unavailable as error:
                errors.append(f"{node}: {error}.")
        raise Unavailable(" ".join(errors))

    async def _call(self, node: str, method: Method[Request, Answer], request: Request) -> Answer:
        """A call that may be slow, but is given up as soon as the node is known to be down."""

        async def down() -> None:
            await self._host.log.until_down(node)
            await asyncio.sleep(_SILENT_NODE_TIMEOUT_S)

        if node == self._node:
            return await self._host.rpc.call(node, method, request, timeout_s=_BLOCK_TIMEOUT_S)
        call = asyncio.create_task(self._host.rpc.call(node, method, request, _BLOCK_TIMEOUT_S))
        watch = asyncio.create_task(down())
        try:
            await asyncio.wait((call, watch), return_when=asyncio.FIRST_COMPLETED)
            if not call.done():
                raise Unavailable(f"node {node} is down")
            return call.result()
        finally:
            call.cancel()
            watch.cancel()

    async def _serve_put(self, file: _File) -> bool:
        await self._host.io(self._store.write, file.name, file.payload)
        return True

    async def _serve_pull(self, pull: _Pull) -> bool:
        return await self._serve_put(_File(pull.name, await self._get(pull.name, pull.sources)))

    async def _serve_get(self, name: str) -> _File:
        return _File(name, await self._host.io(self._store.read, name))

    async def _serve_records(self, wanted: Wanted) -> Found:
        small = len(wanted.files) <= _INLINE_RECORDS
        found = self._store.cached_records(wanted) if small else None
        return found or await self._host.io(self._store.records, wanted)


async def _failures(calls: dict[str, Awaitable[object]]) -> dict[str, str]:
    """Run each node's call at once, and say why those that were unavailable failed."""
    results = await asyncio.gather(*calls.values(), return_exceptions=True)
    for result in results:
        if isinstance(result, BaseException) and not isinstance(result, Unavailable):
            raise result
    outcomes = zip(calls, results, strict=True)
    return {node: f"{node}: {r}." for node, r in outcomes if isinstance(r, Unavailable)}


async def _on_enough(
    nodes: list[str], count: int, call: Callable[[str], Awaitable[object]]
) -> tuple[list[str], list[str]]:
    """Call the first `count` nodes, and the next for each that fails: (successes, errors)."""
    done: list[str] = []
    errors: list[str] = []
    while nodes and (missing := count - len(done)):
        batch, nodes = nodes[:missing], nodes[missing:]
        failed = await _failures({node: call(node) for node in batch})
        done += [node for node in batch if node not in failed]
        errors += failed.values()
    return done, errors


def _unreadable(held: Held, index: int, errors: list[str]) -> Unavailable:
    return Unavailable(
        f"no copy of block {index} of version {held.manifest.version} of model "
        f"{held.manifest.model.name} can be read at this site. {' '.join(errors)}"
    )
