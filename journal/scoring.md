# Scoring a site's own rows

A new user's first need was a vector for each user, every night. That took reading all event files again, rebuilding windows and erasures, and fetching a
model of 6.4 GB, although the site had all three.

## Who drives a run

| option | for | against |
| --- | --- | --- |
| A job in the site log, whose nodes write the files | It goes on without its client. | Every node needs the output's credentials or a shared disk, and pyarrow. The log gains a table, with leases, failover and a format to keep. |
| The client asks any node for each part, and writes it | Nodes keep nothing, so a fault needs no code there. The caller's own rights decide where scores may go. | All scores pass through one client: 800 bytes a user at k = 200, or 5 GB for a sixth of 40M. |

We chose the second, without building the first. A part is a range of key hashes, which the row service already reads.

**No pin.** A pinned cut would hold back expiry and compaction, and would need a lease for clients that die. A run instead checks that its cut is still
readable, for every part, and fails if it is not. The latest job's cut is kept anyway. The current rows need no pin either: later changes have later stamps.

**Erasures** after the cut are taken out by the marks that the log keeps. A draft records the latest erasure's stamp, and is not resumed past another.
We first missed that a restore leaves a version's cut readable, but short of the rows that were loaded again under later stamps. Such a cut is now refused.

**Whole or absent.** One Parquet file would be atomic in S3 too, but cannot be resumed, and pyarrow completes an upload when its stream closes, even after an
error. So parts are copied in beside a file that makes readers fail, since most readers ignore `_SUCCESS`.

## Precision and cost

Scores must equal `transform` to 1e-4 of a deviation. The jobs' int8 and int16 loadings are too coarse for that. On rows at 1% fill and k = 200, the jobs'
kernels took 3.4 to 4.3 s for 1e9 entries in int8, 8.7 to 11.4 in int16, and 12.9 to 16.4 in float32. Three int8 digits would so cost about as much as float32.

Release 0.5.0 used those kernels in float32, and in float64 if the version's typical row was over 64 times as long as the least deviation. **That was wrong,**
since the error follows each row. Among rows of about 20 items, one of 3,000 was off by 2.9e-4 of a deviation. Under `private`, which scales long rows down
and so keeps them out of the variances, a row with four values of 86,400 was off by 4.4e-3. Sums in float64 gave `transform`'s own float32 digits, for all 18
weightings under both policies. But a plain float64 loop took the nodes from 31 to 99 CPU seconds for 1e9 entries. One limit stays: the column is float32,
which cannot hold a score of over about 1,700 deviations to 1e-4 of one.

**The floor.** An entry reads 13 cache lines of float32 loadings at k = 200. In small C loops on one busy Zen 5 core, a random row took 0.39 ns a line from
the L2 cache, 0.87 from L3 and 2.9 from main memory. That is 5.1, 11 and 38 s for 1e9 entries. Pieces of two lines, as the jobs' kernels take, cost 0.59 ns a
line from L2. The same loads in the pattern of 3,900 of the benchmark's rows, with each run's sums read and written, gave these seconds:

| items in a slab; without / with a prefetch of the next | 2 lines at a time | 4 | 7 | all 13 |
| --- | --- | --- | --- | --- |
| 512 | 18.0 / 14.3 | 8.6 / 7.3 | 7.2 / 6.1 | 6.7 / 6.0 |
| 1,024 | 11.7 / 8.0 | 7.8 / 5.4 | 6.4 / 5.3 | 5.8 / 5.4 |
| 2,048 | 8.5 / 5.9 | 6.7 / 6.6 | 6.5 / 5.0 | 7.2 / 6.4 |
| 4,096 | 10.4 / 5.7 | 6.9 / 5.8 | 6.5 / 6.3 | 6.9 / 6.9 |
| 16,384 | 10.6 / 10.0 | 8.8 / 9.4 | 8.6 / 8.7 | 10.0 / 11.2 |

So whole rows of loadings, in slabs of about 1,024 items, are as good as any panel, and need neither a copy of the loadings nor a layout of the rows.

**The kernel** has short float32 chains that are added to float64 totals. By Cauchy-Schwarz, chains of n terms are off by at most
(n + 2) 2^-24 times the lengths of the row and the component. So each row can take the longest n that keeps 1e-4 of the least deviation, and float64 terms if
there is none. That is about 34 for the benchmark's usual row, and 7 for its longest.
On an overloaded machine, 4,000 of the benchmark's rows took these seconds for 1e9 entries, at best. The estimate had been 9.

| loop | slabs of 512 KiB | 1 MiB | 2 MiB |
| --- | --- | --- | --- |
| all terms in float64 | 24 | 39 | 31 |
| chains, 64 components at a time | 15 | 18 | 24 |
| chains of all 208, with a masked load for the last items | 108 | 116 | 116 |
| **the same, with the last items in float64 instead** | 15 | 23 | 20 |

The masked load cost that much although it was hardly ever taken.

