"""Immutable files on two or three nodes: writing them, and reading from whichever is up."""

import asyncio
import logging
import os
import secrets
from collections import defaultdict
from collections.abc import Awaitable, Callable, Collection, Mapping, Sequence
from contextlib import suppress
from functools import cache
from itertools import compress, cycle
from random import random, shuffle
from typing import Annotated

import numpy as np
from msgspec import Meta, Struct

from farspan.concurrency import in_turns
from farspan.disk import is_lost, reading_from, write_durably
from farspan.errors import Refused, Unavailable
from farspan.failpoints import failpoint
from farspan.kernels.jit import frozen
from farspan.placement import MIN_COPIES
from farspan.rows.commands import Command, apply
from farspan.rows.segments import pages, records
from farspan.rows.segments.pages import Bytes, Span
from farspan.rows.segments.records import Words
from farspan.rows.segments.segment import digest_of
from farspan.rows.state import File, Segment, State
from farspan.rows.storage.reserve import Reserves
from farspan.sitelog.host import Host
from farspan.transport.api import Answer, Method, Request

COPY_PATTERN = r"\A[0-9]{1,12}-[0-9a-f]{24}\Z"  # the epoch, then a random part
PATIENCE_S = 3.0  # before another node is tried, plus the time to move the bytes
SLOW_BYTES_PER_S = 10e6
CALL_TIMEOUT_S = 120.0
LOOK_TIMEOUT_S = 10.0
COPIES_A_CALL = 2**14  # that a node is asked to look for

logger = logging.getLogger(__name__)

Copy = Annotated[str, Meta(pattern=COPY_PATTERN)]


class Write(Struct, array_like=True):
    copy: Copy
    content: np.ndarray
    urgent: bool = False  # it may use the disk's reserve
    new_rows: bool = False  # it must leave all of that, where a rewrite leaves the least


class Range(Struct, array_like=True, frozen=True):
    """Some slots of a segment, which is named by its file id or by one of its copies."""

    name: Copy
    start: int
    stop: int


class Pages(Struct, array_like=True):
    words: np.ndarray
    spans: list[Span | None]  # None where the copy is missing, damaged or of an unknown format
    unknown: dict[int, str] = {}  # by index, what is known of the latter
    sizes_bytes: list[int] = []  # of the copies, which the reader holds against the log


class Whole(Struct, array_like=True):
    copy: Copy
    digest: str


WRITE: Method[Write, None] = Method("rows.write", Write, type(None))
READ_PAGES: Method[list[Range], Pages] = Method("rows.read_pages", list[Range], Pages)
READ_WHOLE: Method[Whole, Bytes] = Method("rows.read_whole", Whole, np.ndarray)
LACKS: Method[list[Copy], list[str]] = Method("rows.lacks", list[Copy], list[str])
CHECK: Method[Whole, None] = Method("rows.check", Whole, type(None))


