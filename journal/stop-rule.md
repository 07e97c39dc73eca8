# Knowing when to stop

## Problem

A job has no exact answer to compare with, yet must meet [the contract](../docs/algorithm.md). Every extra
round costs wall time, and a false stop publishes a wrong model. It can go wrong in two ways: the components
have not converged, or a stronger direction lies outside all of the basis and leaves no trace in the residuals.

## What failed before

| rule | result |
| --- | --- |
| Extrapolated gain alone | Stopped on a plateau on Amazon books with 4.8% missed. |
| Gain and residual against the total variance | One dominant direction hid 7% errors in the rest. |
| Gain, and half the squared residual | Near-ties missed 0.46% with an estimate of 0.07%. |
| 0.1.0: the climb of spares and scouts, extrapolated with 32 constants | A false stop in every few hundred hard warm jobs. |
| A certificate with a 1 in 1,000 chance of error, for every job | Gowalla at k = 64 takes 8 rounds in place of 4. |

## How much is missed

We recorded 660 hard jobs past their stop, and compared estimates with the truth wherever that was between
0.2 and 4 times the allowed loss. The table has truth over estimate for k from 4 to 15: the median, and the
97th percentile.

| estimate | cold | warm |
| --- | --- | --- |
| Residual² over the gap to the last spare | 0.29, 0.82 | 0.50, 1.08 |
| The same, once that spare has risen by half the spares' residual | 0.23, 0.80 | 0.42, 0.95 |
| Residual² times what the last round gained for each unit that it removed | 0.88, 3.8 | 1.02, 5.1 |
| The geometric mean of those two | 0.46, 0.92 | 0.67, 2.0 |

The gap is safe and the rate is unbiased. So **the estimate is twice the rate's, kept within 0.5 to 1.2 times
the second row's**, and 1 + 1.5/k times that, since few components do not average out the probes' errors.
Components count by their variance, as in the contract, or capped at four times the median if that shows more.
Equal popularity at k = 200 then stops in 3 rounds, not 4.

Zipf data meets the contract a round before its rare items settle: the median item is then 20% off. That error
is 2 to 3 times a residual that weights rare items up, so that residual must be under 0.045.

## What may be hidden

A scout starts from noise, so its squared overlap with any eigenvector is about 1/D. Each step multiplies the
overlap by a factor that the coordinator knows. So it can follow an imagined eigenvector, just strong enough to
break the contract, and compute the *evidence*: the squared overlap that the next steps would have with it. On
Gowalla that grows about fourfold a round.

| finding, in those 660 jobs | constant |
| --- | --- |
| Asking every job for evidence of 100 let no hidden direction through, but doubles the rounds on real data. | 100 is always enough |
| Where a direction was still missing, the evidence was mostly under 2, and at most 50. | up to 30 is asked for |
| Nearly always, some spare or scout was then within 1.2 residuals of the harmful level. | none may be |
| Where none was, the room was large, or the job was in its first round. | the demand is 2 at a room equal to that level, and grows as the cube of the excess over 55% |
| Directions that lie inside each site's noise were missing at a room of only 42%, up to round 2. | three rounds when cold |

The one exception to a second round is a warm job with large k and little room, where a direction would have
to be 8% above eigenvalue k to matter. That is the nightly job, and there the rule trusts the summaries.

Further trials, on other seeds, found these.

| fault | fix |
| --- | --- |
| With a dominant direction, the room was lost in the rounding of the merge's Gram matrix. | The rounding counts as room. |
| A `loss` of 0.1 relaxed the limits of single components, which the contract does not. | It relaxes only the total. |
| Evidence passed 100 in the very round in which a trend came up among the spares. | No spare may be rising to the sought level. |
| Small warm jobs spent most of their rounds on the search. | 16 scouts: Gowalla takes 4 rounds, not 6. |
| Past the data's rank, components came from mixes that cancel, and had false variance. | Those that cancel least go first. |
| Plain EM stopped on a plateau in 5 of 70 hard cases with k up to 12. | Its last residual must be tiny. None stops falsely, but 13 are refused, not 3. |

## The trial

    python -m tests.algorithm.trials 100000 3000 --real gowalla.npz citeulike_a_users.npz --processes 10

These seeds were new. The cases cover eleven families, 2 to 12 sites, k from 1 to 200, `loss` from 1e-5 to 0.1
and all three methods (92% the default). Half are warm, and three quarters of those get a trend of 1.02 to 2
times eigenvalue k. The inputs are small, with at most about 45,000 items.

