# Aligned scores and drift followed the number of users

**Found by** an independent test of readers, on real nodes.

**How it showed.** Under an item power of 0.5, the aligned scores of an unchanged row halved when the users grew fourfold, and `kept_` said 1.
Drift was 0.75 for the same tastes, and 2.95 when the users fell to a quarter, so `--max-drift` held sound versions back. A night without a site is such a fall.

**Cause.** An item's weight is its absolute count plus 5, to the power -Q. So each version has a unit of its own, and both comparisons took it for 1.

## Options

| option | verdict |
| --- | --- |
| Weigh by each item's share of the rows | It ends the cause, but changes every score and the documented formula, for released readers too. |
| Take the unit from the number of entries alone | It is wrong when the new users have other items, and for rare items, where the 5 matters. |
| Take it from the weights of the axes' items alone | In a catalogue that turns over, those items age and their weights rise, while their successors have the old weights. |
| **Measure it, and keep it between 1 and what the entries allow** | Chosen. Each bound covers the case in which the other is wrong. |

The first three were rejected by reasoning, and not built.

`aligned_to` measures the unit as the median ratio of its sample's weights, for which saved axes now hold those weights and the version's entries.
For drift, the job measures it from the weights of the parent's items, and states it as `solution.unit`. Rows that `--row-norm clip` shortens do not follow the weights, so the median ratio of the variances then moves it back towards 1.
Rows of unit length always have the unit 1.

**Two mistakes,** which an independent test found. The gate first took the unit from the variances alone, within what the entries allow. Junk lines that diluted every row then had a drift of 0.011, for a true 0.75.
Aligned loadings were also divided by the unit, and so grew with the users. They have none.

These are for 2,000 and 8,000 users of five tastes, before and after the fix. Scores are off by so many deviations, on the worst axis.

| weighting | scores, grown | scores, shrunk | drift, grown | drift, shrunk |
| --- | --- | --- | --- | --- |
| `log1p`, both powers 0.5 | 0.50, 0.02 | 0.98, 0.02 | 0.75, 0.03 | 2.95, 0.03 |
| IDF, item power 1 | 0.76, 0.04 | 2.98, 0.04 | 0.93, 0.07 | 13.59, 0.06 |
| item power 0.5, unit rows | 0.03, 0.03 | 0.03, 0.03 | 0.04, 0.04 | 0.04, 0.04 |

Axes that 0.11.0 saved lack the weights, and keep the unit 1 until they are saved again.

**Tests.** `tests/client/test_units.py`.
