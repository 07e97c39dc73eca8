"""The lossy codec: its error, its bits, its edge cases, and damaged payloads."""

import hashlib
import tracemalloc

import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from farspan.codec import lossy
from farspan.errors import BadInput

START_BYTES = len(lossy.seal(b"", 0, 0))


def norms(a):
    return np.linalg.norm(a.astype(float), axis=0)


def round_trip(a, error, item_scale=None):
    item_scale = np.ones(len(a), np.float32) if item_scale is None else item_scale
    payload = lossy.encode(a, item_scale, error)
    return lossy.decode(payload, item_scale, a.shape[1]), 8 * len(payload)


def uneven(seed, n, m):
    """Heavy-tailed rows and columns, some rows empty, from integers so that all CPUs agree."""
    rng = np.random.default_rng(seed)
    rows, columns = rng.integers(0, 6, (n, 1)) ** 3, rng.integers(1, 9, m)
    return (rng.integers(-999, 1000, (3, n, m)).sum(axis=0) * rows * columns).astype(np.float32)


@pytest.mark.parametrize(("share", "spare_bits"), [(0.4, 0.2), (0.1, 0.2), (1e-4, 0.2)])
def test_gaussian_values_cost_little_more_than_the_rate_distortion_bound(share, spare_bits):
    a = np.random.default_rng(0).standard_normal((4096, 84), np.float32)
    decoded, bits = round_trip(a, share * norms(a))
    off = norms(decoded - a) / norms(a)
    assert np.abs(off / share - 1).max() < 0.12
    assert bits / a.size < -np.log2(off).mean() + spare_bits  # plain rounding needs 0.25


@settings(max_examples=200, deadline=None, derandomize=True, database=None)
@given(
    n=st.integers(1, 900),
    m=st.integers(1, 40) | st.sampled_from([84, 254]),
    share=st.sampled_from([1e-4, 0.02, 0.4]),
    unit=st.sampled_from([1e-25, 1, 1e20]),
    spiky=st.booleans(),
)
def test_the_error_is_about_what_was_asked_for(n, m, share, unit, spiky):
    rng = np.random.default_rng([n, m])
    plain = (rng.standard_cauchy((n, m)) if spiky else uneven(n, n, m)) * unit
    item_scale = (rng.integers(0, 9, n) / 3).astype(np.float32)
    live, a = item_scale > 0, (plain * item_scale[:, None]).astype(np.float32)
    error = share * norms(plain[live])
    decoded, _ = round_trip(a, error, item_scale)

    off = norms((decoded - a)[live] / item_scale[live, None])
    assert (off <= (1.6 if n > 200 and not spiky else 4) * error).all()
    assert not decoded[~a.any(axis=1)].any()


def test_rows_that_a_sample_would_miss_still_get_their_error():
    a = np.zeros((8192, 20), np.float32) + np.float32(1e-6)
    a[1::32] = np.random.default_rng(0).standard_normal((256, 20))
    decoded, _ = round_trip(a, 0.1 * norms(a))
    assert (norms(decoded - a) < 0.125 * norms(a)).all()


def test_a_few_large_values_do_not_take_the_whole_error():
    a = np.random.default_rng(0).standard_normal((8192, 20), np.float32)
    a[100] = np.linspace(1e4, 2e4, 20)
    decoded, bits = round_trip(a, 0.3 * norms(a))
    assert (norms(decoded - a) < 0.02 * norms(a)).all() and bits / a.size < 0.5


def test_each_column_may_be_exact_dropped_or_empty():
    a = uneven(0, 500, 4)
    a[:, 2] = 0
    decoded, _ = round_trip(a, np.array([0, np.inf, 0, 2 * norms(a)[3]]))
    assert np.abs(decoded - a)[:, 0].max() < 3e-6 * np.abs(a[:, 0]).max()
    assert not decoded[:, 1:].any()


@pytest.mark.parametrize("shape", [(0, 5), (5, 0), (300, 7)])
def test_nothing_to_send_costs_only_the_frame(shape):
    for a, error in ((np.zeros(shape, np.float32), 0), (np.ones(shape, np.float32), np.inf)):
        decoded, bits = round_trip(a, np.full(shape[1], error))
        assert decoded.shape == shape and not decoded.any() and bits == 8 * START_BYTES


def test_empty_and_unscaled_rows_cost_next_to_nothing():
    a = uneven(0, 256, 84)
    _, bits = round_trip(a, 0.4 * norms(a))
    padded = np.r_[a, np.zeros((8000, 84), np.float32), np.full((8000, 84), np.nan, np.float32)]
    item_scale = (np.arange(len(padded)) < 8256).astype(np.float32)
    decoded, padded_bits = round_trip(padded, 0.4 * norms(a), item_scale)
    assert padded_bits < bits + 0.25 * 8000 and not decoded[256:].any()


