# One memory budget for jobs that run together

## The problem

Each job divided the node's whole `memory_bytes` for itself, and each home runs four jobs. Their kept state already shared one limit, but each had its own
room for work in progress. Eight jobs took 1,128 MiB of a budget of 800, and 459 MiB of one of 320.

## Options

| option | result |
| --- | --- |
| Run only so many jobs at a site. | Rejected on paper. Every job needs every site, so two sites that admit different jobs wait for each other for ever. |
| One pool of task slots for all jobs. | Rejected on paper. A task waits for other nodes and sites while it holds its slot, so the same cycle can form. |
| **Divide one job's room for work among the running jobs, and leave each one task.** | Chosen. No job waits for another, and a job alone has what it had. |
| Also charge a small budget for the whole 200 MB of libraries, when several jobs run. | 344 and 395 MiB of 320, against 357 and 370 without it. Dropped. |

## Results

These are single runs of `benchmarks/jobs_at_once.py` on four cores of a busy machine. All eight jobs had the same bits.

| budget and columns | code | peak at a leader | peak elsewhere | time |
| --- | --- | --- | --- | --- |
| 800 MiB, 300,000 | before | 1,128 MiB | 1,020 MiB | 67 s |
| | after | 763 MiB | 709 MiB | 93 s |
| 320 MiB, 100,000 | after | 416 MiB | 327 MiB | 45 s |

Staying within the budget cost 39% more time in that run, as the jobs have fewer tasks and less state in memory.

## What is left

At 320 MiB, the leader is still 30% over. The wrong guess was that kept state caused this, and the last option above shows that it does not.
The leader's buffers for messages are the likelier cause: each job may have 32 MiB that waits for the disk, and those are not shared.
Work that has begun also keeps its size until its phase ends.
