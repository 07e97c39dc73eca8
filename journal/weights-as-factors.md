# Weighting without rewriting the entries

## Problem

Tiles held weighted values, so whatever changed a weight read and folded all rows again. An open job with IDF read them twice, and a cold private job two or three times.
A profile of a night gave 5 ns an entry to weighting and 16 to the moments, in numpy passes over whole shards. `log1p` also made counts into floats, at 6 bytes an entry for each of two copies.

## Decision

A job multiplies by X = diag(r) f(V) diag(c), as `algorithm/matrix.py` defines it. V is read once. For crowded counts, f only replaces a small table.
The products apply the rows' factors r and the items' factors c to their dense sides.

- **Scores are multiplied by r before they are rounded,** so their scales keep the form that the integer kernels need.
- **f stays exact until the products.** A first plan cast real values to float32 as they were read. But a column of 1e9 plus noise would then lose its variance before it is centred.
- **r stays out of real values too.** The first plan wrote it into those, as they are rewritten anyway. One row's 0.3 would then have changed how all other rows are rounded, which a private job's bounds do not allow.
  Only if some row lies beyond 2^20 either way are r's powers of two moved into the entries, which rounds nothing.

### The tally

A site's sums must not depend on which node has which shard. Each shard used to keep 24 bytes a column for that, and all of them were sent and added in order.
Counts are now summed in integers, for each node. A term has 32 bits, and its square is added as two words. The spread is taken from those exactly, so a constant column has none.
The total has a second word. With one, a unit norm left small terms so few bits that means were off by up to 1.2e-4, where 1.2e-7 is promised.
Thin rows and real values keep the ordered sums, since no one unit suits them.

| tally of counts, with decoding | CPU ns an entry |
| --- | --- |
| four additions an entry, on CSR pieces | 2.1 to 3.1 |
| one vector addition from a table of terms | 1.3 to 2.3 |
| the same, on a far busier machine | 2.1 to 4.4 |
| in turns with that: on the tiles' places, and only counting the entries that are 1 | 1.0 to 2.9 |

These are for shards of 1,300 x 200,000 and 1,600 x 2M at 1% fill, on one thread of a busy Zen 5. The last form is one call for a shard's band, so it does not hold the interpreter.
It was timed before the total got its second word.

### Items that almost every row has

A column whose squared mean is over 16 times its variance was centred in the entries, which turns all counts into floats. With ones, any item of 94% of the users does that.
But float32's error matters only beside the components, and not beside that column's own variance. So an open job on counts now leaves such columns alone
while their means' squares are at most 1,024 times the kth largest variance of a column. That costs at most five bits.

### The number of shards

It follows the exact size, which is known only after reading. The guess came from the stored sizes, which count a row once for each day: at full size 131,072 shards for 4,096 (modelled).
The leader now reads the first few rows by key hash, and four times as many while the answer is in doubt, up to a sixteenth. Within that doubt it takes the last job's number.
Letting the sample decide would never read twice, but a few long rows could then change the number, and with it drop [the lasting tiles](lasting-tiles.md).

Taller shards were tried for the backward product. At 252 directions, shards of 1,400, 1,950, 2,600 and 3,900 rows took 6.5, 6.4, 7.2 and 5.7 ns an entry. That is within the noise, so the rule stayed.

## What it costs elsewhere

Real values apply f for the lengths, the tally and the tiles. With numpy's logarithm, that took the setup of crowded rows under `log1p` and unit norms from 44 to 106 ns an entry.
So `kernels/logs.py` has a compiled one with the same bits.

These are CPU ns an entry for an open job in one process, from its start until the tiles of both products are there. Each is the least of three runs on 5M entries, on a busy machine.
They include slicing the matrix and the work for each column.

| values | thin, 0.6.0 | thin, now | crowded, 0.6.0 | crowded, now |
| --- | --- | --- | --- | --- |
| ones | 28 | 29 | 22 | 16 |
| counts, `log1p` | 61 | 43 | 38 | 18 |
| counts, `log1p`, IDF, unit norms | 88 | 84 | 62 | 39 |
| float32 | 36 | 31 | 31 | 20 |
| float64 | 44 | 54 | 34 | 34 |
| float32, `log1p`, unit norms | 66 | 49 | 54 | 52 |

Thin float64 rows got slower, since they are laid out once as they are, and again when rounded.

## Limits

A wrong guess at the shards still reads twice. That happens on the night on which a dataset crosses a threshold, and to a first job close to one.
A private job still rewrites its entries if it centres a column.