@pytest.mark.parametrize("size", [1e-44, 1e-38, 1e35])
def test_the_ends_of_float32_stay_finite(size):
    a = (np.random.default_rng(0).uniform(-1, 1, (50, 3)) * size).astype(np.float32)
    decoded, _ = round_trip(a, np.zeros(3))
    assert np.abs(decoded - a).max() < max(3e-6 * size, 4e-38)


@pytest.mark.parametrize(("value", "error"), [(np.nan, 1), (np.inf, 1), (1, np.nan), (1, -1)])
def test_input_that_is_no_number_is_refused(value, error):
    with pytest.raises(ValueError):
        round_trip(np.float32([[1, 2], [3, value]]), np.full(2, error))


def test_the_bits_are_pinned():
    """A change here is a change of arithmetic: nodes of the two versions cannot share a job."""
    a, item_scale = uneven(0, 1500, 37), (np.arange(1500) % 7).astype(np.float32)
    payload = lossy.encode(a, item_scale, 2.0 ** (np.arange(37) % 24))
    digest = hashlib.sha256(payload + lossy.decode(payload, item_scale, 37).tobytes())
    assert digest.hexdigest()[:16] == "02f3fc413223f9e7"


def test_damage_another_shape_and_another_version_are_named():
    a, item_scale = uneven(0, 40, 9), np.ones(40, np.float32)
    payload = lossy.encode(a, item_scale, 0.1 * norms(a))
    for at in range(len(payload)):
        for bad in (payload[:at], payload[:at] + bytes([payload[at] ^ 4]) + payload[at + 1 :]):
            with pytest.raises(BadInput):
                lossy.decode(bad, item_scale, 9)
    with pytest.raises(BadInput, match="40 x 8"):
        lossy.decode(payload, item_scale, 8)
    with pytest.raises(BadInput, match="format version 9"):
        lossy.decode(b"\x09" + payload[1:], item_scale, 9)


def mutated(rng, body):
    body, at = bytearray(body), rng.integers(len(body))
    match rng.integers(5):
        case 0:
            body[at] ^= 1 << rng.integers(8)
        case 1:
            del body[at : at + rng.integers(1, 200)]
        case 2:
            body[at:at] = rng.bytes(rng.integers(1, 200))
        case 3:
            body[at:] = bytes([rng.choice([0, 255])]) * (len(body) - at)
        case _:
            body[at:] = rng.bytes(len(body) - at)
    return bytes(body)


@pytest.mark.parametrize(
    ("n", "m", "share"), [(60, 21, 0.3), (3, 300, 0), (400, 1, 0.01), (900, 80, 0.3)]
)
def test_fuzzed_bodies_with_a_right_checksum_are_refused_or_finite(n, m, share):
    rng, a, item_scale = np.random.default_rng(m), uneven(1, n, m), np.ones(n, np.float32)
    body = lossy.encode(a, item_scale, share * norms(a))[START_BYTES:]
    lossy.decode(lossy.seal(body, n, m), item_scale, m)
    refused = 0
    tracemalloc.start()
    try:
        for _ in range(3000):
            try:
                decoded = lossy.decode(lossy.seal(mutated(rng, body), n, m), item_scale, m)
            except BadInput:
                refused += 1
            else:
                assert decoded.shape == (n, m) and np.isfinite(decoded).all()
        assert tracemalloc.get_traced_memory()[1] < 8 << 20
    finally:
        tracemalloc.stop()
    assert refused > 2000


@pytest.mark.parametrize("m", [3, 37, 254])
@pytest.mark.parametrize("error", [1e3, np.inf])
def test_decoding_into_an_array_overwrites_it_or_adds_to_it(error, m):
    a, scale = uneven(0, 201, m), np.ones(200, np.float32)
    payload, whole = lossy.encode(a[:-1], scale, np.full(m, error)), a.copy()
    decoded, out = lossy.decode(payload, scale, m), whole[:-1]
    assert np.array_equal(lossy.decode(payload, scale, m, out, add=True), a[:-1] + decoded)
    assert lossy.decode(payload, scale, m, out) is out and np.array_equal(out, decoded)
    assert np.array_equal(whole[-1], a[-1])
    with pytest.raises(ValueError):
        lossy.decode(payload, scale, m, out[:199])


def test_rare_huge_values_that_the_counts_miss_come_back():
    rng = np.random.default_rng(0)
    a = rng.standard_normal((8192, 100), np.float32)
    a[rng.integers(300, 8192, 60), rng.integers(0, 100, 60)] = np.geomspace(10, 3e5, 60)
    decoded, bits = round_trip(a, np.full(100, 25.0))
    assert np.abs(decoded - a).max() < 2 and bits / a.size < 2.2


def test_a_few_fine_columns_cost_the_others_nothing():
    a = np.random.default_rng(0).standard_normal((4096, 70), np.float32)
    fine = np.isin(np.arange(70), [5, 66, 67, 68, 69])
    error = np.where(fine, 0.01, 0.4) * norms(a)
    apart = sum(round_trip(a[:, own], error[own])[1] for own in (fine, ~fine))
    assert round_trip(a, error)[1] < 1.01 * apart
