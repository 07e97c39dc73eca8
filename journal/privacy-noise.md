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

## Small data

The same loop kept more variance on Gowalla (20% lost), but only 0.5 of exact PCA's recall: true Gram matrices chase long rows. So where noise
drowns most items, subspace iteration on an average of products with low caps remains. In a numpy model at k = 64 and E = 3.6, as
CiteULike-a / Gowalla, with recalls good to about 0.03:

| trial | variance lost | recall@20 over exact PCA's |
| --- | --- | --- |
| a quarter more directions, strict shrinkage, E = 2.75 | 44 / 31% | 0.91 / 0.78 |
| no spares, mild shrinkage, a start on the widest items (chosen) | 38 / 27% | 1.04 / 0.91 |
| shrinking in a varimax basis (not built) | 36 / 26% | 1.04 / 0.95 |
| a prior from the counts | 37 / 20% | 1.03 / 0.84 |
| only the longest 30% of the lines kept | 42 / 22% | 1.00 / 0.86 |
| 100 nights blended into W, shrunk | 35 / 23% | 1.02 / 0.84 |
| the same, unshrunk | 48 / 49% | 0.93 / 0.98 |

So a version keeps the unshrunk average in its spares, and 40 nights take CiteULike-a from 39% to 33%. Three faults each cost 0.1 or more of Gowalla's
recall on warm nights. A mean's move counted as real from 3.5 deviations, which 20 items reach by chance. A site whose rows stood still repeated its
moments' noise, so the blended mean converged to that one draw. And turning the components by their true Gram matrix left the basis in which lines are sparse.

The average also once started a night's basis beside the components. Both shared one byte-wide line, so heavy items' loadings were rounded away, and the
strongest component split in two (8.5% missed, for 1.3%). We first blamed the scout, the means' noise and wrapping masks.

## Reliability

The filter's own error gives each line a share s of signal. The cosine should be its root, but caps and the noise's feedback add error that it does not
know: it said 0.72 for a true 0.38. s^1.5 still said 0.47 for 0.27 at k = 200, so the fit is s^2. Under low caps even a line without noise is only
about 0.7 like exact PCA's, and the fit is 0.72 s.

Zeroed lines were once forgotten, and one night's pass is too weak to find a line again. On Zipf rows at 105,000 x 30,000, the resolved share fell from
87% to 66% in 30 nights. With those lines kept in the spares it rose to 91%. Adding 2% or 4% of chance to each line's error every night zeroed more
items, and made the faintest ones' reliability no truer. On the path of bulky jobs, keeping the lines did not help (44% for 43%).

## The price of long rows

Like rows share the fixed probes' error of 9%, which a spike near eigenvalue k magnifies: 2.0% was reported for a true 4.1%. Scaling each long row's
probes to its known length gave 3.2%. Usual rows also add to a spike that lies on old items. A guess of 0.3 of a usual item's spread for that raised one cheap job's
cost from 0.40% to 1.25% (true: 0.22%), and was dropped.

## Not solved

- Gram matrices, caps and the price are not booked, and no search reads the caps.
- Gowalla's recall is near 0.89 once lines under 0.3 are zeroed, and does not rise with the nights.
- A job whose check fails is refused. It could go on where the check names a trend in long rows.
- On 50,000 rows at k = 100, a night's pass does not keep up with 2% of new rows, and the cost creeps up.
