# What a private job costs

## Problem

A private job cannot compute exact PCA, so it estimates what it misses. In release 0.5.0, 5 of 239 generated first jobs committed outside their bound; the worst missed 4.0% and reported 0.53%.
Jobs with little exposure missed 74% and reported 56%. Others reported 5 to 9 times their miss. None of 90 refusals came before the passes.

The figures below are from `benchmarks/fresh_jobs.py` (seeds 200 to 800), the sweep (seeds 0 to 100) and the fault campaign's rows. Only later seeds test the result; [the privacy page](../docs/private-results.md#the-cost) has that run.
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

A merge is made despite its noise if that is under 0.05 of a suspect's sure value (`_WORTHWHILE_NOISE`). At 0.3, a job with little exposure missed 77%.
Its false suspect had a ratio of 0.14, and true spikes have 0.02 to 0.03.

## Directions that the residuals hardly show

Of 926 jobs, one committed outside its bound (seed 2422), and four dear ones were outside it. To tell bias from bad luck, each was run again on the same rows with other noise.
The model was also given the exact residuals, and the exact gain within the job's own directions. All were bias, and the first guess, that the residuals were measured too short, was wrong.

| seed | draws | missed | reported | with exact inputs | cause |
| --- | --- | --- | --- | --- | --- |
| 2422 | 16 | 1.0 to 1.5% | 0.6 to 2.2% | 0.5 to 1.8% | The caps weaken the direction of 20 crawlers, so it spreads over the spares. Those read up to 1.4 R² too low, at a deviation of 0.02. |
| 2120 | 6 | 11 to 12% | 9 to 13% | 8 to 10% | Noise kept the passes from a lone direction, three residuals over the weakest spare |
| 2270 | 6 | 3.0 to 4.4% | 2.6 to 14% | 2.6 to 14% | A skewed spectrum with a dense top. It ended 2.0 to 2.4 residuals over the weakest spare, and the flatness gave about one. |
| 1130 | 6 | 11 to 13% | 4 to 8% | 4 to 7% | About ten items far stronger than the weakest component had no loading, and the probes' blur named few of them |
| 2452 | 3 | 18 to 22% | 3 to 8% | 5 to 7% | Crawlers had 13 R² outside, which no Gram matrix showed, and more in the spares |
| 2069 | 3 | 2.9 to 7.4% | 4.6 to 5.0% | 3.4 to 3.8% | A direction of 14 R² was split into a spare of 9 and a part outside of 6 |

Two families of rows were built to provoke these faults. One has 40 flat spectra with just enough crawlers to make a component, and 3 of those jobs were outside their bound.
The other has 24 skewed spectra whose spares tie with the last component, and 7 were outside before the least edge below. None is now.
The options were compared on the recorded releases of 200 to 360 jobs.

| option | result |
| --- | --- |
| The Gauss-Radau bound for every component, in place of the semicircle | Mends 2422 and 2270, but refuses 2 of 74 cheap jobs, for none before |
| The spares' exact residuals in the edge | No gain: 2422 still reports half of its miss at worst |
| The strongest spare counts one R² more | 2422 reports at least 1.07 of its miss, but a job that misses 0.2% is refused |
| **It counts 1.5 R² times the flatness squared, and in a dear job at least one R²** | 2422 reports at least 0.98 of its miss, and that job commits |
| **An edge of at least two residuals,** as in a random matrix | 2270 rises from 0.74 to 1.4 of its miss at worst, and the ties from 0.35 to 0.81. The median of other jobs goes from 1.56 to 1.60. |
| That, on residuals with the allowance for the check's noise | A night reported 0.97% for 0.23% |
| Gauss-Radau for one component at 3.5 residuals, in every dear job | Mends 2120, but nights that missed 3.4% reported 6 to 9% |
| The same, only if the last component is within a residual of the weakest spare | One draw of 2120, and the new seed 5118, stayed outside the bound |
| **At 4 residuals, if it is within half a residual of the spares' median** | 14 draws of 2120 report 0.90 to 1.7 of their miss |
| Bound an item without a loading by its mass times the largest value | 24 R² for a true 21 in 1130, but 59 for 15 in seed 266 |
| Measure the heaviest such items among the suspects | 1130 rises from 0.36 to 0.87 at worst |
| Bound a crowd by the sum of the broad rows' squares | Useless: ordinary broad rows make up to 740 R² in cheap jobs, and the crawlers of 2452 make 17 |
| The direction of all items alike is always a suspect | The merge takes it in, so 2452 misses 3 to 11% in five draws of six. But that redraws all later noise of every job, which upset several tests of variances. |
| **Measure both after the check, and only price them** | 1130 and 2452 report at least 1.08 of their miss. The merge's gain in accuracy is still to be had. |
| Nights measure their own cost alone | Those of 1130 reported 5 to 9% for 11 to 13%: 17 of 18 were outside the bound |
| **A night with a faint component keeps a dear parent's cost, less its gain** | None of 132 nights is outside. But an overstated cost stays too: 14% for 3% in one chain. Measuring instead would take a product with the rows each night. |
| The spares' residuals without a cap, on all rows | False costs of 3% for 0.1% and of 32% for 1.1%, from ordinary residuals and the probes' blur |
| **The same on the long rows, and only where the blur is small** | Reports 32% for 19% in the sixth draw of 2452, and 7.6% for 6.5% in 2069 |
| **Two deviations on the gap between the last component and the first spare,** where there were 0.7 | A near tie that noise swaps reports 0.85 of its miss at worst, and 0.46 before |

