# Both crowded products from one copy

**Problem.** A crowded shard was [kept twice](integer-products.md), by row and by column, with its weighted values. That took 2.4 bytes an entry for ones, and 12 for `log1p` counts.
A profile of a private night put 102 ns an entry in the products, 6 in the layout and 5 in the transposition. `log1p` counts took the float chain, and a private pass multiplied float64 scores.
Tiles that hold weighted values can neither serve two models nor be patched cheaply.

Figures are CPU nanoseconds an entry on one virtual core of a Zen 5 machine. Its load was 40 to 80 on 32 cores, so repeats differed by up to half.
Ratios in the table of attempts are medians of 11 turns in one process, and those within 5% of 1 are noise.

## The roofline

At 254 directions an entry loads 256 bytes from the L2 cache. A loop that does only that took 1.7 ns, in the same turns as the results below. In cycles, a prototype measured 5.1 from L1, 6.7 from L2 and 14 from L3.
The sums take 12 vector operations an entry as quads, 16 as pairs and 48 as a float chain, on four pipes that two virtual cores share. AVX2 needs 48 for pairs and 96 for the chain.
At 1% fill the places carry 1.01 bytes of information each.

## The format

A tile has up to 4,096 rows and columns, and holds raw counts. A table of the weighting's values belongs to the job, so one copy serves every model.

| option | bytes an entry at 1% fill | verdict |
| --- | --- | --- |
| Byte gaps with hops, as before | 1.15 in one order | Decoding is a serial chain, and each hop needs a value too. |
| Elias-Fano with the best number of low bits, in a C prototype | 1.12, and 2.12 for counts | It decoded in 0.35 ns, but only with AVX-512's byte permutes. |
| **Elias-Fano with 8 low bits, and each row's length** | 1.21 | One table look-up decodes each byte of the unary part, in 0.24 ns an entry, with no special instruction. |
| **A flag for each entry, and codes only where the count is not 1** | 1.54 with 80% ones | The flags also split the entries for the two loops. |
| Two streams, for the ones and the others (not built) | 1.47 | Patches and tallies would have to merge them. |

Counts are laid out in 1.9 ns an entry, and decode into CSR pieces in 0.65. The usual value is always the count 1, so a tile's bytes depend on its own entries alone.
Loadings turn each tile by a counting sort, which takes 1.3 to 2 ns. Where strips are narrower than a tile, as in catalogues under 8,192 items, they get a second copy in narrower tiles.

## Four ways to sum

| way | used for | how |
| --- | --- | --- |
| fastest | open jobs | The ones are summed as exact quads or pairs, and the others join them in a float chain. |
| in order | other dense sides than int8, and thin private jobs | One chain over all of a row's entries, just as in a thin shard. |
| rounded | scores of crowded private jobs | A row's weights in a slab get 15 bits, scaled by the largest of them, and are summed as pairs. |
| exact | loadings of private jobs | Each entry's weight is cut to an int16 by itself, and the sums are int64. |

The first version gave private jobs the fastest scores, which was a mistake. One row with a value such as 0.3 turns its shard from codes into floats, and so changed the last bits of the other rows' scores.
After rounding, that moved their part of a pass by up to 0.4% of the bound. Both *in order* and *rounded* give a row the same bits in any shard. On `log1p` counts they took 8.9 and 5.4 ns, and *fastest* took 6.2.
*Rounded* keeps the scores within 1e-4, where int8 directions are already off by 1e-2.

## What was tried

