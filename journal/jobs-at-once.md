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

## Taking turns

At 320 MiB, the leader was still 30% over. The first wrong guess was kept state, and the second was the buffers for messages. A trace of allocations showed
56 to 142 MiB in the results of kernels: each job's one task of each kind held its arrays while it queued behind the other jobs'.

| change, at 320 MiB | peak at a leader | time |
| --- | --- | --- |
| none | 446 MiB | 34 s |
| **All jobs share one buffer for unwritten messages.** Each waits only for its own writes, so none blocks another. | 395 MiB | 42 s |
| **Also take turns, here three jobs at a time, and trim the heap five times as often.** These two were not measured apart. | 298, 323 and 335 MiB | 26 to 29 s |
| Count the libraries in full, so that one job runs at a time. Dropped. | 308 MiB | 50 s; two more runs were stopped after about 60 s |

At 800 MiB, the peak is now 726 MiB, in 51 s. Turns avoid the deadlock of the first option above in two ways. All sites prefer the oldest jobs,
and a job that computes nothing for 5 s gives up its place.

## What is left

A budget of 320 MiB may still be passed by 5%. With room for only one job, many jobs together are slow. The likely cause is that two sites begin with different jobs,
and each such mismatch costs the 5 s.
