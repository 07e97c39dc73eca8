# What a private job costs

## Problem

A private job cannot compute exact PCA, so it estimates what it misses. In release 0.5.0, 5 of 239 generated first jobs committed outside their bound; the worst missed 4.0% and reported 0.53%.
Jobs with little exposure missed 74% and reported 56%. Others reported 5 to 9 times their miss. None of 90 refusals came before the passes.

The figures below are from `benchmarks/fresh_jobs.py` (seeds 200 to 800), the sweep (seeds 0 to 100) and the fault campaign's rows. Only later seeds test the result; [the privacy page](../docs/privacy.md#the-cost) has that run.
R is the row bound, and a *value* is a sum of squares over all rows.

## Diagnosis

For about 330 jobs, the true miss was split with the exact scatter matrix: what Rayleigh-Ritz on the job's own directions would gain, what the residuals add, and what single items add.
One step along the residuals gained 63 to 100% of the miss, and two steps nearly all of it. So the residuals are the right thing to measure. There were five causes:

| cause | evidence |
| --- | --- |
| The check's noise topped the residuals | Its part in a squared residual was 1 to 11 times the true square, on 10,000 rows. One job reported 0.55% on one draw and 11% on another, and missed 2.3% in both. |
| A bug | A night's noisy reading is blended with its parent's cost. A first job's was too, with a cost of zero, whenever the reading was under two deviations. So the noisiest checks reported least. |
| The variance along a residual was guessed | The guess forgot the directions that the job holds, which on 100 columns are nearly half |
| Items whose variance lies in about 30 large values | Every pass caps those values. Such an item had up to 4.7 times the weakest component's value and was in no component. |
| Two spare directions in jobs that noise drowns | Whole tastes were lost, and no moment of the probes shows them among thousands of weak directions |

The first guess was that the caps' bias and near ties were the main causes. They were not: near ties explained over half of the miss in few jobs.

## The residuals' release

It treated the probes as lines: a row's largest value got a mu squared of 0.35 in it, although the lookout's matrices on the same probes give that value up to 10. It now gets 4, and the whole row no more than before.
That takes about nine tenths of the noise's variance away for short or uneven rows. The spares' scores ride in the same release, which measures near ties.
A cheap release comes first, and a second only if noise adds over a fifth to the cost. About a third of the first jobs make it. The dearest, whose rows are most exposed, seldom do.

| seed | missed | reported before | after |
| --- | --- | --- | --- |
| 380 | 1.0 to 1.2% | 0.03% | 1.7% |
| 266 | 4.0% | 0.53% | 3.9% |
| 450 | 0.8% | 5.4% | 0.89% |
| 207 | 1.7% | 10.4% | 2.9% |
| 667 | 0.5% | 1.3% | 0.66% |

A dozen rows beyond the cap, which no histogram shows, made four fifths of one squared residual. One more number now counts such rows.
Lifting the cap whenever it showed any failed: on long rows of ones, the noise then tripled the cost. The cap is now lifted only if that is the cheaper doubt.

## The spectrum outside

| model of the variance along a residual | reported over missed, with exact residuals |
| --- | --- |
| The weighted mean of the eigenvalues outside, which chance alone predicts well, spread in a semicircle up to one residual over the last spare | 0.7 to 1.1 on skewed spectra, 0.4 to 0.9 on flat ones |
| The semicircle's bound, which is twice the first-order loss | 1.5 to 1.9, and 0.6 to 1.4 |
| An upper edge from the third moment | No better on flat spectra, and 60 probes cannot measure it there |
| The loss times a power of the flatness | 7 to 12 of about 310 jobs understated |
| **An edge of 2.5 residuals times the flatness** | 3 understated, all by wide items; median 1.16 with the probes' margin |
| Each residual matched against the probes' Gram matrix | 11 understated for 14, and more overstated. Its deviation is a tenth to a third of a value. |

