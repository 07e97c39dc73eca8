# Products with rows that lie on disk

## The problem

A site's share of the target has 5.4e11 entries, or 830 GB as tiles of counts. It must run on three servers of 128 GB, and on 64 or more small machines.
[Checked reads](scratch-checksums.md) give a product the slices that it asks for. This entry is about which slices it asks for, and when.

## The roofline

A product reads each tile once: 1.23 bytes an entry for ones, and 1.54 for a night's counts. Reading and checking cost 0.2 CPU seconds a GB, or 0.3 ns an entry.
Checksums over 64 KiB, 256 KiB, 1 MiB or 4 MiB all reached this machine's 2.5 to 3.5 GB/s from eight threads, so the blocks stay small.

Two disks of 2.5 GB/s give a server 3.2e9 entries a second. Its 32 cores take as long if a product costs 10 ns an entry. So on those servers every product is
bound by the disks, a narrow one as much as a wide one, and **the number of products sets a night's time**. By that model each takes 55 s, less the share that is in memory.
A small machine with two cores needs only 0.3 to 0.6 GB/s for a wide product.

## One copy

Crowded tiles serve X'Z as they lie, but only at the node that has the whole shard. The grid would cut them up among a group, which means a second copy in every job.
Its cost now counts the reading and writing of that copy. The target then gets groups of one, on 3 nodes and on 64, and its tiles take half the space.
With 2M rows on 64 nodes, a grid still pays, since each node's sums are then larger than its entries.

## Sweeps

X'Z holds the sums of some strips, and streams batches of shards past them. Each batch costs a pass over those sums.

| sweep | what happened |
| --- | --- |
| As many strips as half of the memory holds, with small batches. | By our count, a small machine's batch had 190 entries a column, and the passes over the sums would add 40%. |
| As few strips as keep the threads busy, with batches as large as fit. Two sweeps take turns at the disk. | A narrow X'Z over 8 shards took 3.1 to 3.7 s, against 1.5 to 2.0 from memory. Its sweeps were so short that threads mostly waited at their ends. |
| **The same, but at least the strips that half fill a batch.** | 1.3 to 1.4 s, against 0.9 to 1.5 from memory. |

The strip of the popular items may have a tenth of the entries, which is three threads' share on a 32-core server. So such a strip is summed in several terms,
each over some of the shards. The gain was not measured, as it needs more cores than we had to ourselves.

## Measured

`benchmarks/streaming.py --threads 4 --memory-gib 4` has 16 shards of 1,600 x 8M, or 2e9 entries. Three turns each, on a machine with a load of 70 on 32 cores.
The first turn of X S from memory was far slower at both widths, at 9.3 and 4.0 s, probably for compiling. The table leaves it out.

| product | from memory, s | CPU ns an entry | from disk, s | CPU ns an entry | bytes read, over the tiles' |
| --- | --- | --- | --- | --- | --- |
| X S, 252 wide | 3.1 | 5.1 to 5.2 | 3.2 to 3.5 | 4.9 to 5.2 | 1.01 |
| X'Z, 252 wide | 3.9 to 4.7 | 7.7 to 8.1 | 5.1 to 5.2 | 8.7 to 9.1 | 1.04 |
| X S, 28 wide | 1.3 to 1.4 | 1.5 | 2.2 to 2.4 | 1.8 to 1.9 | 1.00 |
| X'Z, 28 wide | 2.6 to 3.3 | 3.5 to 3.9 | 3.7 to 4.0 | 3.5 to 3.6 | 1.01 |

The narrow products read at 0.6 to 1.2 GB/s, where that busy disk gave 1.6 to 2. With one thread and a budget of 2 GiB, the wide products took 11% and 12% longer from disk,
in one turn, and the process peaked at 0.86 GB.

## Whole jobs

The first runs were of commit b313216b, with daily counts, k = 32, and three threads and 0.9 GiB a node. The goal was 1e10 entries, which need 71 GB, and we could use 40.
So the largest had 4.4e9. Its cold job took 352 s and its night 87, and the disks held at most 7.1 bytes an entry.

Its night kept within a fifth of the rows' bytes, and took 4.3 times as long as one of a quarter the size. But it took 2.3 times its computing time, for a goal of 1.25.
The products were not the cause:

| phase | seconds | computing, for each thread |
| --- | --- | --- |
| patching the tiles | 21 | not counted, as it runs outside the job's clock |
| moments | 33 | 12.5 |
| the pass | 21 | 16.3 |
| the price | 10 | 9.2 |

