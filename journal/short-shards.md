# Products on short shards

**Problem.** At 8M columns and 1% fill, memory limits a shard to 1,300 to 1,800 rows. In a job on 101 machines, the
slowest node's products took 15 and 10 ns an entry, where [one quiet core](integer-products.md) had taken 3.4 and 4.3.

Figures are nanoseconds an entry a thread, at 252 directions, on generated binary Zipf shards of 1,300 rows. They come
from four-vCPU Zen 5 virtual machines with all four threads busy, unless they say otherwise. The hosts were shared, so
repeats differed by up to 2x, and variants took turns in one process. AVX2 means code compiled for it on the same CPUs.

## Where the time goes

The old products took 5.4 to 8.4 ns each on two otherwise idle machines, and 13 on one with twice as many busy threads as
cores. So the job's 15 ns probably came from a busy host. Decoding and rounding the step add 0.9 or more.
Parts of a C copy of the scores' loop were removed in turn:

| what is left | one machine | another |
| --- | --- | --- |
| Everything | 5.6 | 7.4 |
| No fetch of the step from main memory | 4.1 | 5.2 |
| Nor traffic for the sums | 3.9 | 4.9 |
| And the dense rows are in the L1 cache | 3.2 | 4.3 |
| Loads alone from the L2 cache, in another run: the roofline | 1.5 | 2.3 |

The loadings have runs of 13 entries on average. Adding each to its sum in the L3 cache takes a quarter to a third of
their time. Mispredicted ends of runs, and conversions, took no measurable part.

## Kept

No bit changed.

| change | gain by itself |
| --- | --- |
| Up to 8,192 rows of shards share each copy of a panel | Scores took 12 to 26% less time with four shards, 11 to 18% with two, and 11 to 15% with four on AVX2 |
| Transposing looks its hops up in a table, and spreads them over 256 spare slots, as they waited for each other at one | 4.3 ns against 6.5, on one busy core |
| Wide thin scores ask for the pages of 64 entries in one burst. A row's 80 to 160 instructions had let few page walks overlap | At 8M columns on one busy core, 25 ns against 38, and 57 against 205 on AVX2. No change in cache |

## Not kept

| attempt | result |
| --- | --- |
| Shards of 2,600 to 3,500 rows | Scores 10 to 15% faster, and loadings 20 to 25%. But laying out one takes 1 to 1.4 GB, so fewer would run at once |
| Panels of 256 bytes | 0 to 12% faster alone, slower than 128 once shards share them, and one more kernel to compile |
| Panels of 64 bytes | 20% slower than 128, and no different on AVX2. A CPU with a 512 KB L2 cache was not tried |
| Arrange the step as panels once, and copy nothing | 0 to 20% faster: less than sharing, and a new form of the dense side |
| Sum two to four shards' loadings in registers before storing them | 5 to 25% slower, as the panel grows |
| Take the runs in order of length, so that their ends are predicted | 10 to 40% slower |
| A loop of pairs for binary values alone | 0 to 12% faster, but up to 17% slower on AVX2 in a form that differed only in spelling |
| Bursts for thin loadings, or for rows of 28 directions | No gain, and 40% slower |
| Thin loadings in spans of 128 directions | 19% faster with equal popularity, and 14 to 22% slower with Zipf |

Not built: a dense product for the items in over 7% of the rows. They have a third of the entries, but by estimate it
saves 12%, and the columns would need renumbering.

Private steps often have scales too far apart for quads. Pairs then take about a fifth longer. No slab took the float
chain in three cold jobs and one warm one, of up to 2.8e8 entries.

## Result

Both products on one thread, against fb59941, in turns on the same shards:

| machine | fb59941: scores, loadings | now | ratio; goal 3 | share of the roofline |
| --- | --- | --- | --- | --- |
| Two idle ones, three turns each | 18.9, 17.1 | 4.2, 6.3 | 3.0 to 4.1 | 47%, 32% |
| A busy one, five turns | 24.1, 25.4 | 4.5, 7.0 | 3.5 to 4.8 | |
| The same on AVX2 | 20.5, 24.1 | 10.6, 12.0 | 1.7 to 2.2 | |

`python benchmarks/kernel.py fill-1%-1300` times shards of this height, with equal popularity, beside the roofline.
