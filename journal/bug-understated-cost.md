# Privacy's cost was understated

**Found by** the project's own records (the fault campaign and the nightly benchmark), and by the seeded sweep.

| how it showed | cause | fix |
| --- | --- | --- |
| On a nearly spent budget or flat data, 11 of 82 dear jobs broke the bound, the worst with 40% missed for 24%. | Components that hardly top chance touch the true ones too little for their residuals to show how strong those are. | The residuals' gain is raised by the ratio of chance to the mean variance, up to twice, once the residuals are rough. |
| One huge row among 37 items: 28% missed for 6%. | A lone row's direction may not leave, and other sites were taken to have only an average direction's variance along it. | Under 300 items, their strongest spike counts too. Going by the flatness of the spectrum instead priced 0.35% as 5%. |
| Beside heavy-tailed amounts, 1.6% missed for 0.8%. | Scaling rows down turns the components among near-ties, and the gain was taken over the usual gap. | Where that removes over a sixteenth of the variance, the spares count as understated like the components, and set the gap. Applied to all jobs, this refused plain ones. |
| Two rows of large counts at one site: 54% missed for 43%. | Only a site's strongest lone row was told. | Up to eight are. |
| One item's large amounts at both sites: 22% for 15%. | Lone rows have no marks to be matched by. | A dear job whose rows were scaled down takes three quarters of the other sites' spikes to lie along the largest. In cheap jobs that overstated up to 60 times. |
| Beside a column of years, ten components were noise: 28% for 16%. | They did not touch the directions that they missed. | A dear job adds [what the sites see outside](bug-trend-whose-signs-cancel.md), less their lean to their own rows. The real sets' costs stay as they were. |
| One item's large amounts in a cheap job: 1.3% for 0.3%. | Scaling its rows down left it among the spares. | The first spare counts as up to a quarter stronger, as far as the sites' largest spikes add up. |
| Three items a row, evenly popular: 1.3% for 0.3%, found by an independent, model-run test. | All spares tied with component k, but residuals were taken to lie far below it. | After a first job's passes, rough residuals are taken to lie on such a plateau. |
| Nights of Gowalla: 17% for 12%. | The probes' noise dwarfed the residuals, and flattened their slopes. | A dear job allows for more of that noise. |
| The campaign did not flag a broken bound. | Only its operations checked that. | The validator `accurate` checks every version. |

**Cost.** Dear jobs report more: 59% for 42% on the flattest case tried, where the truth is 55%.

**Tests.** `test_components_that_hardly_top_chance_are_priced_in_full`, seed 40 of the sweep, and `tests/privacy/test_trends.py`.

## The sweep

| `python -m tests.algorithm.sweep` | jobs | wrong or crashed | outside the bound | refused, or over the default limit |
| --- | --- | --- | --- | --- |
| `open 0 300`, 0.2.0 | 605 | 43 | | 1 |
| now | 605 | 0 | | 0 |
| `private 0 200`, 0.2.0 | 417 | 133 | 10 | 114 of the other 284 |
| now | 421 | 22 | 6 | 194 of the other 399 |

Of those 22, 14 overrate items that no row has. Four of the six are one chain on a few large values, under the default limit; the other two report 18% and 43%.
Some of these seeds guided the fixes, and the check of private variances was eased in between by what `variance_error` declares.

[A bound on outsized rows](bug-lone-row-under-a-component.md) has since replaced the two fixes for one item's large amounts.
Sending the spares' variances on the rows as loaded was tried for large values. Near ties mixed the item over three spares, so it showed half of the gain, and more would have left a site.
