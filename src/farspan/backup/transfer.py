"""Moves files between one node's disk and the store, as the leader asks."""

import asyncio
import contextlib
from collections.abc import Awaitable, Callable, Iterator, Mapping, Sequence
from concurrent.futures import ThreadPoolExecutor
from typing import Any, NamedTuple, TypeVar, TypeVarTuple

import numpy as np
from msgspec import Struct

from farspan.backup.api import Location
from farspan.backup.manifest import KINDS, Item
from farspan.backup.repository import FILES, Repository
from farspan.concurrency import first_of, together, together_within
from farspan.disk import write_durably
from farspan.errors import BadInput, NotFound, Unavailable
from farspan.failpoints import failpoint
from farspan.rows.service import RowService
from farspan.rows.storage.store import Whole
from farspan.sitelog.host import Host
from farspan.transport import keys
from farspan.transport.api import Answer, Method, Request
from farspan.versions.service import VersionService

THREADS = 4  # each holds one file in memory, twice
FILES_A_CALL = 32
CALLS_A_NODE = 2  # so that its threads have work while the last files of one call end
CALL_TIMEOUT_S = 1800.0
SHORT_TIMEOUT_S = 120.0

Args = TypeVarTuple("Args")
Result = TypeVar("Result")


class Task(Struct, frozen=True, array_like=True):
    item: Item
    copy: str  # its name on the node
    check_first: bool = False  # an upload is needed only if the stored file is damaged


class Order(Struct, frozen=True):
    location: Location
    secret: bytes
    tasks: list[Task]


Moved = int | str
"""The bytes that a task moved, or why it failed at this node."""

GREET: Method[tuple[Location, str], bytes] = Method("backup.greet", tuple[Location, str], bytes)
"""Checks that a node sees a file that the leader has written, and gives the node's public key."""
UPLOAD: Method[Order, list[Moved]] = Method("backup.upload", Order, list[Moved])
DOWNLOAD: Method[Order, list[Moved]] = Method("backup.download", Order, list[Moved])


class Done(NamedTuple):
    node: str
    task: Task
    moved: Moved


