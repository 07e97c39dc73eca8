"""Tall matrices side by side, a strip or a shard at a time.

A part is fetched in its compact form, and expanded only on the thread that uses it. So a node
holds few expanded parts, however many tasks wait.
"""

import hashlib
import threading
from collections.abc import Awaitable, Callable, Sequence
from functools import partial
from itertools import accumulate, pairwise, starmap
from typing import Literal, NamedTuple, NoReturn

import numpy as np

from farspan.arrays import Array
from farspan.dataflow.parts import Parts
from farspan.dataflow.remade import Remade, Work
from farspan.dataflow.site import Arrays, Site
from farspan.errors import Unavailable
from farspan.kernels.jit import small_zeros
from farspan.kernels.matmul import add_inner, add_product
from farspan.kernels.short_matmul import MOST_TERMS, add_short_product

Deferred = Callable[[], Array]
"""Array work whose inputs are at hand."""

Arithmetic = Literal["int16", "plain", "float64"]
"""Of a mix. "plain" is the parts' own type; "int16" is faster, and exact to about 3e-4."""

_SHORT_FROM = 32  # columns; narrower products are bound by memory
_LARGE_MIX = 2**21  # values


class Block(NamedTuple):
    """Some columns. `await block.part(unit)` belongs at the unit's holder."""

    width: int
    part: Callable[[int], Awaitable[Deferred]]
    drop: Callable[..., None] = lambda: None  # frees its cache; if `stored`, also of given units


class Mix:
    """A small matrix that is made when it is needed, and again after `drop`.

    A job keeps every round's work, in case it must be redone. At a large k, those rounds' matrices
    would fill the memory.
    """

    def __init__(self, make: Deferred, width: int) -> None:
        self.width = width
        self._make = make
        self._value: Array | None = None
        self._lock = threading.Lock()

    def __call__(self) -> Array:
        with self._lock:
            if (value := self._value) is None:
                value = self._value = self._make()
        return value

    def drop(self) -> None:
        self._value = None


def stored(parts: Parts, width: int) -> Block:
    """The block whose parts are cached as they are."""

    async def part(unit: int) -> Deferred:
        (array,) = await parts(unit)
        return lambda: array

    return Block(width, part, parts.drop)


def cached(site: Site, name: str, holders: list[str], block: Block) -> Block:
    """The same block, with each part computed only once."""

    async def make(unit: int) -> Arrays:
        return [await site.compute(await block.part(unit))]

    return stored(Parts(site, name, holders, make), block.width)


def cached_if_room(site: Site, name: str, units: int, block: Block, costly: bool = False) -> Block:
    """The same, for a block that follows from messages and cached ones. It never goes to disk."""

    async def work(unit: int) -> Work:
        make = await block.part(unit)
        return lambda: [make()]

    async def part(unit: int) -> Deferred:
        arrays = await parts(unit)
        return lambda: arrays()[0]

    parts = Remade(site, name, units, work, costly)
    return Block(block.width, part, parts.drop)


async def parts_of(blocks: Sequence[Block], unit: int) -> list[Deferred]:
    """One part of each block."""
    return [await block.part(unit) for block in blocks]


def mapped(width: int, work: Callable[..., Array], *blocks: Block) -> Block:
    """`work(unit, each block's part)`."""

    async def part(unit: int) -> Deferred:
        parts = await parts_of(blocks, unit)
        return lambda: work(unit, *(make() for make in parts))

    return Block(width, part)


def mixed(blocks: Sequence[Block], mix: Array | Mix, arithmetic: Arithmetic = "plain") -> Block:
    """[blocks] @ mix."""

    async def part(unit: int) -> Deferred:
        parts = await parts_of(blocks, unit)
        return lambda: combine(parts, mix() if isinstance(mix, Mix) else mix, arithmetic)

    return Block(mix.width if isinstance(mix, Mix) else mix.shape[1], part)


