"""Tells a disk that hangs from one that is busy, by trying a small write beside its work.

The first disk is tried once a write to it has taken long. A second disk has no such writes to go
by, and any call on it may be the one that hangs, so it is tried all the time.
"""

import asyncio
import contextlib
import os
import tempfile
from collections.abc import Callable
from concurrent.futures import Future, ThreadPoolExecutor
from functools import partial
from itertools import count
from pathlib import Path

from farspan.disk import LINKED_FOLDERS, longest_write_s, open_reads, write_durably
from farspan.errors import Unavailable

LOOK_S = 0.5
LONG_WRITE_S = 1.0
SECOND_DISK_LOOKS = 4  # from one of its trials to the next
HUNG_LOOKS = 12  # and not seconds, since the process itself may have been paused
STALLED_READ_LOOKS = 60  # no trial can vouch for a read, so it gets longer


async def watch_disks(folder: Path, declare_hung: Callable[[Path | None], None]) -> None:
    """The trials have threads of their own, because a disk that hangs soon holds all the others."""
    inner = (folder / name for name in LINKED_FOLDERS)
    second = [path for path in inner if os.path.islink(path) or os.path.ismount(path)]
    writes = {folder: partial(write_durably, folder / "probe", b"")}
    writes |= {path: partial(_write_unnamed, path) for path in second}
    threads = ThreadPoolExecutor(len(writes), "disk trial")
    trials: dict[Path, tuple[Future[None], int]] = {}  # each with the look at which it began
    reads: dict[object, int] = {}  # the same
    declare_hung(declared := None)
    try:
        for look in count():
            await asyncio.sleep(LOOK_S)
            reads = {token: reads.get(token, look) for token in open_reads(folder)}
            trials = {path: trial for path, trial in trials.items() if not trial[0].done()}
            due = [folder] * (longest_write_s(folder) >= LONG_WRITE_S)
            for path in {*due, *(() if look % SECOND_DISK_LOOKS else second)} - trials.keys():
                trials[path] = threads.submit(_try, writes[path]), look
            hung = [path for path, (_, began) in trials.items() if look - began >= HUNG_LOOKS]
            hung += [folder for began in reads.values() if look - began >= STALLED_READ_LOOKS]
            if (found := min(hung, default=None)) != declared:
                declare_hung(declared := found)
    finally:
        threads.shutdown(wait=False)


def _try(write: Callable[[], None]) -> None:
    with contextlib.suppress(Unavailable, OSError):  # a disk that fails keeps nobody waiting
        write()


def _write_unnamed(folder: Path) -> None:
    with tempfile.TemporaryFile(dir=folder, buffering=0) as file:
        file.write(b"\0")
        os.fsync(file.fileno())
