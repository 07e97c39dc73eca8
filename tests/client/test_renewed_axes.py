"""Axes that are renewed again and again neither fade nor drift, and a lost one stays lost."""

import numpy as np
import pytest

from tests.client.support import model_of
from tests.client.test_lost_axes import groups, pca, span

GROUPS, WEEKS, FIRST = 4, 25, 40


def week(number, fading, noise):
    """A row of each group, whose items arrive week by week and then fade."""
    age = np.repeat(FIRST + number - np.arange(FIRST + WEEKS + 1), 4)
    rows = np.kron(np.eye(GROUPS), (age >= 0) * fading ** age.clip(min=0))
    seen = rows * np.random.default_rng(number).normal(1, noise, rows.shape)
    return pca(seen), rows


@pytest.mark.parametrize(("fading", "noise"), [(0.8, 0), (0.8, 0.03), (0.6, 0.03), (0.9, 0.01)])
def test_scores_stay_while_items_fade(fading, noise):
    first, rows = week(0, fading, noise)
    wanted, axes = first.transform(rows), first.axes()
    for number in range(1, WEEKS + 1):
        model, rows = week(number, fading, noise)
        axes = (aligned := model.aligned_to(axes)).axes()
    assert aligned.kept_.min() > 0.9
    assert np.abs(aligned.transform(rows) - wanted).max() < 0.1 * np.abs(wanted).max()


def test_renewals_do_not_bring_a_lost_axis_back():
    old, _ = groups(*map(span, range(7)))
    new, _ = groups(*map(span, range(6)), span(7))
    first = aligned = new.aligned_to(old)
    for _ in range(WEEKS):
        aligned = new.aligned_to(aligned.axes())
    np.testing.assert_allclose(aligned.kept_, first.kept_, atol=1e-3)
    np.testing.assert_allclose(aligned.offset_, first.offset_, atol=1e-3)


def test_means_that_fall_where_no_item_arrives_still_count_in_full():
    rng = np.random.default_rng(0)
    basis = np.linalg.qr(rng.normal(size=(40, 4)))[0]
    old = model_of(basis[:, :3], np.full(40, 10), np.ones(3))
    new = model_of(basis[:, [0, 1, 3]], np.full(40, 8), np.ones(3))
    rows = 8 + rng.normal(size=(5, 40))
    scores, wanted = new.aligned_to(old).transform(rows), old.transform(rows)
    np.testing.assert_allclose(scores[:, :2], wanted[:, :2], atol=0.01)
