from collections import Counter

from farspan.runtime.placement import place, spare_gateway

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


def test_the_gateway_of_a_large_site_has_work_only_if_no_other_node_is_up():
    threads = spare_gateway(dict.fromkeys("abcdefghij", 4), "a")
    for up in ("abcdefghij", "abc"):
        assert "a" not in place(range(64), threads, dict.fromkeys(up, 1.0))
    assert set(place(range(64), threads, {"a": 1.0})) == {"a"}
