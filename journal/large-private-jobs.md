# Fewer passes and bits in a large private job

## Problem

The goals were 30 bits per entry for a first job and 8.5 for a night, and about 25 microseconds of a night's work for each item at each site.
The quick benchmark showed 95 and 7.6 bits, but its two sites use no masks. With six sites, the passes alone sent 250 and 17.

The trials here ran in one process at six sites, on generated log1p counts, with `Layout.small` turned off. They have few columns, but about as many rows for each item as the night benchmark.
Bits are those of the passes alone. The machine was busy, so CPU times are high.

| name | rows | k | its passes |
| --- | --- | --- | --- |
| noisy | Zipf, 100,000 x 8,192, 500 entries a row, bounded at 30 | 200 | masked |
| clear | Zipf, 500,000 x 8,192, 160 a row | 200 | masked only in nights |
| flat | equal, 200,000 x 4,096, 200 a row | 64 | masked |

## Bits

The floor for a masked value is the logarithm of its total's range over the step. The total's noise alone takes 4 bits at six sites, and k = 200 has 1.24 values an entry. The answer takes about 1.7 more. So a masked pass needs 7 bits an entry.

| change | what it gained |
| --- | --- |
| A line's range comes from the evidence. It was that of all its item's rows at the cap. | A first job's pass sent 8 to 9 bits to the owners for 18 to 19, with the rough step. |
| A step of 1.25 deviations for 0.5, by dropping two masked bits | 1.6 bits by calculation, for 11% more of the noise's variance. It is post-processing of a masked message, so the proof stands. |
| Two values' low four bits share a byte before zstd | An answer took 3.0 bits for 3.5. With the rough step it takes 2.1 in a night. |
| A line's largest loadings cross again, with room for four times their size | The other 96% of a night's values need only 4 or 5 bits, and a component can still come or go. |

A night's pass now sends 7.8 bits for 16.7 on the noisy rows, 8.3 on the clear ones and 9.0 on the flat ones. About 3 totals in 100,000 wrap around.
A whole night on real nodes (`night.py --quick --sites 3 --rows 4e4 --columns 43000 --row-length 600`) sent 9.1, so 8.5 is narrowly missed.

The first version never settled. The total of six rounded parts lies on a grid, and rounding that again to 1.5 deviations gave it up to 8% more variance than stated. In a line of 248 values, that passes for a move.
An odd multiple of the sites' step has an exact variance.

Small jobs kept a step of half a deviation until release 0.8.0. At four sites that is 2.02 steps, which rounds every odd total towards zero. We took that for a small matter of ratings, and were wrong.
By calculation, the noise then has 17% less variance than stated, and 8% less at two sites. Any smaller move of the directions passes for none, so a noisy job never converged.
On 30,000 x 3,000 equal items at k = 8, jobs at two, three, four and six sites missed 13.0, 6.6, 18.9 and 6.2%. With odd multiples they miss 6.3, 6.6, 6.2 and 5.8%. Three Zipf shapes missed about the same as before.
Three and six sites gained nothing, so they and five sites keep the old step, whose variance is within 2% there. The odd step had redrawn their noise, and two tests with little margin then failed.
One job published 5 of 500 items that no row has, and one night reported 0.23% for 0.05%. Neither cause was mended, so other secrets can still show both.
Privacy was never affected, since a total is rounded only after all noise is in it.

## Passes

On the noisy rows, with two or three secrets each:

| course | passes | bits | CPU s | missed |
| --- | --- | --- | --- | --- |
| Before, with the earlier kernels, and one secret | 12 | 248 | 106 | 0.70% |
| Ranges from the evidence | 11 or 12 | 158 to 170 | 59 to 75 | 0.69 to 0.72% |
| Also rough steps, and two leaps that spend what is left | 6 | 89 | 38 to 42 | 0.79 to 0.80% |
| **Also no masks in the first pass** | 6 | 77 | 38 to 39 | 0.81% |
| Nor in the second | 6 | 66 | 39 to 40 | 0.87 to 0.88% |

Those rows' last component is within 5% of the last spare, so every pass helps. On the clear rows, six passes captured 0.02% *more* than ten, in 58 bits for 75.
Their second pass alone was masked, as its cap is high. So it now goes without masks where noise costs under `loss`, which leaves 45 bits. The goal of 30 is missed.

What failed, or was not built:

- Three passes without masks, and then one leap. On the flat rows the noise hid all movement, so the job spent its exposure early, and missed 2.4% for 0.36%.
  Leaps now need the weakest component to be twice what chance gives a direction. The flat rows take 16 passes and 180 bits for 14 and 298, and miss 0.38%.
- Early passes on a sample of the rows were not built. A quarter of the rows has 16 times the relative variance of noise, and the 5 times of an unmasked second pass already cost 0.06%.
  It may pay where noise is nearly free.

## Work for each item

The filter and the shrinking now run in compiled loops, the guides' two products in int16, and small matrices are multiplied before they meet a strip.
By profile, a night on the noisy rows takes about 65 microseconds for each item and site, where it took 105. Both include work on k x k matrices that more columns would thin out.
By count, about 18 products with such matrices, four float64 Gram matrices and the guides take 23 microseconds on an idle core. So 25 needs fewer products, such as a version that keeps its shrunk spares.

## Round trips

A look's three matrices cross together, and so do the check's two sums, and the two before an unmasked pass. That spares a quiet night two or three of about 20 waits.
Most of the others are a histogram and then the sum whose cap it picks. Taking caps from the parent would spare five more, but needs a new field in versions.

## The check of a night

