# A noisy trace clipped privacy's cost, and the mean was noise

**Found by** independent, model-run tests of answers against exact PCA, and of large jobs.

**How it showed.** With a year column, a private job missed 76%, reported 0.1% and committed. On plain nights `total_variance` was up to 48% off.
Beside an income, the means of 0/1 items ran from -62 to 59.

**Cause.** The trace was the rows' squares less those of the noised mean, a small difference of large and noisy terms. The cost was clipped to what that left outside the components.
The moments' noise fits a row's average value, so one large column sets it for all items, and the noised mean was published as it was.

**Fix.**
- Each site measures its rows about its own exact mean (`privacy/trace.py`). The sites' distances count as far as the components show them, or as they top the moments' noise.
- Only twice the probed variance outside the components, plus five deviations of its noise, limits the cost.
- A first job's mean is shrunk as far as items of like counts show their sums to be noise. A night moves its parent's by what the parent's sum, not tonight's noise, says of the item's rows.
- The products are centred on that mean. The year column's job now costs 9%, as against 6% with the column as 0/1 and 98% before.
- A job that captures nothing costs 1. Beside a column of dates the total could come out as 0 too, and an all-zero model then committed at no cost.
- `quality.mean_noise` gives the noise.

**Not taken.** The probes alone give the trace only to about 1%. Noise sized for each column would itself be an un-noised figure for each item.

**Cost.** One product of width 1 over all items, and three more noised numbers from each site. Means that the noise drowns are published as 0.

**Tests.** `tests/privacy/test_figures.py`.
