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

At 800 MiB, the peak was then 726 MiB, in 51 s.

## Sites that swapped their turns

With room for one job (`--budget-mib 100`), eight jobs of 5 s took 82 s, and another run had not ended after 85 s. The rules had two flaws, which were mended together.

- Each site ranked the jobs by its own cutoffs, so two sites could rank them differently for good.
- An older job waited until a newer one reached its next step or had idled for 5 s. If two sites began with different jobs, each job waited for the other site.
  After 5 s **both** sites swapped, and stood as before, one step later.

| option | result |
| --- | --- |
| Always admit three jobs. | Rejected on paper. It passes the budget, and four jobs could still swap. |
| The sites agree on each turn. | Rejected on paper. It costs a crossing, and a cut-off site would hold the turn. |
| **Rank by the home's time of submission. An older job waits for a newer one only while that computes.** | 33 s, where one job alone took 4 s. |

No wait can last for ever. The oldest job waits only for arithmetic that has begun at its own site, and newer jobs begin no more meanwhile.
A job that waits for its seal has not asked for a turn yet, and one that waits for a cut-off site loses its turn after 5 s.
A job whose attempts kept failing would have renewed its turn every 2 s, so each failure now gives the turn up.

## The last 5%

A node takes 102 to 127 MiB before its first job, but a small budget was charged only a quarter of itself for that: 75 MiB at the leader here. So three jobs seemed to fit.

| change, at 320 MiB | peak at a leader |
| --- | --- |
| the new turns | 314, 316 and 323 MiB |
| Trim the heap from 220 MiB on, not 288. Dropped: the leader still held 300 MiB just after a trim. | 310 MiB |
| **Charge the libraries in full when admitting a second job, and for the state of several.** | 295, 296, 298, 300 and 303 MiB |

The jobs then run one at a time, in 33 to 67 s on an overloaded machine, where one alone took 3 to 7 s. Three at a time took 21 and 24 s, where one took 2 s.

## What is left

A job that lost its turn while it waited for a site [asks for it again](bug-all-jobs-ran-after-a-cut.md). A budget under the 200 MB that a node needs cannot be kept at all.
