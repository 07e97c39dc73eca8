# Speed on one machine

**Problem.** The number that matters is a job's wall time. On one machine all six sites share 32 vCPUs,
so work that a real federation does side by side is added up here.

The `baseline` tag is 7ed15a12aa27affbd0abfd212a4c40a970620eac. On that commit and a busy machine,
Gowalla at k = 64 with the open policy over capped links took 16.3 s, 7 rounds and 33.7 bits per entry.
The textbook method's 30 rounds took 173 s and 3,985 bits.

"Quiet" below is an idle Zen 3 machine. "Busy" is a Zen 4 one at a load of 30 to 130, where only CPU
seconds and shares mean much. Current figures are in `docs/performance.md`.

## Where the time went

Quiet, at 57c2a7f, one run each:

| job | s | a round, s | of which computing |
| --- | --- | --- | --- |
| Gowalla, k = 64 | 11.5 | 1.14 | 0.3 |
| the same with no delay and no cap | 7.9 | 0.82 | 0.3 |
| Zipf 400k x 100k, k = 64 | 11.6 | 1.6 | 0.65 |
| the same, k = 200 | 23.3 | 3.6 | 1.6 |
| Zipf 1M x 1M, k = 200 | 111.6 | 17 | 13 |

The second line was the surprise. Small jobs were slow because of calls and thread hand-offs, not links.
The large job was limited by CPU. At 300k columns (busy, `perf`), it was 32% BLAS, 27% our kernels and
codec, 14% the operating system (half of it fresh pages), 10% Python and 7% copying and clearing.

## Attempts

| attempt | result | kept |
| --- | --- | --- |
| No thread hop for scratch that stays in memory, timed with the next four | Gowalla, busy: 43.8 to 41.5 CPU s. We had expected the hops to be most of it. | yes |
| Build a node's part of the loadings compact, rather than scan and copy it | The scan and copy were about 5% of samples at 1M columns. | yes |
| Start a strip's sum from the first full part | One clearing and one addition fewer. Not timed alone. | yes |
| Decode into the block that is multiplied, and add while decoding | The copy was about 2% of samples. | yes |
| Take W's share and the forecast off a residual in one pass | Four numpy passes before. Not timed alone. | yes |
| At least 8 strips rather than 32, up to 4 MiB each | Gowalla has 11 rather than 41. Busy: 41.5 to 23.5 CPU s, and 23.6 to 22.8 bits. Quiet, with the above: a round fell from 1.14 to 0.70 s. | yes |
| Strips of 16,384 where k is small | For the same reason. Not timed. | yes |
| Our own matrix product for the rotations: 6 rows in registers, accumulating, no packing of the tall side | GFLOP/s against OpenBLAS's Haswell kernel at m = 254: 77 to 71 with AVX-512, 68 to 65 with AVX2, and 31 to 31 when crowded. Both wait on the multipliers, so it would save under 2% of a job. Only a sketch was written. | no |
| 7 threads a node rather than 4 | Quiet, 300k x 300k: 24.0 against 24.8 s, one run each. | no |

Considered and not built:

- **Never rotate W,** but keep the steps and their coefficients. Over four rounds that takes 15 products
  in place of 12. Fixing W's gauge saves one product, and coding in the eigenbasis costs it again.
- **Split a site's work by columns.** At 1M x 1M it would cut the traffic inside a site about sixfold,
  and each step would be decoded once rather than on every node. At 40M x 8M a site has about as many
  rows as columns, and the saving in traffic is gone.
- **Keep the decoded step** for the next rotation. It saves about 2%, and needs another matrix of scratch.

Fewer rounds came from the solver (`rounds-and-bits.md`). They are most of the gain at 1M columns.

## The first result

Quiet, taking turns, at 3a89ec8:

| job | baseline, s | now, s |
| --- | --- | --- |
| Zipf 1M x 1M, k = 200 | 102.2, 107.6, 108.8 | 90.2, 78.1, 80.5 |
| Zipf 400k x 100k, k = 64 | 11.3, 11.3, 11.3 | 6.7, 6.8, 7.0 |
| Gowalla, k = 64 | 10.9, 10.1, 11.2 | 5.4, 5.2, 5.3 |

The CPU time of a whole turn, all three jobs with their loading, fell from about 2,980 to 1,950 s. The
wall time at 1M fell by less. Round 3 took 17 to 20 s where round 1 took 11, and publishing took 7 to
18 s with 2 s of computing. All sites spill scratch to one disk and then sync 9.6 GB to it, so the disk
is the likely cause. That was not confirmed.

What is left of the CPU time is flat. At 300k columns, dense products are about 32%, decoding 15%,
transfers and files 14%, event loops 12% and sparse products 11%. The merge's eigenproblem (1.7 s, busy)
and each Ritz step (0.2 to 0.5 s) run on one core while every site waits.

## Memory, the sketch and set-up

The disk was the cause: state that had fitted into a sixth of the budget now gets all that the work leaves.
On a busy Zen 4, at 360k x 360k unless noted, one run each:

| attempt | result | kept |
| --- | --- | --- |
| Start the local SVD from a sparse matrix of signs, not dense noise; that memory split; no last move kept; the mean's product outside the interpreter lock | 405 to 337 CPU s, and 40.2 to 33.4 s. The same rounds, bits and estimate. | yes |
| Write spills over spare files | 4M x 1M on two sites: 160 to 128 system CPU s. Less than hoped, since in two rounds most files are new. | yes |
| A warm job multiplies by its parent once, not three times | With two rounds it took 64% of a cold job's time, against about 70% before. | yes |
| A strip's holder reads the parent for its site | 3 reads and hashes fewer in 5. Lost in the noise when timed. | yes |
| Carry the forecast of CW in place of W | On paper, 9.2 products for 10.4. | no |

