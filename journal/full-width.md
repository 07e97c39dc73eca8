# What a job needs at 8M columns

**Problem.** For two sites of three nodes, with 8M columns, 80,000 entries a row and k = 200, `job plan` wanted 117 GB of disk.
A version and its parent, in two copies at both sites, were thought to take 51 GB of that. The goal was under 20 GB for the rest.

The figures come from `benchmarks/full_width.py` under `open`, on a 32-vCPU machine at a load of 35 to 130, mostly from one run each.
Bytes repeat from run to run, and times do not. Those in GB are **scaled** from 200,000 columns at the same fill, unless they say otherwise.

## What lay there

One site's cache at its peak, with 4,000 rows and ample memory. Both jobs took four rounds.

| kind | bytes a column: cold | night | it is |
| --- | --- | --- | --- |
| sums that an owner has heard | 1,736 | 1,174 | messages of 1 to 2 bits a value, decoded to float32 |
| the start and the steps | 1,240 | 619 | messages again, decoded to int8 |
| the parent, packed | | 924 | a copy of blocks that are on the site's disks |
| the parent, as int8 | | 252 | |
| the components | 800 | 800 | |
| holders' copies of messages | 830 | 500 | |
| thin tiles, in two copies | 322 | 322 | |
| all, with scores and small matrices | 5,054 | 4,652 | 40 and 37 GB a site |

Three nodes of 8 GiB keep about 16 GB, so the two sites would have spilled 48 and 42 GB. Stored messages took 29 and 17 GB more.
We had suspected checkpoints. There are none before the basis restarts, which takes eight full rounds. The versions take 58 GB and not 51, as each has 48 spares in float16.

## Changes

None changes a bit of any result.

| change | gain by itself, both sites: cold | night |
| --- | --- | --- |
| Decoded messages and the packed parent stay only while memory has room, and are made again and never spilled. | 48 GB less that must be kept | 43 GB |
| The residuals' copies leave the cache before the components are formed. | 7 GB of memory | 5 GB |
| The terms of the sums are deleted before the version is staged. | 16 GB off the disks' peak | 11 GB |

A value now takes the memory of those that are worth less. The order is: sums and the parent, then entries, then decoded directions, then all else.
Directions come before entries because a round expands each three times, and decoding a byte costs several times as much as reading one.
A part that has gone is not cached again. With cyclic use, that beats any policy that evicts by age.

With a budget that keeps 1,100 bytes a column, like nodes of about 5.5 GiB, the cold job took 134 and 136 CPU seconds and the night 92 and 109. With ample memory they took 65 to 100 and 50 to 71.
That includes narrower ranges and spilled tiles, so remaking costs less than the difference.

**A mistake.** The first version also dropped the forecasts of a restart's checkpoint after the last round. Those share their parts with the basis, so the whole checkpoint was made again.
The bits were right, and no test saw it. One now counts how often each part is made.

### Deleting messages

A site's terms of the sums are 55 to 65% of its stored messages. They are its checkpoints, since forecasts need them all until the last round. After that, only an owner that has lost
both copies of an answer could want one.

| option | why not |
| --- | --- |
| One copy of each message | Losing the gateway would replay the whole job, and pull its messages again. |
| Count the holder's cached copy as the second | It is gone after a restart, and the job drops it when it likes. |
| Parity over three nodes | 1.5 copies for 2, which leaves 21 GB, and needs first copies to be spread. |
| Delete them only if the disk is short | Nodes that share a disk each see all of its free space. |
| Delete them, and let a new attempt skip them | Every sender would need to know which rounds are over. |
| **Delete them, and have the index go on saying that it holds them** | Chosen. |

A note on every node tells a later gateway. The first read of a deleted term ends the pretence, and then takes the path of any lost message: the job starts a new attempt, which makes the terms again.
That costs about one more job, and takes the loss of two nodes of one site, or a power cut, while the version is being staged. A small job deletes nothing, since its last answers may have only one copy by then.
The loop that makes second copies must not count as a reader, or a node's death in the last round would start that replay.

## Result

| | before: cold | night | now: cold | night |
| --- | --- | --- | --- | --- |
| scratch files, on nodes of 8 GiB (modelled) | 48 | 42 | tiles only, 2 to 5 | the same |
| messages at their own peak | 29 | 17 | 29 | 17 |
| messages beside the staged version | 29 | 17 | 13 | 6 |
| **the disks' peak, beyond rows and stored versions** | 77 | 59 | **15 to 18** | **8 to 11** |

