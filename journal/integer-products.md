# Products with a narrow dense side

**Problem.** The [float32 kernels](sparse-kernel.md) moved 1 KB of the dense side for each entry at 254
columns, and waited on the L2 cache or on main memory for it. They also kept 16 bytes an entry, which at
1% fill is 133 GB on each node of the full target. Directions and scores need only 8 bits a value, if each
row has its own scale. The bits must be the same on every CPU and GPU.

Figures are nanoseconds an entry at 254 columns on one virtual core of a Zen 5 machine that was busy with
other work, so that the core's other thread was often taken. Repeats differed by up to 2x. Variants took
turns in one process, and only ratios decided anything.

## The inner loop

Small C loops, on a panel of 4,096 rows by 128 bytes at 1% fill, in two runs:

| loop | vector operations an entry | ns | takes |
| --- | --- | --- | --- |
| Loads alone: the roofline | 2 | 2.9, 2.9 | |
| Sums of words and of their high bytes | 12 | 4.3, 4.2 | binary values, one scale for the slab |
| Pairs: interleave two rows, `pmaddwd` | 16 | 6.6, 5.6 | weights of 16 bits |
| Chain: widen, convert, fused multiply-add | 48 | 11.3, 7.5 | anything |

The first prototype had the second loop, and was 4.1x the float32 kernels. But one scale for a slab ruins
rare items and light rows: in jobs on generated Zipf rows, the scales of one slab spanned a factor of 8 to 50.
So it was not built. **Quads** interleave four rows for `vpdpbusd`, also take 12 operations, and give each
row a weight up to 255. `narrow` therefore makes a slab's scales multiples of one power of two, below 256,
unless that would cost a row more than a bit. A Gaussian row's error is then 0.7 to 2% of its length.

Each slab gets the fastest loop that its scales and the shard's values allow. Quads and pairs are both exact,
so a CPU without VNNI takes pairs and changes no bit. Whether a slab is exact or a chain depends on the data
alone. In two jobs at 1% fill with k = 100, every int8 product of 32 columns or more took quads. A block of
16 columns, whose scales spanned 2^25, took the chain.

Thin shards always take the chain, since they wait on memory: in cache it takes 7.6 ns, and from main
memory 15 to 50.

## The layout

[One copy](one-copy.md) has since replaced this layout, which a34d072 has.

A run of byte gaps for each target and slab takes 1.17 bytes an entry in each order, and 1.2 on a shard of
2,400 rows. Hops and padding are 13% of the loop's work. Twelve-bit indices would have neither, but take 1.6
bytes, and memory decides whether the full target fits. Real values take 4 bytes anyway, so their gaps get two.

Both orders are written tile by tile, in two passes without a branch for hops: 4.5 to 9 ns an entry.

## What was tried

| attempt | result | kept |
| --- | --- | --- |
| Panels of 256 bytes, which halve the decoding | 0 to 6% slower: the sums pass through the cache twice as often | no |
| Mask the hops in a vector register, not with eight scalar operations | Leaving the mask out altogether gained 0 to 12% | yes |
| Weights stored already shifted, which saves 6 of 66 instructions | No difference | no |
| Fetch the next run's first rows, or the gaps, ahead | No difference | no |
| Fetch the next slab while this one is summed | 5 to 10% | yes |
| Items for each copy of a panel: 512, 1,024, 2,048, 4,096 | Loadings took 9.1, 6.8, 5.8 and 5.1 ns | 4,096 |
| Panels of 64 bytes on AVX2, where 128 spill registers | No clear gain | no |
| Thin rows fetched 16, 32, 64 or 128 entries ahead, at 84 columns | 1.3, 1, 0.8 and 0.78 of the time | 64 |
| Fetch the scales while thin shards are merged by item | 8 to 28% of the loadings | yes |
| Sum each tall thin shard alone | 20 to 29% faster at 33 entries an item, and 2.7x slower at 3 or fewer | from 24 |
| Keep each row aligned in a record with its scale, at 4M columns | Scores 18 to 25% faster at 12 to 48 columns, and no faster at 250. Loadings 0 to 20% | yes |
| No merging: add every entry to its item's row, without a branch | At 0.8 entries an item, 11 ns against 18 for 12 columns, 16 against 21 for 28, and 25 against 21 for 48. With a branch, 3x slower for 250 | to 32 columns |

Two traps. LLVM carries a vector of 96 lanes round a loop as 96 numbers, which made thin products of 65 to 96
columns seven times slower. It undoes padding to 128 lanes, so such vectors are held in pieces. And AVX2 has no
masked load of bytes, so a thin loop reads a row as two halves that overlap, and needs no mask for any width.

## Result

Against the float32 kernels of fb59941, both products together, over five turns:

| shard | columns of the dense side | scores, loadings | ratio | share of the roofline |
| --- | --- | --- | --- | --- |
| 1% fill, binary, 32 shards of 2,400 rows | 254 | 5.3, 6.5 | 2.5 to 3.5, median 3.0 | 45%, 44% |
| the same with Zipf items, 16 shards | 254 | 5.9, 7.1 | 2.5 to 2.9 | 51%, 39% |
| 1% fill, binary, 32,768 rows | 254 | 6.0, 6.8 | 2.6 to 2.7 | 45%, 40% |
| the same, AVX2 only | 254 | 14.2, 14.6 | 1.1 to 1.2 | |
| the same, counts | 254 | 7.8, 9.0 | 2.0 to 2.2 | 33%, 29% |
| the same, real values | 254 | 10.4, 10.6 | 1.4 to 1.7 | 24%, 22% |
| the same, real values | 84 | 4.5, 5.1 | 1.1 to 1.3 | |
| the same, real values | 29 | 2.6, 2.8 | 0.9 to 1.0 | |
| 100 entries a row, 100,000 columns, Zipf | 84 | 6.1, 13.3 | 1.6 to 2.2 | |
| 100 entries a row, 1M columns, Zipf | 254 | 22, 35 | 2.4 to 4.0 | |
| 100 entries a row, 8M columns, equal | 254 | 22, 51 | 2.0 to 2.8 | |

The roofline is the loop of loads alone, timed in the same turns. With the machine quieter, the binary
products took 3.4 and 4.3 ns. The aim of 3x is only just met, on the target's own shards. A fifth to a third
of the time is outside the runs: copying panels, and clearing and packing the sums. Few shards, or short ones,
pay more of that: one shard of 2,400 rows alone takes 14 to 19 ns for its loadings.
[Short shards](short-shards.md) has later figures at the target's true shape.

The digests of all loops were the same with AVX-512, AVX2, a baseline x86 CPU, and an emulated Neoverse N1.

Not built: exact sums for int16, which would save about a quarter, and real values rounded to 16-bit weights,
which would run as counts do but lose the exactness of float32.

## A GPU

Whether a slab is exact depends on the data alone, loadings add as integers in any order, and only a row's slabs of scores
must be added in order. So [a GPU](gpu.md) can give the same bits.
