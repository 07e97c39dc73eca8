"""Logs where the event loop was, whenever one step holds it for long.

The site log's heartbeats run on that loop, so a long step can cost a leader its place.
"""

import asyncio
import logging
import sys
import threading
import time
import traceback
from pathlib import Path
from typing import NoReturn

LONG_S = 0.5
_BEAT_S = 0.05
_FRAMES = 4

logger = logging.getLogger(__name__)


def watch_loop() -> None:
    """Call it on the loop, which must run until the process ends."""
    lateness = _Lateness()
    threading.Thread(target=lateness.look, name="lag", daemon=True).start()
    lateness.beat()


class _Lateness:
    """The loop notes that it is late. A thread looks at its stack meanwhile, if it gets to run."""

    def __init__(self) -> None:
        self._thread, self._place = threading.get_ident(), ""
        self._due_s, self._cpu_s = time.monotonic(), time.thread_time()

    def beat(self) -> None:
        """Little CPU time means that it waited: for a core, a disk or the interpreter's lock."""
        now_s, cpu_s = time.monotonic(), time.thread_time()
        if (held_s := now_s - self._due_s) > LONG_S:
            times = {"held_s": round(held_s, 2), "cpu_s": round(cpu_s - self._cpu_s, 2)}
            logger.info("the event loop was held", extra=times | {"place": self._place})
        self._due_s, self._cpu_s, self._place = now_s + _BEAT_S, cpu_s, ""
        asyncio.get_running_loop().call_later(_BEAT_S, self.beat)

    def look(self) -> NoReturn:
        while True:
            time.sleep(LONG_S / 4)
            if not self._place and time.monotonic() > self._due_s + LONG_S / 2:
                self._place = _place_of(self._thread)


def _place_of(thread: int) -> str:
    frames = traceback.walk_stack(sys._current_frames()[thread])
    places = [
        f"{Path(frame.f_code.co_filename).name}:{line} {frame.f_code.co_name}"
        for frame, line in frames
        if frame.f_globals.get("__name__", "").startswith("farspan.")
    ]
    return " < ".join(places[:_FRAMES])
