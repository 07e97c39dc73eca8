"""Tells a disk that hangs from one that is busy with a long write."""

import asyncio
import contextlib
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from farspan.disk import longest_write_s, open_reads, write_durably
from farspan.errors import Unavailable

LOOK_S = 0.5
LONG_WRITE_S = 1.0  # from then on, a small write is tried beside it
HUNG_LOOKS = 12  # and not seconds, since the process itself may have been paused
STALLED_READ_LOOKS = 60  # no trial can vouch for a read, so it gets longer


async def watch_disk(folder: Path, declare_hung: Callable[[bool], None]) -> None:
    """The trial has a thread of its own, because a disk that hangs soon holds all the others."""
    thread = ThreadPoolExecutor(1, "disk trial")
    reads: dict[object, int] = {}  # how many looks each has lasted
    try:
        while True:
            await asyncio.sleep(LOOK_S)
            reads = {token: reads.get(token, 0) + 1 for token in open_reads(folder)}
            if stalled := {token for token, looks in reads.items() if looks > STALLED_READ_LOOKS}:
                declare_hung(True)
                while stalled & open_reads(folder):
                    await asyncio.sleep(LOOK_S)
                declare_hung(False)
            if longest_write_s(folder) < LONG_WRITE_S:
                continue
            trial, looks = thread.submit(_try_write, folder), 0
            while not trial.done():
                if (looks := looks + 1) > HUNG_LOOKS:
                    declare_hung(True)
                await asyncio.sleep(LOOK_S)
            declare_hung(False)
    finally:
        thread.shutdown(wait=False)


def _try_write(folder: Path) -> None:
    with contextlib.suppress(Unavailable):  # a disk that fails does not keep anyone waiting
        write_durably(folder / "probe", b"")
