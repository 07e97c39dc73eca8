"""The share of the rows that the local SVDs take, and the strongest direction that it may lack.

journal/few-products.md has the trials behind the constants.
"""

import math

import numpy as np

from farspan.algorithm.rows import Rows
from farspan.arrays import Array
from farspan.codec.exact import pack
from farspan.dataflow.blocks import Block
from farspan.dataflow.messages import Message, pooled
from farspan.dataflow.parts import on_every_node
from farspan.dataflow.site import Arrays

HEAVY = 8  # items for each direction that do not count: a few strong directions may cover them

_LEAST_SHARE = 1 / 16  # a smaller one would save next to nothing
_FEWEST_ENTRIES = 2**22  # and so would fewer of those
_FEWEST_ROWS = 1024  # for each component, or long rows pass for components and cost a round
_FEWEST_ITEM_ENTRIES = 3  # for each component, or chance does
_FEWEST_SAMPLED = 4  # rows expected of a direction: the sample lacks them all once in 50 times
_NIGHT_CAUTION = 5  # on all of those, since a night may stop after one round


def share(rows: Rows) -> float:
    """Of each site's rows. It is 1 where a sample would be too small to stand for them."""
    columns, layout = rows.columns, rows.layout
    item_entries = _FEWEST_ITEM_ENTRIES * layout.k * columns.effective_count(HEAVY * layout.m)
    by_entries = max(_FEWEST_ENTRIES, item_entries) / columns.entries
    needed = max(by_entries, _FEWEST_ROWS * layout.k / columns.rows) * _caution(rows)
    return 1.0 if layout.textbook or needed > 1 / 2 else max(needed, _LEAST_SHARE)


def of(rows: Rows) -> Rows:
    """This site's sample, in whole shards."""
    return rows.sample(math.ceil(share(rows) * len(rows.shard_holders)))


async def unseen(rows: Rows, probed: Block) -> float:
    """The largest eigenvalue of a direction that lies in too few rows for the samples to show it.

    A row adds at most its squared length to an eigenvalue, so a strong direction needs many rows
    unless some are long. `probed` are all rows' scores on random signs, which show their lengths.
    """
    site, sampled = rows.site, len(of(rows).shard_holders) / len(rows.shard_holders)
    if share(rows) == 1:
        return 0.0

    async def longest_of(shard: int) -> Array:
        make = await probed.part(shard)
        return await site.compute(lambda: np.array([np.square(make()).mean(axis=1).max(initial=0)]))

    async def on_this_node(_: int) -> Arrays:
        return await site.each(rows.shards, longest_of)

    async def send() -> bytes:
        longest = max(square for reply in await by_node(0) for (square,) in reply)
        fraction, exponent = math.frexp(
            _FEWEST_SAMPLED * _caution(rows) * (1 / sampled - 1) * longest
        )
        return pack(
            np.array(math.ldexp(math.ceil(8 * fraction), exponent - 3))
        )  # only 3 bits cross

    async def answer(messages: list[Message]) -> bytes:
        return pack(max(message.arrays(("f8",))[0] for message in messages))

    by_node = on_every_node(site, "longest rows", on_this_node)
    return float((await pooled(site, ("merge", "mix"), 1, send, answer)).arrays(("f8",))[0])


def _caution(rows: Rows) -> int:
    return _NIGHT_CAUTION if rows.layout.inherited else 1
