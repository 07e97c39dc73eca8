# Bounded rows, noise and masks

## Problem

The [guards](privacy-guards.md) of 0.1.0 failed both ways. They let 1,623 of 3,886 CiteULike-a rows be over half
rebuilt, they refused Gowalla at k = 200, and on Amazon books they reported a cost of 0.68% for a true 6.0%.

## What stops the leak

First trials in one process, at k = 64, as CiteULike-a / Gowalla / Amazon books:

| design | solo rows rebuilt | recall@20 over exact PCA's |
| --- | --- | --- |
| masked sums alone | 66 / 125 / 119 | 1.00 / 1.00 / 1.03 |
| and only items of 3 rows or more | 72 / 102 / 80 | 1.00 / 0.96 / 1.02 |
| masked, each row's scores capped at the median | 34 / 103 / 171 | 1.18 / 1.09 / 1.19 |
| masked, capped, noise of about 1 cap, shrinkage | 0 / 0 / 0 | 1.05 / 0.89 / 0.92 |
| the same without masks | 0 / 0 / 0 | 0.66 / 0.61 / 0.78 |

So it takes bounds and noise, and small data takes masks too. On the same lines with noise of 0.2 and 0.05 caps,
`tests/leak` finds 6 and 31 solo rows of CiteULike-a, and 24 and 359 of Gowalla. The first trials' search found
5, 26, 25 and 310.

Gowalla's recall had to pass 0.9. In a numpy model, from 0.85: a cap at the lowest quarter in place of the median
gave 0.91, letting one outstanding value speak for itself in the shrinkage gave 0.90, and both 0.94 to 0.97. A wider
block, more rounds and less noise on the mean each gave under 0.03.

## Lasting noise, which is gone

Lasting noise protects only the directions that are asked again. The noise in W asks new ones in every pass, and most
so of the rows of rare items. Solo rows over half rebuilt after 30 nights, at k = 64:

| design | CiteULike-a, warm | cold | Gowalla, warm | cold |
| --- | --- | --- | --- | --- |
| fresh noise 0.7, lasting 0.63, six passes a warm night | 2 | 4 | 16 | not run |
| most of the fresh noise made a lasting map for each pass, four passes | 0 | 8 | 12 | not run |
| fresh noise 0.75, and strict shrinkage of every W that is multiplied again | 0 | 4 | 7 | 28 |
| and a warm night makes one pass, and moves the parent a quarter of the way | 0 | | 0 | |

The second was a wrong guess. It steadied W, but the noise along what still varied fell by just as much. The last also
takes a warm night from 140 bits per entry to 24, with a recall of 0.98 after twelve nights. For a while, products that
were rounded too coarsely cost 0.1 of recall, and we blamed the shrinkage.

Nothing added up what a site had shown, though. With fresh noise alone, and E the sum of 1 / sigma^2, the search rebuilt no solo row in 16
runs up to E = 18 at a sigma of 1.5 or more, one in each of 3 cold runs at sigma = 1, one in 2 of 8 runs at E = 30 to 36, and 2 to 14 beyond 72.
So [a budget](exposure-budget.md) replaced the layers. Gaussian noise is a table of 65,536 quantiles over AES, at 1.3 to 2.0 ns a value.

## One loop on true Gram matrices

Private jobs used to take the open loop, on rows whose longest were shortened. Its Ritz values and residuals were then those of another
matrix: a trend in long rows was left out (4.3% missed, 0.05% reported), and true residuals reached three times the reported ones. Noise on
the Gram rows of a basis that was not orthonormal also made false components, 11 to 67% low.

Now only the products are capped. They give steps, and Gram matrices of the true rows, noised after the basis is made orthonormal, choose
among them. The trend then costs 0.09% (0.19% reported), and the worst component is 1.8% low. True costs of what we tried:

| trial | Zipf, 40,000 x 12,000, k = 32 | equal, 100,000 x 5,000, k = 16 |
| --- | --- | --- |
| caps at which unshrunk noise is 50%, 10%, 2%, 1% or 0.2% of the variance | 1.14, 1.06, 0.44, 0.41, 1.05% | 1.00, 1.00, 0.98% |
| at 10%: no Rayleigh-Ritz, only the shrunk step | 1.22% | 4.4% |
| at 10%: five blocks in the basis, for three | 1.06% | 0.88% |
| at 10%: no noise on Gram matrices beyond one row's cover | 1.07% | 1.05% |