class Store:
    """The row service's table, and the files that it names."""

    def __init__(self, host: Host) -> None:
        self.host = host
        self.table = host.log.table("rows", State, Command, State(), apply)
        self.folder = host.config.data_dir / "rows"
        self.suspects: set[str] = set()  # copies here that a read found missing or damaged
        self.caches: list[Callable[[], Awaitable[None]]] = []  # each rids one of erased rows
        self.reserves = Reserves(host)
        host.rpc.serve(CHECK, self._check_here)
        host.rpc.serve(LACKS, lambda copies: host.io(self._lacks, copies))
        host.rpc.serve(WRITE, self._write_here)
        host.rpc.serve(READ_PAGES, self._read_pages_here)
        host.rpc.serve(READ_WHOLE, self.read_own)

    @property
    def state(self) -> State:
        return self.table.state

    async def save(
        self,
        content: Bytes,
        digest: str,
        urgent: bool = False,
        new_rows: bool = False,
        preferred: Collection[str] = (),
    ) -> File:
        """Fsync the content on enough nodes. It is garbage unless the log names it soon."""
        copies = await self.write(content, urgent=urgent, new_rows=new_rows, preferred=preferred)
        kept = self.host.log.placement().best(copies)
        return File(digest, len(content), {node: copies[node] for node in kept})

    async def write(
        self,
        content: Bytes,
        held: Collection[str] = (),
        only: str | None = None,
        urgent: bool = False,
        new_rows: bool = False,
        preferred: Collection[str] = (),
    ) -> dict[str, str]:
        """Fsync the copies that a file on `held` lacks, and return them. There may be extra ones.

        A node that fails is passed over. One that is slow is awaited only if no other would do.
        """
        log = self.host.log
        if not log.placement().is_enough(self.open_nodes()):
            await log.sync()
            await log.changed(PATIENCE_S / 10)  # liveness follows an election
        order = [only] if only else list(log.members())
        shuffle(order)
        order = sorted(log.slow_last(order), key=lambda node: node not in preferred)
        writing: dict[asyncio.Task[None], tuple[str, str]] = {}
        copies: dict[str, str] = {}
        failed: dict[str, str] = {}  # by node, the cause
        slow: set[str] = set()
        try:
            while True:  # each node is tried once
                placement, holders, up = log.placement(), {*held, *copies}, set(self.open_nodes())
                usable = [node for node in order if node in up and node not in failed]
                if not placement.is_enough(holders.union(usable)):
                    raise Unavailable(
                        f"site {self.host.config.site} cannot keep copies on "
                        f"{placement.describe_enough()}: "
                        + ("; ".join(failed.values()) or f"only {sorted(up)} take rows")
                    )
                if not placement.targets(holders, usable):
                    return copies
                busy = {node for node, _ in writing.values()}
                idle = [node for node in usable if node not in busy]
                for node in placement.targets(holders | (busy - slow), idle):
                    copy = f"{self.state.epoch}-{secrets.token_hex(12)}"
                    wanted = Write(copy, content, urgent, new_rows)
                    call = self.ask(node, WRITE, wanted, CALL_TIMEOUT_S)
                    writing[asyncio.create_task(call)] = node, copy
                done, _ = await asyncio.wait(
                    writing, timeout=_patience_s(len(content)), return_when="FIRST_COMPLETED"
                )
                if not done:
                    slow.update(node for node, _ in writing.values())
                for task in done:
                    node, copy = writing.pop(task)
                    if error := task.exception():
                        failed[node] = f"node {node}: {error}"
                    else:
                        copies[node] = copy
        finally:
            for task in writing:
                task.cancel()

    async def read_pages(
        self,
        ranges: Sequence[Range],
        expected_bytes: int,
        segments: Mapping[str, Segment] = {},
    ) -> tuple[list[Words], list[Span]]:
        """Checked pages for every range, and where each lies in the buffers' concatenation.

        An answer counts only if it accounts for all that the log says of its file.
        """
        choices = self._by_preference([each.name for each in ranges])
        files = [self.state.files[each.name] for each in ranges]
        most = max(map(len, choices), default=MIN_COPIES)
        buffers: list[Words] = []
        spans: dict[int, Span] = {}
        unknown: defaultdict[int, dict[str, str]] = defaultdict(dict)  # by range and node

        async def read_from(node: str, wanted: dict[int, Range], timeout_s: float) -> None:
            with suppress(Unavailable):
                answer = await self.ask(node, READ_PAGES, list(wanted.values()), timeout_s)
                due = [(ranges[i], files[i], segments.get(ranges[i].name)) for i in wanted]
                wrong = _at_odds(answer, due)
                base = sum(map(len, buffers))
                buffers.append(answer.words)
                for place, (i, span) in enumerate(zip(wanted, answer.spans, strict=True)):
                    if place in wrong:
                        self.host.spawn(self._doubt(node, Whole(wanted[i].name, files[i].digest)))
                    elif span:
                        spans[i] = base + span[0], base + span[1]
                    elif place in answer.unknown:
                        unknown[i][node] = answer.unknown[place]

        for attempt, timeout_s in enumerate(_timeouts_s(expected_bytes, most)):
            plan: dict[str, dict[int, Range]] = {}
            for i, each in enumerate(ranges):
                if i not in spans:
                    node, copy = choices[i][attempt % len(choices[i])]
                    plan.setdefault(node, {})[i] = Range(copy, each.start, each.stop)
            await asyncio.gather(*(read_from(*call, timeout_s) for call in plan.items()))
            if len(spans) == len(ranges):
                return buffers, [spans[i] for i in range(len(ranges))]
        for i, causes in unknown.items():
            if i not in spans and len(causes) == len(choices[i]):
                node, copy = min(choices[i])
                raise Refused(
                    f"site {self.host.config.site} cannot read a file of rows, such as {copy} on "
                    f"node {node}: {causes[node]}. Run the release that wrote it"
                )
        raise self._unreadable(next(choices[i] for i in range(len(ranges)) if i not in spans))

    async def _doubt(self, node: str, whole: Whole) -> None:
        logger.warning("copy %s on node %s lacks what the site log says it has", whole.copy, node)
        with suppress(Unavailable):
            await self.ask(node, CHECK, whole, CALL_TIMEOUT_S)

    async def read_whole(self, name: str) -> Bytes:
        """A checked file."""
        return await self._ask_a_holder(name, READ_WHOLE)

    async def check(self, name: str) -> None:
        """Raise Unavailable unless some copy of a file reads back whole."""
        await self._ask_a_holder(name, CHECK)

    async def short_of_copies(self, names: Sequence[str]) -> set[str]:
        """The files that could not be acknowledged now, by what their holders find on their disks.

        Raises Unavailable if too few nodes answer for any file to be.
        """
        files, placement = (
            {name: self.state.files[name] for name in names},
            self.host.log.placement(),
        )
        holders: dict[str, tuple[str, ...]] = dict.fromkeys(names, ())
        by_node = defaultdict[str, dict[str, str]](dict)  # the file that each copy there is of
        async for name, file in in_turns(files.items()):
            for node in file.intact_on(file.copies):
                by_node[node][file.copies[node]] = name

        async def look(node: str) -> bool:
            own = by_node[node]
            copies = list(own)
            with suppress(Unavailable):
                for at in range(0, len(copies), COPIES_A_CALL):
                    some = copies[at : at + COPIES_A_CALL]
                    for copy in await self.ask(node, LACKS, some, LOOK_TIMEOUT_S):
                        del own[copy]
                for name in own.values():
                    holders[name] += (node,)
                return True
            return False

        live = self.host.log.live()
        answered = list(compress(live, await asyncio.gather(*map(look, live))))
        if not placement.is_enough(answered):
            raise Unavailable(
                f"site {self.host.config.site} cannot keep copies on "
                f"{placement.describe_enough()}: only {answered} answer"
            )
        is_enough = cache(placement.is_enough)
        return {name for name, nodes in holders.items() if not is_enough(nodes)}

    def _lacks(self, copies: list[str]) -> list[str]:
        return [copy for copy in copies if not os.path.exists(f"{self.folder}/{copy}")]

    async def _ask_a_holder(self, name: str, method: Method[Whole, Answer]) -> Answer:
        (choices,), file = self._by_preference([name]), self.state.files[name]
        timeouts_s = _timeouts_s(file.size_bytes, len(choices))
        for (node, copy), timeout_s in zip(cycle(choices), timeouts_s):
            with suppress(Unavailable):
                return await self.ask(node, method, Whole(copy, file.digest), timeout_s)
        raise self._unreadable(choices)

    async def ask(
        self, node: str, method: Method[Request, Answer], request: Request, timeout_s: float
    ) -> Answer:
        """Like `Host.call_while_up`, but a node that seems down already gets a short try.

        So does this node's own disk, while there is another copy to turn to.
        """
        host = self.host
        if node == host.config.node and timeout_s < CALL_TIMEOUT_S:
            return await host.rpc.call(node, method, request, timeout_s)
        if node == host.config.node or node in host.log.live():
            return await host.call_while_up(node, method, request, timeout_s)
        return await host.rpc.call(node, method, request, min(timeout_s, PATIENCE_S))

    def open_nodes(self) -> list[str]:
        """The nodes that take new copies."""
        members = self.host.log.members()
        return [n for n in self.host.log.live() if n in members and not members[n].draining]

    async def read_own(self, whole: Whole) -> Bytes:
        """A checked copy from this node's disk."""
        content = await self.host.io(self.verified, whole)
        if content is None:
            self.suspects.add(whole.copy)
            raise Unavailable(f"the copy on node {self.host.config.node} is missing or damaged")
        return content

    def verified(self, whole: Whole) -> Bytes | None:
        """Like `read_own`, but it blocks, and gives None for a bad copy."""
        try:
            with reading_from(path := self.folder / whole.copy):
                content = np.frombuffer(path.read_bytes(), np.uint8)
        except OSError as error:
            if not is_lost(error):
                raise Unavailable(f"cannot read copy {whole.copy}: {error.strerror}") from error
            return None
        return content if digest_of(content) == whole.digest else None

    def _by_preference(self, names: Sequence[str]) -> list[list[tuple[str, str]]]:
        """Each file's (node, copy) pairs: intact, here, live and fast first; else at random."""
        files, live, here = self.state.files, set(self.host.log.live()), self.host.config.node
        if any(name not in files for name in names):
            raise Unavailable("compaction has replaced a file of rows")

        slow = self.host.log.slow()

        def ranked(file: File) -> list[tuple[str, str]]:
            nodes = sorted(
                file.copies,
                key=lambda n: (n in file.damaged, n != here, n not in live, n in slow, random()),
            )
            return [(node, file.copies[node]) for node in nodes]

        return [ranked(files[name]) for name in names]

    def _unreadable(self, copies: Sequence[tuple[str, str]]) -> Unavailable:
        places = " and ".join(f"{copy} on node {node}" for node, copy in sorted(copies))
        return Unavailable(
            f"no intact copy of a file of rows can be read at site {self.host.config.site}; "
            f"its copies are {places}. If they are lost, `farspan dataset show` there says what "
            "to load again"
        )

    async def _check_here(self, whole: Whole) -> None:
        await self.read_own(whole)

    async def _write_here(self, write: Write) -> None:
        if self.state.expired(write.copy):
            raise Unavailable("the copy arrived too late")
        await self.host.io(self._write, write)

    def _write(self, write: Write) -> None:
        failpoint("rows.before_copy")
        if not write.urgent:
            self.reserves.keep(write.new_rows)
        write_durably(self.folder / write.copy, write.content)
        failpoint("rows.after_copy")

    async def _read_pages_here(self, ranges: list[Range]) -> Pages:
        answer = await self.host.io(self.pages_of, ranges)
        failed = [i for i, span in enumerate(answer.spans) if not span]
        self.suspects.update(ranges[i].name for i in failed)
        causes = {i: await self._unknown_format(ranges[i].name) for i in failed}
        answer.unknown = {i: cause for i, cause in causes.items() if cause}
        return answer

    def pages_of(self, ranges: Sequence[Range]) -> Pages:
        """Of this node's copies. It blocks."""
        wanted = [(f"{self.folder}/{each.name}", each.start, each.stop) for each in ranges]
        words, spans = pages.read(wanted)
        paths = (path if span else "" for (path, _, _), span in zip(wanted, spans, strict=True))
        return Pages(words, spans, sizes_bytes=list(map(pages.size_bytes, paths)))

    async def _unknown_format(self, copy: str) -> str | None:
        """A file of another release matches its digest, and one with a damaged format does not."""
        if not (cause := await self.host.io(pages.unknown_format, f"{self.folder}/{copy}")):
            return None
        file = next((f for f in self.state.files.values() if copy in f.copies.values()), None)
        if not file or await self.host.io(self.verified, Whole(copy, file.digest)) is None:
            return None
        return cause


def _at_odds(answer: Pages, due: Sequence[tuple[Range, File, Segment | None]]) -> set[int]:
    """The places at which an answer has another size, or other rows, than the log.

    The log counts the rows of whole files only.
    """
    wrong, words = set(), frozen(answer.words)
    for place, (span, size_bytes) in enumerate(zip(answer.spans, answer.sizes_bytes, strict=False)):
        wanted, file, part = due[place]
        if span and size_bytes != file.size_bytes:
            wrong.add(place)
        whole = part if part and wanted.stop - wanted.start == part.slots else None
        if span and whole and records.count(words, *span) != whole.rows:
            wrong.add(place)
    return wrong


def _timeouts_s(size_bytes: int, copies: int) -> list[float]:
    """Each copy is tried with little patience, and then with much."""
    return [_patience_s(size_bytes)] * copies + [CALL_TIMEOUT_S] * copies


def _patience_s(size_bytes: int) -> float:
    return PATIENCE_S + size_bytes / SLOW_BYTES_PER_S
