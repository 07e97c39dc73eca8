# A returning home had every site refuse the job that waited for it

**Found by** an independent, model-run check of clients' records. Schedulers on both sides had used
one id, and both jobs were refused.

**Cause.** Any other job of an id was a conflict.

**Fix.** A deposed home's job that never had a plan has spent nothing, and gives its id to the later
home's.

**Test.** `tests/jobs/test_outages.py`.