The 2.5 is fitted, and so are the two margins that [new seeds](#what-new-seeds-showed) called for. They replace about ten fitted numbers.

A strong direction that is wholly missing shows in the third moment of the probes' Gram matrix, and Hoelder's inequality bounds it. Without that term 16 jobs were understated, and with it 4.
That matrix's eigenvalues failed as a test: on 100 columns their spread is skewed, and most cheap jobs got a false trend.

## Wide items

| option | result |
| --- | --- |
| Release every item's squares | Not built. At an exposure of 0.3 it shows only items of over 8 R², and most of the missing ones had 7 to 15. |
| Read each item's squares off the probes' Gram matrix, and price them | Found them, but gave 6 cheap jobs a false cost of 0.6 to 3% |
| Let that matrix only name suspects, measure those, and put the strong ones in the spares' places | 17% missed fell to 1.8%. But a spare that held part of such an item was dropped, and the rest went unpriced: 2.7% missed for 0.9% reported. |
| **The same, merged by Rayleigh-Ritz without a cap** | Seed 701: 17% to 1.4%. Seed 494: 34% to 2.6%. Seed 473: 0.8% missed and 1.0% reported. |

## Spares

On the campaign's rows at an exposure of 1, a job with k = 8 missed 2.9% and reported 1.5% with two spares, and 0.97% and 1.2% with eight. At k = 24 it missed 3.1% and 1.9%. More passes with two spares did not mend it.

## What new seeds showed

Of the first 242 jobs on new seeds, 2 committed outside their bound. Further checks found the other faults here.

| fault | change |
| --- | --- |
| Copied rows made a direction of 1.07 times the weakest component, in no residual: 1.27% missed for 0.72% reported | A Gram matrix of the rows with very many entries alone, in which it stands out |
| The variances' cap cut a wide item to half, and so demoted it: 0.83% for 0.34% | Higher caps after a merge, and the merge's own values as rivals |
| Several jobs reported 0.55 to 0.7 of their miss | 15% more on the squared residuals, and an edge that allows for 1.5 large values. That refuses a few more cheap jobs on flat spectra. |
| A night that had lost a component, or 40% of its rows, kept its parent's cost | Only a quiet night leans on its parent, and never so far that the check's high end is outside the bound |
| The merge without a cap scrambled jobs with little exposure (21% missed became 64%), and mixed components on rows of ones | It is skipped if its noise is over 0.3 of the weakest spare, and on even values unless an item surely tops a component |

Dear jobs can still understate their cost, mostly on flat spectra. Measuring the spares' residuals is the next thing to try: in several understated jobs, the missing direction showed most in a spare's.

## The forecast

The forecast before the passes explains little: after the best fit, the true cost still scatters about it by a factor of 4.4. The third pass shows the values to about 10%, and a job has then spent 0.48.
The table gives the share of the jobs that miss over 3% that a rule refuses, with its threshold set so that it refuses one job that would commit.

| rule after three passes | refused |
| --- | --- |
| The noise's cost times the flatness | 42% |
| R² over the mean value, times the flatness and the weakest value's share of the mean | 76% |
| **The geometric mean of the noise's cost and that row's share, with the same factors** | 85% |

Both ends of the range are fitted. The low end is cut while the values still grow fast: a job of ten clear groups was otherwise refused at 4.7%, and costs 0.6%.
That lets through a few jobs whose growth is all noise. Telling those apart by the noise's cost failed, since the job of clear groups looks the same.
The high end is wide, typically 25 times the cost, as crawlers and copied rows raise a cost tenfold and do not show by then.

## Limits

- **About four rows at the bound show in no release.** The probes' Gram matrix has a noise of about R² / 3 on each entry at a mu squared of 10, so its noise alone has eigenvalues of 5 R². More would show a single row.
  The cost assumes one such crowd, so a job whose weakest value is under 4 R² is overstated by what that crowd would gain.
- **The check's noise is of the order of one row.** With k = 1 and a value of 10 R², one row moves the miss by about 0.5%, and the cost is uncertain by as much.
- **The cost has no proof.** A direction a little stronger than the weakest component, which the passes never touched, shows neither in a residual nor among the probes' blur.