- The first shrinkage of Gram matrices judged each row as a whole. Dense signal among the steps then let noise through beside the components, and a
  warm night ran 18 passes while its cost rose from 0.18% to 0.96%. Each block is now judged by itself.
- Opening passes without masks saved nothing: the job needed one pass more.
- A lower gain in opening passes, and shrinking the final lines by their reliability, both cost a little (0.50% for 0.43%; 0.75% for 0.69%).
- The codec rounds towards zero, so coded noise arrives with 0.87 of its variance and not 1.16. The filter then took faint lines to be known: 4.9% lost for 0.83%,
  and every item called resolved.
- A start without the mean's direction left the strongest component in every column of the first residual, which cost a pass.
- Masks at 8M columns and 1% fill took 15 bits a value, which is 500 s a pass. Bulky jobs now mask only to save 0.4%.

Those Gram matrices are a sketch of the uncapped rows on directions that are new each night. With noise for the mean row, a nonnegative fit to
317 nights of them found all 300 items of a planted row (20,000 x 3,000, k = 16). With noise for half the longest row, its precision at 311 nights fell from
99% to 23%, where chance gives 10%. Capping the rows instead would lose trends in long rows again. Worst component, and true cost, after ten passes on a
night's allowance (40,000 x 800, k = 40):

| noise | shrinkage | worst component | cost |
| --- | --- | --- | --- |
| for the mean row | none among the steps; values stand out from 3 deviations | 1.8% low | 0.51% |
| for the longest | the same | 33% low | |
| for the longest | also among the steps | 3.4% low | 0.98% |
| for the longest (chosen) | and values stand out from the universal threshold | 1.4% low | 0.35% |

That last figure was luck. Each pass sorted components and spares by its own noisy values, and forgot all earlier ones, so ten passes were a random walk.
A spare must now win by a margin, which is nothing where the noise is under a night's drift and 3.5 deviations where it is far above. For six parents,
at an exposure of 0.024 before and 0.015 after, the worst component went from 2.6 to 10.8% low to 0.4 to 2.2%. Such a night still loses 0.02 to 0.05% to its steps' noise.

## Small data

The same loop kept more variance on Gowalla (20% lost), but only 0.5 of exact PCA's recall: true Gram matrices chase long rows. So where noise
drowns most items, subspace iteration on an average of products with low caps remains. In a numpy model at k = 64 and E = 3.6, as
CiteULike-a / Gowalla, with recalls good to about 0.03:

| trial | variance lost | recall@20 over exact PCA's |
| --- | --- | --- |
| a quarter more directions, strict shrinkage, E = 2.75 | 44 / 31% | 0.91 / 0.78 |
| no spares, mild shrinkage, a start on the widest items (chosen) | 38 / 27% | 1.04 / 0.91 |
| shrinking in a varimax basis | 36 / 26% | 1.04 / 0.95 |
| a prior from the counts | 37 / 20% | 1.03 / 0.84 |
| only the longest 30% of the lines kept | 42 / 22% | 1.00 / 0.86 |
| 100 nights blended into W, shrunk | 35 / 23% | 1.02 / 0.84 |
| the same, unshrunk | 48 / 49% | 0.93 / 0.98 |

So a version keeps the unshrunk average in its spares, and 40 nights take CiteULike-a from 39% to 33%. Three faults each cost 0.1 or more of Gowalla's
recall on warm nights. A mean's move counted as real from 3.5 deviations, which 20 items reach by chance. A site whose rows stood still repeated its
moments' noise, so the blended mean converged to that one draw. And turning the components by their true Gram matrix left the basis in which lines are sparse.

The average also once started a night's basis beside the components. Both shared one byte-wide line, so heavy items' loadings were rounded away, and the
strongest component split in two (8.5% missed, for 1.3%). We first blamed the scout, the means' noise and wrapping masks.

A year's pace of 0.015 brought out two more faults, both from the noise on a night's means, which is 100 rows at six sites:

