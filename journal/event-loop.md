# What is left beside the entries: event loops, dense algebra and thin rows

**Problem.** On one machine, an open job at six sites ran at 0.33 to 0.43 times the speed of the
[fastest pooled peer](checking-real-nights.md#the-peer), and the goal was 2. The work that is not on crowded entries also
becomes most of a night, once the entries are cheap.

**The goal is missed.** This entry shows where the time goes, and why cheaper steps cannot close the gap.
All figures are from a 32-vCPU Zen 5 at a load of 20 to 90. There a job's CPU time moves by a tenth from run to run, and its
wall time means little. So most changes were timed by themselves, old and new in turns. Idle figures are in `docs/performance.md`.

## Where the time went

CPU seconds of 18 nodes, from `perf` and a timer around each piece of array work, one run each. The timer added about 2 s.

| | thin: 600k x 300k, k = 64, 3 rounds | filled: 150k x 100k, k = 200, 6 rounds |
| --- | --- | --- |
| all | 82 | 157 |
| event loops | 24 | 34 |
| sparse products | 9.5 | 26 |
| our dense products | 6.4 | 30 |
| BLAS and LAPACK | 2.1 | 2.4 |
| the codec | 5 | 8.5 |
| the interpreter and numpy, on threads | 8.6 | 13 |
| the system, on threads; about half is fresh pages | 13 | 20 |
| calls between nodes; trips to threads | 10,400; 18,700 | 14,800; 25,700 |

The peer takes 2.5 and 7 s. Twice its speed leaves 40 and 112 CPU seconds if no core ever waits. But a job is a chain of some
thirty steps that all sites finish together, and one site has 30% of the rows. Reading the snapshot, pooling the moments,
syncing two copies of the result at each site and committing took 1.1 s of the thin job, whose whole allowance is 1.25 s.

## The roofline of the dense products

We had guessed that the pinned BLAS kernel was a large loss. It is under 3% of these jobs. GFLOP/s of one core, for 4,096 x 252 x 252:

| | AVX-512 | its peak at 3.45 GHz | AVX2 code on the same core |
| --- | --- | --- | --- |
| float32 mix, inner product | 188, 166 | 220 | 106, 93 |
| int16 mix | 324 | 440 | 149 |
| float64 inner product, BLAS | 51 | 110 | 47 |
| the same, in our kernel | 92 to 97 | 110 | 45 |

So float32 can only gain by fewer operations. The codec takes 2.3 ns a value to encode and 0.5 to decode, and was left alone.

## Changes

Only the first two change any bit.

| change | gain by itself |
| --- | --- |
| Float64 products use our kernel. | 1.8 times as fast with AVX-512, and as fast with AVX2. Widening 4,096 rows at a time, and not 1,024, gave only 1.5. |
| The coordinator shares its large products among four threads. | At 50k x 100k and k = 200, a job's decisions took 1.1 to 1.4 s on one thread, and now keep it busy for 0.8. With idle cores they should take 0.9 (modelled). |
| Threads take work from a plain queue. | A trip costs 25 to 31 µs, for 46 to 67. |
| A lane stays registered with the loop, and a collected parcel's last frame leaves with the next call. | Parcels of 150 kB: 1.04, 0.90, 0.99, 0.73 and 0.77 of the CPU time, in five pairs of runs of `benchmarks/rpc.py`. |
| The leader reads other sites' messages itself, where it asked their holder. | 963 calls for the thin job's steps, for 1,332. |
| Work on many units takes a task for each slot. | Not timed alone. |
| Thin loadings add an item's run in place if it has 4 entries a shard, up to 128 columns. | At 88 columns, 9.4 to 10 ns an entry for 12 to 13. |
| Thin products of ones skip the float64 factor. | About a tenth of both products, up to 88 columns. |
| A mix is packed in vectors, and so are a sum's digits. | 76 µs for 162, and 0.57 ms for 0.99. Together they were 2.2 s of the filled job. |
| A private release adds its noise, and rounds, in one loop each. | Coding a masked strip takes 5.0 ms for 6.6. The noise's loop replaces three numpy passes, and was not timed alone. |
| Nodes load every kernel of a usual job before they serve, as `tests/node/test_warm.py` checks. | A first warm job had spent 4 CPU s on compiling one, while every site waited. |
| A large `fit` without nodes takes a process for each site. | The thin job: 5.6 s for 11 to 19. On an idle machine, Zipf 400k x 100k [had taken](fit-without-nodes.md#result) 5.4 s for 9. |

## Tried, and not kept

| attempt | result |
| --- | --- |
| Strips twice as wide | The thin job's loops took 13.3 and 14.7 s for 16.8 and 16.7, and all of it 61 and 68 for 66 and 66. Larger temporaries take more fresh pages, owners get less even shares, and every bit changes. |
| Threads of its own for each of the coordinator's products | On the busy machine, 1.9 s for 1.2. So the caller now takes back any part that no thread has begun, which gave 1.0 to 1.1. |
| Two threads a node, for four | 64 CPU s for 66, and 7.7 s of wall time for 5. |
| Adding thin runs in place at every size | With one entry an item, 8 to 46% slower than merging. At 252 columns of int16, 60% slower. |
| Prefetching a thin entry's row into L1, 24 entries ahead | Scores took 25 to 70% longer. |
| Prefetching an inner product's left side; panels of half the depth | Within the noise. |
| The noise's stream from AES-GCM, which gives up the interpreter's lock | 0.6 ms for 1.6 on 8 MB. That is a twentieth of a strip's release, and it would need a second cipher for each stretch's first blocks. |

## What remains

The event loops' profile is flat. Their largest parts are TLS and the lanes, with 9% each, and no function has over 6%.
A gateway's loop does twice the work of another node's. Timers, heartbeats and the ledger also cost the 18 nodes about half a core
for as long as a job runs, which is why a busy machine inflates the loops' share.

What would still gain is less work:

- A site forecasts its residual from all that it has sent, so the cost grows with the square of the rounds. The coordinator's
  coefficients are a product of one small matrix a round, so a site could carry one block instead. On paper that saves 10 of the filled job's 36 such products.
- Every site waits for the coordinator's eigenproblems, on one core. They were 40% of its decisions, and are now over half.
- Every node of a site decodes every step, and every site forms and stores the whole result. A pooled peer does each once.
