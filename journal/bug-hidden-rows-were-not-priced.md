# Rows that the solver scaled down were not priced

**Found by** an independent, model-run test of private figures against exact PCA, on real nodes.

| how it showed | missed | stated | cause | stated now |
| --- | --- | --- | --- | --- |
| Beside a column of years, four users played one item 500 times. | 83% | 0.02% | Once a column is centred, the longest row was read from a histogram, and no row was held to it. | 93% |
| A table of 20 readings got 30 blank rows. | 20 to 37% | under 0.001% | The same. | 39 to 56% |
| 55 users played a new item 100 times. | 4.9% | 0.1 to 0.5% | The item had no line, so its rows were muted on the probes, however many they were. | 11% |
| Eleven of twelve columns changed their units, and the second night dropped them. | 4.3% | 0.5% | A narrow table's directions were taken to span all columns, even if some were zero. | 11 to 12% |

**Fix.** [One last check](checking-the-result.md) measures all that these leave out, and adds it to the cost. Each case is now refused by default, with its cause and a remedy.

A night's cost that is blended with its parent's also allowed a slack of 0.003, where the bound has `loss` + 0.001. It now uses the bound's own figures. That raises the cost of a night whose check is noisy by up to 0.08%. So a quiet night whose small cost is over 1.3 times its parent's now repeats that release once, at twice the exposure.

**Cost.** These jobs are refused, not solved. The check takes 0.03 of exposure in a cold job, and 8% of a night's usual allowance.

**Tests.** `tests/privacy/test_check.py`. `tests/known/test_understated_costs.py` has a single such row, which no release may show.
