# A night on a wide catalogue overstated its cost

**Found by** the reproducer of an earlier bug, on 500,000 items with a long tail.

**How it showed.** On unchanged rows, a night reported 1.35 to 1.5 times its parent's cost, and captured as much.

**Cause.** The more evenly the items share the variance, the more a residual is taken to cost. A night's noise gives every item a spread, so 327,000 items seemed to share it, for 20,000 in the first job.

**Fix.** If the published items have most entries and are few, they bound that number (`price._effective`).

**Test.** `tests/privacy/test_wide_nights.py`.
