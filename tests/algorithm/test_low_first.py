"""Sending a masked sum's low bits first saves bytes, and changes no total."""

import numpy as np
import pytest

from farspan.algorithm.layout import Layout
from farspan.codec.exact import unpack
from farspan.kernels import fields
from farspan.sim.inprocess import fit
from farspan.specs import SolverSettings
from farspan.sums import secure
from farspan.sums.low_first import Bits, Words
from farspan.sums.masked import signed
from tests.algorithm import test_crashes
from tests.algorithm.crashes import LostMessages, Storm
from tests.engine.harness import split, tastes
from tests.privacy.test_noise import masks_of
from tests.privacy.test_wire import message

LINES, WIDTH = 400, 23


def summed(words, parts, centre=0, secrets=(0, 1, 2)):
    """The total, the lines that were asked for again, and the sites' two messages."""
    halves = [words.split(*each) for each in zip(masks_of(secrets), parts, strict=True)]
    lows = [message(low) for low, _ in halves]
    wrapped = message(words.wrapped(lows, centre))
    highs = [message(words.rest(held, wrapped)) for _, held in halves]
    asked = np.unpackbits(unpack(wrapped.payload, LINES)[0]).view(bool)
    return words.total(lows, wrapped, highs, centre), asked, lows + highs


def divided(total, rng):
    others = rng.integers(-(2**50), 2**50, (2, *total.shape))
    return [total - others.sum(axis=0), *others]


def test_fields_of_every_width_add_up():
    rng = np.random.default_rng(0)
    bits, values = rng.integers(0, 65, 5000), rng.integers(0, 2**64, (3, 5000), np.uint64)
    parts = [fields.packed(own, bits) for own in values]
    assert len(parts[0]) == -(-bits.sum() // 8)
    expected = values.sum(axis=0).view(np.int64)
    assert np.array_equal(signed(fields.added(parts, bits), bits), signed(expected, bits))


@pytest.mark.parametrize(("likely", "most"), [(4, 9), (7, 30), (20, 62), (55, 62)])
def test_only_the_lines_that_wrap_around_cross_again(likely, most):
    rng, shape = np.random.default_rng(0), (LINES, WIDTH)
    low, high = likely - np.arange(WIDTH) % 2, most - rng.integers(0, 2, shape)
    offs = rng.integers(-(1 << low - 1), 1 << low - 1, shape)
    large = (rng.random(shape) < 0.02) & (np.arange(LINES) % 2 == 0)[:, None]
    offs[large] = rng.integers(1 << likely, 1 << most - 2, large.sum())
    centre = rng.integers(-(2**40), 2**40, shape)
    total, asked, _ = summed(Words(Bits(low, high), 0, 0), divided(offs + centre, rng), centre)
    assert np.array_equal(total, offs) and np.array_equal(asked, large.any(axis=1))


@pytest.mark.parametrize("times", [1, 2**16])
def test_none_of_a_million_wrapped_lines_passes_its_checksums(times):
    """With one checksum of 16 bits, about 30 did, and all that wrapped around 2^16 times."""
    rng, shape = np.random.default_rng(0), (2**20, 8)
    offs = rng.integers(1, 2**12, shape) * times << 4
    words = Words(Bits(np.full(8, 4), np.full(shape, 17 + times.bit_length())), 0, 0)
    offs[:, 1:] *= times == 1
    lows = [
        message(words.split(*each)[0])
        for each in zip(masks_of((0, 1, 2)), divided(offs, rng), strict=True)
    ]
    assert np.unpackbits(unpack(words.wrapped(lows, 0), len(offs))[0]).all()


def test_dropped_bits_leave_the_checksums_right():
    rng, shape = np.random.default_rng(0), (LINES, WIDTH)
    exact = rng.integers(-16, 16, shape) + 500 * (np.arange(LINES) % 5 == 0)[:, None]
    words = Words(Bits(np.full(WIDTH, 4), np.full(shape, 9)), 0, 0, dropped=2)
    total, asked, _ = summed(words, divided(exact, rng))
    assert abs(4 * total - exact).max() < 12 and np.array_equal(asked, exact[:, 0] > 400)


def test_both_messages_and_the_checksums_are_random():
    words = Words(Bits(np.full(WIDTH, 4), np.full((LINES, WIDTH), 12)), 0, 0)
    parts = 3 * [np.full((LINES, WIDTH), 100)]
    one, other = (summed(words, parts, secrets=own)[2] for own in ((0, 1, 2), (3, 4, 5)))
    for pair in zip(one, other, strict=True):
        for own, again in zip(*(unpack(each.payload, 2**20) for each in pair), strict=True):
            assert np.unpackbits(own ^ again).mean() == pytest.approx(0.5, abs=0.03)


def test_a_large_secure_job_has_the_bits_that_whole_words_give_it(monkeypatch):
    monkeypatch.setattr(Layout, "small", False)
    sites, settings = split(tastes(3000, 1500, groups=6)), SolverSettings(rounds=2)
    spared = fit(sites, 12, settings, policy="secure")
    monkeypatch.setattr(secure, "_LIKELY", 2.0**62)
    whole = fit(sites, 12, settings, policy="secure")
    assert np.array_equal(spared.components, whole.components)
    sent, before = spared.mail.bytes_by_kind(), whole.mail.bytes_by_kind()
    assert sent["masked"] + sent["wrapped"] + sent["high"] < 0.8 * before["masked"]


@pytest.mark.parametrize("storm", [Storm, LostMessages])
@pytest.mark.parametrize("policy", ["secure", "masked"])
def test_a_large_job_that_resumes_has_the_same_bits(policy, storm, monkeypatch):
    monkeypatch.setattr(Layout, "small", False)
    case = test_crashes.WIDE, policy, {"rounds": 1}, "high"
    monkeypatch.setitem(test_crashes.CASES, f"large, {policy}", case)
    test_crashes.endure(storm, f"large, {policy}", warm=False)
