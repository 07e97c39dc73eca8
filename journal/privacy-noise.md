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

## Three forms

| form | when the noise's share is | why |
| --- | --- | --- |
| the main loop, coded | under 0.15% | no more bytes or rounds than `open` |
| the main loop, masked | under 2%, with masks | a fifth of the noise, and shrinkage after the sum |
| averaged subspace iteration, masked | more | low caps change the matrix in each pass, which Rayleigh-Ritz cannot follow |

We first had only the outer two. True costs:

| rows | coded | masked | averaged |
| --- | --- | --- | --- |
| Zipf, 400,000 x 80,000, k = 64 | 0.82% (longest tenth shortened) | 0.17% | not run |
| Zipf, 100,000 x 20,000, k = 64 | 1.7% | 0.79% | 0.54% |
| equal, 100,000 x 5,000, k = 16 | 4.2% | 0.59% | 3.1% |
| Zipf, 40,000 x 12,000, k = 32 | 2.9% | 0.67% | 0.72% |

In the main loop, shortening the longest 1% of rows beat the longest 10%: 1.2% against 1.8% at k = 8.
Narrow data and the textbook method take the averaging loop, so they need no noise of their own.

## Keys

Noise keyed by the site's snapshot and the settings would be reused whenever only another site changed, and the
difference of two products would then be exact. So it is keyed by the values that it covers: a digest of the rows,
and sums over the scores. One of those is signed, since two warm jobs' parents may differ in nothing but signs.
The same key makes each sum's X25519 pair, so no mask covers two values.

The lasting noise must be linear in W, or it would not follow the directions as they turn. A map within a strip fails
where a strip of W is nearly zero. A map of the scores would show a one-row site's scores. So W is folded into 4,096
lines, and each run of items draws from those. With the cipher, noise takes 1.9 ns a value.

## Nights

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

## The price

Summing each site's own top k would bound exact PCA, but is far too high wherever sites differ by chance. So the
price is measured: true variances, probed residuals, and the heaviest rows outside the components.

- A residual's square over its eigenvalue was 3 to 8 times too low on flat spectra. The gap is now a share of the way
  down to the eigenvalues that chance gives. The shares are fitted, on about 60 cases.
- A bot leaves no residual, since W does not touch it. Each site groups its 128 heaviest rows by their probes.
- One copy of a long row at each site still hides. Matching those would need a fingerprint of a row to leave.
- A crowd of heavy rows with items of its own leaves no residual either: 13.5% true, 0.23% reported. Each site sends
  three rounded norms of such rows' Gram matrix, which give its eigenvalues. Of 36 such cases, 2 are still too low.
- The price pass sends unbounded sums, or it could not see what bounding cost. At first one loud row was nearly all
  of its site's sum of scores, and at k = 200 that gave four of five such rows whole. Now only its length counts.

## Not solved

- Masked values take 16 bits. Narrower ones need a check for wrapping, and a second try.
- Cold nights of small data still give rows away. Starting them from the parent would stop that, but a cold
  job's bits would then depend on its parent, and a repeat would differ.
- The slow map is renewed by a warm job's parent. Cold nights that each change a few rows have no such layer.
- The `masked` policy always takes the averaging loop, which is less exact on flat spectra: 1.4% against 0.1% of noise.
