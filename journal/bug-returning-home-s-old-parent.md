# A site that returned as the home built on its old version

**Found by** an independent, model-run test of absent sites. Readers had version 4, and got one
whose parent was 1.

**Cause.** The poll before a job without a site returned terms and numbers, but no versions.

**Fix.** Each voter briefs the asker before it answers, and the two trade their choices. The parent
is chosen once that is taken in. It costs such a job one more round trip.

**Test.** `tests/jobs/test_outages.py`.