def mixed_from_cache(site: Site, blocks: Sequence[Block], mix: Array) -> Block:
    """`mixed`, for blocks of float32 and a mix that cannot be made again.

    A job keeps every round's work, so a large mix goes into the cache, which may move it to disk.
    """
    if mix.size <= _LARGE_MIX:
        return mixed(blocks, mix.astype(np.float32))

    def named(mix: Array) -> tuple[str, Array]:
        own = np.ascontiguousarray(mix, np.float32)
        return f"mix {own.shape} {hashlib.sha256(own.data).hexdigest()}", own

    async def keep(mix: Array) -> str:
        name, own = await site.compute(named, mix)
        await site.keep(name, 0, [own], bulk=True)
        return name

    async def lost() -> NoReturn:
        raise Unavailable(f"node {site.node} has lost a scratch file that only a replay can make")

    async def part(unit: int) -> Deferred:
        parts = await parts_of(blocks, unit)
        (own,) = await site.cached(await site.shared.run(key, lost), 0) or await lost()
        return lambda: combine(parts, own)

    site.shared.start(key := object(), partial(keep, mix))
    return Block(mix.shape[1], part)


def mixed_in_turn(
    site: Site, blocks: Sequence[Block], mix: Array | Mix, arithmetic: Arithmetic
) -> Block:
    """`mixed`, with the same bits, but with one block's part in memory at a time."""

    def add(make: Deferred, lines: slice, total: Array | None) -> Array:
        return combine([make], (mix() if isinstance(mix, Mix) else mix)[lines], arithmetic, total)

    async def part(unit: int) -> Deferred:
        total, edges = None, accumulate((block.width for block in blocks), initial=0)
        for block, lines in zip(blocks, starmap(slice, pairwise(edges)), strict=True):
            total = await site.compute(add, await block.part(unit), lines, total)
        return partial(np.asarray, total)

    return Block(mixed(blocks, mix).width, part)


def combine(
    parts: Sequence[Deferred],
    mix: Array,
    arithmetic: Arithmetic = "plain",
    total: Array | None = None,
) -> Array:
    """[parts] @ mix, added to any `total`."""
    done = 0
    for part in parts:
        a = part().astype(np.float64, copy=False) if arithmetic == "float64" else part()
        own, done, blank = mix[done : done + a.shape[1]], done + a.shape[1], total is None
        total = np.empty((len(a), mix.shape[1]), a.dtype) if total is None else total
        if total.dtype == np.float64:
            add_product(total, a, own, blank)
        elif not a.dtype == total.dtype == np.float32:
            np.add(0 if blank else total, a @ own, out=total)
        elif arithmetic == "int16" and min(own.shape) >= _SHORT_FROM and len(own) <= MOST_TERMS:
            add_short_product(total, a, own, blank)
        else:
            add_product(total, a, own, blank)
    assert total is not None and done == len(mix)
    return total


def inner(a: Array, b: Array, precise: bool = False) -> Array:
    """a' b, in float64. `precise` also does the products in float64."""
    product = np.zeros((a.shape[1], b.shape[1]))
    _add_inner(product, a, b, precise)
    return np.where(np.tri(len(product), dtype=bool), product, product.T) if b is a else product


def _add_inner(total: Array, a: Array, b: Array, precise: bool) -> None:
    add_inner(total, a, b, precise or not a.dtype == b.dtype == np.float32)


def gram_rows(old: Sequence[Deferred], new: Sequence[Deferred], precise: bool) -> Array:
    """[new]' [old, new], of which only what lies on and below the diagonal is right."""
    fresh = [part() for part in new]
    olds = (gram_columns(fresh, part(), precise) for part in old)
    return np.hstack([*olds, *(gram_columns(fresh, b, precise, at) for at, b in enumerate(fresh))])


def gram_columns(new: Sequence[Array], b: Array, precise: bool, first: int = 0) -> Array:
    """[new]' b, from the `first` of the new ones on."""
    *tops, height = accumulate((a.shape[1] for a in new), initial=0)
    own = small_zeros(np.float64, height, b.shape[1])
    for top, a in zip(tops[first:], new[first:], strict=True):
        _add_inner(own[top : top + a.shape[1]], a, b, precise)
    return own
