# A fraud score that ignores length

Reconstruction error correlated 0.99 with a row's length, since the components explain little of any sparse row. It told
random-item users from real ones of the same length with an AUC of 0.56 at best, and dropped unknown items.

The table has the AUC on 1,000 held-out users at k = 64, against items drawn uniformly / by popularity. The generated rows
have 2,000 Zipf items and heavy-tailed lengths.

| score | Gowalla | CiteULike-a | generated |
| --- | --- | --- | --- |
| mean surprise of the items | 0.86 / 0.42 | 0.84 / 0.36 | |
| mean cosine between items' loadings | 0.93 / 0.93 | 1.00 / 1.00 | 0.75 / 0.87 |
| each item against the sum of the others | 0.93 / 0.93 | 1.00 / 1.00 | |
| mean correlation between items | 0.95 / 0.95 | 1.00 / 1.00 | 0.52 / 0.86 |
| mean partial correlation, with the row's product with the mean held fixed | 0.95 / 0.95 | 1.00 / 1.00 | 0.87 / 0.92 |

A mean over pairs has the same expectation at any length, and costs one sparse product. Surprise fails against anyone who copies
popularity. Plain correlation looked best on the real sets, and then failed a test on generated rows: where some users are far
busier than others, the first component makes all items correlate. Holding that fixed cost nothing elsewhere, so we chose it.
With k = 4 and 16 tastes it gives only 0.62: the model must hold the tastes.

The share of unknown items is added, so that one more always raises the score. Counting their correlations as 0 would have lowered
the score of rows whose items correlate negatively. A row with no pair gets the middle value: 1 would put every new user among the
suspects, and NaN breaks a sort.
