# The sparse kernel

These float32 kernels are in commit fb59941. [Narrow products](integer-products.md) replaced them.

**Problem.** Each round multiplies every shard twice, X W and X' Z, by 84 to 254 dense columns. scipy
does that at about 2 GFLOP/s a core. The bits must also be the same on every CPU and for every way of
grouping strips into calls, and the data comes in two shapes: 1% filled, and 100 Zipf entries a row
over millions of columns.

Figures are from `benchmarks/kernel.py` on one core of a 32-core AMD EPYC (Zen 4) virtual machine that
was busy with other work. Repeats differed by up to 2x, so only large or repeated gaps decided anything.

## Choice

- **An entry is a 32-bit key and a value, kept in both orders.** 14 bits of column and 18 of row fit
  one key, so there are no row pointers, and memory is 16 bytes an entry whatever the shape. The price
  is a limit of 262,144 rows a shard. One order would halve the memory, but one product would then
  load and store its sum for every entry.
- **One chain of fused multiply-adds for each output element**, in ascending order. Vector lanes are
  the dense columns, so nothing is summed across lanes and register width cannot change a bit. A test
  compares code compiled for a CPU without AVX or FMA, and another checks the chain with exact fractions.
- **Two paths, chosen for each strip.** A crowded strip goes in slabs of 4,096 sources by panels of 128
  bytes, copied to one huge page, with sums in registers. A thin strip has no reuse to win, so it goes
  entry by entry and prefetches whole rows. The chains are the same, so the choice is free to change.

## What was tried

| question | options, in GFLOP/s for scores / loadings at m = 254 | outcome |
| --- | --- | --- |
| Slab x panel at 1% fill | 2,048 x 256 B: 16 / 14. 1,024 x 256 B: 14 / 22. 2,048 x 128 B: 18 / 20. 4,096 x 128 B: 26 / 25. | The last. Longer runs touch the output less often, and that traffic mattered more than re-reading entries. |
| numba's reference counting | On: 12 / 13. Off: 15 / 15. | Off. Kernels cannot allocate, so callers pass scratch. |
| Prefetch the panel from L2 to L1 | No difference above the noise. | Dropped. The inner loop already waits on L2 bandwidth. |
| Prefetch on thin strips (Zipf, 1M columns) | To L1, 1 KB ahead: 3.6 / 2.7. To L1, 4 KB: 4.8 / 3.0. To L2, 4 KB: 6.7 / 4.0. To L2, 8 KB: 7.4 / 4.7. 16 KB: no better. | L2, 8 KB. |
| `array.itemsize` in inner loops | numba reads it at run time, so lane counts cost divisions. As a constant, thin strips in cache took about half the time. | A constant. |

## First result

| shape | scores / loadings | both, against scipy |
| --- | --- | --- |
| 1% fill, m = 254, strips of 16,384 | 17 to 21 / 21 to 24 | 12x to 14x |
| 1% fill, m = 84 | 20 / 21 | 13x |
| 1% fill, m = 254, strips of 1,024, 8,192 rows | 14 / 13 | 6x |
| Zipf, 1M columns | 7.4 / 3.5 | 3.3x |
| Zipf, 8M columns | 6.0 / 3.1 | 2.8x |

Thin strips are limited by main memory: each entry pulls a 1 KB row. Narrow strips repay the copy of a
panel less well. Laying out a shard runs at 50M to 80M entries a second.

## The ceilings

Small C loops on the same busy machine showed how much was left.

- **Crowded strips wait on the L2 cache.** A random 128-byte piece of a 512 KB panel took 1.9 ns even
  with four independent sums and no branches, which is 33 GFLOP/s. Unrolling, two rows at a time and a
  prefetch to L1 all took 2.1 to 2.2 ns, like the plain loop. Panels of 256 bytes were no better a byte.
  So 8x scipy is out of reach wherever scipy's own operands fit in cache, as at m = 24.
- **Thin strips wait on main memory.** A random 1 KB row took 71 to 100 ns with the best prefetch, which
  is 5 to 7 GFLOP/s, and 20 ns from L3. Ascending order with gaps was no faster than random order, and
  neither was touching each page early.

So the second round of work went to what surrounds the inner loops.

| attempt | result | kept |
| --- | --- | --- |
| Round a crowded sum as its last slab ends, and fetch panels to L2, 32 rows ahead | Most of the gain on short shards. A shard of up to 4,096 rows no longer stores its sums at all. | yes |
| Merge a node's thin shards by item, 262,144 entries at a time | Each row of the sum is written once, and prefetches never pause. It costs 3 ns an entry and about 20 us a call, so narrow blocks and small strips lose a little. | yes |
| Keep a row's last two vectors in registers over its run of thin entries | Scores were 6% to 9% slower, since runs are short and their ends are mispredicted. Separate runs had suggested a gain. | no |
| For narrow thin blocks: 64 entries ahead, prefetch to L1, smaller blocks of scores | No gain, and L1 lost up to half. | no |
| Treat every strip as crowded | It wins from about 3 entries a run, and halves the speed below 1. The threshold went from 4 to 3. | partly |
| Work out the sketch's places in batches of 256 | 13 to 18 ns an entry either way. Its eight scalar additions alone take 6 to 9 ns. | no |

