# Nights beside a column of years could miss a whole component

**Found by** an independent, model-run sweep of private jobs against exact PCA, on real nodes.

**How it showed.** Beside years, a few new rows with a value of 500 outweighed every component, and the night committed with a small cost. Its `unseen_cost` was over 50%, as was that of most sound nights on such data. With the cost accepted, the total variance was off 2 to 7 times.

**Cause.** The row bound was 2,048, so nothing held a row near the mean. No night can afford a release that shows one row.

**Fix.** A job with centred columns now clips each centred row to a distance bound, and states it in the manifest. Every interval of the check rests on that bound. The check still prices what the clipping visibly takes, so a job that would drop a component in this way is refused, with the remedy that it had before.

Refusing all such nights was the alternative. It would have refused about a fifth of the sweep's jobs.

**Cost.** A night's model is the PCA of rows that were clipped twice, and up to about ten new far rows are clipped without notice. A check against exact PCA must use `report.exact.clipped`. In return, `variance_error` was null in 19% of 543 jobs where it had been in 32%, and the total's error in 0.4% where it had been in 15%.

**Test.** `tests/privacy/test_check.py::test_a_first_job_rules_such_a_value_out_and_a_night_clips_a_new_one`.
