# High ratings for lines of wrong components

**Found by** the project's sweep, as items of no row that nights rated over 0.6. Comparing all published items with exact PCA then showed the wider fault:
in a third of the jobs on everyday units, the mean rating was over 0.2 too high. One had 0.96 for a true 0.30.

**Cause.** A rating said how well a line is known *given the components*. It was as high if those were the wrong ones: picked by noise among near-ties,
drowned by one large column, or bent by scaling rows down. Items of no row were only the part of this that the sweep checked.

**Fix.** After the price, `privacy/discount.py` multiplies each rating by four factors. A line has each component's figure by its share of squares there.

| factor | from |
| --- | --- |
| turned | The variance that is missed, over the gap to the first spare |
| by chance | That, times how near the component is to what chance gives. An average's lines get only the latter. |
| dwarfed | The unit against what lies outside the components, for short lines |
| biased | The most that scaling took from an item's sum, against the line |

They were picked one by one from about 50 candidates, and fitted to the true cosines of 770 first jobs and nights, with a penalty on overrating. Boosted trees on all candidates did little better.
Fresh seeds then showed a cheap chain whose empty items rose to 0.88 in three nights, as each night gave them half of what they lacked. So a night now rates an item at most 0.5
unless the first job published it or a count has shown it. A new item of under about 400 rows is therefore rated too low until a recount or a cold job.
A night must not lower a lowered rating again, so a version keeps its lines' own cosines exactly, and the components keep their bits.

On 359 fresh jobs outside the averaging loop, the mean rating was over 0.2 too high in 12%, for 38% before. Of all 456, 2% were so with a mean rating over 0.5.

| tried | why it failed |
| --- | --- |
| Publishing items with ratings under 0.3 | Readers are promised that such items are zero and unknown. |
| Zeroing items after the price | The components would no longer be orthonormal, nor the ones that were measured. |
| The same factors before the price, from the errors | Over 0.2 too high in 7% of the jobs for 10%, but with 13% of the items zeroed. |
| Zeroing light lines that are short beside a pass's noise | On ordinary rows, their true cosines were 0.45. |
| Keeping the cosines beside float16 components | It changed every chain's bits, and took k more values an item. |

**Left.** No published item is rated under 0.3, so where the price shows that the lines are worthless, they are rated 0.3 for a true 0. It is a fit: dear jobs, and those with k above the rank, are often rated too low.

**Cost.** Two bytes an item in a version that resolves all items.

**Tests.** `tests/privacy/test_ratings.py`, and `tests/known/test_figures.py` for what is left.
