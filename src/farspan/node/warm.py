"""Loads every kernel before a node serves. Compiling one later would stall its heartbeats.

`python -m farspan.node.warm` fills numba's cache ahead of time.
"""

import fcntl
import multiprocessing
import os
import signal
import subprocess
import sys
from collections.abc import Sequence
from concurrent.futures import ProcessPoolExecutor
from contextlib import suppress
from functools import cache
from operator import call

from farspan.codec import warm as codec
from farspan.config import usable_cores
from farspan.kernels import warm as kernels
from farspan.kernels.cache import runs_from_cache
from farspan.kernels.warm import Task

_MOST_WORKERS = 32  # of 150 MB each


def _all_tasks() -> list[Task]:
    from farspan.rows import warm as rows
    from farspan.runtime import checksums
    from farspan.scores import picks

    own = [rows.compile_all, picks.compile_all, checksums.compile_all]
    return [*own, *codec.TASKS, *kernels.all_tasks()]


@cache
def compile_all() -> None:
    """Nodes that share this installation take turns, and each loads what the others compiled."""
    for task in _all_tasks():
        if not runs_from_cache(task):
            with open(__file__, "rb") as turn:
                fcntl.flock(turn, fcntl.LOCK_EX)
                task()


def compile_side_by_side() -> None:
    """Like `compile_all`, but sooner if the cache is empty. Only for a process with no threads."""
    _fill_cache(_all_tasks())
    compile_all()


def cache_is_filled() -> bool:
    """Going by one kernel that nearly every job needs."""
    return runs_from_cache(kernels.compile_short_product)


def compile_for_job(width: int, crowded: bool) -> None:
    """Have other processes compile what most jobs of this kind need."""
    command = [sys.executable, "-P", "-m", __name__, str(width), "crowded" if crowded else "thin"]
    with subprocess.Popen(command, stdin=subprocess.DEVNULL, process_group=0) as child:
        try:
            child.wait()  # if it fails, the job compiles what it needs
        finally:
            with suppress(ProcessLookupError):
                os.killpg(child.pid, signal.SIGKILL)


def _hash_keys() -> None:
    from farspan.rows.segments.segment import hash_keys
    from farspan.rows.texts import Texts

    hash_keys(Texts.of(["key"]))


def _tasks_of_job(width: int, crowded: bool) -> list[Task]:
    """Those that it may not need go only to cores that would be idle."""
    likely, possible = kernels.tasks_of_job(width, crowded)
    tasks = [*codec.TASKS, *likely, _hash_keys]
    return [*tasks, *possible][: max(len(tasks), min(usable_cores(), _MOST_WORKERS))]


def _fill_cache(tasks: Sequence[Task]) -> None:
    if missing := [task for task in tasks if not runs_from_cache(task)]:
        workers = min(len(missing), usable_cores(), _MOST_WORKERS)
        with ProcessPoolExecutor(workers, multiprocessing.get_context("fork")) as pool:
            list(pool.map(call, missing))


if __name__ == "__main__":
    match sys.argv[1:]:
        case [width, kind]:
            _fill_cache(_tasks_of_job(int(width), kind == "crowded"))
        case _:
            _fill_cache(_all_tasks())
