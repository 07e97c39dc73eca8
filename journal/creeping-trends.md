# Trends that creep past the spares

## Problem

In one draw of the noise, a night of `tests/privacy/trials.py`'s chain 7009 missed more than its bound. Twelve other draws did not, so it passed for the tail of the check's noise.
That was wrong. With other secrets and slightly other trends, 9 of 53 nights from the second on were outside their bound, by up to 2.1 times.

The chain has 40,000 rows and k = 8. About 30 long rows share some rare items, and some 15 more join them each night.
Values are sums of squares, in units of the squared row bound. The last component has 20, the last spare 16, and a usual direction outside 6.

## Causes

Each job's directions were compared with the exact scatter matrix and with the planted trend.

**A merge split the trend.** The first night's search found 98% of it. But it was about as strong as the spares, so Rayleigh-Ritz mixed it with them, and dropped the weakest mix.
The frame then held 47 to 63% of the trend, and the lookout took it for found. Later nights did measure the growing residual. But they priced it as noise, along which the variance is 6,
while the variance along this one was 15 to 19. So the true gap was about a quarter of the modelled one.

**A night's caps cut a spare.** In chain 20144, a spare that held the trend had 17.5, and so should have replaced a component of 16.0. No histogram showed its rows, and it was measured at 9.2.

**A rise can be too small to see.** A night's look shows about 20 new rows. `unseen_cost` assumed that such rows start from the usual variance outside, but they may join a trend that is nearly as strong as the last spare.

## Options

| option | result |
| --- | --- |
| Price every residual that stands out as if it lay along a strong direction | Not built. Most such residuals are a search's noise. The variance along those is 6 to 10, and they are overpriced already. |
| Tell the two kinds apart by the probes' Gram matrix along the residual | Its deviation is 4 to 10. It read -5 to 22 for a true 13 to 19, and 1 to 20 for a true 6 to 10. |
| Keep every rising trend that has 0.75 of the last spare's value | Mends chain 7009. But a spare in a few rows raises the caps of all variances, whose noise grew sixfold. Chain 20119, whose last component nearly ties, was then refused at 1.7% for a miss of 0.14%. |
| **Keep the rest of a trend only if the merge would split it** | None of 37 such nights of chain 7009 is outside, on new secrets. The worst misses 0.71 of its bound. |
| **A spare that the variances' caps have surely cut keeps its Rayleigh-Ritz value, with that one's noise** | Mends the draw of chain 20144 that missed 1.4 times its bound. |
| **A night's `unseen_cost` starts from the last spare** | On nearby shapes, 5 of 117 nights were outside the bound, each by a rise that it had not noticed. With `unseen_cost`, the worst missed 0.58 of what it allowed. |
| **Look closer if a direction that stood out before has risen by three deviations, or if a new spike may be in long rows** | Of four such nights that were run again, three came inside the bound without `unseen_cost`. The worst went from 2.6 to 0.2 of it. |

## Trends among many components

A night searched only for a trend that would add a quarter to its parent's cost. At k = 200, a trend of 1.7 times the last component adds about 0.3% at most, so a chain that cost a few percent had no reason to search.
A night now also searches if the rise alone surely tops the last component. That was tested at k = 16 with a parent's cost of 20%. The fortnight at k = 200 was not run again.

A found trend displaces a spare, which then looks like a new trend. The lookout forgets that once a search leaves nothing behind, but at k = 64 a trifling rest kept it from doing so, and each later night searched again.
Only a notable rest does that now. The night after the find spent 0.10, where it had spent 0.29.

## The limit

A look cannot tell a rise of under about 20 rows from its noise, and that number falls only with the root of the exposure. [The calculation for crowds](hidden-crowds.md#limits) applies.
In chain 20019, all rows have about the same length, so the trend stands out of no earlier matrix. The last spare is 4 rows below the last component, and a look of exposure 0.011 hides 18.
Ruling out 4 would take 0.2 each night, where a year's nights have 0.015 each. Such a night missed 1.13 times its bound although it looked three times, so only `unseen_cost` covers it.
This holds for Gram matrices on random probes, and is no proof about every possible release.