A cold job's messages alone still reach 29 GB, in room that its version takes later. They take 1 GB for each bit per entry, and so few rows have a flat spectrum, which takes 28 bits.

It is linear in the width. At 200,000 and 300,000 columns, a cold job added 5,225 and 5,123 bytes a column, and a night 4,340 and 4,280.
At the full 8M columns and k = 6, with 1,000 rows, they added 2.6 and 2.5 GB, and missed 0.019% and 0.014% of the variance. No node passed 1.73 GB of its 2.15. The two together, 8M and k = 200, have not been run.

## The plan

It counted decoded blocks as scratch, and lacked the spares and a site's messages to itself. Those errors had cancelled with a fourth: it sized the messages of every job as if all items were equally popular.
The estimate from the rows was 17 bits for the true 28, and nothing foretells a flat spectrum. So the plan leaves room for twice the estimate, or for 1.2 times the bytes of a job like it.

| | added to the disks, GB at that width | the plan |
| --- | --- | --- |
| 200,000 columns, ample memory: cold; night | 1.05; 0.87 | +9%; +10% |
| 300,000 columns | 1.54; 1.28 | +10%; +11% |
| 8M columns and k = 6 | 2.63; 2.51 | +4%; 0% |
| 200,000 columns and 0.8 GiB a node, before terms were deleted | 1.65; 1.39 | +4%; -2% |

Given the true traffic, its scratch is 0.82 to 1.08 times what six small jobs had to keep. A cold job with the usual spectrum takes half of the planned messages, and is then planned about 30% too high.

## Private jobs

The private loop keeps its basis in float32. At 100,000 columns and k = 200, scaled to 8M items that all cross, a site's cache peaked at 37 GB in a cold job, plus 1.4 GB for each round's messages, and at 24 GB in a night.
A pass's messages are now dropped once its directions are rounded, its residuals and new directions are never spilled, and each strip of a new basis takes the place of the old one's.
These were measured only together, at 140,000 columns and k = 64, in one process. The bits were the same, and so were the CPU seconds.

| bytes a column that a site must keep, without tiles | before | after |
| --- | --- | --- |
| a cold job of three rounds | 2,257 | 1,202 |
| a night | 1,229 | 739 |

The old basis is dropped strip by strip only when the new one is first made. A replay would otherwise make each earlier basis again for every later round.

## Readers

All 3,027 lookups of 300 readers were right at 8M columns, but took 3 s at the median, on a machine with two to four times as many busy threads as cores. At that width, 100 items lie in up to 100 blocks, a third of them on other nodes.
One reader alone took 11 ms there. Once lookups are late, clients hedge them: the nodes got 3,111 requests for 1,497 lookups, and in another run spent a quarter of their CPU on new TLS connections.
So hedging doubles an overload, although it is meant not to. [That has been changed since](serving-versions.md).

## Runs at 8M columns

These are single runs of the command, with checked answers. The first two have `--memory-gib 2` and `3`, `--threads 1` and `--uncapped`.

| k, rows | job | rounds | missed | CPU s | versions, GB | other disk, GB | a node's memory, GB |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 6, 1,000 | cold | | 0.019% | 322 | 1.53 | 1.51 | 1.54 |
| | night | | 0.014% | 399 | 3.06 | 1.40 | 1.73 |
| 48, 4,000 | cold | 5 | 0.015% | 526 | 7.2 | 10.5 | 2.87 |
| | night | 6 | 0.013% | 576 | 14.3 | 6.6 | 2.88 |
| 144, 8,000 | cold | 3 | 0.020% | 1,161 | 21.0 | 11.9 | 7.31 |
| | night | 3 | 0.021% | 849 | 42.0 | 7.5 | 7.28 |

We scaled from the run at k = 48, and so chose 144 for a disk with 71 GB free, which other work shared. That was too cautious: with more rows and memory, the jobs took fewer rounds and spilled nothing.
The peak was 50 GB, so k = 200 would have needed about 68.

## What remains

- **A restart's checkpoint** has 3.5 blocks of float32 at two sites, and a copy of them: 56 GB a site by arithmetic. The plan leaves it out. In int16 it would be half, and change the bits.
- **The plan of a private job** is only roughly refitted. Its scratch is about 0.6 to 2.9 times what six small jobs had to keep.
- **Messages go to the gateway's disk first,** so that one node has half of them, until it has under 4 GiB free.
- **Lookups add a third copy** of popular blocks, while a fifth of the disk is free.