| method | outside the contract | refused |
| --- | --- | --- |
| default | none | none |
| `float32` | 1: false variance past the rank, since the merge's surplus directions repeated the others. They are now noise. | none |
| `textbook` | 1: a buried direction, in round 3. It now takes 20 rounds at least. | 2 |

Both now pass. After those fixes, the 3,000 cases from seed 700000 on gave no result outside the contract.
Nine were refused, all with `textbook`.

## Misses found later

Those trials had no chains of nights, and treated every input as a small job. Both were added.

**A direction spread over near-ties.** On night 5 of a chain with a fading trend, component 16 stopped 2.5% low.
Three spares at 0.98, 0.97 and 0.92 of it had residuals of 0.06 to 0.11. None could pass it alone, but they lacked
the same direction. The probes show the angles between residuals, so the last six components and six spares are now
judged by one small eigenproblem. With all directions in it, 32 probes would make up angles. Taking the first six
spares missed a trend that came up among the last ones, so the six are those that can rise highest.

**Scouts that could not see rare items.** We planted a trend of 1.03 to 1.25 times eigenvalue k on rare items, evenly
over 3 to 8 sites, mostly in samples of the real sets. Of 150 such inputs, 9 cold jobs and 5 warm ones left it out, one
at an evidence of 2,452. The scouts' noise followed the items' rounding scales, so its overlap with rare items was far
below 1/D. And a step with 10% error rounded a faint signal to zero where nothing else was on those items.

| on the 12 hardest inputs, cold and warm | false stops | highest evidence with the trend unseen |
| --- | --- | --- |
| as it was | 13 | 2,452 |
| even noise | 1 | 4,500 |
| 2.5% error | 7 | 49 |
| **both** | 0 | 5 |
| both, with twice the scouts (**kept for small cold jobs**) | 0 | 1 |

Even noise also raises the evidence on skewed data, since the bulk that it starts in is weaker. A warm night on
Gowalla takes 3 rounds for 4. The finer scouts cost 0.6 bits per entry at k = 100.

After these, 3,000 new cases from seed 1000000 on gave one result outside the contract, and nine refusals, eight of
them with `textbook`. The miss was a night on rows of rank below k, 0.18% short with an estimate of 0.08%: there the
gap is 1, so its estimate has no slack for the rate to take off. The estimate now stays above what a gap of 1 gives.

## The latest trial

The evidence is now [worked out anew](flat-spectra.md#five-rounds) in each round, which about doubles it on real data, and gentle
spectra get more spares. Both let jobs stop sooner, so the trial ran again at fa02e7e, with seeds that were new.

| cases | outside the contract | refused |
| --- | --- | --- |
| 3,000 from seed 3000000 on, of all families | none | 7, all with `textbook` |
| the 600 odd seeds from 4000001 on (nights, four of five with trends), of the real sets and `sunk` | none | none |

## A night with much room

After [the work on products](few-products.md), one of 300 cases from seed 6000000 on stopped falsely. It was a night on Gowalla at k = 31, whose trend left the mean alone. The room was 1.11 times eigenvalue k, so the rule asked for evidence of 3.
The job stopped at 8, and with another parent at 11. In both, the trend came up a round later. Release 0.6.0 had passed this case only because its trend showed in the very round in which it would have stopped.

A cold job steps all its directions three times, and each may pick up a hidden one. A night steps few besides its scouts. So **a night now asks for four times the evidence**, still up to 30, and both runs find the trend.
A night with little room is not affected: `benchmarks/night.py`'s default has 0.62, and still takes one round. With 2% changed at k = 64, Gowalla and CiteULike-a take three rounds, where we had recorded two.

## The rules in full

A job stops once all of these conditions hold. Flat spectra and near ties take 5 to 20 rounds.

1. The missed variance is under `loss`, as estimated from the residuals, the recent gains and the
   gap to the last oversampling direction. The estimate [allows for the probes' errors](a-margin-for-nights.md),
   the more so if a few components have most of the variance.
2. The loadings of rare items have settled. This is required only in the first three rounds.
3. Each component is within the contract's limits on variance and angle, and none misses more
   variance than `loss` × 4k times that of the weakest. A component's error reaches every item, so
   beside a column of money this makes the strong components far more exact than the others.
4. No oversampling or search direction can rise far enough past eigenvalue k to break the contract.
5. The search directions have been iterated long enough to reveal a hidden component. The more
   variance the local SVDs and their samples may have left out, the longer that takes.