**Real nodes gained far less than that table promised.** These are three runs each of `python -m benchmarks.scores vectors` at 101b5106, in CPU seconds for
1e9 entries. The goal for the last column was 2, so it is missed.

| entries | load on 32 cores | nodes | client | a job's reading, layout and int8 product | times that |
| --- | --- | --- | --- | --- | --- |
| 2.5e8 | about 20 | 52 to 57 | 2.3 to 2.6 | 8.4 to 11.5 | 5.2 to 7.1 |
| 1e9 | rising from 11 to 58 | 90 to 93 | 3.0 to 3.2 | 11.0 to 18.0 | 5.2 to 8.5 |

The kernel had 79% of a node's samples in a profile. The likely cause is the totals, by a count that no experiment has tested. A row has 6.5 entries in a slab,
and each visit reads and writes its 26 lines of float64 totals. A part's totals take 6.5 MB, so they come from the L3 cache that all cores share, or from main
memory. Slabs of 2,048 items and 64 components would cut that traffic to a third.

**They lost, and the cause was latency.** These are CPU ns an entry at k = 200, as medians of three turns on one core of a very busy Zen 5. A range covers two or three such sets.

| kernel | 4,000 rows of 2,000 entries: Zipf; equal | 200 rows of 10,000 | 40,000 rows of 100 |
| --- | --- | --- | --- |
| before | 22 to 64; 24 to 72 | 30 to 36 | 65 to 76 |
| 48, 80 or 112 components at a time, with a prefetch of the totals | 47, 32, 25; 52, 33, 26 | 86, 82, 61 | 224, 172, 135 |
| all components, with that prefetch | 21 to 31; 20 to 23 | 31 to 34 | 71 to 73 |
| **and without slabs, a prefetch of the loadings four entries on** | 25; 19 | 26 | 44 |

The old kernel took either about 22 or about 65, and we did not find what decides that. Whole runs of `score` on 1e9 entries have not been timed again.

Readers have no compiler, and nodes do not load scipy, so they cannot share the product. They share all that surrounds it, in `scores/formulas.py`.

The anomaly's sample was first one entry in 16, which took 5 of a node's 23 CPU seconds of arithmetic for 1e9 entries. With one in 64, and sums by `reduceat`,
whole nodes went from 31 to 36 down to 26 to 28. Rows of 100 entries cost far more for each entry: a third of it is sampled, and each brings 8 bytes of scores
to be sent and written as Parquet.

**Memory.** A node keeps only the resolved items' loadings, up to a quarter of its budget, and reads the rest again for each part. Splitting the columns among
the nodes would keep all in memory, but send every entry across the site's network. Threads split a part by rows. With rows of 80,000 entries, a thread then
has only some hundreds, and reuses few loadings from its cache. Splitting such parts by columns is the next thing to try.

## Picks

The goal allowed 95% of the exact top n, and we expected to need the [Faiss index](recommendation-index.md). That would be built on every node, every night,
beside a second copy of the loadings. But most of `recommend`'s time was not in its products. And under Zipf popularity, few items can be anyone's pick: a
bound from the vectors' lengths ends most rows' scans early, with no loss. So picks are exact. If all items are equally popular, the bound ends far fewer, and
a run costs up to rows x items x k. At millions of such items, an index would be needed after all.

## Lookups

A lookup runs on the disk's threads, so that it does not queue behind a job's arithmetic. A profile showed no hot spot, but eleven hand-offs between threads.
With a whole version, its arithmetic now takes one of them.

At a load of 43 on 32 cores, a lookup cost the three nodes 10 ms of CPU and 56 context switches, with 6 ms of waiting for a core. The arithmetic was 4% of
the samples that held the GIL. The rest was two quorum reads, the reads of pages from other nodes, and hand-offs.

| one lookup at a time, at a load of 46 to 49: median / slowest 1%, ms | idle site | while jobs run |
| --- | --- | --- |
| no keys, so only the quorum reads | 3.0 / 5.9 | 6.4 / 34 |
| one key | 8.8 / 14 | 25 / 76 |
| one key and 10 picks | 9.4 / 15 | 24 / 81 |

So picks cost next to nothing, and reading and scoring the row is two thirds of the time. That still takes six turns of a thread. The next thing to try is
to fold, choose and unpack the records in one turn.

## Memory

| a node uses | for | does a job allow for it? |
| --- | --- | --- |
| 46 bytes for each item, and up to a quarter of `memory_bytes` for loadings | a version, until it has been idle for 15 minutes | yes |
| another quarter of `memory_bytes`, however many rows there are | the parts that are being scored | no |

Loadings that do not fit are read again for each part.

## The rules in full

[The manual](../docs/scores.md) has the common cases. These rules hold too.

Two runs into one folder never mix their parts, and a new folder keeps the old one's permissions.

With `version evaluate --current`, the site may no longer know which users were in the version, and
then states a range.
