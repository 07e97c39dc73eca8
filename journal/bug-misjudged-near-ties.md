# Noisy jobs understated what near ties cost

**Found by** the seeded sweep (4 of 593 jobs, two of them known before), and by an independent, model-run test of private jobs (2 of 390).

**How it showed.** Jobs that reported 1 to 2.6% missed 2 to 6.7%. A night on 3,000 rows also published a total variance 19% too high.

**Cause.** Noised Gram matrices choose among near ties, and a wrong choice shows in no residual. The total was raised to the sum of the variances, though that was mostly noise.

**Fix.** From a cost of 1%, each spare counts as two deviations of that noise stronger, and each gap as that much narrower (`price._ties`). Variances whose noise alone lifts them over the total are scaled to it.

A default night beside two small sites also missed 1.5% for 0.7%: noise had made a weak direction a component, whose measured variance then lay under the spares'. Every job now counts what the spares top, beyond 0.3%.

**What failed.** Starting all margins of dear jobs at 0.7%, with one more deviation on trends, kept the bound in all 1,426 recorded jobs. But five tests of close prices then failed, one with 1.9% for a true 0.6%.
Slopes from pooled residuals mended nothing, and refused 37 more of 347 cheap jobs.

**Still open.** The second test's two nights miss 2.0% for 1.3 and 1.4%. Their 32 probes came out low, and one has 24 components on a plateau.

**The private campaign.** In 324 jobs on its two datasets, under allowances from 0.002 to 3, none used 80% of its bound, and the median used 30 to 40%.

**Tests.** `tests/privacy/test_near_ties.py`.