Old and new code took turns in one process. These are GFLOP/s, as the middle of three such runs. The
products' bits did not change.

| case of `benchmarks/kernel.py` | scores, before and after | loadings, before and after |
| --- | --- | --- |
| 1% fill, 32,768 rows | 34.2, 33.6 | 33.6, 37.4 |
| the same, m = 84 | 32.1, 32.7 | 31.4, 33.0 |
| the same, m = 24 | 29.7, 30.5 | 27.6, 29.3 |
| 1% fill, strips of 1,024 | 27.9, 31.4 | 27.6, 30.5 |
| 1% fill, shards of 1,600 rows | 25.7, 29.4 | 24.3, 35.9 |
| 1% fill, shards of 800 rows | 17.5, 21.8 | 18.6, 27.2 |
| Zipf, 1M columns | 9.8, 9.9 | 5.6, 5.6 |
| the same, m = 24 | 5.9, 5.8 | 4.1, 3.7 |
| Zipf, 8M columns | 6.7, 6.5 | 4.5, 4.8 |
| equal, 8M columns | 5.0, 4.9 | 3.3, 4.0 |
| Zipf, 40k columns, strips of 1,024, m = 84 | 11.3, 10.3 | 6.9, 5.4 |

Merging pays when the L3 cache is contended. With `--cores 4`, in two runs each, loadings went from 4.5
and 4.8 to 5.5 and 5.9 on Zipf at 1M, from 2.7 to 4.1 with equal popularity, and from 15 and 24 to 34
and 36 on shards of 1,600 rows.

Not built: a crowded strip made of the most popular items of all strips. They have over half of the
entries of Zipf rows, so by estimate loadings would reach 8 GFLOP/s, but a strip's sum would then
depend on work outside that strip.

## Setting up a shard

From rows to tiles, numpy made about twenty temporaries the size of the shard. The tally passed over all
entries twice for each million columns, and kept 24 bytes for each column that a shard touched, which with
short rows is nearly one for each entry.

- A shard with up to 4 entries a column now keeps and sends the entries themselves, sorted into strips,
  at 6 bytes each. The strip's holder sums them in the order of the shards, so placement changes no bit.
- One bit for each column marks the rare and unused ones. Only their entries go through the shield.
- One pass drops entries, scales, and merges in the full columns. Row lengths come from the tiles, in
  column order, so the centre is read in sequence: 2.5 ns an entry at 8M columns, against 7.1 in row order.
- Sorting into a thousand strips asks for each stream's next line: 3.3 ns against 6.1. The same for the
  sort by column made no difference.
- Columns' scales are looked up by level. Each product used to spend 14 ns a column on them at each node.

Nanoseconds an entry from `benchmarks/shard_setup.py`, as the middle of three runs, with memory already
touched. Assembling from batches adds about 4, and was left alone.

| shard | tally, before and after | build, before and after |
| --- | --- | --- |
| Zipf, 1M columns | 19.2, 5.1 | 60.3, 14.8 |
| equal, 8M columns | 84.5, 7.9 | 65.6, 20.5 |
| 1% fill, 131,072 columns | 6.4, 5.4 | 26.3, 11.2 |
| 1% fill, 8M columns | 39.0, 6.1 | 60.7, 14.0 |

Two sites of three nodes on four cores, with 70M entries in 4M columns, took 4.5, 3.3 and 3.0 s for the
moments at 843997a, and 1.4, 1.4 and 1.8 s at a041848. The local SVD's gain was within the noise.

A build peaks at 25 bytes an entry rather than 52, so a shard may have 24 entries a column rather than 8.
That gives the full target shards of about 1,600 rows. One limit remains there: a strip's holder gathers
every shard's tally of it, which for 4,096 shards is 800 MB.

## Compiling

numba's cache watches only the file of the function itself. After an edit to an inlined function it served
old code, which in production would be old arithmetic after an upgrade. Cached names now carry a checksum
of `kernels/` and of the compiled modules in their own package. A cold compile of kernels and codec takes about 21 s of one core, spread thinly over
some forty functions. Moving them from numba's inliner to LLVM's did not shorten it.
The thin loops are now compiled for three vector sizes. With the set-up passes, that took `kernels/`
alone from 12 to 20 s.
