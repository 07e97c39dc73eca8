import asyncio
from fractions import Fraction

import numpy as np
import pytest

from farspan.dataflow.limbs import add_limbs, from_limbs
from farspan.dataflow.local import LocalSite, Mail
from farspan.dataflow.shared import Shared
from farspan.errors import Refused


def test_shared_work_outlives_the_first_to_ask_and_a_failure_is_not_kept():
    async def main():
        shared, gate, runs = Shared(), asyncio.Event(), []

        async def work():
            runs.append(None)
            await gate.wait()
            return 1 / (len(runs) - 1)

        first, second = (asyncio.create_task(shared.run("key", work)) for _ in range(2))
        while not runs:
            await asyncio.sleep(0)
        first.cancel()
        gate.set()
        with pytest.raises(ZeroDivisionError):
            await second
        assert [await shared.run("key", work) for _ in range(2)] == [1, 1]

    asyncio.run(main())


def test_work_that_is_not_kept_runs_again_from_the_moment_that_it_ends():
    """Or a loop that waits for it to run again would spin without ever yielding."""

    async def main():
        shared, runs = Shared(), []

        async def work():
            runs.append(None)
            return len(runs)

        first = asyncio.create_task(shared.run("key", work, keep=False))
        while not runs:
            await asyncio.sleep(0)
        assert (await shared.run("key", work, keep=False), await first) == (2, 1)

    asyncio.run(main())


def test_a_failure_in_the_background_ends_every_wait_with_its_cause():
    async def refuse():
        await asyncio.sleep(0)
        raise Refused("the cause")

    async def main():
        site, forever = LocalSite("a", ["a"], Mail(), None), asyncio.Event().wait
        early = asyncio.create_task(site.answer("not defined yet", 0))
        working = asyncio.create_task(site.shared.run("key", forever))
        site.spawn(refuse())
        for waiting in (site.run(forever()), early, working, site.answer("never defined", 0)):
            with pytest.raises(Refused, match="the cause"):
                await asyncio.wait_for(waiting, 30)

    asyncio.run(main())


def test_limbs_add_exactly_in_any_order():
    rng = np.random.default_rng(0)
    terms = np.ldexp(rng.standard_normal((200, 3, 4)), rng.integers(-30, 30, (200, 3, 4)))
    totals = [None, None]
    for pair in zip(terms, rng.permutation(terms), strict=True):
        totals = [add_limbs(total, x, 3) for total, x in zip(totals, pair, strict=True)]
    assert np.array_equal(*totals)
    exact = [float(sum(map(Fraction, column))) for column in terms.reshape(200, -1).T]
    np.testing.assert_allclose(from_limbs(totals[0]).ravel(), exact, rtol=1e-15)
