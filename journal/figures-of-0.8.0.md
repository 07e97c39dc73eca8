# Figures of release 0.8.0

These runs are of commits shortly before release 0.8.0, mostly a8fa9ef and aad6fc7, whose private solver has been replaced. [The page on performance](../docs/performance.md) has the method, and the figures that have been measured again since.

## Fourteen nights

    python benchmarks/night.py --quick --fortnight --seed 4401
    python benchmarks/night.py --quick --fortnight --seed 4402 --policy open

These have 1.5e8 entries at two sites, with two trends, bots, their erasure and a killed leader.
Each ran once, on a busy machine with VNNI. All 30 answers passed, and the nights with a killed
leader had the usual bits. The goal for any night is at most twice the time of an ordinary one.

| | private | open |
| --- | --- | --- |
| cold job | 38.0 s | 12.3 s |
| ordinary nights: median and range | 10.3 s, 8.5 to 15.5 | 5.3 s, 4.9 to 6.2 |
| their bits per entry | 5.7 to 6.8 | 6.7 to 8.1 |
| worst night without a fault | 18.2 s, 1.8 times | 6.2 s, 1.2 times |
| night with a killed leader | **23.2 s, 2.3 times** | 8.9 s, 1.7 times |
| variance missed | 0.93% cold, 1.60% on night 14 | 0.013 to 0.042% |

**The private night with a killed leader misses the goal.** On so few rows, the private answers
also got worse over the nights. Their stated cost was 1.7% cold and up to 5.5% later. All are above
the default limit of 1%, which the benchmark lifts.

## Real TCP

`python benchmarks/real_tcp.py --threads 1 [--loss 0.001]` puts three sites into network namespaces
of one machine, here a busy one, with BBR and packets of 1,500 bytes. It runs three cold open jobs
on 300k x 200k with equal popularity at k = 200. All kept the contract. The busiest link's bytes
need 6.7 s. The first job, on new connections, misses the goal.

| connections | s; goal 18 | with 0.1% lost, s; goal 1.3 times |
| --- | --- | --- |
| new | **20.1** | 20.8 |
| used before | 18.0, 17.5 | 17.1, 16.5 |

## From disk

A node needs far less memory than its rows take. With a sixth as much, a night on 1e10 entries took
1.19 times its computing time on one thread a node. **On two threads it took 1.36 and 1.42 times,
which misses the goal of 1.25**, because the threads wait for the disk while the tiles are patched.

```sh
python benchmarks/from_disk.py --joined --ones --rows 2.54e5 --threads 1 --nights 1
python benchmarks/from_disk.py --joined --ones --rows 2.54e6 --threads 1 --nights 1
python benchmarks/from_disk.py --joined --ones --rows 2.54e6 --threads 2 --nights 2
```

These are private jobs with 400,000 columns at 1% fill. One of two sites has 97% of the rows. Its
three nodes have 1.4 GiB each, and share a disk that read 1.3 to 2.0 GB/s after the large jobs. The
benchmark keeps their files out of the page cache. The smallest run fits in memory.

To fit on 42 GB of disk, k is 32, all values are 1, and the days that no night drops are stored as
one day. Each night adds a day and drops the oldest.

| | 1.02e9, one thread | 1.03e10, one thread | 1.03e10, two threads | goal |
| --- | --- | --- | --- | --- |
| cold job, s | 69 | 429 | 364 | |
| night, s | 14.8 | 145 | 136, 120 | |
| its computing, s | 11.7 | 123 | 96, 89 | |
| its reading, s | 0.1 | 53 | 52, 49 | |
| its time over the larger of those | **1.27** | 1.19 | **1.42, 1.36** | 1.25 |
| GB that it read from the disk | 0.2 | 98 | 98, 97 | |
| bytes an entry that it wrote | 0.40 | 1.25 | 1.25, 1.24 | one copy |
| a node's most memory with its page cache, GB | 1.37 | 1.40 | 1.48 | |
| that over its stored rows | | 0.17 | 0.18 | 0.2 |
| most bytes an entry on the disk | **4.30** | 3.95 | **4.05** | 4 |

Ten times the rows took 9.8 times as long in a night, with the same memory. A pass reads the tiles
twice, and a whole night eight times. Counts that are stored day by day take more space: 7.1 bytes
an entry in an earlier run with 4.4e9 entries, for a goal of 8.

