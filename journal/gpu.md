# The products on a GPU

**Problem.** At 1% fill the [sparse products](integer-products.md) are most of a job's arithmetic. A GPU must give the CPU's
bits, so that a site can mix nodes and move work. The goal was 3x cuSPARSE's fastest float32 form.

A GPU could be had once, for five minutes: an H200 with 16 Xeon cores, driver 580 and CuPy 14.2. So the logic was first proved by
compiling the kernel's text for the host. The one run swept the launch's shape, and then tested and timed the best, which is the
code that ships. What that run showed to be slow is still slow, since a mended version could not have been run.

## Design

- **The card reads the CPU's tiles.** It only turns run lengths into running sums. There is no second layout to build or patch.
- **A thread has one target and 16 bytes of each dense row,** which it gathers through the L2 cache. Exact runs take `dp2a`, which
  serves the CPU's quads and pairs alike. Other runs take the CPU's chain. Loadings add atomically, as integers.
- **Floats are written in PTX.** CuPy appends `-ftz=true` to every compilation, and the compiler would fuse a product with its sum.
- **The first shards to come stay,** until a quarter of the card is left. A pass reads them all, so evicting would gain nothing.
  Of the others, each call copies the slabs or the strip that it needs.
- **Thin shards stay on the CPU.** An item's sum of 1 KB would cross the bus for a few entries. This was not measured.
- **Any failure ends the attempt,** and the node goes on with its CPU. Scores are added in place, so a call cannot be repeated.
  A node also compares a small product with its CPU's when it starts.

Not built, on estimates alone: panels in shared memory, where a slab leaves room for 32 columns and bank conflicts halve the
rate, and tiles expanded for the tensor cores, whose peak at 1% fill is 38G entries a second.

## The sweep

Billions of entries a second for scores and loadings, on shards of 2,400 rows with equal popularity, one timing each.
The base has three blocks of 256 threads on a multiprocessor, panels of 256 bytes, and 16 MB of the dense side for each sweep.

| variant | scores, loadings | kept |
| --- | --- | --- |
| The base, which fetches the next rows as it adds these | 30.2, 23.7 | |
| A plain loop | 29.1, 23.9 | no |
| Panels of 128 bytes | 30.7, 23.4 | no |
| A barrier at each slab, for the L1 cache's sake | 28.5, 23.6 | no |
| The same in one block of 768 threads | 25.7, 22.0 | no |
| Two blocks, which spill no registers | 29.9, 21.5 | no |
| Four blocks | 29.4, 24.9 | yes |
| Four blocks, and 4, 8, 32 or 64 MB | 23.5, 20.8; 28.3, 24.4; 30.9, 24.5; 30.8, 25.4 | 64 MB |

The profiler had the L2 cache at 85% of its throughput for scores and 71% for loadings, with a quarter of the loads served by L1.

## Result

`python -m benchmarks.gpu`: 2e8 binary entries in 131,072 columns, 256 int8 directions, billions of entries a second, as the worst
and the best of three. Every result had the CPU's bits. The roofline, 40.7, only loads each entry's row from the L2 cache.
cuSPARSE's best of five algorithms, two orders and three tiles was 9.8 to 9.9, with `CSR_ALG3` by row.

| shards | kernels: scores | loadings | both | both, against cuSPARSE | share of the roofline |
| --- | --- | --- | --- | --- | --- |
| 2,400 rows | 30.8 to 31.3 | 25.0 to 25.2 | 27.6 to 27.8 | 2.8x | 76%, 61% |
| 1,300 rows | 30.9 to 31.1 | 20.1 to 20.7 | 24.3 to 24.8 | 2.5x | 76%, 50% |
| 2,400 rows, Zipf | 35.4 to 35.8 | 2.0 | 3.8 | | 88%, 5% |

Scores meet the goal, at 3.1x to 3.3x. Both together miss it. On Zipf items cuSPARSE's scores reached 10.9, and time ran out
before its loadings, but it is probably the faster there.

From the host's memory and back, on eight threads, both products:

| shards | kept on the card | streamed | the CPU |
| --- | --- | --- | --- |
| 2,400 rows | 3.2 to 3.6 | 0.67 to 0.78 | 0.60 to 0.67 |
| 1,300 rows | 3.1 to 3.5 | 0.44 to 0.46 | 0.57 to 0.65 |
| 2,400 rows, Zipf | 2.6 to 2.8 | 0.61 to 0.70 | 0.48 to 0.57 |

`--job` runs 200,000 x 65,536 at 1% fill with k = 200, on two sites of three nodes that share the card. With no, two and six GPU
nodes it took 9.0, 8.6 and 8.1 s, once each, and gave one hash. So did a private job of half the rows with k = 32.

## What is slow

- **Loadings of popular items.** One half-warp walks all of an item's entries in a group of shards, and 64 MB makes the benchmark's
  153,600 rows one group. By that account the launch waits for its most popular item. The sweep had equal popularity only,
  which was a mistake. Smaller groups (`_CACHED_BYTES` in `kernels/gpu.py`) are the first thing to try.
- **Everything around the kernels.** With equal popularity they are an eighth of the time. Dense sides and sums cross the bus from
  pageable memory, and the CPU packs the sums. That share falls as rows get longer and a node gets more of them.
- **Streaming** is no faster than eight cores. Each shard's part takes several small copies, and a launch of its own.

## After the tiles changed

All of the above describes a34d072. The CPU now has [one compact copy](one-copy.md) and four ways to sum, and the card's code follows.

- **The host decodes a shard for the card,** once for each product, into 16-bit sources. A sort on the card would have to keep the rows' order for the float chain.
  The card then holds about 2.2 to 2.7 bytes an entry for each product, where it held 1.3 for ones and 6.1 for `log1p` counts. A streamed shard is decoded for every call.
- **Popular items are shared out.** A small launch counts each item's entries. The host cuts the shards of an item with over 1,024 into several tasks, and puts the longest tasks first.
  One thread then walks about 1,024 entries, or one tile's column, where it walked up to 153,600. Smaller groups for all items would have added an atomic sum for every group.

In one run on an H200, Zipf loadings went from 2.0 to 15 billion entries a second. **Equal items lost about 30%:** 17 for 25, and 14 for 20 on shards of 1,300 rows. The launch bounds and the tasks' size are not tuned.
The tests pass on the card. Without one, `tests/kernels/test_gpu.py` compiles it for the host, where every loop gives the CPU's bits.
So the speed is unknown, for equal items too, and the mend for Zipf items is only reasoned. The int8 kernels spill registers at three blocks a multiprocessor. Sweep that, and `_TASK_ENTRIES`, first.
