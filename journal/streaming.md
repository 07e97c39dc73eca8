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

[Performance](../docs/performance.md#from-disk) has the runs, of commit b313216b. The goal was 1e10 entries, which need 71 GB, and we could use 40. So the largest had 4.4e9.

Its night kept within a fifth of the rows' bytes, and took 4.3 times as long as one of a quarter the size. But it took 2.3 times its computing time, for a goal of 1.25.
The products were not the cause:

| phase | seconds | computing, for each thread |
| --- | --- | --- |
| patching the tiles | 21 | not counted, as it runs outside the job's clock |
| moments | 33 | 12.5 |
| the pass | 21 | 16.3 |
| the price | 10 | 9.2 |

- The rows' sizes and the items' sums claim the memory of a shard's CSR arrays, 24 bytes an entry, though they work on pieces. With 0.9 GiB that allows about one task at a time.
  They are the first thing to mend, and we have not tried it.
- The night read the tiles eight times.
- The cold job's snapshot took 123 s. Each node read 14 to 17 GB that were not scratch, for about 3.6 GB of rows. We suspect the disk's read-ahead of 8 MiB, whose pages were dropped before their use.
- One node held 2.9 GB during the cold job. We suspect what the load had left in its heap, but did not check.
- `job plan` had each node's scratch within 5% at the larger size, and up to half too low at the smaller. Its times were far too short: its weights were fitted to earlier code,
  in memory and on an idle machine. None of these jobs had an earlier one of its kind, from which a plan would take its pace.

## Not built: both products on one read

Fusing would halve a pass's reads. But X S would have to wait for all of S, and no strip of X'Z could leave before the last shard was done.
Today both overlap the links, which at 8 bits an entry take 42 s a pass. So on the target's servers it would save 55 s of reading, and expose about as much of the links.
It also needs 10 GB for S and the sums, which a small machine lacks. It would pay with one disk a server, or with faster links.
