# The sparse kernel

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

## Result

| shape | scores / loadings | both, against scipy |
| --- | --- | --- |
| 1% fill, m = 254, strips of 16,384 | 17 to 21 / 21 to 24 | 12x to 14x |
| 1% fill, m = 84 | 20 / 21 | 13x |
| 1% fill, m = 254, strips of 1,024, 8,192 rows | 14 / 13 | 6x |
| Zipf, 1M columns | 7.4 / 3.5 | 3.3x |
| Zipf, 8M columns | 6.0 / 3.1 | 2.8x |

Thin strips are limited by main memory: each entry pulls a 1 KB row. Narrow strips repay the copy of a
panel less well. Laying out a shard runs at 50M to 80M entries a second.

## Compiling

numba's cache watches only the file of the function itself. After an edit to an inlined function it served
old code, which in production would be old arithmetic after an upgrade. Cached names now carry a checksum
of `kernels/` and of the compiled modules in their own package. A cold compile of kernels and codec takes about 21 s of one core, spread thinly over
some forty functions. Moving them from numba's inliner to LLVM's did not shorten it.
