# Items that no row has

## Problem

In 0.5.0, a private version published 11 to 54 of 200 items that no row had, on a flat spectrum. Without spare exposure, half of the items of 50 to 100 rows were still published ten nights after they had left all rows.
Two of 12 usual nights at sites with different catalogues counted twice, for eight times a night's usual exposure. Beside an income column, a night's means of 0.2 were off by 6 to 146.

## What was chosen

| change | instead of | gain |
| --- | --- | --- |
| Each item keeps the odds that it has left, and every night multiplies them by its likelihood ratio. Items of like mass show together what share has left tonight. | A fall of 4 deviations in an average over 16 nights | Items of 50 to 100 rows that are still published after 1, 3 and 10 nights: 45%, 17% and 3%, for 96%, 58% and 48% |
| The odds compare with the mass that the line was learned from. An item that has left stays out until it has surely risen. Values of 1 get a bound of 1, where rounding gave 1.19. | The running mass, which sinks as the item stays away | Together, 35%, 4% and none |
| A night counts again if over two items pass even odds | Counting falls against rises | None of 72 usual nights counted twice. All 24 nights that had lost 30 items did. |
| A mass counts as noise where negative masses of its size are a third as common. Such an item needs a sure line. | A ceiling on its rating | By itself, 0 to 24 of 200 unused items are published. Long steps on a flat spectrum make noise look sure. |
| If a gap parts those masses from all others, no line overrules them | | None of 200, in four runs |
| A centred column that dwarfs the rest is scaled down for the count | One bound for all values | The other means are off by 0.0005 in a first job, for 0.4, and by under 0.004 in nights |

## What failed

- **Trusting the fit of a small group.** Once items of few rows had no line, and so no odds, 3% of the large items that had left were published again within ten nights. A move of 2.5 deviations among some 60 forgotten items got a gain of 0.57,
  and the next night took the result for a sure mass. A move must now be clear in its item or in its whole group, and none of 156 came back in 40 nights.
- **Suspecting the items of a component that has vanished,** so that the next night counts again. It was meant for 40 erased users who shared 30 items. But they had made no component: those items held under 0.2% of the squared loadings. It was removed.
- **A first test of all items of like mass together** found that club on the first night in none of 8 runs, and on the second in one. Each item falls by 80, and a night's deviation is 115, since other rows have ratings up to 5.

## Items that a few others keep

The erased club above is no limit. Each of its 30 items falls from 49 rows to 9, and its sum of values from 85 to 5. The last column is from 4,000 draws of the noise alone.

| release | exposure | an item's fall, in deviations | that of all 30 | nights on which that is over 3.5 |
| --- | --- | --- | --- | --- |
| A night's sums of values | 0.004 | 0.7 | 3.8 | 62% |
| A count of rows | 0.004 | 2.0 | 11 | all |
| The second count, from spare exposure | 0.12 | 4.0 | 22 | all |

So a night also counts again if at least 8 faint items, within two octaves of mass, have together lost half of it and 3.5 deviations. Noise does that to one such group in about 4,000 nights.
In 12 runs, the club's means fell to under a fifth on the first night in 6, and to 22% on the third in one. The other 5 had not counted again after 4 nights, and so keep the pace of a seventeenth a night.

That rest is open, as is a club among many items of like mass that stay. Counting rows would find the first on one night, and the second in about 2 x (4 / 2)² = 8.
It needs a second release with a line for each item on every night, for a quarter of the night's exposure, and a stored count for each item.

## Limits

**A fall of a few rows must not show.** An exposure of e gives an item's sum a deviation of at least 1 / sqrt(e) rows. A usual night has 0.015 in all, which is 10 rows at three sites, and its count takes a quarter of that, which is 20 rows.
To tell c rows from none with an error of 2% either way takes 4 deviations, or (4 x 20 / c)² nights: 1 for 80 rows, 3 for 50, 16 for 20 and 64 for 10. Among thousands of items, false alarms must be far rarer, which about doubles that.
[The measured times](../docs/privacy.md#items-and-means) are near those. Spending the whole night on the count would make them four times shorter, and leave nothing for the components or their check.
0.4.0 saw departures at once, by a sum of each site's missing items, which one row could move by its number of entries.

Erased rows' trace in the loadings of items that stay has no short deadline. A first job's passes have the exposure of some 500 nights' passes, so forgetting them within a month would multiply the noise's variance by about eight.
