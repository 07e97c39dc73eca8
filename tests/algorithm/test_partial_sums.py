"""A holder adds up the parts of many nodes, and never has them all in memory."""

import asyncio
import weakref

import numpy as np
import pytest

from farspan.concurrency import together
from farspan.dataflow.local import LocalSite, Mail
from farspan.dataflow.parts import in_runs

TASKS, UNITS = 2, 6


class Holder(LocalSite):
    """Node n's part of a unit is n times the unit's number."""

    def __init__(self):
        super().__init__("a", ["a"], Mail(), None, TASKS)
        self.parts, self.most_held = [], 0

    async def call(self, node, name, unit):
        for _ in range(int(node) % 5):
            await asyncio.sleep(0)
        reply = [int(node) * part for part in await self.answer(name, unit)]
        self.parts.append(weakref.ref(reply[0]))
        self.most_held = max(self.most_held, sum(part() is not None for part in self.parts))
        return reply


@pytest.mark.parametrize("count", [1, 3, 4, 7, 128])
@pytest.mark.parametrize("length", [1, 4])
def test_the_sums_are_whole_and_few_parts_are_held(count, length):
    async def make(units):
        return [[np.array([unit])] for unit in units]

    def add(_, parts, total):
        total = np.zeros(1, int) if total is None else total
        total += sum(part for (part,) in parts)
        return total

    async def run():
        site, nodes = Holder(), [tuple(map(str, range(1, count + 1)))] * UNITS
        get = in_runs(site, "sums", [site.node] * UNITS, nodes, length, make, add)

        async def twice(unit):
            work = await get(unit)
            return [own.item() for own in await together([site.compute(work), site.compute(work)])]

        return await site.each(range(UNITS), twice), site.most_held

    sums, most_held = asyncio.run(run())
    assert sums == [[unit * count * (count + 1) // 2] * 2 for unit in range(UNITS)]
    assert most_held <= 10 * TASKS
