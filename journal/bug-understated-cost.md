# Privacy's cost was understated

**Found by** the project's own records (the fault campaign and the nightly benchmark), and by the seeded sweep.

| how it showed | cause | fix |
| --- | --- | --- |
| On a nearly spent budget or flat data, 11 of 82 dear jobs broke the bound, the worst with 40% missed for 24%. | Components that hardly top chance touch the true ones too little for their residuals to show how strong those are. | The residuals' gain is raised by the ratio of chance to the mean variance, up to twice, once the residuals are rough. |
| One huge row among 37 items: 28% missed for 6%. | A lone row's direction may not leave, and other sites were taken to have only an average direction's variance along it. | Under 300 items, their strongest spike counts too. Going by the flatness of the spectrum instead priced 0.35% as 5%. |
| Beside heavy-tailed amounts, 1.6% missed for 0.8%. | Scaling rows down turns the components among near-ties, and the gain was taken over the usual gap. | Where that removes over a sixteenth of the variance, the spares count as understated like the components, and set the gap. Applied to all jobs, this refused plain ones. |
| The campaign did not flag a broken bound. | Only its operations checked that. | The validator `accurate` checks every version. |

**Cost.** Dear jobs report more: 59% for 42% on the flattest case tried, where the truth is 55%.

**Tests.** `test_components_that_hardly_top_chance_are_priced_in_full`, and seed 40 of the sweep.

## The sweep

| `python -m tests.algorithm.sweep` | jobs | wrong or crashed | outside the bound | refused, or over the default limit |
| --- | --- | --- | --- | --- |
| `open 0 300`, 0.2.0 | 605 | 43 | | 1 |
| now | 605 | 0 | | 0 |
| `private 0 200`, 0.2.0 | 417 | 133 | 10 | 114 of the other 284 |
| now | 421 | 22 | 6 | 194 of the other 399 |

Of those 22, 14 overrate items that no row has. Four of the six are one chain on a few large values, under the default limit; the other two report 18% and 43%.
Some of these seeds guided the fixes, and the check of private variances was eased in between by what `variance_error` declares.

## Still open

`tests/known/test_answers.py` shows each.

- **A trend in rows of usual length whose signs cancel** is neither found nor priced. We tried a local search outside the span, with rows weighed down by their length, found on half
  of a site's rows and measured on the rest. Without a trend it gave 1.0 to 1.25 times eigenvalue k at each site; ten nights after a trend of 1.5 it gave 1.1. It cannot price that, or trigger a search.
- **An item whose variance lies in a few large values** at several sites is scaled out of the passes. Searching every such site's long rows found each row alone, but lone rows have no marks to be matched by.
  Measuring the true rows along the spares should see it, and is untried.
- **Items that have left every row**, by withdrawal or erasure, keep their lines and means for many nights. An item of 80 rows is 1.5 deviations of a night's moments, so no rule on what crosses can
  tell it within a few nights. A site cannot tell either, as an item may live at other sites alone.
- **The mean** is that of the rows as they were scaled down, so a heavy-tailed column's is low, by more than `mean_noise`.
- **Ratings of items that no row has** are over 0.6 for 3% to a quarter of them in about one swept job in thirty.
- **Ratings of the averaging loop** are too high for short rows. One curve serves all data.
- **A night's IDF** is low for items with fewer rows than its noise. Blending in the parent's is untried.