| cause | sign | now |
| --- | --- | --- |
| The scout follows that noise. Its variance is a small difference of a large square and a large mean, and the mean's own noise was not counted. | It passed for a component on every other night of CiteULike-a. Then 4 to 10% of the items were resolved, and 50 to 62% was missed. | It is counted: 31 to 33% over 100 nights. |
| Capped scores do not sum to zero, so the product carries the means' noise. | On 1,500 rows, a night missed up to 4.6% more than its parent. | The mean's move is projected out: at most 0.1% more, for five secrets. |

Of each strip's lines, the longest sixteenth now guide the others. On the stored average, as Gowalla's variance lost and recall:

| denoising | lost | recall |
| --- | --- | --- |
| each line shrunk by itself | 20% | 0.85 |
| in a varimax basis | 20% | 0.86 |
| towards like guides | 17% | 0.88 |
| and lines divided by the 16th root of their mean square | 20% | 0.93 |
| the tenth root alone | 30% | 0.92 |

The product takes the 32nd root. Recall needs more items than are well known: with 10% resolved, whose cosines are rated truly, it is 0.83.

## Faint items

Faint lines were mostly noise, and `reliability_` did not know. Fitting powers of the filter's share s of signal (s^1.5, s^2) hid four causes:

| cause | sign | now |
| --- | --- | --- |
| The random start gave rare items lines a hundred times too long. Steps removed those only by taking in noise. | At 300,000 x 150,000, a squared error of 700 on a signal of 86. Items of no row were rated 0.44. | They start at or near zero. That job's cost fell from 0.49% to 0.31%. |
| Groups of lines took 3 to 5% of unmodelled noise for their own error. | Ratings fell by 0.06 in one night, while true cosines stood. | 5% is allowed for. |
| A line stood out from 2.5 deviations, as 2% do each night by chance. | 0.41 rated for a true 0.14 after 30 nights. | 4 deviations. |
| Bulky versions forgot unresolved lines. | 89% resolved fell to 43% in 30 nights. | All versions keep them. |

On flat spectra, Rayleigh-Ritz lengthens steps fivefold, and empty items' lines overshot. Shortening light items' steps took two jobs from 1.09% and 0.48% to 0.12% and 0.03%.

The share s of signal was still a line's square over that plus its errors, as if all of the line were earned. But Rayleigh-Ritz and int8 rounding mix in a little of the
scouts: an empty item's square rose from 1.3 to 6.3 in a pass that should add 0.1. And a rare item's prior was mostly the moments' noise. In four Zipf jobs the true cosine
followed the count far better than the line: a true line's square was about a constant times the count's. So a job may now raise the odds s / (1 - s) only by the signal that
the count allows, over its passes' noise, unless the line stands out. The cosine is s.

| measure | before | now |
| --- | --- | --- |
| Items of no row that a first job publishes, on three flat spectra | 90, 32 and 20% | 3, 1 and 0% |
| The same after three nights, on two Zipf sets | 13 and 23% | 0% |
| Tenths over 0.15 off after 30 unmasked nights (107,000 x 30,000, k = 8) | 5, with 73% resolved rising to 84% | 1, with 63% rising to 65% |
| The same for 400,000 x 80,000, k = 64, and a 90-day window | 2, with 79% resolved | none, with 65% |

Two ideas failed. Regressing a pass's residual on the lines, in groups, and taking that part back cleared two flat cases but raised a Zipf cost from 0.27% to 0.33%.
Scouts of an eighth of the length round less of the faint lines away (0.85% for 0.86% after 30 nights), but would themselves be rounded away on flat spectra.

Under the averaging loop's low caps, one curve must serve both real sets, though at s = 0.5 Gowalla's cosines are 0.17 and CiteULike-a's 0.43. On Gowalla:

| cosine | root that flattens the lines | resolved | second tenth, true / rated | recall@20 over exact PCA's | variance lost |
| --- | --- | --- | --- | --- | --- |
| 0.72 s (chosen) | 32nd | 45% | 0.24 / 0.40 | 0.89 to 0.92 | 18% |
| 0.72 s^1.5 | 32nd | 27% | 0 / 0, or 0 / 0.30 | 0.87 to 0.92 | 18% |
| | 16th | 20 to 31% | 0 / 0 in seven of nine | 0.87 to 0.93 | 20% |
| | 16th and 32nd together | 22% | 0 / 0 | 0.89 to 0.95 | 22% |
| | 8th | 23% | 0 / 0 | 0.94 | 26% |
| 0.76 s^2 | 32nd | 19% | 0 / 0 | 0.87 to 0.89 | 18% |