Nights with news overstated their costs, as the second release went by the linear doubt. On a flat spectrum, the model turns that into three times as much cost.
It now goes by the cost's own range, and may take half of the spare exposure for a fifth. On chain 10134, three draws of a night that missed 0.66% reported 1.3 to 1.5%, for 1.6 to 3.3%.
The larger share alone changed nothing.

## At the benchmark's default size

The small stand-ins did not predict the first idle run, whose [figures](earlier-figures.md#nights) are far from the goals. These are a night's seconds by phase, in the second run of each:

| code | snapshot | moments | local SVD and passes | price | publish |
| --- | --- | --- | --- | --- | --- |
| 0.4.0 | 11.0 | 11.3 | 17.2 | 6.4 | 1.9 |
| b313216 | 1.6 | 5.5 | 16.3 | 3.7 | 2.1 |

The lasting copy did what it should. But one masked pass with its scores takes about 15 s of 32 cores, several times what the kernels' own timings explain.
A profile at the same width, with 80,000 rows at three sites, points to the work for each item. Its night took 97 CPU s, or 160 microseconds for each item and site.
Dense products were 21% of that, the event loop 15%, and the sparse products 7%. Its cold job also spilled dense blocks, with 5 GiB a node.

## Winning back the accuracy

At the default size, release 0.4.0 missed 0.15 to 0.24% of the variance, and 0.7.0 missed 0.47 to 0.51%. The stand-ins above had not shown it, since their noise was either far dearer or far cheaper.

The cost of noise goes with D m / (n² λ), for D columns, m directions, n rows and a usual eigenvalue λ. In the generator, λ goes with D over the number of tastes.
So a quarter of the rows, the columns, the tastes and k keeps the cost, with a sixteenth of the entries. That stand-in missed 0.20% on 0.4.0 and 0.43% on 0.7.0, against a converged subspace iteration.
So the benchmark's estimate from 16 components was not at fault. A night only inherits its parent's miss.

| name | rows | entries a row | tastes | k |
| --- | --- | --- | --- | --- |
| quarter | Zipf, 250,000 x 50,000 | 500 | 100 | 50 |
| steep | Zipf, 240,000 x 48,000, with the tastes' popularity scaled too | 480 | 96 | 48 |
| equal | equal, 250,000 x 20,000 | 300 | 80 | 40 |
| cheap | Zipf, 100,000 x 2,000, of ones | 30 | | 16 |

All have six sites and take a large job's paths. Each figure is of one secret. On the quarter, 0.7.0's figures from 0.41 to 0.46% are best read as equal.

| 0.7.0 on the quarter, with one change | missed | bits |
| --- | --- | --- |
| None | 0.43% | 49 |
| Scores of two bytes, without and with cuts of large values | 0.46%, 0.42% | 44, 45 |
| Directions of two bytes | 0.41% | 49 |
| No total can wrap around | 0.43% | 54 |
| No rough steps | 0.45% | 53 |
| Thirteen passes for six | 0.37% | 79 |
| **Masks after the opening** | 0.22% | 72 |
| Masks, and twelve passes | 0.15% | 134 |

There were two causes, and rounding was neither.

1. **A large job went without masks until its noise cost 0.4%.** At six sites that noise has five times the variance. Release 0.4.0 had the same limit, but only from 2²⁶ values on, and the default size has 5e7.
   A pass whose noise stays in the result now has masks from 0.05% on.
2. **It could end early, by a cost that it had not earned.** A job ended once noise cost under 0.025%, but that figure was for masked passes that spend the whole exposure.
   The last pass could have a hundred times that variance. The cheap rows missed 0.40% in this way, and 0.05% once the rule took the pass's own noise. Release 0.4.0 missed 0.09 to 0.10%.

Masks cost bits, so two more changes spare some. The values after the first pass are those of random directions, so the second pass had a cap of 54 where later ones have 23 to 32.
A released Gram matrix now whitens its scores first. That took the steep rows from 72 bits to 60, at the same miss. And at least four unmasked passes, none of them averaged, now come before the leaps.

| | 0.4.0 | 0.7.0 | now |
| --- | --- | --- | --- |
| quarter | 0.20% in 112 bits | 0.43% in 49 | 0.21% in 56 |
| its night | 0.21% | 0.45% | 0.23% |
| steep | 0.24% in 97 | 0.40% in 56 | 0.16% in 58 |
| equal | 0.12% in 135 | 0.18% in 121 | 0.16% in 98 |

Two more secrets gave 0.22% on the quarter, and 0.15 to 0.16% on the steep rows. Rows with dearer noise (80,000 x 16,000, otherwise like the steep ones) missed 0.46%, 0.64% and 0.55%.

With exactly four cheap passes, the equal rows missed 0.24%. Their random start is poorer, so their components are clear two passes later. The leaps now wait until three passes have found them clear.
Those rows are still behind, and eleven passes would miss 0.11%. Release 0.4.0 gave each pass five times the exposure of a cheap one, so its Gram matrices could speed up the iteration.

What failed:

- **Counting the passes from the released spectrum.** Subspace iteration misses about the sum of (λ - r)(r / λ)^2p after p passes, with r the last spare's value. With exact values, that called for 5, 6 and 8 passes on the steep, quarter and equal rows, which was right.
  But the values of noisy directions fall too steeply. On the equal rows it predicted 0.026% for 0.22%, and stopped early.
- **One leap, or five passes.** With one leap, the steep rows missed 0.19% in 47 bits, the quarter 0.27% and the equal rows 0.33%. Four passes missed 0.51% of the steep rows.
- **A shift of the spectrum** by half of the last spare's value gained under 0.01%. That value is far too low while the directions are noisy.
- **A higher cap** (`BIAS` of 1.2 for 0.2) gained 0.03% on the quarter and lost 0.01% on the steep rows.
