# A model that was created again had a job refused for each missed number

**Found by** an independent, model-run test of absent sites. A site had missed eight versions and
the deletion. Its next eight jobs were refused.

**Cause.** Briefings spoke only of models that still existed.

**Fix.** They also carry the numbers that were promised to deleted ones.

**Test.** `tests/jobs/test_outages.py`.
