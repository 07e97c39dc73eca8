"""Loads every kernel before a node serves. Compiling one later would stall its heartbeats."""

from functools import cache

from farspan.codec import warm as codec
from farspan.kernels import warm as kernels
from farspan.rows import warm as rows


@cache
def compile_all() -> None:
    for package in (kernels, codec, rows):
        package.compile_all()
