# Jobs in which noise drowns nearly every item

**Found by** `benchmarks/privacy.py gowalla.npz -k 32 --recall --epsilon 4`, which resolved 38% of the items. At an epsilon of 13, under 0.5% were.
The noise on an item's count is about 110 rows there, and a usual item has 3. Generated Zipf ones of 8,000 x 15,000, with 5 entries a row, show the same faults.

## Noise was published as loadings

The passes track one variance for each item's line. Noise makes the directions' values swing from pass to pass, and the true variance in some directions was then 10 times the tracked one.
Lines that are too faint for any signal now show the true covariance, and lines are judged after dividing by it. This applies only if an even share of all entries would give those lines less signal than noise.

| the noise is taken from | draws on Gowalla | items resolved | variance missed |
| --- | --- | --- | --- |
| The tracked variance | 12 | 40 to 13,479 | 20 to 57% |
| Each direction's measured variance, less the most that signal may explain | 10 | 60 to 9,476 | 20 to 52% |
| Each direction's measured variance | 12 | 67 to 102 | 20 to 24% |
| The same, times the largest eigenvalue that is then left | 12 | 12 to 32 | 18 to 51% |
| The largest eigenvalue alone | 12 | 7 to 13 | 51 to 66% |
| **The whole covariance** | 12 | 58 to 76 | 19 to 22% |

Two smaller faults showed in the same jobs. Chance could pass for a gap between unused items and all others, and then nothing was published.
And `resolved_entries` divided by a total whose noise could exceed it. That total is now drawn towards the number of entries times the cap on values. The figure is still rough in such jobs: one draw gave 0.49 for 0.15.

## A night's variances were 1,000 times too low, or 500 times too high

A night's histogram can hide every row that has a component's items. The caps then fit the other rows, and cut nearly all of the variance. If it shows no row, there are no caps, and the result is noise.
A night whose histogram may hide a tenth of the rows now keeps at least what the items' counts give a direction by chance, up to its parent's value.
Any night keeps its parent's value where the deviation is over half of that, unless the two are 4.5 deviations apart. The first few nights are then mostly within 30%. `variance_error` is null.

Applying that floor to all nights failed: beside a column of incomes, weak variances became 37,000 times too high. Applying it only to values that were surely under it left some 7 times too low.

## Such nights decay, and are then refused

Without the check below, on the same generated rows each night, nights begin to spoil components after 3 to 8 nights, and most runs hold only noise after 12. The kept variances are then up to 100 times too high or more, and `variance_error` is null.
In one run of release 0.7.0, the second night had already lost everything. The cause is not known, and this is not shown to be a limit. Two guesses were wrong:

| change | result in 13 nights |
| --- | --- |
| The pass takes a usual row's cap where its histogram shows only rows with low scores | All of three runs had spoilt components, and two held only noise. |
| The same, and a night never magnifies its evidence | All of four runs held only noise. |

A component is usually spoilt in a single night. So `privacy/decay.py` compares each stated variance with what the parent's directions and variances give its component.
It refuses the night if a ratio is outside 0.5 to 1.4, and the next night starts from the last good version.
It judges only nights under an epsilon whose histogram may hide a tenth of the rows, whose `variance_error` is null and whose cost is over 0.95. The limits are fitted, on nine secrets.

| sign of a spoilt night | result |
| --- | --- |
| A variance over what the items' counts give its component | Good nights had up to 3.6, and one spoilt night had at most 0.9. |
| A component outside the parent's components | Good nights swap components with spares too. |
| The cost alone | Good nights state 0.99 too, also at an epsilon of 13. |
| **A variance over the parent's along its component** | Five spoilt nights had 0.45 or over 2. Good ones had 0.55 to 1.47. |

On 14 other secrets, 71 of 151 nights were refused, and the worst published variance was 52% off. Of 26 nights each, 5 were refused at an epsilon of 8, and 1 on 5,000 rows at 13.
`tests/privacy/test_drowned_items.py` has the case. Three faults remain:

- The decay itself. One untested suspect is that a night scales its evidence by changes in the items' noisy masses.
- Five of those 14 first nights were refused by the lower limit though their variances were good, and one such chain lost all 13 nights.
  Capping the lengths and variances of the parent's spares saved two of three, but four of four other first nights were then refused, so it was left out.
- A cold job with little budget left is not checked. In one of 11 after such a chain, a variance was 4 times too high. In one after only two jobs, it was 7 times too high.
