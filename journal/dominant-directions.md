# Dominant directions

## Problem

An open job on 40M x 8M with equal popularity took 3 rounds at 040411f. At 539c70a it was stopped in round 5. Its captured
variance had grown by 1.7e-5, 4.9e-6, 6.6e-9 and 3.7e-9 of the total, and its estimated miss stood at 0.23%. Four planted
directions had up to 20,000 times the variance of the last component.

## Wrong guesses

| guess | why it was wrong |
| --- | --- |
| The miss is only estimated. | Residuals computed from the rows matched the reported ones within the probes' error. |
| The Gram matrices' float32 is the cause. | Changing to float64 once a variance cancels 30-fold, not 300-fold, removed false Ritz values. The estimate still rested at 0.21%. |
| Only a large matrix shows it. | The small ones were judged by their rounds, which a lucky third round hid. The fault is plain in the steps. |

## Finding it

We scaled the planted values of 400,000 x 80,000 at k = 32 to a ratio of 8,000, which takes 20 s, and looked at each new
step b. Its b'Cb over the kth eigenvalue should stay near 1, or near 10 with the codec's noise on the heavy items. Medians:

| | step 1 | step 2 | step 3 |
| --- | --- | --- | --- |
| as it was | 15 | 280 | 210,000, and 5.5 times too long |
| **scores mixed in float32, not int16** | 7 | 8 | 29 |
| forecasts in float32 too | 7 | 8 | 18 |
| all products exact | 10 | 6 | 7 |

int16 rounds the mix, which is one error for all rows, so it does not average out. It leaves a trace of the strongest direction in
a weak one's scores, and X' multiplies that by the root of the ratio. The next mix must cancel the step's strong part, so its terms
are larger, and so is their rounding. By the third round a step was nearly all trace. The rows keep the ratio small at the usual
test sizes, since eigenvalue k falls with the number of columns and the planted ones do not.

## What else the same input showed

| fault | fix | effect |
| --- | --- | --- |
| The mix was rounded by each basis vector's b'Cb. A stray bit of b leaves Cb, which is far longer if b holds a little of a strong direction. | Round by the length of Cb, which the probes give. | First step at a ratio of 10,000: 1,900 to 9. Third step at 270: 4.7 to 0.3. |
| The merge's Gram matrix was rounded by the kth largest spread, which is a planted item's if those outnumber k. Its error also counted as room. | Up to 12 more bits, where they add under 0.05 bits per entry. | 7 rounds to 3 |
| For the same reason, the data seemed narrow, and the local SVD made a pass too few. | Skip 8 items for each direction, not 1. | 3M x 600k, k = 20: 4 rounds to 3, 32 bits to 25 |
| Round 1 had a false Ritz value, as the strong directions' steps nearly repeat them. | Float64 from the first step on, above a ratio of 2,000. | |
| In float64, each round measured the whole Gram matrix. | Only the new rows, except after a restart. | Over three rounds, about half the products |

Going back to 300-fold after these fixes gave a false Ritz value again at a ratio of 16,000, so 30 stays.

## Result

`Recipe(10**7, 2 * 10**6, 100, "equal", tastes=64, planted=4, unevenness=2)` at k = 32, in one process and planned as a large job.
Estimated misses in percent, from one run each:

| | round 1 | 2 | 3 | 4 | 5 |
| --- | --- | --- | --- | --- | --- |
| 040411f | 7.5 | 2.5 | 0.45 | 0.27 | |
| 539c70a | 9.8 | 1.4 | 1.3 | 0.84 | 0.31 |
| float64 from 30-fold | 6.3 | 0.68 | 0.27 | 0.21 | 0.21 |
| **all of the above** | 2.3 | 0.12 | 0.066, and done in 20 bits | | |
