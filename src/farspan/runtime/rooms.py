"""Each node's room for a job, as the leader asks for it."""

import shutil
from contextlib import suppress

from farspan.concurrency import together
from farspan.config import machine_memory_bytes
from farspan.errors import FarspanError
from farspan.failpoints import level
from farspan.runtime.memory import Room
from farspan.runtime.scratch import Scratch
from farspan.sitelog.host import Host
from farspan.transport.rpc import Method

_ROOM: Method[None, Room] = Method("runtime.room", None, Room)
_TIMEOUT_S = 2.0


def serve_room(host: Host, scratch: Scratch) -> None:
    """Call it on every node."""

    def look() -> Room:
        config = host.config
        free_bytes = int(level("disk.free_bytes")) or shutil.disk_usage(config.data_dir).free
        disk_bytes = free_bytes + scratch.disk_bytes()
        return Room(config.threads, config.memory_bytes, machine_memory_bytes(), disk_bytes)

    host.rpc.serve(_ROOM, lambda _: host.io(look))


async def rooms_of(host: Host) -> list[Room]:
    """Every member's, if any answers. One that is away may come back, so it counts as the best."""

    async def ask(node: str) -> Room | None:
        with suppress(FarspanError):
            return await host.call_while_up(node, _ROOM, None, _TIMEOUT_S)
        return None

    answers = filter(None, await together(map(ask, host.log.live())))
    rooms = sorted(answers, key=lambda room: room.disk_bytes)
    return rooms + rooms[-1:] * (len(host.log.members()) - len(rooms))
