# `mean_noise` left out rows that were too few for a histogram

**Found by** `python benchmarks/realistic_nights.py thin --seed 401`. On night 11, when a farm of bots was erased, one item's mean was off by 7.3 times `mean_noise`.

## Cause

We suspected the erasure, and that guess was wrong. The item was that of a single bot, which had repeated it 5,000 times since night 2.
Scaled to the row bound, that row has the value 26.9. But an item's sum caps each value at the largest that 99.5% of the rows have, here 1, since the noise grows with the cap.
So the sum was 26 too low on every night. The erasure only caused a second, closer count, which took the stated error from 20 down to 3.4.

The stated error did include what the cap takes, but only for the bins of a histogram that stand out of its noise. That takes at least a dozen rows in a first job, and more in a night.
Rows that are centred for the count have the same gap: those beyond the longest that shows are scaled down, and nothing allowed for that.

| rows, in `tests/privacy/test_capped_means.py` | the worst mean's error over `mean_noise`, before |
| --- | --- |
| A first job with 1, 4 or 8 bots on one item | 8, 35 and 70 |
| A night with 30 such bots, on which a farm is erased | 74 |
| A column of years that 1 or 6 of 21,000 rows lack | 86 and 439 |

## Fix

`Histogram.excess` adds up all bins over the cap as they were released, each times its distance from the cap. That is at least the true loss, plus normal noise of a known deviation, and one such deviation is added.
So the loss exceeds z times the figure no more often than noise exceeds z deviations. All rows of the table are now within 3 times the figure.
The fix has no fitted constant, releases nothing more, and changes no mean and no job's noise.

Its price is that clean rows get the same allowance. On 30,000 rows of 12 ones, a first job's figure is 18 times what it was. On 5,000 rows of 15 ones, a night's is about 5 times.

## Why the mean itself stays low

These options were weighed by calculation, for the first job above, whose sums have a deviation of 2.6.

| option | result |
| --- | --- |
| No cap but the row bound | No bias, but every item's deviation is 71. The bot's item would be further off than it is now, and all others 27 times further. |
| A second count without the cap, for the items that stand out in it | Among 20,000 items that takes 5.5 deviations, or 15 bots. It mends nothing for fewer, and needs a second tally of all entries. |
| A release of the rows' total excess alone | For the same mu squared, its deviation is about half of the histogram's. It names no item, so it mends no mean. |

The bias is small beside the item's own spread. If the cap cuts a share p of the rows, it takes at most the root of p times the item's root mean square from its mean, by the Cauchy-Schwarz inequality. For 0.5% that is 7%.

## Limit

A mean that is right with and without one such bot would show that row, and name its item. A stated error that is narrow without the bot and true with it would show that the row exists.
At the histogram's mu squared of 0.25, the two sets of rows are half a deviation apart, so both must get about the same figure.
