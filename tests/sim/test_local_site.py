import asyncio

import numpy as np

from farspan.sim.local_site import Common


def test_common_work_is_done_once_until_newer_results_need_its_room():
    made = []

    async def ask(*rounds):
        common = Common(limit_bytes=200)

        def get(key):
            async def make():
                made.append(key)
                return np.full(100, key, np.uint8)

            return common.get(key, make)

        return [a[0] for keys in rounds for a in await asyncio.gather(*map(get, keys))]

    assert asyncio.run(ask([1, 1, 2], [1], [3], [2], [1])) == [1, 1, 2, 1, 3, 2, 1]
    assert made == [1, 2, 3, 1]
