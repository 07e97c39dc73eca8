# Judging the private loop from outside

## The problem

The old private solver passed hundreds of tests of its own parts, and could still miss 56% of the variance and state 0.5%. Its replacement is tuned on a catalogue of hard cases, so that catalogue cannot judge it.

## Decision

`benchmarks/sweep.py` was written from the manual's promises and the known faults' inputs, without reading either solver. It sees only what a version states, and exact PCA of the clipped rows.
A seed gives a cold job and four nights from one of 25 families, with its own size, k, sites, window and turnover. Seeds under 1000 were used to find faults while the loop was written. Seeds 5000 to 5099 were kept back, and the loop ran on them once. [A later verdict](ruling-out-rivals.md#the-verdict) used 6000 to 6099, and [the last](#the-verdict-on-release-0110) 8000 to 8099, so the next needs others again.

A refused job runs again with its cost accepted, since only that shows whether the refusal was needless. The chain then goes on from the accepted version. A real model would keep its older parent.

## The verdict

All 500 jobs, on commit fd18c9e8. Later commits change the bits, and were not judged on these seeds.

    python benchmarks/sweep.py --first 5000

| Jobs, or median / 90% / most of those that committed | Cold | Warm |
| --- | --- | --- |
| Ended in an error | 0 of 100 | 0 of 400 |
| Variance outside its bound | 0 of 100 | 0 of 400 |
| Total outside its bound | 0 of 100 | 0 of 400 |
| Mean outside its bound | 0 of 100 | 0 of 400 |
| Committed, and missed over 2% | 0 of 93 | 1 of 349 |
| Committed outside the cost's bound | 0 of 93 | 4 of 349 |
| Needlessly refused, from 100,000 rows | 1 of 67 | 1 of 246 |
| Refused | 7 of 100 | 51 of 400 |
| Refused, from 100,000 rows | 3 of 69 | 23 of 278 |
| Outside the cost's bound, once accepted | 0 of 7 | 0 of 51 |
| Committed with a variance twice off | 0 of 93 | 1 of 349 |
| Committed with overrated items | 2 of 93 | 12 of 349 |
| Committed with unused items | 0 of 93 | 0 of 349 |
| Committed without a bound on variances | 4 of 93 | 59 of 349 |
| Variance missed | 0.02% / 0.14% / 0.59% | 0.07% / 0.41% / 2.28% |
| Stated cost | 0.04% / 0.40% / 0.67% | 0.15% / 0.58% / 0.97% |
| Worst variance's error | 0.16% / 1.16% / 9.21% | 0.66% / 2.66% / 163.79% |
| Its bound | 3.0% / 14.5% / 83.8% | 12.6% / 54.1% / 93.8% |
| Total's error | 0.00% / 0.02% / 0.24% | 0.02% / 0.32% / 8.85% |
| The total's bound | 0.0% / 0.2% / 0.7% | 0.2% / 2.5% / 44.7% |
| Worst mean's error, in `mean_noise` | 0.8 / 1.6 / 2.3 | 0.5 / 1.1 / 2.5 |
| Rounds | 11 / 11 / 12 | 1 / 2 / 6 |
| Reads | 27.0 / 27.0 / 31.0 | 7.0 / 12.0 / 20.0 |
| Bits per loading | 758 / 3136 / 11185 | 152 / 728 / 7258 |
| Exposure | 2.787 / 2.955 / 3.946 | 0.171 / 0.362 / 0.835 |
| CPU seconds | 8.3 / 15.4 / 33.3 | 2.4 / 4.9 / 24.6 |

**One target is missed: a committed night lacks 2.28% of the variance, and states 0.58%.** No variance, mean or total left its stated bound. Of the committed jobs, 0.9% are outside the cost's bound, where 1% may be. Of the large, cheap jobs, 0.6% were refused, where 5% may be.

| Seed, night | Rows | Missed | Stated | Input |
| --- | --- | --- | --- | --- |
| 5010, 4 | 147,000 | 2.28% | 0.58% | The leading clubs fade below 50 tied ones that never changed. |
| 5060, 4 | 147,000 | 1.35% | 0.52% | The same |
| 5085, 4 | 250,000 | 0.95% | 0.52% | The same |
| 5082, 4 | 60,000 | 0.89% | 0.54% | 112 fans of 50 items creep in, and no count changes. |

So three of the four chains of fading leaders break the bound, and the rate of 0.9% says more about the mix of families than about the solver. Among the open seeds, 257 has a creeping trend on 20,000 items, which 8ba254be committed at 1.62% for a stated 0.28%.
Seed 5024 commits a night with a variance that is 2.6 times off, and states no bound.

The aim of 10 reads for a large cold job is missed too. The usual one takes 11 rounds and 27 reads, and one of four rounds takes 13. Each round after the first adds two reads.

## Realistic nights and fresh jobs

Both ran on fd18c9e8, on new seeds. On real nodes, all 45 jobs of the three sequences committed inside their bounds. The worst night missed 0.11% of `thin`, 0.14% of `counts` and 0.26% of `crowded`. In 28 of those jobs the items' ratings were over 0.2 too low.

    python benchmarks/realistic_nights.py --seed 7301 --threads 1
    python benchmarks/fresh_jobs.py --first 30000 --jobs 100

Of 100 fresh jobs, 75 committed, and one of those was outside the bound. Seed 30077 missed 0.582% and stated 0.191%. One of the 64 cheap jobs was refused.
The old solver had none outside among 605, and the documented rate is under 0.4%. So that rate is in doubt until 1,000 jobs have run.

## Beside release 0.10.0

The old solver ran on 71 of the 100 chains, with only the counting of reads added. Both columns have those 355 jobs. CPU seconds are of one run each on a full machine.

| Jobs, or median / 90% / most of those that committed | 0.10.0, cold | fd18c9e8, cold | 0.10.0, warm | fd18c9e8, warm |
| --- | --- | --- | --- | --- |
| Ended in an error | 0 of 71 | 0 of 71 | 0 of 284 | 0 of 284 |
| Variance outside its bound | 0 of 71 | 0 of 71 | 0 of 284 | 0 of 284 |
| Total outside its bound | 0 of 71 | 0 of 71 | 0 of 284 | 0 of 284 |
| Mean outside its bound | 0 of 71 | 0 of 71 | 0 of 284 | 0 of 284 |
| Committed, and missed over 2% | 0 of 64 | 0 of 67 | 0 of 210 | 1 of 251 |
| Committed outside the cost's bound | 0 of 64 | 0 of 67 | 0 of 210 | 2 of 251 |
| Needlessly refused, from 100,000 rows | 1 of 45 | 1 of 48 | 10 of 156 | 0 of 176 |
| Refused | 7 of 71 | 4 of 71 | 74 of 284 | 33 of 284 |
| Refused, from 100,000 rows | 5 of 50 | 3 of 50 | 46 of 202 | 18 of 202 |
| Outside the cost's bound, once accepted | 0 of 7 | 0 of 4 | 1 of 74 | 0 of 33 |
| Committed with a variance twice off | 0 of 64 | 0 of 67 | 0 of 210 | 1 of 251 |
| Committed with overrated items | 0 of 64 | 2 of 67 | 0 of 210 | 11 of 251 |
| Committed with unused items | 1 of 64 | 0 of 67 | 2 of 210 | 0 of 251 |
| Committed without a bound on variances | 1 of 64 | 2 of 67 | 13 of 210 | 35 of 251 |
| Variance missed | 0.05% / 0.19% / 0.58% | 0.02% / 0.27% / 0.59% | 0.08% / 0.30% / 0.73% | 0.09% / 0.42% / 2.28% |
| Stated cost | 0.07% / 0.37% / 0.87% | 0.05% / 0.44% / 0.63% | 0.13% / 0.57% / 0.96% | 0.18% / 0.60% / 0.97% |
| Worst variance's error | 0.13% / 0.42% / 1.88% | 0.18% / 0.96% / 6.65% | 0.52% / 1.81% / 7.19% | 0.71% / 2.36% / 163.79% |
| Its bound | 2.3% / 11.3% / 24.0% | 3.0% / 12.7% / 41.0% | 12.1% / 42.4% / 92.2% | 14.0% / 54.4% / 92.4% |
| Total's error | 0.00% / 0.02% / 0.23% | 0.00% / 0.02% / 0.11% | 0.01% / 0.05% / 0.65% | 0.02% / 0.25% / 2.50% |
| The total's bound | 0.0% / 0.2% / 0.9% | 0.0% / 0.1% / 0.5% | 0.1% / 0.6% / 3.3% | 0.2% / 2.5% / 27.2% |
| Worst mean's error, in `mean_noise` | 2.1 / 3.0 / 3.6 | 0.8 / 1.6 / 2.3 | 0.5 / 1.0 / 2.9 | 0.4 / 1.0 / 2.5 |
| Rounds | 8 / 13 / 19 | 11 / 11 / 12 | 0 / 0 / 5 | 1 / 2 / 6 |
| Reads | 40.5 / 52.4 / 66.0 | 27.0 / 27.4 / 31.0 | 16.0 / 25.0 / 44.0 | 7.0 / 12.0 / 20.0 |
| Bits per loading | 522 / 3343 / 11367 | 781 / 2260 / 11185 | 161 / 1188 / 4632 | 154 / 549 / 7258 |
| Exposure | 3.175 / 4.117 / 4.484 | 2.789 / 2.940 / 3.703 | 0.200 / 0.353 / 0.887 | 0.171 / 0.367 / 0.835 |
| CPU seconds | 7.9 / 15.0 / 32.9 | 8.4 / 15.4 / 33.3 | 3.7 / 6.9 / 15.1 | 2.4 / 5.2 / 24.6 |

The loop refuses under half as many nights, and a night makes 7 reads for 16. It pays with three kinds of loss. It commits some nights outside the bound, where the old solver refused them. Its variances are somewhat further off, and lack a bound more often. And it overrates items in more jobs.

## What the open seeds found

| Commit | Fault |
| --- | --- |
| 02603ad2 | A cold job on a flat spectrum blew up, and missed 39%. A narrow table ended in an error. Beside incomes, committed variances were 85 times off. |
| 3c958081 | When Pareto values arrived beside a column of years, a night committed a miss of 48% for a stated 0.6%. It is now refused. |
| 2462e3cc | An early refusal ended in a `TypeError`. |
| 8ba254be | Two of three creeping trends on 8,000 items or more were committed outside the bound. |

**A wrong guess:** the first version hid its fans among at most 1,500 items. The night's search found them in every chain, and so seemed strong enough. It failed as soon as the catalogues had 8,000 or 20,000 items.

The sweep was meant to take 10 minutes on four cores. It takes about 55 CPU minutes, so 14.

## The verdict on release 0.11.0

All runs are of commit 2d7320a0, once each, on seeds that nothing was tuned on. CPU seconds are of a busy machine.

    python benchmarks/sweep.py --first 8000

| Jobs, or median / 90% / most of those that committed | Cold | Warm |
| --- | --- | --- |
| Ended in an error | 0 of 100 | 0 of 400 |
| Variance outside its bound | 0 of 100 | 0 of 400 |
| Total outside its bound | 0 of 100 | 0 of 400 |
| Mean outside its bound | 0 of 100 | 1 of 400 |
| Committed, and missed over 2% | 0 of 88 | 0 of 315 |
| Committed outside the cost's bound | 0 of 88 | 1 of 315 |
| Needlessly refused, from 100,000 rows | 1 of 63 | 6 of 223 |
| Refused | 12 of 100 | 85 of 400 |
| Refused, from 100,000 rows | 8 of 70 | 57 of 279 |
| Outside the cost's bound, once accepted | 3 of 12 | 8 of 85 |
| Committed with a variance twice off | 1 of 88 | 0 of 315 |
| Committed with overrated items | 0 of 88 | 0 of 315 |
| Committed with unused items | 0 of 88 | 0 of 315 |
| Committed without a bound on variances | 4 of 88 | 57 of 315 |
| Variance missed | 0.05% / 0.27% / 0.49% | 0.08% / 0.39% / 1.72% |
| Stated cost | 0.10% / 0.53% / 0.69% | 0.20% / 0.72% / 0.99% |
| Worst variance's error | 0.22% / 1.05% / 184.71% | 0.62% / 2.72% / 26.29% |
| Its bound | 2.9% / 15.6% / 56.7% | 10.1% / 49.3% / 98.4% |
| Total's error | 0.00% / 0.02% / 0.31% | 0.03% / 0.17% / 8.02% |
| The total's bound | 0.0% / 0.2% / 1.0% | 0.3% / 1.7% / 96.9% |
| Worst mean's error, in `mean_noise` | 0.7 / 1.7 / 2.9 | 0.5 / 1.1 / 2.3 |
| Rounds | 8 / 11 / 13 | 1 / 3 / 6 |
| Reads | 20.0 / 27.0 / 31.0 | 6.0 / 11.0 / 22.0 |
| Bits per loading | 562 / 2259 / 12778 | 121 / 782 / 8005 |
| Exposure | 1.361 / 2.867 / 4.271 | 0.171 / 0.404 / 1.003 |
| CPU seconds | 3.6 / 8.1 / 13.6 | 1.4 / 3.1 / 9.3 |

**One target is missed: a night's means left their bound.** In night 3 of seed 8073, a table in which 30 rows go blank, their root mean square error was over 1.5 times `mean_noise`, and the worst 1.9 times. The cause was not traced. A later change of bits redrew that seed, which now passes.

Of the committed jobs, 0.25% are outside the cost's bound, where 1% may be. That is night 4 of seed 8058, a creeping trend, which missed 1.72% and stated 0.91%. Of the large, cheap jobs, 2.4% were refused, where 5% may be.
Ten of the 11 refused jobs outside the bound are two chains of spikes in 10 rows (8024 and 8049), with most of their miss in `unseen_cost`. The cold job of 8046 commits a variance that is 2.8 times off, and states no bound.

The aims for reads are missed too, on these mostly small jobs: a usual night makes 6, and a usual cold job 20.

### Fresh jobs

    python benchmarks/fresh_jobs.py --first 40000 --jobs 400

It ran in four parts. Of 272 jobs that committed, none was outside the bound. Of 252 cheap jobs, 5 were refused, which is 2.0% where 3% may be. So few jobs show only that the first rate is under 1.1%, with 95% confidence, and the aim is 0.4%.
The row bound itself cost over 0.2% in 13 jobs, and 8.0% in seed 40247. All 13 were refused for their noise.

### Realistic nights, on real nodes

    python benchmarks/realistic_nights.py thin --seed 7601 --threads 1    # counts: 7602, crowded: 7603

All 45 jobs committed inside their bounds. The worst night missed 0.13% of `thin`, 0.15% of `counts` and 0.27% of `crowded`. Of the 42 nights, 33 took one round and the others two. In all 30 jobs of `thin` and `counts`, the items' ratings were over 0.2 too low.

**A chain of 100 nights on 150,000 users failed on a fresh seed,** [at night 85](a-cheaper-look.md#why-no-small-rule-gives-a-year).

### The reconstruction search

    python -m tests.leak gowalla.npz -k 200 --nights 8 --window 7 --no-processes --secret 12

| | rows recovered | shared lists, from the messages | rows of 2 to 4 items | largest fragment |
| --- | --- | --- | --- | --- |
| Gowalla, k = 200, secret 12 | 0 | 14 | 0 of 10,355 | none |
| Gowalla, k = 208, secret 13: large jobs | 0 | 23 | 1 of 10,355 | none |
| CiteULike-a, k = 200, secret 11 | 0 | 29 | | 11 of 141 |
| Its five further draws, by `--redraw 10 --draws 5` | 0 | 28 to 30 | | 44 of 229 |

Release 0.10.0 documented no recovered row, in 50 further draws of each dataset, and a fragment of 31 of 203 items. Today's largest fragment has more items, and is 19% of its row for 15%. Gowalla had no further draws. A run needs up to 13 GB.

### The forecast beside many equal groups

With 200 equal groups in 120,000 rows of 300,000 columns, at k = 200, the forecast still refuses a job for 13.8% or more, where it costs 4.5%.
After three rounds its values are those of chance (1.85 for 1.84), so the check states a miss of 100%. The forecast takes that for a hopeless job, though the later rounds find the groups.
