# A site's whole share, third try

## The question

Do a cold job and three nights at k = 200 end with right answers on one site's whole share (6.75M x 8M at 1% fill) beside five small sites, and what do they and the loss of a machine cost?

[The second try](real-share.md) loaded these rows but finished no such job. [The rehearsal](rehearsing-a-share.md) finished them on a sixteenth of the rows.
Three things were still unknown: the rounds that nights need at this many rows, a round of six sites at 8M columns, and what waiting for the slowest of 129 machines costs at k = 200.

No smaller cluster answers it. The rows and their tiles take over 2 TB, and each machine has 32 GB of disk whatever its cores, so the share needs 129 of them.

## The answer

**All four jobs finished. The cold job took 705 s, and the worst night 446 s.** By the corrected check they missed 0.067 to 0.073% of the variance, where the contract allows 0.1%.
The check as it ran had a known fault, and [failed all four](#the-check).

| job | s | rounds | reads | bits per entry | CPU s for 1e9 entries | read from disks | sent within the site | a node's most memory | least free disk, GB |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| cold | 705 | 3 | 9.4 | 12.1 | 117, and 23 in tunnels | 6.2 TB | 3.5 TB | 5.4 GB | 6.1 and 3.1 |
| night | 413 | 1 | 8.5 | 2.3 | 61, and 8 | 5.9 TB | 0.72 TB | 5.3 GB | 9.0 and 1.4 |
| night with a killed node | 371 | 1 | 8.6 | 1.7 | 59, and 8 | 6.1 TB | 0.69 TB | 5.3 GB | 8.8 and 1.4 |
| night with a destroyed machine | 446 | 1 | 8.9 | 1.7 | 64, and 9 | 6.1 TB | 0.88 TB | 5.5 GB | 8.5 and 1.0 |

All but the time, the rounds and the bits are the large site's. The destroyed machine's last minute is missing from them.

## Method

The product was that of commit c0a12c65, so it lacked the change to the open stop rule in 65175a0f. The jobs were `open`, on 5.47e11 `log1p` counts, of which the large site had 5.43e11 in 6.7M rows.
It had 129 virtual machines, and each of five sites of 10,000 rows had four. Each had two vCPUs of an AMD EPYC (Zen 5), 8 GiB of memory, a budget of 5.8 GB, and disks of 25 and 8 GB.
The sites were 80 to 250 ms apart, at 50 Mbit/s for each directed pair. Every figure is from one run, with [the rehearsal's commands](rehearsing-a-share.md#the-next-run).

The hosts took 5 to 8% of the median machine's time, and 32 to 42% of the worst one's. Traffic went through tunnels on the same cores. The kernels were compiled beforehand, for Zen 4.
The earlier tries had Zen 4 machines, whose speed was 1.07 where one of these had 1.6. So **the gain over them is not that of the code alone.** We had modelled 87 minutes for the run from their times, and the jobs had ended after 48.

Staging 143,397 batches took 587 s, and committing 137,253 of them 12 s. All but 2% had been staged after 410 s, and the rest waited for a few slow machines. The nodes used 35 CPU s for 1e9 entries.
Both stored copies took 1.9 TB, with 80 of the days stored as one. Each night's day of 6.5e9 entries had been staged with them, and took 7 to 9 s to commit. That is not in the nights' times.

## The check

The check made all rows again on 128 machines, and scored them in float64. It took 408 s and 6.0 GB for all four versions.
It measures what 16 evenly spaced components can still gain in one Krylov step, and interpolates the other 184.

**As it ran, it failed all four answers, with misses of 0.19 to 0.21% where the contract allows 0.1%.** It interpolated the gains as amounts. The first component has 20% of the variance and the next sampled one 1%, so the first one's gain was counted about seven times.
That fault had been found on small rows just before the run, and 550e6162 mends it by interpolating shares. The machines had the old code, so we had it save its Ritz matrices, and applied the new rule to those: 0.067 to 0.073%.

A rule that turns a failure into a pass needs a test of its own. The two rules differ mostly on components 2 to 13, which hold 23% of the variance and were not sampled.
So we ran the check once more, without its search, on the 16 strongest components. They hold 46%. That took 365 s and 26 core-hours.

| variance missed, % | cold | night | killed | destroyed |
| --- | --- | --- | --- | --- |
| the job's own estimate | 0.094 | 0.072 | 0.064 | 0.074 |
| the old rule, as it ran | 0.188 | 0.199 | 0.206 | 0.207 |
| **the new rule** | **0.070** | **0.067** | **0.073** | **0.073** |
| of that, what it supposes of the strongest 16 | 0.041 | 0.048 | 0.048 | 0.049 |
| those 16, measured | 0.038 | 0.039 | 0.037 | 0.034 |
| those, with the new rule for the other 184 | 0.066 | 0.059 | 0.062 | 0.059 |
| those, if all others are as bad as the worst of their 15 samples | 0.097 | 0.083 | 0.081 | 0.080 |

**The measurement bears the new rule out.** The second run printed misses of 0.05 to 0.17%, which mean nothing: the old rule gave the 16th component's gain to each of the 184 weaker ones.
All these figures are estimates from one Krylov step, which can only understate a component's gain. We measured 30 of the 200 components.

Every other figure passed in both runs. The stated variances were right to 4e-7, the sampled ones within 0.13% of the improved ones, and their angles at most 2.1 degrees.
The components were orthogonal to 1e-5, the counts of rows and entries were exact, and no mean was off. The strongest direction that the search found outside had at most 0.83 of the last component's variance.

The nights did not creep towards the limit. But the first component's error was never stepped away: it stayed at 0.12 to 0.13% of its variance, which is over a third of each night's miss.

## Where the time goes

These are the large site's seconds. The last row is the submission, and the wait until the small sites' four machines have stored the version.

| phase | cold | night | with a killed node | with a destroyed machine |
| --- | --- | --- | --- | --- |
| snapshot | 127 | 72 | 32 | 44 |
| moments | 37 | 34 | 38 | 41 |
| local SVD | 109 | 146 | 126 | 133 |
| merge | 85 | 39 | 45 | 37 |
| rounds | 104, 111, 87 | 68 | 89 | 152 |
| publish | 12 | 11 | 9 | 8 |
| the rest | 32 | 43 | 33 | 31 |

**The bottleneck is the slowest machine's products.** The critical path computed for 80% of the cold job's phases and 83% of the first night's. It waited 12 and 3 s for the links, and 20 and 16 s for disks.
Yet all cores together idled for 38% of the cold job and 51% of that night, and spent 35 and 31% in the nodes. The rest went to tunnels, other programs and the hosts.

| what each would need alone (modelled), s | cold | night |
| --- | --- | --- |
| the kernels on quiet cores: 5.3 ns an entry and read, and 10 or 1 ns to lay it out | 126 | 97 |
| the nodes' measured CPU time, spread evenly | 247 | 129 |
| the disks, at the 1 GB/s that `job plan` measured | 48 | 46 |
| the links, if all 30 carried alike | 65 | 12 |
| the site's network, at the second try's 100 MB/s a machine | 270 | 56 |

**So the cold job took 5.6 times what its kernels need, and the night 4.3 times.** The first row counts every read as 254 directions wide, so the true limit is lower.
The network's row is an upper bound, since these tunnels took half the CPU time of the earlier ones, and we did not measure their speed. It is high in a cold job because each node sends sums for all 8M items in every pass.

A night makes 8.5 reads, and 3.8 of them are in its local SVD. That phase is now twice as long as its round, and is the place to look next.
The leader made next to no products, and its loop was still 62 to 69% busy. The lead moved once, during the load, when that machine had slowed to 36%.

## The faults

| fault | when | noticed after | the round took | delay |
| --- | --- | --- | --- | --- |
| A node's process was killed, and served again 24 s later. | 30 s into the round | under 1 s | 89 s | about 20 s |
| A machine was destroyed with its disks, and sent no reset. | 25 s into the round | 4 s | 152 s | about 85 s |

The delays are against the 68 s of the first night's round. That round sent more bits, so they may be a little too low. Even all the time from each fault to the round's end, 62 and 130 s, is **far below one more night.**
Other differences between the nights are as large: the first one's snapshot took 40 s longer than the second's. We stopped the nodes 3 minutes after the second fault, and did not see whether the lost copies had all been made again.

## What broke

- **The check stalled in its second exchange,** which cost 5 minutes and 20 core-hours. Two of its 8,128 connections lost every retransmission in both directions, while new ones between the same machines worked.
  The machines had passed TCP's memory limit and dropped packets, as each sends 4 MB to all others at once. We had also just removed the small sites' machines, so the cause is not certain.
  We started the check again with the settings below, and the machine that we watched dropped nothing more. We saw no such stall among the nodes.

      sysctl net.ipv4.tcp_mem="500000 600000 700000" net.ipv4.tcp_wmem="4096 262144 1048576" net.ipv4.tcp_rmem="4096 2097152 33554432"

- **A rehearsal as processes repeated a night's commit for ever.** A commit sends back the staged batches that have a copy on a node which is down, and the killed node had not yet returned. The driver now stages them again.
  We did that by hand in the rehearsal, and the large run did not need it, so that branch of the script has not run.

## The plan

`job plan` had guessed three rounds for every open cold job on Zipf rows. A large job rounds its steps more coarsely, and all of those on record had taken four or five. So a large one is now given 4.4, or 7 with a flat spectrum.
We made that change, and committed its predictions, before this run's first job began. **The cold job then took three rounds.**

| machines | job | rounds, taken and planned | s | old plan | new plan | given its rounds and bytes | what it helped to fit |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 9 | cold | 4, 4 | 993 | -19% | -3% | -4% | the machines' weight, and the rounds |
| 9 | night | 1, 2 | 354 | +29% | +29% | -1% | the machines' weight |
| 65 | cold | 5, 4 | 540 | -28% | -11% | -1% | the rounds |
| 129 | cold, k = 32 | 5, 4 | 883 | -47% | -38% | -30% | the rounds |
| 129 | cold | 3, 4 | 705 | -12% | +7% | -13% | nothing |
| 129 | night | 1, 2 | 413 | -11% | -11% | -32% | nothing |

**Both new jobs are within 25%, but partly because two errors cancel.** The plan has a round too many, and too little time for the rest: it counts 6.5 reads for a night that makes 8.5.
Its bytes are far too high: 20 and 8.7 bits per entry, for 12.1 and 2.3. The speed of 1.6 that it was given is that of one idle machine.

After the last night, `job plan` itself answered on all these nodes for the first time, in 18 and 12 s. From the earlier jobs it predicted 410 s for a night and 671 s for a cold job. Those repeat what it had seen, and test nothing.

**We kept the weights.** We measured 25 new small runs with the present solvers, on four cores of a very busy machine, and `job plan` had 30 of their 49 times within 25%, from -49 to +95%.
A fit to those, the earlier open runs and this one put 35 within 25%, where the present weights have 33 by the same count. It moved the table's plans to +8, +38, -5, -28, +23 and -1%, which is no better.
The new runs are recorded without their wall times. The earlier private ones are of an older solver, and should be dropped before the next fit.

## The whole matrix

We did not run it. Six such sites have 1,548 cores. With this run's times, starting them, the load, a cold job, one night and the check would take about 1,050 core-hours (modelled), where 750 was the limit.
Each site would do what this one did, so the times should be similar if the rounds are. Still unknown are the rounds and bits of 40M rows, the wait for the slowest of 774 machines, and `private` at this size.

This try took 324 core-hours, and held its machines for 67 minutes.
