# A cheap private night

## Problem

A warm private night took 80% of a cold job's time on thin rows, and 4.4 to 8.9 bits per entry at 1% fill. Yet on a night
with 2% of new rows, its pass over all 252 directions gained 0.005 to 0.03% of the variance.

## Turns

A row's cap is on its length over a pass's directions. So at one exposure, a pass over a quarter of the components has a quarter
of the noise's variance, and four such nights teach each component as much as four whole passes. A large job's quiet night
therefore refines one quarter, and the spares that look for trends: 85 directions for 252 at k = 200.

A night is quiet if waiting is expected to cost under half of `loss`, both from chance and from the lines' known errors.
True variance that turns lose against whole passes, at a year's pace:

| rows | k | sites | nights | lost |
| --- | --- | --- | --- | --- |
| Zipf, 400,000 x 60,000 | 64 | 2 | 28 | 0.001% |
| Zipf, 600,000 x 30,000 | 64 | 6 | 5 | 0.013% |
| equal, 600,000 x 10,000, where only two nights were quiet | 32 | 2 | 6 | 0.02% at most |
| 37 chains with trends, 100,000 x 500 to 1,000 | 32 to 64 | 3 or 4 | 3 | 0.017% on average |

The last line also spans the other changes here, and a new fit of the lines' errors. Two of its 111 nights, both with a trend in long
rows, lost 0.3% more than before, and one lost 0.4% less.

One night of 1.2M thin rows at two sites took 41 CPU seconds for 55, and 1.6 bits per entry for 2.8. Four things went wrong first:

- Without the spares, a turn missed a trend in long rows (1.7% lost, for 0.48%).
- Without the test of the lines' errors, a trend on rare items was found, but its lines stayed unresolved and were zeroed (0.52% for 0.11%).
- Caps that were chosen for what noise a pass can afford stayed as high as a whole pass's, so a turn learned a quarter (0.17% for 0.12%).
- A second search only where a spare was rising lost one trend in 40 chains, whose rise the Gram matrices' noise hid (1.4% for 0.48%).
  It is now left out only where that noise is under a thousandth of eigenvalue k.

## Other changes

| change | measured |
| --- | --- |
| Judge the need for float64 by the components. A random scout's tiny value had called for it every night. | The widest Gram matrix took 11 CPU seconds of 68, and takes about 2.5 in float32. |
| A large job's searches go unmasked, unless noise would drown them. | At 1% fill, each had sent 61 MB on a link, beside 70 MB for the whole pass. |
| A restart frees each shard's old scores at once. | Two blocks of scores at the peak for four, by count. |
| Every site gets all `caps`, and in a small job all `gram`s, and combines them itself. | Four crossings a pass for six. Zipf 30,000 x 8,000 at k = 16 took 10.9 to 13.3 s for 11.5 to 15.8, on a busy machine, with a tenth more bytes. |
| Passes beyond the usual exposure end once they gain under 0.4 of the noise's cost. | Zipf 20,000 x 6,000 at k = 24 had made six such passes, of 0.07 to 0.11% each. |

## What failed, or was not built

| idea | why not |
| --- | --- |
| Add a night's step without Rayleigh-Ritz, which saves its forward product | The plain step lost 0.2% of the variance, where Rayleigh-Ritz gained 0.005%. |
| Keep the last pass's caps while the components stand still | It saved a tenth of a small job's crossings. On equal popularity it cost 0.81% for 0.67%, and masks' keys would have to outlive a pass. |
| End those further passes at a gain of half of `loss` | After such a parent, ten passes on a night's allowance left three of 40 components 6% low. Their Gram matrices were too noisy to hold the weakest ones, which [a margin](privacy-noise.md#one-loop-on-true-gram-matrices) has since mended. |
| Gram matrices from a sample of the rows | By our estimate it takes 5M rows to lose under a tenth of `loss`, and a uniform sample misses trends in a few long rows. |
| Scores or restarts in int16 | About 2 s of a thin job's 80, by estimate, and the published variances would no longer be right to 1e-6. |
| Drop a large first job's fifth pass | It gained 0.04% of the variance, on binary Zipf rows at 1M x 10,000. |
