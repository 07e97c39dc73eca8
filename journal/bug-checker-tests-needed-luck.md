# The tests of the campaign's checker needed a lucky job

**Found by** a run of CI, which failed in `test_a_mean_with_twice_its_error_is_caught[False]` on code that had passed before.

**How it showed.** The test took the first cold version of the private fault campaign, raised each mean's error 1.81 times, and expected the checker to object. The checker did not.

**Cause.** The checker allows 1.1 times the noise of the job's sums. But a job shrinks faint means towards zero, so its error is less than that noise, and the less so the more rows and allowance it has.
In one record the five cold versions had 0.53, 0.59, 0.75, 0.77 and 0.78 of it, and the test needed 0.61. The campaign's timing decides which job comes first.
The test of a 3% error in a variance picked its job by k over the exposure, which could be a job on 2,400 rows whose limit is 3.3%.

**Fix.** The product was right, and the checker's limits are unchanged. Each test did two things, which are now apart.

- That the limits are close to real errors is checked in `tests/campaign/test_noise.py`, with the old planted errors, on a fixed cold job and night on the campaign's first rows.
- That the checker applies them is checked in `test_private_campaign.py`, now for every version of the record. The errors are planted on the true values. Means that are off by 1.2 times the noise must be caught, where the old test planted about 1.4, and those that are off by just the noise must pass.

**Cost.** A few seconds of CI.