- The rows' sizes and the items' sums claim the memory of a shard's CSR arrays, 24 bytes an entry, though they work on pieces. With 0.9 GiB that allows about one task at a time.
- The night read the tiles eight times.
- The cold job's snapshot took 123 s. Each node read 14 to 17 GB that were not scratch, for about 3.6 GB of rows. We suspected the disk's read-ahead of 8 MiB.
- One node held 2.9 GB during the cold job.
- `job plan` had each node's scratch within 5% at the larger size, and up to half too low at the smaller. Its times were far too short: its weights were fitted to earlier code,
  in memory and on an idle machine. None of these jobs had an earlier one of its kind, from which a plan would take its pace.

## Ten billion entries

[Another entry](shard-memory.md) tells how the claims, the clock and the 2.9 GB were mended. Read-ahead was a wrong guess. The benchmark had sent batches that span all keys,
so each of 1,024 shards read a whole page of every file, and a file had only 128. It now loads by key hash, as `farspan ingest` does, and read-ahead is as it was.
A node of a cold job then read 4.3 GB for its 4.1 GB of rows. Rows that come by `rows.put` still pay for those pages until they are compacted.

To fit the disk, the values are ones, k is 32, and the days that no night drops are stored as one. Each run was made once, with 1.4 GiB a node, on a machine that was busy with other work.
[Performance](figures-of-0.8.0.md#from-disk) has the command.

| entries, threads a node | job | seconds | computing | reading | time over the larger | GB from the disk | a node's memory, GB |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 1.03e10, two | cold | 364 | 284 | 228 | 1.28 | 345 | 1.48 |
| | night | 136 | 96 | 52 | **1.42** | 98 | 1.44 |
| | second night | 120 | 89 | 49 | **1.36** | 97 | 1.42 |
| 1.03e10, one | cold | 429 | 385 | 238 | 1.11 | 320 | 1.40 |
| | night | 145 | 123 | 53 | 1.19 | 98 | 1.38 |
| 1.02e9, one, in memory | cold | 68.5 | 57.7 | 0.5 | 1.19 | 1.3 | 1.14 |
| | night | 14.8 | 11.7 | 0.1 | 1.27 | 0.2 | 1.37 |

**With two threads the nights missed the goal of 1.25.** We tried one thread only after that. It meets the goal by computing longer, and not by ending sooner.
The runs with one thread also had a higher priority than the machine's other work. Computing is the time for which a thread has a task, so it includes waits for a core or for the interpreter:
a night's threads had 370 s in all when there were three, and 530 to 570 when there were six.

| phase | two threads: seconds | computing | one thread: seconds | computing |
| --- | --- | --- | --- | --- |
| patching the tiles | 33.9, 28.4 | 10.6, 10.4 | 22.9 | 15.7 |
| moments | 50.7, 43.2 | 42.7, 37.0 | 62.3 | 52.1 |
| the pass | 40.1, 38.5 | 33.6, 32.6 | 53.7 | 49.7 |
| the price | 10.0, 9.6 | 8.6, 8.5 | 5.7 | 4.9 |

The miss lies in the patch, which reads and writes all tiles. Without it, those nights took 1.20 and 1.18 times their computing.

A pass reads the tiles twice, but a night still reads them eight times: for the patch, the digest, the rows' sizes, the items' sums, the sizes over the items' scales, and three products.
These changes were not tried, since wrong answers elsewhere had to be mended first:

- Take the digest and the rows' sizes while a patched shard is still in memory. That saves two reads, or one under IDF, and gives the threads work while the disk is busy.
  By our arithmetic, the nights with two threads would then take about 1.2 times their computing.
- Sync the tiles' folder once. Today the removal of each old file can sync it, just before the next file is written.
- Let a sweep read its next batch while it multiplies. The sweep of the popular items can outlast its partner, and then reads and computes in turns.

The first try at this size was given up. Its check made all rows again for every job, and printed nothing until it had ended.
The benchmark now checks all jobs in one pass. That gives 16 components' exact variances and their residuals, but not the share of the variance that was missed.

## Not built: both products on one read

Fusing would halve a pass's reads. But X S would have to wait for all of S, and no strip of X'Z could leave before the last shard was done.
Today both overlap the links, which at 8 bits an entry take 42 s a pass. So on the target's servers it would save 55 s of reading, and expose about as much of the links.
It also needs 10 GB for S and the sums, which a small machine lacks. It would pay with one disk a server, or with faster links.
