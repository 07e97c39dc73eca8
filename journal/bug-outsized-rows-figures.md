# `variance_error` and `mean_noise` left out what bounding takes

**Found by** an independent, model-run test of the clients, and by the project's own records (the mean).

| how it showed | cause | fix |
| --- | --- | --- |
| One cell of a table was 100 times too large. A default job committed variances 58 to 66% off, and reported 12 to 20%. | Each site divided the error by the pooled Ritz values. Those of weak components are mostly noise, and several times the truth. | It divides by what its own rows suggest, or by half of what the pooled value surely has if that is more. The 3% of noise on the spread sum counts too. |
| 1.5% off, for 0.07% reported. | An error under 1/16 was sent as zero. | It is sent with the noise of a covered row, and two deviations are added. |
| The mean of a heavy-tailed column was low by many times `mean_noise`. | It is the mean of the rows as they were scaled down. | Each site sends the most that it took from any item's sum, with noise. `mean_noise` has the sum of those. |

The mean itself stays low: the part that was taken is a few rows' own values, with their items.

**Failed attempt.** Dividing by the site's noised variances reported 350% for a true 1%, and missed refusals: a weak component's
variance is a small difference there. The exact ones are used, and only the noised ratio leaves.

**Not bugs.** Open fits of narrow tables can report residuals several times too low, but only within rounding: in 66 tables
the error beyond half of the residual was under 4e-7 √(θ₁/θ). Up to 100 empty rows for each full one did not raise the cost of five kinds of table.
Where only 1,000 rows had entries it was 14 to 22%, and truly 17 to 19%.
Ten empty rows beside a column of years, or 50 full rows among empty ones, are outsized rows: their jobs are refused because variances are truly 7 to 190 times off.

**Cost.** 24 bytes in each `variance` message. More jobs with a mistyped value are refused by default.

**Tests.** `tests/privacy/test_outsized_rows.py`.
