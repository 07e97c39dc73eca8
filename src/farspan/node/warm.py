"""Loads every kernel before a node serves. Compiling one later would stall its heartbeats.

`python -m farspan.node.warm` fills numba's cache ahead of time.
"""

import multiprocessing
from collections.abc import Callable
from functools import cache, partial

from farspan.codec import warm as codec
from farspan.kernels import warm as kernels
from farspan.rows import warm as rows

TASKS: tuple[Callable[[], None], ...] = (
    partial(kernels.compile_products, "int8"),
    partial(kernels.compile_products, "int16"),
    kernels.compile_passes,
    codec.compile_all,
    rows.compile_all,
)


@cache
def compile_all() -> None:
    for task in TASKS:
        task()


def compile_side_by_side() -> None:
    """Like `compile_all`, but sooner if the cache is empty. Only for a process with no threads."""
    fork = multiprocessing.get_context("fork")
    others = [fork.Process(target=task) for task in TASKS[1:]]
    for process in others:
        process.start()
    TASKS[0]()
    for process in others:
        process.join()
    compile_all()


if __name__ == "__main__":
    compile_side_by_side()