| attempt | time, against without | kept |
| --- | --- | --- |
| Split the others off by `vpermd` itself. LLVM compiled the portable form lane by lane. | 0.2 ns against 0.85 | yes |
| Take each row's bounds from the stored lengths and the flags, and store none for each entry | 0.4 ns against 0.85 | yes |
| Leave a cache line between long columns. Those of 4,096 entries all fell in one cache set. | 2.1 ns against 7.0, for loadings of a full 20,000 x 100 matrix | yes |
| Prefetch the next line of each column in the sort | 0.67 from 10% fill on, and 1.01 at 1%, at 32 directions | yes |
| A loop of its own for float32 values | 0.84 at 32 directions | yes |
| Prefetch for the entry 16 ahead in the sort | 1.05, and 1.14 at 32 directions | no |
| Prefetch the others' rows before the quads | 0.97 to 1.04 | no |
| Sort the targets by the lengths of their runs, so that branches are predicted. Rows of equal length had been 15% faster. | 1.02 to 1.17, and 0.96 to 1.03 at 32 directions | no |
| Let two shards of 1,600 rows add to an item's sums while L1 has them | 1.05 to 1.11 | no; 8f1286e0 has it |
| Panels of 256 bytes | scores 1.0 to 1.06, loadings 0.91 to 0.95, exact ones 1.2 to 1.5 | no |
| Sums stored panel by panel | 0.97 to 1.0 | no |
| Exact sums that wait in int32 for 512 entries | 1.01 to 1.08 | no |

Two guesses were wrong: that the sums' traffic limits short shards, and that mispredicted branches could be sorted away.

## Result

`python benchmarks/kernel.py --values log1p [--private] fill-1%-2400-zipf fill-1%-2400-zipf-m32`, each just after 0.6.0's. Cells have the best and the worst of three timings.
The old layout includes its transposition, and the old private loadings are those of float64 scores. AVX2 is this CPU with `NUMBA_CPU_NAME=haswell` and that model's features.

| values, directions | layout: old | new | scores: old | new | loadings: old | new |
| --- | --- | --- | --- | --- | --- | --- |
| ones, 254 | 5.0-6.9 | 2.0-2.2 | 3.1-5.0 | 3.3-4.0 | 4.9-5.4 | 5.3-6.1 |
| `log1p`, 254 | 5.0-18.5 | 2.8-3.3 | 7.7-8.7 | 5.3-5.6 | 8.3-11.5 | 7.1-7.7 |
| the same, private | | | | 5.7-6.0 | 30-34 | 9.6-10.2 |
| raw counts, 254 | 6.9-10.8 | 3.6-4.8 | 3.6-7.2 | 4.4-5.4 | 5.9-9.1 | 6.8-7.4 |
| real, 254 | 4.7-22.4 | 3.8-9.2 | 6.2-8.3 | 7.2-10.5 | 7.0-9.3 | 8.6-11.0 |
| ones, 32 | | | 1.2-1.4 | 1.6-1.8 | 1.7-2.1 | 2.7-3.3 |
| `log1p`, 32 | | | 1.8-2.2 | 2.0-2.4 | 2.3-2.5 | 3.1-4.0 |
| real, 32, before their own loop | | | 1.3-1.7 | 3.2-3.7 | 1.6-1.8 | 4.4-5.3 |
| AVX2: ones, 254 | | | 7.6-9.2 | 9.0-10.5 | 7.7-11.4 | 10.1-13.6 |
| AVX2: `log1p`, 254 | | | 14.3-16.3 | 8.9-12.0 | 14.6-16.4 | 12.7-15.4 |
| the same, private | | | | 7.3-8.5 | 40 | 10.0-13.8 |

Two shards of 1,600 Zipf rows by 8M columns took 5.3 to 5.7 and 9.1 to 10.4 ns, of which clearing and packing the sums is shared by only those two.
The results' digests were the same for AVX-512 with and without VNNI, AVX2 with and without it, and a baseline x86 CPU.

**The aim of 4 to 5 ns at 254 directions was met only for the scores of ones.** The `log1p` products reach a third and a quarter of the roofline.
**One copy has a price:** each product decodes, for about 1 ns, and loadings also sort. So narrow products, real values, and ones on AVX2 are slower than before.
So are tiles that are over 10% full: at 48 directions their loadings took 2 to 5.6 ns before the prefetch, against 0.7 to 0.9.
In return, `log1p` counts take an eighth of the bytes, and a night need not lay them out again.

Not built: bitmaps for full tiles, which gained 1.09x on Zipf items in the prototype but would mend dense input, and both products of a tile at once, modelled at 1.04x and half the disk reads.
