# Whole rows could be read off the small messages

**Found by** an independent, model-run test of the border. The large value and the long row's signs were in the project's own records.

| how it showed | cause |
| --- | --- |
| One `gram` message gave 7 of 7 items of a one-row site, with their ratings, and 8 of 8 of a row among 5,000 under `--no-centre`. Two jobs around an erasure gave the erased row. Jobs with an allowance of 1e-6 gave 20 of 20 items. | The message told its noise's level by the site's own mean square on each direction, without noise, and a first job's directions are single items. |
| The noised matrix alone gave most of a row whose items no other row of its site had. | The noise followed the site's mean squares, and rows had no cap. |
| A published component had a cosine of 0.99 with one user's row. A large value showed in its item's moments. | Rows were bounded by their average value, which many ones keep low. |
| By reading: `caps` and `variance` had such un-noised levels for each direction too, and 32 signs of a long row. | Each field had a protection of its own, and none was paid for. |

## Fix

Small messages leave through `noise.Outlet`, which exists only once its exposure is booked. Whatever has one number for a direction is either made from pooled
figures or is a sum of capped parts with noise. Levels are single noised quantiles with eight rows above them, and a site without those uses its unit.
Rows are bounded by their largest value. [The manual](../docs/privacy.md#what-crosses) lists every field.

## What was tried

True costs of a first job, on the demo's rows / on 20,000 x 1,500 Zipf rows at k = 8. They were 0.27% / 0.39%.

| Gram matrix | cost |
| --- | --- |
| Noise at which the most exposed item bears only the 1/16 of a pass that is booked, and a cap at the 90th percentile | 0.96% / not run |
| The same for an average item, and a cap at the 98th | 0.50% / 1.2% |
| A pass's noise for that item, and a cap at the 98th | 0.36% / 1.07% |
| Almost no noise, and that cap | 0.43% / 0.81% |
| A pass's noise for rows up to the 90th percentile, and a cap of up to four times those | 0.29% / 0.55% |

The product takes 0.7 of that noise: with all of it, a flat spectrum cost 0.06 to 0.14% for 0.04 to 0.08%.

Exact PCA follows the longest rows, so their cap costs more than the noise. A cap at a noised rank cut too many of them on nights, whose ranks are off by a hundred rows,
and doubled a night's reported cost. Only the noise's level leaves, so the cap itself now uses the exact rank.
Without any marks for single rows, a trend in very few rows was priced at half. A quarter of each site's unmarked variance now counts towards the strongest trend.

The higher cap first held for any row. A long row alone in its items then reached 1.6 times the level from which noise no longer hides it, and a test found 8 of 12 items once.
Such a row, which holds most of its site's variance along some direction, now gets the covered cap, and reaches 0.45.

The first form of this fix dropped a guard on the probes in `variance`, whose noise then covered only a sixteenth of the cap. An independent, model-run test of the fix read up to 10 of 12
unusual rows off one such message by matching pursuit. The noise now makes up what the other rows lack to cover the largest part, and more for short rows, whose entries each show in all probes.
Its scripts then found none. `test_a_dozen_unusual_rows_do_not_stand_out_of_the_probes` failed without this for the heaviest rows.

## Not solved

`gram` and [parts of `variance`](bug-heavy-row-in-the-probes.md) are booked at less than they can show of the most popular items and the longest rows.

The lines can still give part of a short row. Counting rows of under 12 entries for only that share of the cap raised Gowalla's cost from 19% to 26%, and halved recall outside
its most popular tenth, since most of its rows are that short. It was not taken, and the search on it was not finished.

A third of the weight for the lines of items with a noised count of 5, and all from 15, was tried too. On a first job of Gowalla at k = 200, redrawn at an exposure of 18, near misses fell
from 22 to 27 to 7 to 11, and whole short rows from 6 to none, in four draws each. But at k = 64 recall fell from 0.90 to 0.82, and outside the most popular tenth from 0.83 to 0.35.
The known test still found 36% of the items, for 65% before and 20% by chance. It was not taken: the lines that give rows away are those that recommend rare items.

The size of an outsized row cannot be hidden while the cost and the total variance are true. A row that holds most of the variance sets both, and a refusal must name the cost.

Noisier Gram matrices leave the components slightly turned among themselves, which the price counted as a loss, up to four times the true cost. The components are now taken out of the probes
(`test_a_turn_among_the_components_does_not_count_as_a_loss`). That had also covered the near ties of dear jobs on flat spectra, which are now priced by themselves.

**Tests.** `tests/leak/test_single_rows.py`. On the code before, its first 17 cases fail but two: the erasure among 1,000 rows, and the nights. `tests/known/test_privacy.py` has what is open.

## What it changed in the campaign

The private campaign failed twice after this fix, in three runs of three, with no promise broken.

- Its check of the mean had the noise written in: 12 a site, or 3 rows in units of 4. The unit is now doubled where that keeps rows with a large value from being scaled down, and is 8 on those rows. The measured errors of cold jobs were 23.4 to 24.7, and the versions
  declare 24. The check now has 24, and its test that twice the error is caught still passes. So the mean's noise has doubled on such rows.
- No job reached its byte cap. The job that is meant to do so got an allowance of 1.8, and sent 7.6 MB with a link relayed, under a cap of 9.3 MB. It now runs after a renewal of the budgets, under a first job's
  allowance. The estimate ignores the allowance, so it is high for such jobs.

An independent, model-run review found the first check as strict as before, relative to the noise, and the renewal no easing.
But a warm mean's allowance beyond its parent's error had doubled too, and twice the error then passed in one run (3.14 under a limit of 3.25). That allowance is back at its old size, where the limit is 2.31.
