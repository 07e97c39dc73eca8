# A job stalled on a copy from the site that it left out

**Found by** an independent, model-run test of absent sites. A site got one block of the parent a
minute, with every link up.

**Cause.** The copy was charged to the job, for which the left-out site has no allowance.

**Fix.** A job pays only its own sites, and those are asked first.

**Test.** `tests/jobs/test_outages.py`.
