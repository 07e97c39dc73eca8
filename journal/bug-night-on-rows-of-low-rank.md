# A night on rows of a rank under k ran for 60 rounds and was refused

**Found by** an independent test of the engine.

**How it showed.** With three rows of entries and k = 5, 5 of 30 warm jobs ended with "the variance of component 4 is still rising".

**Cause.** Rounding gave a fourth Ritz value of 1e-11 to 3.5e-11 of the first, just over the 1e-11 that counts as zero. Its relative residual stayed near 1 in every round, since Cw was about zero.

**Fix.** For any unit vector, |Cw| is at least w'Cw. The probes already measure |Cw|, so a value that is over four times that now counts as zero.
Raising the threshold would only have moved the edge, and would have lost true variances of that size.

**Cost.** None. All 120 jobs on rows of rank 2, 3 and 4 now end in two to four rounds.

**Tests.** `tests/algorithm/test_shrunken_rows.py`.
