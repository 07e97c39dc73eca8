import math
from collections import Counter
from itertools import combinations

from farspan.runtime.placement import paces, place, spare_gateway
from farspan.sitelog.api import Slowness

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


def test_the_busiest_of_the_nodes_that_are_left_has_no_more_than_it_must():
    threads = dict.fromkeys("abcdef", 1)
    for units in (8, 16, 32):
        for up in [*combinations(threads, 4), *combinations(threads, 5)]:
            loads = Counter(place(range(units), threads, dict.fromkeys(up, 1.0)))
            assert max(loads.values()) == math.ceil(units / len(up))


def test_a_slow_node_takes_part_only_if_it_adds_much_or_must():
    slow = {"c": Slowness(0.2)}
    assert paces("abc", THREADS, slow, "a") == ALL_UP | {"c": 0.2}
    alike = dict.fromkeys("abc", 4)
    assert paces("abc", alike, slow, "a") == {"a": 1, "b": 1}
    assert paces("c", alike, slow, "c") == {"c": 1}
    leading = paces("abc", alike, slow, "c")
    assert "c" in leading and "c" not in place(range(64), alike, leading)


def test_the_gateway_of_a_large_site_has_work_only_if_no_other_node_is_up():
    threads = spare_gateway(dict.fromkeys("abcdefghij", 4), "a")
    for up in ("abcdefghij", "abc"):
        assert "a" not in place(range(64), threads, dict.fromkeys(up, 1.0))
    assert set(place(range(64), threads, {"a": 1.0})) == {"a"}
