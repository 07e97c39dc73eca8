# The row bound can cost ordinary rows over 0.2%

**Found by** a review of the tests. Every check of private accuracy compared with the clipped rows, and trusted the version's own bound. So none would have noticed a bound that was far too low.

**The checks now.** The campaign's validator and `tests/privacy/test_bound_cost.py` also compare exact PCA of the clipped rows with that of the true rows, and allow 0.2%.

They show two cases over that limit. Both are open, in `tests/known/test_row_bound.py`.

## Heavy tails

Of cases 8000 to 8399 of `benchmarks/fresh_jobs.py`, 120 have ordinary rows and no IDF. In 17 of those, a few dozen of the longest rows make part of a component. These are first jobs of release 0.8.0, in one process.

| bound | costs over 0.2% | of those, committed | all refusals | needless refusals |
| --- | --- | --- | --- | --- |
| as it is | 17 | 1 | 40 | 0 |
| twice that | 3 | 0 | 53 | 7 |

Doubling was rejected. Against the true rows, 10 of the 17 jobs missed more with it, one of them 21% instead of 5%. The passes must still hide those few rows, and the noise grows with the bound.
Leaving 10 rows above the bound, and not 48, still cost over 0.2% in 10 cases, by exact PCA alone.

## Values that grow

A night keeps its parent's bound until a tenth of the rows exceed it. When all values of 100,000 rows grew 2.5 times over four nights, 1 to 9% exceeded it, and it cost 0.29 to 0.47%.
