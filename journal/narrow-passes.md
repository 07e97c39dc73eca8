# Making a pass cheaper on the new engine

## Problem

At 40M x 8M x 200, 0.1.0 took 319 s, of which the links needed 113. On one machine it ran at three quarters
of PyTorch's speed. The goals were 160 s, 45 s for a warm night, and twice PyTorch.

## The roofline of one pass

For a four-core virtual machine with 113M entries, 8M columns and 250 directions, among eight at its site:

| limit | measured alone | a pass needs | seconds |
| --- | --- | --- | --- |
| memory, scores | 45 to 90 ns an entry a core | 113M entries | 1.3 to 2.5 |
| memory, loadings | 65 to 115 ns | the same | 1.8 to 3.2 |
| local network | 300 to 460 MB/s, for two of the four cores | 1.75 GB in int8, 3.5 in int16, and 0.5 of steps | 6 to 11 |
| fresh pages of a mapped file | 2.3 to 3.2 ns a byte, or 0.4 with huge pages | 2 GB | 0.2 to 1.6 |
| links | 50 Mbit/s | 4 to 5 bits per entry | 21 to 26 |

So a pass could take about 12 s, and a round could be bound by the links. It took 30 and 48 s at first. With all
eight nodes at work, the kernels ran at half of those speeds, and the tunnels took a quarter of all CPU time.

## What was tried

Two sites of eight such machines, 16M x 8M with equal popularity, one run each. The slowest node set the pace.

| change | measured | outcome |
| --- | --- | --- |
| The first version: int8 operands, int16 sums | local SVD 80 s, moments 14 s | No faster than 0.1.0. |
| Coarser sums, huge pages, half a share for the gateway, own float32 product | local SVD 70 s, moments 9 s | Kept; not isolated. |
| Spill files kept for longer, and twice the strips in flight | local SVD 73 s | No gain shown. Fresh pages were not the limit that we took them for. |
| Rounds of 72 to 85 s | 48 s at a third of the round trip | Our mistake: 150 Mbit/s at 200 ms is past TCP's default window. |
| A warm night's passes of 25 columns | 11 s each, at 15 MB/s and half idle | Bound by the interpreter: a thousand calls, each with dozens of small array operations. |
| **Runs of strips in one call, strips twice as wide, one grid for all passes** | warm local SVD 45 to 35 s, merge 26 to 17 s | Kept. |

On one machine (Zen 3, 1M x 1M, k = 200), dense products were about half of the CPU time and decoding a third, since
every site does both on all columns.

| change | measured | outcome |
| --- | --- | --- |
| Own float32 product at the registers' full width | 1.8x the pinned BLAS with AVX-512, 0.9x with AVX2 | Kept. Masked stores were slow on AMD with AVX2, so whole tiles avoid them. |
| Mixes in int16 | 1.2 to 1.9x that, with errors of 3e-4 | Kept where the product is rounded to bytes anyway. |
| That, holders caching decoded steps, and the new decoder | 60 s to 49 s; 1,600 to 1,200 CPU s | Kept; not isolated. |
| The merge by subspace iteration | 0.65 s to 0.2 s, while all sites wait | Kept. Six passes lose 0.3% of the merged variance, so it takes eight. |
| The coordinator measures B'B itself on narrow data | Gowalla 24.2 to 23.5 bits | Kept. |

## Considered and not built

| idea | why not |
| --- | --- |
| Nodes hold columns, not rows | With as many rows as columns at a site, scores then cross instead of loadings, and no less. With few long rows it would be several times less, and it is the next step for the true size. |
| Forecast from one carried matrix | Two dense products a round in place of 1, 3 and 5: about 16% of a wide job's CPU, for 1 GB a node and perhaps two more bits. |
| Sum each step's product, and mix at the owner | No dense work at the sites, but the first round must then be sent at the last round's accuracy: about 12 bits a value up, against 8. |
| Warm nights from cached products | The cache must give the same bits as a pass, which needs exact products of the published components, made after each job. It would save the parent's forward and backward pass, about 40 s of 125. |
| Multiply by the step while it arrives | Saves about 4 s a round, and reads and writes all scores several times. |