The second line was chosen on three lucky secrets, and taken back after three more. The fourth and fifth have true ratings and keep recall, but cost variance,
and give rare items more weight in the directions, on which no search has been run.

## The price of long rows

The long rows' probes first gave the eigenvalues of hidden trends directly. In 705 jobs that understated 5 costs, as usual rows add up to a third to a trend on old items.
It overstated 18, as the best of many weak directions looks strong on 252 probes. Scaling probes to the rows' known lengths, and guessing the usual rows' part, did not mend it.
Now the probes only choose directions, on which each site measures its rows. As true / reported:

| design | trend at 1.39 times eigenvalue k | at 1.19, in Zipf rows | none |
| --- | --- | --- | --- |
| eigenvalues of the probes | 2.37 / 1.12% | | 0.14 / 1.78% |
| measured where a site sees a strong hint | 2.38 / 2.43% | 1.67 / 0.27% | 0.18 / 0.24% |
| and with a second power step | | 1.67 / 0.27% | |
| at every site of a small job | | 1.67 / 1.14% | |
| and a usual row added for each site | | 1.67 / 1.46% | |
| and halfway to the sum of the sites' variances (chosen) | | 1.67 / 1.90% | |

Without the last step, 1,000 fresh jobs had 13 understated costs, as rough marks lost small sites' parts. With it, another 1,000 had one.

That estimate is off by 5.5% of eigenvalue k (one deviation), which at k = 4 is 1.3% of the cost. So we kept the messages of 1,765 jobs, of which 1,035 had a trend that
creeps through eigenvalue k at k = 4 to 16, and priced them again. The weights were chosen on these same jobs. Each line adds to the one above:

| price | understated | overstated |
| --- | --- | --- |
| as above, with nothing under 1.03 times eigenvalue k | 10 of 1,675 | 27 |
| the trend's covariance with the components, from the probes that cross anyway; less for each site's lean; more if it lies partly in the spares, and less if mostly | 0 of 1,675, but 2 of 745 fresh jobs | 27, and 5 |
| chance's variance for each site that has no like spike, and 3% more (chosen) | 1 of 1,765 | 50 |

Another 1,000 fresh jobs, from seed 11000, then had no understated cost and 6 overstated ones. No weights gave both promises. An exact figure needs one direction that all sites share, and so a paid pass that is aimed at a few long rows.

Sites of under 2,016 rows once showed 12 probes, and 8 of 12 such jobs were understated. With one for every 8 rows and their error added, none was.

## A hundred nights

`benchmarks/nights.py --policy private` at eb9136c, with 0.015 for each night and 2% of the rows replaced. The last columns give how many nights after exact PCA
half of a trend lay in the components. The sudden ones are 1.5 and 1.15 times eigenvalue k, and fade.

| options | missed: first, median, worst | past the bound | creeping | 1.5 | 1.15 |
| --- | --- | --- | --- | --- | --- |
| `--rows 4e4 --columns 8e3 -k 32 --large` | 0.44, 0.85, 1.8% | **20** | 9 | 31 | never |
| the same, with `--popularity equal` | 6.6, 8.5, 11.7% | **1**, the first job | 17 | 9 | never |
| `--rows 1e4 --columns 2e4 --row-length 200 -k 32 --large` | 2.4, 4.3, 6.7% | 0 | 56 | never | never |
| `--data citeulike_a_users.npz` | 30, 31, 33% | 0 | 80 | never | never |
| `--data gowalla.npz`, at 5c7888b | 18, 19, 32% | 0 | 50 | never | never |

Both kinds of broken bound are also there before these changes. On Gowalla's 51st night a scout became a component, its noise set every line's error,
and 2% of the items were resolved for 41%. No component's noise now counts for over four times the median.

## The early refusal

Moments cannot show how well items go together, and neither can a first pass at 8M columns. So the forecast takes eigenvalues of ten times the kth spread for its least cost.
In nine scaled-down jobs, that was always under the measured cost. Three times the cost without any structure was too low a figure for two of them, so it is six.

## Unbooked messages

