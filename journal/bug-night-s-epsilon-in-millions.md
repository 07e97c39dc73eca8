# A night stated an epsilon in the millions

**Found by** an independent, model-run test of what crosses the border.

**How it showed.** Watch times were loaded in seconds, and then again in hours. The next night spent an ordinary exposure, but took the site's total epsilon from 298 to 17 million, for good.

**Cause.** A night keeps its parent's row bound, while the cap on one value follows tonight's rows. The items' sums took their noise from the cap and their sensitivity from the bound, and nothing limited the ratio.

**Fix.** Their sensitivity is at most the cap times the root of the number of columns. Beyond [their ceiling](bug-crawlers-published-a-row.md), they get more noise. The same night now takes the total from 298 to 337.

**Cost.** None for that case. A total that is already inflated stays so, since the ledger cannot tell which payments were overstated.

**Test.** `tests/privacy/test_release_limits.py::test_values_that_shrink_under_the_row_bound_do_not_raise_a_night_s_epsilon`.
