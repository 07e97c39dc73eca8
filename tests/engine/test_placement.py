from collections import Counter

from farspan.runtime.calls import Clock
from farspan.runtime.placement import laggard, place

THREADS = {"a": 4, "b": 4, "c": 8}
ALL_UP = dict.fromkeys(THREADS, 1.0)


def test_work_follows_threads():
    assert Counter(place(range(64), THREADS, ALL_UP)) == {"a": 16, "b": 16, "c": 32}


def test_only_the_work_of_a_dead_or_slow_node_moves():
    usual = place(range(64), THREADS, ALL_UP)
    for pace, left in (({"b": 1.0, "c": 1.0}, 0), (ALL_UP | {"a": 0.25}, 4)):
        now = place(range(64), THREADS, pace)
        assert now.count("a") == left
        assert all(old in (new, "a") for old, new in zip(usual, now, strict=True))


def clocks(*seconds):
    return {node: Clock(*pair) for node, pair in zip("abc", seconds, strict=False)}


def test_a_laggard_is_far_behind_the_others_because_its_threads_wait():
    assert laggard(clocks((30, 10), (10, 10), (10, 10)), 30) == ("a", 1 / 3)
    assert laggard(clocks((3, 1), (1, 1), (1, 1)), 3) is None
    assert laggard(clocks((130, 100), (100, 100), (100, 100)), 130) is None
    assert laggard(clocks((30, 10)), 30) is None
    assert laggard(clocks((30, 10), (10, 10), (10, 10)), 100) is None


def test_more_work_or_a_busy_site_does_not_make_a_node_slow():
    assert laggard(clocks((30, 30), (10, 10), (10, 10)), 30) is None
    assert laggard(clocks((30, 10), (10, 4), (10, 3)), 30) is None
