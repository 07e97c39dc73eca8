"""A job that counts its items again tells each site what its final bounds did."""

import numpy as np
import pytest

from farspan.algorithm.privacy import solve
from farspan.report.exact import bounded
from farspan.sim import inprocess
from farspan.sim.chain import Chain
from farspan.specs import SolverSettings
from tests.engine.harness import tastes
from tests.privacy.rows import with_plays, with_years


def test_the_distance_bound_s_figures_are_those_of_the_last_count(monkeypatch):
    noted = {}

    async def note(source, row_bound, rows, long, far):
        noted[rows] = far

    monkeypatch.setattr(solve, "_lacks_items", lambda strips: True)
    monkeypatch.setattr(inprocess.LocalSource, "note_bounded", note)
    x = with_plays(with_years(tastes(9001, 200, groups=6)), 1)
    sites, settings = (
        [x[n::3].astype("f4") for n in range(3)],
        SolverSettings(rounds=0, max_privacy_cost=1),
    )
    privacy = Chain().night(sites, 3, settings).solution.privacy

    rows = bounded(sites, privacy.row_bound)[0].toarray()
    for column, value in privacy.centre:
        rows[:, column] -= value
    lengths, bound = np.linalg.norm(rows, axis=1), privacy.distance_bound
    removed = 1 - np.square(lengths.clip(0, bound)).sum() / np.square(lengths).sum()
    assert removed > 0.01
    assert noted[len(rows)] == ((lengths > bound).sum(), pytest.approx(removed, rel=1e-5))
