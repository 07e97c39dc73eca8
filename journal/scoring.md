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

Scores must equal `transform` to 1e-4 of a deviation. The jobs' int8 and int16 loadings are too coarse for that, so the product is in float32, and in float64
if a row's length is over 64 times the least deviation. On rows at 1% fill and k = 200, one core took 3.4 to 4.3 s for 1e9 entries in int8, 8.7 to 11.4 in
int16, and 12.9 to 16.4 in float32. Three int8 digits would so cost about as much as float32, and were not built.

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
