"""A job on some of its items is the job on a matrix that has only those."""

import asyncio

import numpy as np
import pytest

from farspan.algorithm.job import Job
from farspan.algorithm.probes import random_directions
from farspan.algorithm.rounding import EXACT
from farspan.algorithm.selection import select
from farspan.algorithm.snapshot import Snapshot
from farspan.dataflow.local import LocalSite, Mail
from farspan.inputs.generate import Recipe, matrix
from farspan.keystream import Key
from farspan.sim.inprocess import _Source
from farspan.specs import ModelSpec, SolverSettings


@pytest.mark.parametrize(("length", "values"), [(10, "counts"), (200, "binary"), (200, "real")])
def test_products_are_those_of_the_chosen_columns(length, values):
    x = matrix(Recipe(2000, 9000, length, sites=1, values=values), 0)
    chosen = np.random.default_rng(0).random(x.shape[1]) < 0.3
    chosen[2048:5000] = False
    items = np.flatnonzero(chosen)

    async def whole(block, strips):
        return np.vstack([(await block.part(strip))() for strip in range(strips)])

    async def program(site):
        model = ModelSpec(name="model", dataset="rows", k=4)
        job = Job(model, SolverSettings(), x.shape[1], "open", Key.for_rehearsal(0, "a"), "a", [1])
        some = await select(await Snapshot(site, job, _Source(x, None)).load(), job, items)
        rows, w = some.rows, random_directions(some.rows, "w", 3, key=0)
        product = rows.loadings("p", w.scores, 1, EXACT, np.full(3, rows.columns.scale**-2))

        async def numbers(strip, places):
            return [job.layout.span(strip).start + places]

        assert ((await some.gathered(numbers, slice(7, 2000)))[0] == items[7:2000]).all()
        blocks = some.scattered("w", w.strips), some.scattered("p", product.strips)
        return [await whole(block, job.layout.strips) for block in blocks]

    async def run():
        site = LocalSite("a", ["a"], Mail(), None)
        return await site.run(program(site))

    w, product = asyncio.run(run())
    centred = (x.toarray() - x.toarray().mean(axis=0, dtype=float)) * chosen
    assert not w[~chosen].any() and w[chosen].any()
    expected = centred.T @ (centred @ w)
    np.testing.assert_allclose(product, expected, atol=1e-4 * abs(expected).max())