class Transfer:
    """It has threads of its own, so that a store that hangs holds up nothing else."""

    def __init__(self, host: Host, rows: RowService, versions: VersionService) -> None:
        self._host = host
        self._store = rows.store
        self._blocks = versions.blocks
        self._pool = ThreadPoolExecutor(THREADS, "backup")
        host.rpc.serve(GREET, lambda request: self.run(self._greet, *request))
        host.rpc.serve(UPLOAD, lambda order: self._serve(self._upload, order))
        host.rpc.serve(DOWNLOAD, self._serve_download)

    async def run(self, fn: Callable[[*Args], Result], *args: *Args) -> Result:
        """Run blocking work on the store."""
        return await asyncio.get_running_loop().run_in_executor(self._pool, fn, *args)

    async def open(self, location: Location) -> Repository:
        return await self.run(Repository, location, self._host.config.site)

    async def ask_all(self, method: Method[Request, Answer], request: Request) -> dict[str, Answer]:
        """The answers of the nodes that are up."""
        answers = {}

        async def ask(node: str) -> None:
            with contextlib.suppress(Unavailable):
                answers[node] = await self._call(node, method, request, SHORT_TIMEOUT_S)

        await together(map(ask, self._host.log.live()))
        return dict(sorted(answers.items()))

    async def distribute(
        self,
        method: Method[Order, list[Moved]],
        location: Location,
        secret: bytes,
        plan: Mapping[str, Sequence[Task]],
        on_done: Callable[[Done], None],
    ) -> None:
        """Have all nodes do their tasks at once. One that fails a call gets no more."""
        failed: dict[str, str] = {}

        def call_for(node: str) -> Callable[[list[Task]], Awaitable[None]]:
            async def call(tasks: list[Task]) -> None:
                if node not in failed:
                    try:
                        order = Order(location, secret, tasks)
                        answer = await self._call(node, method, order, CALL_TIMEOUT_S)
                    except Unavailable as error:
                        failed[node] = str(error)
                for i, task in enumerate(tasks):
                    on_done(Done(node, task, failed.get(node) or answer[i]))

            return call

        await together(
            together_within(asyncio.Semaphore(CALLS_A_NODE), call_for(node), _calls(tasks))
            for node, tasks in plan.items()
        )

    async def _call(
        self, node: str, method: Method[Request, Answer], request: Request, timeout_s: float
    ) -> Answer:
        host = self._host
        call = host.rpc.call(node, method, request, timeout_s)
        return await first_of(call, host.fail_when_down(node))

    def _greet(self, location: Location, probe: str) -> bytes:
        config = self._host.config
        try:
            Repository(location, config.site).read(FILES, probe)
        except NotFound:
            raise BadInput(
                f"node {config.node} does not see what another node has written to {location}; "
                "a folder must be shared by all nodes, at the same path"
            ) from None
        return keys.public_bytes(keys.load_private(config.key_file).public_key())

    async def _serve_download(self, order: Order) -> list[Moved]:
        await self._host.log.sync()  # so that this node's sweepers know of the restore
        return await self._serve(self._download, order)

    async def _serve(
        self, move: Callable[[Repository, bytes, Task], int], order: Order
    ) -> list[Moved]:
        repository = await self.open(order.location)

        async def one(task: Task) -> Moved:
            try:
                return await self.run(move, repository, order.secret, task)
            except Unavailable as error:
                return str(error)

        return await together(map(one, order.tasks))

    def _upload(self, repository: Repository, secret: bytes, task: Task) -> int:
        if task.check_first and is_intact(repository, secret, task.item):
            return 0
        failpoint("backup.before_upload")
        return put(repository, secret, task.item, self._read(task))

    def _download(self, repository: Repository, secret: bytes, task: Task) -> int:
        failpoint("backup.before_download")
        if self._has(task):
            return 0
        try:
            content = np.frombuffer(get(repository, secret, task.item), np.uint8)
        except NotFound as error:  # the leader has seen it
            raise NotFound(
                f"node {self._host.config.node} finds that {error}; a folder must be shared by all "
                "nodes, at the same path"
            ) from None
        if task.item.kind == "rows":
            self._store.reserves.keep()
            write_durably(self._store.folder / task.copy, content)
        else:
            self._blocks.write(task.copy, content)
        return len(content)

    def _read(self, task: Task) -> Any:
        """This node's copy, checked against its digest."""
        if task.item.kind != "rows":
            return self._blocks.read(task.copy)
        content = self._store.verified(Whole(task.copy, task.item.identity))
        if content is None:
            self._store.suspects.add(task.copy)
            raise Unavailable(f"copy {task.copy} is missing or damaged")
        return content

    def _has(self, task: Task) -> bool:
        """An earlier attempt may have written it."""
        if task.item.kind == "rows":
            return self._store.verified(Whole(task.copy, task.item.identity)) is not None
        with contextlib.suppress(Unavailable):
            return task.copy in self._blocks.present and bool(len(self._blocks.read(task.copy)))
        return False


def put(repository: Repository, secret: bytes, item: Item, content: Any) -> int:
    """Returns the size of the stored file."""
    buffers = item.encrypt(secret, content)
    repository.write(FILES, item.file_name(secret), *buffers)
    return sum(map(len, buffers))


def get(repository: Repository, secret: bytes, item: Item) -> bytes:
    name = item.file_name(secret)
    try:
        return item.decrypt(secret, repository.read(FILES, name))
    except keys.Damaged:
        raise BadInput(
            f"{repository.shown(FILES, name)}, which holds {KINDS[item.kind]}, is damaged: its "
            "checksum does not match"
        ) from None


def is_intact(repository: Repository, secret: bytes, item: Item) -> bool:
    try:
        get(repository, secret, item)
    except (BadInput, NotFound):
        return False
    return True


def _calls(tasks: Sequence[Task]) -> Iterator[list[Task]]:
    return (list(tasks[i : i + FILES_A_CALL]) for i in range(0, len(tasks), FILES_A_CALL))
