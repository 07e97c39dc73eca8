# An anomaly score for three kinds of bot

[`fraud_score`](fraud-score.md) had an AUC of 0.997 on random items, and 0.00 on a stream farm of three related items that are played 2,000 times each.
It had also been tried only on bots that the version had not seen. A site's bots are among its rows.

So every trial here adds four kinds of bot to the rows before the fit, each a quarter of a percent: items drawn uniformly, items drawn by popularity, farms,
and crawlers of 20 times the mean length. The fits were of pooled rows, with `log1p`. That showed a second failure. The crawlers form a component of their
own, on which all rare items correlate, and a random bot then looks more coherent than any user.

| AUC, uniform / by popularity | strong tastes | Zipf, 16 tastes | Zipf, 400 tastes | equal popularity | Gowalla | CiteULike-a |
| --- | --- | --- | --- | --- | --- | --- |
| `fraud_score` | 1.00 / 1.00 | 0.06 / 0.81 | 0.00 / 0.68 | 0.90 / 0.92 | 0.93 / 0.88 | 1.00 / 1.00 |
| rarity: the mean of -log(popularity) | 0.49 / 0.38 | 0.99 / 0.61 | 1.00 / 0.65 | 0.55 / 0.45 | 0.85 / 0.42 | 0.82 / 0.37 |
| surprise: -log of each item's value, as predicted from the row's others | 1.00 / 1.00 | 0.98 / 0.88 | 1.00 / 0.90 | 0.89 / 0.91 | 0.88 / 0.54 | 0.98 / 0.96 |
| worst of fraud, rarity, length and values | 1.00 / 1.00 | 1.00 / 0.79 | 1.00 / 0.67 | 0.91 / 0.89 | 0.94 / 0.88 | 0.98 / 0.98 |
| the same with surprise for rarity | 1.00 / 1.00 | 0.99 / 0.89 | 1.00 / 0.87 | 0.92 / 0.90 | 0.94 / 0.88 | 0.99 / 0.99 |

Farms had 1.00 in both combinations, and crawlers 0.985 or more. The surprise is the better signal against bots that copy popularity, but it reaches 0.95
nowhere that rarity does not. It also needs each row's finished scores, and so a second pass over a version that may not fit in memory, and a kernel of its
own. Rarity needs one number for each item, so we chose it.

**Combining.** Each signal is measured from its median, in units of the distance to its upper decile, over the site's first 4,096 rows in key-hash order. A
few percent of bots hardly move those. The worst signal counts, which also gives the reason. We did not try a learnt sum, since no site has labels.

| change | what it gained by itself |
| --- | --- |
| Judge rarity and fraud against rows of like length, in four groups | Honest rows at 3 or more fell from 2.2% to 0.4% on Zipf rows of 16 tastes, since short rows are noisy. |
| Allow rarity half a deviation | On CiteULike-a, the AUC rose from 0.981 to 0.992, and honest rows at 3 fell from 0.50% to 0.25%. A whole deviation cost the Zipf rows 0.013. |
| Bound each spread by 1.25 times that of the upper quartile | With a fifth of the rows bots, the AUC on Zipf rows rose from 0.943 to 0.976. With 1%, nothing changed. |
| Give a mean over n items a spread of at least 0.5 / n | Where most users have one item, all tie, and any other value was 50 deviations out. With the line above, private Gowalla fell from 0.83 to 0.78, in one run each. |
| Allow length half a deviation, and not one | Worse: on Gowalla 0.929 for 0.943, and twice the honest rows at 3 on Zipf rows. |
| Take the means over 32 evenly spaced items | It cost at most 0.03 of `fraud_score`'s AUC, and 64 items cost 0.01. So long rows need no second full product. |
| Take them over 96, or one item in 64 if that is more | 32 was too few for rows that we had not tuned on: 80 of 3,000 equally popular items, with 24 faint tastes. Random bots' AUC was 0.930 with 32 items, 0.961 with 48, 0.972 with 64, and 0.979 with 96 or all. `equal` rose from 0.956 to 0.983, and the real sets did not change. |
| Allow rarity a whole deviation, tried again | CiteULike-a gained 0.004, and Gowalla lost 0.002. Not kept. |

**Limits.** Where a user's tastes are not in the model and all items are equally popular, nothing tells that user from a random bot. At k = 32 with 40 fading
tastes, the AUC stayed at 0.91, and k = 64 gave 0.96. An AUC is about order, and 3 is a cautious bar: on both real sets it lists every farm, but almost none
of the random bots. [The current figures](../docs/performance.md#finding-bots) are from real nodes.

## The rules in full

A row's *anomaly* is the highest of four signals. Each is measured in standard deviations above the
median of a sample of the site's rows, minus an allowance where honest rows have a long tail. So you
can compare anomalies only within one site and one run.

| reason shown | signal | allowance | catches |
| --- | --- | --- | --- |
| too many items | the logarithm of the number of items | 1 | crawlers |
| large values | the logarithm of the raw values' root mean square | 1 | accounts that inflate play counts |
| rare items | the items' mean log popularity, against rows of similar length | 0.5 | random bots, if some items are far more popular than others |
| unrelated items | the fraud score, against rows of similar length | 0 | random bots, if the model captures the users' tastes |

The last signal is also measured on the logarithm of the items' correlation, with an allowance of
1, and the higher figure counts.

With `--current`, items that are newer than the version count only towards "too many items" and "large values".

### The fraud score

- The correlations are those of `similar_items`, except that they are *partial*: they control for
  the row's dot product with the mean row. Otherwise, busy users would make all items correlate.
- If an item's value in the row is negative, its correlations count with the opposite sign.
- A row with fewer than two known items gets a mean correlation of 0.5.
- An item is unknown if it is unresolved or the version lacks it. If resolved items hold under 0.9
  of all entries (`quality.resolved_entries`), unknown items are common in honest rows too. They
  then count only as uncorrelated.