Computing is the time for which the average thread had a task. Reading is the bytes read, over the
disk's speed. Each command ran once, on 32 vCPUs that were busy with other work. The two runs with
one thread had a higher priority than that work.

Of each answer, 16 components were multiplied by all rows in float64. The reported variances were
right to 0.03%, or 0.3% in the smallest run, and no residual was over 0.06. This check does not
measure the share of the variance that a job missed.

[The journal](streaming.md#ten-billion-entries) says where the time goes.

## Failures and busy sites

These are single runs on a 32-core AMD EPYC machine, mostly at a load of 30 to 60. Every job had the
usual bits.

**A slow node.** One node of three is held to a fifth of its pace from round 1 on, steadily or by
stalling it for 2.4 s in every 3. Each cell has the usual time and the delay. All meet the goal of
at most 30% and 5 s more. The load rose during the open jobs, so their delays are rough.

    faults="slow slow-leader stutter stutter-leader"
    python benchmarks/stragglers.py --rows 900000 --columns 20000 --rounds 30 $faults
    python benchmarks/stragglers.py --rows 900000 --policy private $faults

| policy | steady worker | steady leader | stalling worker | stalling leader |
| --- | --- | --- | --- | --- |
| open | 60 + 10.5 s | 64 + 8.2 s | 72 + 6.3 s | 91 + 10.5 s |
| private | 38 + 8.9 s | 41 + 7.2 s | 42 + 12.3 s | 41 + 5.2 s |

**A lost zone.** `python benchmarks/zones.py --rows 1200000 --k 100 --rounds 30 --repeats 1` kills,
pauses, cuts off or wipes the leader's zone, one of three, near the end of a job of 66 s. The job
ended 3.3 to 5.5 s later, within the goal of a round and 15 s. The slowest receipt took 3.0 s. The
rest of a job runs on the cores that are left, so an earlier loss costs more. With only
`--copies 3 --repeats 1`, two of five nodes are lost in a job of 7 s. It ended 4.3 to 7.4 s later.

**A cut link.** Over 30 cuts, `python benchmarks/relay.py --rows 4000 --columns 5000 -k 16` took a
median of 1.15 times the median usual time. **The worst took 1.95 times, and the goal is 1.5.** The
load varied fivefold meanwhile, and no job took over 1.4 times as long as the usual one before it.
In two cuts, the job's meter showed up to 0.02% fewer bytes than the links carried, which fails the
benchmark's check. The count is fixed before a job's last control messages, and estimates those.

**Large sites.** `python benchmarks/large_site.py --seconds 30` runs 64 nodes. The leader idled at
8.1% of a core, within the goal of 10%. Scraping every node each 15 s raised that to 11.0%, and
caused no election. The slowest scrape took 0.8 s.

**Jobs at once.** With `python benchmarks/jobs_at_once.py --budget-mib 800 --columns 300000`, eight
jobs peaked at 717 MiB on a node. They took 56 s, and one alone 5 s. At the default size and budget
of 320 MiB, they peaked at 282 MiB and took 43 s, and one alone 2 s.

## Parts

Except for loading, these ran on a busy AMD EPYC machine with AVX-512 VNNI. Ranges are of three.

**Loading.** This loads binary rows of 80,000 entries, and stores 1.21 bytes an entry in each copy:

    python -m benchmarks.rows --entries 2.56e8 --nodes 2 --threads 2 --shards 4 --loaders 6

On 32 idle vCPUs, each node took 48, 49 and 57M entries a second, so **two runs of three miss the
goal of 50M. It is slower than 0.4.0,** which took 53, 60 and 66M in turns with it. Each load lasts
under 3 s. Building shards ran at 399 to 553M entries a core-second, against 202 to 375M.

**Reading rows.** `python -m benchmarks.folding` reads rows of 2,000 counts, each spread over 25 of
84 days. A whole shard took 11 to 17 ns of CPU an entry. A night's change took 1.7 to 2.2 ns for
each entry of the shard, and 0.4 to 0.7 with
`--rows 400 --columns 8000000 --row-entries 80000 --shards 1`.

**Backups.** `python -m benchmarks.backup` runs three nodes on one disk. A first backup of 711 MB
took 0.9 to 1.0 s, at 1.1 to 1.2 times the speed of `cp` and `sync`. A restore wrote two copies in
1.25 s, at 1.15 to 1.35 times their speed. After a batch of 11.9 MB, a backup uploaded 11.9 MB.

**Products.** `python benchmarks/kernel.py [--values VALUES] [--private] CASE` gives CPU nanoseconds
an entry on one core. The crowded case is `fill-1%-2400-zipf`, with 254 directions. Only loading
those from the L2 cache takes 1.7 to 2.1 ns, which is its roofline.

| case | layout | scores | loadings | bytes an entry |
| --- | --- | --- | --- | --- |
| crowded, ones | 2.2 to 2.3 | 4.0 to 5.2 | 6.5 to 7.6 | 1.21 |
| crowded, `log1p` counts | 3.2 to 3.4 | 5.3 to 7.0 | 7.8 to 10.0 | 1.54 |
| the same, private | 3.0 to 4.6 | 4.8 to 6.4 | 8.0 to 14.5 | 1.54 |
| crowded, real | 3.5 to 11.6 | 8.1 to 8.2 | 9.9 to 10.2 | 5.21 |
| thin, `zipf-100k-m84` | 6.0 to 7.3 | 5.0 to 6.5 | 7.1 to 8.2 | 8.08 |
| thin, `equal-8M` | 4.5 to 5.9 | 19 to 61 | 45 to 83 | 8.08 |

**The lossy codec.** In one run of `python benchmarks/codec.py`, a generated 8,192 x 254 strip took
2.0 ns a value to encode and 0.5 to decode with Zipf items, and 2.6 and 0.6 with equal ones.

## Reading

The figures of this section and the next are from a 32-core AMD EPYC machine. Except where noted,
other work kept it busy, at a load of 11 to 59. A timed site has three nodes of one thread. A range
covers at least three runs, and each run's answers were checked.

**Items.** `python benchmarks/readers.py --seconds 8 --threads 1 --processes 4 --fault FAULT` has
300 readers make 300 lookups a second in all, of 100 items each. The version is 200,000 x 200.
It ran three times with `kill` and three times with `pause`, and no lookup failed.

| meanwhile | median, ms | slowest 1%, ms |
| --- | --- | --- |
| nothing | 4.3 to 8.3 | 17 to 47 |
| jobs run and commit | 7.1 to 21 | 48 to 216 |
| jobs run, and the site's leader is killed | 7.0 to 13 | 51 to 139 |
| jobs run, and the leader freezes | 6.9 to 18 | 77 to 128 |

One node serves 950 to 1,860 such lookups a second.

**Whole versions.** `python benchmarks/whole_reads.py` has 300 readers in four processes fetch a
version of 80 MB while the leader is killed. The figures are CPU ms for each MB.

| code | at the nodes | at the readers |
| --- | --- | --- |
| 0.8.0 | 3.7 to 5.4 | 8.2 to 13.6 |
| 0.4.0, run in turns with it | 4.4 to 5.5 | 10.0 to 11.8 |
| TLS alone | 0.8 to 1.0 | 0.7 to 0.9 |

**The goal, a fifth of 0.4.0's time, is missed.** Together they took 0.75, 1.13 and 0.83 of it.
[The journal](whole-version-reads.md) shows where the time goes.

**Recommendations.** `python -m benchmarks.recommend --popularity P` asks for the top 20 of 1M items
at k = 200, on four threads.

| popularity | exact, users a second | index | share of the exact top 20 | building the index |
| --- | --- | --- | --- | --- |
| zipf | 372 to 436 | 8,500 to 10,100 | 100% | 4 s |
| equal | 239 to 260 | 3,300 to 3,800 | 96.7% | 40 s |

**Fraud.** `python benchmarks/fraud.py ROWS.npz` sets held-out users against random-item users of
the same lengths, at k = 64. The AUC of `fraud_score` is 0.95 on Gowalla and 1.00 on CiteULike-a.
That of `reconstruction_error` is 0.56 and 0.53.

## Scoring

**Vectors.** `python -m benchmarks.scores vectors` runs `farspan score` on 1e9 entries (500,000 x
200,000 at 1% fill) at k = 200. It then reads and multiplies such rows as a job does. The figures
are CPU seconds.

| nodes | client | a job's reading and laying out | its product in int8 | in float32 |
| --- | --- | --- | --- | --- |
| 90 to 93 | 3.0 to 3.2 | 6.4 to 11.2 | 4.6 to 6.8 | 10.5 to 14.8 |

**The goal, twice the time of a job's reading and int8 product, is missed.** Scoring takes 5.2 to
8.5 times that. With a budget of 2 GiB, a node's peak was 0.79 to 0.82 GB, and 0.70 GB for a quarter
of the entries.

**Picks.** `python -m benchmarks.scores picks --popularity P` asks for the top 10 of 95,000 users
and 50,000 items at k = 64. `recommend` has four threads. Both gave the same items.

| popularity | `recommend`, s | all of `score --top 10`, s | speed |
| --- | --- | --- | --- |
| zipf | 9.0 to 11.4 | 0.46 to 0.47 | 20 to 24 times |
| equal | 10.0 to 11.9 | 1.5 to 1.7 | 6.1 to 7.1 times |

**Lookups.** `python -m benchmarks.scores lookups` asks for one of those users' scores and top 10,
30 times a second. It times 1,000 lookups at an idle site, and then three sets of 1,000 while jobs
run. **The goal, a slowest 1% under 50 ms while jobs run, is missed,** on a quiet machine too.

| machine | site | median, ms | slowest 1%, ms |
| --- | --- | --- | --- |
| quiet | idle | 10 | 29 |
| quiet | jobs run | 19 to 21 | 59, 60 and 77 |
| at a load of about 20 | idle | 11 | 34 |
| at a load of about 20 | jobs run | 16 | 54, 60 and 68 |

**Anomalies.** `python -m benchmarks.anomaly ROWS --policy P` adds made-up bots to the rows, and
runs a job at k = 64. Each cell has one run's AUC under `open` / `private`. The last column has the
share of honest rows whose anomaly is 3 or more.

| rows | random bots | stream farms | crawlers | bots that draw by popularity | honest rows |
| --- | --- | --- | --- | --- | --- |
| `tastes` | 1.00 / 1.00 | 1.00 / 1.00 | 1.00 / 1.00 | 1.00 / 1.00 | 0.06% / 0.07% |
| `zipf` | 1.00 / 1.00 | 1.00 / 1.00 | 1.00 / 1.00 | 0.70 / 0.80 | 0.26% / 0.41% |
| `equal` | 0.99 / 0.99 | 1.00 / 1.00 | 1.00 / 1.00 | 0.99 / 0.99 | 0 / 0 |
| `faint` | 0.98 / 0.98 | 1.00 / 1.00 | 1.00 / 1.00 | 0.99 / 0.99 | 0 / 0 |
| Gowalla | 0.92 / 0.81 | 1.00 / 1.00 | 1.00 / 1.00 | 0.88 / 0.44 | 0.07% / 0.06% |
| CiteULike-a | 0.99 / 0.92 | 1.00 / 1.00 | 0.99 / 1.00 | 1.00 / 0.97 | 0.38% / 0.22% |

Gowalla is the test split by Wang, He, Wang, Feng and Chua (2019) of the check-ins of Cho, Myers and
Leskovec (2011). CiteULike-a is by Wang, Chen and Li (2013). An anomaly of 3 is reached by 16% / 1%
of the random bots on Gowalla, by 60% / 4% on CiteULike-a, and by none on `equal` and `faint`. On
CiteULike-a under `open`, no crawler reaches it. On Gowalla under
`private`, bots that draw by popularity look more usual than honest rows.

## A GPU

`python -m benchmarks.gpu` ran once on an H200 with release 0.7.0, whose GPU kernels are unchanged.
It used binary rows at 1% fill and 256 directions, and gave the same result as the CPU. The figures
are billions of entries a second. Loads from the card's L2 cache would allow 40.7.

| shards | scores | loadings | both, over cuSPARSE; goal 3 | both, host to host: tiles kept, streamed | eight CPU threads |
| --- | --- | --- | --- | --- | --- |
| 2,400 rows | 30 | 17 | 2.3 | 4.1, 0.9 | 0.6 |
| 1,300 rows | 30 | 14 | 1.9 | 3.7, 0.6 | 0.6 |
| 2,400 Zipf rows | 34 | 15 | 2.2 | 4.0, 0.9 | 0.7 |

Rows that do not fit on the card must be streamed to it, which is little faster than the CPU.
