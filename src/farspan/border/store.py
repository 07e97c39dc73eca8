"""One node's messages, in checksummed packs. They are never synced: a lost one is made again.

A pack is a header, a list of its messages' names, sizes and digests, and then their payloads.
"""

import asyncio
import contextlib
import hashlib
import os
import secrets
import shutil
import struct
import time
from collections import OrderedDict
from collections.abc import Collection
from pathlib import Path
from typing import NamedTuple

import msgspec
from msgspec import Struct

from farspan.border.frames import Count, decode
from farspan.border.messages import MessageName
from farspan.disk import write_atomically
from farspan.errors import BadInput
from farspan.failpoints import failpoint
from farspan.sitelog.host import Host
from farspan.specs import Name
from farspan.transport.api import Method

HEADER = struct.Struct("<7sBI32s")  # magic, version, bytes of the list, its digest
MAGIC = b"FSPNmsg"
VERSION = 1
MAX_LIST_BYTES = 2**20
HASH_IN_THREAD_BYTES = 256 * 2**10
MAX_CACHE_BYTES = 96 * 2**20
CACHE_SHARE = 1 / 24  # of the node's memory budget
ENTRY_BYTES = 512  # what holding a message in memory costs beyond its payload


class Message(NamedTuple):
    payload: bytes
    digest: bytes  # SHA-256

    @property
    def memory_bytes(self) -> int:
        return len(self.payload) + ENTRY_BYTES


class Where(Struct, frozen=True, array_like=True):
    job: Name
    name: MessageName


class Pack(Struct, frozen=True, array_like=True):
    job: Name
    messages: list[tuple[MessageName, Message]]


class _Place(NamedTuple):
    path: Path
    offset: int
    size_bytes: int
    digest: bytes


_Listing = list[tuple[MessageName, Count, bytes]]
_Index = dict[MessageName, _Place]

KEEP = Method[Pack, None]("border.keep", Pack, None)
NAMES = Method[str, list[MessageName]]("border.names", Name, list[MessageName])
READ = Method[Where, Message | None]("border.read", Where, Message | None)


async def hashed(host: Host, payload: bytes) -> Message:
    if len(payload) < HASH_IN_THREAD_BYTES:
        return _hashed(payload)
    return await host.io(_hashed, payload)


class Store:
    """The packs, and the most recent messages in memory."""

    def __init__(self, host: Host) -> None:
        self._host = host
        self._folder = host.config.data_dir / "messages"
        self._indexes: dict[str, asyncio.Task[_Index]] = {}
        self._cache: OrderedDict[Where, Message] = OrderedDict()
        self._cache_bytes = 0
        self._max_cache_bytes = min(MAX_CACHE_BYTES, CACHE_SHARE * host.config.memory_bytes)
        host.rpc.serve(KEEP, self._keep)
        host.rpc.serve(NAMES, self._names)
        host.rpc.serve(READ, self.read)

    async def read(self, where: Where) -> Message | None:
        """This node's copy, or None if it has no intact one."""
        if where in self._cache:
            return self._cache[where]
        index = await self._index(where.job)
        if (place := index.get(where.name)) is None:
            return None
        message = await self._host.io(_read_message, place)
        if message is not None:
            self._remember(where, message)
        elif index.get(where.name) is place:
            del index[where.name]
        return message

    def _remember(self, where: Where, message: Message) -> None:
        self._forget(where)
        self._cache[where] = message
        self._cache_bytes += message.memory_bytes
        while self._cache_bytes > self._max_cache_bytes:
            self._forget(next(iter(self._cache)))

    def keep_only(self, jobs: Collection[str]) -> None:
        """Drop the messages of all other jobs."""
        for where in [where for where in self._cache if where.job not in jobs]:
            self._forget(where)
        self._indexes = {job: index for job, index in self._indexes.items() if job in jobs}
        # ServedMethod now, so that a job which starts before the thread does is left alone.
        with contextlib.suppress(FileNotFoundError):
            ended = [folder for folder in self._folder.iterdir() if folder.name not in jobs]
            for folder in ended:
                self._host.spawn(self._host.io(shutil.rmtree, folder, True))

    async def _index(self, job: str) -> _Index:
        index = self._indexes.get(job)
        if index is None:
            index = self._host.spawn(self._host.io(read_index, self._folder / job))
            self._indexes[job] = index
        return index.result() if index.done() else await asyncio.shield(index)

    async def _names(self, job: str) -> list[MessageName]:
        return list(await self._index(job))

    async def _keep(self, pack: Pack) -> None:
        index = await self._index(pack.job)
        index.update(await self._host.io(write_pack, self._folder / pack.job, pack.messages))
        for name, message in pack.messages:
            self._remember(Where(pack.job, name), message)

    def _forget(self, where: Where) -> None:
        if (message := self._cache.pop(where, None)) is not None:
            self._cache_bytes -= message.memory_bytes


def write_pack(folder: Path, messages: list[tuple[MessageName, Message]]) -> _Index:
    path = folder / f"{time.time_ns():020d}-{secrets.token_hex(4)}.pack"
    listing = [(name, len(message.payload), message.digest) for name, message in messages]
    listed = _hashed(msgspec.msgpack.encode(listing))
    header = HEADER.pack(MAGIC, VERSION, len(listed.payload), listed.digest)
    failpoint("border.before_store")
    write_atomically(path, header, listed.payload, *(message.payload for _, message in messages))
    failpoint("border.after_store")
    return _places(path, HEADER.size + len(listed.payload), listing)


def read_index(folder: Path) -> _Index:
    """Where each message is. A pack that a power cut tore counts as empty."""
    index: _Index = {}
    for path in sorted(folder.glob("*.pack")):
        with contextlib.suppress(OSError, struct.error), path.open("rb") as file:
            magic, version, size_bytes, digest = HEADER.unpack(file.read(HEADER.size))
            listed = _hashed(file.read(min(size_bytes, MAX_LIST_BYTES)))
            if (magic, digest) != (MAGIC, listed.digest):
                continue
            if version != VERSION:
                raise BadInput(f"{path} has version {version}; this release reads {VERSION}")
            places = _places(path, file.tell(), decode(listed.payload, _Listing))
            end = file.seek(0, os.SEEK_END)
            index.update({n: p for n, p in places.items() if p.offset + p.size_bytes <= end})
    return index


def _places(path: Path, offset: int, listing: _Listing) -> _Index:
    places = {}
    for name, size_bytes, digest in listing:
        places[name] = _Place(path, offset, size_bytes, digest)
        offset += size_bytes
    return places


def _read_message(place: _Place) -> Message | None:
    try:
        with place.path.open("rb", buffering=0) as file:
            message = _hashed(os.pread(file.fileno(), place.size_bytes, place.offset))
    except OSError:
        return None
    return message if message.digest == place.digest else None


def _hashed(payload: bytes) -> Message:
    return Message(payload, hashlib.sha256(payload).digest())
