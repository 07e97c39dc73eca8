"""No message shows one row, alone or beside the same message of another job."""

import numpy as np
import pytest

from farspan.algorithm.columns import Columns
from farspan.algorithm.privacy import dose
from farspan.algorithm.privacy.noise import Outlet
from farspan.codec.exact import unpack
from farspan.sim.inprocess import fit
from tests.privacy.test_price import ANY_COST, MIDDLING, SMALL, assert_honest

SITE = "site02"


def sent(result, kind, round):
    payloads = sorted(result.mail.payloads.items())
    (first, *_) = (p for a, p in payloads if (a.kind, a.round, a.author) == (kind, round, SITE))
    return unpack(first, 2**30)


@pytest.mark.parametrize("matrices", [SMALL, MIDDLING], ids=["small", "middling"])
def test_a_row_with_large_values_does_not_show_in_the_price(matrices, monkeypatch):
    """Its scores would name its items, since a row is a short sum of the components' lines."""
    k, matrices, exact = 32, [rows.astype(np.float32) for rows in matrices], {}
    loud = matrices[2]
    loud.data[: loud.indptr[1]] *= 1e5
    noised, implicit_mean = Outlet.noised, Columns.implicit_mean

    def spy(self, name, values, units):
        exact.setdefault(name, []).append((values, units))
        return noised(self, name, values, units)

    def scale(columns):
        exact["scale"] = columns.scale
        return implicit_mean(columns)

    monkeypatch.setattr(Outlet, "noised", spy)
    monkeypatch.setattr(Columns, "implicit_mean", scale)
    result = fit(matrices, k, ANY_COST, policy="private")
    assert_honest(matrices, result)
    squares, sums, *_ = sent(result, "variance", 0)
    scores = (loud[[0]] @ result.components.T.astype(float)).ravel()
    assert np.square(sums).sum() < 1e-4 * squares.sum()
    variances = np.array(result.solution.explained_variance) * (result.solution.rows - 1)
    assert variances.sum() == pytest.approx(np.square(scores).sum(), rel=0.2)
    assert np.linalg.norm(variances - np.square(scores)) > 0.3 * np.linalg.norm(np.square(scores))
    own, units = max(exact["probed"], key=lambda each: np.square(each[0]).sum())
    usual = np.delete(np.arange(loud.shape[0]), 0)
    rows = loud[usual].toarray() - result.mean
    inside = rows @ result.components.T
    parts = np.square(inside).sum(axis=1) * (
        np.square(rows).sum(axis=1) - np.square(inside).sum(axis=1)
    )
    assert np.square(units).sum() > 0.5 * np.quantile(parts, 0.9) * exact["scale"] ** 4
    assert np.square(own).sum() < 1e-6 * squares.sum() ** 2


@pytest.mark.parametrize("loud", [False, True], ids=["its own loop", "the loud loop"])
def test_directions_that_differ_only_in_sign_get_other_masks(monkeypatch, loud):
    if loud:  # the other loop starts from the spares
        monkeypatch.setattr(dose, "is_loud", lambda *_: True)
    parent = fit(SMALL, 8, ANY_COST, policy="masked")
    first, second = (
        sent(fit(SMALL, 8, ANY_COST, policy="masked", parent=each, warm=True), "masked", 1)[0]
        for each in (parent, parent._replace(components=-parent.components))
    )
    assert np.std(first - second) == pytest.approx(2**8 / 12**0.5, rel=0.05)