Quiet and taking turns, the first four and the compiled set-up brought 1M x 1M from 87.9, 80.6 and 77.5 s
(5b0b96b) to 63.9, 57.4 and 58.1 s (d15787c). Publishing fell from 9 to 19 s to 6 s.

Of the 297 CPU seconds then left at 360k, rotations and forecasts took 50, decoding 42, sparse products 28,
and event loops and transfers 62. Nothing else reached 7%.

## A slow CPU

The planner now sees the slowdown and gives that site no strips to sum, which took the small job from
18.3 to 15.1 s. With one thread a node, where busy time is a true bound, the job took 1.43 times that bound
at 200k columns and 1.28 at 300k. The rest is about 1.5 s a phase: trips, the coordinator's solve, and 8
shards on 3 nodes. The site cannot shed more, since it must build the whole of W to publish it.

## Comparisons

- **scikit-learn.** Loosening ARPACK helps less than expected. On Zipf rows at k = 64, tolerances of 1,
  0.5 and 0.3 all stop after the first cycle and miss 0.24% of the variance, and 0.2 is exact to four
  digits. With equal popularity, 0.3 misses 4.4%, 0.2 and 0.15 miss 0.22%, and 0.1 passes.
- **Textbook.** At 125k columns a round took 43 to 49 s in two runs, where its link needs 32 s. The
  difference was not traced, so the docs also give the ratio to the links' bound.
- **A false alarm.** The 1M result's digest differed between the two machines. The baseline's generator
  had written the files on one, and the current one on the other. On the same files, both commits gave
  the same bits on Zen 3 and Zen 4.

## What 0.1.0 measured

Quiet, over capped links, unless noted. None of these has been repeated on the present engine, except
the first three lines, which `docs/performance.md` has on other rows.

| job | result |
| --- | --- |
| Zipf 1M x 1M, k = 200 | 67.3, 62.3, 60.1 s; the baseline took 133.7, 100.2, 94.1 |
| Zipf 400k x 100k, k = 64 | 6.5, 6.6, 6.4 s; the baseline took 11.0, 10.3, 10.4 |
| Gowalla, k = 64 | 5.2, 5.1, 5.3 s; the baseline took 10.7, 10.0, 9.7 |
| Three rounds at 125k x 125k, k = 200 | float32: 42.6 s and 327 bits per entry; textbook: 209 s and 515 bits |
| The textbook's 30 rounds at 1M columns, extrapolated | its links alone need 8,200 s, or 122 times the slowest run above |
| scikit-learn's ARPACK on pooled 400k x 100k, at its loosest passing tolerance | 3.0 to 3.7 times our time |
| A warm night, 300k x 100k, k = 200 | 6.5 s against 14.9 cold, and 35% of the bytes |
| 100k x 50k, then ten times the rows, then the columns | 4.6, 5.2 and 7.4 s; 29, 49 and 99 CPU s |
| 200k x 100k on 6 sites, on 12, and with 64 nodes at one | 5.2, 6.0 and 5.8 s |
| One site's links at a fifth, or its CPU at a third | 1.09 to 1.22, and 1.28 to 1.90, times the bound that it sets |
| The chosen coordinator, and the other five | 4.62 s, and 5.08 to 5.34 s |
| Centred, and not | 4.44 to 4.59 s, and 4.45 to 4.52 s |
| Real machines, 6.1e9 entries at 1% fill, with 3, 6 and 12 nodes a site | 215, 113 and 69 s |
| Real machines, 40M x 8M on 192 cores | 323 s for Zipf rows; 463 and 525 s for equal ones with a node killed |

## Why the integer engine gains little here

The quiet machine has AVX2 without VNNI, and sparse products were only about a tenth of its CPU time.
At 1M x 1M, one run each, the local SVD fell from 10.3 to 4.4 s and the rounds from 32.5 to 23.4 s. The
merge (7.5 s) and publishing (4.9 s) hardly moved. `narrow-passes.md` has the attempts.

On long rows with a flat spectrum, the wider block takes 7 rounds for 9, but 91 bits per entry for 71.
Its rounds grow from 1.4 to 2.6 s, where 0.1.0's stayed near 1.3, so the job is 10% slower. The largest
site computes for only 0.4 to 0.8 s of each. The rest was not traced.

## Why thin rows stay behind PyTorch

With `--wan none`, Zipf 400k x 100k at k = 64 takes 3.1 to 3.6 s on 18 nodes, where PyTorch takes 2.3 on the pooled rows.
The changes in `fit-without-nodes.md` did not move it by more than the noise.

On a busy Zen 5, the job took about 40 CPU s. Array work was 20, and none of its kinds passed 4: forecasts and encoding 3.9,
the two sparse products 3.2 and 2.8, decoding at every node 2.5, and Gram matrices 2.3. The rest was event loops and the
system, over 9,000 calls between nodes and 10,000 trips to threads. No function reached 3% of that. On the idle machine,
the largest site's critical path had 1.4 to 1.9 s of computing, and about 0.3 s each of disk, event loop and site network.

A switch interval of 0.05 ms for 1, compute threads at nice 10, `SCHED_BATCH`, and 2 threads a node for 4 all stayed within
3.1 to 3.8 s. Twice PyTorch's speed would need fewer rounds and stages, not cheaper ones.
