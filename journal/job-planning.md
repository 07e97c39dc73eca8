# Planning a job without delaying it

All figures are from `benchmarks/jobs.py`: six sites of three nodes, 80 to 250 ms, 50 Mbit/s, on a
32-core AMD EPYC that other work kept at a load of 35 to 80. So only the small jobs, which wait on
latency, are timed reliably.

## When to plan

The plan needs every site's link measurements, and the job's width. Asking for them puts a round trip
before the first byte of work. With `--rows 3000 --columns 1000 --k 8`, three jobs each:

| plan from | whole job | outside the engine |
| --- | --- | --- |
| fresh reports (`--late-plan`) | 5.28 to 5.34 s | 0.71 to 0.73 s |
| remembered reports, sent with the first directive | 4.94 to 5.11 s | 0.44 to 0.47 s |

Both are kept. Large jobs ask afresh, since a round trip is under 1% of their time and stale shares
could cost far more. The early plan fixes the width before the sites have cut. That is safe because
the home owns the dataset, and holds back new columns from a site until it has joined.

Probing every link costs 512 KB x 30 links = 15 MB, over a third of what Gowalla at k = 64 may send
in all. So only large jobs and dry runs probe, and other jobs measure speeds from their own traffic.

## The coordinator

It minimises the slowest trip in, the small solve, and the slowest trip out. With `--coordinators`
on the same small job, two runs each, the chosen site took 4.96 to 5.38 s and the other five 5.54 to
6.04 s.

At first, with one site's links at a fifth of the speed, every candidate tied, since each has one link
to the slow site. The slow site itself won on its name. The mean trip now breaks ties.

## Shares

A link carries residuals to one end's strips and sums from the other's, so its load is the sum of two
shares. That is a small linear programme, but nodes do not load scipy. Dealing out 8 units a site,
each where it adds least to the eighth-power norm of all loads, is within 10% of a grid search in
`tests/jobs/test_planning.py`. A site at 10 Mbit/s gets a share of zero, which by the model cuts the
busiest link's time to 0.6 of that with equal shares. That gain has not been timed on a quiet machine.

One early plan gave shares of 2, 11, 2, 11, 11, 11 for one slow site. The home had a fresh measurement
of its own links and stale ones of the rest. A dry run now stores what it learns.

In the model an owner's work is only about 6% of a site's compute at k = 200, so shares can do little
for a site with slow CPUs. We did not build a live probe of CPU speed.

## The dry run

| job | real | typical constants | based on the last job |
| --- | --- | --- | --- |
| 1,000 columns, k = 8 | 5.0 s | 3.9 s | 4.9 s |
| 40,000 columns, k = 64 | 10.7 s | 5.0 s | 7.7 s |
| the same, one site at 10 Mbit/s | 10.6 s | 7.0 s | 10.0 s |
| 100,000 columns, k = 100 | 13.8 s | 7.7 s | 10.7 s |

Flop counts put compute 5 to 15 times too low on this crowded machine. A nightly job has a better
source, which is last night's timeline. The first model also counted two trips to the coordinator in
a round, and gave 2.4 s for the first row. A round also goes to the owners and back, over the longest
link.
