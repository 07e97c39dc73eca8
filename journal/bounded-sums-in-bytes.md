# Bounded sums at the speed of open ones

## Problem

A private night has the same products as an open one, and little else in principle. But its proof needs each row's part to be integers, within a bound, and made from that row alone.
Release 0.6.0 got that by rewriting every entry on a grid, and by summing integers in float64. A profile of a quiet night at k = 200, on 300,000 x 50,000 `log1p` counts with 1.5e8 entries, showed the price.

These are CPU seconds of that night in one process and one thread, under cProfile, on a busy Zen 5. Each side ran once, so gaps under 15% may be noise.

| work | before | after | what changed |
| --- | --- | --- | --- |
| Sparse products | 8.6 | 3.4 | Scores and directions in single bytes. The new tiles have a share in this. |
| Weighing and bounding | 1.5 | 0 | A table, and a factor for each row |
| Rows' lengths and the digest | 1.8 | 0.3 | One compiled loop, and GMAC of the tiles. The 0.3 is modelled from the next table. |
| Items' sums | 1.9 | 0.45 | One compiled loop, into sums for each node |
| Rows' sizes over the items' scales | 2.6 | 0.46 | One compiled loop |
| Rounding the rows' small parts | 3.9 | 0.68 | One compiled loop |
| Gram matrices of those | 3.4 | 0.49 | int16 in place of float64 |
| Lengths of dense rows | 1.7 | 0.47 | A compiled loop. Some of the 1.7 is also in the rounding's figure. |
| Dense float32 products | 8.9 | 6.1 | Scores that several releases use are kept between them. |
| The variances' parts | 2.5 | 1.0 | float32, in place |
| The whole night | 53 | 28 | |

## The roofline

| for each entry of 2,600 x 200,000 counts at 1% | ns, with decoding |
| --- | --- |
| Decoding a piece | 0.9 |
| The digest, which decodes nothing | 0.06 |
| Lengths and largest values | 1.5 |
| Items' sums | 2.0 |
| Sizes over the items' scales | 1.8 |

That is 5.4 ns, where the aim was 3 in two loops. Three are needed, as each takes a value that was released from the one before: the bound on a value, and then the items' scales.
Half of the time is decoding, and each loop adds two to four cycles. Thin rows of 50 entries take 8.5 ns, since their items miss the cache.

A row's dense work at 252 directions is four mixes of 1.3 µs and two of 0.4, which run near the peak of the multipliers. A Gram matrix takes 0.24 µs, a general outer product 0.39 and a rounding 0.39.
The whole night takes about 17 µs a row, summed from the profile, where it took about 55.

## The pass

A row adds its scores' direction, as bytes, times a whole weight for each entry. The product makes that weight as it decodes the entry: the value, times the row's factor, over the item's unit, rounded towards zero.
So any weighting, norm and bound needs no grid, and no row's part grows.

| option | verdict |
| --- | --- |
| float64 scores on entries of 22 bits | Exact, but it reads eight times the bytes, and the entries must be rewritten for each bound. |
| A table of integers, times a whole scale for each row | Not built. `log1p` would be off by up to 0.6% at 5 bits, real values have no such table, and a row of 1e30 has no whole scale. |
| **A weight that is rounded for each entry** | It serves all values. With one byte a score, a pass is within 0.5% of that with two. |

Jobs of up to 2²⁷ entries have two bytes a score, as two planes side by side. All their directions have one length, so the product's limit of 32,767 on a weight is exactly the cap on a line.
That limit now cuts large values, for which there was a second sparse product. One byte cannot do so: a length that fits any direction leaves rounding errors of 3.6% at 252 directions.

Directions had two bytes wherever their variances ranged over 100, which is usual for counts of Zipf items. One byte turns a direction by a squared sine of about 7e-5, by calculation.
So the limit is now 1,000, unless the least variance may be only a floor.

Cold jobs on 60,000 x 3,000 at k = 64, with an exposure of 300 and two secrets each, missed 0.68 and 0.80% with two bytes throughout. They missed 0.79 and 0.78% with one-byte scores, and 0.72 and 0.70% with one-byte directions too.
So a loss would be under the spread of 0.1%. Their variances ranged over only 54.

## A gap in the proof, and a wrong first answer

The proof had left out that one row can change the layout of its shard, and so the last bits of other rows' scores. With the new tiles, one fraction among counts was enough.
On 1,000 rows of 150 counts, it moved the *other* rows' part of a pass by 0.02% of the bound with two bytes, and by 0.4% with one.

The first answer was to let rows fill only 99.2% of their bound. That was wrong, since the move grows with the shard, and other sums still passed their bounds.
A private job's scores are now summed in a way that no layout changes. `tests/privacy/test_release.py` turns a shard of 6,000 rows into floats, and finds every other part unmoved to the bit.

Summing the items for each node brought a bug of its own. The sum was cached under a name without the node's shards, so after a node's loss a job could count some shards twice or not at all.
`tests/algorithm/test_attempts.py` found that, and the name now follows the shards.

## What new noise showed

Any change of a released value redraws all later noise, and seven tests of accuracy then failed. Each ran again with six other secrets, on the old code and on the new.

| test | failures before | after | cause |
| --- | --- | --- | --- |
| Variances under `epsilon = 13` | 6 | 6 | A night's caps cut a tail that its histograms hide, and the fall passed for a sure move. |
| The total variance of 3,000 rows of prices | 1, and 4 of 10 more | 4, and 7 of 10 more | The same |
| A flat spectrum with empty items | 4 | 4 | The largest eigenvalue of unlike rows passed for a crowd, and a cost of 0.2% became 12%. |
| Many noisy rounds | 4 | 2 | The night's cost is about the limit of 1%. |
| Variances that lie in ten rows | 2 | 0 | The test's limit is 30%, and the docs' is 60%. |
| Two others | 0 | 0 | Rare draws. In one, a night's cost for a hidden trend was too low. |

So one lucky draw had hidden two bugs. A fall now counts as a move only beyond what an unseen tail may hold, unless the try without caps shows it or all variances fall together.
The first test's worst error went from 11 to 17% to between 1.5 and 5.3% in six draws, and the second passed in 16 of 16. The price is that a true fall of that size is followed slowly, within its stated error.
A crowd is now limited to what the look could miss if chance explains the probes' largest eigenvalue. The third test's cost was then 0.15 to 0.21% in six of six.
