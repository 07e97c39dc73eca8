"""Open bugs of scratch, reruns, deletions and leaks. Each test fails until its bug is fixed."""

import numpy as np
import pytest

from farspan.algorithm.privacy.noise import Outlet
from tests.leak.observe import Watcher
from tests.privacy.test_price import ANY_COST, MIDDLING


def known(reason):
    return pytest.mark.xfail(strict=True, reason=reason, raises=AssertionError)


@known("the noise on a component's squares follows usual rows, and longer ones count in full")
def test_the_squares_show_no_more_of_a_long_row_s_entry_than_is_paid_for(monkeypatch):
    told, noised, watcher, rows = [], Outlet.noised, Watcher(), MIDDLING[3].tocoo()
    monkeypatch.setattr(Outlet, "noised", lambda *a: told.append(a[1:]) or noised(*a))
    result, _ = watcher.run(MIDDLING, 8, ANY_COST, policy="private")
    w = watcher.sketcher.probed(result, watcher.items).w * watcher.sketcher.scale
    scores = rows @ w - result.mean @ w
    sent = [each[1:] for each in told if each[0] == "squares" and each[1].shape == (8,)]
    whole = np.square(scores).sum(axis=0)  # so this site's message has no row capped
    deviations, *_ = (noise for exact, noise in sent if np.allclose(exact, whole, rtol=1e-4))
    without = scores[rows.row] - rows.data[:, None] * w[rows.col]
    shown = np.square((np.square(scores[rows.row]) - np.square(without)) / deviations).sum(axis=1)
    *_, for_variance, for_probes = result.paid[3].values()
    assert np.quantile(shown, 0.999) <= for_variance + for_probes
