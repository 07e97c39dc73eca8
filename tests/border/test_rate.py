import math

import pytest

from farspan.border.rate import Rate

FRAME_BYTES = 65_000


def test_a_burst_that_starts_slowly_or_meets_a_loss_does_not_make_a_link_thin():
    rate = Rate()
    rate.round_trip_s = 0.25
    for _ in range(20):
        for trip in range(7):
            rate.add(14_000 * 2**trip, 0.25, burst_s=0.25 * trip)
        rate.add(65_000, 0.5, burst_s=0.01)
    assert rate.sustained_bytes_per_s is None
    for trip in range(20):
        rate.add(25_000, 0.25, burst_s=0.25 * trip)
    assert rate.sustained_bytes_per_s == 100_000


@pytest.mark.parametrize("round_trip_s", [0.08, 0.25])
def test_slow_start_is_not_taken_for_the_link_s_speed(round_trip_s):
    rate, steady = Rate(), Rate()
    rate.round_trip_s = steady.round_trip_s = round_trip_s
    for frame in range(1, 200):
        ramp_s = round_trip_s * math.log2((frame + 1) / frame)
        rate.add(FRAME_BYTES, max(ramp_s, 0.01), burst_s=0)
        steady.add(FRAME_BYTES, 0.1, burst_s=0)
        if frame == 7:
            assert rate.bytes_per_s is None
            assert steady.bytes_per_s == pytest.approx(650_000)
    assert rate.bytes_per_s == pytest.approx(6.5e6, rel=0.05)
