"""Immutable files on two of the site's nodes: writing them, and reading from whichever is up."""

import asyncio
import os
import random
import secrets
from collections.abc import Sequence
from typing import Annotated, NamedTuple

import numpy as np
from msgspec import Meta, Struct

from farspan.disk import write_durably
from farspan.errors import Unavailable
from farspan.failpoints import failpoint
from farspan.rows import segment
from farspan.rows.commands import Command, apply
from farspan.rows.segment import Bytes, Damaged
from farspan.rows.state import File, State
from farspan.sitelog.host import Host
from farspan.transport.api import Answer, Method, Request

COPIES = 2
COPY_PATTERN = r"\A[0-9]{1,12}-[0-9a-f]{24}\Z"  # the epoch, then a random part
PATIENCE_S = 3.0  # before another node is tried, plus the time to move the bytes
SLOW_BYTES_PER_S = 10e6
CALL_TIMEOUT_S = 120.0

Copy = Annotated[str, Meta(pattern=COPY_PATTERN)]


class Write(Struct, array_like=True):
    copy: Copy
    content: np.ndarray


class Read(Struct, array_like=True):
    """The pages of a segment that hold some slots, or without `slots`, a whole file."""

    copy: Copy
    digest: str
    slots: tuple[int, int] | None


class Want(NamedTuple):
    file: str
    slots: tuple[int, int] | None = None


WRITE: Method[Write, None] = Method("rows.write", Write, type(None))
READ: Method[list[Read], list[Bytes | None]] = Method(
    "rows.read", list[Read], list[np.ndarray | None]
)