Per entry of a row, a night's `gram` messages hold a median 0.3 times the information of the booked pass on Zipf rows, and 1.8 times on CiteULike-a. For the worst row it is 9 and 430 times.
But that is mostly about the same k scores each night, summed with all other rows', so booking it would end the budget without bounding anything. `variance` is a sketch on fixed probes.
With its noise removed, the search found no solo row in it, in 20 nights of planted Zipf rows and 6 of CiteULike-a.

## The search

The first of six sites decodes all products that it can, and is told the others' exact counts and covariance as
well. It grows sets of items with like lines, solves lines for sparse sums, and seeks sparse vectors in their span.
It does the same with the published model and with what the nights' `gram` messages add up to. It also fits rows
to those, and to the probes and marks in `variance`. It adds up each field that has one number for a direction: the caps,
sums, squares and offsets. A guess counts if nine tenths of it, and five items or more, are in one row. It is *solo* if no other
row has over half of it. *Short* rows have two to four items. The counts are those of the best source: products, sketches or model.

| rows | k | jobs | exposure | solo rows over half rebuilt | shared rows | whole short rows |
| --- | --- | --- | --- | --- | --- | --- |
| CiteULike-a | 64, 200 | one under `open`, one site's rows | | **206, 273** | 127, 164 | 0, 0 |
| | 64, 200 | 365 nights, then cold jobs until refused | 10.0 | 0, 0 | 56, 60 | 0, 0 |
| Gowalla | 64, 200 | one under `open`, one site's rows | | **314, 522** | 45, 62 | 15, 83 |
| | 64, 200 | 365 nights, then cold jobs until refused | 10.0 | 0, 0 | 8, 21 | 0, 1 |
| | 200 | 46 nights of a 45-day window, five times | 9.2 | **1 in one of them** | up to 21 | up to 3 |
| Zipf, `20000x3000x30` | 16 | one under `open`, one site's rows | | **6** | 0 | 0 |
| | 16 | 365 nights, then 14 cold jobs | 10.0 | 0 | 0 | 0 |
| Zipf, `44000x6000x40`, as a large job whose nights are all quiet | 32 | 365 nights, then 14 cold jobs | 10.0 | 0 | 0 | 0 |

The Zipf sets have planted rows of 10 to 2,000 random items, some with large values. Only the first site's rows change each night.
The cold jobs vary the settings, and one is of another model. Every job accepts any cost; a night of CiteULike-a that was refused for its
cost sent the same bytes as one that committed. The jobs run in one process. For three nights of CiteULike-a, all 390 messages in six real
sites' taps were the same, byte for byte. Under `open`, only the products were searched.

The solver changed while these ran, though not in what a site sends. The 365 nights ran on b3a40e8 or ecee170, before 5c7888b changed the ratings, the price
and what a night takes from its product. The open jobs ran on 55bbfcf, and the taps on eb9136c. [The budget's entry](exposure-budget.md#the-limit) has the 46-night runs.

With all signs of the marks shown and no noise on the small sums, the marks give away 5 whole planted rows in 40 nights. The fields with
one number for a direction give away none even then, so that part of the search has no proven power.

## Not solved

- The masked totals can still give away most of a short row of Gowalla at k = 200. [A lower limit](exposure-budget.md#the-limit) only made that rarer.
- No search tests whether a known row took part.
- A job whose check finds a trend is refused. It could aim a narrow pass at that trend.
- A trend in rows of usual length, with random signs, shows in neither the mean nor the long rows' probes. A night's search at an exposure of 0.0015 is too noisy for it,
  so it is neither found nor priced: see [the hundred nights](#a-hundred-nights).
- When a trend gets through the averaging loop, its lines take in a whole night's noise in all components. That is the likely cause of Gowalla's miss going from 20% to 31%
  on the 68th night, and it was still 28% on the 100th. Letting only outstanding values through won back a quarter of it.
- Gowalla's items that are rated 0.3 to 0.48 have true cosines of 0.14 to 0.24.
- A tenth of which about half is unresolved has a true median near 0 for a rated 0.3 to 0.4.
- The trials' true miss leaves out the mean's error, which the price includes. A sudden trend's items can lag in the mean, and that counts as overstated.
- On 50,000 rows at k = 100, a night's pass does not keep up with 2% of new rows, and the cost creeps up.
