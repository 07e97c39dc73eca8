# Overrated items under `private`

**Found by** the project's own records, and its sweep against exact PCA.

## Where noise drowns most items

Gowalla's ratings under 0.5 were 0.2 too high, and those of short, evenly spread rows 0.5. The averaging loop rated each line by its length after denoising.

- Noise that happens to point along a guide stays long, and a guide, which is one line in 16, vouches for itself.
- Where the capped values are alike and hardly top chance, exact PCA has quite other directions, however well the lines are known.

A rating is now at most the product of two logistic curves. One is of the job: the deviation of its capped values' logarithms, and their strength over chance.
The other is of the line: its share of signal before denoising, and the rows' mean length. Both were fitted by least squares to the true cosines of 131 first jobs,
on both real sets and on generated rows, with k from 1 to 200. Features that need the counts did a little better, but a night's counts are too noisy for them.

It is a fit, not a measurement. In four of five of those jobs, the published items' mean error is between -0.17 and 0.20; the extremes are -0.49, at k = 3, and 0.40, on heavy-tailed counts.
On 34 fresh jobs, the median error fell from 0.17 to 0.00 and the largest from 0.56 to 0.29. Three were over 0.2 too high, for twelve. One published only 16 items, rated 0.30 for a true 0.96.
So that a wrong guess empties no model, a line with 85% of signal is rated 0.3 at least.

That curve was too low where the values differ much, as on Gowalla, whose recall fell to 0.77: there the guides are right, and a faint line that follows them is too.
So a line is also rated at its share of signal after denoising, times d / (d + 0.3), where d is that deviation of the logarithms, if that is higher. A night does so only for items that the
first job published or that a count has shown, or it would take in the empty items that the first job's counts barred. Going by the parent alone lost a tenth of Gowalla's items in six nights. This curve alone would publish nothing of short, even rows.

## Items of no row

The start, rounding and Rayleigh-Ritz leave something in every line, and a line that stood out of its errors was believed. No single count can tell an empty item from a rare one,
but all counts together can: a first job fits a mixture to them, and rates no item over its chance of having rows. A night's counts are too noisy, so it gives
an item that they do not show at most half of what its rating lacks.

Where many items truly have as few rows as the counts' noise, the mixture cannot help: a job that missed nearly all of the variance still rated 31 of 75 empty items over 0.6, until [the price lowered them](bug-ratings-of-wrong-components.md).
Believing only lines that also stood out before the last Rayleigh-Ritz changed nothing: the false ones did.

## Decay over 120 nights

One chain of large nights under 0.2.0 ended with ratings of 0.57 for a true 0.17. A chain of 120 on the large and bulky paths (40,000 x 20,000, k = 8, three sites, 2% of new rows a night) did not show it:
items rated 0.58 had a true 0.65 at first and 0.76 at the end, while the published share fell from 52% to 36%. Neither did two chains of 365 nights at 30,000 x 3,000. None of the 121 jobs reported residuals.

## Nights that lost half of their items

An independent, model-run test of answers saw CiteULike-a's published items swing between 10,000 and 5,000 on unchanged rows. The rule that distrusts the lines of seemingly empty items
asks whether their mean count is that of noise alone, and its margin was in deviations of the noise. On a night that is 14 times as many rows, so real items passed for empty. The margin is now in rows.
In 24 nights the rule then fired once, and took about 1% of the items.

**Cost.** Fewer items are published, and recall falls. docs/privacy.md has today's figures.

| k = 64 | resolved before | recall@20 before | outside the top tenth before |
| --- | --- | --- | --- |
| CiteULike-a | 45 to 71% | 0.91 to 0.97 | 0.85 to 0.90 |
| Gowalla | 30 to 46% | 0.86 to 0.91 | 0.79 to 0.86 |

**Tests.** `tests/privacy/test_ratings.py`.
