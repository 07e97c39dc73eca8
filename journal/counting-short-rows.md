# Counting short rows under an epsilon

## Problem

At `epsilon = 4`, a first job on 180,000 Zipf rows missed 7.6% of the variance, where release 0.10.0 missed 2.9%. We had blamed the loop. But the job gave lines to under 500 of 20,000 items, and exact PCA of those alone misses 4.2%.

An item gets a line if its noisy mass passes a threshold, which rises until few empty items could pass it. Release 0.10.0 had no such rise. Under an epsilon, the longest row sets that noise: it was 890 for a row bound of 64, though a usual row has a length of 7.6.

The masses must be nearly unbiased, since they give the mean. A count that only tells whether an item has rows need not be.

## Options

All are first jobs at k = 32, on the rows of `benchmarks/privacy.py --recall`, with one draw for each figure.

| Zipf, `epsilon = 4` | items | missed |
| --- | --- | --- |
| As before | 432, 498 | 7.6%, 7.1% |
| The masses again, with 20% of the exposure | 799 | 6.1% |
| No rise of the threshold, which would publish empty items | 10,015 | 3.7% |
| Rows of ones, scaled down to the mean row's length, with 1.5% of the exposure | 2,427 | 4.4% |
| The same with 6% | 4,857 | 3.3% |
| The same with 15% | 7,630 | 3.5% |
| **With 6%, after the forecast** | 6,238, 7,628 | 3.1%, 3.7% |

The count comes after the forecast, so a job that is refused there spends no more than before.

A job that has very few items already counted its masses again, with 40% of the exposure.

| Gowalla, `epsilon = 13` | items | missed |
| --- | --- | --- |
| 40% for the masses, as before | 113 | 33% |
| That, and 6% for short rows | 194 to 208 | 37%, 35%, 33% |
| 20% for each | 495 to 706 | 33%, 21%, 20% |
| **40% for short rows** | 886 to 1,271 | 24%, 26%, 22% |

## Decision

A first job counts short rows if an epsilon makes that clearer than its masses, and if those hide much. That count then replaces any second count of the masses. No job without an epsilon changes, and no large one, whose passes go by the masses.

| missed, at an epsilon of | 4 | 13 | 50 | 200 |
| --- | --- | --- | --- | --- |
| Zipf: 0.10.0, before, now | 2.9, 7.6, 3.1% | 2.3, 2.4, 1.6% | 1.0, 0.76, 0.76% | 0.35, 0.28, 0.28% |
| Gowalla | 25, 37, **47%** | 19, 32, 24% | 14, 18, 16% | 11, 12, 12% |
| CiteULike-a | 99, 99, 94% | 91, 85, 86% | 67, 70, 62% | 41, 57, 41% |

On 2M users at `epsilon = 13`, a first job and four nights committed, and missed at most 0.20% (seed 7400, in one process).

## What it costs

- **Gowalla at an epsilon of 4 got worse:** 46 to 58% in five draws, for 20 to 37%. Such a job states 100%, and the default refuses it. We chose the rule at 13, and saw this only afterwards.
  It has about 150 items for 30, and their exact PCA would miss only 14%. The likely cause is that the passes are too noisy to choose among them, and that the start ranks them by the masses, which are now noisier. Ranking by the second count is the next thing to try.
- A job with very few items now takes its mean from the first count, so `mean_noise` is about three times as large (calculated).
- The second count and the second histogram of the rows' shapes read the rows again.

## The status after a second count

A second count of the masses can move the centre and the distance bound, but the site's own figures were noted only after the first. In 40 draws on 9,000 rows beside a column of years, 4 were off by 0.1 to 0.7 points. They are now noted after each count, and none of 40 is off.
