"""One node's files of messages. They are checksummed and never synced: a lost one is made again."""

import contextlib
import hashlib
import shutil
from collections import OrderedDict
from collections.abc import Collection
from pathlib import Path
from typing import NamedTuple

from msgspec import Struct

from farspan.border.messages import MessageName
from farspan.disk import write_atomically
from farspan.errors import BadInput
from farspan.failpoints import failpoint
from farspan.sitelog.host import Host
from farspan.specs import Name
from farspan.transport.api import Method

MAGIC = b"FSPNmsg"
VERSION = 1
DIGEST_BYTES = 32
HASH_IN_THREAD_BYTES = 64 * 2**10
MAX_CACHE_BYTES = 96 * 2**20
CACHE_SHARE = 1 / 24  # of the node's memory budget
CACHE_ENTRY_BYTES = 512


class Message(NamedTuple):
    payload: bytes
    digest: bytes  # SHA-256


class Where(Struct, frozen=True, array_like=True):
    job: Name
    name: MessageName


class Copies(Struct, frozen=True, array_like=True):
    job: Name
    messages: list[tuple[MessageName, Message]]


KEEP = Method[Copies, None]("border.keep", Copies, None)
NAMES = Method[str, list[MessageName]]("border.names", Name, list[MessageName])
READ = Method[Where, Message | None]("border.read", Where, Message | None)


async def hashed(host: Host, payload: bytes) -> Message:
    if len(payload) < HASH_IN_THREAD_BYTES:
        return _hashed(payload)
    return await host.io(_hashed, payload)


def _hashed(payload: bytes) -> Message:
    return Message(payload, hashlib.sha256(payload).digest())


class Store:
    """The files, and the most recent of them in memory."""

    def __init__(self, host: Host) -> None:
        self._host = host
        self._folder = host.config.data_dir / "messages"
        self._cache: OrderedDict[Where, Message] = OrderedDict()
        self._cache_bytes = 0
        self._max_cache_bytes = min(MAX_CACHE_BYTES, CACHE_SHARE * host.config.memory_bytes)
        host.rpc.serve(KEEP, self._keep)
        host.rpc.serve(NAMES, lambda job: host.io(self._names, job))
        host.rpc.serve(READ, self.read)

    async def read(self, where: Where) -> Message | None:
        """This node's copy, or None if it has no intact one."""
        if where in self._cache:
            return self._cache[where]
        message = await self._host.io(self._read, where)
        if message is not None:
            self.remember(where, message)
        return message

    def remember(self, where: Where, message: Message) -> None:
        self._forget(where)
        self._cache[where] = message
        self._cache_bytes += len(message.payload) + CACHE_ENTRY_BYTES
        while self._cache_bytes > self._max_cache_bytes:
            self._forget(next(iter(self._cache)))

    def keep_only(self, jobs: Collection[str]) -> None:
        """Drop the messages of all other jobs."""
        for where in [where for where in self._cache if where.job not in jobs]:
            self._forget(where)
        # Listed now, so that a job which starts before the thread does is left alone.
        with contextlib.suppress(FileNotFoundError):
            ended = [folder for folder in self._folder.iterdir() if folder.name not in jobs]
            for folder in ended:
                self._host.spawn(self._host.io(shutil.rmtree, folder, True))

    async def _keep(self, copies: Copies) -> None:
        await self._host.io(self._write, copies)
        for name, message in copies.messages:
            self.remember(Where(copies.job, name), message)

    def _forget(self, where: Where) -> None:
        if (message := self._cache.pop(where, None)) is not None:
            self._cache_bytes -= len(message.payload) + CACHE_ENTRY_BYTES

    def _path(self, job: str, name: MessageName) -> Path:
        return self._folder / job / f"{name.kind}.{name.round}.{name.part}.{name.site}"

    def _write(self, copies: Copies) -> None:
        failpoint("border.before_store")
        for name, message in copies.messages:
            header = MAGIC + bytes([VERSION]) + message.digest
            write_atomically(self._path(copies.job, name), header, message.payload)
        failpoint("border.after_store")

    def _read(self, where: Where) -> Message | None:
        path = self._path(where.job, where.name)
        try:
            with path.open("rb", buffering=0) as file:
                header = file.read(len(MAGIC) + 1 + DIGEST_BYTES)
                message = _hashed(file.readall())
        except OSError:
            return None
        if not header.startswith(MAGIC) or header[len(MAGIC) + 1 :] != message.digest:
            return None
        if (version := header[len(MAGIC)]) != VERSION:
            raise BadInput(f"{path} has version {version}; this release reads {VERSION}")
        return message

    def _names(self, job: str) -> list[MessageName]:
        names = []
        for path in (self._folder / job).glob("*"):
            with contextlib.suppress(ValueError, BadInput):  # a temporary file
                kind, round_, part, site = path.name.split(".", 3)
                names.append(MessageName(kind, int(round_), int(part), site))
        return names
