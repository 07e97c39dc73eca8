"""While an admin has the tap on, keeps every payload that leaves, named by its hash."""

import asyncio
import contextlib
import shutil
from collections.abc import Sequence
from typing import Annotated

from msgspec import Meta

from farspan.border.accounts import BorderState, Command, SetTap
from farspan.border.store import Message
from farspan.disk import write_atomically
from farspan.errors import NotFound, Unavailable
from farspan.sitelog.host import Host
from farspan.sitelog.table import Table
from farspan.transport.api import Method

MAX_TAP_BYTES = 4 * 2**30  # for each run of a node's process

Sha256 = Annotated[str, Meta(pattern=r"\A[0-9a-f]{64}\Z")]
READ = Method[str, bytes | None]("audit.payload", Sha256, bytes | None)


class Tap:
    """The payloads stay on the gateway that sent them, until the tap is turned off."""

    def __init__(self, host: Host, table: Table[BorderState, Command]) -> None:
        self._host = host
        self._table = table
        self._folder = host.config.data_dir / "tap"
        self._kept_bytes = 0
        host.rpc.serve(READ, lambda sha256: host.io(self._read, sha256))
        host.keep_running("border.clear_tap", self._clear_when_off)

    async def turn(self, on: bool) -> None:
        await self._table.propose(SetTap(on))

    async def keep(self, messages: Sequence[Message]) -> None:
        if self._table.state.tap and self._kept_bytes < MAX_TAP_BYTES:
            self._kept_bytes += sum(len(message.payload) for message in messages)
            with contextlib.suppress(Unavailable):  # a full disk must not stop the border
                await self._host.io(self._write, messages)

    async def payload(self, sha256: str) -> bytes:
        calls = [self._host.rpc.call(node, READ, sha256) for node in self._host.log.live()]
        for answer in await asyncio.gather(*calls, return_exceptions=True):
            if isinstance(answer, bytes):
                return answer
        raise NotFound(f"no live node has the payload {sha256}; was the tap on when it left?")

    def _write(self, messages: Sequence[Message]) -> None:
        for payload, digest in messages:
            write_atomically(self._folder / digest.hex(), payload)

    def _read(self, sha256: str) -> bytes | None:
        path = self._folder / sha256
        return path.read_bytes() if path.exists() else None

    async def _clear_when_off(self) -> None:
        log = self._host.log
        while True:
            await log.until(lambda: log.caught_up and not self._table.state.tap)
            await self._host.io(shutil.rmtree, self._folder, True)
            self._kept_bytes = 0
            await log.until(lambda: self._table.state.tap)
