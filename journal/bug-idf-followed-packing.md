# A private IDF job's result followed how files were packed

**Found by** an independent, model-run test of jobs.

**How it showed.** The same snapshot, seed and allowance gave components 1.3 radians apart, and paid again, after a site had loaded rows beyond the cutoff.

**Cause.** The counts for IDF were surveyed in as many shards as a bound on the site's size suggested. The survey's digest is a sum over shards, and keys the noise.

**Fix.** A private site reads its rows again in the exact number of shards first, where the guess was wrong. That costs one more reading.

**Test.** `test_idf_does_not_follow_the_guess_at_the_number_of_shards`.