The Gauss-Radau rule is a true bound, given the mean, the variance and the upper end of the spectrum along a residual. That end is what no release shows: the 4 and the 1.5 are fitted.
A job is *dear* by degrees, from a cost of 1% to one of 4%, so that caution never refuses a job under the default limit.
Of the cheap jobs among seeds 5000 to 5119 and 6000 to 6119, 1 of 136 is refused, and it was before too. Only the second range had no say in the design.

## Later changes

**Each drowned component may hide a direction.** Seed 10037 has nine components of mere noise, in place of tastes that are up to 1.6 times as strong. Four draws missed 9 to 11%, and reported 7 to 8%.
The worst case now counts for every drowned component. On the recorded releases, that gives 9 to 11%. Other dear jobs rise by up to a half, and no cost under 1% changes.

**Nights measure what made their parent dear,** in place of inheriting its cost. Only a night without spare exposure still inherits.
This showed that nights had forgotten the copied rows of seed 1085, whose components are not faint: they reported 0.7% for 1.1%, and now report 2.2%.

**The merge of wide items has less noise.** Seed 494 missed 17% on a new draw. These are the ranges of the miss over six secrets, in percent. Each line includes those above it.

| merge | 494 | 701 | 1130 | 2069 | 2452 |
| --- | --- | --- | --- | --- | --- |
| As before | 1.8 to 17 | 2.0 to 2.5 | 7.7 to 11 | 1.8 to 10 | 4.2 to 22 |
| Up to three times the exposure | 1.1 to 13 | 1.6 to 2.3 | 7.9 to 11 | 1.4 to 8.7 | 2.9 to 19 |
| With the crawlers' direction | 1.2 to 12 | 1.4 to 2.1 | 7.8 to 11 | 1.7 to 9.7 | 3.3 to 13 |
| With the items that the frame holds by half | 1.3 to 12 | 1.4 to 2.4 | 3.7 to 8.8 | 1.6 to 2.9 | 2.3 to 19 |
| **All of them scaled as the weakest spare** | 0.5 to 3.0 | 1.2 to 1.5 | 3.6 to 8.6 | 0.6 to 1.3 | 2.9 to 11 |

Without a cap, the weakest direction sets the noise of the white scores' Gram matrix. So scaling a suspect by its own value multiplied its noise by that value over the weakest.

**A job that has measured its long rows assumes no cut spare.** Seeds 8232 and 9020 then commit, at 0.7% for 1.2%. The crawlers of seed 2422, for which that term was made, miss at most 0.42 of their bound in eight draws.

**Two attempts to lower overstated costs were not kept.** They were tried on recorded releases.

| option | result |
| --- | --- |
| On a flat spectrum, lift each further component to a lower rank of the semicircle, not to its edge | A night falls from 1.7% to 1.2% for a miss of 0.7%. But seed 9001 then misses 1.13 times its bound. |
| Take the larger of the edge's two allowances, not their sum | Lowers costs by at most a tenth, and takes one night from 0.93 to 0.98 of its bound |

## The tail of the check

The worst case is a miss that is all in one residual. Let its true square be 1, and let the noise add N to that on average.
The 60 probes then read s = (1 + N) X - N, where X is a chi-squared variable with 60 degrees of freedom over 60, whose deviation is b = 0.183.
The check prices 1.15 (s + 2b (s + N (1 + 2b))), with s at least 0. If the model of the spectrum is right, that gives these probabilities:

| N | the cost is under the miss | 1.25 times the cost is |
| --- | --- | --- |
| 0 | 1.3% | 0.06% |
| 0.5 | 1.3% | 0.18% |
| 1.39, the worst | 1.2% | 0.40% |

The bound's further 0.2 points lower these, and so does a miss that is spread over several residuals. The probes are fixed, so their part of X stays with a dataset from job to job.
A swap of the closest pair is priced too low when the noise on their gap tops two deviations, which has a probability of 2.3%.
Gaussian noise has no largest value, so no finite margin makes any of these zero.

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
- **A crowd of up to about 15 rows at the bound can be overlooked,** if the spares hold none of it and it lies along no suspect. That matters only where the weakest value is smaller still.
- **The check's noise is of the order of one row.** With k = 1 and a value of 10 R², one row moves the miss by about 0.5%, and the cost is uncertain by as much.
- **The cost has no proof.** A direction a little stronger than the weakest component, which the passes never touched, shows neither in a residual nor among the probes' blur.
