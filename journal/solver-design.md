# Why the solver is a merged start and accelerated EM

## Problem

One 8M x 200 float64 matrix takes 34 minutes on a 50 Mbit/s link. The textbook method, a merge and 30
EM rounds through a coordinator, would take 35 hours, or 3,968 bits per entry.

## Options

These ran in a one-process prototype: six sites, k = 64, one run each. "Missed" is the share of the
best captured variance, and bits are entropy per entry.

| question | options and results | outcome |
| --- | --- | --- |
| Is the merge enough alone? | It missed 1.0% (Zipf), 4.7% (equal popularity), 5.0% (Amazon books), 6.3% (Gowalla). | No. |
| Does the merge help plain EM? | After 30 rounds on Gowalla: 0.070% missed from the merge, 0.036% from a random start. | Only in the first 5 or so rounds. Plain EM stalls where there is no gap. |
| Does it help accelerated EM? | Gowalla, round 6: 0.036% against 0.15% from a random start, at fewer bits. | Kept. It also avoids answering a random W. |
| Keep the previous move? | Gowalla, round 6: 0.036% with, 0.10% without, at the same bits. | Kept. |
| How many spares? | Gowalla, to about 0.05% missed: 10% of k takes 8 rounds and 20 bits, 25% takes 6 and 15, 50% takes 4 and 13. | 25%, since dense work grows with m squared. |
| A richer forecast of the residual | 29.1 bits against 29.7. | Not worth its state. |
| One step size for all items | Zipf: 7 bits, but the median item's loadings were 40% off. Finer steps for rare items: 15 bits for 24%, 28 bits for 6%. | Captured variance hides the tail, so rare items get finer steps. |
| Scouts from the sites' next local directions | They settled on the sites' private directions. The buried one stayed lost (24% off). | Wrong guess. |
| Scouts from noise | Lost it at 40% rounding, and found it in 4 of 4 seeds at 2%. | Kept. 10% later proved enough. |

## Choice

At k = 200 the prototype missed 0.006 to 0.04% in 3 to 6 rounds and 16 to 36 bits, where the textbook
method missed 0.009 to 0.047% in 30. Rounding makes the iteration chaotic: a nudge of 1e-7 moved the
result by 0.03 radians. So a resumed job can match only by having identical bits.

[Rounds and bits](rounds-and-bits.md), [the stop rule](stop-rule.md) and
[warm starts](warm-starts.md) record what changed after that.
