"""Loads every kernel before a node serves. Compiling one later would stall its heartbeats.

`python -m farspan.node.warm` fills numba's cache ahead of time.
"""

import multiprocessing
from functools import cache

from farspan.codec import warm as codec
from farspan.kernels import warm as kernels
from farspan.rows import warm as rows

PACKAGES = (kernels, codec, rows)


@cache
def compile_all() -> None:
    for package in PACKAGES:
        package.compile_all()


def compile_side_by_side() -> None:
    """Like `compile_all`, but sooner if the cache is empty. Only for a process with no threads."""
    fork = multiprocessing.get_context("fork")
    others = [fork.Process(target=package.compile_all) for package in PACKAGES[1:]]
    for process in others:
        process.start()
    PACKAGES[0].compile_all()
    for process in others:
        process.join()
    compile_all()


if __name__ == "__main__":
    compile_side_by_side()
