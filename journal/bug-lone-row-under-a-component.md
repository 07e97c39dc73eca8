# What outsized rows hide was priced too low

**Found by** the seeded sweep, and by an independent, model-run test of private jobs.

| rows | true miss | reported | now |
| --- | --- | --- | --- |
| One row with three quarters of the only component's variance (seed 70231) | 11.4% | 0.4% for 3 secrets of 10 | 38% |
| 270 rows of one item 11 times, shorter than the usual ones | 10.1% | 0.8% | 11 to 13% |
| One row at each of three sites, with 147 of the same item | 9.3% | 0.7% | 11 to 13% |
| Heavy-tailed amounts (seeds 5077 and 50, on a large job's path) | 14.9% and 1.5% | 6.0% and 0.4% | 20% and 2.5% |
| A site of 15 rows that are all alike | 25% | 0.3% | 66% |

**Cause.** Caps and scaling keep such rows from the passes, and their directions may not leave. The price searched only the longest tenth of the rows, about the site's own mean.
It then guessed how far what it found lay along other sites' rows and along the spares: a quarter, a typical direction's share, at most 1.25 times the first spare.

**Fix.** `privacy/outsized.py` replaces the guesses by Ky Fan's inequality. Each site finds the largest variances outside the components, about the pooled mean, of its outsized rows alone.
No variance outside can be above the spares' plus the sum of those. Three deviations of their noise are added.

A site of under about 25 rows also took its own mean off its squares, and nothing put that back: a variance of 2.03 was published as 0.06, with a `variance_error` of 4%.
It now does so only if it is not much smaller than the others. The variance is then spread as any outsized row's is, and `variance_error` says so.

A crowd of over 1% of the rows raises the unit, so it is not scaled down. If its rows were short, its marks came from the few usual rows that share its item, and a night's noise made the sites' spikes seem unlike:
7.7% missed for 0.9%. A spike in long rows now counts as veiled, and so as shared, if the rows in its marks have under a tenth of it.

## What failed

| attempt | outcome |
| --- | --- |
| A margin of two deviations on a lone row's variance | 3 of 10 secrets still broke the bound. |
| Counting only the part of a row that scaling takes | The Gram matrices' caps take more: 0.6% for a true 1.5%. |
| The sum of the sites' own variances in every job | Each leans to its own rows. Of 75 cheap trial jobs, 45 were refused, for 1. |
| Counting the longest 0.1% of the rows as outsized, or those over twice the 99th percentile | Heavy users on a flat spectrum: 1 to 2.6% for a true 0.1 to 0.5%. |
| Also telling the variances of all of a site's rows, whose sum is a closer bound on few items | An independent, model-run test read a row's items and counts off them: the moments tell what the other rows add. |
| Matching all sites' unmarked spikes of over 100 rows' squares | Usual rows' spikes have no marks either. Of 593 cheap jobs, 165 were refused, for 102. |
| Counting a small site's usual rows however weak they are | Two ordinary sites of 0.9% added half a point, and nights were refused. They now count from a tenth of eigenvalue k. |
| Judging a small site's rows by the pooled mean square | A night's noise on that is many times the truth. |

A site could rule out more if it told the usual rows' variance along an outsized row. For a row of one item, that would name the item.

**Cost.** 64 bytes in each `variance` message. A site with such rows makes five more products of 16 columns, and a small site ten.
A row that does no harm can get a job refused, if it would lift the first spare above the last component.

**Still open.** Long rows under ten times the 90th percentile are not outsized if a site has eight a third as long. Copies of them at several sites count only in part: 25% missed for 3% reported.

**Tests.** `tests/privacy/test_hidden_rows.py`, `tests/leak/test_outsized.py` and `tests/known/test_price.py`.
