# Items go by their rows, not by their masses

## Problem

An independent, model-run test found eight faults with one cause. A private job gave an item its line, took it away and counted it by its *mass*, the sum of its values.
The largest values set that sum's noise. Under both powers at 0.5 a usual value is a twentieth of the largest, so 500 rows counted for about 25.

| it showed as | before | test in tests/privacy/test_counts.py |
| --- | --- | --- |
| A night lacked exact PCA's first component, on 400 new items of 500 rows each. | missed 10%, stated 0.15% | `..._takes_in_a_group_whose_long_rows_have_small_values` |
| So did a large cold job, on 100 items of 100 rows. | 9%, 0.4% | `test_so_does_a_large_cold_job` |
| Four obscure items got 140 users, were weighed as 10, and took four of seven components. | 41%, 0.8% | `test_an_obscure_item_that_rises_...` |
| No night weighed an item as rarer than its parent's rarest. | 480 rows as 1,900 | `test_a_new_item_may_be_rarer_...` |
| Cheap items of 300 to 600 rows kept their loadings after they had left. | 8 nights and more | `test_cheap_items_leave_...` |
| `resolved_entries` was a share of the values. | 0.93 for 0.78 | `test_the_resolved_share_...` |
| The forecast took the noise on unused columns for signal. | "8% to 100%" for 0.2% | `test_unused_columns_...` |

All of the finder's scripts now pass on real nodes, in one run each.

## The rules

- **Every job has a count of each item's rows** (`counts.py`). The running average, the odds of having left and the second count all moved there from the masses. A version keeps the counts in its spares.
- **Where all values are alike, the masses are the count,** and nothing more is released. That needs no row's factor, a largest value within 1.3 of the usual one, and masses that add up to 97.5% of the entries.
  The last condition came from a test: a sixth of the entries with values of 0.01 passed the others.
- **Otherwise one read makes both sums.** A first draft read the rows twice more, once for the ones' lengths and once for their sums.
- **A weight follows tonight's count.** The running average is cut to within two deviations of it, as in Efron and Morris's limited translation rule. Under an item power no count is under tonight's noise.
  An item's variance is its true count over the one that weighs it, so that ratio is now seldom over 3. It was over 10. The same floor would put the IDF of rare items 5% off by calculation, so there it is the average's noise.
- **What stays out is priced by the look.** It took every item of 7 deviations to have a line, which is now true by construction. The squares of all items without a line would be no use as a bound: on a long tail they are many components' worth.
- **A pass's caps follow the items' weights,** and so do the variances that the search subtracts. Otherwise the rarest items set the noise of all lines.
- **A night's second count** compared rises with falls under the variance that the rises themselves make. It missed 60 new items of 80 rows in about half of our draws. It now takes the variance that chance gives.

## Many items that are each too faint

A second independent test then gave 3,000 users 10 each of 1,000 new items. Each had 30 rows, at a noise of 23, so none got a line. The look's bound held, but those rows' own squares blur their direction on 24 probes. The night missed 9% and stated 0.18%.

Together such items are plain: the sum of their counts' squares over that of their counts is the count of a usual entry's item. If a second count would give such an item a line, the night makes one.
If it cannot pay, the direction that they would have if the same rows shared them counts as unseen. Both tests are in tests/privacy/test_counts.py.
A far larger tail of rarer items dilutes that figure, and then still hides such a community. That is by calculation.

## Costs

- Where the values differ and no weight needs counts, a job sends one more sum over the items. A night's count takes a fifth of its usual exposure, and the masses a tenth where they had a fifth. So its means have 1.4 times the noise, and its rounds a sixth less exposure.
- Under an item power, items with fewer rows than a night's noise are weighed too lightly. That is about 23 rows in a year's night, and 9 with a window of 30 days.
- A version of 0.11.0 has no counts. Its IDF stands in if it has one, and otherwise its masses over the largest value.
