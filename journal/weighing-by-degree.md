# Weighing by degree

## The problem

Picks had about half the recall of ALS. Plain PCA spends its components on busy users and popular
items. All recalls here are recall@20 at k = 64, with a fifth of the entries hidden, for 4,000 users.
Settings were chosen on split 1. [The manual](../docs/recommending.md#recall-beside-als) reports
splits 2 and 3.

## What each power gains

Open jobs on split 1, by `benchmarks/recall.py`:

| row power | item power | Gowalla | CiteULike-a |
| --- | --- | --- | --- |
| 0 | 0 | 0.082 | 0.118 |
| 0.5 | 0 | 0.067 | 0.143 |
| 0.5 | 0.25 | 0.098 | 0.163 |
| 0.5 | 0.35 | 0.119 | 0.161 |
| 0.5 | 0.5 | 0.147 | 0.157 |
| ALS, alpha 100, regularization 100 | | 0.165 | 0.232 |
| ALS, alpha 200, regularization 100: the best of ten | | 0.170 | 0.241 |

The row power alone loses on Gowalla. Both at 0.5 is the best general setting. **The goal of ALS's
recall is missed:** on the other splits that setting has 90% of it on Gowalla, and 66% on CiteULike-a.

## What is free at the reader

These are of exact PCA with both powers at 0.5, on 2,000 of split 1's users.

| change | Gowalla | CiteULike-a |
| --- | --- | --- |
| none: undo the item power | 0.152 | 0.161 |
| do not undo it | 0.136 | 0.152 |
| undo it by a power of 0.25, or 0.75 | 0.150, 0.150 | 0.160, 0.157 |
| leave out the mean | 0.151 | 0.162 |
| weigh components by their variances to the power -1, -0.5 | 0.149, 0.152 | 0.164, 0.164 |
| the same with 0.5, 1, 2 | 0.151, 0.151, 0.150 | 0.161, 0.158, 0.151 |
| fold the row in by weighted least squares, as ALS does, with alpha 3, 10, 40 | 0.152, 0.152, 0.149 | 0.164, 0.162, 0.156 |
| divide by the length of the item's loadings | 0.150 | 0.178 |
| divide by the deviation of the item's values, with a tenth of the mean variance added | 0.154 | 0.182 |
| the same, and undo the item power only by 0.25 | 0.146 | 0.195 |
| the same, and do not undo it | 0.102 | 0.191 |

We expected the variances to matter, and they do not. What matters is how much of an item the
components hold, which differs far more between items than their chance of being picked does.

The third row from the end is `--standardise`. It is an option and not the default, because it also
loses. On Gowalla it gives 0.155 for 0.161 at k = 200, and 0.030 for 0.048 under noise, and it halves
the recall of a model with no weighting. `fit --evaluate` shows both rankings.

A larger k does more than any of these. At k = 200, plain picks have 0.161 and 0.239, which is about
what ALS has at k = 64. ALS was not run at k = 200.

## Where the counts live

| option | verdict |
| --- | --- |
| Store each item's weight where its IDF is stored | A private night blends tonight's counts with its parent's, so it must read counts back. That needs a second inverse, and a numerical one when a model has both an IDF and a power. Picks also need the power apart from the IDF. |
| Add a field to the blocks | A new block format, for a number that follows from one that they can hold. |
| Always store the IDF, and derive the weight from it and the number of rows | Chosen. The releases, the blend and the blocks stay as they were, under every policy. |

The count that a float32 IDF stands for is a few units in the last place off. That put the mean
3e-7 from the exact one, where the contract allows 1.2e-7. Rounding the count to a whole number
fixed it.

A power of 0 is left out of every encoding, and not only of requests and answers. Otherwise each
private job's noise would have changed with the digest of its weighting, and earlier readers would
have refused every new export and file of axes.

## A wrong total variance

An open job sums counts in integer words, without the items' factors. The unit of those words
assumed that no term exceeds the row norm, which holds while factors are at least 1, as IDFs are. An
item power's factors are below 1, so the words overflowed, and a total variance of 0.0583 came out as
0.0484. The dense reference caught it. Those weightings now sum floats, and so do raw counts under a
row power, whose smallest terms would have had only a few bits.

## Under noise

First private jobs on split 1, as recall and the share of items resolved:

| powers | Gowalla, the old solver | the short loop | CiteULike-a, the old solver | the short loop |
| --- | --- | --- | --- | --- |
| 0, 0 | 0.039, 12% | 0.035, 8% | 0.102, 45% | 0.080, 65% |
| 0.5, 0 | 0.044, 1.4% | 0.028, 3% | 0.093, 42% | 0.075, 27% |
| 0.5, 0.25 | 0.020, 0.5% | 0.034, 11% | 0.048, 2% | 0.080, 64% |
| 0.5, 0.5 | 0.040, 0.1% | 0.049, 11% | 0.000, 0.0% | 0.087, 64% |

The short loop is that of commit 8355fe95. An item's noise is set by the largest value that any row
may add, and under an item power that is a rare item's. So popular items get a rare item's noise on
far smaller values. That is our reading of the loss. A cap that follows each item's weight may remove
it, and was [built later](items-by-their-rows.md).

The reconstruction search takes `--powers`, and its observer divides the published weights out. To
show that this observer works, it attacked an open job on CiteULike-a at k = 64, and rebuilt 187 of
691 rows whole. From a private first job, with both powers or with the row power alone, it recovered
no row by a solo guess. Nor did it at k = 200 with both powers, from a first job and seven nights on
either dataset. The redraws of the noise were not run.

A farm that is quarantined left the old solver's next night at once. The short loop, at commit
66d4473c, kept 78% of its direction for one more night, on 4,000 rows with both powers at 0.5. On
40,000 rows, or without the powers, it too dropped the farm at once.

## What the powers cost a private job

**Under an item power, privacy costs more of the variance, so you may need to raise
`--max-privacy-cost`.** A night also takes more work, since it counts the items' rows first.

| 300,000 x 50,000 at 1% fill, k = 200, two private sites | `log1p` | with both powers 0.5 |
| --- | --- | --- |
| variance missed, first job and two nights | 0.76 to 0.82% | 4.3 to 4.4% |
| CPU seconds of the first job | 854 | 803 |
| CPU seconds of a night | 64 and 67 | 88 and 92 |
| bits per entry in a night | 5.8 | 5.9 |

    python benchmarks/night.py --quick --nights 2 --row-power 0.5 --item-power 0.5

That is one run each, of the solver at commit 8355fe95, on a busy machine with 32 cores. Every answer
was checked.

The reconstruction test takes `--powers 0.5 0.5`. At k = 200, it
recovered no row by a solo guess from a first job and seven nights, on either dataset. That is one
draw of the noise, at commit 2e130c66.

Standardised picks add a tenth of the items' mean variance to each item's before they divide.
