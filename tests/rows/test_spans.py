"""The index of segments by slot agrees with a look at each, however they come and go."""

import random

import pytest

from farspan.rows.spans import SpanIndex
from farspan.rows.state import Segment


@pytest.mark.parametrize("seed", range(5))
def test_it_finds_what_a_scan_finds_in_the_same_order(seed):
    chance, parts, index = random.Random(seed), {}, SpanIndex()

    def span():
        return sorted(chance.sample(range(100), 2))

    for step in range(300):
        for number in range(chance.choice([0, 1, 20])):
            parts[f"{step}-{number}"] = Segment(*span(), 1, 0, 0, 1, 1)
        for name in chance.sample([*parts], int(len(parts) * chance.choice([0, 0, 0.1, 0.7, 1]))):
            del parts[name]
        for part in parts.values():
            part.start = min(part.start + chance.choice([0, 0, 5]), part.stop - 1)
        start, stop = span()
        scanned = [each for each in parts.items() if each[1].overlaps(start, stop)]
        assert [*index.overlapping(parts, start, stop).items()] == scanned
