# Dear jobs published variances that were under their own noise

**Found by** an independent, model-run sweep of private jobs, and the project's own known issues.

**How it showed.** With 8,000 rows at an epsilon of 4, a repeated cold job stated 0.15 for a true 0.015. On heavy-tailed values, nights stated a third of the true variances.

**Cause.** The first value was half of its noise's deviation. Such a result was withheld only above a cost of 0.95, and only if the noise was twenty times what the passes had found. The nights' caps cut a tail that their histograms did not show, and the nights believed the fall.

**Fix.** A job without variances to inherit resolves no item if its cost allows any miss, and a variance is under its noise. A night whose variances fall by over 30% measures them again without a cap, and keeps its parent's if those are nearer.

**Still open.** Clipping into the interval of a release without a cap cannot help where that release has more noise than the variance. One night of 3,000 rows without spare exposure stated 86 for a true 23, after a fifth of its items had left.

**Tests.** `test_a_repeated_cold_job_on_few_rows_publishes_true_variances_or_none` in `tests/privacy/test_drowned_items.py`.
