"""A pass's total has no bias and the variance that it states, however it is rounded and coded."""

import asyncio
from types import SimpleNamespace

import numpy as np
import pytest

from farspan.algorithm.privacy.bounded import Sum
from farspan.algorithm.privacy.release import Route, _Wire
from farspan.codec import nibbles
from farspan.codec.exact import pack
from farspan.dataflow.blocks import Block
from farspan.dataflow.messages import Message, arrays_of
from farspan.dataflow.site import Address
from farspan.sums.masked import unmasked
from tests.privacy.test_noise import masks_of

LINES, WIDTH = 2001, 101


def message(payload):
    return Message(Address("masked", 0, 0, "a"), payload)


@pytest.mark.parametrize("sites", [2, 3, 4, 6, 20])
@pytest.mark.parametrize("steps", ["fine", "coarse", "rough"])
@pytest.mark.parametrize("masked", [False, True], ids=["bare", "masked"])
def test_a_total_has_the_variance_that_it_states(sites, steps, masked):
    outlet = SimpleNamespace(rows=1, private_sites=sites, site=SimpleNamespace(sites=range(sites)))
    sums = Sum(None, WIDTH, lambda _: np.ones((LINES, 1)), 1, 1)
    rng = np.random.default_rng(0)
    own_sum = np.where(rng.random((LINES, WIDTH)) < 0.02, 1000.0, 0.1)

    async def spans(_):
        return lambda: own_sum * sites

    how = {"coarse": steps != "fine", "rough": steps == "rough"}
    route = Route(None, Block(WIDTH, spans), Block(WIDTH, None), **how)
    wires = [_Wire(outlet, sums, 1, route, masked and own) for own in masks_of(range(sites))]
    bits = asyncio.run(wires[0].bits(0))
    sent = [message(own.encode(0, rng.normal(own_sum), bits)) for own in wires]
    assert 8 * len(sent[0].payload) < 9 * own_sum.size
    answer = message(wires[0].answer(0, sent, bits))
    errors = wires[1].decode(answer, wires[1].answer_steps(0)) - own_sum * sites
    errors /= np.sqrt(wires[1].variances(0))
    assert abs(errors.mean()) < 0.01 and errors.var() == pytest.approx(1, abs=0.015)


def test_dropped_bits_do_not_show_how_a_total_is_divided_among_the_sites():
    """Rounding before the masks would turn (1, 1, 1) into 0, and (3, 0, 0) into 1."""

    def frequencies(parts):
        bits, each = np.full(LINES, 4), zip(masks_of(range(3)), parts, strict=True)
        sent = [masks.covered(0, np.full((LINES, WIDTH), own), bits, 2) for masks, own in each]
        total = unmasked(sent, bits, WIDTH)
        return np.bincount(total.ravel() + 8, minlength=16) / total.size

    for parts in (3, 0, 0), (0, 2, 1), (-70, 7, 66):
        np.testing.assert_allclose(frequencies(parts), frequencies((1, 1, 1)), atol=0.006)


@pytest.mark.parametrize("bits", [1, 4, 8, 9, 12, 13, 16, 21, 37, 62])
@pytest.mark.parametrize("shape", [(0, 5), (1, 1), (77, 13), (300, 40)])
def test_nibbles_are_lossless(bits, shape):
    integers = np.random.default_rng(0).integers(-(2 ** (bits - 1)), 2 ** (bits - 1), shape)
    parts = arrays_of(pack(*nibbles.split(integers)), *nibbles.forms(shape))
    assert np.array_equal(nibbles.joined(*parts), integers.ravel())


def test_nibbles_take_little_more_than_the_entropy():
    integers = np.rint(np.random.default_rng(0).normal(size=10**6)).astype(np.int64)
    assert 8 * len(pack(*nibbles.split(integers))) / len(integers) < 1.05 * 2.105
