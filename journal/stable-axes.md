# Scores that stay comparable

## Problem

After one warm night, 159 of 200 scores correlated below 0.5 with the night before's, and a classifier's AUC fell from 0.83 to 0.63
with no error. Real spectra have no gaps, so components swap and mix. `rotation_` mends one night, and needs every version in between.

## Options

Exact PCA on each of 31 nights, and a logistic regression trained on the first. Its AUC on the last, one run each. The generated rows have
24 tastes, 3,000 items and a window of five nights, at k = 32. The real sets slide a window over half their users, at k = 64, with 30% of the items
arriving late and a label from held-out items.

| rows | first night | as they are | old version | chain of `rotation_` | nearest rotation | projection | **chosen** |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 9% of the items replaced | 0.825 | 0.417 | 0.829 | 0.835 | 0.834 | 0.833 | 0.835 |
| the same, tastes shift fast | 0.835 | 0.653 | 0.842 | 0.802 | 0.832 | 0.841 | 0.840 |
| 120% more items | 0.827 | | 0.791 | | 0.815 | 0.812 | 0.816 |
| 54% replaced | 0.788 | 0.495 | 0.773 | 0.803 | 0.803 | 0.794 | 0.802 |
| 48 tastes at k = 24, and passing trends | 0.725 | 0.419 | 0.718 | 0.671 | 0.653 | 0.693 | 0.673 |
| all replaced by night 20 | 0.829 | 0.644 | 0.500 | 0.735 | 0.497 | 0.500 | refused; 0.787 if renewed weekly |
| Gowalla | 0.665 | 0.494 | 0.670 | 0.662 | 0.664 | 0.688 | 0.681 |
| CiteULike-a | 0.830 | 0.485 | 0.818 | 0.788 | 0.819 | 0.827 | 0.829 |

- **The chain** could live in each manifest as one matrix. But an axis that drops out is handed to whatever comes in, and never comes back.
- **The nearest rotation** between the two ends has that fault once, and may put a loud trend on a quiet axis.
- **The projection** W'V is the best linear guess of the old scores, and zeroes a lost axis. But it fades as items leave, which cost boosted trees
  0.03 where half had.
- **Chosen:** the projection, plus the rotation as far as an axis rests on items whose means have fallen. With the chain in place of that rotation
  it got 0.735 after a full turnover: wrong in silence, and worse than renewing the axes. So sites keep nothing. That rotation
  [later gave way](bug-lost-axis.md) to scaling the projection up.

Where k is too small for the tastes, axes really are lost, and no map keeps the AUC. `kept_` shows it.

## Who keeps the old axes

A version number would be the handiest, but the site would have to keep something of every version for ever. The whole old version is 6.4 GB
at 8M x 200, and aligning would read all of the new one. So the reader keeps 32,768 items, drawn by their squared loadings. A regression on the old
loadings makes the sample's sums exact inside the old span, so its error scales with the drift. With 1,000 of 6,000 items, scores were within 5% of those from all.
