"""The grid of the backward product: its shape, its balance, and that no bit depends on it."""

from collections import Counter

import numpy as np
import pytest

from farspan.algorithm import grid
from farspan.algorithm.grid import Shape, plan
from tests.algorithm.crashes import Storm
from tests.algorithm.test_crashes import endure

STRIPS, ITEMS = 977, 8_000_000


def planned(nodes, rows, loads, down=(), passes=5, turn=0):
    members = [f"n{number:02}" for number in range(nodes)]
    up = [node for node in members if node not in down]

    def dealt(count):
        usual = [members[unit % nodes] for unit in range(count)]
        return [
            node if node in up else up[unit // nodes % len(up)] for unit, node in enumerate(usual)
        ]

    counts = np.zeros(40, np.int64)
    counts[int(loads.sum() // ITEMS).bit_length()] = ITEMS
    shape = Shape(rows, loads, counts, loads.sum() > 0.002 * rows * ITEMS, passes * 254)
    return plan(members, dealt(32 * nodes), dealt(STRIPS + turn)[turn:], shape)


def even(rows, length):
    return np.full(STRIPS, rows * length // STRIPS)


@pytest.mark.parametrize(
    ("nodes", "rows", "length", "passes", "groups"),
    [
        (16, 667_000, 80_000, 5, {1, 2}),
        (64, 2_000_000, 80_000, 5, range(4, 17)),
        (64, 6_700_000, 80_000, 5, {64}),  # a second copy would cost more than the sums
        (8, 6_700_000, 100, 5, {2, 4}),
        (64, 6_700_000, 80_000, 1, {64}),  # one pass does not repay moving the entries
    ],
)
def test_the_shape_follows_the_data(nodes, rows, length, passes, groups):
    assert len(planned(nodes, rows, even(rows, length), passes=passes).nodes[0]) in groups


def test_popular_items_with_neighbouring_ids_do_not_overload_a_node():
    loads = (1e10 / np.arange(1, STRIPS + 1)).astype(np.int64)
    found, work = planned(16, 667_000, loads), Counter()
    for load, nodes in zip(loads, found.nodes, strict=True):
        work.update({node: load * len(found.shards[node]) for node in nodes})
    assert max(work.values()) < 1.3 * work.total() / 16


def test_a_loss_moves_little_more_than_the_lost_nodes_strips():
    before, after = (planned(16, 667_000, even(667_000, 80_000), down) for down in ([], ["n03"]))
    moved = sum(len(set(b) - set(a)) for a, b in zip(before.nodes, after.nodes, strict=True))
    assert not any("n03" in nodes for nodes in after.nodes)
    assert moved < 2 * sum("n03" in nodes for nodes in before.nodes)


@pytest.mark.parametrize("groups", [1, 2, 3])
def test_every_grid_gives_the_same_bits_through_crashes(groups, monkeypatch):
    monkeypatch.setattr(grid, "_cost", lambda count, *_: count != groups)
    endure(Storm, "open", warm=groups == 2, seed=groups)
