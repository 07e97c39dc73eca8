"""An axis is kept only on the evidence of items that are still there."""

import numpy as np
import pytest

from tests.client.support import model_of

WIDTH = 40  # items of each group


def groups(*spans, columns=480):
    """Exact PCA of groups of users who each have one span of items, and a row of each group."""
    rows = np.zeros((len(spans), columns))
    for row, span in zip(rows, spans, strict=True):
        row[span] = 1
    return pca(rows), rows


def pca(rows):
    shares = np.linspace(2, 1, len(rows))
    shares /= shares.sum()
    mean = shares @ rows
    _, spread, axes = np.linalg.svd((rows - mean) * np.sqrt(shares)[:, None], full_matrices=False)
    return model_of(axes[:-1].T, mean, spread[:-1] ** 2)


def span(group):
    return np.arange(WIDTH) + group * WIDTH


@pytest.mark.parametrize(("staying", "leaving"), [(6, 1), (3, 1), (2, 1), (4, 2), (3, 3)])
def test_newcomers_do_not_get_the_axes_of_groups_that_left(staying, leaving):
    stay, count = [span(g) for g in range(staying)], staying + leaving
    old, _ = groups(*stay, *map(span, range(staying, count)))
    new, _ = groups(*stay, *map(span, range(count, count + leaving)))
    overlap = new.components_ @ old.components_.T
    aligned = new.aligned_to(old)
    np.testing.assert_allclose(aligned.rotation_, overlap, atol=1e-4)
    assert aligned.kept_.sum() < old.n_components_ - 0.75 * leaving
    np.testing.assert_allclose(new.aligned_to(aligned.axes()).kept_, aligned.kept_, atol=1e-4)


def test_nor_do_a_few_items_in_common_hand_an_axis_over():
    old, _ = groups(*map(span, range(7)))
    new, _ = groups(*map(span, range(6)), np.r_[span(6)[:8], span(7)[8:]])
    assert new.aligned_to(old).kept_.sum() < 5.15


def test_a_group_keeps_its_scores_while_its_items_are_replaced():
    old, before = groups(*map(span, range(5)))
    new, after = groups(*(np.r_[span(g)[:20], span(g + 5)[:20]] for g in range(5)))
    aligned = new.aligned_to(old)
    np.testing.assert_allclose(aligned.kept_, 1, atol=1e-4)
    np.testing.assert_allclose(aligned.transform(after), old.transform(before), atol=1e-3)


def test_one_group_is_lost_while_the_items_of_the_others_are_replaced():
    old, before = groups(*map(span, range(5)))
    new, after = groups(*(np.r_[span(g)[:20], span(g + 5)[:20]] for g in range(4)), span(10))
    aligned = new.aligned_to(old)
    assert 2.9 < aligned.kept_.sum() < 3.1
    scores, wanted = aligned.transform(after), old.transform(before)
    np.testing.assert_allclose(scores[:4] - scores[0], wanted[:4] - wanted[0], atol=1e-3)
    assert np.linalg.norm(scores[4]) < 0.2 * np.linalg.norm(wanted[4])


@pytest.mark.parametrize("level", [17, 3, 0.5, 0, -4])
def test_a_falling_mean_is_no_departure(level):
    rng = np.random.default_rng(0)
    axes, variance = np.linalg.qr(rng.normal(size=(WIDTH, 3)))[0], np.array([9.0, 4, 1])
    old = model_of(axes, np.full(WIDTH, 10), variance)
    new = model_of(axes[:, ::-1], np.full(WIDTH, level), variance)
    rows = level + rng.normal(size=(5, WIDTH))
    np.testing.assert_allclose(new.aligned_to(old).transform(rows), old.transform(rows), atol=1e-4)


@pytest.mark.parametrize("share", [0.8, 0.5, 0.3, 0.2])
def test_a_group_keeps_its_axis_while_its_items_fade(share):
    old, before = groups(*map(span, range(5)))
    after = share * before + (1 - share) * np.roll(before, 5 * WIDTH, axis=1)
    new = pca(after)
    aligned = new.aligned_to(old)
    assert aligned.kept_.min() > 0.85
    assert (
        np.square(aligned.transform(after)[:, None] - old.transform(before)).sum(axis=2).argmin(1)
        == range(5)
    ).all()


@pytest.mark.parametrize("strays", [0.2, 0.5])
def test_stray_picks_of_a_lost_group_s_items_hand_no_axis_over(strays):
    old, _ = groups(*map(span, range(7)))
    _, after = groups(*map(span, range(6)), span(7))
    after[:, span(6)] = strays * old.mean_[span(6)]
    assert pca(after).aligned_to(old).kept_.sum() < 5.15
