"""An open bug of holding versions back. See docs/known-issues.md."""

from types import SimpleNamespace

from farspan.sim.chain import Chain
from farspan.versions.gate import _row_changes
from tests.known.test_sites import known
from tests.privacy.rows import ANY_COST, generated


@known("under an epsilon the counts of rows are noised, and the gate takes them for exact")
def test_noise_is_not_taken_for_a_change_of_rows():
    pool = generated(3000, 100, 10, sites=3, values="binary")
    first, *later = (
        Chain(epsilon=4).job([x[night:][:200] for x in pool], 2, ANY_COST).solution
        for night in range(4)
    )
    parent = SimpleNamespace(solution=first, absent_rows={})
    assert max(abs(c) for each in later for c in _row_changes(each, parent).values()) < 0.05
