# The new engine at full width, thin and at a true 1% fill

The figures that stand are in `docs/performance.md`. This is what the runs taught. Each was run once.

## Problem

The goals were 160 s cold and 45 s warm for 40M x 8M thin rows on 192 cores, and 6 minutes for 4M x 8M at 1%
fill on 400 cores. Only the first was met, and only with heavy-tailed items.

## Findings

| finding | consequence |
| --- | --- |
| At 1% fill a pass multiplies for 15 s. Each node then sends its 8M x 254 partial sums, 4.5 GB, for 32 s. | More nodes do not help, since each sends as much. Nodes should hold columns where rows are long and few. |
| Laying out the shards took 99 s, one at a time on one core. In parallel it takes 64 s. | Later jobs [patch the last one's tiles](lasting-tiles.md). |
| Under load, round trips inside a site rose from 1.5 ms to between 80 and 190 ms, with 3 to 4% retransmitted. | Equal popularity gained little over 0.1.0. Its round takes 55 s, where the links need 21. |
| A warm night still spends a third of its time on the local SVD and the merge. | It needs cached products, which were not built. |
| A leader lost in the last round cost about 85 s. | Lost values are remade from stored messages. There are no checkpoints. |
| Freed memory stayed in the heap, and nodes went up to 16% over their budget. | Jobs trim the heap near the budget. The one run since stayed within it. |
| A private warm night at 1% fill published a wrong last component. | Its steps lay nearly inside the basis, which magnified the Gram matrix's noise into false Ritz values. Dropping such vectors was not enough, as several blocks can cancel together. The matrix's diagonal is now lowered by the noise's norm too. |
| Under `private`, thin rows of equal popularity have too few entries an item to drown the noise. | The job turns to masked passes at about 250 bits per entry. We stopped it after 6 minutes. |
| A rehearsal at a hundredth of the rows does the same. | It says nothing about the full job. Shrink the columns too. |

The wrong component came back at 600,000 x 10,000 with k = 100 and nine forced rounds, but not on six smaller inputs.
There the fix cuts the worst residual from 1.3 to 0.26, and its part outside the span from 0.28 to 0.07. The check of exact residuals at full size found the fault, so keep it in every large run.

## Later runs

Thin rows on 48 nodes, and 4M x 8M at 1% fill on 101. `docs/performance.md` has the latest.

| job | commit | s | bits per entry | note |
| --- | --- | --- | --- | --- |
| thin Zipf, private, cold | c763e99 | 85.4, 83.0, 80.0 | 0.92 | Residuals 0.012 to 0.053, 0.84 to 1.21 times those reported. It reported a cost of 0.10% for a true 0.078%. |
| its nights | c763e99, 539c70a | 67.1, 80.6, 78.7 | 0.61 | Resolved items fell from 3.8% to 3.1% in three nights. |
| thin Zipf, open | 539c70a | 186 | 8.7 | |
| thin equal, open | 539c70a | stopped after 427 | | It [stalled](dominant-directions.md). 040411f took 306 s. |
| the same, mended | | 278 | | A short probe of the links had skewed the sites' shares. Equal shares took 245 s. |
| 1% fill, open, cold | | 364 | 13.9 | Trials of extra streams and of slow nodes were off. |
| 1% fill, private, cold | e06416f | 395 | 25.8 | Snapshot 47 s, moments 14, start 51, passes 68, 60, 48, 45 and 42, price 13, publishing 4. |
| the same at 1.9M rows on 48 nodes | | 579 | | The shares were skewed here too, so a link's rough probe no longer moves strips between sites. |

Most lines of a private version are zero: 97% in the thin job. A night had unpacked its parent, and packed its result, at full width.
Both now stay packed from the stored blocks to the selected items (`parameters.py`). With that and
[turns](private-speed.md), which were not timed apart, a thin night fell from about 80 s to 46.
