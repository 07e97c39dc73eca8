"""Process-wide settings for a node."""

import gc
import os
import resource
import sys
from contextlib import suppress

from farspan.heap import keep_freed_memory

SWITCH_INTERVAL_S = 0.001  # how long a thread that left a kernel waits for a busy event loop


def tune_process() -> None:
    """Call it after the imports."""
    os.umask(0o077)
    keep_freed_memory()
    sys.setswitchinterval(SWITCH_INTERVAL_S)
    gc.freeze()  # a full collection would walk all of numba, and stall heartbeats
    allow_many_files()


def allow_many_files() -> None:
    """Each scratch file stays open, and a usual shell allows only 1,024."""
    _, most_files = resource.getrlimit(resource.RLIMIT_NOFILE)
    with suppress(ValueError):
        resource.setrlimit(resource.RLIMIT_NOFILE, (most_files, most_files))