class Store:
    """The row service's table, and the files that it names."""

    def __init__(self, host: Host) -> None:
        self.host = host
        self.table = host.log.table("rows", State, Command, State(), apply)
        self.folder = host.config.data_dir / "rows"
        self.suspects: set[str] = set()  # copies here that a read found missing or damaged
        host.rpc.serve(WRITE, self._write_here)
        host.rpc.serve(READ, self._read_here)

    @property
    def state(self) -> State:
        return self.table.state

    async def save(self, content: Bytes, digest: str) -> File:
        """Fsync the content on two nodes. It is garbage unless the log names it soon."""
        return File(digest, len(content), await self.write(content, COPIES))

    async def write(self, content: Bytes, count: int, avoid: Sequence[str] = ()) -> dict[str, str]:
        """Fsync `count` new copies, passing over nodes that fail or are slow."""
        log = self.host.log
        if len(self.open_nodes()) < COPIES:
            await log.sync()
            await log.changed(PATIENCE_S / 10)  # liveness follows an election
        spare = [node for node in self.open_nodes() if node not in avoid]
        random.shuffle(spare)
        writing: dict[asyncio.Task[None], tuple[str, str]] = {}
        copies: dict[str, str] = {}
        causes: list[str] = []
        slow = 0
        try:
            while len(copies) < count:
                if len(copies) + len(writing) + len(spare) < count:
                    raise Unavailable(
                        f"site {self.host.config.site} cannot keep copies on {COPIES} nodes: "
                        + ("; ".join(causes) or f"only {self.open_nodes()} take rows")
                    )
                while spare and len(copies) + len(writing) < count + slow:
                    node, copy = spare.pop(), f"{self.state.epoch}-{secrets.token_hex(12)}"
                    call = self.ask(node, WRITE, Write(copy, content), CALL_TIMEOUT_S)
                    writing[asyncio.create_task(call)] = node, copy
                done, _ = await asyncio.wait(
                    writing, timeout=_patience_s(len(content)), return_when="FIRST_COMPLETED"
                )
                slow += not done
                for task in done:
                    node, copy = writing.pop(task)
                    if error := task.exception():
                        causes.append(f"node {node}: {error}")
                    elif len(copies) < count:
                        copies[node] = copy
        finally:
            for task in writing:
                task.cancel()
        return copies

    async def read(self, wants: Sequence[Want], expected_bytes: int = 0) -> list[Bytes]:
        """Checked bytes for every want, with one call to each node that is needed."""
        if any(want.file not in self.state.files for want in wants):
            raise Unavailable("compaction has replaced a file of rows")
        files = [self.state.files[want.file] for want in wants]
        choices = [self._by_preference(file) for file in files]
        found: dict[int, Bytes] = {}

        async def read_from(node: str, reads: dict[int, Read], timeout_s: float) -> None:
            try:
                answers = await self.ask(node, READ, list(reads.values()), timeout_s)
            except Unavailable:
                return
            found.update((i, got) for i, got in zip(reads, answers, strict=True) if got is not None)

        for attempt in range(2 * COPIES):  # each copy with little patience, then with much
            plan: dict[str, dict[int, Read]] = {}
            for i in set(range(len(wants))) - set(found):
                node, copy = choices[i][attempt % len(choices[i])]
                plan.setdefault(node, {})[i] = Read(copy, files[i].digest, wants[i].slots)
            timeout_s = _patience_s(expected_bytes) if attempt < COPIES else CALL_TIMEOUT_S
            await asyncio.gather(*(read_from(*call, timeout_s) for call in plan.items()))
            if len(found) == len(wants):
                return [found[i] for i in range(len(wants))]
        missing = min(set(range(len(wants))) - set(found))
        raise Unavailable(
            f"no intact copy of row file {wants[missing].file} can be read at site "
            f"{self.host.config.site}; it is kept on nodes {' and '.join(files[missing].copies)}"
        )

    async def ask(
        self, node: str, method: Method[Request, Answer], request: Request, timeout_s: float
    ) -> Answer:
        """Call a node, and give up as soon as the site sees it go down."""
        host = self.host
        if node == host.config.node:
            return await host.rpc.call(node, method, request, None)
        if node not in host.log.live():
            return await host.rpc.call(node, method, request, min(timeout_s, PATIENCE_S))
        call = asyncio.create_task(host.rpc.call(node, method, request, timeout_s))
        down = asyncio.create_task(host.log.until_down(node))
        try:
            await asyncio.wait([call, down], return_when="FIRST_COMPLETED")
            if not call.done():
                raise Unavailable(f"node {node} went down")
            return call.result()
        finally:
            call.cancel()
            down.cancel()

    def open_nodes(self) -> list[str]:
        """The nodes that take new copies."""
        members = self.host.log.members()
        return [n for n in self.host.log.live() if n in members and not members[n].draining]

    def read_copy(self, read: Read) -> Bytes | None:
        """Read from this node's disk. None if the copy is missing or damaged."""
        try:
            with open(self.folder / read.copy, "rb", buffering=0) as file:
                if read.slots is None:
                    content = file.read()
                    if segment.digest_of(content) != read.digest:
                        raise Damaged("it fails its checksum")
                    return np.frombuffer(content, np.uint8)
                return segment.read_pages(
                    lambda size, offset: os.pread(file.fileno(), size, offset),
                    os.fstat(file.fileno()).st_size,
                    *read.slots,
                )
        except (OSError, Damaged):
            return None

    def _by_preference(self, file: File) -> list[tuple[str, str]]:
        live, here = self.host.log.live(), self.host.config.node

        def rank(copy: tuple[str, str]) -> tuple[bool, bool, bool, float]:
            node = copy[0]
            return node in file.damaged, node != here, node not in live, random.random()

        return sorted(file.copies.items(), key=rank)

    async def _write_here(self, write: Write) -> None:
        if self.state.expired(write.copy):
            raise Unavailable("the copy arrived too late")
        await self.host.io(self._write, write)

    def _write(self, write: Write) -> None:
        failpoint("rows.before_copy")
        write_durably(self.folder / write.copy, write.content)
        failpoint("rows.after_copy")

    async def _read_here(self, reads: list[Read]) -> list[Bytes | None]:
        answers = await self.host.io(lambda: [self.read_copy(read) for read in reads])
        self.suspects.update(r.copy for r, got in zip(reads, answers, strict=True) if got is None)
        return answers


def _patience_s(size_bytes: int) -> float:
    return PATIENCE_S + size_bytes / SLOW_BYTES_PER_S
